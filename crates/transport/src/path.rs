//! Protective reroute (Wetherall et al., SIGCOMM 2023): moves a flow off a faulty uplink or spine, where no switch will.
//!
//! A host cannot see which spine its frames cross, but it can ask for another: the leaf adds the
//! frame's path number to its choice, as a real one would hash in a flow label. So a flow that keeps
//! losing frames, or gets no answers, tries the next path until one is clean.

use std::time::Duration;

use graywire_wire::Time;

/// Two losses within this many transmissions are no longer a healthy path's bad luck.
const CLOSE_FRAMES: u32 = 2048;
/// How many probes may go unanswered on one path before another is tried.
const PATIENT_PROBES: u32 = 2;
/// The leaves' own choice balances the spines exactly, so a flow goes back to it after this long.
const AWAY: Duration = Duration::from_secs(10);

/// The path that acknowledgements take when data takes `path`. It changes half as often, so that
/// successive paths try every pairing even of two spines.
pub fn reverse(path: u8) -> u8 {
    path / 2
}

/// One flow's choice of path.
#[derive(Default)]
pub(crate) struct PathSelector {
    number: u8,
    moved_at: Time,
    /// For how many more transmissions a loss would be the second in a row.
    cautious_frames: u32,
}

impl PathSelector {
    /// The path for a transmission. If that is a probe, `unanswered_probes` counts it and those before.
    pub fn choose(&mut self, now: Time, unanswered_probes: u32) -> u8 {
        self.cautious_frames = self.cautious_frames.saturating_sub(1);
        if unanswered_probes > PATIENT_PROBES {
            self.step(now);
        } else if now - self.moved_at > AWAY {
            self.number = 0;
        }
        self.number
    }

    pub fn current(&self) -> u8 {
        self.number
    }

    /// Takes a loss that congestion does not explain.
    pub fn handle_loss(&mut self, now: Time, round_trip: Duration) {
        // Just after a move, what seems lost was sent by the old path, or only overtaken.
        if now - self.moved_at < 2 * round_trip {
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

/// A firewall may admit only the first source port at each end.
#[test]
#[should_panic(expected = "30 probes")]
fn known_issue_a_flow_is_slow_to_return_to_the_only_port_that_passes() {
    let passes = |path: u8| path.is_multiple_of(graywire_wire::datagram::SOURCE_PORTS);
    let mut selector = PathSelector { number: 2, ..PathSelector::default() };
    let paths = (PATIENT_PROBES + 1..).map(|probes| selector.choose(Time::ZERO, probes));
    let probes = 1 + paths.take_while(|&it| !(passes(it) && passes(reverse(it)))).count();
    assert!(probes <= 4, "it took {probes} probes");
}
