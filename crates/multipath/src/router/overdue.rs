//! Sends overdue messages again by another path, with exponential backoff, and drops copies that have piled up.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::Time;
use smallvec::SmallVec;

use super::{Outstanding, Router};
use crate::Carrier;
use crate::health::{Health, Path};

/// A path that still holds copies of messages this long after their sending is measured well enough by one.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// Silence on so many rails is the peer's, or calls for a search. A third server's check has one.
const MOST_SILENT_COPIES: usize = 2;
/// The longest time between two reviews, in granularities.
const SLOWEST_REVIEW: u32 = 16;

impl<C: Carrier> Router<C> {
    /// How soon to review paths that are answering. No copy is sent within two round trips, so to look
    /// more often would only take time from a busy machine. A relay's reviews are also its heartbeat.
    pub(super) fn review_interval(&self, now: Time, is_relaying: impl Fn() -> bool) -> Duration {
        let interval = self.round_trip(now).min(self.granularity * SLOWEST_REVIEW);
        if interval <= self.granularity || is_relaying() { self.granularity } else { interval }
    }

    pub(super) fn review(&mut self, now: Time, health: &Health) {
        let (own, carriers) = (self.map.endpoints_of(self.rank), &self.carriers);
        let silent_since = |path: Path| {
            carriers[own.iter().position(|&it| it == path.near)?].silent_since(path.far)
        };
        let has_trouble = self.scheduler.review(now, silent_since, health);
        // A carrier wakes its rank for each probe of a stalled path, and that is often enough.
        let is_relaying = || self.transfers.values().any(|it| it.client != self.rank);
        let interval = match self.scheduler.is_active() {
            true => self.review_interval(now, is_relaying),
            false => self.granularity * SLOWEST_REVIEW,
        };
        self.review_at = now + interval;
        if !has_trouble && !self.scheduler.is_idle() && self.searches.is_empty() {
            return;
        }
        let round_trip = self.round_trip(now);
        let is_overdue = |entry: &Outstanding| {
            let to = entry.message.id.to;
            // The wait doubles with each copy, in case it is the peer that has stopped.
            let backoff = self.granularity * ((1 << entry.copies.len().clamp(1, 12)) - 2);
            let backoff = backoff.max(self.copy_interval(&entry.message, entry.copies.len()));
            let silent =
                entry.copies.iter().filter(|it| self.scheduler.is_stuck(now, it.0, Duration::ZERO));
            let most_silent = if entry.message.is_check() { 1 } else { MOST_SILENT_COPIES };
            entry.may_be_sent_again(now)
                && silent.count() < most_silent
                && !entry.copies.is_empty()
                && !self
                    .search_for(&entry.message)
                    .is_some_and(|it| self.searches[&it].is_outage(now))
                && entry
                    .copies
                    .last()
                    .is_none_or(|&(_, sent_at)| now - sent_at >= backoff.max(2 * round_trip))
                && entry
                    .copies
                    .iter()
                    .all(|&(path, at)| self.scheduler.is_overdue(now, path, to, at, health))
        };
        for id in self.sorted(is_overdue) {
            let entry = &self.outstanding[&id];
            let tried: SmallVec<[_; 4]> = entry.copies.iter().map(|it| it.0).collect();
            let path = self.scheduler.another(&entry.message, &tried, health);
            if let Some(path) = path.and_then(|_| self.steer(now, id, path, health)) {
                self.offer_copy(now, id, path, false);
            }
        }
        self.drop_stale_copies(now);
        self.search(now, health);
    }

    /// Leaves each path only the oldest of its stale copies of delivered messages.
    fn drop_stale_copies(&mut self, now: Time) {
        let mut measured = BTreeSet::new();
        for id in self.sorted(|entry| entry.is_delivered && now - entry.since > STALE_AFTER) {
            let paths = self.outstanding[&id].copies.iter().map(|it| it.0);
            let spare: SmallVec<[_; 2]> = paths.filter(|&path| !measured.insert(path)).collect();
            self.withdraw(id, |path| spare.contains(&path));
        }
    }
}
