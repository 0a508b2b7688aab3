//! Requests that have their outcomes, and wait until nothing touches their buffers any more,
//! and until any input that was overwritten has been restored.

use std::time::Duration;

use graywire_datapath::Loan;
use graywire_wire::Time;

use crate::{Completion, Done, Error, GroupId, Ticket};

/// About how long a job touches a caller's memory. Nothing tells the engine when the last has ended.
const TOUCH_TIME: Duration = Duration::from_micros(20);

pub(crate) struct Return {
    pub group: GroupId,
    pub ticket: Ticket,
    pub result: Result<Done, Error>,
    pub buffers: Loan,
}

/// Each communicator's end in the order in which they came.
#[derive(Default)]
pub(crate) struct Returns {
    lent: Vec<Return>,
    /// Refusals and joins. A caller may take one as the sign to fill its buffers again.
    after_restoring: Vec<Completion>,
}

impl Returns {
    /// Gives the request's completion at once, or else keeps it for [`poll`](Self::poll).
    pub fn add(&mut self, mut request: Return) -> Option<Completion> {
        if self.has(request.group) {
            request.buffers.close();
        } else if let Some(buffers) = request.buffers.recall() {
            let Return { ticket, result, .. } = request;
            return Some(Completion { ticket, result, buffers: Some(buffers) });
        }
        self.lent.push(request);
        None
    }

    /// Likewise, for a request that has lent nothing.
    pub fn pass(&mut self, completion: Completion) -> Option<Completion> {
        if !self.is_restoring() || matches!(completion.result, Err(Error::TimedOut(_))) {
            return Some(completion);
        }
        self.after_restoring.push(completion);
        None
    }

    pub fn poll(&mut self) -> Vec<Completion> {
        let lent = std::mem::take(&mut self.lent).into_iter();
        let mut ended = Vec::from_iter(lent.filter_map(|request| self.add(request)));
        if !self.is_restoring() {
            ended.append(&mut self.after_restoring);
        }
        ended
    }

    fn is_restoring(&self) -> bool {
        self.lent.iter().any(|it| it.buffers.is_overwritten())
    }

    pub fn has(&self, group: GroupId) -> bool {
        self.lent.iter().any(|it| it.group == group)
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.lent.iter().map(|it| it.ticket)
    }

    pub fn is_empty(&self) -> bool {
        self.lent.is_empty()
    }

    pub fn next_wake(&self, now: Time) -> Time {
        if self.is_empty() { Time::NEVER } else { now + TOUCH_TIME }
    }
}
