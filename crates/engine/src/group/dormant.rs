//! What is kept of a communicator that nobody holds here: little but where its counting had got to.

use graywire_plan::Member;
use graywire_wire::{Rank, Time};

use super::{Causes, Doubts, Group, Membership, PointToPoint};
use crate::outcome::Participant;

pub(crate) enum Dormant {
    Counters(Box<Counters>),
    /// Its epoch is or has been troubled, or has seen a re-plan.
    Whole(Box<Group>),
}

pub(crate) struct Counters {
    membership: Membership,
    participant: Participant,
    next_number: u64,
    last_step: Option<u64>,
    /// From `Time::ZERO`. This and the next are `Time::NEVER` for none, which is smaller.
    deadline: Time,
    free_since: Time,
    last_called_at: Time,
    /// Unless it has been used only for collectives, none of which has failed.
    past: Option<Box<Past>>,
}

#[derive(Default)]
struct Past {
    causes: Causes,
    doubts: Doubts,
    point_to_point: Option<Box<PointToPoint>>,
}

impl Counters {
    fn has_messages(&self) -> bool {
        self.past.as_ref().is_some_and(|it| it.point_to_point.is_some())
    }
}

impl Dormant {
    /// `group` must have no request under way.
    pub fn new(mut group: Box<Group>) -> Self {
        let Group { epoch, participant, premature, postponed_entries, fence, .. } = &mut *group;
        let is_plain = !participant.ledger().is_troubled()
            && participant.evidence().due == 0
            && premature.is_empty()
            && postponed_entries.is_empty()
            && !fence.is_up()
            && epoch.diagnosis.is_unused()
            && epoch.replan.is_unused()
            && epoch.executor.is_empty()
            && epoch.carrying.is_empty();
        if !is_plain {
            epoch.executor.shed();
            epoch.replan.shed();
            return Self::Whole(group);
        }
        participant.shed();
        let Group { membership, participant, epoch, causes, last_step, point_to_point, .. } =
            *group;
        let point_to_point = (!point_to_point.is_unused()).then(|| Box::new(point_to_point));
        let has_past = epoch.number > 0 || point_to_point.is_some();
        let doubts = if epoch.number > 0 { group.doubts } else { Doubts::default() };
        Self::Counters(Box::new(Counters {
            membership,
            // A copy has none of the room that the original's collections have grown.
            participant: participant.clone(),
            next_number: epoch.executor.next_number(),
            last_step,
            deadline: epoch.termination.deadline.map_or(Time::NEVER, |it| Time::ZERO + it),
            free_since: epoch.diagnosis.probe.free_since.unwrap_or(Time::NEVER),
            last_called_at: epoch.diagnosis.probe.last_called_at,
            past: has_past.then(|| Box::new(Past { causes, doubts, point_to_point })),
        }))
    }

    pub fn rank_of(&self, member: Member) -> Rank {
        match self {
            Self::Whole(it) => it.membership.rank_of(member),
            Self::Counters(it) => it.membership.rank_of(member),
        }
    }

    /// See [`Group::require_step`].
    pub fn require_step(&mut self) {
        match self {
            Self::Whole(group) => group.require_step(),
            Self::Counters(it) if it.membership.size() > 1 || it.has_messages() => {
                it.participant.require_step()
            }
            Self::Counters(_) => {}
        }
    }

    /// `sibling` is any other communicator of this rank.
    pub fn wake(self, sibling: &Group) -> Box<Group> {
        let results = match self {
            Self::Whole(group) => return group,
            Self::Counters(results) => *results,
        };
        let mut group = Box::new(Group::idle(
            sibling.resources.clone(),
            results.membership,
            results.participant,
        ));
        group.epoch.executor.skip_to(results.next_number);
        group.epoch.termination.deadline =
            (results.deadline < Time::NEVER).then(|| results.deadline - Time::ZERO);
        group.epoch.diagnosis.probe.free_since =
            Some(results.free_since).filter(|&it| it < Time::NEVER);
        group.epoch.diagnosis.probe.last_called_at = results.last_called_at;
        let Past { causes, doubts, point_to_point } = *results.past.unwrap_or_default();
        (group.causes, group.doubts) = (causes, doubts);
        group.last_step = results.last_step;
        if let Some(point_to_point) = point_to_point {
            group.point_to_point = *point_to_point;
        }
        group
    }
}
