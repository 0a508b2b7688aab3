//! Why a step ran out of time though every rank answered.
//!
//! A *hint* is a stall that is too weak to weigh against the others. A rank that lacks cores is no
//! rank to evict, and every link is slow for a call that is too large.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_plan::Collective;
use graywire_wire::{Rank, Time};

use super::self_test::SelfTest;
use crate::Cause;
use crate::effects::Effects;
use crate::entry::{Stall, StallKind};
use crate::group::executor::Executor;
use crate::group::membership::Membership;
use crate::intervals::LATE_FRACTION;

/// If the whole job is slow then every member has one.
const MOST_HINTS: usize = 8;

/// Each with the rank that gave it.
#[derive(Clone, Default)]
pub(super) struct Hints(Vec<(Rank, Stall)>);

impl Hints {
    pub fn add(&mut self, hint: (Rank, Stall)) {
        // The member that raises an early alarm may be the last to be read.
        let has_room = !self.is_full() || self.0.iter().all(|it| it.1.kind != hint.1.kind);
        if has_room && !self.0.contains(&hint) {
            self.0.push(hint);
        }
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_HINTS
    }

    /// The most time that any rank has lost for want of a core, or has taken off its deadline.
    pub fn shortage(&self, membership: &Membership) -> Option<(Duration, Cause)> {
        let causes = self.0.iter().filter_map(|&(by, Stall { kind, lasted, .. })| match kind {
            StallKind::Shortened => {
                Some((lasted, Cause::Shortened(membership.culprit(by), lasted)))
            }
            StallKind::Crowded => Some((lasted, Cause::Crowded(membership.culprit(by), lasted))),
            _ => None,
        });
        causes.max_by_key(|it| it.0)
    }

    /// The rank whose threads have worked for longest, if any had no time to spare.
    pub fn overload(&self, membership: &Membership) -> Option<Cause> {
        let busy = self.0.iter().filter(|it| it.1.kind == StallKind::Busy);
        let &(by, Stall { lasted, .. }) = busy.max_by_key(|it| it.1.lasted)?;
        Some(Cause::Busy(membership.culprit(by), lasted))
    }

    /// The server for which two others have data waiting, if it is at one end of all that waits.
    pub fn bottleneck(&self, membership: &Membership) -> Option<Cause> {
        let server = |rank| membership.culprit(rank).server;
        let slow = || self.0.iter().filter(|it| it.1.kind == StallKind::Slow);
        let paths = || slow().map(|(by, it)| [server(*by), server(it.rank)]);
        let is_bottleneck = |suspect: &u32| {
            let senders = paths().filter(|it| it[1] == *suspect).map(|it| it[0]);
            BTreeSet::from_iter(senders).len() > 1 && paths().all(|it| it.contains(suspect))
        };
        let mut suspects = slow().map(|it| membership.culprit(it.1.rank));
        suspects.find(|it| is_bottleneck(&it.server)).map(Cause::Slow)
    }
}

/// What its cores have cost the open calls of rank `me`. An early alarm counts only if it `opens` the round.
pub(super) fn shortage(me: Rank, calls: &Executor, opens: bool, effects: &Effects) -> Stall {
    let early = calls.pressing().filter(|_| opens).map_or(Duration::ZERO, |it| it.earliness());
    let waited = calls.pending().next().and_then(|(_, it)| {
        let waited = effects.core_waits.saturating_sub(it.core_waits);
        (waited > it.deadline / LATE_FRACTION).then_some(waited)
    });
    match waited.filter(|&it| it > early) {
        Some(lasted) => Stall { rank: me, kind: StallKind::Crowded, lasted },
        None => Stall { rank: me, kind: StallKind::Shortened, lasted: early },
    }
}

/// How long rank `me` has worked during its oldest call, if it has hardly waited.
pub(super) fn overload(me: Rank, calls: &Executor, own: &SelfTest, now: Time) -> Option<Stall> {
    let lasted = own.busy_time(calls.pending().next()?.1.called_at, now)?;
    Some(Stall { rank: me, kind: StallKind::Busy, lasted })
}

/// The one server that has long had data of this member's on its way, when all others have theirs.
#[derive(Default)]
pub(super) struct Backlog(Option<(Rank, Time)>);

impl Backlog {
    pub fn follow(&mut self, calls: &Executor, membership: &Membership, effects: &Effects) {
        // In other calls one member may be sent more than the rest.
        let is_even = |it: &Collective| {
            matches!(it, Collective::AllReduce | Collective::AllGather | Collective::ReduceScatter)
        };
        let call = calls.pending().next().map(|it| it.1).filter(|it| is_even(&it.call.collective));
        let latest = effects.sole_debtor.filter(|&(rank, at)| {
            call.is_some_and(|it| it.called_at < at) && membership.member_of(rank).is_some()
        });
        let server = |rank| membership.culprit(rank).server;
        self.0 =
            latest.map(|new| self.0.filter(|old| server(old.0) == server(new.0)).unwrap_or(new));
    }

    pub fn hint(&self, now: Time, deadline: Duration) -> Option<Stall> {
        let (rank, since) = self.0.filter(|it| now - it.1 > deadline / LATE_FRACTION)?;
        Some(Stall { rank, kind: StallKind::Slow, lasted: now - since })
    }
}
