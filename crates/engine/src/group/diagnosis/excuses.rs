//! Passes the [first cause](crate::first_cause) on from one communicator to the next.
//!
//! A member that is kept away by trouble elsewhere sends that trouble's cause to the deciders, as its
//! *excuse*. Should the epoch then end because that member is late, abandons it or exits, the close
//! gives the excuse as its cause. An excuse changes only the name: it ends and delays nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::entry::encode;
use crate::group::membership::Membership;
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

    /// Takes this member's own excuse: the `failure`, or else its wait. If that has changed, gives
    /// the message that says so.
    pub fn revise(&mut self, me: Rank, failure: Option<&Cause>) -> Option<(MessageKind, Bytes)> {
        let excuse = failure.cloned().map(Excuse::Failure).or_else(|| self.own_wait.clone());
        let (version, last) = self.given.get(&me).unwrap_or(&(0, None));
        if excuse == *last {
            return None;
        }
        let (version, body) = (version + 1, encode(&excuse).into());
        self.given.insert(me, (version, excuse));
        Some((MessageKind::Excuse { version }, body))
    }

    pub fn handle(&mut self, from: Rank, version: u64, body: &[u8], membership: &Membership) {
        let Ok(excuse) = postcard::from_bytes(body) else { return };
        if let Some(Excuse::Failure(cause) | Excuse::Wait(_, cause)) = &excuse
            && !membership.is_of_job(cause)
        {
            return;
        }
        let known = self.given.entry(from).or_default();
        if version > known.0 {
            *known = (version, excuse);
        }
    }
}
