//! Says when a path has stalled, and when a message on one is overdue.

use std::time::Duration;

use graywire_wire::{Rank, Time};
use smallvec::SmallVec;

use super::{MOST_PATIENCE, NOISE, OVERDUE, Scheduler};
use crate::Striping;
use crate::board::PathReport;
use crate::health::{Health, Path};

/// While most rails are silent alike, a silence must last this many times as long to be a stall.
const ALIKE: u32 = 8;
const PATIENCE_HALF_LIFE: Duration = Duration::from_secs(10);

impl Scheduler {
    /// Looks at every path that is in use, and says whether a message on any may be overdue.
    /// `silent_since` asks the carrier of a path that this rank drives.
    pub fn review(
        &mut self,
        now: Time,
        silent_since: impl Fn(Path) -> Option<Time>,
        health: &Health,
    ) -> bool {
        self.board.publish_heartbeat(now);
        let (patience, mut has_trouble) = (self.patience(now), false);
        for path in SmallVec::<[Path; 64]>::from_iter(self.busy.iter().copied()) {
            let (state, relay) = (&self.states[&path], self.paths.map.rank_of(path.near));
            let (is_silent, is_stalled) = if relay == self.paths.rank {
                let silence = silent_since(path).map(|since| now - since);
                // A copy that outlasted a dead link took seconds, which says nothing of the next silence.
                let limit = patience.max(state.report.delivery_time.min(MOST_PATIENCE));
                let is_long = |silence| {
                    silence > limit
                        && (silence > ALIKE * limit || !self.baseline(path, health).are_most_silent)
                };
                (silence.is_some(), silence.is_some_and(is_long))
            } else {
                let seen_at = self.board.heartbeat_of(relay).max(state.progress_at);
                let has_stopped = now - seen_at > patience + NOISE * self.granularity;
                (false, has_stopped || self.owners_report(path).is_stalled)
            };
            has_trouble |= is_stalled || state.report.is_slow || now - state.empty_at > patience;
            if is_stalled && self.baseline(path, health).are_most_silent {
                self.states.entry(path).or_default().had_outage = true;
            }
            self.set_silence(path, is_silent, is_stalled);
        }
        has_trouble
    }

    /// Whether `path` owes an answer, and has delivered nothing for `limit`.
    pub fn is_stuck(&self, now: Time, path: Path, limit: Duration) -> bool {
        self.states.get(&path).is_some_and(|state| {
            let is_silent = state.report.is_silent || self.owners_report(path).is_silent;
            now - state.progress_at > limit && (is_silent || state.report.is_stalled)
        })
    }

    /// Whether a copy that was sent to `to` by `path` at `sent_at` should no longer be waited for.
    pub fn is_overdue(
        &self,
        now: Time,
        path: Path,
        to: Rank,
        sent_at: Time,
        health: &Health,
    ) -> bool {
        let Some(state) = self.states.get(&path) else { return false };
        if self.striping == Striping::Static {
            let is_home = self.homes().iter().any(|&nic| self.paths.home(nic, to) == path);
            let is_faulty = |end| health.loss_ppm(self.paths.map.nic_of(end)).is_some();
            return state.report.is_stalled
                && (!is_home || is_faulty(path.near) || is_faulty(path.far));
        }
        let (age, report) = (now - sent_at, self.report(path));
        let is_late = |time: Duration, factor: f32| {
            let usual = self.baseline(path, health).time;
            usual.is_some_and(|usual| time > usual.mul_f32(factor) + self.granularity)
        };
        // A path that is often late is given longer, unless it would seldom deliver even by then.
        let is_worth_waiting = || {
            age <= 2 * report.delivery_time + self.patience(now)
                && !is_late(report.delivery_time, 1.5 * OVERDUE)
        };
        report.is_stalled
            || state.share.is_backup() && is_late(age, 1.0)
            || age > self.patience(now)
                && is_late(age, if is_worth_waiting() { 1.5 * OVERDUE } else { OVERDUE })
                && !self.is_at_full_speed(now, path)
    }

    /// Whether any path is in use and answering.
    pub fn is_active(&self) -> bool {
        self.busy.iter().any(|path| !self.is_stalled(*path))
    }

    pub fn is_idle(&self) -> bool {
        self.busy.is_empty()
    }

    pub fn is_stalled(&self, path: Path) -> bool {
        self.states.get(&path).is_some_and(|state| state.report.is_stalled)
    }

    pub(super) fn set_silence(&mut self, path: Path, is_silent: bool, is_stalled: bool) {
        let Some(state) = self.states.get_mut(&path) else { return };
        let report = PathReport { is_silent, is_stalled, ..state.report };
        if std::mem::replace(&mut state.report, report) != report {
            self.publish(path, report);
        }
    }

    /// How long a silence must last to be a stall. It grows with each false alarm, as the reordering window of
    /// RACK does (RFC 8985, section 6.2), so that a machine whose processes often wait for a core sends few duplicates.
    pub(super) fn patience(&self, now: Time) -> Duration {
        let (patience, since) = self.patience;
        let halvings = (now - since).as_secs() / PATIENCE_HALF_LIFE.as_secs();
        (patience / (1 << halvings.min(31))).max(NOISE * self.granularity)
    }
}
