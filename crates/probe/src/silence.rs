//! A detection timer for dead links, as in BFD's echo mode (RFC 5880), with SWIM's indirect check of the peer.
//!
//! A link is dead if a reflector was running both before and after a whole *grace* in which probes went out and
//! nobody echoed any. Two answered liveness checks prove that. Without them, silence condemns no link, however long
//! it lasts. The same goes for a leaf whose every uplink is dead, by the silence of the reflectors beyond it.
//!
//! A queue that another tenant keeps full has room only at moments, which a round every few milliseconds can miss for
//! seconds on end. So throughout the grace, single probes go about as often as a frame can leave.
//! But if the liveness checks are lost too, the queue is not this link's, and they would keep it full.
//!
//! A link that loses nearly everything is as good as dead, and gives too few echoes for a test of its rate. So sparse
//! echoes do not end a silence, as long as some of them met empty queues.
//!
//! A host takes datagrams for any of its addresses on any of its NICs. So where no router joins the rails, an echo from
//! another rail shows only that the link sends. It may still be deaf. That takes two silent reflectors to show, or one
//! whose server sends such echoes, and so hears this link.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_transport::TransportConfig;
use graywire_wire::{Rank, Time};

use crate::liveness_check::{Checks, LivenessCheck};
use crate::stalls::{self, Stalls};
use crate::targets::Scope;

/// The time between rounds of probes and liveness checks when nobody answers, and before the first.
const INTERVAL: Duration = Duration::from_millis(6);
/// So many rounds go in the time that a liveness check takes, or has taken so far.
const ROUNDS_IN_FLIGHT: u32 = 4;
/// After this many rounds the peers are likely not there, and the rounds are five times as far apart.
const HURRIED_ROUNDS: usize = 80;
const GRACE: Duration = Duration::from_millis(40);
/// A queue of unknown size may fill at once, before any probe has measured it. With this a silence lasts for 100 ms,
/// or until an echo shows that there was no such queue.
const UNSEEN_QUEUE: Duration = Duration::from_millis(60);
/// The rounds that a grace must hold, or it may have been this process that was not running.
const GRACE_ROUNDS: usize = 6;
/// A prime, so that single probes do not keep step with whatever fills the queue.
const LEAST_QUEUE_PROBE_INTERVAL: Duration = Duration::from_micros(37);
/// A sparse echo that met empty queues outweighs so many that did not, which may only have waited for a core.
const TRICKLE_CREDIT: i32 = 16;

/// When a reflector was first known to be running, and in which round.
struct Sighting {
    reflector: Rank,
    at: Time,
    round: usize,
    /// How long that answer took.
    took: Duration,
    /// Whether it has been silent for a grace longer than it would take to find its own link dead, without the
    /// allowance for an unseen queue and with it.
    is_overdue: [bool; 2],
}

/// The time since the last echo.
#[derive(Default)]
pub(crate) struct EchoTimeout {
    pub scope: Scope,
    /// How far behind the hosts are, on all of this server's links.
    pub host_delay: Duration,
    /// Whether probes are so dear that none goes for a silence which queues may explain.
    pub is_patient: bool,
    pub checks: Checks,
    round_trip: Duration,
    /// On a link of known rate, the time that a full queue takes to drain, and one frame to leave.
    drain_times: Option<[Duration; 2]>,
    /// When the first round is due, unless an echo comes first.
    alarm_at: Option<Time>,
    /// When the first probe went that has had no echo.
    began_at: Time,
    rounds: usize,
    round_at: Time,
    queue_probe_at: Option<Time>,
    sightings: Vec<Sighting>,
    /// When the newest liveness check that has been answered was sent.
    last_answered: Time,
    /// When an echo last came from another rail of each server.
    sent_out_at: BTreeMap<u32, Time>,
    /// When payload was last acknowledged.
    acknowledged_at: Time,
    /// Who sent this silence's last sparse echo, and how many more may come that have queued.
    trickle: Option<(Rank, u32)>,
    /// When the last of them met empty queues.
    drained_at: Time,
    /// Whether only the allowance for an unseen queue is holding back the verdict.
    awaits_queue: bool,
    queueing: Stalls,
    stalls: Stalls,
}

impl EchoTimeout {
    pub fn new(scope: Scope, config: &TransportConfig) -> Self {
        let drain_times = config
            .rate
            .map(|rate| [config.queue_bytes, config.frame_bytes].map(|it| rate.time_for(it)));
        Self { scope, round_trip: config.round_trip, drain_times, ..Self::default() }
    }

    /// How long an echo may take through full queues.
    fn longest_round_trip(&self) -> Duration {
        2 * self.round_trip + self.drain_times.unwrap_or_default()[0]
    }

    pub fn handle_probe(&mut self, now: Time) {
        if self.alarm_at.is_none() {
            // Where processes often wait for a core, or frames in a queue, alarms would only add to the load.
            let wait = self.stalls.worst(now).max(self.queueing.worst(now)).min(GRACE / 2);
            let alarm_at = now + INTERVAL + self.longest_round_trip() + wait + 3 * self.host_delay;
            (self.alarm_at, self.round_at) = (Some(alarm_at), alarm_at);
            self.began_at = now;
        }
    }

    /// Has the probes that were sent `now` begin no silence.
    pub fn withdraw_probe(&mut self, now: Time) {
        self.alarm_at.take_if(|_| self.began_at == now);
    }

    /// Ends the silence, with an echo that took `round_trip` on a path that takes at least `base`. Says whether the
    /// link was dead meanwhile: the first echo out of a queue is late, and the first after an outage is prompt.
    pub fn handle_echo(&mut self, now: Time, round_trip: Duration, base: Duration) -> bool {
        if let Some(alarm_at) = self.alarm_at.take() {
            self.note_stall(now, round_trip.min(now - alarm_at));
        }
        if self.drain_times.is_none() {
            self.round_trip = base.min(GRACE / 4);
        }
        (self.rounds, self.queue_probe_at, self.trickle) = (0, None, None);
        self.sightings.clear();
        self.checks = Checks::default();
        std::mem::take(&mut self.awaits_queue) && round_trip < GRACE / 2
    }

    /// Takes an echo that may have come in by another NIC.
    pub fn handle_stray_echo(&mut self, now: Time, server: u32) {
        self.sent_out_at.insert(server, now);
    }

    /// Learns that payload gets through, so that the probes may only be queued behind it. Sparse echoes outweigh that.
    pub fn handle_acknowledgement(&mut self, now: Time) {
        self.acknowledged_at = now;
    }

    /// Takes a sparse echo, and says whether the silence goes on. If so the single probes go to that reflector, whose
    /// echoes will soon be dense if the link is sound. Beyond a leaf that echoes, the loss is as likely the reflector's.
    pub fn outlasts(&mut self, now: Time, reflector: Rank, met_empty_queues: bool) -> bool {
        if self.scope == Scope::BeyondTheLeaf {
            return false;
        }
        self.drained_at = if met_empty_queues { now } else { self.drained_at };
        let credit = self.trickle.map_or(0, |it| it.1);
        let credit = credit.checked_add_signed(if met_empty_queues { TRICKLE_CREDIT } else { -1 });
        self.trickle = credit.filter(|_| self.rounds < HURRIED_ROUNDS).map(|it| (reflector, it));
        // The queues that the alarm was waiting for have drained.
        if met_empty_queues && let Some(alarm_at) = &mut self.alarm_at {
            *alarm_at = (*alarm_at).min(now + INTERVAL);
            self.round_at = self.round_at.min(now + INTERVAL);
        }
        self.queue_probe_at = self.queue_probe_at.or(self.alarm_at.map(|at| at.max(now)));
        self.trickle.is_some()
    }

    /// Learns how long a probe stood in queues that may be this link's own.
    pub fn note_queueing(&mut self, now: Time, queueing: Duration) {
        self.queueing.note(now, queueing);
    }

    /// A process that was stopped for long is no sign of a crowded machine, unless the switches are processes too.
    fn note_stall(&mut self, now: Time, stall: Duration) {
        if stall < stalls::LONGEST || self.drain_times.is_some() {
            self.stalls.note(now, stall);
        }
    }

    /// Whether `reflector` has been seen to be running in this silence.
    pub fn has_sighted(&self, reflector: Rank) -> bool {
        self.sightings.iter().any(|it| it.reflector == reflector)
    }

    pub fn is_alarmed(&self, now: Time) -> bool {
        self.alarm_at.is_some_and(|at| now >= at)
    }

    /// Whether the link may be dead, so that other probes would be wasted. While payload gets through, the echoes
    /// are more likely queued behind it.
    pub fn is_pressing(&self, now: Time) -> bool {
        self.is_alarmed(now) && (self.trickle.is_some() || now >= self.acknowledged_at + GRACE / 2)
    }

    /// Whether it is pressing, and has also outlasted the queues that probes have lately met.
    pub fn is_unexplained(&self, now: Time) -> bool {
        self.is_pressing(now)
            && (self.trickle.is_some() || now > self.began_at + self.queueing(now))
    }

    /// The longest that probes have lately stood in queues.
    pub fn queueing(&self, now: Time) -> Duration {
        self.queueing.worst(now)
    }

    /// The longest that this process or its peers have lately been held up.
    pub fn stall(&self, now: Time) -> Duration {
        self.stalls.worst(now)
    }

    pub fn next_wake(&self) -> Time {
        self.alarm_at
            .map_or(Time::NEVER, |_| self.round_at.min(self.queue_probe_at.unwrap_or(Time::NEVER)))
    }

    /// The age of the oldest liveness check that may yet be answered.
    fn awaited(&self, now: Time) -> Duration {
        now - self.last_answered.max(self.alarm_at.unwrap_or(now))
    }

    /// Whether no reflector has answered by any link, and answers are slow or have lately been.
    /// One reflector a round is then enough.
    pub fn is_unheard(&self, now: Time) -> bool {
        let wait = self.awaited(now).max(self.stalls.worst(now));
        self.sightings.is_empty() && wait > INTERVAL && self.drain_times.is_none()
    }

    /// If probes are due, returns the round's number, and the reflector if only a single probe is.
    /// The budget allows one of those in each `single`, and a `round` so often.
    pub fn poll(
        &mut self,
        now: Time,
        lateness: Duration,
        [single, round]: [Duration; 2],
    ) -> Option<(usize, Option<Rank>)> {
        self.note_stall(now, lateness);
        if now < self.next_wake() {
            return None;
        }
        if self.is_patient && !self.is_unexplained(now) {
            (self.round_at, self.queue_probe_at) = (now + 2 * INTERVAL, None);
            return None;
        }
        let frame_time = self.drain_times.unwrap_or_default()[1];
        let has_control = now < self.checks.answered_at.max(self.drained_at) + GRACE / 2
            || self.drain_times.is_some();
        let interval = match self.is_pressing(now) && has_control {
            true => frame_time.max(LEAST_QUEUE_PROBE_INTERVAL).max(single),
            false => INTERVAL.max(single),
        };
        self.queue_probe_at =
            self.queue_probe_at.filter(|_| self.rounds < HURRIED_ROUNDS).map(|_| now + interval);
        let is_whole = now >= self.round_at;
        if is_whole {
            self.rounds += 1;
            // A dead link's last delay is out of date, which a prompt answer by another link shows.
            let host_delay =
                self.sightings.iter().map(|it| it.took).fold(self.host_delay, Ord::min);
            let [least, most] =
                [1, 5].map(|times| times * INTERVAL.max(frame_time).max(host_delay));
            let least = if self.rounds < HURRIED_ROUNDS { least } else { most };
            // Hosts that have fallen behind never catch up if their silence draws more probes.
            let most = most.max(self.stalls.worst(now) / ROUNDS_IN_FLIGHT);
            let wait = match self.is_patient && self.sightings.is_empty() {
                true => self.awaited(now).min(stalls::LONGEST).max(least),
                false => (self.awaited(now) / ROUNDS_IN_FLIGHT).clamp(least, most),
            };
            self.round_at = now + wait.max(round);
        }
        let only = self.trickle.map(|it| it.0).or(self.sightings.last().map(|it| it.reflector));
        Some((self.rounds, only.filter(|_| !is_whole)))
    }

    /// How long echoes may yet take from `seen_at`, when their reflector was running, if a queue may be `unseen` long.
    fn grace(&self, now: Time, seen_at: Time, unseen: Duration) -> Duration {
        let least = GRACE + self.longest_round_trip();
        // An emulated switch is a process, which may stall as this one does, and for longer.
        let stall = self.stalls.worst(now) * if self.drain_times.is_some() { 4 } else { 1 };
        if self.trickle.is_some() && now < self.drained_at + GRACE / 2 {
            return stall.max(least);
        }
        // What gets into a full queue still has to get out of it.
        let queueing = self.queueing.worst(now);
        if self.drain_times.is_some() {
            return stall.max(least) + queueing;
        }
        // Probes have been on their way since the silence began. But if the reflector was paused, its echoes have
        // only just set out, and have the whole queue ahead of them.
        let left = |queue: Duration| queue.saturating_sub(seen_at - self.began_at);
        let unseen = if self.trickle.is_none() { unseen } else { Duration::ZERO };
        (stall.max(least) + left(queueing)).max(least + left(unseen)).max(queueing + 2 * INTERVAL)
    }

    /// Takes the answer to a liveness check from `server`, and says whether the link is dead.
    pub fn handle_answer(&mut self, now: Time, check: &LivenessCheck, server: u32) -> bool {
        if !self.is_alarmed(check.sent) {
            return false;
        }
        // An answer that another has overtaken waited for one paused process, and not for whatever forwards frames.
        if check.sent > self.last_answered || self.drain_times.is_some() {
            self.note_stall(now, now - check.sent);
        }
        self.last_answered = self.last_answered.max(check.sent);
        let reflector = check.reflector;
        let Some(sighting) = self.sightings.iter().position(|it| it.reflector == reflector) else {
            // Until then the echoes may be held up by whatever held up this answer.
            let overdue_at = now.max(self.began_at + 2 * (now - self.last_answered));
            self.queue_probe_at =
                Some(overdue_at).filter(|_| self.sightings.is_empty()).or(self.queue_probe_at);
            self.sightings.push(Sighting {
                reflector,
                at: now,
                round: self.rounds,
                took: now - check.sent,
                is_overdue: [false; 2],
            });
            return false;
        };
        let may_be_queued = self.trickle.is_none() && self.rounds < HURRIED_ROUNDS;
        if may_be_queued && check.sent < self.acknowledged_at + GRACE {
            return false;
        }
        let Sighting { at: seen_at, round, .. } = self.sightings[sighting];
        let graces = [Duration::ZERO, UNSEEN_QUEUE].map(|unseen| self.grace(now, seen_at, unseen));
        let has_had_rounds = self.rounds >= round + GRACE_ROUNDS;
        let is_overdue = graces.map(|it| has_had_rounds && check.sent >= seen_at + it + GRACE);
        self.sightings[sighting].is_overdue = is_overdue;
        let since = self.sent_out_at.values().copied().fold(seen_at, Time::max);
        let [is_dead_or_queued, is_dead] = [0, 1].map(|case| {
            let grace = graces[case];
            let hears_us = self.sent_out_at.get(&server).is_some_and(|&at| at > seen_at + grace);
            has_had_rounds && check.sent >= since + grace
                || is_overdue[case] && hears_us && self.trickle.is_none()
                || self.sightings.iter().filter(|it| it.is_overdue[case]).count() >= 2
        });
        self.awaits_queue = (self.awaits_queue || is_dead_or_queued) && !is_dead;
        self.queue_probe_at.take_if(|_| is_dead);
        is_dead
    }
}
