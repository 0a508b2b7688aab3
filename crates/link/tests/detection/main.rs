//! The shipped detector on the emulated wire, in virtual time.

mod access;
mod bulletins;
mod healthy;
mod restarts;
mod rig;
mod shapes;
mod stalls;
mod switches;
