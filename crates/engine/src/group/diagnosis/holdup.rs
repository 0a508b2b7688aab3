//! Follows a wait to the rank at the end of it, as edge chasing does for deadlocks (Chandy, Misra
//! and Haas).
//!
//! Each answer to the [progress probe](super::progress_probe) says whom its sender is waiting for:
//! in this communicator if it has a call open, and otherwise in another. So the name moves one hop
//! with each question. It comes with the time that it accounts for, which only a rank that sees the
//! stall for itself extends, so a name that neighbours echo gives way once its stall is over.
//!
//! This is one member's best guess, at any moment. It serves only as that member's excuse in other
//! communicators. A communicator's own cause comes from its [reports](super::reports).

use std::ops::Range;
use std::time::Duration;

use graywire_wire::Time;

use super::excuses::Excuse;
use super::reports::weight;
use super::{Diagnosis, SelfTest};
use crate::Cause;
use crate::entry::{Stall, StallKind};
use crate::first_cause::Holdup;
use crate::group::context::SendContext;
use crate::group::executor::Executor;
use crate::group::membership::Membership;
use crate::intervals::{length, overlap, tick};

impl Holdup {
    /// The weightiest during `window` of these `stalls` and of the `others`, that is longer than
    /// `least`.
    pub(super) fn worst(
        stalls: &[Stall],
        others: impl Iterator<Item = Self>,
        window: &Range<Time>,
        least: Duration,
        membership: &Membership,
    ) -> Option<Self> {
        let server = |rank| membership.culprit(rank).server;
        let home = server(membership.rank_of(membership.me));
        let is_own_nic = |it: &&Stall| it.kind == StallKind::Unreachable && server(it.rank) == home;
        let cut_off = stalls.iter().filter(is_own_nic).map(|it| it.lasted).max();
        let is_telling = |it: &&Stall| match it.kind {
            // Every other server is silent to one that is cut off.
            StallKind::Silent => server(it.rank) == home || cut_off < Some(it.lasted / 2),
            kind => kind.is_local(),
        };
        let seen = stalls.iter().filter(is_telling).filter(|it| it.lasted > least).map(|it| {
            let cause = Cause::Silent(membership.culprit(it.rank));
            let during = window.end - it.lasted..window.end;
            (weight(it, membership), Self::new(cause, during))
        });
        let others = others.filter_map(|it| {
            let lasted = Some(length(&overlap(&it.during, window))).filter(|&it| it > least)?;
            let weight = match it.cause {
                // Whatever kept a late member away has the better claim, as in the reports.
                Cause::Late(_) => lasted / 2,
                Cause::Deadline | Cause::Waiting => lasted / 4,
                _ => lasted - lasted / 4,
            };
            Some((weight, it))
        });
        others.chain(seen).max_by_key(|&(weight, _)| weight).map(|(_, it)| it)
    }
}

impl Diagnosis {
    /// Works out who holds up the oldest call, whenever the probe asks or hears anything.
    pub(super) fn follow_holdup(
        &mut self,
        deadline: Duration,
        calls: &Executor,
        own: &SelfTest,
        context: &mut SendContext<'_>,
    ) {
        let (now, membership) = (context.effects.now, context.membership);
        let oldest = calls.pending().next();
        self.excuses.committed = oldest.map_or(calls.next_number(), |(number, _)| number);
        let has_news = std::mem::take(&mut self.probe.has_news);
        let Some((_, call)) = oldest else { return self.holdup = None };
        if !has_news && self.probe.next_wake(calls, membership) > now {
            return;
        }
        let (window, least) = (call.called_at..now, tick(deadline));
        let stalls = self.probe.stalls(&window, deadline, own, membership);
        let stalls = Vec::from_iter(stalls.chain(own.stalls(&window, deadline)));
        let others = self.probe.holdups(membership);
        let holdup = Holdup::worst(&stalls, others, &window, least, membership);
        // The ranks of one lost server take turns at being the worst.
        let server = |it: &Cause| it.culprit().map(|it| it.server);
        if holdup.as_ref().is_some_and(|it| server(&it.cause) != self.suspect().and_then(server)) {
            self.probe.volunteer(now, membership);
        }
        self.holdup = holdup;
        let wait = match self.holdup.clone() {
            Some(holdup) => Holdup { during: window, ..holdup },
            None => Holdup::new(Cause::Deadline, window),
        };
        context.effects.first_cause.note_wait(membership.id, wait, now - deadline);
    }

    /// Whom this member has been waiting for, while others have waited for a call `since`. If that
    /// was elsewhere, and for longer than `least`, it is this member's excuse.
    pub(super) fn explain(
        &mut self,
        since: Range<Time>,
        least: Duration,
        calls: &Executor,
        context: &SendContext<'_>,
    ) -> Option<Holdup> {
        if calls.pending().next().is_some() {
            return self.holdup.clone();
        }
        let me = context.membership.rank_of(context.membership.me);
        let (first_cause, group) = (&context.effects.first_cause, Some(context.membership.id));
        if length(&since) > least && self.probe.asked_about() >= calls.next_number() {
            let wait = first_cause.wait_outside(group, &since);
            let cause = wait.filter(|it| !it.via.contains(&me)).map(|it| it.cause);
            self.excuses.own_wait = cause.map(|it| Excuse::Wait(self.probe.asked_about(), it));
        }
        first_cause.tell(me, group, &since)
    }
}
