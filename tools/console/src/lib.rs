//! What people see of a job.
//!
//! A running job is surveyed through [`graywire::control`], and the answers are boiled down to one
//! [`Status`]. The text, the JSON, the [`live`] view and the [`metrics`] are all drawn from that. A
//! job that failed leaves flight records, which [`trace`] merges, and a judged run becomes a [`page`].

mod arrivals;
pub mod drain;
mod exercise;
pub mod handover;
mod jobs;
pub mod live;
mod memory;
pub mod metrics;
pub mod page;
mod status;
mod survey;
pub mod trace;
mod words;

#[doc(hidden)]
pub use exercise::exercise;
pub use jobs::Jobs;
pub use status::{Health, Status, Text};
pub use survey::Survey;
