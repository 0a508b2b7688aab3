//! One window for all that a server sends because an answer is late: the probes that timeouts call for, checks
//! of paths, and second copies of messages.
//!
//! Silence may mean a loss, and then a retry is needed. Or it may mean a queue, which every retry makes longer.
//! No flow can tell which, and a server has thousands of flows, so their timers cannot bound what they send. Each
//! retry therefore takes a place in the window, and waits while there is none. The place is free again as soon as
//! the retry has proved useful, and otherwise after a few round trips. So a network that loses frames gets all the
//! retries that it needs, and a queue holds only a few of them, however long it is.
//!
//! Each [`Kind`] has places of its own, since the kinds that cannot help must not keep out the one that can. A
//! server's ranks have equal parts. A rank's part serves all its NICs, and each of its workers, which run only on
//! fast links, has another.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use graywire_wire::Time;

use crate::backoff::{RecentRoundTrip, longest_wait};

/// How many places a server has for each kind, and the fewest and most of those that a rank has.
const PLACES: f32 = 16.0;
const RANKS_PLACES: [f32; 2] = [2.0, 4.0];
/// A retry that is of no use keeps its place for a round trip for each flow that wants one, up to so many.
const ROUND_TRIPS: u32 = 4;
/// It keeps it for at least this long, so a rank sends at most 500 of each kind a second.
const LEAST_RETRY_TIME: Duration = Duration::from_millis(8);
/// While nothing is answered, the silence counts as a round trip if so many flows are late, and for less if fewer
/// are. A lost frame or a failed peer makes few flows late, and a queue makes all of them.
const MANY_FLOWS: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Of a flow whose message is overdue.
    Probe,
    /// Any frame of a flow that only checks its path.
    Check,
    Copy,
}

/// The kinds for which flows wait in the transport. The layer above offers a copy again by itself.
pub(crate) const QUEUED_KINDS: [Kind; 2] = [Kind::Probe, Kind::Check];

/// One rank's part of its server's window for retries.
#[derive(Clone)]
pub struct RetryWindow(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// How many each kind has.
    places: f32,
    kinds: [Places; 3],
    /// Over all the rank's flows.
    round_trip: RecentRoundTrip,
    /// The most that this has lately been, since a job's queues come back with every step. A probe that finds a loss
    /// lowers it to its own round trip.
    peak: RecentRoundTrip,
    /// When the first retry since the last answer was sent.
    unanswered_since: Option<Time>,
    /// The most that a silence or an earlier peak counts for, so that a small job soon resumes after an outage.
    longest_guess: Duration,
    /// For each endpoint and queued kind, the turn of the first flow that awaits a place.
    turns: Vec<[Time; 2]>,
}

/// Those of one kind.
#[derive(Default)]
struct Places {
    /// How many were taken at `counted_at`.
    taken: f32,
    counted_at: Time,
    /// How many flows want them.
    flows: u32,
}

impl RetryWindow {
    /// For one of so many `neighbours` that share a server, in a job of so many `ranks`.
    pub fn new(neighbours: u32, ranks: u32) -> Self {
        let places = (PLACES / neighbours.max(1) as f32).clamp(RANKS_PLACES[0], RANKS_PLACES[1]);
        let state = State { places, longest_guess: longest_wait(ranks), ..State::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Only one thread uses a window, so this never waits.
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// The round trips for which a retry that is of no use keeps its place, if so many `flows` want one.
    fn measured(&self, now: Time, flows: u32) -> Duration {
        flows.clamp(1, ROUND_TRIPS) * self.round_trip.get(now).max(self.peak.get(now))
    }

    /// What stands in for those while nothing is answered.
    fn presumed(&self, now: Time) -> Duration {
        let silence = self.unanswered_since.map_or(Duration::ZERO, |it| now - it);
        let late = self.kinds[Kind::Probe as usize].flows.clamp(1, MANY_FLOWS);
        (ROUND_TRIPS * silence * late / MANY_FLOWS).min(self.longest_guess)
    }

    /// The time in which all places of a `kind` become free.
    fn period(&self, kind: Kind) -> Duration {
        let at = self.kinds[kind as usize].counted_at;
        let flows = self.kinds[Kind::Probe as usize].flows
            + if kind == Kind::Check { self.kinds[kind as usize].flows } else { 0 };
        LEAST_RETRY_TIME.max(self.presumed(at)).max(self.measured(at, flows))
    }

    /// When so many `places` of a `kind` will be free.
    fn opens_at(&self, kind: Kind, places: f32) -> Time {
        let Places { taken, counted_at, .. } = self.kinds[kind as usize];
        match taken + places - self.places {
            ..=0.0 => Time::ZERO,
            lack => counted_at + self.period(kind).mul_f32(lack / self.places),
        }
    }

    fn take(&mut self, now: Time, kind: Kind) {
        let (period, own) = (self.period(kind), &mut self.kinds[kind as usize]);
        let freed = self.places * (now - own.counted_at).div_duration_f32(period);
        (own.taken, own.counted_at) = ((own.taken - freed).max(0.0) + 1.0, now.max(own.counted_at));
        self.unanswered_since.get_or_insert(now);
    }
}

/// One endpoint's use of a [`RetryWindow`].
pub(crate) struct Retries {
    /// `None` on an emulated NIC, whose retries cost a peer only their time on its link.
    window: Option<RetryWindow>,
    index: usize,
    /// For each queued kind, the turn of its first flow that awaits a place, or `NEVER`.
    turns: [Time; 2],
}

impl Retries {
    pub fn new(window: Option<RetryWindow>) -> Self {
        let turns = [Time::NEVER; 2];
        let index = window.as_ref().map_or(0, |it| {
            let all = &mut it.lock().turns;
            all.push(turns);
            all.len() - 1
        });
        Self { window, index, turns }
    }

    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> Option<T> {
        self.window.as_ref().map(|it| act(&mut it.lock()))
    }

    /// Takes the round trip of any answer.
    pub fn sample(&self, now: Time, sample: Duration) {
        self.with(|state| {
            state.round_trip.sample(now, sample);
            state.peak.raise(now, state.round_trip.get(now).min(state.longest_guess));
            state.unanswered_since = None;
        });
    }

    /// The longest that a retry would now keep its place.
    pub fn retry_time(&self, now: Time) -> Duration {
        self.with(|it| it.measured(now, ROUND_TRIPS).max(it.presumed(now))).unwrap_or_default()
    }

    /// Learns what `kind` a flow wants, if any, and updates what has been `counted` for it.
    pub fn count(&self, counted: &mut Option<Kind>, kind: Option<Kind>) {
        if *counted != kind {
            self.with(|state| {
                counted.iter().for_each(|&it| state.kinds[it as usize].flows -= 1);
                kind.iter().for_each(|&it| state.kinds[it as usize].flows += 1);
            });
            *counted = kind;
        }
    }

    /// Learns the turns of the first flows that await places.
    pub fn set_turns(&mut self, turns: [Time; 2]) {
        if std::mem::replace(&mut self.turns, turns) != turns {
            self.with(|it| it.turns[self.index] = turns);
        }
    }

    /// When the first that awaits a place of this `kind` can have one. It leaves one for an earlier turn on another
    /// NIC, but does not wait for that NIC, which may be unable to send.
    pub fn opens_at(&self, kind: Kind) -> Time {
        let turn = self.turns[kind as usize];
        if turn == Time::NEVER {
            return Time::NEVER;
        }
        let is_first = |state: &State| state.turns.iter().all(|it| turn <= it[kind as usize]);
        let opens_at = |it: &mut State| it.opens_at(kind, if is_first(it) { 1.0 } else { 2.0 });
        self.with(opens_at).unwrap_or(Time::ZERO)
    }

    pub fn take(&self, now: Time, kind: Kind) {
        self.with(|it| it.take(now, kind));
    }

    /// Takes a place for a second copy of a message, if it can. One that `is_trial` leaves half of them free.
    pub fn take_for_copy(&self, now: Time, is_trial: bool) -> bool {
        let take = |it: &mut State| {
            let kept = if is_trial { it.places / 2.0 } else { 0.0 };
            (it.opens_at(Kind::Copy, 1.0 + kept) <= now).then(|| it.take(now, Kind::Copy))
        };
        self.with(take).is_none_or(|taken| taken.is_some())
    }

    /// Frees the place of a retry that has proved useful.
    pub fn give_back(&self, kind: Kind) {
        self.with(|state| {
            let taken = &mut state.kinds[kind as usize].taken;
            *taken = (*taken - 1.0).max(0.0);
        });
    }

    /// Learns that a flow's retry of this `kind` was answered before anything earlier, after this `round_trip`.
    pub fn handle_first_answer(&self, now: Time, kind: Kind, round_trip: Duration) {
        // A check is always its flow's first frame, so only a quick answer shows that it met no queue.
        if kind == Kind::Probe || round_trip <= LEAST_RETRY_TIME {
            self.give_back(kind);
        }
        if kind == Kind::Probe {
            self.with(|it| it.peak.lower(now, round_trip));
        }
    }
}
