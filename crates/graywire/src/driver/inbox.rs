//! Input from other threads, which waits here until the driver's next turn.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{GroupId, Heard, Request};
use graywire_join::Contact;
use graywire_join::directory::Listing;
use graywire_os::inbox::Inbox;
use graywire_os::{Exit, Process};
use graywire_shm::peers::Link;
use graywire_store::Notice;
use graywire_watch::Sighting;
use graywire_wire::{LinkFault, Rank, Time};

use super::GaveUp;
use super::slot::Promise;

pub type DriverInbox = Inbox<DriverInput>;

pub enum DriverInput {
    Submit {
        group: GroupId,
        request: Request,
        called_at: Time,
        deadline: Duration,
        /// See [`numbers::sample`](super::numbers::sample).
        sample: Option<(u64, f32)>,
        /// Whether its caller waits for it, and so hears of a refusal before it makes another.
        is_blocking: bool,
        promise: Arc<Promise>,
    },
    /// A communicator and all its clones have been dropped.
    Release(GroupId),
    /// What the log is to call a communicator.
    Name(GroupId, String),
    /// These three are from the [record of errors](super::record).
    Heard(Heard),
    CalledElsewhere,
    FollowsAnError,
    /// An entry of the log that is the engine's.
    Entry(Vec<u8>),
    Arrival(Process, Contact),
    /// See [`graywire_engine::Engine::handle_uninvited`].
    Uninvited(Process),
    /// The network namespace that a replacement runs in.
    Namespace(Process, u64),
    /// Where an operator finds a replacement.
    Listed(Rank, Listing),
    GaveUp(GaveUp),
    /// A rank has gone on to the launch's next job, which this process `fits` or not.
    PartClosed {
        fits: bool,
    },
    Store(Notice),
    /// One for each thread, the engine's first.
    Neighbour(Vec<Link>),
    NeighbourExit(Process),
    /// A liveness connection closed, and whether after a goodbye.
    Exit(Process, Exit),
    /// One was reset, and only a dial can show whether this process has exited.
    Reset(Process),
    Carrier(usize, bool),
    /// The interface of this index has lost its address, and has this one.
    Renumbered(usize, IpAddr),
    /// libfabric listens on that address.
    Reopened(usize, Box<graywire_ofi::Endpoint>),
    /// A process now listens here on its interface of this index.
    Moved(Process, usize, SocketAddr),
    /// The fault that the agent now reports for the interface of this index, and that verdict's version.
    Agent(usize, Option<LinkFault>, u64),
    /// Whether the agent is judging the link of the interface of this index.
    Watched(usize, bool),
    /// What the machine's other ranks have for the interface of this index.
    Machine(usize, Box<crate::machine::News>),
    Report(Box<graywire_engine::Report>),
    /// The engine was given a command, and may have work.
    Nudge,
    /// The rank cannot go on.
    Broken(String),
}

impl From<Sighting> for DriverInput {
    fn from(sighting: Sighting) -> Self {
        match sighting {
            Sighting::Neighbour(links) => Self::Neighbour(links),
            Sighting::NeighbourExit(process) => Self::NeighbourExit(process),
            Sighting::Exit(process, exit) => Self::Exit(process, exit),
            Sighting::Reset(process) => Self::Reset(process),
            Sighting::Carrier(index, is_up) => Self::Carrier(index, is_up),
            Sighting::Renumbered(index, address) => Self::Renumbered(index, address),
            Sighting::Agent(index, fault, version) => Self::Agent(index, fault, version),
            Sighting::Watched(index, is_watched) => Self::Watched(index, is_watched),
            Sighting::Broken(why) => Self::Broken(why),
        }
    }
}
