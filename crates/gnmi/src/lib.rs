//! Judges the links of switches that run no agent, from the OpenConfig counters that they stream
//! by gNMI. `docs/internals/gnmi.md` is the manual, and `journal/gnmi.md` gives the reasons.
//!
//! ```text
//!   switch --> subscribe --> Batch --> Rack --> frame errors -------------> Score --> Damping
//!   host's agent --------> HostCounts --^  `--> the two ends' difference --> Score ---^
//! ```
//!
//! - [`Settings`] name the switches, the credentials, and what is plugged into each port.
//! - [`subscribe`] keeps the streams open, and is the only part that uses the network.
//! - A [`Rack`] is the state machine that judges every [`SwitchPort`]. It reads no clock.

mod client;
mod clock;
mod comparison;
mod counters;
mod credentials;
mod gauge;
mod leaves;
mod lldp;
mod messages;
mod port;
mod rack;
mod settings;

pub use client::{Event, Recount, Topic, subscribe};
pub use counters::Counter;
pub use credentials::Credentials;
pub use leaves::{Batch, Leaf};
pub use lldp::LldpField;
pub use port::{Ground, HostCounts, SwitchPort};
pub use rack::{Rack, TICK};
pub use settings::{Neighbour, Settings, Switch};
