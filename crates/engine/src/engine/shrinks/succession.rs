//! Keeps a winner from going on beside its successor, once the job has grown whole again.
//!
//! Its members may have missed that join. The next claim then needs a quorum of them, and those that accept it *retire*
//! their communicator, as do those that hear of the join late, and those that go on in the larger one.

use super::Lineage;
use crate::entry::Claim;
use crate::group::Position;
use crate::outcome::paxos::Support;
use crate::{Engine, Error, GroupId};

impl Engine {
    /// Sets a `claim` aside, and says so, if the last winner came after it and its voters had not heard of it. Whoever
    /// goes by that claim lacks the job's state, and must not take the winner's place.
    pub(super) fn set_aside(&mut self, claim: &Claim) -> bool {
        let winner = self.shrinks.lineages.get(&claim.origin).and_then(|it| it.latest.as_ref());
        let winner = winner.filter(|it| it.is_rival_of(claim)).cloned();
        if winner.is_none_or(|it| !self.is_outgrown(claim) || self.is_outgrown(&it)) {
            return false;
        }
        let kept = self.shrinks.set_aside.entry(claim.origin).or_insert_with(|| claim.clone());
        if kept.generation < claim.generation {
            kept.clone_from(claim);
        }
        true
    }

    /// Takes those claims once the job has been whole again, so that all ranks count the same generations.
    pub(super) fn review_set_aside(&mut self) {
        for claim in std::mem::take(&mut self.shrinks.set_aside).into_values() {
            self.read_claim(claim);
        }
    }

    /// Ends for good the communicators that a `claim` passes over.
    pub(super) fn retire_before(&mut self, claim: &Claim) {
        let lineage = self.shrinks.lineages.entry(claim.origin).or_default();
        let Some(Claim { child, ancestors, .. }) = lineage.latest.clone() else { return };
        for id in ancestors.iter().map(|it| it.id).chain([child]) {
            if claim.ancestors.iter().all(|it| it.id != id) && !self.shrinks.is_retired(id) {
                self.retire(id);
            }
        }
    }

    /// Ends for good those that were shrunk from one in which this process has since voted for a collective. Once that
    /// has committed, the next claim needs no quorum of them, so to go back would be a shrink with no election.
    pub(super) fn retire_outgrown(&mut self) {
        let winners = self.shrinks.lineages.values().filter_map(|it| it.latest.as_ref());
        let regrown = winners.filter_map(|Claim { child, ancestors, .. }| {
            let smaller = ancestors.iter().skip(1).map(|it| it.id).chain([*child]);
            let mut live =
                ancestors.iter().zip(smaller).filter(|it| !self.shrinks.is_retired(it.1));
            live.find(|(it, _)| {
                self.groups.get(it.id).is_some_and(|group| group.may_be_used_since(it.since))
            })
        });
        for id in Vec::from_iter(regrown.map(|it| it.0.id)) {
            self.retire_after(id);
        }
    }

    /// Ends for good those that were shrunk from `regrown`, if it has been whole since.
    pub(super) fn retire_after(&mut self, regrown: GroupId) {
        let winners = self.shrinks.lineages.values().filter_map(|it| it.latest.clone());
        for Claim { child, ancestors, .. } in Vec::from_iter(winners) {
            let mut from_it = ancestors.iter().skip_while(|it| it.id != regrown);
            if let Some(first) = from_it.next()
                && let Some(group) = self.groups.fetch(regrown, &mut self.effects)
                && group.was_whole_since(first.since)
            {
                from_it.map(|it| it.id).chain([child]).for_each(|id| self.retire(id));
            }
        }
    }

    /// Notes with which processes this one has last joined each winner.
    pub(super) fn follow_winners(&mut self) {
        for Lineage { latest, joined_with, .. } in self.shrinks.lineages.values_mut() {
            let start = latest.as_ref().and_then(|it| self.groups.get(it.child)?.latest_start());
            if let Some(start) = start
                && joined_with.as_ref().is_none_or(|it| it.0 != start.epoch)
            {
                *joined_with = Some((start.epoch, self.processes.incarnations().collect()));
            }
        }
    }

    /// Ends for good each winner that some members may have left for a later one, once they have been replaced. They may
    /// have gone on, and their replacements must not bring it back.
    pub(super) fn retire_forsaken(&mut self) {
        let has_newcomer = |it: &&Lineage| {
            let Some((winner, (_, firsts))) = it.latest.as_ref().zip(it.joined_with.as_ref())
            else {
                return false;
            };
            let is_new = |(rank, now)| now > firsts.get(&rank).copied().unwrap_or(0);
            !self.shrinks.is_retired(winner.child)
                && self.processes.incarnations().any(|it| winner.runs.contains(it.0) && is_new(it))
        };
        let joined = |it: &Lineage| {
            Some((it.latest.clone()?, it.joined_with.clone()?.1, it.acceptor.accepted().cloned()))
        };
        let lineages = self.shrinks.lineages.values().filter(has_newcomer);
        for (winner, firsts, accepted) in Vec::from_iter(lineages.filter_map(joined)) {
            // Of the quorum that chose the later one, either some process still runs, or all are gone, and an exit shows a vote.
            let accepted = accepted.filter(|it| !self.is_outgrown(it));
            let contest = self.contest(winner.origin);
            let first = |rank| firsts.get(&rank).copied().unwrap_or(0);
            let is_replaced = |rank| self.processes.stage_of(rank).incarnation > first(rank);
            let has_voted = |rank| self.processes.has_voted(rank, first(rank), contest);
            let may_have_voted = |rank| {
                has_voted(rank) || is_replaced(rank) && self.processes.may_have_voted(rank, contest)
            };
            let ranks = Vec::from_iter(winner.runs.ranks());
            let is_forsaken = accepted.is_some_and(|claim| {
                claim.runs.ranks().filter(|&it| winner.runs.contains(it)).all(is_replaced)
            }) || ranks.iter().copied().any(has_voted)
                && Support::of(&ranks, may_have_voted) != Support::Short;
            if is_forsaken && !self.is_outgrown(&winner) {
                self.retire(winner.child);
            }
        }
    }

    pub(super) fn retire(&mut self, id: GroupId) {
        self.shrinks.retired.insert(id);
        if let Some(group) = self.groups.fetch(id, &mut self.effects) {
            group.dismiss(Error::LeftOut, &mut self.effects);
        }
    }

    /// Whether a communicator that the `claim` comes from is known to have been whole since.
    pub(super) fn is_outgrown(&mut self, claim: &Claim) -> bool {
        claim.ancestors.iter().any(|it| {
            let group = self.groups.fetch(it.id, &mut self.effects);
            group.is_some_and(|group| group.was_whole_since(it.since))
        })
    }

    /// Where the caller is among the `parent`'s calls. That is in doubt if other members may have gone back to a
    /// communicator that it comes from.
    pub(super) fn position_in(&mut self, origin: GroupId, parent: GroupId) -> Option<Position> {
        let mut position = self.groups.fetch(parent, &mut self.effects)?.position();
        let ancestors = self.shrinks.lineages.entry(origin).or_default().ancestors();
        position.is_in_doubt |= ancestors.iter().take_while(|it| it.id != parent).any(|ancestor| {
            let group = self.groups.fetch(ancestor.id, &mut self.effects);
            group.is_some_and(|it| it.may_have_been_whole_since(ancestor.since))
        });
        Some(position)
    }

    /// Whether this process's vote may make a majority. A replacement can join the whole job and not have read of the
    /// last shrink. If it has then voted for that generation again, the winner may be running until the next join.
    pub(super) fn remembers(&mut self, origin: GroupId) -> bool {
        let rival = self.shrinks.lineages.entry(origin).or_default().rival.clone();
        let is_in_doubt =
            self.config.incarnation > 0 && rival.is_some_and(|it| !self.is_outgrown(&it));
        self.is_known(origin) && !is_in_doubt && !self.is_stand_in(origin)
    }
}
