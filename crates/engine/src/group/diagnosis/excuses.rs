//! Passes the [first cause](crate::first_cause) on from one communicator to the next.
//!
//! A member that is kept away by trouble elsewhere sends that trouble's cause to the deciders, as its
//! *excuse*. Should the epoch then end because that member is late, abandons it or exits, the close
//! gives the excuse as its cause. An excuse changes only the name: it ends nothing.
//!
//! Thousands of members may have an excuse at once, and only one matters. So in a large communicator
//! each leaves its own with three *keepers*, whom the deciders ask once they are about to name it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use graywire_plan::Member;
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

use crate::entry::encode;
use crate::group::context::SendContext;
use crate::message::MessageKind;
use crate::{Cause, FailedRank};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Excuse {
    /// Its caller has a failure to deal with, and may do anything about that.
    Failure(Cause),
    /// Its caller was waiting elsewhere when it should have made the call of this number.
    Wait(u64, Cause),
}

#[derive(Default)]
pub(crate) struct Excuses {
    /// Each member's latest, this one's included, with its version. `None` takes an excuse back.
    given: BTreeMap<Rank, (u64, Option<Excuse>)>,
    /// The ranks that this keeper has been asked about, each with the decider that asked.
    askers: BTreeSet<(Rank, Member)>,
    /// The ranks that this decider has asked about, each with when it stops waiting for an answer.
    pub awaited: BTreeMap<Rank, Time>,
    /// This member's [`Excuse::Wait`], as of the last overdue call that it had not made.
    pub(super) own_wait: Option<Excuse>,
    /// The calls below this number have committed.
    pub committed: u64,
    /// This member, while its server is cut off and no excuse can reach it from another.
    pub(super) deaf: Option<FailedRank>,
}

impl Excuses {
    /// The first cause behind `cause`, or else `cause` itself.
    pub fn trace(&self, cause: Cause) -> Cause {
        let excuse = cause.culprit().and_then(|who| self.given.get(&who.rank)?.1.as_ref());
        match (&cause, excuse) {
            // A rank whose exit nobody has seen is silent.
            (
                Cause::Late(_) | Cause::Abandoned(_) | Cause::Exited(_) | Cause::Silent(_),
                Some(Excuse::Failure(first)),
            ) => first.clone(),
            (Cause::Late(_), Some(Excuse::Wait(number, first))) if *number >= self.committed => {
                first.clone()
            }
            // It may well have left because of this member, which is at fault in any case.
            (&Cause::Abandoned(who) | &Cause::Exited(who), None) => {
                self.deaf.filter(|me| me.server != who.server).map_or(cause, Cause::Silent)
            }
            _ => cause,
        }
    }

    /// Takes this member's own excuse: the `failure`, or else its wait. Says whether that has changed.
    pub fn revise(&mut self, me: Rank, failure: Option<&Cause>) -> bool {
        let excuse = failure.cloned().map(Excuse::Failure).or_else(|| self.own_wait.clone());
        let (version, last) = self.given.get(&me).unwrap_or(&(0, None));
        let has_changed = excuse != *last;
        if has_changed {
            self.given.insert(me, (version + 1, excuse));
        }
        has_changed
    }

    /// Tells these `members` of `rank`'s excuse, or that it has given none.
    pub fn tell(
        &self,
        rank: Rank,
        members: impl IntoIterator<Item = Member>,
        context: &mut SendContext<'_>,
    ) {
        let &(version, ref excuse) = self.given.get(&rank).unwrap_or(&(0, None));
        let (body, me) = (Bytes::from(encode(excuse)), context.membership.me);
        for to in members.into_iter().filter(|&it| it != me) {
            context.send(to, MessageKind::Excuse { rank, version }, body.clone());
        }
    }

    /// Until when a close waits for the keepers that have been asked.
    pub fn awaited_until(&self) -> Time {
        let open = self.awaited.iter().filter(|(rank, _)| !self.given.contains_key(rank));
        open.map(|(_, &until)| until).max().unwrap_or(Time::ZERO)
    }

    /// Answers a decider, now and whenever that excuse changes.
    pub fn handle_question(&mut self, from: Member, rank: Rank, context: &mut SendContext<'_>) {
        if context.membership.member_of(rank).is_some() {
            self.askers.insert((rank, from));
            self.tell(rank, [from], context);
        }
    }

    pub fn handle(&mut self, rank: Rank, version: u64, body: &[u8], context: &mut SendContext<'_>) {
        let membership = context.membership;
        if membership.member_of(rank).is_none_or(|it| it == membership.me) {
            return;
        }
        let Ok(excuse) = postcard::from_bytes(body) else { return };
        if let Some(Excuse::Failure(cause) | Excuse::Wait(_, cause)) = &excuse
            && !membership.is_of_job(cause)
        {
            return;
        }
        let known = self.given.entry(rank).or_default();
        if version > known.0 {
            *known = (version, excuse);
            let askers = self.askers.range((rank, 0)..=(rank, Member::MAX));
            self.tell(rank, askers.map(|it| it.1), context);
        }
    }
}
