//! Which communicators the caller has used, and so which need a step after an error.
//!
//! A communicator's collectives commit in order and for all, so its members are stopped by one and
//! the same call, and repeat or skip alike. An error may also make a caller repeat or skip its
//! messages, and its calls on other communicators, whose peers have had no such error. Nothing
//! tells that from a retry of the failed call alone, so those calls wait until all give one step.

use rustc_hash::FxHashMap;

use super::Engine;
use crate::{Completion, Error, GroupId, Request, Ticket};

#[derive(Default)]
pub(super) struct Usage {
    /// What the caller has used since the job's ranks were last shown to be at one place.
    used: Used,
    /// The communicator of each request that has not ended.
    open: FxHashMap<Ticket, GroupId>,
    /// The communicator whose error needed no step, until its next join. The caller may use more
    /// before it hears of the error, and only the join shows that no peer has sent a message.
    spared: Option<GroupId>,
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
            _ => {
                self.usage.used = Used::More;
                self.usage.spared.take().into_iter().for_each(|it| self.note_error(it));
            }
        }
    }

    /// Comes before the caller can hear how a request has ended.
    pub(super) fn note_completion(&mut self, Completion { ticket, result, .. }: &Completion) {
        if let Some(id) = self.usage.open.remove(ticket)
            && !matches!(result, Ok(_) | Err(Error::Invalid(_)))
        {
            self.note_error(id);
        }
    }

    /// Follows an error or an interruption in this communicator, after which the caller may go on
    /// from anywhere.
    pub(super) fn note_error(&mut self, id: GroupId) {
        if self.config.retry_in_place {
            return;
        }
        self.follow_joins();
        let origin = self.shrinks.origin_of(id);
        let spared = Some(origin).filter(|&it| self.usage.used.is_within(it));
        // A peer that the same call has stopped may have begun something in another communicator.
        self.groups.require_step(|it| Some(self.shrinks.origin_of(it)) != spared);
        self.usage.spared = spared.map(|_| id);
    }

    /// Follows a join of which the caller has been told.
    pub(super) fn note_join(&mut self, id: GroupId, is_resync: bool) {
        let origin = self.shrinks.origin_of(id);
        self.usage.spared.take_if(|it| self.shrinks.origin_of(*it) == origin);
        if origin == GroupId::WORLD && is_resync && !self.must_resync(id) {
            self.usage.used = Used::Nothing;
        }
    }
}
