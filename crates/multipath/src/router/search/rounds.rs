//! Sends a search's checks: a round at a time, or while it waits for its turn, only by the path that
//! another search has found.

use std::time::Duration;

use bytes::Bytes;
use graywire_wire::{Rank, Time};

use super::turns::Turn;
use super::{LONGEST_ROUND, MOST_PADDING_BYTES, Search, SearchId, is_new};
use crate::health::{Health, Path};
use crate::message::{CHECK_HEADER, MessageId, Routed};
use crate::paths::{Tier, in_turn};
use crate::router::{Outstanding, RECEIPT_TIMEOUT, Router};
use crate::{Carrier, Class};

/// A search ends when its peer has been sent nothing for this long.
const UNUSED_FOR: Duration = Duration::from_secs(10);
/// These bytes decode as no control message. They are not all ones, which a capture could not tell from small negative integers.
static PADDING: [u8; MOST_PADDING_BYTES] = [0x7f; MOST_PADDING_BYTES];
/// From this [slowdown](Router::slowdown) on, a first round checks only a sample of its paths. So
/// many servers may be sending to one that their checks alone would keep it silent.
const SAMPLING_SLOWDOWN: u32 = 2;

impl<C: Carrier> Router<C> {
    /// Begins the rounds that are due.
    pub(super) fn begin_rounds(&mut self, now: Time, health: &Health) {
        let due_at = |to, it: &Search| match it.is_crowded && !self.is_straggler(to) {
            true => it.next_round_at.max(it.next_turn_at),
            false => it.next_round_at,
        };
        let due = self.searches.iter().map(|(&id, it)| (due_at(id.0, it), id));
        let mut due = Vec::from_iter(due.filter(|&(at, _)| at <= now));
        due.sort_unstable();
        for (_, id) in due {
            if self.is_needless(id, health) {
                self.drop_checks(id);
                self.searches.remove(&id);
                continue;
            }
            let turn = self.needs_turn(now, id, health).then(|| self.next_turn(now, id.0));
            match turn {
                Some(turn) if turn.due_at > now => self.await_turn(now, id, turn, health),
                _ => self.begin_round(now, id, turn, health),
            }
        }
    }

    /// Whether it has had no round, and its messages were only late. It begins again if one is stuck.
    fn is_needless(&self, id: SearchId, health: &Health) -> bool {
        let (search, paths) = (&self.searches[&id], &self.scheduler.paths);
        let is_rail = |&path: &Path| paths.tier_of(path, id.0, health) == Tier::Rail;
        search.round == 0
            && !search.is_wanting
            && search.doubted.is_none()
            && search.answered_at.keys().all(is_rail)
    }

    /// Whether its next round is to look beyond the trusted paths.
    fn needs_turn(&self, now: Time, id: SearchId, health: &Health) -> bool {
        let (search, paths) = (&self.searches[&id], &self.scheduler.paths);
        let is_clean = |&path: &Path| paths.tier_of(path, id.0, health) < Tier::Excluded;
        // It has only borrowed a path, and the trusted ones have had their time to answer.
        let has_few = !search.has_had_turn && search.round >= 2;
        now - search.used_at <= UNUSED_FOR
            && (search.is_wanting || has_few || !search.answered_at.keys().any(is_clean))
    }

    /// Meanwhile checks the path that another search has found.
    fn await_turn(&mut self, now: Time, id: SearchId, turn: Turn, health: &Health) {
        let found = self.shared_answer(now, id.0).filter(|it| is_new(now, it.0, self.stuck_after));
        let Some(mut search) = self.searches.remove(&id) else { return };
        let (paths, is_wanting) = (&self.scheduler.paths, std::mem::take(&mut search.is_wanting));
        // Its messages were only late.
        let is_needless = !is_wanting && search.answered_at.is_empty() && search.doubted.is_none();
        // Other searches' checks have taken the place of these.
        let is_replaced = turn.unanswered as usize > search.round
            && now - search.next_round_at > 4 * RECEIPT_TIMEOUT;
        let found = found.filter(|&(at, path)| {
            // A link that is out of service answers sooner than a third server can.
            let is_best = now >= at + self.stuck_after / 2
                || paths.tier_of(path, id.0, health) < Tier::Excluded;
            is_best && health.is_attended(path) && (search.may_forward || paths.reaches(path, id.0))
        });
        let found = found.map(|it| it.1).filter(|_| is_wanting || !search.answered_at.is_empty());
        if is_needless || is_replaced {
            std::mem::take(&mut search.checks).into_values().for_each(|check| self.give_up(check));
        }
        if let Some(path) = found
            .filter(|it| !search.answered_at.contains_key(it) && !search.checks.contains_key(it))
        {
            self.check(now, id.0, &mut search, path);
        }
        // Most rounds are answered at once.
        let is_young = now - search.began_at < self.stuck_after;
        let soon = now + self.review_interval(now, || false);
        self.review_at = self.review_at.min(if is_young { soon } else { turn.due_at });
        if !is_needless {
            self.searches.insert(id, search);
        }
    }

    /// A round with no `turn` checks only the trusted paths.
    fn begin_round(&mut self, now: Time, search_id: SearchId, turn: Option<Turn>, health: &Health) {
        let Some(mut search) = self.searches.remove(&search_id) else { return };
        let (to, _) = search_id;
        if let Some(turn) = turn {
            search.round = search.round.max(turn.unanswered as usize);
            self.take_turn(now, to, turn);
        }
        let (paths, is_wanting) = (&self.scheduler.paths, std::mem::take(&mut search.is_wanting));
        let has_answered = |path: &Path| search.answered_at.contains_key(path);
        let mut wanted = paths.trusted(to, health);
        search.had_trusted = !wanted.is_empty();
        let is_over = now - search.used_at > UNUSED_FOR
            || !is_wanting && !wanted.is_empty() && wanted.iter().all(has_answered);
        wanted = in_turn(wanted, search.round);
        if turn.is_some() {
            let is_straggler = self.is_straggler(to);
            if is_straggler {
                wanted.extend(paths.more_thirds(to, search.round, health));
            }
            // A straggler may only be slow, and several ranks search for it at once.
            if !(is_straggler && search.is_crowded && search.round > 0) {
                wanted.extend(paths.candidates(to, search.round, health));
            }
        }
        if turn.is_some() && !search.has_had_turn && self.slowdown(to) >= SAMPLING_SLOWDOWN {
            wanted = paths.sample(wanted, to, health);
        }
        let is_allowed = |&path: &Path| search.may_forward || paths.reaches(path, to);
        wanted.retain(|path| !is_over && !has_answered(path) && is_allowed(path));
        // One that a forwarder has costs nothing here, and its receipt may take longer than a round.
        let is_forwarded = |id: &MessageId| {
            self.outstanding
                .get(id)
                .is_some_and(|it| it.copies.is_empty() && it.forwarded.is_some())
        };
        let is_kept =
            |path: &Path, id: &MessageId| wanted.contains(path) || !is_over && is_forwarded(id);
        for (_, check) in
            Vec::from_iter(search.checks.extract_if(.., |path, id| !is_kept(path, id)))
        {
            self.give_up(check);
        }
        wanted.into_iter().for_each(|path| self.check(now, to, &mut search, path));
        if !is_over {
            let first = match self.scheduler.paths.trusted(to, health).is_empty() {
                true => self.stuck_after,
                false => self.first_round(),
            };
            search.round += 1;
            search.has_had_turn |= turn.is_some();
            let length = (now - search.began_at).clamp(first, LONGEST_ROUND * first);
            let length = length.max(self.answer_time(now));
            (search.next_round_at, search.next_turn_at) =
                (now + length, now + self.crowded_round());
            self.searches.insert(search_id, search);
        }
    }

    /// Sends a check by `path`, unless one is on its way.
    fn check(&mut self, now: Time, to: Rank, search: &mut Search, path: Path) {
        let id = *search.checks.entry(path).or_insert_with(|| self.next_id(to));
        let check = self.outstanding.entry(id).or_insert_with(|| {
            let (header, body) =
                (CHECK_HEADER, Bytes::from_static(&PADDING[..search.padding_bytes]));
            let is_crowded = search.is_crowded;
            let message =
                Routed { id, is_urgent: true, is_control: true, is_crowded, header, body };
            Outstanding::new(now, message, Class::Probe)
        });
        // A carrier repeats a check by itself, but a forwarder that has taken it may give it up.
        if check.copies.is_empty() {
            self.add_copy(now, id, path);
        }
    }
}
