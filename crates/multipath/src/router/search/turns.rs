//! Makes one search of all that a server's ranks would make for the ranks of another server.
//!
//! A round of checks toward that server takes a *turn*, which its rank publishes on the board. The
//! next turn goes to whichever search comes first once it is due. The best path that has answered is
//! published too, and the searches that are waiting check only that one. So a cut is left after one
//! round and one more round trip, and a server that is silent or behind is sent one round at a time.
//!
//! While it is silent, turns also slow with the size of the job, as RTCP's reports do (RFC 3550,
//! section 6.2), so that what all servers together send it is bounded.

use std::hash::BuildHasher;
use std::time::Duration;

use graywire_topology::NicId;
use graywire_wire::{Rank, Time};
use rustc_hash::FxBuildHasher;

use super::{LONGEST_ROUND, STUCK_ROUND_TRIPS, is_new};
use crate::Carrier;
use crate::board::Topic;
use crate::health::{Health, Path};
use crate::router::Router;

/// Each this many of the job's NICs add one small job's wait to the wait for a turn.
const FEW_NICS: u32 = 16;
/// No more NICs than about this many send to any one server.
const MOST_NICS: u32 = 256;
/// Searches for a lost server all begin together. Each this many of the job's servers add a
/// quarter of a turn to the time over which their later rounds are spread, up to [`MOST_SPREAD`].
const SERVERS_A_SPREAD: u32 = 64;
const MOST_SPREAD: u32 = 8;

/// The next turn to search for a server.
#[derive(Clone, Copy, Default)]
pub(super) struct Turn {
    pub due_at: Time,
    /// How many turns in a row have had no answer.
    pub unanswered: u32,
}

impl<C: Carrier> Router<C> {
    pub(super) fn next_turn(&self, now: Time, to: Rank) -> Turn {
        let Some((at, mut unanswered)) = self.latest(now, Topic::Turn, to) else {
            return Turn::default();
        };
        let heard_at = self.heard_at.get(&self.scheduler.paths.server_of(to)).copied();
        let answered_at = self.latest(now, Topic::Answer, to).map(|it| it.0);
        let length = match heard_at.max(answered_at) >= Some(at) {
            true => {
                unanswered = 0;
                let took = answered_at
                    .map_or(Duration::ZERO, |it| it - at)
                    .min(self.stuck_after * self.slowdown(to));
                self.stuck_after.max(STUCK_ROUND_TRIPS * took.max(self.round_trip(now)))
            }
            false => {
                let doubled = LONGEST_ROUND.min(1 << (unanswered.clamp(2, 8) - 2));
                self.stuck_after * doubled * self.slowdown(to)
            }
        };
        let more = (self.map.nics().servers() / SERVERS_A_SPREAD).min(MOST_SPREAD);
        let spread = if unanswered > 0 { 1 + more } else { 1 };
        let due_at = |chance: u32| at + length * (768 + spread * chance) / 1024;
        if now > due_at(256) + LONGEST_ROUND * self.stuck_after {
            return Turn::default();
        }
        // Chance picks among the ranks, so that none waits for good behind another.
        let chance = FxBuildHasher.hash_one((self.rank, at.0)) >> 56;
        Turn { due_at: due_at(chance as u32), unanswered }
    }

    pub(super) fn take_turn(&mut self, now: Time, to: Rank, turn: Turn) {
        self.publish(now, Topic::Turn, to, (turn.unanswered + 1).min(u16::MAX.into()));
    }

    /// Tells the other searches for `to`'s server of a path that has answered, unless one as good has
    /// since the latest turn.
    pub(super) fn share_answer(&mut self, now: Time, to: Rank, path: Path, health: &Health) {
        let turn_at = self.latest(now, Topic::Turn, to).map(|it| it.0);
        let tier = |path| self.scheduler.paths.tier_of(path, to, health);
        let stands = |(at, known)| {
            Some(at) >= turn_at && is_new(now, at, self.stuck_after) && tier(known) <= tier(path)
        };
        if self.shared_answer(now, to).is_some_and(stands) {
            return;
        }
        let [near, far] = [path.near, path.far].map(|it| self.map.nic_of(it));
        self.publish(now, Topic::Answer, to, (self.map.nics().place_of(near) as u32) << 16 | far);
    }

    /// The latest path that has answered any search for `to`'s server, and when.
    pub(super) fn shared_answer(&self, now: Time, to: Rank) -> Option<(Time, Path)> {
        let (paths, nics) = (&self.scheduler.paths, self.map.nics());
        let (at, value) = self.latest(now, Topic::Answer, to)?;
        let near = *nics.members_of(paths.server_of(self.rank)).get(value as usize >> 16)?;
        let far = Some(NicId::from(value as u16)).filter(|&it| it < nics.size())?;
        Some((at, paths.between(near, far, to)))
    }

    /// How many times as long as a small job this one waits. Few ranks search for a straggler.
    pub(super) fn slowdown(&self, to: Rank) -> u32 {
        let searchers = if self.is_straggler(to) { 0 } else { self.map.nics().size() };
        (searchers.min(MOST_NICS) / FEW_NICS).max(1)
    }

    fn publish(&mut self, now: Time, topic: Topic, to: Rank, value: u32) {
        let server = self.scheduler.paths.server_of(to);
        self.published.insert((topic, server), (now, value));
        self.board.publish_on(now, topic, server, value);
    }

    /// The board may have lost this rank's own word, since far servers share its place.
    fn latest(&self, now: Time, topic: Topic, to: Rank) -> Option<(Time, u32)> {
        let [own, server] = [self.rank, to].map(|it| self.scheduler.paths.server_of(it));
        let siblings = self.map.ranks().members_of(own).iter().filter(|&&it| it != self.rank);
        let theirs = siblings.filter_map(|&it| self.board.word_on(now, it, topic, server));
        theirs.chain(self.published.get(&(topic, server)).copied()).max()
    }
}

#[cfg(test)]
mod tests;
