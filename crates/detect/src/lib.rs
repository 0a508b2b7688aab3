//! Judges a link from the counters at its two ends, by direct loss measurement (RFC 6374).
//!
//! A frame is counted as sent after the egress queue and as received before any ingress queue, and each
//! end puts its count on the link, in order with the frames. So `sent - received` is what the wire
//! lost, and congestion cannot enter it.
//!
//! ```text
//!            NIC                                     switch
//!   HostPort { LinkEnd }  <-- reports, probes -->  LinkEnd --> LinkMonitor --> Damping --> notices
//! ```
//!
//! - A [`LinkEnd`] counts, reports and probes. Both ends have one.
//! - A [`LinkMonitor`] measures the loss of both directions, with a [`Score`] for each, and orders more
//!   probes when it is in doubt. It also notices silence, repeated outages, slowness and delay.
//! - A [`Scoreboard`] measures the loss of a way in that reorders, where the counters cannot.
//! - A [`Damping`] turns what the monitor finds into a verdict that does not flap.
//! - [`DetectorTuning`] derives every interval and threshold from the link's rate, delay and frame size.
//!
//! Time is counted in *ticks* that this end has actually run, not read from the clock, so an end that
//! was itself stalled does not take the gap for the link's silence.

#![no_std]

mod counts;
mod cusum;
mod damping;
mod delay;
mod disorder;
mod duplicates;
mod end;
mod host;
mod lease;
mod ledger;
pub mod notice;
mod outages;
mod pace;
mod prober;
mod queue_clock;
mod report;
mod score;
mod scoreboard;
mod seal;
mod silence;
mod tuning;
mod watch;

pub use cusum::false_alarms_per_loss;
pub use damping::{Damping, Finding, loses_far_more};
pub use delay::Timestamp;
pub use end::{LinkEnd, ReportFields, ReportSummary};
pub use host::{HostPort, HostPortConfig};
pub use ledger::Sample;
pub use prober::{ProbeRequest, SpareCapacity, write_probe};
pub use report::{Piggyback, REPORT_EVERY_FRAMES};
pub use score::Score;
pub use scoreboard::Scoreboard;
pub use seal::LinkAuth;
pub use tuning::{DetectorTuning, SMALL_PROBE_BYTES};
pub use watch::LinkMonitor;
