//! The requests that have failed, and whose errors the caller has not heard.
//!
//! Such an error stops nothing by itself. But the next message of its stream would take the place
//! of the one that failed, a flush would vouch for it, and a caller that abandons it knows enough.

use std::collections::{BTreeMap, BTreeSet};

use graywire_plan::Member;

use crate::{Error, GroupId, StreamEnd, Ticket};

/// A caller that ignores its errors must not fill the memory. Beyond these, each stream keeps one.
const MOST_REQUESTS: usize = 64;

/// A request's communicator, and its stream if it is a send or a receive.
pub(super) type Target = (GroupId, Option<StreamEnd>);

#[derive(Default)]
pub(super) struct Unheard {
    /// Those since their communicators' last resyncs.
    requests: BTreeMap<Ticket, Target>,
    /// The receives among those whose senders had exited, and so have no message to take.
    spare: BTreeSet<Ticket>,
    /// The latest, whatever resyncs have come since.
    latest: Vec<Ticket>,
}

impl Unheard {
    /// It has no `target` if the caller has ended it by a resync.
    pub fn add(&mut self, ticket: Ticket, target: Option<Target>, error: &Error) {
        let has_failed = matches!(error, Error::Failed { .. } | Error::Fenced { .. });
        if has_failed {
            self.latest.push(ticket);
            self.latest.drain(..self.latest.len().saturating_sub(MOST_REQUESTS));
        }
        let counts =
            |it: &Target| has_failed || it.1.is_some() && !matches!(error, Error::Invalid(_));
        if let Some(target) = target.filter(counts)
            && (self.requests.len() < MOST_REQUESTS
                || self.requests.values().all(|it| *it != target))
        {
            self.requests.insert(ticket, target);
        }
    }

    /// Says that this receive has failed because its own sender had exited.
    pub fn note_spare(&mut self, ticket: Ticket) {
        self.spare.insert(ticket);
        self.spare.retain(|it| self.requests.contains_key(it));
    }

    /// One error tells of the others of its stream.
    pub fn hear(&mut self, ticket: Ticket) {
        self.latest.retain(|&it| it != ticket);
        if let Some(target) = self.requests.remove(&ticket) {
            self.forget(|it| it == target);
        }
    }

    pub fn forget(&mut self, is_answered: impl Fn(Target) -> bool) {
        self.requests.retain(|_, it| !is_answered(*it));
    }

    /// Says, once for each, whether any is of this request or an earlier one.
    pub fn take_until(&mut self, last: Ticket) -> bool {
        self.latest.extract_if(.., |it| *it <= last).count() > 0
    }

    pub fn has_any_in(&self, id: GroupId) -> bool {
        self.requests.values().any(|it| it.0 == id)
    }

    /// Whether such a send or receive may take the place of one of them. In the communicators that
    /// are `akin` to this one by a shrink, its peer may have had any number.
    pub fn precedes(&self, id: GroupId, stream: StreamEnd, akin: impl Fn(GroupId) -> bool) -> bool {
        self.requests.iter().filter(|it| akin(it.1.0)).any(|(ticket, &(group, it))| {
            match (it, stream) {
                (_, StreamEnd::From(None, _)) if group == id && self.spare.contains(ticket) => {
                    false
                }
                (Some(StreamEnd::From(a, tag)), StreamEnd::From(b, other)) => {
                    tag == other && (group != id || a.zip(b).is_none_or(|(a, b)| a == b))
                }
                (Some(StreamEnd::To(a, tag)), StreamEnd::To(b, other)) => {
                    tag == other && (group != id || a == b)
                }
                _ => false,
            }
        })
    }

    /// The members that the sends among them were for.
    pub fn receivers(&self) -> impl Iterator<Item = (GroupId, Member)> {
        self.requests.values().filter_map(|it| match *it {
            (id, Some(StreamEnd::To(member, _))) => Some((id, member)),
            _ => None,
        })
    }
}
