//! Judges a link from the counters at its two ends.
//!
//! A frame is counted as sent after the egress queue and as received before any ingress queue, and each
//! end puts its count on the link, in order with the frames. So `sent - received` is what the wire
//! lost, and congestion cannot enter it.
//!
//! ```text
//!            NIC                                     switch
//!   HostPort { LinkEnd }  <-- reports, probes -->  LinkEnd --> Watch --> Standing --> notices
//! ```
//!
//! - A [`LinkEnd`] counts, reports and probes. Both ends have one.
//! - A [`Watch`] weighs the counts of both directions, with a [`Score`] for each, and orders more
//!   probes when it is in doubt. It also notices silence and slowness.
//! - A [`Standing`] turns what the watch finds into a verdict that does not flap.
//! - [`Tuning`] derives every interval and threshold from the link's rate, delay and frame size.
//!
//! Time is counted in *ticks* that this end has actually run, not read from the clock, so an end that
//! was itself stalled does not take the gap for the link's silence.

#![no_std]

mod end;
mod host;
mod lease;
mod ledger;
pub mod notice;
mod pace;
mod prober;
mod report;
mod score;
mod seal;
mod silence;
mod standing;
mod tuning;
mod watch;

pub use end::{Heard, LinkEnd};
pub use host::{HostPort, HostPortConfig};
pub use ledger::Sample;
pub use prober::{Order, Room, SMALL_PROBE_BYTES, write_probe};
pub use report::Rider;
pub use score::{Score, false_alarms_per_loss};
pub use seal::Seal;
pub use standing::{Finding, Standing};
pub use tuning::{REPORT_EVERY_FRAMES, Tuning};
pub use watch::Watch;
