//! What a communicator hands the engine when a join has committed.

use std::time::Duration;

use graywire_wire::Time;

use crate::outcome::{Intent, Start};
use crate::{Done, Error, GroupId, Ticket};

/// What a caller is to be told of a join that has committed, once a view has that join.
pub(crate) struct Answer {
    pub group: GroupId,
    pub ticket: Ticket,
    pub intent: Intent,
    /// When it was asked for, and with what deadline.
    pub request: (Time, Duration),
    pub start: Start,
    pub is_resync: bool,
    pub result: Result<Done, Error>,
}
