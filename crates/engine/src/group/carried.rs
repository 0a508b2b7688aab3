//! Runs *carried* calls, which are so small that they need no plan: the tree of the votes carries their inputs up, and
//! their result down. [`Carriage`](graywire_datapath::Carriage) does the arithmetic.
//!
//! A member then votes, as it does for any call. Its input cannot be its vote, which would save two hops: only a member
//! that has not voted can prove a failure when most of the deciders are lost. See `journal/carried-calls.md`.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use graywire_plan::Member;
use graywire_sum::Malformed;
use smallvec::SmallVec;

use super::Group;
use super::executor::CarriedStage;
use crate::Event;
use crate::compute::{Finished, JobId, Purpose};
use crate::effects::Effects;
use crate::message::MessageKind;
use crate::outcome::CommitMessage;

/// How many bytes of results may be between their start and their commit. Their messages pass all planned calls' pieces.
const WINDOW_BYTES: usize = 32 << 10;
/// What the smallest result counts for in that window.
const LEAST_BYTES: usize = 256;

/// One epoch's carried calls.
#[derive(Default)]
pub(super) struct Carrying {
    /// For each call, the children's parts and the parent's result that have yet to be used, with their signatures.
    arrivals: BTreeMap<(u64, Member), (u64, Bytes)>,
    /// The calls that wait for room in the window, and those that are in it, with the room that each takes.
    queued: VecDeque<(u64, usize)>,
    started: VecDeque<(u64, usize)>,
    started_bytes: usize,
}

impl Carrying {
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    /// Takes a call that has just been made.
    pub fn push(&mut self, number: u64, result_bytes: usize) {
        self.queued.push_back((number, result_bytes.max(LEAST_BYTES)));
    }

    /// The next call that may start, now that those below `first` have ended.
    fn poll_start(&mut self, first: u64) -> Option<u64> {
        while let Some((_, bytes)) = self.started.pop_front_if(|it| it.0 < first) {
            self.started_bytes -= bytes;
        }
        let next = self.queued.pop_front_if(|it| self.started_bytes + it.1 <= WINDOW_BYTES)?;
        self.started_bytes += next.1;
        self.started.push_back(next);
        Some(next.0)
    }

    fn senders(&self, number: u64) -> impl Iterator<Item = (Member, u64)> {
        self.arrivals.range((number, 0)..=(number, Member::MAX)).map(|(key, it)| (key.1, it.0))
    }

    fn take(&mut self, number: u64, from: Member) -> Option<Bytes> {
        self.arrivals.remove(&(number, from)).map(|it| it.1)
    }
}

impl Group {
    /// Starts the calls for which the window has room.
    pub(super) fn start_carried(&mut self, effects: &mut Effects) {
        while let Some(number) = self.epoch.carrying.poll_start(self.epoch.executor.first()) {
            let call = self.epoch.executor.get(number).filter(|_| !self.participant.has_quit());
            let Some((call, carried)) = call.and_then(|it| Some((it, it.carried.as_ref()?))) else {
                continue;
            };
            let purpose = Purpose::Collective { epoch: self.epoch.number, number };
            let id = JobId { group: self.membership.id, purpose, index: 0 };
            match carried.carriage.take_input(id, &call.buffers) {
                Some(job) => {
                    let finished = effects.output.compute.start(effects.now, job);
                    finished.into_iter().for_each(|it| self.handle_input(number, it, effects));
                }
                None => self.gather(number, Bytes::new(), effects),
            }
        }
    }

    /// Takes the end of the job that copies a carried call's input.
    pub(super) fn handle_input(&mut self, number: u64, finished: Finished, effects: &mut Effects) {
        match finished.outcome {
            Ok(input) => self.gather(number, input.bytes, effects),
            Err(_) => self.dispute(number, self.membership.me, effects),
        }
    }

    /// Takes a child's part of a call, or its result from the parent.
    pub(super) fn handle_carried(
        &mut self,
        (number, from): (u64, Member),
        (signature, body): (u64, Bytes),
        effects: &mut Effects,
    ) {
        let is_neighbour = self.participant.tree().neighbours().any(|it| it == from);
        if is_neighbour && number >= self.epoch.executor.first() {
            self.epoch.carrying.arrivals.insert((number, from), (signature, body));
            self.advance_carried(number, effects);
        }
    }

    /// Disputes a call, carried or not, for which a neighbour has carried another. Otherwise it goes on as far as it can.
    pub(super) fn advance_carried(&mut self, number: u64, effects: &mut Effects) {
        let Some(call) = self.epoch.executor.get(number) else { return };
        let signature = call.digest.signature;
        let dissenter = self.epoch.carrying.senders(number).find(|it| it.1 != signature);
        if let Some((with, _)) = dissenter {
            return self.dispute(number, with, effects);
        }
        match self.climb(number, signature, effects) {
            Ok(Some(result)) => self.hold_carried(number, result, effects),
            Ok(None) => {}
            Err(Malformed) => self.dispute(number, self.membership.me, effects),
        }
    }

    /// Of four servers, one has no decider. The first witness tells it of a commit a hop before the root can.
    pub(super) fn tell_bystander(&mut self, count: u64, effects: &mut Effects) {
        let layout = &self.membership.layout;
        if layout.servers() == 4 && self.participant.tree().witnesses[0] == self.membership.me {
            let to = layout.members_of(2)[0];
            self.context(effects).say(to, MessageKind::CommitMessage(CommitMessage::Commit(count)));
        }
    }

    fn gather(&mut self, number: u64, input: Bytes, effects: &mut Effects) {
        if let Some(carried) = self.epoch.executor.carried_mut(number) {
            carried.stage = CarriedStage::Gathering(input);
            self.advance_carried(number, effects);
        }
    }

    /// Passes this member's part up once its children's have come, and gives the result once that has.
    fn climb(
        &mut self,
        number: u64,
        signature: u64,
        effects: &mut Effects,
    ) -> Result<Option<Bytes>, Malformed> {
        let Some(carried) = self.epoch.executor.carried_mut(number) else { return Ok(None) };
        let (tree, carrying) = (self.participant.tree(), &mut self.epoch.carrying);
        let (carriage, mut part) = (&carried.carriage, None);
        if let CarriedStage::Gathering(input) = &carried.stage {
            let children = if carriage.is_gathered() { &tree.children[..] } else { &[] };
            if carrying.senders(number).filter(|it| Some(it.0) != tree.parent).count()
                < children.len()
            {
                return Ok(None);
            }
            let parts = children.iter().filter_map(|&it| carrying.take(number, it));
            let parts = SmallVec::<[Bytes; 8]>::from_iter(parts);
            let Some(parent) = tree.parent else {
                return carriage.finish(input, &parts, &self.resources).map(Some);
            };
            if carriage.is_gathered() {
                part = Some((parent, carriage.merge(input, &parts, &self.resources)?));
            }
            carried.stage = CarriedStage::Awaiting;
        }
        let parent = tree.parent.filter(|_| matches!(carried.stage, CarriedStage::Awaiting));
        let result = parent.and_then(|it| carrying.take(number, it));
        if result.as_ref().is_some_and(|it| it.len() != carried.carriage.result_bytes()) {
            return Err(Malformed);
        }
        if let Some((parent, part)) = part {
            self.context(effects).send(parent, MessageKind::Carried { number, signature }, part);
        }
        Ok(result)
    }

    /// Passes the result down, keeps this member's output until the commit, and votes.
    fn hold_carried(&mut self, number: u64, result: Bytes, effects: &mut Effects) {
        let Some(call) = self.epoch.executor.get_mut(number) else { return };
        let Some(carried) = &mut call.carried else { return };
        (carried.stage, call.result) = (CarriedStage::Held, carried.carriage.output(&result));
        let digest = call.digest;
        let kind = MessageKind::Carried { number, signature: digest.signature };
        for &child in &self.participant.tree().children {
            self.context(effects).send(child, kind, result.clone());
        }
        effects.report(Event::Held { group: self.membership.id, seq: self.epoch.seq(number) });
        self.participant.hold(number, digest);
    }
}
