//! When a rank's requests last got anywhere, and which joins it waits in. Only an operator reads that.

use std::collections::BTreeMap;

use graywire_control::EventCounts;
use graywire_engine::{Cause, GroupId, Ticket};
use graywire_wire::Time;

/// How many there have been, and the last.
type Failures = (u64, Option<(Time, Cause)>);

#[derive(Default)]
pub struct Progress {
    /// When a request last succeeded.
    pub at: Time,
    /// When the first request after that was made.
    pub trying_since: Option<Time>,
    /// Whether any request but a join or a shrink has been made.
    pub has_begun: bool,
    joins: Vec<(Ticket, GroupId)>,
    /// When each join was first tried, since one that times out is usually tried again.
    first_tries: BTreeMap<GroupId, Time>,
    /// Those before the latest join, until a request fails or another join is tried.
    failures_at_join: Option<Failures>,
}

impl Progress {
    pub fn handle_request(&mut self, called_at: Time) {
        self.trying_since.get_or_insert(called_at);
    }

    pub fn handle_join(&mut self, called_at: Time, ticket: Ticket, group: GroupId) {
        self.failures_at_join = None;
        self.joins.push((ticket, group));
        self.first_tries.entry(group).or_insert(called_at);
        self.forget_ended();
    }

    pub fn handle_completion(&mut self, now: Time, ticket: Ticket, is_ok: bool) {
        self.joins.retain(|it| it.0 != ticket);
        if is_ok {
            (self.at, self.trying_since) = (now, None);
            self.forget_ended();
        } else {
            self.failures_at_join = None;
            // It was open already at the last success.
            self.trying_since.get_or_insert(self.at);
        }
    }

    pub fn handle_joined(&mut self, tally: &EventCounts) {
        self.failures_at_join = Some((tally.failures, tally.last_failure.clone()));
    }

    /// The failures up to the latest join, if the caller has met none since and waits in no join.
    pub fn failures_if_untroubled(&self) -> Option<&Failures> {
        self.failures_at_join.as_ref().filter(|_| self.joins.is_empty())
    }

    /// The communicators that it is waiting to join, and since when.
    pub fn joins(&self) -> Vec<(GroupId, Time)> {
        self.joins.iter().map(|(_, group)| (*group, self.first_tries[group])).collect()
    }

    fn forget_ended(&mut self) {
        self.first_tries.retain(|group, _| self.joins.iter().any(|it| it.1 == *group));
    }
}
