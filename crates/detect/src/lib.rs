//! Judges a link from the counters at its two ends.

#![no_std]
#![allow(unused_variables)]

use core::time::Duration;

use graywire_wire::{Frame, Key, Rank, Rate, Time, Topology, Verdict};

/// What a NIC knows of its link.
#[derive(Clone, Copy, Debug)]
pub struct HostPortConfig {
    /// The rank that owns the NIC.
    pub rank: Rank,
    /// How many processes held this rank before this one.
    pub incarnation: u32,
    /// The fabric.
    pub topology: Topology,
    /// The job's key.
    pub key: Key,
    /// The link's speed.
    pub rate: Rate,
    /// The link's delay, one way.
    pub delay: Duration,
    /// The payload of a full frame.
    pub frame_bytes: usize,
}

/// The host's end of an access link: it counts, reports, probes, and hears the leaf's notices.
#[derive(Debug)]
pub struct HostPort {}

impl HostPort {
    /// A port that has seen nothing yet.
    pub fn new(config: HostPortConfig, now: Time) -> Self {
        Self {}
    }
    /// Counts a frame that some other layer put on the link.
    pub fn count_sent(&mut self, now: Time, frame_length: usize) {}
    /// Counts frames that crossed the link but found no room in the host.
    pub fn count_missed(&mut self, frames: u32) {}
    /// Takes the PHY's word on the carrier.
    pub fn handle_carrier(&mut self, now: Time, up: bool) {}
    /// Counts any valid frame that arrived, and acts on those that are meant for this layer.
    pub fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {}
    /// Writes and counts the next report or probe. Probes are made only if the link is `spare`.
    pub fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<usize> {
        None
    }
    /// The next verdict: the leaf's on any of its links, or this host's on a leaf that fell silent.
    pub fn poll_verdict(&mut self) -> Option<Verdict> {
        None
    }
    /// When `poll_frame` next has something to do, if the link stays `spare` or not.
    pub fn next_wake(&self, spare: bool) -> Time {
        Time::NEVER
    }
}
