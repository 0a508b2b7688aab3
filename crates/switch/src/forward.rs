//! The data plane, which is what the switch does for every frame: check, count, route, and count again.

use core::ops::Range;

use graywire_detect::{SpareCapacity, Timestamp};
use graywire_wire::{Frame, FrameKind, Time, frame};

use crate::port::NeighbourState;
use crate::{DetectionMode, HEADROOM_FRAMES, Switch};

/// Where a frame goes from its ingress port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NextHop {
    /// To this port.
    One(u32),
    /// As a copy to each of these, but for the one that it came by.
    Each(Range<u32>),
}

impl Switch {
    /// Checks and counts a frame whose last bit reached `port` at `now`, and returns where it must
    /// cross to, if anywhere. It must reach [`egress`](Self::egress) before any other call is made, or
    /// it is taken for lost inside the switch.
    #[inline]
    pub fn ingress(&mut self, now: Time, port: u32, frame: &[u8]) -> Option<NextHop> {
        let frame = Frame::parse(frame).filter(|_| port < self.port_count)?;
        self.count_arrival(now, port, &frame);
        match frame.kind {
            FrameKind::Report | FrameKind::Probe | FrameKind::MiniProbe | FrameKind::Notice => {
                return None;
            }
            FrameKind::Broadcast => return self.audience(port, &frame),
            FrameKind::Data
            | FrameKind::Train
            | FrameKind::PathCheck
            | FrameKind::Ack
            | FrameKind::HostProbe
            | FrameKind::Background => {}
        }
        let to = self.route(&frame)?;
        if is_conserved(Some(frame.kind)) {
            self.crossbar.enter(to >= self.host_ports, frame.length(), &self.access);
        }
        Some(NextHop::One(to))
    }

    /// Admits a frame that crossed the switch to `port`'s queue, where `queued_frames` wait already.
    /// If true, the frame is counted as sent and must join the queue.
    #[inline]
    pub fn egress(&mut self, now: Time, port: u32, frame: &mut [u8], queued_frames: u32) -> bool {
        let kind = FrameKind::of(frame);
        if is_conserved(kind) {
            self.crossbar.leave(port >= self.host_ports, frame.len(), &self.access);
        }
        if kind == Some(FrameKind::Probe) || port >= self.port_count {
            return false;
        }
        let tuning = if port < self.host_ports { &self.access } else { &self.uplink };
        let it = &mut self.ports[port as usize];
        let has_priority = kind.is_some_and(FrameKind::has_priority) && self.config.plain.is_none();
        let headroom = if has_priority { HEADROOM_FRAMES } else { 0 };
        if queued_frames >= self.config.queue_frames.saturating_add(headroom) {
            it.queue_drops = it.queue_drops.wrapping_add(1);
            return false;
        }
        if queued_frames >= self.config.queue_frames.div_ceil(2)
            && self.config.plain.is_none_or(|plain| plain.marks)
        {
            frame::mark_congested(frame);
        }
        it.end.count_sent(frame.len(), tuning);
        if kind == Some(FrameKind::Data) && tuning.is_large(frame.len()) {
            it.watch.handle_payload();
        }
        if self.config.detection != DetectionMode::Off {
            it.watch.handle_departure(now, frame.len(), queued_frames, tuning);
            if it.end.wants(SpareCapacity::None) {
                self.turns.ready.set(port, true);
            }
        }
        true
    }

    /// Counts frames that crossed `port`'s link but found no room in the chassis.
    pub fn count_missed(&mut self, port: u32, frames: u32) {
        if let Some(it) = self.ports.get_mut(port as usize) {
            it.end.count_missed(frames);
            self.evidence.scoreboard(port).into_iter().for_each(|it| it.count_missed(frames));
        }
    }

    /// Takes note of another tenant's frame on a host's link, which that host did not count as sent.
    pub fn handle_foreign(&mut self, now: Time, port: u32, length: usize) {
        if let Some(it) = self.ports.get_mut(port as usize) {
            it.watch.handle_foreign(now, length, &self.access);
        }
    }

    /// Takes the PHY's report of a port's carrier.
    pub fn handle_carrier(&mut self, now: Time, port: u32, up: bool) {
        if let Some(it) = self.ports.get_mut(port as usize) {
            it.watch.handle_carrier(up);
            // An early tick makes every port's time run fast, so a carrier that flickers gets only one.
            if !up && it.watch.damping().is_healthy() && now < self.next_tick {
                (self.next_tick, self.is_tick_early) = (now, true);
            }
        }
    }

    #[inline]
    fn count_arrival(&mut self, now: Time, port: u32, frame: &Frame<'_>) {
        let tuning = if port < self.host_ports { &self.access } else { &self.uplink };
        let it = &mut self.ports[port as usize];
        // It may have waited, unless the line was idle before it.
        let is_queued = || !it.watch.was_idle(now, tuning) || self.remote.contains(port);
        let arrival = (frame.kind == FrameKind::Report).then(|| Timestamp::new(now, is_queued()));
        it.end.count_received(frame, tuning);
        if let Some(scoreboard) = self.evidence.scoreboard(port) {
            scoreboard.handle_frame(frame, &it.end);
        }
        it.watch.handle_arrival(now, frame, tuning);
        if frame.kind == FrameKind::Data && tuning.is_large(frame.length()) {
            it.watch.handle_payload();
        }
        if let NeighbourState::Switch { powered, .. } = &mut it.neighbour {
            *powered = true;
        }
        if let Some(arrival) = arrival {
            self.handle_report(arrival, port, frame);
        }
    }

    fn handle_report(&mut self, arrival: Timestamp, port: u32, frame: &Frame<'_>) {
        let (tuning, boot) = (self.tuning(port), self.config.boot);
        let it = &mut self.ports[port as usize];
        let Some(heard) = it.end.handle_report(arrival, frame, boot, &self.config.seal(port))
        else {
            return;
        };
        it.watch.handle_report(&heard, &tuning);
        if let Some(scoreboard) = self.evidence.scoreboard(port) {
            scoreboard.handle_report(&heard);
        }
        if self.config.detection == DetectionMode::Counters {
            it.watch.order_probes(&mut it.end, &tuning);
        }
        match (&mut it.neighbour, heard.piggyback) {
            (NeighbourState::Host(reader), Some(piggyback)) => {
                reader.handle_piggyback(piggyback, boot)
            }
            (NeighbourState::Switch { unreachable, .. }, Some(piggyback)) => {
                *unreachable = piggyback
            }
            (_, None) => {}
        }
        if it.end.wants(SpareCapacity::Spare) {
            self.turns.ready.set(port, true);
        }
    }
}

/// Another tenant's frames may enter by ports that are not this job's, and so are left out of the count.
/// So are broadcasts, of which more leave than enter.
fn is_conserved(kind: Option<FrameKind>) -> bool {
    !matches!(kind, Some(FrameKind::Background | FrameKind::Broadcast))
}
