//! P2: one outcome for each collective, by the deadline, and no error without a cause.

use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::ledger::{Ledger, Part};
use crate::{Act, CallId, Disturbance, Harm, History, Outcome, Violation};

/// A call must end by its deadline, and agreeing on a failure takes time. So the library may give
/// up this share of the deadline early, and a straggler that late is no longer inside it.
const SETTLING_SHARE: f64 = 0.25;

pub(crate) fn check(history: &History, ledger: &Ledger<'_>, slack: Duration) -> Vec<Violation> {
    let court = Court::new(history, ledger, slack);
    let mut violations = Vec::new();
    for entry in &ledger.strays {
        let (Act::Called {
            problem: crate::Problem { id, .. },
            ..
        }
        | Act::Returned { id, .. }
        | Act::Inspected { id, .. }
        | Act::Compared { id, .. }) = entry.act;
        let what = format!(
            "rank {} has an entry that is repeated or follows no call",
            entry.rank
        );
        violations.push(Violation { id, what });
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
                broke(format!(
                    "OK on rank {} but failed on rank {}",
                    ok.rank, failed.rank
                ));
            }
            (Some(ok), None) if follows_failure => {
                broke(format!(
                    "OK on rank {} after an earlier collective failed",
                    ok.rank
                ));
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
struct Court<'a> {
    history: &'a History,
    ledger: &'a Ledger<'a>,
    slack: Duration,
    /// The longest that an undisturbed collective took from its last call; `None` if there was none.
    usual: Option<Duration>,
}

impl<'a> Court<'a> {
    fn new(history: &'a History, ledger: &'a Ledger<'a>, slack: Duration) -> Self {
        let undisturbed = ledger.collectives.values().filter_map(|parts| {
            let from = parts.iter().map(|part| part.called).max()?;
            let until = parts
                .iter()
                .filter_map(|part| part.returned)
                .map(|(at, _)| at)
                .max()?;
            let is_calm = !history
                .disturbances
                .iter()
                .any(|it| it.overlaps(from, until));
            (is_calm && parts.iter().all(Part::is_ok)).then(|| until - from)
        });
        Self {
            history,
            ledger,
            slack,
            usual: undisturbed.max(),
        }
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
                if !self.was_isolated(part.rank, self.attempt_began(part.problem.id), at) =>
            {
                Some("was fenced, though neither it nor the store was paused or cut off".into())
            }
            _ => None,
        }
    }

    fn was_isolated(&self, rank: Rank, from: Time, until: Time) -> bool {
        self.during(from - self.slack, until)
            .any(|it| match &it.harm {
                Harm::Paused(ranks) | Harm::CutOff(ranks) => ranks.contains(&rank),
                Harm::StoreOut => true,
                Harm::Killed(_) | Harm::Network => false,
            })
    }

    /// When any rank made the first call of `id`'s attempt.
    fn attempt_began(&self, id: CallId) -> Time {
        let first = self
            .ledger
            .collectives
            .range(CallId { index: 0, ..id }..)
            .next();
        let calls = first.into_iter().flat_map(|(_, parts)| parts);
        calls.map(|part| part.called).min().unwrap_or_default()
    }

    /// Whether anything explains the first failed collective of an attempt.
    fn has_cause(&self, id: CallId, parts: &[Part<'_>]) -> bool {
        let failures = parts.iter().filter(|part| part.is_failed());
        let first = parts.iter().min_by_key(|part| part.called);
        let (Some(first), Some((failed_at, _))) = (
            first,
            failures
                .filter_map(|part| part.returned)
                .min_by_key(|(at, _)| *at),
        ) else {
            return false;
        };
        let patience = first.deadline.mul_f64(1.0 - SETTLING_SHARE);
        let timed_out = failed_at + self.slack >= first.called + patience;
        self.lost_a_member(id, failed_at)
            || timed_out && self.was_held_up(parts, first.called, patience)
    }

    /// Whether a rank died or was fenced since the attempt before `id`'s began.
    fn lost_a_member(&self, id: CallId, until: Time) -> bool {
        let collectives = &self.ledger.collectives;
        let before = collectives.range(..CallId { index: 0, ..id }).next_back();
        let before = before.map(|(&id, _)| CallId { index: 0, ..id });
        let from = before.map_or(Time::ZERO, |id| self.attempt_began(id));
        let mut since = collectives
            .range(before.unwrap_or(id)..=id)
            .flat_map(|(_, parts)| parts);
        since.any(Part::is_fenced)
            || self
                .during(from, until)
                .any(|it| matches!(it.harm, Harm::Killed(_)))
    }

    /// Whether the network was at fault, or stragglers and pauses left too little of `patience`.
    fn was_held_up(&self, parts: &[Part<'_>], from: Time, patience: Duration) -> bool {
        let until = from + patience;
        let all_called = parts.len() >= parts[0].problem.ranks as usize;
        let last_call = parts
            .iter()
            .map(|part| part.called)
            .max()
            .filter(|_| all_called);
        let mut stalls = vec![(from, last_call.unwrap_or(until))];
        for disturbance in self.during(from, until) {
            match disturbance.harm {
                Harm::Network | Harm::CutOff(_) => return true,
                Harm::Paused(_) => stalls.push((disturbance.from, disturbance.until)),
                Harm::Killed(_) | Harm::StoreOut => {}
            }
        }
        stalls.sort_unstable();
        let (mut stalled, mut covered) = (Duration::ZERO, from);
        for (start, end) in stalls {
            stalled += end.min(until) - start.max(covered);
            covered = covered.max(end);
        }
        // Work that is interrupted may have to be done twice.
        self.usual
            .is_none_or(|usual| stalled + 2 * usual + self.slack >= patience)
    }
}
