//! Which communicators the caller has used, and so which need a step after an error.
//!
//! A communicator's collectives commit in order and for all, so its members are stopped by one and
//! the same call, and repeat or skip alike. An error may also make a caller repeat or skip its
//! messages, and its calls on other communicators, whose peers have had no such error. Nothing
//! tells that from a retry of the failed call alone, so those calls wait until all give one step.

use rustc_hash::FxHashMap;

use super::Engine;
use crate::{Completion, Done, GroupId, Request, Ticket};

/// An error or an interruption that a caller has been handed.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    /// The communicator that it was in.
    pub group: GroupId,
    /// The request that ended in it, if one did.
    pub ticket: Option<Ticket>,
    /// Whether it is [`Outlived`](crate::Error::Outlived), with which every join ends until a caller has heard it.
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
            self.usage.resync_asked_after = ticket.0 - 1;
            // The caller may have seen a failure between its calls, and had no error.
            if self.shrinks.origin_of(id) == GroupId::WORLD && !self.config.retry_in_place {
                self.groups.require_step(|it| self.shrinks.origin_of(it) != GroupId::WORLD);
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
            self.renew_outlook(self.shrinks.origin_of(group));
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
        self.usage.open.remove(ticket)
    }

    /// Whether the communicator has requests that have not ended.
    pub fn has_requests(&self, group: GroupId) -> bool {
        self.usage.open.values().any(|&it| it == group)
    }

    /// Follows a join of which the caller has been told.
    pub(super) fn note_join(&mut self, id: GroupId, is_resync: bool) {
        let origin = self.shrinks.origin_of(id);
        self.usage.spared.take_if(|it| self.shrinks.origin_of(it.0) == origin);
        if is_resync {
            self.usage.resynced_after = self.usage.resync_asked_after;
        }
        if origin == GroupId::WORLD && is_resync && !self.must_resync(id) {
            self.usage.used = Used::Nothing;
        }
    }

    fn require_steps(&mut self, id: GroupId, may_spare: bool) {
        if self.config.retry_in_place {
            return;
        }
        let origin = self.shrinks.origin_of(id);
        let spared = Some(origin).filter(|&it| may_spare && self.usage.used.is_within(it));
        // A peer that the same call has stopped may have begun something in another communicator.
        self.groups.require_step(|it| Some(self.shrinks.origin_of(it)) != spared);
        self.usage.spared = spared.map(|_| (id, self.next_ticket));
    }
}
