//! A model check of membership as numbered views.
//!
//! [`protocol`] is the design, as a small state machine around the engine's own election. The rest
//! puts it in a [`world`] of faults, with [`callers`], and checks that:
//!
//! - no two views have one number, and two jobs are never live;
//! - no step commits twice, mixes with another, or is OK on one rank and failed on another;
//! - no committed step is lost unless a caller is told;
//! - the job [goes on](progress) once the faults stop, if most of its electors run;
//! - no process has more than 64 peers in one change.
//!
//! `journal/views.md` has the results, and what is left out.

mod callers;
mod checks;
mod exhaustive;
mod progress;
mod protocol;
mod runs;
mod stories;
mod world;
