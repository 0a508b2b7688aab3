//! Holds back the answer to a recovery or a resync until a view has its join.

use graywire_wire::Time;

use super::{Petition, Progress, Views};
use crate::answer::Answer;
use crate::outcome::Intent;
use crate::{Engine, Error, GroupId};

pub(super) struct Held {
    answer: Answer,
    petition: Petition,
}

impl Views {
    pub fn next_wake(&self) -> Time {
        let petitions = self.held.iter().map(|it| it.petition.next_wake());
        petitions
            .chain(self.standoff.as_ref().map(|it| it.next_at))
            .fold(self.term.next_wake(), Time::min)
    }
}

impl Engine {
    /// Takes the joins that have committed, and tells the callers of those that a view has.
    pub(in crate::engine) fn follow_joins(&mut self) {
        for answer in std::mem::take(&mut self.effects.answers) {
            let (origin, request) = (self.shrinks.origin_of(answer.group), answer.request);
            let petition = Petition::new([origin, answer.group], request);
            self.views.held.push(Held { answer, petition });
        }
        for mut held in std::mem::take(&mut self.views.held) {
            let Answer { group, ticket, intent, start, request, .. } = held.answer;
            match self.pursue_petition(&mut held.petition, Some(start)) {
                Ok(Progress::Granted) => {
                    self.end_petition(held.petition.origin);
                    self.follow_join(group, held.answer.is_resync);
                    self.effects.complete(ticket, held.answer.result, None);
                }
                // A second resync with no step could meet the others' next.
                Ok(Progress::Void) if intent != Intent::Resync(None) => {
                    if let Err(error) = self.check_uninvited(group) {
                        self.refuse(held, error);
                        continue;
                    }
                    self.end_petition(held.petition.origin);
                    self.join(group, Some(ticket), intent, request);
                }
                Ok(_) => self.views.held.push(held),
                Err(error) => self.refuse(held, error),
            }
        }
    }

    /// Ends this communicator's held joins as fenced, since its caller has gone on without them.
    pub(in crate::engine) fn cancel_answers(&mut self, group: GroupId) {
        for held in Vec::from_iter(self.views.held.extract_if(.., |it| it.answer.group == group)) {
            self.refuse(held, Error::Fenced { step: self.calls(group) });
        }
    }

    /// Whether the view has this communicator, and no answer about it is being held.
    pub(in crate::engine) fn is_told_of(&self, group: GroupId) -> bool {
        self.views.view.group(self.shrinks.origin_of(group)) == group
            && self.views.held.iter().all(|it| it.answer.group != group)
    }

    /// Leaves the caller as one that has missed the join's commit.
    fn refuse(&mut self, Held { answer, petition }: Held, error: Error) {
        self.end_petition(petition.origin);
        if let Some(group) = self.groups.fetch(answer.group, &mut self.effects) {
            group.take_back(&answer, &mut self.effects);
        }
        self.effects.complete(answer.ticket, Err(error), None);
    }
}
