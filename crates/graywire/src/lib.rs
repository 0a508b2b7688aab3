//! Collectives that route around gray links and agree on every step's outcome.
//!
//! ```no_run
//! use graywire::{Communicator, Error, Op};
//!
//! # fn main() -> Result<(), Error> {
//! let world = Communicator::from_env()?;
//! let mut gradients = vec![0.5_f32; 1 << 20];
//! while let Err(error) = world.all_reduce(&mut gradients, Op::Sum) {
//!     let Error::Failed { .. } = error else { return Err(error) };
//!     // It failed on every rank and `gradients` is intact: wait for the job to be whole, and retry.
//!     world.recover()?;
//! }
//! # Ok(())
//! # }
//! ```
//!
//! The protocol is [`graywire_engine::Engine`], which does no I/O. This crate gives it a clock, a
//! socket, shared memory and the store, and runs it on a thread of its own. `docs/rust.md` is the guide, and
//! `docs/settings.md` lists the environment variables.

mod borrowed;
mod buffers;
mod collectives;
mod communicator;
pub mod connections;
mod driver;
mod event_loop;
mod feed;
mod flight;
mod handle;
mod machine;

pub use buffers::{Bucket, Element, SharedVec};
pub use communicator::Communicator;
pub use feed::Feed;
pub use flight::FlightRecord;
pub use graywire_os::{Error, now};
#[doc(hidden)]
pub use graywire_shm::bucket::{Bucket as RawBucket, KeptResult, Uncopied};
pub use handle::{Handle, Pending};
pub use {graywire_control as control, graywire_doctor as doctor};

pub use graywire_join::{spawn::set_store_command, store_daemon::serve_store};
pub use graywire_settings::{
    Attachment, RdmaSettings, Settings, Socket, derive_key, fresh_key, read_key,
};
#[doc(hidden)]
pub use {
    driver::turns::Venue,
    graywire_join::Turn,
    graywire_settings::{Caller, Command, Origin, Threads, Wrapper, inherited, set_command},
};
#[doc(hidden)]
pub use {
    graywire_engine::compute::DeviceMemory, graywire_gpu::GpuBuffers, graywire_shm::gpu::GpuMemory,
};
#[doc(hidden)]
pub use {graywire_join::bootstrap::Reservation, graywire_os::host::neighbourhood};

pub use graywire_engine::{
    Buffers, Call, CarrierKind, Cause, Detection, Detour, Done, Event, FailedRank, FencedCall,
    GroupId, GroupSnapshot, Network, NicCounters, NicLoad, Policy, RankRuns, Request, SharedBuffer,
    Snapshot, StreamEnd, Striping, Uplinks,
};
pub use graywire_plan::{Collective, Layout, Member, Schedule};
pub use graywire_store::Credentials;
pub use graywire_sum::{Dtype, Op, SumMode};
pub use graywire_transport::Recovery;
pub use graywire_wire::{Key, Rank, Time};
pub use half::{bf16, f16};

/// The ways in, for `lab/fuzz`, to parsers that are private.
#[doc(hidden)]
pub mod fuzz {
    pub use crate::machine::election;
    pub use graywire_doctor::exercise as doctor;
    pub use graywire_net::cargo;
    pub use graywire_watch::handshake::exercise as liveness;
    pub use graywire_watch::neighbours::exercise as offer;
}

/// Has the guide's example compiled with the tests.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/rust.md")]
struct Guide;
