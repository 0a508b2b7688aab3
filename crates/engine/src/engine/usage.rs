//! Which communicators the caller has used, and so which need a step after an error.
//!
//! A communicator's collectives commit in order and for all, so its members are stopped by one and
//! the same call, and repeat or skip alike. An error may also make a caller repeat or skip its
//! messages, and its calls on other communicators, whose peers have had no such error. Nothing
//! tells that from a retry of the failed call alone, so those calls wait until all give one step.

use rustc_hash::FxHashMap;

use super::Engine;
use crate::views::Standing;
use crate::{Completion, Done, Error, GroupId, Request, Ticket};

/// An error or an interruption that a caller has been handed.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    /// The communicator that it was in.
    pub group: GroupId,
    /// The request that ended in it, if one did.
    pub ticket: Option<Ticket>,
    /// Whether it is [`Error::Outlived`], with which every join ends until a caller has heard it.
    pub is_outlived: bool,
}

#[derive(Default)]
pub(super) struct Usage {
    /// What the caller has used since the job's ranks were last shown to be at one place.
    used: Used,
    /// The communicator of each request that has not ended.
    open: FxHashMap<Ticket, GroupId>,
    /// The communicator whose error needed no step, and the last request before that was heard.
    /// Only a later join or collective there shows that no peer has sent a message.
    spared: Option<(GroupId, u64)>,
    /// The last request before the latest resync was asked for, and before the latest took effect.
    resync_asked_after: u64,
    resynced_after: u64,
    /// The highest step of each communicator's last resync, if that was a mismatch and no echo.
    mismatches: FxHashMap<GroupId, u64>,
    /// The open resyncs that [echo](Standing::has_echo) one.
    echoes: Vec<Ticket>,
    /// The subgroups that have been [opened again](Standing::is_reopened), and not joined yet.
    reopened: Vec<GroupId>,
}

impl Usage {
    /// Adds why the caller makes this join.
    pub fn explain(&self, id: GroupId, ticket: Option<Ticket>, standing: Standing) -> Standing {
        let has_echo = ticket.is_some_and(|it| self.echoes.contains(&it));
        Standing { has_echo, is_reopened: self.reopened.contains(&id), ..standing }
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
            self.usage.open.retain(|_, it| *it != id);
            let highest = self.usage.mismatches.remove(&id);
            if matches!(*request, Request::ResyncAt(step) if highest == Some(step)) {
                self.usage.echoes.push(ticket);
            }
            self.usage.reopened.clear();
            self.usage.resync_asked_after = ticket.0 - 1;
            // The caller may have seen a failure between its calls, and had no error.
            if self.shrinks.origin_of(id) == GroupId::WORLD && !self.config.retry_in_place {
                self.groups.require_step(|it| self.shrinks.origin_of(it) != GroupId::WORLD);
                // A peer that waits in a subgroup could not come before its deadline.
                self.groups.activate_held();
                for (&id, group) in &mut self.groups.active {
                    if self.shrinks.origin_of(id) != GroupId::WORLD {
                        group.leave_if_adrift(&mut self.effects);
                    }
                }
            }
        }
        self.usage.open.insert(ticket, id);
        if let Request::Join | Request::ResyncAt(_) | Request::Shrink { .. } = request {
            return;
        }
        self.follow_joins();
        let origin = self.shrinks.origin_of(id);
        match (request, self.usage.used.is_within(origin)) {
            (Request::Resync, true) => {}
            (Request::Resync, false) => {
                self.groups.get_mut(id).into_iter().for_each(|it| it.require_step())
            }
            (Request::Collective(..), true) => self.usage.used = Used::Only(origin),
            _ => self.handle_other_use(),
        }
    }

    /// Learns that the caller has used more than one communicator's collectives, as in another job.
    pub fn handle_other_use(&mut self) {
        self.usage.used = Used::More;
        if let Some((id, _)) = self.usage.spared.take() {
            self.require_steps(id, false);
        }
    }

    /// Learns that the caller has been handed an error, after which it may go on from anywhere.
    pub fn handle_heard(&mut self, Heard { group, ticket, is_outlived }: Heard) {
        self.follow_joins();
        if is_outlived {
            self.note_warning(self.shrinks.origin_of(group));
        }
        // A resync has put the members at one place whichever calls each had made, so an error
        // from before it need not stop them all.
        self.require_steps(group, ticket.is_none_or(|it| it.0 > self.usage.resynced_after));
    }

    /// Returns the request's communicator, unless the caller has ended the request by a resync.
    pub(super) fn note_completion(&mut self, completion: &Completion) -> Option<GroupId> {
        let Completion { ticket, result, .. } = completion;
        if *result == Ok(Done::Finished) {
            self.usage.spared.take_if(|it| it.1 < ticket.0);
        }
        let is_echo = self.usage.echoes.extract_if(.., |it| it == ticket).count() > 0;
        let id = self.usage.open.remove(ticket)?;
        match *result {
            Err(Error::StepMismatch { highest, .. }) if !is_echo => {
                self.usage.mismatches.insert(id, highest);
            }
            Ok(Done::Finished | Done::Received(_)) => self.note_handover_call(id, *ticket),
            _ => {}
        }
        Some(id)
    }

    /// Follows the opening of a subgroup, in a parent whose members are known to be at one place.
    pub(super) fn note_opening(&mut self, id: GroupId) {
        let is_new = self.config.incarnation > 0 && !self.has_joined(id);
        let has_shrunk =
            self.views.view().group(self.shrinks.origin_of(id)) != self.shrinks.origin_of(id);
        if (is_new || self.must_resync(id))
            && !(has_shrunk || self.config.retry_in_place || self.usage.reopened.contains(&id))
        {
            self.usage.reopened.push(id);
            self.groups
                .get_mut(id)
                .into_iter()
                .for_each(|it| it.leave_if_adrift(&mut self.effects));
        }
    }

    /// Whether the communicator has requests that have not ended.
    pub fn has_requests(&self, group: GroupId) -> bool {
        self.usage.open.values().any(|&it| it == group)
    }

    /// Follows a join of which the caller has been told.
    pub(super) fn note_join(&mut self, id: GroupId, is_resync: bool) {
        let origin = self.shrinks.origin_of(id);
        self.usage.spared.take_if(|it| self.shrinks.origin_of(it.0) == origin);
        self.usage.reopened.retain(|&it| it != id);
        if is_resync {
            self.usage.resynced_after = self.usage.resync_asked_after;
        }
        if is_resync && !self.must_resync(id) {
            self.forget_outsiders(id);
            if origin == GroupId::WORLD {
                self.usage.used = Used::Nothing;
            }
        }
    }

    fn require_steps(&mut self, id: GroupId, may_spare: bool) {
        if self.config.retry_in_place {
            return;
        }
        self.usage.reopened.clear();
        let origin = self.shrinks.origin_of(id);
        let spared = Some(origin).filter(|&it| may_spare && self.usage.used.is_within(it));
        // A peer that the same call has stopped may have begun something in another communicator.
        self.groups.require_step(|it| Some(self.shrinks.origin_of(it)) != spared);
        self.usage.spared = spared.map(|_| (id, self.next_ticket));
    }
}
