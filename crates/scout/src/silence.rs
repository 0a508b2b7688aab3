//! Decides whether a link that brings no echoes is dead.
//!
//! It is dead if a witness was running both before and after a whole *grace* in which probes went to
//! it and nobody answered any. Two answered hails prove that. Without them, silence convicts nobody,
//! however long it lasts.
//!
//! The same goes for a leaf whose every uplink is dead, which leaves its hosts' links as useless. There
//! the silence is that of the witnesses beyond it, asked by way of each spine in turn.
//!
//! A queue that another tenant keeps full has room only at moments, which a round every few milliseconds
//! can miss for seconds on end. So if the link's queues were lately long, the scout also *knocks*: it
//! sends single probes, about as often as a frame can leave.

use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::cadence::Cadence;
use crate::hail::Hail;
use crate::stalls::Stalls;
use crate::witness::Vantage;

/// The time between rounds of probes and hails when nobody answers.
const ALARMED_INTERVAL: Duration = Duration::from_millis(4);
/// After this many rounds, the peers are likely not there, and a heartbeat will do.
const ALARMED_ROUNDS: usize = 128;
/// The rounds that a grace must hold, or it may have been this process that was not running.
const GRACE_ROUNDS: usize = 6;
/// A queue that delays a probe by more may be about to overflow.
const LONG_QUEUE: Duration = Duration::from_millis(4);

/// Whose silence is listened to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    Everybody,
    BeyondTheLeaf,
}

impl Scope {
    pub fn includes(self, vantage: Vantage) -> bool {
        self == Self::Everybody || vantage == Vantage::Beyond
    }
}

/// When a witness was first known to be running.
struct Sighting {
    witness: Rank,
    at: Time,
    round: usize,
}

/// The time since the last echo.
pub(crate) struct Silence {
    pub scope: Scope,
    /// When the first probe after that echo left.
    since: Option<Time>,
    rounds: usize,
    round_at: Time,
    knock_at: Time,
    sightings: Vec<Sighting>,
    queueing: Stalls,
    pub stalls: Stalls,
}

impl Silence {
    pub fn new(scope: Scope) -> Self {
        let (since, rounds, round_at, knock_at, sightings, queueing, stalls) = Default::default();
        Self { scope, since, rounds, round_at, knock_at, sightings, queueing, stalls }
    }

    pub fn handle_probe(&mut self, now: Time) {
        self.since.get_or_insert(now);
    }

    /// Ends the silence, with an echo that took `round_trip`.
    pub fn handle_echo(&mut self, now: Time, round_trip: Duration) {
        if let Some(since) = self.since.take() {
            self.stalls.note(now, round_trip.min(now - since));
        }
        (self.rounds, self.round_at) = (0, Time::ZERO);
        self.sightings.clear();
    }

    /// Learns how long a probe stood in this link's own queues.
    pub fn note_queueing(&mut self, now: Time, queueing: Duration) {
        self.queueing.note(now, queueing);
    }

    /// When the next knock is due, unless an echo comes first.
    pub fn next_knock(&self, cadence: &Cadence) -> Time {
        let alarm_at = self.alarm_at(cadence);
        let is_wanted = self.rounds < ALARMED_ROUNDS && self.queueing.worst(alarm_at) > LONG_QUEUE;
        if is_wanted { alarm_at.max(self.knock_at) } else { Time::NEVER }
    }

    /// Counts a knock, and returns the number of the round that it falls in.
    pub fn count_knock(&mut self, now: Time, cadence: &Cadence) -> usize {
        self.knock_at = now + cadence.knock_interval;
        self.rounds
    }

    /// When everybody must next be asked, unless an echo comes first.
    pub fn next_round(&self, cadence: &Cadence) -> Time {
        self.alarm_at(cadence).max(self.round_at)
    }

    pub fn alarm_at(&self, cadence: &Cadence) -> Time {
        self.since.map_or(Time::NEVER, |since| since + cadence.patience)
    }

    /// Counts a round in which everybody is asked, and returns its number.
    pub fn count_round(&mut self, now: Time, cadence: &Cadence) -> usize {
        self.rounds += 1;
        let interval = match self.rounds {
            ..ALARMED_ROUNDS => ALARMED_INTERVAL.max(cadence.trial.interval),
            _ => 4 * cadence.patrol.interval,
        };
        self.round_at = now + interval;
        self.rounds
    }

    /// Takes the answer to a hail, and says whether the link is dead.
    pub fn handle_answer(&mut self, now: Time, hail: &Hail, cadence: &Cadence) -> bool {
        if hail.sent < self.alarm_at(cadence) {
            return false;
        }
        self.stalls.note(now, now - hail.sent);
        let Some(first) = self.sightings.iter().find(|it| it.witness == hail.witness) else {
            self.sightings.push(Sighting { witness: hail.witness, at: now, round: self.rounds });
            return false;
        };
        let grace = cadence.grace.max(cadence.grace_stalls * self.stalls.worst(now));
        // What gets into a full queue still has to get out of it.
        let grace = grace + self.queueing.worst(now);
        hail.sent >= first.at + grace && self.rounds >= first.round + GRACE_ROUNDS
    }
}
