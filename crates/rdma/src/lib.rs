//! A carrier that moves large bodies by RDMA, and everything else in frames.
//!
//! It is a state machine with no I/O and no clock. It asks a [`Nic`] for reliable (RC) queue pairs,
//! each of which carries two-sided SENDs one way to one peer. Set-up and receipts go in frames.
//! No RDMA hardware has been used: it has run on a simulated NIC, and on Soft-RoCE.
//!
//! A packet may be delayed for any time, so these rules decide what a NIC may touch:
//!
//! 1. Only the [`Arena`] is registered, and no peer has the right to read or write it. So a NIC
//!    never sees a caller's buffer, and writes only to the slots that the receiver has posted.
//! 2. To post a slot *grants* it to one queue pair, for one segment. Memory that has been posted is
//!    reused only after its completion, or after the *fence*: this end has destroyed the queue pair.
//!    The other end's word is never enough.
//! 3. Failover waits for no fence. A body is sent again by another queue pair, or in frames, and the
//!    multipath layer drops duplicates.
//! 4. A new queue pair has a random name and a random first PSN, since a NIC may give it an old
//!    one's number. It carries a check of full size before any payload.
//! 5. A body is delivered when its receipt arrives. The NIC's acknowledgement is not enough, since a
//!    fence discards what the receiver had not read.
//! 6. A segment's tag is checked after its completion, when no packet can change the slot any more.
//!
//! NCCL's buffers cannot be swapped for slots, so its plugin uses [`rendezvous`], which has its own rules.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `carrier` | The entry points, and which queue pairs are open. Start here |
//! | `outlet`, `inlet` | The sending and the receiving end of a queue pair |
//! | `context` | What those share, and the fence |
//! | `stall` | When a queue pair is given up, and when another is tried |
//! | `control`, `segment` | The messages in frames, and those on a queue pair |
//! | `arena` | Registered memory |
//! | `nic` | What is asked of a NIC |

mod arena;
mod carrier;
mod context;
mod control;
mod inlet;
mod nic;
mod outlet;
pub mod rendezvous;
mod segment;
mod stall;

pub use arena::{Arena, LEAST_ARENA_BYTES, Priority, SLOT_BYTES, Slot};
pub use carrier::RdmaCarrier;
pub use context::{Cause, RdmaConfig};
pub use nic::{
    Address, DEPTH, LendingNic, MOST_QUEUE_PAIRS, NOTE_BYTES, Nic, NicEvent, QueuePairId, Rights,
    Span,
};
