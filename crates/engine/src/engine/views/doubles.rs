//! Keeps replacements from going on beside the processes that they replace.
//!
//! A rank is *doubled* from its replacement until a view has that, unless the old process is known
//! to have ended. It may only be cut off. So doubled ranks are *barred* from every join while the
//! deciders that are gone may have chosen a view of which the rest know nothing.

use std::collections::BTreeSet;

use graywire_wire::Rank;

use crate::Engine;
use crate::views::election::Support;
use crate::views::{Process, View};

impl Engine {
    /// The ranks that cannot join, since the processes that they replace may be going on as the job.
    pub fn barred(&self) -> &BTreeSet<Rank> {
        &self.effects.barred
    }

    pub(super) fn review_doubles(&mut self) {
        let is_lost = self.may_have_chosen(Support::Half, |_| true);
        let barred = BTreeSet::from_iter(self.processes.doubled().take_while(|_| is_lost));
        self.views.has_bar_moved |= barred != self.effects.barred;
        self.effects.barred = barred;
    }

    pub(super) fn advance_doubles(&mut self) {
        if std::mem::take(&mut self.views.has_bar_moved) {
            self.groups.activate_held();
            for group in self.groups.active.values_mut().filter(|it| it.is_joining()) {
                group.pursue_joins(&mut self.effects);
            }
        }
    }

    /// Whether deciders that are gone, of the ranks that `count`, may have chosen a view by
    /// themselves: as a `quorum`, or as the last of all.
    pub(super) fn may_have_chosen(&self, quorum: Support, counts: impl Fn(Rank) -> bool) -> bool {
        self.views.possible().any(|View { id, deciders, .. }| {
            let is_gone = |it: Process| counts(it.rank) && self.processes.is_gone(it);
            let has_voted = |it| is_gone(it) && self.processes.may_have_voted(it, *id);
            Support::of(deciders, has_voted) >= quorum
                || deciders.iter().all(|&it| is_gone(it))
                    && deciders.iter().any(|&it| has_voted(it))
        })
    }
}
