//! P2: one outcome for each collective, by the deadline, and no error without a cause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_engine::settling_margin;
use graywire_wire::{Rank, Time};

use crate::ledger::{Ledger, Part, last_call};
use crate::{CallId, Disturbance, Harm, History, Outcome, Violation};

/// The most that the transport waits between probes of a silent peer, unless its round trip is longer.
const LONGEST_BACKOFF: Duration = Duration::from_millis(100);

/// The margin that D15 of `audit/promises.md` allows. The library's own counts only where it is shorter,
/// so that no change to the library can make this judge excuse more.
fn margin(deadline: Duration) -> Duration {
    let usual = (deadline / 4).min(Duration::from_millis(250));
    let promised = usual.max((deadline / 25).min(Duration::from_secs(2)));
    promised.min(settling_margin(deadline))
}

/// A call must end by its deadline, and agreeing on a failure takes time. So the library gives up a
/// stated margin early, and a straggler that late is no longer inside the deadline.
fn patience(deadline: Duration) -> Duration {
    deadline - margin(deadline)
}

/// The same for a rank that has lately had to `wait` for a core, by limit 2 of `docs/internals/limits.md`.
/// A shortened deadline may have its own margin or keep the given one's, and the rank is held to
/// whichever leaves it more time.
fn starved_patience(deadline: Duration, wait: Duration) -> Duration {
    let twice = wait.saturating_mul(2);
    let before = |rest: Duration, margin: Duration| {
        rest.saturating_sub(margin + twice.saturating_sub(margin / 2)).max(rest / 2)
    };
    let rest = deadline - twice.min(deadline / 2).max(wait.min(patience(deadline)));
    let with_own_margin = before(rest, margin(rest));

    let is_long = (deadline / 2..=deadline - deadline / 4).contains(&wait);
    let longest = if is_long { wait } else { Duration::ZERO };
    let unused = margin(deadline) / 10;
    let rest = deadline - twice.saturating_sub(unused).min(deadline / 2).max(longest);
    with_own_margin.max(before(rest, margin(deadline.min(rest.saturating_mul(2)))))
}

pub(crate) fn check(history: &History, ledger: &Ledger<'_>, slack: Duration) -> Vec<Violation> {
    let court = CheckContext::new(history, ledger, slack);
    let mut violations = Vec::new();
    for entry in &ledger.strays {
        let what = format!("rank {} has an entry that is repeated or follows no call", entry.rank);
        violations.push(Violation { id: entry.act.id(), what });
    }
    let mut failed_attempt = None;
    for (&id, parts) in &ledger.collectives {
        let mut broke = |what| violations.push(Violation { id, what });
        for part in parts {
            let complaints = [court.lateness(part), court.bad_error(part)];
            for what in complaints.into_iter().flatten() {
                broke(format!("rank {} {what}", part.rank));
            }
        }
        let follows_failure = failed_attempt == Some((id.step, id.attempt));
        let ok = parts.iter().find(|part| part.is_ok());
        match (ok, parts.iter().find(|part| part.is_failed())) {
            (Some(ok), Some(failed)) => {
                broke(format!("OK on rank {} but failed on rank {}", ok.rank, failed.rank));
            }
            (Some(ok), None) if follows_failure => {
                broke(format!("OK on rank {} after an earlier collective failed", ok.rank));
            }
            (None, Some(failed)) if !follows_failure => {
                failed_attempt = Some((id.step, id.attempt));
                if !court.has_cause(id, parts) {
                    broke(format!(
                        "nothing that was done to the job explains {:?}",
                        failed.outcome()
                    ));
                }
            }
            _ => {}
        }
    }
    violations
}

/// What every judgement refers to.
struct CheckContext<'a> {
    history: &'a History,
    ledger: &'a Ledger<'a>,
    slack: Duration,
    /// The longest that an undisturbed collective took from its last call; `None` if there was none.
    usual: Option<Duration>,
}

impl<'a> CheckContext<'a> {
    fn new(history: &'a History, ledger: &'a Ledger<'a>, slack: Duration) -> Self {
        let undisturbed = ledger.collectives.values().filter_map(|parts| {
            let from = parts.iter().map(|part| part.called).max()?;
            let until = parts.iter().filter_map(Part::returned_at).max()?;
            let is_calm = !history
                .disturbances
                .iter()
                .any(|it| it.harm != Harm::StoreOut && it.overlaps(from, until));
            (is_calm && parts.iter().all(Part::is_ok)).then(|| until - from)
        });
        Self { history, ledger, slack, usual: undisturbed.max() }
    }

    fn during(&self, from: Time, until: Time) -> impl Iterator<Item = &'a Disturbance> {
        (self.history.disturbances.iter()).filter(move |it| it.overlaps(from, until))
    }

    fn lateness(&self, part: &Part<'_>) -> Option<String> {
        let mut due = part.called + part.deadline + self.slack;
        // A rank that is paused when its time is up must answer as soon as it runs again.
        while let Some(resumed) = (self.during(due - self.slack, due))
            .filter(|it| matches!(&it.harm, Harm::Paused(ranks) if ranks.contains(&part.rank)))
            .map(|it| it.until + self.slack)
            .find(|&resumed| resumed > due)
        {
            due = resumed;
        }
        let was_killed = (self.during(part.called, due))
            .any(|it| matches!(&it.harm, Harm::Killed(ranks) if ranks.contains(&part.rank)));
        match part.returned {
            Some((at, _)) if at > due => Some(format!(
                "returned after {:?}, with a deadline of {:?}",
                at - part.called,
                part.deadline
            )),
            None if due < self.history.ended && !was_killed => Some("never returned".into()),
            _ => None,
        }
    }

    fn bad_error(&self, part: &Part<'_>) -> Option<String> {
        let (at, outcome) = part.returned?;
        let began = self.ledger.attempt_began(part.problem.id);
        match outcome {
            Outcome::Ok => None,
            Outcome::Other(error) => Some(format!("returned {error:?}")),
            Outcome::Failed { step, .. } | Outcome::Fenced { step }
                if *step != part.problem.id.step =>
            {
                Some(format!("named step {step} in its error"))
            }
            _ if part.intact == Some(false) => {
                Some("had its input changed by a call that gave an error".into())
            }
            Outcome::Fenced { .. }
                if !self.was_isolated(part.rank, began, at)
                    && !self.lost_most_deciders(began, at) =>
            {
                Some("was fenced, though neither it nor the store was paused or cut off".into())
            }
            _ => None,
        }
    }

    fn was_isolated(&self, rank: Rank, from: Time, until: Time) -> bool {
        self.during(from - self.slack, until).any(|it| match &it.harm {
            Harm::Paused(ranks) | Harm::CutOff(ranks) => ranks.contains(&rank),
            Harm::StoreOut => true,
            Harm::Killed(_) | Harm::Network | Harm::Mismatch => false,
        })
    }

    /// Whether most of those who decide were lost, who may take an outcome with them.
    fn lost_most_deciders(&self, from: Time, until: Time) -> bool {
        let lost = self.during(from - self.slack, until).flat_map(|it| match &it.harm {
            Harm::Killed(ranks) | Harm::Paused(ranks) | Harm::CutOff(ranks) => &ranks[..],
            Harm::StoreOut | Harm::Network | Harm::Mismatch => &[],
        });
        let deciders = &self.history.deciders;
        2 * BTreeSet::from_iter(lost.filter(|rank| deciders.contains(rank))).len() > deciders.len()
    }

    /// Whether anything explains the first failed collective of an attempt.
    ///
    /// Trouble in one collective may be settled only after that has committed, and then the next
    /// one fails. So everything counts that has happened since all ranks last began an attempt.
    fn has_cause(&self, id: CallId, parts: &[Part<'_>]) -> bool {
        let attempts = self.ledger.attempts_since_all_called(id);
        let before = attempts.last().copied();
        let earlier = attempts.iter().flat_map(|&last| self.ledger.through(last));
        let mut recent = earlier.clone().chain(self.ledger.through(id));
        let whole = before.filter(|&last| self.ledger.was_begun_by_all(last));
        let from = whole.map_or(Time::ZERO, |last| self.ledger.attempt_began(last));
        let failures = parts.iter().filter(|part| part.is_failed());
        let until = failures.filter_map(Part::returned_at).min().unwrap_or(from);
        let errors =
            earlier.flatten().filter(|part| part.is_failed()).filter_map(Part::returned_at);
        let was_broken_up = recent.clone().flatten().any(Part::is_fenced)
            || self.during(from, until).any(|it| match &it.harm {
                Harm::Killed(ranks) => {
                    errors.clone().all(|at| at < it.from) || !self.was_replaced(ranks, it.until, id)
                }
                harm => *harm == Harm::Mismatch,
            });
        // Joining and catching up are calls too, though histories leave them out.
        let deadline = parts[0].deadline;
        let joining_from = match before {
            Some(_) => errors.min(),
            // No history says when the first join began, but it cannot have outlasted its deadline.
            None => (self.during(from, until).map(|it| it.from).min())
                .map(|at| at.max(until - deadline - self.slack)),
        };
        was_broken_up
            || joining_from.is_some_and(|at| self.join_timed_out(at, until, patience(deadline)))
            || recent.any(|earlier| self.timed_out(earlier, parts, until))
    }

    /// Whether the job had recovered from the loss of `ranks`, which `restarted`, when it began `id`'s attempt. A
    /// replacement takes part in one only once it has joined the others.
    fn was_replaced(&self, ranks: &[Rank], restarted: Time, id: CallId) -> bool {
        let callers = self.ledger.through(id).take(1).flatten();
        let has_called =
            |&rank: &Rank| callers.clone().any(|it| it.rank == rank && it.called >= restarted);
        ranks.iter().all(has_called)
    }

    /// Whether a join that waited `from` `until` had run out of `patience`, and with reason.
    fn join_timed_out(&self, from: Time, until: Time, patience: Duration) -> bool {
        let mut pauses = Vec::new();
        let mut was_hindered = false;
        for disturbance in self.during(from, until) {
            match disturbance.harm {
                Harm::Network | Harm::CutOff(_) | Harm::StoreOut => was_hindered = true,
                Harm::Paused(_) => pauses.push((disturbance.from, disturbance.until)),
                Harm::Killed(_) | Harm::Mismatch => {}
            }
        }
        let work = 2 * self.usual.unwrap_or_default();
        let was_stalled =
            !pauses.is_empty() && covered(pauses, from, until) + work + self.slack >= patience;
        until - from + self.slack >= patience && (was_hindered || was_stalled)
    }

    /// Whether a rank had waited out its patience by `until`, and with reason. Its part in the collective that `failed`
    /// says how starved it was.
    fn timed_out(&self, parts: &[Part<'_>], failed: &[Part<'_>], until: Time) -> bool {
        let waits = failed.iter().filter_map(|it| Some((it.rank, it.wait_for_core?)));
        let waits = BTreeMap::from_iter(waits);
        let gave_up = parts.iter().filter_map(|part| {
            let wait = waits.get(&part.rank).copied().unwrap_or_default();
            let patience = starved_patience(parts[0].deadline, wait);
            let waited = part.returned_at().unwrap_or(until).min(until) - part.called;
            (waited + self.slack >= patience).then_some((patience, part.called))
        });
        // Of those that are equally patient, the first to call gives up first.
        let mut firsts = Vec::from_iter(gave_up);
        firsts.sort_unstable();
        firsts.dedup_by_key(|it| it.0);
        firsts.into_iter().any(|(patience, called)| self.was_held_up(parts, called, patience))
    }

    /// Whether the network was at fault, or stragglers and pauses left too little of `patience`.
    fn was_held_up(&self, parts: &[Part<'_>], from: Time, patience: Duration) -> bool {
        let until = from + patience;
        let mut stalls = vec![(from, last_call(parts).unwrap_or(until))];
        for disturbance in self.during(from, until) {
            match disturbance.harm {
                Harm::Network | Harm::CutOff(_) => return true,
                Harm::Paused(_) => stalls.push((disturbance.from, disturbance.until)),
                Harm::Killed(_) | Harm::StoreOut | Harm::Mismatch => {}
            }
        }
        // A sender that has backed off through a cut may wait half as long again before it next tries.
        let cuts = self.during(Time::ZERO, from).filter(|it| matches!(it.harm, Harm::CutOff(_)));
        let backoff = |it: &Disturbance| ((it.until - it.from) / 2).min(LONGEST_BACKOFF);
        stalls.extend(cuts.map(|it| (it.until, it.until + backoff(it))));
        let stalled = covered(stalls, from, until);
        // Work that is interrupted may have to be done twice.
        self.usual.is_none_or(|usual| stalled + 2 * usual + self.slack >= patience)
    }
}

/// How much of the time `from` `until` lies in any of `spans`.
fn covered(mut spans: Vec<(Time, Time)>, from: Time, until: Time) -> Duration {
    spans.sort_unstable();
    let (mut total, mut reached) = (Duration::ZERO, from);
    for (start, end) in spans {
        total += end.min(until) - start.max(reached);
        reached = reached.max(end);
    }
    total
}
