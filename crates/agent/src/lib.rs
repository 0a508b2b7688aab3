//! `graywire agent`: a daemon for Linux hosts, switches and routers that judges each link from counts
//! taken at its two ends. `docs/agent.md` is its manual.
//!
//! The agent at each end judges the direction in which it sends, by query and response (RFC 6374).
//!
//! ```text
//!   sender                                                  receiver
//!   read the counts sent     -- probes, then a query -->    read the counts received
//!   read them again          <-------- response --------
//!   Meter --> Score --> Damping --> verdict --> the neighbour, jobs, metrics and the hook
//! ```
//!
//! - A [`Port`] is one end of a link, as a state machine over a [`Device`]. It holds all the detector's state.
//! - A `Meter` turns one kind of count into samples for the `Score` that the emulated switch uses too.
//! - A [`Message`] is what agents say to each other, under a key that they share.
//! - [`run`] drives the ports on Linux, and [`submit`] gives a running agent another system's verdict.
//! - On a router, it takes faulty uplinks out of ECMP, wherever there is a better way.
//! - For switches that run no agent, it drives `graywire_gnmi`, and tells their hosts' agents the verdicts.

mod budget;
mod daemon;
mod far_ends;
mod hook;
mod kept;
mod linux;
mod message;
mod meter;
mod metrics;
mod port;
mod process;
mod standing;
mod submission;
mod subscribers;
mod switch_word;
mod switches;
mod uplinks;
mod watched;

pub use budget::{Budget, Spending};
pub use daemon::{Config, run};
pub use linux::colours::MAX_PORTS;
#[doc(hidden)]
pub fn exercise_netlink(input: &[u8]) {
    linux::netlink::exercise(input);
    linux::routes::exercise(input);
}
pub use message::{
    Account, Address, Card, Counts, Inquiry, Message, Query, Report, Response, Submission,
    Withdrawal, read_key,
};
pub use port::{Colouring, Device, Evidence, Liveness, Port, PortConfig, Sent, Speed, TICK};
use process::{fresh, log};
pub use submission::{DEFAULT_PORT, resolve, submit};
pub use switches::SwitchesConfig;
pub use uplinks::Page;
pub use watched::STATE_BYTES;
