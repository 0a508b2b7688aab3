//! Decides whether Graywire kept its promises, from the outside.
//!
//! A driver, real or simulated, makes each rank's input from a [`Problem`], and writes down every
//! call and return as an [`Entry`]. [`check()`] judges that [`History`] against P1 and P2. With the
//! engines' events and the emulator's counters it makes a [`Recording`], and two of those, of a run
//! and its fault-free twin, make a [`Report`] with a [`Ruling`] on each of the five promises.
//!
//! Nothing here calls the library's arithmetic or looks at its state.

mod agreement;
mod assemble;
mod attempts;
mod bottleneck;
mod case;
mod check;
mod envelope;
mod exactness;
mod faults;
mod findings;
mod format;
mod gray;
mod history;
mod host_load;
mod impairments;
mod input;
mod ledger;
mod link_states;
mod oracle;
mod outages;
mod problem;
mod promise;
mod recording;
mod report;
mod rerouting;
mod ruling;
mod shifts;
mod table;
mod traffic;

pub use assemble::{FalseReroute, false_reroutes, false_shifts};
pub use check::{check, overtakings};
pub use findings::{Findings, Violation};
pub use history::{Act, Disturbance, Entry, Harm, History, Line, Outcome};
pub use host_load::{Crowding, HostLoad};
pub use problem::{CallId, Inspection, Problem};
pub use promise::Ruling;
pub use recording::{Observation, Recording, Sample, Steering};
pub use report::{
    Fault, LinkLoad, LinkState, Promises, Report, Reroute, ShareCause, Shift, ShiftKind, Step, Twin,
};
pub use rerouting::late_reroutes;
