//! Judges links from what hosts alone can see.
//!
//! A host sees only whole paths, and a path's losses may be the far link's, a queue's, a paused peer's or the
//! whole network's. So each NIC judges just its own link. The job's own frames cost nothing to count, and
//! clear a link by themselves. Trains of probes stand in where they are too few, and settle what they
//! leave in doubt. A link is *lossy* if the paths to three other servers all lose clearly more than 0.1%,
//! and clearly more than this server's other NICs do. It is *dead* if nobody echoes though somebody is
//! running.
//!
//! Probes have a budget, and payload is never held back for them. A server with one NIC has nothing to fail over
//! to, so it only echoes the probes of others.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `disorder`, `ledger`, `traffic` | What the job's frames say, and which probes that calls for |
//! | `link_judge` | Verdicts from those alone, where there is no prober |
//! | `signal` | The frames |
//! | `targets` | Whom to probe |
//! | `reflector` | How to answer the probes of others |
//! | `session`, `base` | What became of each train, and whether a queue could explain it |
//! | `sequential_test`, `siblings` | Lossy links, and how they differ from a lossy network |
//! | `silence`, `liveness_check`, `stalls` | Dead links |
//! | `width` | Paths that carry no frame of full size |
//! | `speed` | Slow links |
//! | `judge` | Verdicts, hold-downs and return to service |
//! | `gauge`, `budget`, `allowance`, `activity` | What a probe costs, how much may be probed, and how much need be |
//! | `prober` | Input and output, what to send next, and who is on duty |

mod activity;
mod allowance;
mod base;
mod budget;
mod disorder;
mod gauge;
mod judge;
mod ledger;
mod link_judge;
mod liveness_check;
mod prober;
mod reflector;
mod sequential_test;
mod session;
mod siblings;
mod signal;
mod silence;
mod speed;
mod stalls;
mod targets;
mod tolerance;
mod traffic;
mod width;

pub use activity::Watch;
pub use graywire_transport::FrameCounts;
pub use link_judge::LinkJudge;
pub use prober::{Claim, Clues, Prober};
pub use signal::{Batching, LIVENESS_CHECK_BYTES};
pub use targets::Reachability;
pub use tolerance::ROUND;
