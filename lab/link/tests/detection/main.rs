//! The shipped detector on the emulated wire, in virtual time.

mod access;
mod broadcasts;
mod delays;
mod duplicates;
mod healthy;
mod patterns;
mod rates;
mod reordering;
mod restarts;
mod rig;
mod shapes;
mod stalls;
mod switches;
