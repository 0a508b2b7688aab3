//! Runs *carried* calls: those that are so small that the input is the member's vote, and the result comes with the
//! proposal or the commit. Among a few servers that is three hops, where a plan and a commit after it take six.
//!
//! [`Carriage`](graywire_datapath::Carriage) does the arithmetic, and [`crate::outcome`] sees to it that a result reaches whoever learns of its commit.
//!
//! A member that has voted cannot prove by itself that a call has failed. So, as for a broadcast, two witnesses save
//! their votes until the root says that it has made the call: see [`Participant::hold_once_made`]. They skip that wait
//! only in a tight loop, where it would add a hop to every call, and where some call is nearly always in mid-commit anyway.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Member;
use graywire_wire::Time;
use smallvec::SmallVec;

use super::Group;
use super::executor::CarriedCall;
use crate::Event;
use crate::compute::{Finished, JobId, Purpose};
use crate::effects::Effects;
use crate::message::{Cargo, MessageKind};
#[cfg(doc)]
use crate::outcome::Participant;
use crate::outcome::{Carried, CommitMessage};

/// Commits that are closer than this make a run.
const RUN_GAP: Duration = Duration::from_millis(1);
/// A run of so many is a tight loop. The root counts two more, since it may have seen the run begin sooner.
const LOOP_COMMITS: u32 = 16;

/// One epoch's carried calls.
#[derive(Default)]
pub(super) struct Carrying {
    /// What has come with each child's vote for each call, until this member has voted.
    parts: BTreeMap<(u64, Member), Bytes>,
    /// How many commits the present run has had, and when it ends if no other comes.
    run: u32,
    run_ends_at: Time,
    /// The root's last call, if it has yet to say that it has made it.
    unannounced: Option<u64>,
}

impl Carrying {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Learns that the calls below `count` have committed.
    pub fn handle_commit(&mut self, now: Time, count: u64) {
        self.run = if now < self.run_ends_at { self.run.saturating_add(1) } else { 1 };
        self.run_ends_at = now + RUN_GAP;
        self.unannounced.take_if(|it| *it < count);
    }

    pub fn next_wake(&self) -> Time {
        self.unannounced.map_or(Time::NEVER, |_| self.loop_ends_at(LOOP_COMMITS + 2))
    }

    /// Until when it is in a loop of at least so many `commits`.
    fn loop_ends_at(&self, commits: u32) -> Time {
        if self.run >= commits { self.run_ends_at } else { Time::ZERO }
    }
}

impl Group {
    /// Begins the call of this `number`, which has just been made.
    pub(super) fn begin_carried(&mut self, number: u64, effects: &mut Effects) {
        let Some(call) = self.epoch.executor.get(number) else { return };
        let purpose = Purpose::Collective { epoch: self.epoch.number, number };
        let id = JobId { group: self.membership.id, purpose, index: 0 };
        let job = call.carried.as_ref().and_then(|it| it.carriage.take_input(id, &call.buffers));
        if self.membership.me == 0 {
            self.epoch.carrying.unannounced = Some(number);
        }
        match job {
            Some(job) => {
                let finished = effects.output.compute.start(effects.now, job);
                finished.into_iter().for_each(|it| self.handle_input(number, it, effects));
            }
            None => self.contribute(number, Bytes::new(), effects),
        }
    }

    /// Takes the end of the job that copies a carried call's input.
    pub(super) fn handle_input(&mut self, number: u64, finished: Finished, effects: &mut Effects) {
        match finished.outcome {
            Ok(input) => self.contribute(number, input.bytes, effects),
            Err(_) => self.dispute(number, self.membership.me, effects),
        }
    }

    /// Has the root say which calls it has made, once the witnesses may be waiting for that.
    pub(super) fn announce_carried(&mut self, now: Time) {
        let carrying = &mut self.epoch.carrying;
        let is_due = now >= carrying.next_wake();
        if let Some(number) = carrying.unannounced.take_if(|_| is_due) {
            self.participant.announce(number);
        }
    }

    /// Takes the part or the result that has come with a commit message, before the message itself.
    pub(super) fn handle_cargo(&mut self, from: Member, cargo: Cargo) {
        let (epoch, roster) = (self.epoch.number, self.participant.evidence().roster);
        match cargo {
            Cargo::Part(number, part) if self.participant.awaits_vote(from, number) => {
                self.epoch.carrying.parts.insert((number, from), part);
            }
            Cargo::Part(..) => {}
            Cargo::Result(result) => self.participant.handle_result(epoch, roster, &result),
        }
    }

    /// Sends this member's `vote` for a carried call to its `parent`, with its subtree's part.
    pub(super) fn send_part(&mut self, parent: Member, vote: CommitMessage, effects: &mut Effects) {
        let CommitMessage::Vote(number, _, arbiter) = vote else { return };
        let (children, arbiter) =
            (self.take_parts(number), arbiter.map(|it| it.get().to_le_bytes()));
        let Some(CarriedCall { carriage, input }) = self.epoch.executor.carried(number) else {
            return;
        };
        let trailer = arbiter.as_slice().as_flattened();
        match carriage.merge(input, &children, trailer, &self.resources) {
            Ok(part) => self.context(effects).send(parent, MessageKind::Laden(vote, 0), part),
            Err(_) => self.dispute(number, self.membership.me, effects),
        }
    }

    /// At the root, makes the result of a call that all have voted for.
    pub(super) fn make_result(&mut self, number: u64, lag: u8, effects: &mut Effects) {
        let children = self.take_parts(number);
        let Some(CarriedCall { carriage, input }) = self.epoch.executor.carried(number) else {
            return;
        };
        let (epoch, roster) = (self.epoch.number, self.participant.evidence().roster);
        match carriage.finish(input, &children, &self.resources) {
            Ok(bytes) => {
                self.participant.handle_result(epoch, roster, &Carried { number, lag, bytes })
            }
            Err(_) => self.dispute(number, self.membership.me, effects),
        }
    }

    /// Keeps this member's output of a call until the call has committed.
    pub(super) fn keep_result(&mut self, number: u64, result: &Bytes) {
        if let Some(call) = self.epoch.executor.get_mut(number)
            && let Some(carried) = &call.carried
        {
            call.result = carried.carriage.output(result);
        }
    }

    fn contribute(&mut self, number: u64, input: Bytes, effects: &mut Effects) {
        let Some(call) = self.epoch.executor.get_mut(number) else { return };
        let Some(carried) = &mut call.carried else { return };
        carried.input = input;
        let (digest, bytes) = (call.digest, carried.carriage.result_bytes());
        effects.report(Event::Held { group: self.membership.id, seq: self.epoch.seq(number) });
        let awaits_root = effects.now >= self.epoch.carrying.loop_ends_at(LOOP_COMMITS);
        self.participant.contribute(number, digest, bytes, awaits_root);
    }

    /// Those of all the children, in the order of the members.
    fn take_parts(&mut self, number: u64) -> SmallVec<[Bytes; 8]> {
        let parts = &mut self.epoch.carrying.parts;
        let next = || Some(parts.first_entry().filter(|it| it.key().0 == number)?.remove());
        std::iter::from_fn(next).collect()
    }
}
