//! Which communicators the caller has used, and so which need a step after an error.
//!
//! A communicator's collectives commit in order and for all, so its members are stopped by one and
//! the same call, and repeat or skip alike. An error may also make a caller repeat or skip its
//! messages, and its calls on other communicators, whose peers have had no such error. Nothing
//! tells that from a retry of the failed call alone, so those calls wait until all give one step.
//! So do all its calls once it may have been stopped by another call than its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_wire::Time;
use rustc_hash::FxHashMap;

use super::Engine;
use super::unheard::{Target, Unheard};
use crate::entry::encode;
use crate::group::Group;
use crate::views::Standing;
use crate::{Cause, Completion, Done, Error, FencedCall, GroupId, Request, StreamEnd, Ticket};

/// For how long the first messages after a resync stay here, if the caller may be about to hear an
/// older error. A peer that took one would start calls which the next resync fails, and so on.
const HOLD: Duration = Duration::from_millis(100);

/// An error or an interruption that a caller has been handed.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    group: GroupId,
    /// The request that ended in it, if one did.
    ticket: Option<Ticket>,
    /// That request's place in the count of calls, if it is a collective.
    place: Option<u64>,
    /// Every join ends with this error until a caller has heard it.
    is_outlived: bool,
    /// A request that made no sense harms nothing, once its caller knows.
    is_invalid: bool,
    is_timeout: bool,
}

impl Heard {
    /// One that is no request's outcome.
    pub fn in_group(group: GroupId) -> Self {
        Self {
            group,
            ticket: None,
            place: None,
            is_outlived: false,
            is_invalid: false,
            is_timeout: false,
        }
    }

    /// The `error` of a request.
    pub fn of(group: GroupId, ticket: Option<Ticket>, error: &Error) -> Self {
        let (is_outlived, is_invalid) =
            (*error == Error::Outlived, matches!(error, Error::Invalid(_)));
        let is_timeout = matches!(error, Error::TimedOut(_));
        Self { group, ticket, place: None, is_outlived, is_invalid, is_timeout }
    }

    /// The same, of the collective at this `place` in the count of calls.
    pub fn at(self, place: Option<u64>) -> Self {
        Self { place, ..self }
    }
}

#[derive(Default)]
pub(super) struct Usage {
    /// What the caller has used since the job's ranks were last shown to be at one place.
    used: Used,
    /// The requests that have not ended.
    open: FxHashMap<Ticket, Target>,
    /// The communicator whose error needed no step, and the last request before that was heard.
    /// Only a later join or collective there shows that no peer has sent a message.
    spared: Option<(GroupId, u64)>,
    /// The last request before the latest resync was asked for, and before the latest took effect.
    resync_asked_after: u64,
    resynced_after: u64,
    /// The place of the last call from before that resync whose error was heard, and how many
    /// calls had been made by then, until a collective has shown that all have heard the same.
    unproven: Option<(u64, u64)>,
    /// The [preface](crate::effects::Effects::preface) of that call's origin.
    preface: Option<(GroupId, u64)>,
    /// The communicators in which a join has left the caller fenced until a resync.
    lost: Vec<GroupId>,
    /// The communicators in which the caller has sent or received since its last error, if any.
    messaged: Option<BTreeSet<GroupId>>,
    /// Whether it has heard one since the job's last resync.
    has_erred: bool,
    retry: Retry,
    /// The last request to join or shrink with no step. Its timeout has no place in the count, and
    /// no peer need have had one.
    recovery: Option<Ticket>,
    /// Each origin's last resync with a step, if that has failed or has followed a mismatch. The
    /// caller may have yet to go to that step, and only another can show where it is.
    moving: BTreeMap<GroupId, Ticket>,
    pub unheard: Unheard,
    /// Until when messages are [held](HOLD).
    held_until: Time,
    /// The step of each communicator's last resync, and the highest if that was a mismatch and no repeat.
    steps: FxHashMap<GroupId, (u64, Option<u64>)>,
    /// The subgroups that have been [opened again](Standing::is_reopened), and not joined yet.
    reopened: Vec<GroupId>,
}

impl Usage {
    /// Until when a message that is sent `now` is held.
    fn hold(&mut self, now: Time, deadline: Duration) -> Time {
        if self.unheard.take_until(Ticket(self.resynced_after)) {
            self.held_until = now + HOLD.min(deadline / 8);
        }
        self.held_until
    }

    /// The step of the caller's last resync there, until one succeeds.
    pub fn step_of(&self, id: GroupId) -> Option<u64> {
        Some(self.steps.get(&id)?.0)
    }

    /// Adds why the caller makes this join.
    pub fn explain(&self, id: GroupId, has_echo: bool, standing: Standing) -> Standing {
        Standing { has_echo, is_reopened: self.reopened.contains(&id), ..standing }
    }

    pub fn has_ever_erred(&self) -> bool {
        self.messaged.is_some()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Used {
    #[default]
    Nothing,
    /// The collectives of this communicator, and of those that were shrunk from it.
    Only(GroupId),
    More,
}

/// How far the caller has gone from an error, with no collective or resync to show that all did.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Retry {
    #[default]
    None,
    Stopped,
    Rejoining,
    /// It has begun again, with this request. A peer that is still in a resync has not.
    Begun(Ticket),
}

impl Used {
    fn is_within(self, origin: GroupId) -> bool {
        self == Self::Nothing || self == Self::Only(origin)
    }
}

impl Engine {
    /// Comes before a request goes to its communicator.
    pub(super) fn note_request(&mut self, ticket: Ticket, id: GroupId, request: &Request) {
        if let Request::Resync | Request::ResyncAt(_) = request {
            // The caller ends these itself.
            self.usage.open.retain(|_, it| it.0 != id);
            let last = self.usage.steps.remove(&id);
            if let Request::ResyncAt(step) = *request {
                self.usage.steps.insert(id, (step, None));
                self.usage.moving.insert(self.shrinks.origin_of(id), ticket);
                self.effects
                    .repeats
                    .extend(last.and_then(|it| it.1).map(|it| (ticket, it == step)));
            }
            self.usage.reopened.clear();
            self.usage.resync_asked_after = ticket.0 - 1;
            // The caller may have seen a failure between its calls, and had no error.
            if self.shrinks.origin_of(id) == GroupId::WORLD && !self.config.retry_in_place {
                // After an error, a peer may wait in a subgroup for a call that will never come.
                self.groups.activate_held();
                for (&id, group) in &mut self.groups.active {
                    if self.usage.has_erred && self.shrinks.origin_of(id) != GroupId::WORLD {
                        group.leave_if_adrift(&mut self.effects);
                    }
                }
                self.groups.require_step(|it| self.shrinks.origin_of(it) != GroupId::WORLD);
            }
        }
        self.usage.open.insert(ticket, (id, request.stream()));
        if let Request::Join | Request::Resync | Request::Shrink { .. } = request {
            self.usage.recovery = Some(ticket).filter(|_| self.has_joined(id));
        }
        self.usage.retry = match (self.usage.retry, request) {
            (Retry::Stopped, Request::Join | Request::Resync) => Retry::Rejoining,
            (Retry::Rejoining, Request::Collective(..)) => Retry::Begun(ticket),
            (retry, _) => retry,
        };
        if let Request::Join | Request::ResyncAt(_) | Request::Shrink { .. } = request {
            return;
        }
        self.follow_joins();
        let origin = self.shrinks.origin_of(id);
        if let Some(stream) = request.stream() {
            self.usage.messaged.iter_mut().for_each(|it| _ = it.insert(id));
            if self.config.retry_in_place {
                self.usage.unheard.forget(|it| it == (id, Some(stream)));
            } else if self
                .usage
                .unheard
                .precedes(id, stream, |it| self.shrinks.origin_of(it) == origin)
            {
                self.groups.get_mut(id).into_iter().for_each(|it| it.require_step());
            }
        }
        if let Request::Send { .. } = request {
            let until = self.usage.hold(self.effects.now, self.self_test.deadline());
            self.groups.get_mut(id).into_iter().for_each(|it| it.hold_messages(until));
        }
        self.effects.preface = self.usage.preface.filter(|it| it.0 == origin).map(|it| it.1);
        if !matches!(request, Request::Resync) {
            self.follow_lost_places(request.stream().is_none().then_some(origin));
        }
        match (request, self.usage.used.is_within(origin)) {
            (Request::Resync, true) if self.is_stopped_with_all(id) => {}
            (Request::Resync, _) => {
                self.groups.get_mut(id).into_iter().for_each(|it| it.require_step())
            }
            (Request::Collective(..), true) => self.usage.used = Used::Only(origin),
            _ => self.handle_other_use(),
        }
    }

    /// Whether a caller that uses only this communicator's origin must be at the call that stopped
    /// its peers.
    fn is_stopped_with_all(&self, id: GroupId) -> bool {
        self.usage.unproven.is_none()
            && !matches!(self.usage.retry, Retry::Begun(_))
            && !self.usage.moving.contains_key(&self.shrinks.origin_of(id))
            && !self.comes_from_elsewhere(id)
    }

    /// Learns that the caller has used more than one communicator's collectives, as in another job.
    pub fn handle_other_use(&mut self) {
        self.usage.used = Used::More;
        if let Some((id, _)) = self.usage.spared.take() {
            self.require_steps(id, false);
        }
    }

    /// Learns that the caller has been handed an error, after which it may go on from anywhere.
    pub fn handle_heard(&mut self, heard: Heard) {
        let Heard { group, ticket, place, is_outlived, is_invalid, is_timeout } = heard;
        if is_invalid {
            let receiver = self.groups.fetch(group, &mut self.effects).zip(ticket);
            return receiver.into_iter().for_each(|(it, ticket)| it.note_refusal_heard(ticket));
        }
        self.follow_joins();
        self.note_setback();
        (self.usage.messaged, self.usage.has_erred) = (Some(BTreeSet::new()), true);
        ticket.into_iter().for_each(|it| self.usage.unheard.hear(it));
        if is_outlived {
            self.note_warning(self.shrinks.origin_of(group));
        }
        if self.config.retry_in_place {
            // It may never resync, and a flush that has failed has told it of any refused send.
            self.usage.unheard.forget(|_| ticket.is_none());
            return;
        }
        let is_alone = is_timeout && ticket.is_some() && ticket == self.usage.recovery;
        if self.usage.retry == Retry::None {
            self.usage.retry = Retry::Stopped;
        }
        // A resync has put the members at one place whichever calls each had made, so an error
        // from before it need not stop them all. Their next collectives show whether it has.
        let is_old = ticket.is_some_and(|it| it.0 <= self.usage.resynced_after);
        self.require_steps(
            group,
            if is_old { place.is_some() } else { self.usage.unproven.is_none() && !is_alone },
        );
        let hearing = place.filter(|_| is_old).map(|it| (it, self.calls(group)));
        if hearing.is_some() && self.usage.spared.is_some() && hearing != self.usage.unproven {
            let so_far = encode(&(self.usage.preface.map(|it| it.1), hearing));
            let preface = (self.shrinks.origin_of(group), self.config.key.tag("heard", &[&so_far]));
            (self.usage.unproven, self.usage.preface) = (hearing, Some(preface));
        }
    }

    /// A call that raised here and committed has stopped this caller alone. The others were stopped
    /// by a later one, so a loop that repeats or skips its step would come to another place.
    pub(super) fn note_acknowledged(&mut self, id: GroupId, calls: &[FencedCall]) {
        if !self.config.retry_in_place && calls.iter().any(|it| it.committed == Some(true)) {
            self.require_steps(id, false);
        }
    }

    /// A fence stops only collectives. So a caller that makes any call but those of the fenced
    /// communicator's `origin` needs a step everywhere.
    fn follow_lost_places(&mut self, origin: Option<GroupId>) {
        let is_left = |it: &mut GroupId| Some(self.shrinks.origin_of(*it)) != origin;
        for id in Vec::from_iter(self.usage.lost.extract_if(.., is_left)) {
            if self.groups.get(id).is_some_and(Group::has_lost_place) {
                self.require_steps(id, false);
            }
        }
    }

    /// Returns the request's target, unless the caller has ended the request by a resync.
    pub(super) fn note_completion(&mut self, completion: &Completion) -> Option<Target> {
        let Completion { ticket, result, .. } = completion;
        if *result == Ok(Done::Finished)
            && self.usage.spared.take_if(|it| it.1 < ticket.0).is_some()
        {
            self.usage.unproven = None;
        }
        let is_repeat = self.effects.repeats.remove(ticket).is_some();
        let target @ (id, _) = self.usage.open.remove(ticket)?;
        // Collectives end in order, so the caller has gone on from those that had failed.
        if let (Ok(Done::Finished), None) = (result, target.1) {
            self.usage.unheard.forget(|it| it == target);
            if matches!(self.usage.retry, Retry::Begun(first) if first.0 <= ticket.0) {
                self.usage.retry = Retry::None;
            }
        }
        match *result {
            Err(Error::StepMismatch { highest, .. }) if !is_repeat => {
                self.usage.steps.entry(id).and_modify(|it| it.1 = Some(highest));
            }
            Ok(Done::Joined { .. }) if !is_repeat => self.usage.moving.retain(|_, it| it != ticket),
            Ok(Done::Finished | Done::Received(_)) => {
                self.note_handover_call(id, *ticket);
                self.note_work(id);
            }
            _ => {}
        }
        Some(target)
    }

    pub(super) fn note_unheard(&mut self, ticket: Ticket, target: Option<Target>, error: &Error) {
        self.usage.unheard.add(ticket, target, error);
        if let Some((id, Some(StreamEnd::From(Some(sender), _)))) = target
            && let Error::Failed { cause: Cause::Exited(gone), .. } = error
            && self.groups.rank_of(id, sender) == Some(gone.rank)
        {
            self.usage.unheard.note_spare(ticket);
        }
    }

    /// Follows the opening of a subgroup, in a parent whose members are known to be at one place.
    pub(super) fn note_opening(&mut self, id: GroupId) {
        let is_new = self.config.incarnation > 0 && !self.has_joined(id);
        let has_shrunk =
            self.views.view().group(self.shrinks.origin_of(id)) != self.shrinks.origin_of(id);
        // Only a caller that has had an error can expect its earlier messages to be gone.
        let may_discard = self.usage.messaged.as_ref().is_some_and(|it| !it.contains(&id))
            || !self.groups.get(id).is_some_and(Group::has_had_messages);
        if (is_new || self.must_resync(id) && may_discard)
            && !(has_shrunk || self.config.retry_in_place || self.usage.reopened.contains(&id))
        {
            self.usage.reopened.push(id);
            self.groups
                .get_mut(id)
                .into_iter()
                .for_each(|it| it.leave_to_begin_anew(&mut self.effects));
        }
    }

    /// Whether the communicator has requests that have not ended, as far as the caller knows.
    pub fn has_requests(&self, group: GroupId) -> bool {
        self.usage.open.values().any(|it| it.0 == group) || self.usage.unheard.has_any_in(group)
    }

    /// Follows a join of which the caller has been told.
    pub(super) fn note_join(&mut self, id: GroupId, is_resync: bool) {
        let origin = self.shrinks.origin_of(id);
        if is_resync {
            self.usage.unproven = None;
            self.usage.preface.take_if(|it| [it.0, GroupId::WORLD].contains(&origin));
            self.usage.resynced_after = self.usage.resync_asked_after;
        }
        let is_proven = self.usage.unproven.is_none();
        self.usage.spared.take_if(|it| is_proven && self.shrinks.origin_of(it.0) == origin);
        self.usage.lost.retain(|&it| it != id && !(is_resync && origin == GroupId::WORLD));
        self.usage.lost.extend(self.groups.get(id).filter(|it| it.has_lost_place()).map(Group::id));
        self.usage.reopened.retain(|&it| it != id);
        if is_resync && !self.must_resync(id) {
            self.usage.steps.remove(&id);
            self.usage.retry = Retry::None;
            self.forget_lost_messages(id);
            if origin == GroupId::WORLD {
                (self.usage.used, self.usage.has_erred) = (Used::Nothing, false);
            }
        }
    }

    fn require_steps(&mut self, id: GroupId, may_spare: bool) {
        self.usage.reopened.clear();
        let origin = self.shrinks.origin_of(id);
        let spared = Some(origin).filter(|&it| may_spare && self.usage.used.is_within(it));
        // A peer that the same call has stopped may have begun something in another communicator.
        self.groups.require_step(|it| Some(self.shrinks.origin_of(it)) != spared);
        self.usage.used = spared.map_or(self.usage.used, Used::Only);
        self.usage.spared = spared.map(|_| (id, self.next_ticket));
    }
}
