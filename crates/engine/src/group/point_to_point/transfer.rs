//! What sends and receives have in common.

use std::collections::VecDeque;
use std::time::Duration;

use graywire_datapath::Loan;
use graywire_wire::Time;

use crate::effects::Effects;
use crate::{Buffers, Cause, Error, GroupId, Ticket};

/// A send or a receive that has not ended.
pub(super) struct Transfer<Peer> {
    pub group: GroupId,
    pub ticket: Ticket,
    pub peer: Peer,
    pub tag: u32,
    pub buffers: Loan,
    pub called_at: Time,
    pub deadline: Duration,
    /// The longest that a limit of its own may make that.
    longest: Duration,
    /// Since when it has had a deadline. It may have been posted long before.
    awaited_since: Option<Time>,
}

/// How a member's process ended. It is kept until this member has joined an epoch with the next.
#[derive(Clone)]
pub(super) struct Departure {
    pub cause: Cause,
    pub is_orderly: bool,
    /// The first epoch of the next, once there is one.
    pub successor_from: Option<u32>,
}

impl<Peer> Transfer<Peer> {
    pub fn new(
        (group, ticket): (GroupId, Ticket),
        (peer, tag): (Peer, u32),
        buffers: Box<dyn Buffers>,
        (called_at, deadline): (Time, Duration),
    ) -> Self {
        let buffers = Loan::new(buffers);
        Self {
            group,
            ticket,
            peer,
            tag,
            buffers,
            called_at,
            deadline,
            longest: deadline,
            awaited_since: None,
        }
    }

    pub fn expires_at(&self) -> Time {
        self.called_at + self.deadline
    }

    /// Since when the caller has waited for it, and how long that may last in all.
    pub fn wait(&mut self, now: Time) -> Option<(Time, Duration)> {
        let until = Some(self.expires_at()).filter(|&it| it < Time::NEVER)?;
        let since = *self.awaited_since.get_or_insert(now);
        Some((since, until - since))
    }

    pub fn limit(&mut self, ticket: Option<Ticket>, until: Time) {
        let is_sooner = until < self.called_at + self.longest;
        let limit = if is_sooner { until - self.called_at } else { self.longest };
        match ticket {
            None => (self.longest, self.deadline) = (limit, limit.min(self.deadline)),
            Some(it) if it == self.ticket => self.deadline = limit,
            Some(_) => {}
        }
    }

    pub fn fail(self, error: Error, effects: &mut Effects) {
        effects.give_back(self.group, self.ticket, Err(error), self.buffers);
    }

    /// Ends a transfer whose stream is broken, whether by its own deadline or another's.
    pub fn fail_as_broken(self, effects: &mut Effects) {
        let error = match self.expires_at() <= effects.now {
            true => {
                effects.first_cause.note_timeout();
                Error::TimedOut(self.deadline)
            }
            false => Error::StreamBroken { tag: self.tag },
        };
        self.fail(error, effects);
    }
}

/// Takes out the items that `pick` selects, in order.
pub(super) fn extract<T>(queue: &mut VecDeque<T>, pick: impl Fn(&T) -> bool) -> Vec<T> {
    if !queue.iter().any(&pick) {
        return Vec::new();
    }
    let (picked, rest): (Vec<_>, _) = queue.drain(..).partition(pick);
    queue.extend(rest);
    picked
}
