//! What the watchers tell a driver.

use std::net::IpAddr;

use graywire_os::{Exit, Process};
use graywire_shm::peers::Link;
use graywire_wire::LinkFault;

/// A change in another process, or in an interface.
pub enum Sighting {
    /// A neighbour's links: one for each thread, the engine's first.
    Neighbour(Vec<Link>),
    /// A process of this server has ended.
    NeighbourExit(Process),
    /// A liveness connection closed.
    Exit(Process, Exit),
    /// One that this process had dialled was reset. To learn whether it has exited, have it [watched](crate::Monitor::watch).
    Reset(Process),
    /// Whether the interface of this index is up.
    Carrier(usize, bool),
    /// The interface of this index has lost its address, and has this one.
    Renumbered(usize, IpAddr),
    /// The agent's verdict on the interface of this index, and that verdict's version.
    Agent(usize, Option<LinkFault>, u64),
    /// Whether the agent is judging the link of the interface of this index.
    Watched(usize, bool),
    /// The rank cannot go on.
    Broken(String),
}
