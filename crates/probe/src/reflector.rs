//! The session-reflector of TWAMP (RFC 5357), which answers a train with a train.
//!
//! A system call and a wake-up can cost as much as twenty datagrams that share them. So where a kernel carries the
//! frames, echoes wait for the last probe of their train, and each says how long it was held.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_transport::reverse_path;
use graywire_wire::{Frame, Rank, Time};

use crate::signal::{Echo, Probe, Queued, Signal};

/// How long echoes wait for a last probe, which may have been lost.
const LONGEST_HOLD: Duration = Duration::from_millis(2);
/// For so long after the socket has overflowed, echoes say so.
const OVERFLOW_MEMORY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Reflector {
    /// How many probes each asker has had echoed.
    heard: BTreeMap<Rank, u16>,
    pub held: Vec<Queued>,
    overflowed_until: Time,
}

impl Reflector {
    pub fn handle_overflow(&mut self) {
        self.overflowed_until = Time::NEVER;
    }

    /// Takes a probe that reached this host at `arrived`, and holds its echo.
    pub fn handle_probe(&mut self, [now, arrived]: [Time; 2], frame: &Frame<'_>, probe: Probe) {
        let heard = self.heard.entry(frame.source).or_default();
        *heard = heard.wrapping_add(1);
        self.overflowed_until = self.overflowed_until.min(now + OVERFLOW_MEMORY);
        let echo = Echo::of(probe, *heard, frame.congested || now < self.overflowed_until);
        self.held.push((frame.source, reverse_path(frame.path), Signal::Echo(echo), arrived));
    }

    /// When the echoes that are held must go.
    pub fn release_at(&self) -> Time {
        self.held.first().map_or(Time::NEVER, |it| it.3 + LONGEST_HOLD)
    }
}
