//! Refuses a join to a caller whose state may be older than steps that have committed.
//!
//! Other ranks may shrink a process away unknown to it, work, and end. Nothing can bring their steps
//! back. But the process that has *outlived* them must not hand its state to their replacements as
//! if it were the job's, so its next join is refused. A caller that joins again has chosen to go back.
//!
//! To have joined those ranks is not yet to have their state, so a [`Handover`] remembers them.

use graywire_wire::Rank;

use super::{Handover, Outlook};
use crate::outcome::{Agreement, Start};
use crate::views::election::Support;
use crate::{Engine, Error, GroupId, Ticket};

impl Handover {
    /// A call may have been made only to choose who sends the state. The caller's step tells: one
    /// that is lower than it came with is not that of its old state. A constant tells nothing.
    fn is_pending(&self) -> bool {
        !self.has_called || (self.own..self.highest).contains(&self.given) || self.unmoved.is_some()
    }
}

impl Engine {
    /// Says why the caller may not join this communicator, if it may not.
    pub(in crate::engine) fn check_join(&mut self, group: GroupId) -> Result<(), Error> {
        let verdict = self.check_outlived(self.shrinks.origin_of(group));
        if self.is_retired(group) {
            Err(Error::LeftOut)
        } else {
            verdict.and(self.check_uninvited(group))
        }
    }

    /// Every join is refused until a caller has [heard](Self::handle_heard) the error.
    pub(in crate::engine) fn check_outlived(&self, origin: GroupId) -> Result<(), Error> {
        if self.has_outlived(origin) { Err(Error::Outlived) } else { Ok(()) }
    }

    /// Refuses the joins that are already waiting, before they can vote with a replacement.
    pub(in crate::engine) fn review_joins(&mut self) {
        let awaited = self.groups.active.iter().filter(|(_, group)| group.is_awaited());
        for id in Vec::from_iter(awaited.map(|(&id, _)| id)) {
            if let Err(error) = self.check_join(id)
                && let Some(group) = self.groups.get_mut(id)
            {
                group.dismiss(error, &mut self.effects);
            }
        }
    }

    /// Follows the caller's hearing of the error.
    pub(in crate::engine) fn note_warning(&mut self, origin: GroupId) {
        self.views.handovers.remove(&origin);
        self.renew_outlook(origin);
    }

    /// Comes before the caller is told of this join.
    pub(super) fn follow_handover(&mut self, origin: GroupId, start: Start) {
        self.follow_fork(origin, start);
        let (view, told_in) = (&self.views.view, self.told_in(origin));
        if let Some(roster) = view.roster(origin).filter(|_| !self.has_state(origin)) {
            let is_shrunk =
                roster.group != origin || told_in.is_some_and(|it| it < roster.shrunk_in);
            let own = view.since(origin, self.config.rank, self.config.incarnation);
            let holders = Vec::from_iter(roster.members().filter(|&(rank, incarnation)| {
                view.since(origin, rank, incarnation) < own
                    && !self.has_successor((rank, incarnation))
            }));
            self.views.handovers.remove(&origin);
            if !holders.is_empty() {
                let (begun_after, (has_called, own, highest, unmoved)) =
                    (self.next_ticket, Default::default());
                let given = self.usage.step_of(view.group(origin));
                self.views.handovers.insert(
                    origin,
                    Handover {
                        is_shrunk,
                        holders,
                        begun_after,
                        has_called,
                        own,
                        highest,
                        given,
                        unmoved,
                    },
                );
            }
        }
        if let Some(handover) = self.views.handovers.get_mut(&origin).filter(|it| !it.has_called)
            && let Agreement::Differs { highest, .. } = start.agreement
        {
            handover.highest = Some(highest);
            let own = self.usage.step_of(self.views.view.group(origin));
            handover.own = handover.own.into_iter().chain(own).min();
        }
    }

    /// Comes before a resync at this `step` is checked.
    pub(in crate::engine) fn note_handover_step(&mut self, id: GroupId, step: u64) {
        let origin = self.shrinks.origin_of(id);
        self.note_fork_step(id, step);
        let Some(handover) = self.views.handovers.get_mut(&origin) else { return };
        handover.given = Some(step);
        if handover.highest.is_some_and(|it| it < step)
            || handover.unmoved.is_some_and(|it| it != step)
        {
            self.views.handovers.remove(&origin);
        }
    }

    /// Follows a call that has succeeded. The members may have gone back to a lower step together.
    pub(in crate::engine) fn note_handover_call(&mut self, id: GroupId, ticket: Ticket) {
        if self.groups.get(id).is_some_and(|it| it.size() == 1) {
            return;
        }
        for origin in [GroupId::WORLD, self.shrinks.origin_of(id)] {
            let handover = self.views.handovers.get_mut(&origin);
            if let Some(it) = handover.filter(|it| !it.has_called && it.begun_after < ticket.0) {
                it.unmoved = it.given.filter(|_| it.highest.is_none());
                (it.has_called, it.highest) = (true, it.highest.min(it.given));
            }
        }
    }

    fn has_successor(&self, (rank, incarnation): (Rank, u32)) -> bool {
        incarnation < self.processes.stage_of(rank).incarnation
    }

    pub(super) fn renew_outlook(&mut self, origin: GroupId) {
        let (replacements, store) = (self.processes.replacements(), self.effects.store_instance);
        let outlook = Outlook { replacements, store };
        self.views.first_outlook.get_or_insert(outlook);
        // A job may have thousands of subgroups, and the first outlook will do for those until then.
        if replacements > 0 || origin == GroupId::WORLD {
            self.views.outlooks.insert(origin, outlook);
        }
    }

    /// Whether all the members of a communicator that lacks this rank have been replaced, or
    /// deciders that may have chosen one.
    fn has_outlived(&self, origin: GroupId) -> bool {
        let handover = self.views.handovers.get(&origin).filter(|it| it.is_pending());
        let is_out = |rank| !self.views.view.has_rank(origin, rank);
        // It knows that it was behind, and has shrunk away the last that were not.
        if let Some(it) = handover.filter(|it| it.own < it.highest && !is_out(self.config.rank))
            && it.holders.iter().all(|&it| is_out(it.0) || self.has_successor(it))
            && (it.is_shrunk || it.holders.iter().any(|it| is_out(it.0)))
        {
            return !self.is_superseded();
        }
        let is_first = || self.config.incarnation == 0 && self.has_joined(origin);
        let first = self.views.first_outlook.filter(|_| is_first());
        let Some(since) = self.views.outlooks.get(&origin).copied().or(first) else {
            return false;
        };
        if since.replacements == self.processes.replacements() || self.is_superseded() {
            return false;
        }
        // Half can choose only by the log, and one process of the store forgets nothing.
        let is_log_whole = since.store.is_some() && since.store == self.effects.store_instance;
        let quorum = if is_log_whole { Support::Majority } else { Support::Half };
        let is_replaced = |rank| self.processes.is_replaced_since(rank, since.replacements);
        let has_made_way = |it: (Rank, u32)| is_replaced(it.0) && self.has_successor(it);
        let mut rosters = self.views.possible().filter_map(|it| it.roster(origin));
        rosters.any(|it| it.members().all(has_made_way))
            || handover.is_some_and(|it| {
                it.is_shrunk && it.holders.iter().all(|&it| self.has_successor(it))
            })
            || self.may_have_chosen(quorum, is_replaced)
    }
}
