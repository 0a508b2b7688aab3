//! Keeps a shrunk job from being left out by a regrowth that its callers were not told of.
//!
//! A join commits at its root, so the ranks that were left out may be told that the job is whole, and the shrunk job's
//! members that it is not. Those alone have the job's state, and may go on with it. So a rank whose caller is still in a
//! shrunk communicator answers no proposer that has never joined that, and its exit shows that it had stayed there.

use crate::{Engine, GroupId};

impl Engine {
    /// How many shrinks below the `origin` this process has joined a communicator, among those that may be the job.
    pub(super) fn depth_joined(&mut self, origin: GroupId) -> usize {
        let chain = self.shrinks.lineages.entry(origin).or_default().chain(origin);
        chain.iter().rposition(|&id| self.has_entered(id)).unwrap_or(0)
    }

    /// The same for the one that its caller is in.
    pub(super) fn depth_of_stay(&mut self, origin: GroupId) -> usize {
        let chain = self.shrinks.lineages.entry(origin).or_default().chain(origin);
        let stay = self.shrinks.stays.get(&origin).map(|it| it.group);
        chain.iter().position(|&it| Some(it) == stay).unwrap_or(0)
    }

    /// Whether this process has the rank of one of the last winners, has only joined their regrowth, and would count in
    /// a quorum of them. It cannot speak for those that have the job's state.
    pub(super) fn is_stand_in(&mut self, origin: GroupId) -> bool {
        let winner = self.shrinks.lineages.entry(origin).or_default().latest.clone();
        self.config.incarnation > 0
            && winner
                .is_some_and(|it| it.runs.contains(self.config.rank) && !self.has_entered(it.child))
            && self.electorates(origin).len() > 1
    }

    /// Once a collective has committed in an origin, every caller has been told that it is whole. The votes of their
    /// predecessors, who could not take them back, then lapse. Those that nobody has seen lapse with the join.
    pub(super) fn follow_origins(&mut self) {
        for (&origin, lineage) in &mut self.shrinks.lineages {
            if let Some(group) = self.groups.get(origin)
                && let Some(state @ (_, is_used)) = group.is_in_use().map(|it| (group.epoch(), it))
                && lineage.whole_in.replace(state) != Some(state)
            {
                self.processes.note_whole(origin, is_used, |rank| group.began_with(rank));
            }
        }
    }

    /// Takes a caller that may be left behind by a regrowth to have voted in the next shrink, until it is told otherwise.
    pub(super) fn vote_for_stays(&mut self) {
        let super::Shrinks { stays, lineages, votes, .. } = &mut self.shrinks;
        for (origin, stay) in stays {
            let Some(winner) = lineages.get(origin).and_then(|it| it.latest.as_ref()) else {
                continue;
            };
            // The last winner's is cast afresh, since a join that it was for may now be known to have failed.
            let is_at_hand = winner.ancestors.iter().all(|it| self.groups.get(it.id).is_some());
            if stay.group == winner.child && is_at_hand {
                stay.vote = None;
            }
            for ancestor in winner.ancestors.iter().take_while(|it| it.id != stay.group) {
                let joined = self.groups.get(ancestor.id).and_then(|it| it.last_possible_join());
                let Some(joined) = joined.filter(|&it| it >= ancestor.since) else { continue };
                let (generation, epoch) = stay.vote.get_or_insert_default();
                match ancestor.id == *origin {
                    true => *epoch = joined.saturating_add(1).max(*epoch),
                    // Votes have room for the origin's epoch alone.
                    false => *generation = winner.generation + 1,
                }
                // It keeps its place among the words, which are published one at a time.
                votes.add(*origin, 0, 0);
            }
        }
    }
}
