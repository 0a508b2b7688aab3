//! All that passes between the engine and its workers. Neither ever waits for the other.

use std::collections::VecDeque;

use graywire_multipath::{Health, NicLoad};
use graywire_plan::{Member, Task};
use graywire_topology::EndpointId;
use graywire_wire::{Rank, Time};

use super::{Demand, DemandMeter};
use crate::GroupId;
use crate::compute::{Finished, Job};
use crate::group::{Bandwidths, Membership, Terms};
use crate::loan::{Claim, Pieces};
use crate::message::Message;

/// What the engine tells one worker. A driver must pass each worker its orders in the order given.
pub struct Order(pub(crate) Command);

/// What a worker tells the engine.
pub struct Report {
    pub(crate) worker: usize,
    pub(crate) news: News,
    pub(crate) totals: Totals,
}

pub(crate) enum News {
    Share {
        group: GroupId,
        epoch: u32,
        number: u64,
        /// The share's part of the result, or a member whose piece does not fit.
        outcome: Result<Pieces, Member>,
    },
    Fragments(Fragments),
}

/// What a worker has done for long messages.
#[derive(Default)]
pub(crate) struct Fragments {
    pub copied: Vec<Finished>,
    pub arrived: Vec<Message>,
}

pub(crate) enum Command {
    Run(Box<(Epoch, Share)>),
    /// The call of this number has failed.
    Drop(GroupId, u32, u64),
    /// A call has committed, and any thread may copy its result.
    Write(Claim),
    /// Make one fragment of a send.
    Copy(Box<Job>),
    /// Send one, to the same worker of its receiver.
    Post(Box<Message>),
    /// The communicator's epochs before this one have ended.
    End(GroupId, u32),
    Health(Box<Health>),
    /// A rank's process has ended, and this one, if any, has taken its place.
    Exit(Rank, Option<u32>),
    /// The process that has these endpoints started then.
    Start(Vec<EndpointId>, Time),
    /// Another process holds this rank, so this one must send nothing more.
    Silence,
}

/// What a worker must know of a communicator's epoch.
#[derive(Clone)]
pub(crate) struct Epoch {
    pub membership: Membership,
    pub number: u32,
    /// The members that had been replaced when it began, in order, each with its incarnation then.
    pub successors: Vec<(Member, u32)>,
}

/// One worker's tasks in one call.
pub(crate) struct Share {
    pub number: u64,
    pub tasks: Vec<Task>,
    pub terms: Terms,
    pub bandwidths: Bandwidths,
}

/// What a worker had moved when it last reported.
#[derive(Default)]
pub(crate) struct Totals {
    pub counters: Vec<crate::NicCounters>,
    pub nics: Vec<NicLoad>,
    pub bytes_duplicated: u64,
}

/// The orders that the driver has yet to take.
#[derive(Default)]
pub(crate) struct Orders {
    /// One for each worker.
    pub totals: Vec<Totals>,
    pub demand: Demand,
    pub meter: DemandMeter,
    queue: VecDeque<(usize, Order)>,
}

impl Orders {
    pub fn workers(&self) -> usize {
        self.totals.len()
    }

    pub fn push(&mut self, worker: usize, command: Command) {
        self.queue.push_back((worker, Order(command)));
    }

    pub fn tell(
        &mut self,
        workers: impl IntoIterator<Item = usize>,
        command: impl Fn() -> Command,
    ) {
        workers.into_iter().for_each(|worker| self.push(worker, command()));
    }

    pub fn tell_all(&mut self, command: impl Fn() -> Command) {
        self.tell(0..self.workers(), command);
    }

    pub fn pop(&mut self) -> Option<(usize, Order)> {
        self.queue.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}
