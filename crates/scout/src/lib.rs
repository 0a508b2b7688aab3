//! Judges links from what hosts alone can see.
//!
//! A host sees only whole paths, and a path's losses may be the far link's, a queue's, or a stalled
//! peer's. So each NIC judges just its own link, and only by probes:
//!
//! - Any loss that the transport or a patrol notices opens a *trial*. Where the leaf will *mirror* a
//!   probe, it alone is asked. Otherwise witnesses in three servers echo the probes, and the link is gray
//!   if all three paths lose some. No loss counts that congestion could explain, and no
//!   process's wait for a core is taken for congestion.
//! - If nobody echoes at all, or nobody beyond the leaf, a witness is *hailed* through the server's other
//!   NICs. The link is dead if the witness is running.
//! - A mirror also shows a link that is slow, by how a train of probes comes back.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `signal` | The frames |
//! | `cadence` | Rates and waits |
//! | `watch` | How much of a patrol a link needs |
//! | `panel`, `witness` | Whom to probe, and what became of each probe |
//! | `trial`, `traffic`, `transit` | Gray links, and how they differ from full queues |
//! | `silence`, `hail`, `stalls` | Dead links |
//! | `speed` | Slow links |
//! | `court` | Verdicts, holds and return to service |
//! | `scout` | What to send next |

mod cadence;
mod court;
mod hail;
mod panel;
mod scout;
mod signal;
mod silence;
mod speed;
mod stalls;
mod traffic;
mod transit;
mod trial;
mod watch;
mod witness;

pub use hail::HAIL_BYTES;
pub use panel::Reach;
pub use scout::Scout;
pub use signal::Carriage;
