//! Passive monitoring: what the job's own traffic says of the link, and so how little need be probed.
//!
//! The transport reports its losses, so every frame of payload stands in for a probe.

use std::time::Duration;

use graywire_wire::{Direction, Time};

use crate::tolerance::{DEADLINE, ROUND};

/// A job that has been quiet for this long has paused. It counts as at work for twice its usual pause.
const LEAST_PAUSE: Duration = Duration::from_millis(50);
/// How long others' calls may outlast this rank's.
const LULL: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// A working link should carry a frame so often each way. With the reflectors' warnings, 0.5% then shows within
/// 100 ms in all but one case in 500. What is missed during a call is made up after it, up to `MOST_OWED` frames:
/// twice as many kept a small machine busy into its next call.
const FRAME_INTERVAL: Duration = Duration::from_nanos(156_250);
const MOST_OWED: u32 = 96;
/// What a full frame takes at 10 Mbit/s.
const SLOWEST_FRAME: Duration = Duration::from_micros(1200);
/// For how long probes wait for a pause.
const LONGEST_WAIT: Duration = Duration::from_millis(40);
/// A process whose timers are this late on average has no processor time to spare.
const CROWDED: Duration = Duration::from_micros(500);

/// With fewer spare cores than the first, probes yield, until there are as many as the second.
/// Their own cost is not spare, and a core that is idle but for the kernel's chores is a whole one.
const SPARE_CORES: [f32; 2] = [0.65, 0.9];
/// A link then rests once it has carried no payload for so long.
const TO_REST: Duration = ROUND.saturating_mul(2);
/// With so much of a core spare, thin payload may have all the probes that its link is owed.
const AMPLE_CORES: f32 = 0.4;

/// When trains of probes look for a loss that nothing has reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Watch {
    /// Even while the job is idle.
    Always,
    /// While the job is at work, and now and then while it rests.
    #[default]
    AtWork,
    /// Never, since there is no wire to go gray. Heartbeats still go, and a loss still opens a test.
    OnLoss,
}

#[derive(Default)]
pub(crate) struct Activity {
    pub watch: Watch,
    /// Whether agents at both ends judge the link, so that it is owed only heartbeats.
    pub is_watched: bool,
    /// Whether no core is spare, so that the link is owed frames only while it carries payload.
    is_yielding: bool,
    /// When it last did.
    carried_at: Time,
    active_at: Option<Time>,
    /// The job's last pauses, oldest first.
    pauses: [Duration; 8],
    usual_pause: Duration,
    payload_at: Time,
    moved_at: Time,
    open_calls: u32,
    /// When a call last ended, and how long there was none before the latest.
    completed_at: Time,
    last_gap: Duration,
    frames_sent: u64,
    /// Frames of payload sent, and messages of payload received, that have not yet stood in for a probe.
    unspent: [u64; 2],
    /// The time up to which the link has carried as many frames as it should.
    covered_until: Time,
    /// When the link was last free of payload, and a moving average of how late this process wakes.
    free_at: Time,
    lateness: Duration,
    /// When a slow wire would have carried the payload so far.
    loaded_until: Time,
}

impl Activity {
    /// Whether the link is to be watched closely, if there is a core for that.
    pub fn is_at_work(&self, now: Time) -> bool {
        let at_work = |at| now - at <= 2 * self.usual_pause.max(LEAST_PAUSE);
        self.watch == Watch::Always || self.active_at.is_some_and(at_work)
    }

    pub fn is_resting(&self, now: Time) -> bool {
        !self.is_at_work(now) || self.is_yielding && now - self.carried_at > TO_REST
    }

    /// Whether the link has carried payload within half of the deadline.
    pub fn has_just_stopped(&self, now: Time) -> bool {
        now - self.carried_at < DEADLINE / 2
    }

    pub fn is_yielding(&self) -> bool {
        self.is_yielding
    }

    /// Returns the part of their usual budget that background probes may have.
    pub fn note_spare_cores(&mut self, cores: f32) -> f32 {
        self.is_yielding = cores < SPARE_CORES[usize::from(self.is_yielding)];
        (cores / AMPLE_CORES).min(1.0)
    }

    pub fn note_call(&mut self, now: Time) {
        if self.open_calls == 0 {
            self.last_gap = now - self.completed_at;
        }
        (self.open_calls, self.payload_at) = (self.open_calls + 1, now);
    }

    /// Notes that a call has ended. If the next is not expected soon, says when the link is likely to be free.
    pub fn note_completion(&mut self, now: Time, round_trip: Duration) -> Option<Time> {
        (self.open_calls, self.completed_at) = (self.open_calls.saturating_sub(1), now);
        let free_at = now + LULL + round_trip;
        (!self.is_busy(free_at, round_trip)).then_some(free_at)
    }

    /// Whether probes would hold up payload: this rank's, what it waits for, or that of a call which is about to
    /// begin, to judge by the last gap. A call that has moved nothing for a pause's length waits for a peer to compute.
    pub fn is_busy(&self, now: Time, round_trip: Duration) -> bool {
        let (due, margin) = (self.completed_at + self.last_gap, 2 * (LULL + round_trip));
        match self.open_calls {
            0 => {
                now < self.payload_at + LULL + round_trip
                    || (due - margin..due + margin).contains(&now)
            }
            _ => now < self.payload_at + LEAST_PAUSE + 2 * round_trip,
        }
    }

    /// Whether the job has paused, so that probes go as they are due, with no call to keep clear
    /// of.
    pub fn is_idle(&self, now: Time) -> bool {
        now - self.payload_at > LEAST_PAUSE
    }

    /// Notes that a timer has run, and whether the link was busy.
    pub fn note_wake(&mut self, now: Time, lateness: Duration, is_busy: bool) {
        // One long stall must not pass for a crowded machine, on which few probes go.
        self.lateness = (31 * self.lateness + lateness.min(10 * CROWDED)) / 32;
        self.free_at = if is_busy { self.free_at } else { now };
    }

    /// Whether the link must get what it is owed beside the payload. Where processes wait for a core, that would slow
    /// the job, whose fewer frames would then call for more probes still.
    pub fn cannot_wait(&self, now: Time) -> bool {
        let is_overdue = now - self.free_at > LONGEST_WAIT && !self.is_crowded();
        self.watch == Watch::Always && (is_overdue || self.is_yielding)
    }

    /// Whether this process often waits for a core.
    pub fn is_crowded(&self) -> bool {
        self.lateness > CROWDED
    }

    /// Notes a call, or payload. Says whether that ends a rest.
    pub fn note_work(&mut self, now: Time) -> bool {
        let was_resting = self.is_resting(now);
        self.carried_at = self.carried_at.max(self.moved_at);
        let pause = self.active_at.replace(now).map(|at| now - at);
        if let Some(pause) = pause.filter(|it| (LEAST_PAUSE..LONGEST_PAUSE).contains(it)) {
            self.pauses.rotate_left(1);
            self.pauses[7] = pause;
            let mut sorted = self.pauses;
            sorted.sort_unstable();
            self.usual_pause = sorted[6];
        }
        was_resting && !self.is_resting(now)
    }

    /// Takes the transport's running total, and returns by how much it has grown.
    pub fn note_sent(&mut self, now: Time, total: u64) -> u64 {
        let frames = total - std::mem::replace(&mut self.frames_sent, total);
        if frames > 0 {
            (self.payload_at, self.moved_at) = (now, now);
            self.unspent[0] += frames;
            self.note_load(now, frames);
        }
        frames
    }

    /// Notes a frame of payload. A virtual link may lose a whole message, so only its first frame is a chance of loss.
    pub fn note_received(&mut self, now: Time, is_first: bool) {
        (self.payload_at, self.moved_at) = (now, now);
        self.unspent[1] += u64::from(is_first || self.is_yielding);
        self.note_load(now, 1);
    }

    /// Notes so many frames' worth of a train. A real wire loses those one by one, and to allow
    /// for a virtual one is not worth a busy core's time.
    pub fn note_cargo(&mut self, now: Time, frames: u64) {
        self.moved_at = now;
        self.unspent[1] += if self.is_yielding { frames } else { 0 };
    }

    fn note_load(&mut self, now: Time, frames: u64) {
        let time = SLOWEST_FRAME * frames.min(1000) as u32;
        self.loaded_until = (self.loaded_until.max(now) + time).min(now + 10 * LEAST_PAUSE);
    }

    /// Whether the job has lately moved frames enough to make a queue of this `delay`.
    pub fn may_explain(&self, now: Time, delay: Duration) -> bool {
        self.loaded_until - now >= delay
    }

    /// Notes payload that is in no frame, of which so many `packets` would have had their loss reported.
    pub fn note_hidden_payload(&mut self, now: Time, direction: Direction, packets: u64) {
        (self.payload_at, self.moved_at) = (now, now);
        self.unspent[usize::from(direction == Direction::Down)] += packets;
    }

    /// How many probes the link is owed: what traffic and earlier probes have left of [`FRAME_INTERVAL`]'s rate.
    pub fn shortfall(&mut self, now: Time) -> usize {
        let covered = self.unspent[0].min(self.unspent[1]);
        self.unspent = self.unspent.map(|it| (it - covered).min(MOST_OWED.into()));
        self.note_probes(covered as usize);
        // With no spare core, ample payload also covers the rounds until the link rests.
        let ahead = if self.is_yielding { now + TO_REST } else { now };
        self.covered_until = self.covered_until.clamp(now - MOST_OWED * FRAME_INTERVAL, ahead);
        (now - self.covered_until).div_duration_f32(FRAME_INTERVAL) as usize
    }

    pub fn note_probes(&mut self, probes: usize) {
        self.covered_until = self.covered_until + FRAME_INTERVAL * probes as u32;
    }
}
