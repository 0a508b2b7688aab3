//! How long the flows of one NIC wait between probes, beyond their own timeouts.
//!
//! A kernel pays for each probe, and a peer that has fallen behind never catches up if its silence
//! draws more of them. So behind a kernel every wait grows with the silence and with the round trips
//! of the whole NIC, and a probe that is due still needs a place in the window for
//! [retries](crate::retries). An emulated NIC's probes cost a peer only their time on its link, and
//! get none of this.

use std::hash::BuildHasher;
use std::time::Duration;

use graywire_wire::{Rank, Time};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::TransportConfig;
use crate::rtt::MAX_BACKOFF;

/// At first each wait is this many times the silence so far.
const GROWTH: u32 = 3;
/// Later a flow waits for this part of its silence, so a partition costs at most that much more.
const PART_OF_SILENCE: u32 = 4;
/// What each rank of the job adds to the limits of those two. As with RTCP's interval (RFC 3550),
/// that bounds what all ranks send, and a small job still resumes at once.
const WAIT_FOR_EACH_RANK: [Duration; 2] = [Duration::from_micros(250), Duration::from_millis(4)];
/// The first limit is never more than this, so that a brief outage costs little.
const MOST_EARLY_WAIT: Duration = Duration::from_millis(100);
/// The first wait of a path's check. Checks go by many paths at once, so none needs quick repair.
const FIRST_CHECK_WAIT: Duration = Duration::from_millis(25);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// Round trips that nothing has confirmed since count for half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// The longest that a silence makes a flow wait, in a job of so many `ranks`.
pub(crate) fn longest_wait(ranks: u32) -> Duration {
    (WAIT_FOR_EACH_RANK[1] * ranks).min(LONGEST_WAIT)
}

/// How long the answers on many flows have lately taken.
#[derive(Default)]
pub(crate) struct RecentRoundTrip {
    smoothed: Duration,
    sampled_at: Time,
}

impl RecentRoundTrip {
    pub fn get(&self, now: Time) -> Duration {
        let halvings = (now - self.sampled_at).as_secs() / HALF_LIFE.as_secs();
        if halvings == 0 { self.smoothed } else { self.smoothed / (1 << halvings.min(31)) }
    }

    pub fn sample(&mut self, now: Time, sample: Duration) {
        let before = self.get(now);
        // One peer's pause says little of the others.
        let sample = sample.min(4 * before.max(MAX_BACKOFF));
        *self = Self { smoothed: (3 * before + sample) / 4, sampled_at: now };
    }

    /// Makes it at most this long.
    pub fn lower(&mut self, now: Time, round_trip: Duration) {
        if round_trip < self.get(now) {
            *self = Self { smoothed: round_trip, sampled_at: now };
        }
    }

    /// Makes it at least this long.
    pub fn raise(&mut self, now: Time, round_trip: Duration) {
        if round_trip >= self.get(now) {
            *self = Self { smoothed: round_trip, sampled_at: now };
        }
    }
}

pub(crate) struct Backoff {
    is_behind_kernel: bool,
    own: Rank,
    round_trip: RecentRoundTrip,
    /// How many ranks may be probing the same server.
    pub ranks: u32,
    /// The peers that some flow is slow to probe.
    silent_peers: FxHashSet<Rank>,
}

impl Backoff {
    pub fn new(config: &TransportConfig) -> Self {
        Self {
            is_behind_kernel: config.rate.is_none(),
            own: config.rank,
            round_trip: RecentRoundTrip::default(),
            ranks: 0,
            silent_peers: FxHashSet::default(),
        }
    }

    pub fn sample(&mut self, now: Time, sample: Duration) {
        self.round_trip.sample(now, sample);
    }

    /// How long answers have lately taken, on any flow.
    pub fn round_trip(&self, now: Time) -> Duration {
        if self.is_behind_kernel { self.round_trip.get(now) } else { Duration::ZERO }
    }

    /// The least wait of a flow whose latest round trip was this `sample`. Its own estimator all but
    /// ignores one so long, which may have been a pause. In a large job that is more often a queue.
    pub fn wait_after(&self, sample: Duration) -> Duration {
        match self.is_behind_kernel && sample > MAX_BACKOFF {
            true => (2 * sample).min(self.limits()[1]).min(LONGEST_WAIT),
            false => Duration::ZERO,
        }
    }

    /// The least wait of a flow that was idle, and whose own round trip may be out of date.
    pub fn first_wait(&self, now: Time, is_check: bool) -> Duration {
        let least = match is_check && self.is_behind_kernel {
            true => FIRST_CHECK_WAIT.max(self.limits()[0]),
            false => Duration::ZERO,
        };
        least.max(2 * self.round_trip(now))
    }

    /// The least wait after the next probe, for a flow that has had no answer to an earlier one.
    pub fn next_wait(
        &mut self,
        now: Time,
        peer: Rank,
        silence: Duration,
        is_check: bool,
    ) -> Duration {
        if !self.is_behind_kernel {
            return Duration::ZERO;
        }
        self.silent_peers.insert(peer);
        let [early, late] = self.limits();
        let limit =
            if is_check { GROWTH * late } else { early.max(late.min(silence / PART_OF_SILENCE)) };
        let wait = (GROWTH * silence).min(limit);
        let wait = wait.max(2 * self.round_trip(now)).min(LONGEST_WAIT);
        // Flows that fell silent together must not probe together.
        let chance = FxBuildHasher.hash_one((self.own, peer, now.0)) >> 56;
        wait * (384 + chance as u32) / 512
    }

    fn limits(&self) -> [Duration; 2] {
        let [early, late] = WAIT_FOR_EACH_RANK.map(|it| it * self.ranks);
        [early.min(MOST_EARLY_WAIT), late]
    }

    /// Learns that `peer` has been heard, and says whether that ends a silence.
    pub fn handle_heard(&mut self, peer: Rank) -> bool {
        !self.silent_peers.is_empty() && self.silent_peers.remove(&peer)
    }
}
