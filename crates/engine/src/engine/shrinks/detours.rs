//! Fences a caller that comes back from a shrunk communicator by a plain recovery.
//!
//! The count of calls goes on through a shrink, but the communicator that was left keeps the count that it had. So the
//! ranks that were left out would run their next call with one that is many steps later, unless all have resynced.
//! So would members that had stopped at different calls of the shrunk one.

use graywire_wire::Rank;

use super::Detour;
use crate::group::Group;
use crate::{Engine, GroupId};

impl Engine {
    /// Notes that the caller has been given the last winner.
    pub(super) fn begin_detours(&mut self, origin: GroupId) {
        let Some(winner) = self.shrinks.lineages.get(&origin).and_then(|it| it.latest.as_ref())
        else {
            return;
        };
        let uncommitted_calls = self.groups.get(winner.child).map_or(0, Group::uncommitted_calls);
        for ancestor in &winner.ancestors {
            let left_out = ancestor.runs.ranks().filter(|&it| !winner.runs.contains(it));
            let left_out = left_out.map(|it| (it, self.processes.stage_of(it).incarnation));
            let detour =
                Detour { since: ancestor.since, uncommitted_calls, left_out: left_out.collect() };
            let detours = self.shrinks.detours.entry(ancestor.id).or_default();
            detours.entry(winner.child).or_insert(detour);
        }
    }

    /// Comes before any use of this communicator's count.
    pub(in crate::engine) fn end_detours(&mut self, id: GroupId) {
        let Some(detours) = self.shrinks.detours.get_mut(&id) else { return };
        let group = self.groups.fetch(id, &mut self.effects);
        let Some(start) = group.and_then(|it| it.latest_start()) else { return };
        let mut is_ahead = false;
        for (child, detour) in detours.extract_if(.., |_, it| it.since <= start.epoch) {
            let is_unreplaced = |&(rank, incarnation): &(Rank, u32)| {
                self.processes.stage_of(rank).incarnation == incarnation
            };
            if start.resynced_in < Some(detour.since)
                && let Some(child) = self.groups.fetch(child, &mut self.effects)
            {
                is_ahead |= child.uncommitted_calls() != detour.uncommitted_calls
                    || child.position().is_in_doubt
                    || child.fenced_calls().is_some()
                    || !child.is_unused() && detour.left_out.iter().any(is_unreplaced);
            }
        }
        if let Some(group) = self.groups.get_mut(id).filter(|_| is_ahead) {
            group.require_resync();
        }
    }
}
