//! The buffers that one peer is filling, and which of their segments have yet to come.
//!
//! Each segment is in one place: missing, granted to one lane, behind one fence, fetched, or here.
//! A buffer whose message has not been announced has one segment, which is all of it.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use graywire_wire::Key;

use super::Loan;
use super::loan::WHOLE;
use super::notes::{Announcement, Segment, Transfer};
use crate::segment::Tagger;
use crate::{Cause, DEPTH};

/// So many segments may be on their way in frames, which is what NCCL has in flight by default.
const MOST_FETCHED: usize = 2 * DEPTH;

struct Filling {
    loan: Arc<Loan>,
    announcement: Option<Announcement>,
    missing: VecDeque<u32>,
    /// How many segments are not here.
    left: u32,
}

/// A bit for each rail that is in service, and for each of those on which no lane has failed since one last worked.
#[derive(Clone, Copy)]
pub(super) struct Health {
    pub in_service: u64,
    pub sound: u64,
    /// Those that are far slower than another, and the one that is being timed.
    pub slow: u64,
    pub on_trial: u64,
    /// As in the peer's configuration.
    pub nearest: [u64; 3],
}

/// A bit for each rail that a buffer's segments take now, and for each that is to have a lane.
struct Rails {
    used: u64,
    connected: u64,
}

/// How a segment is to come.
pub(super) enum Way {
    Rail(usize, Arc<Loan>),
    Frames,
    /// None can be chosen until the message has been announced.
    Ask,
}

pub(super) struct Incoming {
    buffers: BTreeMap<Transfer, Filling>,
    /// The transfers that may have missing segments, oldest first, so that no stream is starved.
    turns: VecDeque<Transfer>,
    fetched: BTreeSet<Segment>,
    asked: BTreeSet<Transfer>,
    /// The messages that have become whole, for the peer to send receipts for.
    pub filled: Vec<Transfer>,
    tagger: Option<Tagger>,
}

impl Incoming {
    pub fn new(key: Option<Key>) -> Self {
        let (buffers, turns, fetched, asked, filled) = Default::default();
        Self {
            buffers,
            turns,
            fetched,
            asked,
            filled,
            tagger: key.map(|key| Tagger::new(key, true)),
        }
    }

    pub fn add(&mut self, transfer: Transfer, loan: Arc<Loan>) {
        let filling = Filling { loan, announcement: None, missing: [WHOLE].into(), left: 1 };
        self.buffers.insert(transfer, filling);
        self.turns.push_back(transfer);
    }

    /// Learns what a message is, whose buffer is granted to no lane. One that is too long is given up.
    pub fn handle_announcement(&mut self, transfer: Transfer, announcement: Announcement) {
        let Some(filling) = self.buffers.get_mut(&transfer) else { return };
        let Filling { loan, announcement: known @ None, missing, left } = filling else { return };
        loan.set_length(announcement.bytes);
        loan.note_matched();
        if announcement.bytes > loan.memory.bytes {
            return drop(self.buffers.remove(&transfer));
        }
        (*left, *missing) = (loan.segments() + 1, (0..loan.segments()).collect());
        *known = Some(announcement);
        self.turns.push_back(transfer);
        self.settle(transfer);
    }

    /// The same, in answer to a [`Way::Ask`].
    pub fn handle_answer(&mut self, transfer: Transfer, announcement: Announcement) {
        if self.asked.remove(&transfer) {
            self.handle_announcement(transfer, announcement);
        }
    }

    pub fn withdraw(&mut self, stream: u32) {
        self.buffers.retain(|transfer, _| transfer.0 != stream);
        self.fetched.retain(|(transfer, _)| transfer.0 != stream);
        self.asked.retain(|transfer| transfer.0 != stream);
    }

    /// A bit for each rail by which some buffer is to be filled, or is to have a standby.
    pub fn wanted_rails(&self, health: Health) -> u64 {
        self.buffers.values().fold(0, |all, it| all | it.rails(health).connected)
    }

    /// The next missing segment that has a way to come. `load` counts the requests on each rail's
    /// lane, if that may be used, and says whether it has room for more. A segment goes in frames only if no lane could take it.
    pub fn assign(
        &mut self,
        (count, health): (usize, Health),
        load: impl Fn(usize) -> Option<(usize, bool)>,
    ) -> Option<(Segment, Way)> {
        self.turns.retain(|it| self.buffers.get(it).is_some_and(|it| !it.missing.is_empty()));
        self.turns.iter().find_map(|&transfer| {
            let filling = self.buffers.get_mut(&transfer)?;
            let (index, rails) = (*filling.missing.front()?, filling.rails(health).used);
            // Ties go round the rails, so that short messages use them all.
            let first = (transfer.1 as usize).wrapping_add(index as usize);
            let order = (0..count).map(|step| first.wrapping_add(step) % count);
            let lanes = order.filter(|rail| rails >> rail & 1 == 1);
            let best = lanes.filter_map(|rail| Some((rail, load(rail)?))).min_by_key(|it| it.1.0);
            let way = match best {
                Some((rail, (_, true))) => Way::Rail(rail, filling.loan.clone()),
                None if index == WHOLE => {
                    self.asked.insert(transfer);
                    Way::Ask
                }
                None if filling.may_fetch() && self.fetched.len() < MOST_FETCHED => {
                    self.fetched.insert((transfer, index));
                    Way::Frames
                }
                _ => return None,
            };
            filling.missing.pop_front();
            Some(((transfer, index), way))
        })
    }

    /// Takes a segment of so many `bytes` whose receive has completed.
    pub fn handle_completion(&mut self, segment: Segment, bytes: usize) -> Result<(), Cause> {
        let (transfer, index) = segment;
        let Some(Filling { loan, announcement, .. }) = self.buffers.get(&transfer) else {
            return Ok(());
        };
        let is_authentic = |tagger: &Tagger| {
            // SAFETY: the segment's one receive has completed.
            let tag = unsafe { loan.read(index, |it| tagger.tag_alone(it)) };
            let told = announcement.as_ref().and_then(|it| it.tags.get(index as usize));
            tag.is_some_and(|tag| told == Some(&tag))
        };
        if index == WHOLE && bytes <= loan.memory.bytes {
            loan.set_length(bytes);
        }
        let is_whole = loan.range(index).is_some_and(|it| it.len() == bytes);
        if is_whole && self.tagger.as_ref().is_none_or(is_authentic) {
            self.settle(transfer);
            return Ok(());
        }
        self.put_back(segment);
        Err(Cause::Rejected)
    }

    /// Takes a segment that has come in frames.
    pub fn handle_payload(&mut self, segment @ (transfer, index): Segment, payload: &[u8]) {
        let filling = self.buffers.get(&transfer).filter(|_| self.fetched.remove(&segment));
        // SAFETY: a segment that is being fetched is granted to no lane.
        if filling.and_then(|it| unsafe { it.loan.write(index, payload) }).is_some() {
            self.settle(transfer);
        }
    }

    /// Takes back a segment that has not come, once no NIC can write it.
    pub fn put_back(&mut self, (transfer, index): Segment) {
        if let Some(filling) = self.buffers.get_mut(&transfer) {
            filling.missing.push_back(index);
            self.turns.push_front(transfer);
        }
    }

    fn settle(&mut self, transfer: Transfer) {
        if let Some(filling) = self.buffers.get_mut(&transfer) {
            filling.left -= 1;
            if filling.left == 0 {
                filling.loan.note_filled();
                self.buffers.remove(&transfer);
                self.filled.push(transfer);
            }
        }
    }
}

impl Filling {
    fn may_fetch(&self) -> bool {
        self.announcement.as_ref().is_none_or(|it| it.is_host) && self.loan.memory.is_host
    }

    /// What cannot come in frames has the rails that are out of service for its last resort.
    fn rails(&self, health: Health) -> Rails {
        let mut all = self.loan.rails() & self.announcement.as_ref().map_or(!0, |it| it.rails);
        if self.may_fetch() || all & health.sound != 0 {
            all &= health.in_service;
        }
        let rest = health.nearest.iter().fold(all, |rest, set| rest & !set);
        let sets = health.nearest.into_iter().chain([rest]).map(|set| set & all);
        let (mut sets, mut connected) = (sets.filter(|&set| set != 0), 0);
        // A nearer rail that has failed is tried again, and is used once its lane is proven.
        let slow = if all & health.sound & !health.slow == 0 { 0 } else { health.slow };
        let mut quick = sets.by_ref().inspect(|set| connected |= set).map(|set| set & !slow);
        let used = quick.find(|set| set & health.sound != 0);
        let used = Some(all & health.on_trial).filter(|&it| it != 0).or(used);
        Rails { used: used.unwrap_or(all), connected: connected | sets.next().unwrap_or(0) }
    }
}
