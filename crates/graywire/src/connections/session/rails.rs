//! What a session finds out about each of its rails, for the [judge of links](crate::connections::links).
//!
//! A probe is one full frame of the rail's own transport, which counts it as it does payload. The
//! multipath layer at the other end cannot read its head, and drops it.

use std::cell::Cell;

use bytes::Bytes;
use graywire_detect::Finding;
use graywire_engine::NicId;
use graywire_multipath::{CARRIERS_OWN_HEAD, Carrier, Packet};
use graywire_transport::{MAX_SEGMENT_OVERHEAD_BYTES, PathCounts};
use graywire_wire::{Direction, LinkFault, Time, VerdictSource};

use super::{KEEP_ALIVE, PIECES, Session};
use crate::connections::connection::Message;

/// So many probes may be unacknowledged.
const WINDOW_FRAMES: usize = 64;
/// The most that a peer can have this side owe.
const MOST_OWED_FRAMES: u32 = 1024;
/// A path is dead if it has stayed silent while its peer has answered by another in so many reviews.
/// That outlasts a pause of 50 ms, and the transport's longest wait after one.
const DEAD_AFTER: u32 = 12;
/// One jumbo frame.
static PADDING: [u8; 9000] = [0; _];

/// One of this side's interfaces, as one session finds it.
#[derive(Default)]
pub struct Rail {
    pub nic: NicId,
    /// Whether it awaits an answer that is overdue, and how often since then the peer has answered by another.
    is_silent: bool,
    misses: u32,
    /// The same count of the peer's, until a frame comes from it.
    pub(super) far_misses: u32,
    /// What the peer has found on the path, if it cannot tell which end is at fault.
    pub blame: Option<Finding>,
    /// The probes to send for this side's judge, and for the peer's.
    ordered_frames: u32,
    owed_frames: u32,
    /// How many of the first have gone, of which the peer has not been told.
    unreported_frames: u32,
    /// The bytes of all its probes, and the most that it has been said to have sent beside those.
    pub probe_bytes: u64,
    payload_bytes: Cell<u64>,
}

impl Rail {
    pub fn new(nic: NicId) -> Self {
        Self { nic, ..Self::default() }
    }

    /// A probe is counted here before the transport has sent it, and a total must never fall.
    pub(super) fn without_probes(&self, sent_bytes: u64) -> u64 {
        self.payload_bytes.update(|it| it.max(sent_bytes.saturating_sub(self.probe_bytes)));
        self.payload_bytes.get()
    }

    /// Whether it is silent though the peer is not. A paused peer's silence says nothing of any link.
    pub fn is_silent(&self) -> bool {
        self.misses.max(self.far_misses) > 0
    }

    pub fn is_dead(&self) -> bool {
        self.misses.max(self.far_misses) >= DEAD_AFTER
    }
}

impl Session {
    /// Stands for the peer's machine.
    pub fn server(&self) -> u64 {
        self.server
    }

    pub fn shares_rail(&self, rail: usize) -> bool {
        self.is_in_use() && !self.is_unreachable() && rail < self.far_endpoints().len()
    }

    /// Whether an operator or an agent has taken either end of this rail out. Only they can bring it
    /// back, so probes would be of no use.
    fn is_barred(&self, rail: usize) -> bool {
        let health = self.multipath.health();
        let ends =
            [self.rails[rail].nic].into_iter().chain(self.far_endpoints().get(rail).copied());
        ends.filter(|&link| !health.is_in_service(link)).any(|link| {
            let verdicts = [VerdictSource::Operator, VerdictSource::Agent];
            verdicts.iter().filter_map(|&it| health.verdict_of(link, it)).any(|it| it.is_failure())
        })
    }

    pub fn may_probe(&self, rail: usize) -> bool {
        self.shares_rail(rail) && !self.is_barred(rail)
    }

    /// Whether a fault on this rail's path may be this side's to explain.
    pub fn is_witness_for(&self, rail: usize) -> bool {
        self.may_probe(rail) && self.multipath.health().is_in_service(self.far_endpoints()[rail])
    }

    /// Whether a barred rail is still sending what it had been given. A silent one never would finish.
    pub fn is_emptying(&self, rail: usize) -> bool {
        let carrier = &self.multipath.carriers()[rail];
        self.is_barred(rail)
            && carrier.backlog_bytes() > 0
            && self.far_endpoints().iter().all(|&far| carrier.silent_since(far).is_none())
    }

    /// Whether neither end of this rail is known to be faulty.
    pub fn has_clean_rail(&self, rail: usize) -> bool {
        let is_clean = |link| self.multipath.health().loss_ppm(link).is_none();
        self.shares_rail(rail)
            && is_clean(self.rails[rail].nic)
            && is_clean(self.far_endpoints()[rail])
    }

    /// Whether both ends of this rail are in service, and it has not been found dead between them.
    pub fn has_working_rail(&self, rail: usize) -> bool {
        let is_in_service = |link| self.multipath.health().is_in_service(link);
        self.is_open()
            && self.rails.get(rail).is_some_and(|it| is_in_service(it.nic) && !it.is_dead())
            && self.far_endpoints().get(rail).is_some_and(|&it| is_in_service(it))
    }

    pub fn poll_counts(&mut self, rail: usize) -> Option<PathCounts> {
        let counts = self.multipath.carriers_mut()[rail].frame_tally().poll()?;
        let Rail { misses, far_misses, .. } = &mut self.rails[rail];
        if counts.counts.frames > counts.counts.lost {
            *if counts.direction == Direction::Down { far_misses } else { misses } = 0;
        }
        Some(counts)
    }

    /// A peer that is paused is silent on every rail. So while one is, the peer is asked to answer by any.
    pub fn count_misses(&mut self, now: Time) {
        let has_answered = self.multipath.undelivered_bytes(KEEP_ALIVE) == 0;
        let (far, carriers) = (self.map.endpoints_of(self.peer), self.multipath.carriers());
        let (mut is_asking, mut news) = (false, Vec::new());
        for (index, ((rail, carrier), &far)) in
            (0..).zip(self.rails.iter_mut().zip(carriers).zip(far))
        {
            let was_silent =
                std::mem::replace(&mut rail.is_silent, carrier.silent_since(far).is_some());
            if !rail.is_silent {
                rail.misses = 0;
            } else if rail.misses < DEAD_AFTER {
                is_asking = true;
                rail.misses += u32::from(was_silent && has_answered);
                // The first has the peer try its other paths, and the last settles this one.
                if was_silent && has_answered && [1, DEAD_AFTER].contains(&rail.misses) {
                    news.push(Message::Missed { rail: index, misses: rail.misses });
                }
            }
        }
        if is_asking && has_answered && self.is_in_use() {
            news.into_iter().for_each(|it| self.send(now, (0, 0), it, Bytes::new()));
            self.ask(now);
        }
    }

    /// Sends so many probes by this rail before the next review, if it takes them.
    pub fn probe(&mut self, rail: usize, frames: u32) {
        self.rails[rail].ordered_frames = frames;
        self.has_news |= frames > 0;
    }

    /// Has the peer send as many probes as have gone to it, and returns how many that is.
    pub fn report_probes(&mut self, now: Time, rail: usize) -> u32 {
        let own = &mut self.rails[rail];
        let frames = std::mem::take(&mut own.unreported_frames);
        own.ordered_frames = 0;
        if frames > 0 && self.is_in_use() {
            self.send(now, (0, 0), Message::Probe { rail: rail as u8, frames }, Bytes::new());
        }
        frames
    }

    pub fn share_blame(&mut self, now: Time, rail: usize, fault: LinkFault) {
        let (rail, LinkFault { symptom, direction, loss_ppm, .. }) = (rail as u8, fault);
        let direction = direction.reversed();
        self.send(now, (0, 0), Message::Blame { rail, symptom, direction, loss_ppm }, Bytes::new());
    }

    pub(super) fn handle_probe_order(&mut self, rail: u8, frames: u32) {
        if let Some(rail) = self.rails.get_mut(usize::from(rail)) {
            rail.owed_frames = rail.owed_frames.saturating_add(frames).min(MOST_OWED_FRAMES);
        }
    }

    pub(super) fn send_probes(&mut self, now: Time) {
        if self.rails.iter().all(|it| it.ordered_frames + it.owed_frames == 0) {
            return;
        }
        for rail in 0..self.rails.len() {
            if self.is_barred(rail) {
                (self.rails[rail].ordered_frames, self.rails[rail].owed_frames) = (0, 0);
            }
        }
        let bytes = self.frame_bytes.min(PADDING.len()).saturating_sub(MAX_SEGMENT_OVERHEAD_BYTES);
        let most_bytes = self.multipath.undelivered_bytes(PIECES) + WINDOW_FRAMES * bytes;
        let (far, carriers) = (self.map.endpoints_of(self.peer), self.multipath.carriers_mut());
        for ((rail, carrier), &far) in self.rails.iter_mut().zip(carriers).zip(far) {
            while rail.ordered_frames + rail.owed_frames > 0 && carrier.backlog_bytes() < most_bytes
            {
                // The same frames serve both judges.
                rail.unreported_frames += u32::from(rail.ordered_frames > 0);
                rail.ordered_frames = rail.ordered_frames.saturating_sub(1);
                rail.owed_frames = rail.owed_frames.saturating_sub(1);
                rail.probe_bytes += bytes as u64;
                let (head, body) = ([CARRIERS_OWN_HEAD; _], Bytes::from_static(&PADDING[..bytes]));
                carrier.send(now, far, u64::MAX, Packet { head, body }, false);
            }
        }
    }
}
