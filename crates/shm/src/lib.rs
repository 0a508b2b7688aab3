//! Memory that the ranks of a server share, with no mutable state in common.
//!
//! Each rank writes one sparse file, its [`heap`], which its neighbours map read-only. The file
//! holds the rank's payload, and for each neighbour one [`ring_pair`]: a ring of descriptors that lend
//! the neighbour blocks, and return the neighbour's own. [`peers`] keeps the accounts.
//!
//! Since nobody writes another's memory and nobody takes a lock, a rank that is killed or paused at
//! any instruction can neither corrupt nor block its neighbours.

#![allow(missing_docs, reason = "only the library's other crates use these names")]

pub mod bucket;
pub mod gpu;
pub mod halves;
pub mod heap;
pub mod mapping;
pub mod peers;
pub mod privacy;
mod private_block;
pub mod ring_pair;
mod table;
