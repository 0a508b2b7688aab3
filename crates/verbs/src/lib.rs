//! RDMA NICs for `graywire-rdma`, by way of libibverbs.
//!
//! The library is loaded at run time, so building needs no headers, and a machine without it can
//! use every other carrier. No RDMA hardware has been used: this has run only on Soft-RoCE.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `nic`, `helper` | The carrier's NIC, and the thread that makes its blocking calls. Start here |
//! | `port` | Which port and GID an interface's address is |
//! | `device`, `queue_pair` | The objects of libibverbs, each destroyed when it is dropped |
//! | `region` | A caller's memory, registered with every NIC |
//! | `notes` | A queue pair's own buffers, for grants and receipts |
//! | `counters` | The losses that a port has counted |
//! | `trial` | The doctor's tests of a rail, and of the fence |
//! | `abi`, `mlx5` | The libraries' functions and structures |

#![allow(unsafe_code)]

mod abi;
mod counters;
mod device;
mod helper;
mod mlx5;
mod nic;
mod notes;
mod port;
mod queue_pair;
mod region;
pub mod trial;

pub use helper::processor_time;
pub use nic::VerbsNic;
pub use port::{Options, Rail};
pub use region::{Access, Kind, Region, Registrar};
