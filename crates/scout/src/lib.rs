//! Judges links from what hosts alone can see.

#![allow(unused_variables)]

use std::sync::Arc;

use graywire_plan::Layout;
use graywire_transport::{Config, Endpoint};
use graywire_wire::{Frame, Rank, Time, Verdict};

/// One NIC's detector, for fabrics whose switches say nothing.
pub struct Scout {}

impl Scout {
    /// `cross_rail` says whether NICs at different places in their servers can reach each other.
    pub fn new(config: Config, layout: Arc<Layout>, cross_rail: bool, now: Time) -> Self {
        Self {}
    }
    /// Takes what the transport has seen since the last call.
    pub fn observe(&mut self, now: Time, transport: &mut Endpoint) {}
    /// Learns that a NIC is, or is no longer, known to be sick or gone, and so no use as a witness.
    pub fn set_excluded(&mut self, nic: Rank, excluded: bool) {}
    /// Takes a `Scout` frame.
    pub fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {}
    /// Writes the next frame and returns its destination and length. Full-size probes are made only
    /// if the link is `spare`.
    pub fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        None
    }
    /// The next verdict.
    pub fn poll_verdict(&mut self) -> Option<Verdict> {
        None
    }
    /// When `poll_frame` next has something to do, if the link stays `spare` or not.
    pub fn next_wake(&self, spare: bool) -> Time {
        Time::NEVER
    }
}
