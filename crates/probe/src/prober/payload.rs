//! What a prober learns from the job's own frames.
//!
//! Every thread of every rank that uses the link gives it the same thing: for each peer and
//! direction, what became of the frames. A loss that the next frames make up for costs no probe.

use std::time::Duration;

use graywire_transport::{Endpoint, FrameCounts, PathCounts};
use graywire_wire::{Direction, Time};

use super::Prober;
use super::duty::Clue;
use crate::signal::{Size, WAYS, covers, way_of};
use crate::targets::Scope;
use crate::tolerance::{EXCESS, MANAGED_QUEUE, ROUND, TO_PASS};
use crate::traffic::{PATIENCE, Record, TO_DOUBT};

/// A loss of less payload is no reason for full-size probes.
const LEAST_LARGE_BYTES: u32 = 256;

impl Prober {
    /// Takes what this thread's transport has seen since the last call.
    #[inline]
    pub fn observe(&mut self, now: Time, transport: &mut Endpoint) {
        let sent = self.activity.note_sent(now, transport.counters().frames_sent);
        if sent > 0 {
            self.note_work(now);
        }
        let is_due = now >= self.judge.traffic.ticked_at + ROUND;
        while (is_due || transport.tally().has_losses())
            && let Some(path) = transport.tally().poll()
        {
            self.count(now, path);
        }
        for (way, direction) in WAYS.into_iter().enumerate() {
            while let Some((server, counts)) = self.disorders[way].poll(now) {
                self.weigh_payload(now, server as u32, direction, counts);
            }
        }
        if is_due {
            self.review_payload(now);
        }
    }

    /// Takes what another thread's transport has seen.
    pub fn handle_counts(&mut self, now: Time, path: PathCounts) {
        self.cover(now, path.direction, path.counts.frames);
        self.count(now, path);
    }

    /// Has frames that another thread or rank has moved stand in for probes.
    pub(super) fn cover(&mut self, now: Time, direction: Direction, frames: u32) {
        // No packet holds more than this, and a virtual link may lose one whole.
        let most = (usize::from(u16::MAX) / self.config.frame_bytes.max(1)).max(1) as u32;
        let chances = if self.activity.is_yielding() { frames } else { frames.div_ceil(most) };
        self.activity.note_hidden_payload(now, direction, chances.into());
        self.note_work(now);
    }

    fn count(&mut self, now: Time, PathCounts { peer, direction, counts }: PathCounts) {
        let nic = self.map.nic_of(peer);
        if !self.excluded.contains(&nic) {
            let server = self.map.nics().server_of(nic);
            self.note_clue(now, Clue::Payload { server, direction, counts });
        }
    }

    /// Weighs what became of some payload, as the prober on duty.
    pub(super) fn weigh_payload(
        &mut self,
        now: Time,
        server: u32,
        direction: Direction,
        counts: FrameCounts,
    ) {
        let size = if counts.lost_bytes < LEAST_LARGE_BYTES { Size::Small } else { Size::Full };
        // Only a sender knows how long its frames queued, but probes meet the same queues.
        let has_queued = match direction {
            Direction::Up => counts.queueing > MANAGED_QUEUE.saturating_mul(counts.runs),
            _ => self.silences[Scope::Everybody as usize].queueing(now) > MANAGED_QUEUE,
        };
        let way = &mut self.judge.traffic.ways[way_of(direction)];
        let was_open = way.ledger.is_open();
        let is_in_doubt = way.add(now, server, counts, size, has_queued);
        if was_open && !way.ledger.is_open() && self.config.rate.is_none() {
            self.judge.drop_suspicion(Size::Full, direction);
            if self.judge.budget.is_scarce() {
                self.judge.drop_suspicion(Size::Small, direction);
            }
        }
        let control = self.judge.siblings.usual_payload();
        if counts.runs > counts.long_runs && control != Record::Losing {
            self.judge.allowance.note_payload_loss(now);
            if control == Record::Clean && self.judge.traffic.is_alarming(direction, 2) {
                self.judge.allowance.note_evidence(now);
            }
        }
        if is_in_doubt {
            self.doubt(now, size, direction);
        } else if counts.lost > 0 {
            self.resume_rounds(now + PATIENCE);
            if has_queued && self.judge.traffic.blames_link() {
                self.suspect(now, Size::Full, direction);
            }
        }
    }

    /// Once a round, tests the link for the losses that payload was to make up for and has not.
    fn review_payload(&mut self, now: Time) {
        for (size, direction) in self.judge.traffic.tick(now).into_iter().zip(WAYS) {
            size.into_iter().for_each(|size| self.doubt(now, size, direction));
        }
        self.judge.review_payload(now);
        let record = self.judge.traffic.record();
        if std::mem::replace(&mut self.judge.siblings.payload, record) != record {
            self.tell_siblings(now);
        }
    }

    /// Opens the tests that a loss of payload of this `size` calls for.
    fn doubt(&mut self, now: Time, size: Size, direction: Direction) {
        // Background probes are small, so a test goes first to what only large ones can find.
        // On a link of known rate they wait for a pause, in which several reflectors need them all.
        let (judge, is_large) = (&self.judge, size == Size::Full);
        let way = &judge.traffic.ways[way_of(direction)];
        // Agents would show a gray cable, and steady payload will soon make a case or clear the link.
        let can_wait = self.activity.is_watched || judge.budget.is_scarce() && way.is_steady();
        if can_wait && way.ledger.height() < TO_DOUBT {
            return;
        }
        let is_spared = match self.config.rate {
            Some(_) => judge.is_routine(now, Size::Small),
            None => way.probes[Size::Small as usize] * EXCESS >= TO_PASS / 2.0,
        };
        let is_worth_large = match self.config.rate {
            Some(_) => !judge.has_loopback() && !judge.is_routine(now, size),
            None => way.ledger.is_shared() && (is_spared || !judge.are_large_dear()),
        };
        if judge.traffic.loses_large(direction) || is_large && is_worth_large {
            self.suspect(now, Size::Full, direction);
        }
        // A test of small probes goes first, so one after another would keep the large ones waiting.
        let tries_large = self.judge.focus(Size::Full).is_some_and(|it| covers(it, direction));
        if !(is_large && is_spared && tries_large) {
            self.suspect(now, Size::Small, direction);
        }
    }

    /// Learns of payload that has crossed the link in no frame, as RDMA's does. So many of its `packets`
    /// stand in for probes, since [`handle_hidden_loss`](Self::handle_hidden_loss) would tell of their loss.
    pub fn handle_hidden_payload(&mut self, now: Time, direction: Direction, packets: u64) {
        self.activity.note_hidden_payload(now, direction, packets);
        let frames = packets.try_into().unwrap_or(u32::MAX);
        self.judge.budget.earn(frames);
        self.judge.allowance.note_payload(now, frames);
        self.note_work(now);
    }

    /// Learns how much of a processor's time each frame of a train has taken to send.
    pub fn handle_sending_time(&mut self, each: Duration) {
        self.judge.budget.gauge.measure_sending(each);
    }

    /// Learns how many cores the process could use without taking them from other work.
    pub fn handle_spare_cores(&mut self, now: Time, cores: f32) {
        self.judge.budget.room = self.activity.note_spare_cores(cores);
        if !self.activity.is_resting(now) {
            self.resume_rounds(now + ROUND);
        }
    }

    /// Learns of a loss that the transport cannot see, as an RDMA port's counters show it. Those count
    /// every path of the port and its queues' drops too, so they only open a test.
    pub fn handle_hidden_loss(&mut self, now: Time, direction: Direction) {
        self.judge.allowance.note_payload_loss(now);
        for size in Size::BOTH {
            self.note_clue(now, Clue::Hint { direction, size });
        }
    }
}
