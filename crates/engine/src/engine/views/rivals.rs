//! Keeps a subgroup's replacements from going on beside the processes that they replace.
//!
//! A subgroup's calls need only its members. So if all of those were replaced with nobody to see
//! them exit, they may be cut off together and still commit, though they are no quorum of
//! [the job](super::doubles). Nobody joins that subgroup until one of them is known to have ended.

use std::collections::BTreeMap;
use std::ops::Range;

use graywire_wire::Rank;

use super::Remnant;
use crate::{Engine, GroupId};

impl Engine {
    /// The ranks of a subgroup that this process cannot join, since their old processes may be going on as it.
    pub fn rivalled(&self) -> Option<&[Rank]> {
        self.effects.rivalled.values().next().map(Vec::as_slice)
    }

    /// Comes once a view is the present one, and before its processes are admitted.
    pub(super) fn remember_remnant(&mut self) {
        let (view, processes) = (&self.views.view, &self.processes);
        let matters = |(&rank, old): (&Rank, &Range<u32>)| {
            processes.stage_of(rank).incarnation < old.end || processes.has_double(rank, old)
        };
        self.views.remnants.retain(|it| it.replaced.iter().any(matters));
        let members = view.roster(GroupId::WORLD).into_iter().flat_map(|it| it.members());
        let replaced =
            members.filter(|it| it.1 > 0).map(|(rank, new)| (rank, processes.admitted(rank)..new));
        let replaced = BTreeMap::from_iter(replaced.filter(|it| !it.1.is_empty()));
        if replaced.iter().any(matters) {
            let outside = (0..self.job.size()).filter(|&it| !view.has_rank(GroupId::WORLD, it));
            let outside = outside.map(|it| (it, processes.admitted(it)..u32::MAX)).collect();
            self.views.remnants.push(Remnant { replaced, outside });
        }
    }

    pub(super) fn review_rivals(&mut self) {
        let joining = self.groups.iter().filter(|it| it.is_joining()).map(|it| it.id());
        for id in Vec::from_iter(joining.chain(self.effects.rivalled.keys().copied())) {
            self.review_rivals_of(id);
        }
    }

    pub(in crate::engine) fn review_rivals_of(&mut self, id: GroupId) {
        match self.rivals_of(id) {
            Some(ranks) => _ = self.effects.rivalled.insert(id, ranks),
            None => self.views.has_bar_moved |= self.effects.rivalled.remove(&id).is_some(),
        }
    }

    /// The old processes cannot shrink without the job's deciders, so they are the subgroup as the view has it.
    fn rivals_of(&self, id: GroupId) -> Option<Vec<Rank>> {
        let (origin, processes) = (self.shrinks.origin_of(id), &self.processes);
        if origin == GroupId::WORLD || processes.replacements() == 0 {
            return None;
        }
        if let Some(roster) = self.views.view.roster(origin) {
            let is_doubled =
                |(rank, it): (Rank, u32)| processes.has_double(rank, &(it..it.saturating_add(1)));
            return roster
                .members()
                .all(is_doubled)
                .then(|| roster.members().map(|it| it.0).collect());
        }
        // A lone member's calls are its own affair.
        let ranks = Some(self.ranks_of(origin)).filter(|it| it.len() > 1)?;
        let is_new =
            |&rank: &Rank| processes.has_double(rank, &(processes.admitted(rank)..u32::MAX));
        let has_all = |it: &Remnant| {
            let old = |rank| it.replaced.get(rank).or_else(|| it.outside.get(rank));
            ranks.iter().all(|rank| old(rank).is_some_and(|old| processes.has_double(*rank, old)))
        };
        (ranks.iter().all(is_new) || self.views.remnants.iter().any(has_all)).then_some(ranks)
    }
}
