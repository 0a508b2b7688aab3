//! What every part of a real rank needs of the operating system: the clock, ports, local sockets,
//! threads for what may block, and safety across `fork`.

#![allow(missing_docs, reason = "only the library's other crates use these names")]

pub mod background;
pub mod cables;
mod clock;
pub mod error;
pub mod fork;
pub mod holder;
pub mod host;
pub mod inbox;
pub mod local;
mod netlink;
pub mod ports;
pub mod private_dir;
mod process;
pub mod spare;
pub mod supervisor;
pub mod tuning;

pub use clock::{now, processor_time};
pub use error::Error;
pub use process::{Exit, Process};
