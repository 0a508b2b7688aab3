//! What a host is told of one of its links by the agents that watch its switch.
//!
//! A verdict is a lease, which lapses unless its holder renews it. Another watcher can neither end
//! nor alter it, and takes over once it has ended. So two watchers of one switch do no harm.

use std::time::{Duration, Instant};

use graywire_gnmi::Ground;
use graywire_wire::LinkFault;

use crate::Evidence;
use crate::message::Inquiry;

pub const LEASE: Duration = Duration::from_secs(2);

pub struct SwitchWord {
    /// What the next inquiry must carry to count. Each is good for one change of the lease.
    pub ticket: u64,
    /// The switch, and its port.
    pub place: Option<(String, String)>,
    lease: Option<Lease>,
}

struct Lease {
    watcher: u64,
    verdict: (LinkFault, Ground),
    until: Instant,
}

impl SwitchWord {
    pub fn new(ticket: u64) -> Self {
        Self { ticket, place: None, lease: None }
    }

    pub fn hear(&mut self, inquiry: Inquiry, now: Instant) {
        let Inquiry { watcher, ticket, switch, port, verdict, .. } = inquiry;
        // Another's verdict may replace a lease that has half run out, so that there is no gap.
        let overlap = if verdict.is_some() { LEASE / 2 } else { Duration::ZERO };
        let is_anothers = |it: &Lease| it.watcher != watcher && now + overlap < it.until;
        if ticket != self.ticket || self.lease.as_ref().is_some_and(is_anothers) {
            return;
        }
        if verdict.is_some() || self.lease.is_some() {
            self.ticket = self.ticket.wrapping_add(1);
        }
        self.lease = verdict.map(|verdict| Lease { watcher, verdict, until: now + LEASE });
        self.place = Some((switch, port));
    }

    pub fn verdict(&self, now: Instant) -> Option<(LinkFault, Evidence)> {
        let (fault, ground) = self.lease.as_ref().filter(|it| now < it.until)?.verdict;
        Some((fault, ground.into()))
    }
}

impl From<Ground> for Evidence {
    fn from(ground: Ground) -> Self {
        match ground {
            Ground::Errors => Self::SwitchErrors,
            Ground::Counters => Self::SwitchCounters,
        }
    }
}

#[cfg(test)]
mod tests {
    use graywire_wire::{Direction, Symptom};

    use super::*;

    fn inquiry(watcher: u64, ticket: u64, loss_ppm: Option<u32>) -> Inquiry {
        let (symptom, direction) = (Symptom::Lossy, Direction::Up);
        let fault = |loss_ppm| LinkFault { symptom, direction, loss_ppm, delay_us: 0, hold_ms: 1 };
        let verdict = loss_ppm.map(|it| (fault(it), Ground::Errors));
        Inquiry { watcher, ticket, verdict, ..Inquiry::default() }
    }

    #[test]
    fn a_second_watcher_neither_ends_nor_alters_a_verdict_and_takes_over_with_no_gap() {
        let (mut word, start) = (SwitchWord::new(7), Instant::now());
        let mut say = |watcher, loss_ppm, ms| {
            let now = start + Duration::from_millis(ms);
            word.hear(inquiry(watcher, word.ticket, loss_ppm), now);
            word.verdict(now).map(|it| it.0.loss_ppm)
        };
        assert_eq!(say(1, Some(5000), 0), Some(5000));
        assert_eq!(say(2, None, 100), Some(5000));
        assert_eq!(say(2, Some(6000), 200), Some(5000));
        assert_eq!(say(2, None, 1400), Some(5000));
        assert_eq!(say(2, Some(6000), 1500), Some(6000));
        assert_eq!(say(2, None, 1600), None);
        assert_eq!(say(1, Some(5000), 1700), Some(5000));
        assert_eq!(say(2, None, 3700), None);
    }

    #[test]
    fn a_repeated_inquiry_changes_nothing() {
        let (mut word, now) = (SwitchWord::new(7), Instant::now());
        let story = [(7, None), (7, Some(5000)), (7, None), (8, None), (7, Some(5000))];
        let standings = story.map(|(ticket, loss_ppm)| {
            word.hear(inquiry(1, ticket, loss_ppm), now);
            word.verdict(now).is_some()
        });
        assert_eq!(standings, [false, true, true, false, false]);
    }
}
