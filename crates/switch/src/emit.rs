//! The control plane: the switch's timers, and the frames that it makes itself. On each *tick* every
//! port's counts are judged, and a new verdict goes to `notices`.

use core::time::Duration;

use graywire_detect::{DetectorTuning, ReportFields, SpareCapacity, Timestamp, write_probe};
use graywire_wire::Time;

use crate::evidence::Evidence;
use crate::port::NeighbourState;
use crate::port_set::PortSet;
use crate::{DetectionMode, Role, Switch};

/// The most by which the switch's own frames may lengthen a full egress queue.
pub const HEADROOM_FRAMES: u32 = 16;

/// A port gets this many frames at a time, so that probes never make a queue look congested.
const TURN_FRAMES: u8 = 16;
/// However fast a link is, a port waits this long between turns.
const LEAST_WAIT: Duration = Duration::from_nanos(200);
/// A queue this short is spare.
const SPARE_FRAMES: u32 = 8;

/// A frame that the switch itself made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Emitted {
    /// The port that it is for.
    pub port: u32,
    /// Its length.
    pub length: usize,
    /// True for a self-probe, which must cross the switch as a forwarded frame does and then be given
    /// to [`Switch::egress`], which consumes it. Any other frame is already counted as sent, and goes
    /// straight to the tail of the port's queue.
    pub crossbar: bool,
}

/// Which ports have frames to make.
#[derive(Debug, Default)]
pub(crate) struct Turns {
    /// Those that may make them now. It is the turn of the lowest.
    pub ready: PortSet,
    taken: u8,
    /// Those that must let their queues drain until `retry_at`.
    waiting: PortSet,
    retry_at: Time,
}

impl Switch {
    /// Runs timers, and writes the next report, probe, notice or broadcast into `out`, which must hold
    /// `frame_bytes + MAX_OVERHEAD_BYTES`. Call it until it returns `None`, after all waiting input.
    ///
    /// `queued_frames` gives the length of a port's egress queue. Probes are made only for a short
    /// queue, and nothing for one that has used up [`HEADROOM_FRAMES`].
    pub fn poll_frame(
        &mut self,
        now: Time,
        queued_frames: impl Fn(u32) -> u32,
        out: &mut [u8],
    ) -> Option<Emitted> {
        if self.config.detection == DetectionMode::Off {
            return None;
        }
        if now >= self.next_tick {
            self.tick(now);
        }
        if now >= self.turns.retry_at {
            self.turns.ready |= core::mem::take(&mut self.turns.waiting);
        }
        while let Some(port) = self.turns.ready.lowest() {
            let queued = queued_frames(port);
            if self.turns.taken < TURN_FRAMES
                && let Some(length) = self.write_frame(now, port, queued, out)
            {
                self.turns.taken += 1;
                return Some(Emitted { port, length, crossbar: false });
            }
            self.end_turn(now, port);
        }
        self.crossbar.wants_probe().then(|| {
            let (port, length) = self.crossbar.probe(self.ports_each_way(), &self.access);
            Emitted { port, length: write_probe(out, length, 1), crossbar: true }
        })
    }

    /// When `poll_frame` next has something to do, if no input comes.
    #[inline]
    pub fn next_wake(&self) -> Time {
        if self.config.detection == DetectionMode::Off {
            Time::NEVER
        } else if !self.turns.ready.is_empty() || self.crossbar.wants_probe() {
            Time::ZERO
        } else if self.turns.waiting.is_empty() {
            self.next_tick
        } else {
            self.next_tick.min(self.turns.retry_at)
        }
    }

    /// Learns that it was stalled until `now`. A chassis that then replays the time it missed must say
    /// so first: the frames that the switch sends in the replay are late, and the hosts' reports from that
    /// time will rightly say that nothing came.
    pub fn handle_stall(&mut self, now: Time) {
        self.excused_until = now + 2 * self.config.link_delay;
    }

    /// Learns that the emulator is so far behind its clock. What the switch sends meanwhile is as late, and
    /// its timestamps must allow for that.
    pub fn handle_lag(&mut self, lag: Duration) {
        self.lag = self.lag.max(lag);
    }

    /// Learns whether the neighbour on `port` is emulated on another machine. If so, delay is not judged.
    pub fn set_remote(&mut self, port: u32, is_remote: bool) {
        if port < self.port_count {
            self.remote.set(port, is_remote);
        }
    }

    /// Learns that what it sent on `port` has been held up through no fault of the link's.
    pub fn handle_stall_on(&mut self, port: u32) {
        if let Some(it) = self.ports.get_mut(port as usize).filter(|it| it.is_usable()) {
            it.watch.excuse();
        }
    }

    fn tick(&mut self, now: Time) {
        // Ticks that were missed are not made up: a stalled switch has seen nothing in them.
        self.next_tick = now + self.access.tick;
        self.ticks = self.ticks.wrapping_add(1);
        let is_prompt = self.lag < self.access.tick / 4;
        self.lag -= self.lag / 8;
        let is_early = core::mem::take(&mut self.is_tick_early);
        if !is_early && let Evidence::Scoreboards(scoreboards) = &mut self.evidence {
            let (ports, tunings) =
                (&mut self.ports[..self.port_count as usize], [&self.access, &self.uplink]);
            scoreboards
                .tick(self.ticks, ports, |port| tunings[usize::from(port >= self.host_ports)]);
        }
        for port in 0..self.port_count {
            let (outward, tuning) = (self.outward(port), self.tuning(port));
            let it = &mut self.ports[port as usize];
            if let NeighbourState::Host(reader) = &mut it.neighbour {
                reader.rewind();
            }
            if now <= self.excused_until && it.is_usable() {
                it.watch.excuse();
            }
            if is_early {
                it.watch.discount_tick();
            }
            let is_prompt = is_prompt && !self.remote.contains(port);
            let changed =
                it.tick(self.ticks, self.evidence.naive(port), outward, is_prompt, &tuning);
            if it.review_mild_loss(outward) || changed {
                self.announce(now, port);
            }
        }
        self.judge_self(now);
        if matches!(self.config.role, Role::Spine(_)) {
            self.unreachable = self.find_unreachable();
        }
        self.turns.ready = PortSet::first(self.port_count);
    }

    fn write_frame(&mut self, now: Time, port: u32, queued: u32, out: &mut [u8]) -> Option<usize> {
        let limit = self.config.queue_frames;
        if queued >= limit.saturating_add(HEADROOM_FRAMES) {
            return None;
        }
        let tuning = self.tuning(port);
        let room = if queued < SPARE_FRAMES.min(limit.div_ceil(4)) {
            SpareCapacity::Spare
        } else if queued < if tuning.mini_probes { limit - limit / 8 } else { limit / 2 } {
            SpareCapacity::Small
        } else if queued <= limit {
            SpareCapacity::Urgent
        } else {
            SpareCapacity::None
        };
        let news = self.write_notice(port, out).or_else(|| self.write_broadcast(port, out));
        let length = match news {
            Some(length) => length,
            None if self.ports[port as usize].end.owes_report() => {
                // An emulator that is far behind can only guess when the report will leave.
                let is_queued = queued > 1 || self.lag > self.access.tick;
                self.write_report(Timestamp::new(now + self.lag, is_queued), port, &tuning, out)
            }
            None => self.ports[port as usize].end.poll_probe(room, &tuning, out)?,
        };
        (self.ports[port as usize].watch).handle_departure(now, length, queued, &tuning);
        Some(length)
    }

    fn write_report(
        &mut self,
        time: Timestamp,
        port: u32,
        tuning: &DetectorTuning,
        out: &mut [u8],
    ) -> usize {
        let (boot, piggyback) = (self.config.boot, self.piggyback(port));
        let it = &mut self.ports[port as usize];
        let mut fields = match self.config.detection {
            DetectionMode::Counters => it.watch.report_fields(tuning),
            _ => ReportFields::default(),
        };
        if let Some(scoreboard) = self.evidence.scoreboard(port) {
            scoreboard.amend(&mut fields, tuning);
        }
        it.end.write_report(
            &ReportFields { boot, time, piggyback, ..fields },
            &self.config.seal(port),
            out,
        )
    }

    fn end_turn(&mut self, now: Time, port: u32) {
        let cut_short = core::mem::take(&mut self.turns.taken) == TURN_FRAMES;
        self.turns.ready.set(port, false);
        let owes_news = self.owes_notice(port) || self.owed_broadcast(port).is_some();
        if !self.ports[port as usize].end.wants(SpareCapacity::Spare) && !owes_news {
            return;
        }
        let tuning = self.tuning(port);
        let drain_bytes = if cut_short {
            2 * usize::from(TURN_FRAMES) * self.ports[port as usize].end.small_bytes(&tuning)
        } else {
            SPARE_FRAMES as usize / 2 * tuning.full_bytes
        };
        let retry_at = now + tuning.rate.time_for(drain_bytes).max(LEAST_WAIT);
        if self.turns.waiting.is_empty() || retry_at < self.turns.retry_at {
            self.turns.retry_at = retry_at;
        }
        self.turns.waiting.set(port, true);
    }
}
