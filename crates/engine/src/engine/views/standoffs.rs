//! Ends a wait in a subgroup's join for a member that is waiting in the job's.
//!
//! The job's join needs this process too, so neither wait could end before its timeout. That is
//! where a replacement begins, and where a peer goes after an error. So while the job is not whole,
//! a caller that waits in a subgroup asks a few of its members at a time where they are.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::Rank;

use super::Standoff;
use super::steps::{STANDOFFS, Step};
use crate::{Engine, Error, GroupId};

/// How long a round lasts, unless the timeout is short. Another thread has two to join the job in.
const ROUND: Duration = Duration::from_millis(500);
/// How many members are asked in each, besides as many replacements.
const SAMPLE: usize = 8;

impl Engine {
    pub(super) fn advance_standoff(&mut self) {
        let (now, waits) = (self.effects.now, self.waits_beside_job());
        let Some(round) = waits.iter().map(|it| ROUND.min(it.1 / 4)).min() else {
            if self.views.standoff.take().is_some() {
                self.cancel(STANDOFFS);
            }
            return;
        };
        let begin = |rounds| Standoff { next_at: now + round, rounds, in_job: BTreeSet::new() };
        let standoff = self.views.standoff.get_or_insert_with(|| begin(0));
        if now < standoff.next_at {
            return;
        }
        let Standoff { rounds, in_job, .. } =
            std::mem::replace(standoff, begin(standoff.rounds + 1));
        self.cancel(STANDOFFS);
        for (id, _) in waits {
            let ranks = self.ranks_of(id);
            if ranks.iter().any(|it| in_job.contains(it)) {
                self.give_way(id);
                continue;
            }
            let stride = ranks.len().div_ceil(SAMPLE);
            let first = (self.config.rank as usize + rounds) % stride;
            let newcomers = ranks.iter().filter(|&&it| self.awaits_admission(it)).take(SAMPLE);
            let asked = ranks.iter().skip(first).step_by(stride).chain(newcomers);
            let asked = BTreeSet::from_iter(asked.copied());
            self.send_step(STANDOFFS, asked, Step::WaitsInSubgroup);
        }
    }

    /// The subgroups whose joins the caller waits for while the job lacks it, and their timeouts.
    fn waits_beside_job(&self) -> Vec<(GroupId, Duration)> {
        let is_job = |id| self.shrinks.origin_of(id) == GroupId::WORLD;
        let joining = self.groups.active.values().filter(|it| it.is_joining());
        let waits = Vec::from_iter(joining.clone().filter_map(|it| Some((it.id(), it.timeout()?))));
        let job = || self.groups.get(self.views.view.group(GroupId::WORLD));
        let is_standoff = !waits.is_empty()
            && job().is_some_and(|it| !it.takes_calls())
            && !joining.into_iter().any(|it| is_job(it.id()));
        if is_standoff { waits } else { Vec::new() }
    }

    /// Whether the caller waits in a join of the job that is more than a plain recovery. Another of
    /// its threads may be about to come to a subgroup, so nothing less makes the peers give way.
    pub(super) fn waits_in_job(&self) -> bool {
        let mut joining = self.groups.active.values().filter(|it| it.is_joining());
        joining.any(|it| {
            self.shrinks.origin_of(it.id()) == GroupId::WORLD
                && (it.is_resyncing()
                    || self.must_resync(it.id())
                    || !self.is_told_of(it.id())
                    || it.ranks().any(|rank| self.awaits_admission(rank)))
        })
    }

    fn awaits_admission(&self, rank: Rank) -> bool {
        self.views.view.has_rank(GroupId::WORLD, rank) && !self.is_member(GroupId::WORLD, rank)
    }

    fn give_way(&mut self, id: GroupId) {
        let job = self.views.view.group(GroupId::WORLD);
        self.groups.get_mut(job).into_iter().for_each(|it| it.require_step());
        if let Some(group) = self.groups.get_mut(id) {
            group.dismiss(Error::ResyncNeeded, &mut self.effects);
        }
        self.has_work = true;
    }
}
