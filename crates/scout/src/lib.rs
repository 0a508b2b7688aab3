//! Judges links from what hosts alone can see.
//!
//! A host sees only whole paths, and a path's losses may be the far link's, a queue's, or a stalled
//! peer's. So each NIC judges just its own link, and only by probes:
//!
//! - Any loss that the transport or a patrol notices opens a *trial*, in which three witnesses echo
//!   probes. The link is gray if all three paths lose some, with no congestion to explain it.
//! - If nobody echoes at all, a witness is *hailed* through the server's other NICs. The link is dead
//!   if the witness is running.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `signal` | The frames |
//! | `cadence` | Rates and waits |
//! | `panel`, `witness` | Whom to probe, and what became of each probe |
//! | `trial` | Gray links |
//! | `silence`, `hail`, `stalls` | Dead links |
//! | `court` | Verdicts, holds and return to service |
//! | `scout` | What to send next |

mod cadence;
mod court;
mod hail;
mod panel;
mod scout;
mod signal;
mod silence;
mod stalls;
mod trial;
mod witness;

pub use hail::HAIL_BYTES;
pub use scout::Scout;
