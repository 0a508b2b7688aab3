//! Refuses joins with a rank that has gone to a new process that is *uninvited*: nobody has said
//! that it belongs to this job. It may be its wrapper's next trial.
//!
//! Only a process that had joined before it came refuses. The new one's own join waits,
//! and succeeds once every other rank has a new process too.

use std::collections::BTreeSet;

use graywire_wire::{Rank, Time};

use super::Engine;
use crate::group::Group;
use crate::{Error, GroupId};

#[derive(Default)]
pub(super) struct Uninvited {
    /// By rank and incarnation, since a store that is refilled may tell of one again.
    known: BTreeSet<(Rank, u32)>,
    /// The ranks of those that came after this process had joined.
    shunned: BTreeSet<Rank>,
}

impl Uninvited {
    pub fn check(&self, mut ranks: impl Iterator<Item = Rank>) -> Result<(), Error> {
        let found = self.shunned.first().and_then(|_| ranks.find(|it| self.shunned.contains(it)));
        let Some(rank) = found else { return Ok(()) };
        Err(Error::NotJoined(format!(
            "rank {rank} will not come back: its task has gone on to another process, which may be \
             a wrapper's next trial; if that is a restart, give each job a GRAYWIRE_ATTEMPT of its own"
        )))
    }
}

impl Engine {
    /// Takes the log's word that this process is uninvited. That must come before its own entries.
    pub fn handle_uninvited(&mut self, now: Time, process @ (rank, _): (Rank, u32)) {
        self.effects.now = now;
        if self.uninvited.known.insert(process)
            && rank != self.config.rank
            && self.groups.active.values().any(|it| it.has_joined())
        {
            self.uninvited.shunned.insert(rank);
            self.review_joins();
            self.has_work = true;
        }
    }

    pub(super) fn check_uninvited(&self, group: GroupId) -> Result<(), Error> {
        self.uninvited.check(self.groups.get(group).into_iter().flat_map(Group::ranks))
    }
}
