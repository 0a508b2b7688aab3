//! What keeps this rank's caller from its other communicators.
//!
//! A caller that waits in one communicator is late for the next, and one that has had an error
//! abandons the rest or exits. Each of those would name this rank, which is healthy. So the engine
//! keeps the *first cause*, and its communicators pass that on as this rank's excuse.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

use crate::intervals::Intervals;
use crate::{Cause, Done, Error, Event, GroupId};

#[derive(Default)]
pub(crate) struct FirstCause {
    /// The failure that the caller has yet to recover from, and since when that has been known.
    failure: Option<(Cause, Time)>,
    /// Whether `failure` has changed since the communicators last passed it on.
    has_changed: bool,
    /// Why each communicator has failed, since the last join of any.
    failed: BTreeMap<GroupId, Cause>,
    /// The epochs that have ended, and the first cause that an error has given, in this turn.
    ended: Vec<(GroupId, u32)>,
    told: Option<Cause>,
    /// Whether a send or a receive has timed out in this turn.
    has_timed_out: bool,
    /// When a call last succeeded.
    returned_at: Time,
    /// Each communicator's latest long wait.
    waits: BTreeMap<GroupId, Holdup>,
    /// When the caller has been waiting for any message, however briefly.
    waiting: Intervals,
    /// The latest long waits for messages, as far back as they have had one cause.
    message_wait: Option<Holdup>,
}

/// Who has held a call up, and when.
#[derive(Clone)]
pub(crate) struct Holdup {
    pub cause: Cause,
    pub during: Range<Time>,
    /// The ranks that have passed it from one communicator to another. One that finds itself here
    /// is in a circle of waits, and has no excuse.
    pub via: BTreeSet<Rank>,
}

/// A [`Holdup`] in an answer, whose sender has another clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct Told {
    pub cause: Cause,
    began_ago: Duration,
    ended_ago: Duration,
    via: BTreeSet<Rank>,
}

impl Holdup {
    pub fn tell(&self, now: Time) -> Told {
        let (began_ago, ended_ago) = (now - self.during.start, now - self.during.end);
        Told { cause: self.cause.clone(), began_ago, ended_ago, via: self.via.clone() }
    }

    pub fn heard(Told { cause, began_ago, ended_ago, via }: Told, now: Time) -> Self {
        Self { cause, during: now - began_ago..now - ended_ago, via }
    }

    /// One that this rank has seen for itself.
    pub fn new(cause: Cause, during: Range<Time>) -> Self {
        Self { cause, during, via: BTreeSet::new() }
    }
}

impl FirstCause {
    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::Failed { group, epoch, ref cause, .. } => {
                self.failed.entry(group).or_insert_with(|| cause.clone());
                self.ended.push((group, epoch));
            }
            Event::Joined { .. } => {
                self.failed.clear();
                self.forget_failure();
            }
            _ => {}
        }
    }

    /// Takes the end of a request.
    pub fn observe_result(&mut self, now: Time, result: &Result<Done, Error>) {
        match result {
            Ok(_) => self.returned_at = now,
            Err(Error::Failed { cause, .. }) => _ = self.told.get_or_insert_with(|| cause.clone()),
            _ => {}
        }
    }

    /// Notes that a send or a receive has timed out, at either end. That error gives no cause.
    pub fn note_timeout(&mut self) {
        self.has_timed_out = true;
    }

    pub fn take_timeout(&mut self) -> bool {
        std::mem::take(&mut self.has_timed_out)
    }

    /// Takes a failure, unless there is an earlier one.
    pub fn note_failure(&mut self, now: Time, cause: Cause) {
        self.has_changed |= self.failure.is_none();
        self.failure.get_or_insert((cause, now));
    }

    /// Ends a turn, and says whether the [`failure`](Self::failure) has changed.
    ///
    /// A failure counts once the caller has had its error. A launcher may end the process before
    /// that, so it also counts if its communicator `was_relied_on` in that epoch. It lapses at any
    /// join, or once the caller has gone on for a `deadline` without one.
    pub fn review(
        &mut self,
        now: Time,
        deadline: Duration,
        was_relied_on: impl Fn(GroupId, u32) -> bool,
    ) -> bool {
        if self.failure.as_ref().is_some_and(|&(_, since)| self.returned_at > since + deadline) {
            self.forget_failure();
        }
        // The calls that a caller makes up after a join fail too, for a cause that is over.
        let told = self.told.take().filter(|told| self.failed.values().any(|it| it == told));
        let mut ended = self.ended.drain(..).filter(|&(id, epoch)| was_relied_on(id, epoch));
        let cause = told.or_else(|| ended.find_map(|(id, _)| self.failed.get(&id).cloned()));
        drop(ended);
        cause.into_iter().for_each(|it| self.note_failure(now, it));
        std::mem::take(&mut self.has_changed)
    }

    pub fn failure(&self) -> Option<&Cause> {
        self.failure.as_ref().map(|(cause, _)| cause)
    }

    /// Takes a communicator's wait, and forgets the others' that ended `before`.
    pub fn note_wait(&mut self, group: GroupId, wait: Holdup, before: Time) {
        self.waits.retain(|_, it| it.during.end >= before);
        self.waits.insert(group, wait);
    }

    /// Notes whether the caller is waiting for any send or receive.
    pub fn note_waiting(&mut self, now: Time, is_waiting: bool, deadline: Duration) {
        match is_waiting {
            true => self.waiting.resume(now, deadline),
            false => self.waiting.end(now),
        }
    }

    /// Takes a long wait for a message. A slow stage causes one for each microbatch, so the wait
    /// is joined to the last, if that had the same cause and is no further back than it was long.
    pub fn note_message_wait(&mut self, mut wait: Holdup) {
        let last = self.message_wait.take().filter(|it| it.cause == wait.cause);
        if let Some(Range { start, end }) = last.map(|it| it.during)
            && wait.during.start - end <= end - start
        {
            wait.during.start = wait.during.start.min(start);
        }
        self.message_wait = Some(wait);
    }

    /// The wait that has taken up over half of `window`, for messages or in the collectives of
    /// another communicator than `group`. One that names a rank is preferred.
    pub fn wait_outside(&self, group: Option<GroupId>, window: &Range<Time>) -> Option<Holdup> {
        let share = |it: &Holdup| it.during.end.min(window.end) - it.during.start.max(window.start);
        let is_most = |part: Duration| 2 * part > window.end - window.start;
        let messages = is_most(self.waiting.within(window)).then(|| {
            let known = self.message_wait.clone().filter(|it| is_most(share(it)));
            known.unwrap_or_else(|| Holdup::new(Cause::Waiting, window.clone()))
        });
        let others = self.waits.iter().filter(|&(&id, it)| Some(id) != group && is_most(share(it)));
        (others.map(|(_, wait)| wait.clone()).chain(messages))
            .max_by_key(|it| (it.cause.culprit().is_some(), share(it)))
    }

    /// What rank `me` answers to one that has waited for it during `window`: the failure, or else
    /// the [wait](Self::wait_outside).
    pub fn tell(&self, me: Rank, group: Option<GroupId>, window: &Range<Time>) -> Option<Holdup> {
        let failure = self.failure().map(|it| Holdup::new(it.clone(), window.clone()));
        let mut holdup = failure.or_else(|| self.wait_outside(group, window))?;
        holdup.via.insert(me);
        Some(holdup)
    }

    fn forget_failure(&mut self) {
        self.has_changed |= self.failure.take().is_some();
    }
}
