//! All that passes between the engine and its workers. Neither ever waits for the other.

use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::Health;
use graywire_plan::{Member, Task};
use graywire_topology::EndpointId;
use graywire_wire::{Rank, Time};

use crate::compute::{Finished, Job};
use crate::counters::Totals;
use crate::dataflow::{Bandwidths, Terms};
use crate::loan::{Claim, Pieces};
use crate::members::Members;
use crate::message::{Message, Outgoing};
use crate::names::GroupId;

/// What the engine tells one worker. A driver must pass each worker its orders in the order given.
pub struct Order(pub(crate) Command);

/// What a worker tells the engine.
pub struct Report {
    pub(crate) worker: usize,
    pub(crate) news: News,
    pub(crate) totals: Totals,
}

/// What a report is about.
pub enum News {
    /// A share of a call has ended.
    Share {
        /// The call's communicator.
        group: GroupId,
        /// Its epoch.
        epoch: u32,
        /// Its place among that epoch's calls.
        number: u64,
        /// The share's part of the result, or a member whose piece does not fit.
        outcome: Result<Pieces, Member>,
    },
    /// Long messages have got further.
    Fragments(Fragments),
    /// The answer to a [ping](Command::Ping).
    Pong {
        /// Which worker runs.
        worker: usize,
        /// How long it has worked so far.
        work_time: Duration,
    },
}

/// What a worker has done for long messages.
#[derive(Default)]
pub struct Fragments {
    /// The ends of its [copies](Command::Copy).
    pub copied: Vec<Finished>,
    /// What other ranks' workers have [posted](Command::Post).
    pub arrived: Vec<Message>,
}

/// What an order says.
pub enum Command {
    /// Run this share of a call.
    Run(Box<(Epoch, Share)>),
    /// The call of this number has failed.
    Drop(GroupId, u32, u64),
    /// A call has committed, and any thread may copy its result.
    Write(Claim),
    /// Make one fragment of a send.
    Copy(Box<Job>),
    /// Send one, to the same worker of its receiver.
    Post(Box<Outgoing>),
    /// The communicator's epochs before this one have ended.
    End(GroupId, u32),
    /// The engine's view of the links has changed.
    Health(Box<Health>),
    /// A rank's process has ended, and this one, if any, has taken its place.
    Exit(Rank, Option<u32>),
    /// The process that has these endpoints started then.
    Start(Vec<EndpointId>, Time),
    /// A call is overdue, so show that this worker runs.
    Ping,
    /// Another process holds this rank, so this one must send nothing more.
    Silence,
}

/// What a worker must know of a communicator's epoch.
#[derive(Clone)]
pub struct Epoch {
    /// The communicator.
    pub group: GroupId,
    /// Who is in it.
    pub members: Arc<Members>,
    /// How many of its epochs have ended.
    pub number: u32,
    /// The members that had been replaced when it began, in order, each with its incarnation then.
    pub successors: Vec<(Member, u32)>,
}

/// One worker's tasks in one call.
pub struct Share {
    pub(crate) number: u64,
    pub(crate) tasks: Vec<Task>,
    pub(crate) terms: Terms,
    pub(crate) bandwidths: Bandwidths,
}
