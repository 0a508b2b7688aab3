//! Folds one round of reports into one name: that of the rank which cost the step most time.
//!
//! Most stalls name their rank outright. But a rank that has gone deaf reports a healthy one as silent, and
//! its report gets through. So both ends of a silence are *cross-checked*: each is to reply with what was
//! wrong in its own server. The silence is put down to a stall that is long enough to explain it, or to an
//! end that did not reply, which takes both reading the log and writing to it. Failing that, both are named.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_wire::Rank;

use super::hints::Hints;
use crate::Cause;
use crate::entry::{Report, Stall, StallKind};
use crate::group::membership::Membership;

/// So many stalls show trouble all over the job, and more would only trouble the store as well.
const MOST_STALLS: usize = 64;
const MOST_CROSS_CHECKS: usize = 8;

#[derive(Clone, Default)]
pub(super) struct Reports {
    /// Each with the rank that reported it.
    stalls: Vec<(Rank, Stall)>,
    pub hints: Hints,
    /// The ranks that have written anything, or are otherwise known to run.
    writers: BTreeSet<Rank>,
    /// Those of them that have reached the store.
    logged: BTreeSet<Rank>,
    /// This member, once it has replied, though it may not have read that yet.
    replier: Option<Rank>,
    /// A reply's stall may be slight, so it can explain a silence but names nobody by itself.
    replies: BTreeMap<Rank, Option<Stall>>,
    /// The ranks that had replied when the first vote was frozen. Later replies race with the close.
    prompt: Option<Vec<Rank>>,
    /// Whom the heaviest warning is about, unless its giver may be deaf. It stands for all like it.
    warned_of: Option<Rank>,
}

/// A stall's time, discounted by the chance that it is another's fault or did the step no harm.
pub(super) fn weight(&Stall { rank, kind, lasted }: &Stall, membership: &Membership) -> Duration {
    let weight = match kind {
        StallKind::Stopped | StallKind::Silent => lasted,
        // All its targets may have stopped.
        StallKind::Unreachable => lasted - lasted / 4,
        // It may be waiting for somebody else, in another communicator.
        StallKind::Late => lasted / 2,
        // Whatever delayed it has the better claim, if that was recent.
        StallKind::Behind => lasted / 4,
        // Most such links do little harm, and a verdict outlasts its fault.
        StallKind::Lossy => lasted / 16,
        StallKind::Shortened | StallKind::Crowded | StallKind::Slow | StallKind::Busy => {
            Duration::ZERO
        }
    };
    // A rank outside the communicator is at most a relay.
    if membership.member_of(rank).is_some() { weight } else { weight / 2 }
}

/// The [`weight`] of a report's heavier stall.
pub(super) fn heaviest_of(report: &Report, membership: &Membership) -> Duration {
    let stalls = report.local.iter().chain(&report.peer);
    stalls.map(|it| weight(it, membership)).max().unwrap_or_default()
}

impl Reports {
    /// These, and a `warning` that has reached rank `me`. It is too old to show that its giver runs.
    pub fn with(&self, warning: Option<(Rank, Report)>, me: Rank) -> Cow<'_, Self> {
        let Some((by, Report { local, peer, .. })) = warning else { return Cow::Borrowed(self) };
        let mut all = self.clone();
        all.writers.insert(me);
        if self.stalls.iter().all(|it| it.0 != by) {
            all.stalls.extend(local.into_iter().chain(peer).map(|stall| (by, stall)));
        }
        let can_hear = local.is_none_or(|it| it.kind == StallKind::Stopped);
        all.warned_of = peer.filter(|_| can_hear).map(|it| it.rank);
        Cow::Owned(all)
    }

    pub fn add(&mut self, by: Rank, report: Report, is_logged: bool) {
        self.writers.insert(by);
        self.logged.extend(is_logged.then_some(by));
        if report.is_reply {
            self.replies.insert(by, report.local);
        } else {
            // A report may come both from its writer and from the store.
            for stall in report.local.into_iter().chain(report.peer).map(|it| (by, it)) {
                if stall.1.kind.is_hint() {
                    self.hints.add(stall);
                } else if !self.is_full() && !self.stalls.contains(&stall) {
                    self.stalls.push(stall);
                }
            }
        }
    }

    /// Takes this member's own reply, which a close may not wait to read. One that finds nothing wrong shows that it has been running.
    pub fn note_reply(&mut self, me: Rank, local: Option<Stall>) {
        self.replier = Some(me);
        self.writers.extend(local.is_none().then_some(me));
    }

    pub fn note_freeze(&mut self) {
        self.prompt.get_or_insert_with(|| self.replies.keys().copied().collect());
    }

    pub fn is_empty(&self) -> bool {
        self.stalls.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.stalls.len() >= MOST_STALLS
    }

    pub fn wants_reply(&self, rank: Rank) -> bool {
        let mut silences = self.silences().take(MOST_CROSS_CHECKS);
        !self.replies.contains_key(&rank) && silences.any(|ends| ends.contains(&rank))
    }

    /// The heaviest stall decides, unless it is over, and a want of cores or a shortened deadline has cost more time.
    pub fn cause(&self, membership: &Membership) -> Option<Cause> {
        let heaviest = self.heaviest(membership);
        let is_nic =
            |it: &(_, Stall)| matches!(it.1.kind, StallKind::Unreachable | StallKind::Lossy);
        let is_over = |cause: &Cause| match cause {
            Cause::Silent(who) => {
                self.writers.contains(&who.rank) && !self.stalls.iter().any(is_nic)
            }
            _ => *cause == Cause::Deadline,
        };
        match self.hints.shortage(membership) {
            Some((by, cause))
                if heaviest.iter().all(|(weight, it)| *weight < by && is_over(it)) =>
            {
                Some(cause)
            }
            _ => (heaviest.map(|(_, cause)| cause).filter(|it| *it != Cause::Deadline))
                .or_else(|| self.hints.overload(membership))
                .or_else(|| self.hints.bottleneck(membership)),
        }
    }

    /// The heaviest stall, and of equals the first, with its weight.
    fn heaviest(&self, membership: &Membership) -> Option<(Duration, Cause)> {
        let name = |rank| membership.culprit(rank);
        let causes = self.stalls.iter().filter(|(_, it)| self.is_telling(it, membership));
        let causes = causes.map(|&(by, stall)| match stall.kind {
            StallKind::Silent => self.explain(by, stall, membership),
            StallKind::Late => (weight(&stall, membership), Cause::Late(name(stall.rank))),
            StallKind::Behind => (weight(&stall, membership), Cause::Deadline),
            _ => (weight(&stall, membership), Cause::Silent(name(stall.rank))),
        });
        causes.rev().max_by_key(|&(weight, _)| weight)
    }

    /// Whether all that is known comes from one server, which reached no other. Either it was cut off, or they all stopped.
    pub fn is_one_sided(&self, membership: &Membership) -> bool {
        self.stalls.iter().any(|(_, it)| !self.is_telling(it, membership))
    }

    /// Whether it is any evidence against its rank. A sound NIC too reaches nobody, if no other server is running.
    fn is_telling(&self, stall: &Stall, membership: &Membership) -> bool {
        let server = |rank| membership.culprit(rank).server;
        stall.kind != StallKind::Unreachable
            || self.writers.iter().any(|&it| server(it) != server(stall.rank))
    }

    /// Each one's reporter, and the rank that it could not hear.
    fn silences(&self) -> impl Iterator<Item = [Rank; 2]> {
        let silences = self.stalls.iter().filter(|(_, it)| it.kind == StallKind::Silent);
        silences.map(|&(by, it)| [by, it.rank])
    }

    /// Decides at which end the fault was. The silence weighs as much as its reason, and half its length at least.
    fn explain(&self, by: Rank, silence: Stall, membership: &Membership) -> (Duration, Cause) {
        let Stall { rank: silent, lasted, .. } = silence;
        let server = |rank| membership.culprit(rank).server;
        let known = || self.stalls.iter().map(|(_, it)| it).chain(self.replies.values().flatten());
        let worst_near = |rank| {
            let local = known().filter(|it| it.kind.is_local() && self.is_telling(it, membership));
            local
                .filter(|it| server(it.rank) == server(rank))
                .map(|it| (weight(it, membership), it.rank))
                .max()
        };
        // The other's reply shows that there was time for one.
        let was_prompt = |rank| self.prompt.iter().flatten().any(|&it| it == rank);
        // But a report that goes round a working store reaches only the deciders, and so asks nothing of the silent.
        let was_asked = |rank| rank == by || self.logged.is_empty() || self.logged.contains(&by);
        let is_absent =
            |rank, other| self.wants_reply(rank) && was_prompt(other) && was_asked(rank);
        // Or it is silent to too many servers for the fault to be theirs.
        let reporters =
            self.silences().filter(|ends| ends[1] == silent).map(|ends| server(ends[0]));
        let is_widely_silent = BTreeSet::from_iter(reporters).len() > 2;
        let is_missed =
            (is_widely_silent || self.warned_of == Some(silent)) && self.wants_reply(silent);
        let is_gone =
            (is_missed || is_absent(silent, by)) && self.stalls.iter().all(|it| it.0 != silent);
        // If all of a NIC's targets are gone, it was they that could not be reached, and for as long.
        let is_own = |it: &&(Rank, Stall)| (it.1.rank, it.1.kind) == (by, StallKind::Unreachable);
        let own = self.stalls.iter().find(is_own).filter(|_| is_gone);
        let lasted = own.map_or(lasted, |it| it.1.lasted.max(lasted));
        let reason = |rank, other| match worst_near(rank) {
            _ if rank == silent && (is_gone || server(by) == server(silent)) => {
                Some((lasted, rank))
            }
            // One that could write a moment ago may only be slow to reply.
            stall if is_absent(rank, other) => {
                Some((lasted / 2 + stall.unwrap_or_default().0, rank))
            }
            // A sound NIC too reaches few, if most of its targets have stopped. But then the others hear it.
            Some((weight, near)) if rank == silent && is_widely_silent => {
                Some((weight + weight / 8, near))
            }
            stall => stall,
        };
        let reason = reason(by, silent).max(reason(silent, by));
        if let Some((weight, rank)) = reason.filter(|it| it.0 >= lasted / 4) {
            return (weight.clamp(lasted / 2, lasted), Cause::Silent(membership.culprit(rank)));
        }
        // The likelier end has yet to reply, or else has any stall, or else is silent to more ranks.
        let suspicion = |rank| {
            let reporters = self.silences().filter(|ends| ends[1] == rank).count();
            let owes_reply = self.wants_reply(rank) && self.replier != Some(rank);
            (owes_reply, worst_near(rank).map(|it| it.0), reporters)
        };
        // All else being equal it is not the root, which has the most neighbours that could have missed it.
        let odds = |rank| (suspicion(rank), rank != membership.rank_of(0));
        let [likelier, other] = if odds(by) > odds(silent) { [by, silent] } else { [silent, by] };
        // One report against a rank that replies and is well says as much against the reporter.
        // A brief stall adds too little to that, and so does a much shorter silence.
        let is_like = |it: &&Stall| it.kind == StallKind::Silent && it.lasted >= lasted / 2;
        let is_borne_out = self.wants_reply(likelier)
            || known().any(|it| it.kind == StallKind::Lossy && server(it.rank) == server(likelier))
            || known().filter(is_like).filter(|it| it.rank == likelier).count() > 1;
        let is_clear = matches!(suspicion(other), (_, None, 0)) && is_borne_out;
        let [likelier, other] = [likelier, other].map(|rank| membership.culprit(rank));
        let cause =
            if is_clear { Cause::Silent(likelier) } else { Cause::Partitioned(likelier, other) };
        (lasted / 2, cause)
    }
}
