//! Requests that have their outcomes, and wait until nothing touches their buffers any more.

use std::time::Duration;

use graywire_wire::Time;

use crate::loan::Loan;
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
pub(crate) struct Returns(Vec<Return>);

impl Returns {
    /// Gives the request's completion at once, or else keeps it for [`poll`](Self::poll).
    pub fn add(&mut self, mut request: Return) -> Option<Completion> {
        if self.has(request.group) {
            request.buffers.close();
        } else if let Some(buffers) = request.buffers.recall() {
            let Return { ticket, result, .. } = request;
            return Some(Completion { ticket, result, buffers: Some(buffers) });
        }
        self.0.push(request);
        None
    }

    pub fn poll(&mut self) -> impl Iterator<Item = Completion> {
        std::mem::take(&mut self.0).into_iter().filter_map(|request| self.add(request))
    }

    pub fn has(&self, group: GroupId) -> bool {
        self.0.iter().any(|it| it.group == group)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next_wake(&self, now: Time) -> Time {
        if self.is_empty() { Time::NEVER } else { now + TOUCH_TIME }
    }
}
