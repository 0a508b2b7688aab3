//! What hosts and switches must agree on: addresses, frames, keys and verdicts.
//!
//! Nothing here allocates, so the switch can use all of it.

#![no_std]

mod audience;
mod cache;
mod crc;
pub mod datagram;
pub mod frame;
mod key;
mod order;
mod scale;
mod time;
mod topology;
mod verdict;

pub use audience::Audience;
pub use cache::prefetch;
pub use frame::{Frame, FrameKind};
pub use key::Key;
pub use order::{DeviceMark, OrderVersion};
pub use scale::Scale;
pub use time::{Rate, Time};
pub use topology::{Topology, Wiring};
pub use verdict::{
    AGENT_PROTOCOL, AGENT_REQUEST, AGENT_SOCKET, Direction, FAR_ENDS_SOCKET, LinkFault, Symptom,
    Verdict, VerdictSource,
};

/// A process's number in the job. On the emulated fabric each rank has one NIC, so its number also
/// names that NIC and its access link. Elsewhere `graywire-topology` numbers them apart.
pub type Rank = u32;

/// The most ranks that a frame can address.
pub const MAX_RANKS: u32 = 1 << 16;
