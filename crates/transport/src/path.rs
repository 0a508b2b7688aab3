//! Protective reroute (Wetherall et al., SIGCOMM 2023): moves a flow off a faulty uplink or spine, where no switch will.
//!
//! A host cannot see which spine its frames cross, but it can ask for another: the leaf adds the
//! frame's path number to its choice, as a real one would hash in a flow label. So a flow that keeps
//! losing frames, or gets no answers, tries the next path until one is clean. If the peer turns out to have been
//! only late, the move is undone, as the Eifel response (RFC 4015) undoes a timeout.

use std::time::Duration;

use graywire_wire::Time;
use graywire_wire::datagram::SOURCE_PORTS;

/// Two losses within this many transmissions are no longer a healthy path's bad luck.
const CLOSE_FRAMES: u32 = 2048;
/// How many probes may go unanswered on one path before another is tried.
const PATIENT_PROBES: u32 = 2;
/// The leaves' own choice balances the spines exactly, so a flow goes back to it after this long.
const AWAY: Duration = Duration::from_secs(10);
/// A frame has seven bits for its path.
const PATHS: u8 = 128;

/// The path that acknowledgements take when data takes `path`. It changes half as often, so that
/// successive paths try every pairing even of two spines.
pub fn reverse(path: u8) -> u8 {
    path / 2
}

/// Whether both ends send from their first source ports on `path`.
fn has_first_ports(path: u8) -> bool {
    path.is_multiple_of(SOURCE_PORTS) && reverse(path).is_multiple_of(SOURCE_PORTS)
}

/// What a NIC's flows have learnt of a firewall that admits only the first source ports.
#[derive(Default)]
pub(crate) struct Firewall {
    /// Another port has been answered, so none is suspected before this.
    absent_until: Time,
    suspected_until: Time,
}

impl Firewall {
    fn is_suspected(&self, now: Time) -> bool {
        now < self.suspected_until
    }
}

/// One flow's choice of path.
#[derive(Default)]
pub(crate) struct PathSelector {
    number: u8,
    moved_at: Time,
    /// For how many more transmissions a loss would be the second in a row.
    cautious_frames: u32,
    /// The first two as they were before the present silence moved it.
    before_silence: Option<(u8, Time)>,
}

impl PathSelector {
    /// The path for a transmission. If that is a probe, `unanswered_probes` counts it and those before.
    pub fn choose(&mut self, now: Time, unanswered_probes: u32, firewall: &Firewall) -> u8 {
        self.cautious_frames = self.cautious_frames.saturating_sub(1);
        if firewall.is_suspected(now) {
            // Every other probe still looks for a way round a dead spine.
            let looks = unanswered_probes > PATIENT_PROBES && unanswered_probes.is_multiple_of(2);
            (self.number, self.moved_at) =
                (if looks { (unanswered_probes / 2) as u8 } else { 0 }, now);
        } else if unanswered_probes > PATIENT_PROBES {
            if unanswered_probes == PATIENT_PROBES + 1 {
                self.before_silence = Some((self.number, self.moved_at));
            }
            self.step(now);
        } else if now - self.moved_at > AWAY {
            self.number = 0;
        }
        self.number
    }

    pub fn current(&self) -> u8 {
        self.number
    }

    /// Takes the answer to what was `sent` at that time, which ends a run of so many `probes`.
    pub fn handle_answer(&self, now: Time, (sent, probes): (Time, u32), firewall: &mut Firewall) {
        if sent < self.moved_at {
            return;
        }
        if !has_first_ports(self.number) {
            *firewall = Firewall { absent_until: now + AWAY, suspected_until: Time::ZERO };
        } else if probes > PATIENT_PROBES + u32::from(SOURCE_PORTS) && now >= firewall.absent_until
        {
            // To be wrong costs a gray spine's losses, and to ask again a stall.
            firewall.suspected_until = now + 10 * AWAY;
        }
    }

    /// Learns that something is being sent again, so that no answer can show what became of it on the former path.
    pub fn handle_repeat(&mut self) {
        self.before_silence = None;
    }

    /// Ends a silence. `clean_answer` is the path that the answer came by, unless it shows a loss. If that is the former
    /// path's way back, both ways work. A peer that computes is often so late, and each further port costs a copy.
    pub fn end_silence(&mut self, clean_answer: Option<u8>) {
        let was_sound = |it: &(u8, Time)| clean_answer == Some(reverse(it.0 % PATHS));
        if let Some(former) = self.before_silence.take().filter(was_sound) {
            (self.number, self.moved_at) = former;
        }
    }

    /// Takes a loss that congestion does not explain.
    pub fn handle_loss(&mut self, now: Time, round_trip: Duration, firewall: &Firewall) {
        // Just after a move, what seems lost was sent by the old path, or only overtaken.
        if now - self.moved_at < 2 * round_trip || firewall.is_suspected(now) {
            return;
        }
        if std::mem::replace(&mut self.cautious_frames, CLOSE_FRAMES) > 0 {
            self.step(now);
        }
    }

    fn step(&mut self, now: Time) {
        (self.number, self.moved_at) = (self.number.wrapping_add(1), now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A flow loses two frames, and then probes until its path `passes`. Returns how many probes that took.
    fn stall(now: &mut Time, firewall: &mut Firewall, passes: fn(u8) -> bool) -> u32 {
        let (mut flow, mut probes) = (PathSelector::default(), 0);
        (0..2).for_each(|_| flow.handle_loss(*now, Duration::ZERO, firewall));
        while !passes(flow.choose(*now, probes, firewall)) {
            (*now, probes) = (*now + Duration::from_millis(20), probes + 1);
        }
        flow.handle_answer(*now, (*now, probes), firewall);
        probes
    }

    #[test]
    fn a_firewall_stalls_a_nic_once_and_hides_no_way_round_a_dead_spine() {
        let (now, firewall) = (&mut Time::default(), &mut Firewall::default());
        assert_eq!([(); 3].map(|()| stall(now, firewall, has_first_ports)), [33, 0, 0]);
        assert_eq!(stall(now, firewall, |path| path == 3), 6);
        assert!(!firewall.is_suspected(*now));
    }

    #[test]
    #[should_panic(expected = "33 probes")]
    fn known_issue_a_flow_is_slow_to_return_to_the_only_port_that_passes() {
        let probes = stall(&mut Time::default(), &mut Firewall::default(), has_first_ports);
        assert!(probes <= 4, "it took {probes} probes");
    }
}
