//! What a host is told of one of its links by the agents that watch its switch.
//!
//! A verdict is a lease, which lapses unless its holder renews it. Each watcher has its own, which no
//! other can end or alter. So two watchers of one switch do no harm.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use graywire_gnmi::Ground;
use graywire_wire::LinkFault;

use crate::Evidence;
use crate::message::Inquiry;

pub const LEASE: Duration = Duration::from_secs(2);

/// Whether two tickets are for the same NIC. A NIC's tickets count up from a random number.
pub fn are_of_one_nic(ticket: u64, other: u64) -> bool {
    ticket.abs_diff(other) <= u32::MAX.into()
}

pub struct SwitchWord {
    /// What an inquiry must carry to begin a lease. It changes whenever one ends, so that no
    /// inquiry of that lease can begin another.
    pub ticket: u64,
    /// The switch, and its port.
    pub place: Option<(String, String)>,
    /// By the watcher, and its number for the port.
    leases: BTreeMap<(u64, usize), Lease>,
}

struct Lease {
    verdict: (LinkFault, Ground),
    /// The watcher's clock at the last renewal. Only a later inquiry counts.
    asked_at: Duration,
    until: Instant,
}

impl SwitchWord {
    pub fn new(ticket: u64) -> Self {
        Self { ticket, place: None, leases: BTreeMap::new() }
    }

    pub fn hear(&mut self, inquiry: Inquiry, now: Instant) {
        let Inquiry { watcher, echo: (number, asked_at), ticket, switch, port, verdict, .. } =
            inquiry;
        self.end_leases(|_, lease| lease.until <= now);
        let holder = (watcher, number);
        if !self.leases.get(&holder).map_or(ticket == self.ticket, |it| asked_at > it.asked_at) {
            return;
        }
        match verdict {
            Some(verdict) => {
                self.leases.insert(holder, Lease { verdict, asked_at, until: now + LEASE });
            }
            None => self.end_leases(|it, _| it == holder),
        }
        self.place = Some((switch, port));
    }

    /// The worst that any watcher says.
    pub fn verdict(&self, now: Instant) -> Option<(LinkFault, Evidence)> {
        let verdicts = self.leases.values().filter(|it| now < it.until).map(|it| it.verdict);
        verdicts.max_by_key(|it| it.0.loss_ppm).map(|(fault, ground)| (fault, ground.into()))
    }

    fn end_leases(&mut self, has_ended: impl Fn((u64, usize), &Lease) -> bool) {
        let before = self.leases.len();
        self.leases.retain(|&holder, lease| !has_ended(holder, lease));
        self.ticket = self.ticket.wrapping_add((self.leases.len() < before).into());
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

    fn inquiry(watcher: u64, ticket: u64, loss_ppm: Option<u32>, ms: u64) -> Inquiry {
        let (symptom, direction) = (Symptom::Lossy, Direction::Up);
        let fault = |loss_ppm| LinkFault { symptom, direction, loss_ppm, delay_us: 0, hold_ms: 1 };
        let verdict = loss_ppm.map(|it| (fault(it), Ground::Errors));
        let echo = (0, Duration::from_millis(ms));
        Inquiry { watcher, echo, ticket, verdict, ..Inquiry::default() }
    }

    #[test]
    fn a_link_is_out_for_as_long_as_either_watcher_says() {
        let (mut word, start, mut tickets) = (SwitchWord::new(7), Instant::now(), [7; 3]);
        // Each has only the ticket of its own last account.
        let mut say = |watcher: usize, loss_ppm, ms| {
            let now = start + Duration::from_millis(ms);
            word.hear(inquiry(watcher as u64, tickets[watcher], loss_ppm, ms), now);
            tickets[watcher] = word.ticket;
            word.verdict(now).map(|it| it.0.loss_ppm)
        };
        assert_eq!(say(1, Some(5000), 0), Some(5000));
        assert_eq!(say(2, None, 100), Some(5000));
        assert_eq!(say(2, Some(4000), 200), Some(5000));
        assert_eq!(say(1, None, 300), Some(4000));
        assert_eq!(say(2, Some(4000), 1500), Some(4000));
        assert_eq!(say(1, None, 3000), Some(4000));
        assert_eq!(say(2, None, 3100), None);
        assert_eq!(say(2, Some(5000), 3200), Some(5000));
        assert_eq!(say(1, None, 5200), None);
    }

    #[test]
    fn a_repeated_inquiry_changes_nothing() {
        let (mut word, start) = (SwitchWord::new(7), Instant::now());
        // The inquiry that was sent at `sent_ms` arrives at `ms`.
        let mut is_out = |ticket, loss_ppm, sent_ms, ms| {
            let now = start + Duration::from_millis(ms);
            word.hear(inquiry(1, ticket, loss_ppm, sent_ms), now);
            word.verdict(now).is_some()
        };
        let story = [(None, 0), (Some(5000), 1), (None, 0), (None, 2), (Some(5000), 1)];
        let standings = story.map(|(loss_ppm, sent_ms)| is_out(7, loss_ppm, sent_ms, 2));
        assert_eq!(standings, [false, true, true, false, false]);
        let standings = [3, 1500, 2003, 2004].map(|ms| is_out(8, Some(5000), 3, ms));
        assert_eq!(standings, [true, true, false, false]);
    }
}
