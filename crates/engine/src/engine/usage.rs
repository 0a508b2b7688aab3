//! Which communicators the caller has used, and so whether a resync may do without a step.
//!
//! A communicator's collectives commit in order and for all, so its members are stopped by one and
//! the same call. Callers that also use another communicator, or messages, may be stopped in
//! different steps.

use super::Engine;
use crate::{GroupId, Request};

/// What the caller has used since the job's ranks were last shown to be at one place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Usage {
    Nothing,
    /// The collectives of this communicator, and of those that were shrunk from it.
    Only(GroupId),
    More,
}

impl Usage {
    fn is_within(self, origin: GroupId) -> bool {
        self == Self::Nothing || self == Self::Only(origin)
    }
}

impl Engine {
    /// Comes before a request goes to its communicator.
    pub(super) fn note_request(&mut self, id: GroupId, request: &Request) {
        if let Request::Join | Request::ResyncAt(_) | Request::Shrink { .. } = request {
            return;
        }
        self.follow_joins();
        let origin = self.shrinks.origin_of(id);
        match (request, self.usage.is_within(origin)) {
            (Request::Resync, true) => {}
            (Request::Resync, false) => {
                self.groups.get_mut(id).into_iter().for_each(|it| it.require_step())
            }
            (Request::Collective(..), true) => self.usage = Usage::Only(origin),
            _ => self.usage = Usage::More,
        }
    }

    /// Follows a resync of which the caller has been told.
    pub(super) fn note_resync(&mut self, id: GroupId) {
        if self.shrinks.origin_of(id) == GroupId::WORLD && !self.must_resync(id) {
            self.usage = Usage::Nothing;
        }
    }
}
