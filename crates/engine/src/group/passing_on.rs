//! A communicator's two parts in passing on the [first cause](crate::first_cause): to give this
//! member's excuse, and to say when its own failure is one.

use super::Group;
use crate::GroupId;
use crate::effects::Effects;
use crate::outcome::MemberState;

impl Group {
    /// Tells the deciders of this member's excuse, if that has changed and could still matter.
    pub fn give_excuse(&mut self, effects: &mut Effects) {
        let (me, diagnosis) = (self.membership.me, &mut self.epoch.diagnosis);
        if self.participant.member_state() != MemberState::Joined || diagnosis.has_reason() {
            return;
        }
        let (rank, failure) = (self.membership.rank_of(me), effects.first_cause.failure());
        let Some((kind, body)) = diagnosis.excuses.revise(rank, failure) else { return };
        for to in self.participant.tree().deciders().filter(|&it| it != me) {
            self.context(effects).send_as(to, kind, body.clone(), self.class_for_all());
        }
    }

    /// Whether the end of this `epoch` concerns the caller even before it makes another call. Any
    /// exit ends an epoch of the whole job, so that alone concerns nobody.
    pub fn was_relied_on(&self, epoch: u32) -> bool {
        self.membership.id != GroupId::WORLD
            && (self.used_in == Some(epoch) || self.has_had_messages())
            && self.causes.close_of(epoch).is_some_and(|it| !it.is_orderly)
    }
}
