//! A communicator's two parts in passing on the [first cause](crate::first_cause): to give this
//! member's excuse, and to say when its own failure is one.

use super::Group;
use crate::effects::Effects;
use crate::message::MessageKind;
use crate::outcome::MemberState;
use crate::{Cause, GroupId};

impl Group {
    /// Tells its keepers of this member's excuse, if that has changed and could still matter.
    pub fn give_excuse(&mut self, effects: &mut Effects) {
        let (me, diagnosis) = (self.membership.me, &mut self.epoch.diagnosis);
        if self.participant.member_state() != MemberState::Joined || diagnosis.has_reason() {
            return;
        }
        let (rank, failure) = (self.membership.rank_of(me), effects.first_cause.failure());
        if diagnosis.excuses.revise(rank, failure) {
            let deciders = || self.participant.tree().deciders().collect();
            let keepers = self.first_parents_of(me).unwrap_or_else(deciders);
            self.epoch.diagnosis.excuses.tell(rank, keepers, &mut self.context(effects));
        }
    }

    /// Has a decider of a large communicator ask for the excuse of the member that it would name.
    pub(super) fn ask_for_excuse(&mut self, effects: &mut Effects) {
        let (membership, termination) = (&self.membership, &self.epoch.termination);
        if termination.troubled_at.is_none() || !membership.has_relays() || !self.is_decider() {
            return;
        }
        let (Cause::Late(who) | Cause::Abandoned(who) | Cause::Exited(who) | Cause::Silent(who)) =
            self.epoch.diagnosis.cause(membership)
        else {
            return;
        };
        let is_new = !self.epoch.diagnosis.excuses.awaited.contains_key(&who.rank);
        let suspect = membership.member_of(who.rank).filter(|&it| is_new && it != membership.me);
        let keepers = suspect.and_then(|it| self.first_parents_of(it)).unwrap_or_default();
        let until = effects.now + self.patience() / 2;
        for to in keepers.into_iter().filter(|&it| it != membership.me) {
            self.epoch.diagnosis.excuses.awaited.insert(who.rank, until);
            self.context(effects).say(to, MessageKind::AskExcuse(who.rank));
        }
    }

    /// Whether the end of this `epoch` concerns the caller even before it makes another call. Any
    /// exit ends an epoch of the whole job, so that alone concerns nobody. Nor do the epochs that a
    /// new subgroup reads from the log.
    pub fn was_relied_on(&self, epoch: u32) -> bool {
        self.membership.id != GroupId::WORLD
            && self.latest_start().is_some()
            && (self.used_in == Some(epoch) || self.has_had_messages())
            && self.causes.close_of(epoch).is_some_and(|it| !it.is_orderly)
    }
}
