//! Weighs what members have said of each other into one name.
//!
//! Silence cuts both ways: a rank that has gone deaf accuses a healthy one, and its accusation gets
//! through. So the first few accusations each get a *hearing*. Accuser and accused are both to *plead*,
//! which a rank can do only if it both reads the log and writes to it. One that stays away is to blame.
//! If both come, the fault is over or is in the fabric alone, and it matters who could hear third parties.

use std::collections::BTreeSet;

use graywire_wire::Rank;

use super::roster::Roster;
use crate::Cause;
use crate::entry::{Complaint, View};
use crate::outcome::Tree;

/// So many accusations show trouble all over the job, and more would only trouble the store as well.
const MOST_ACCUSATIONS: usize = 64;
const MOST_HEARINGS: usize = 8;
const MOST_HEARINGS_OF_ONE: usize = 2;

/// A reason to blame a rank, from the weakest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// It may be waiting for somebody else.
    Late,
    /// It is out of touch with one rank, and nothing says that the fault is the other's.
    Unheard,
    /// It hears none of several servers.
    Alone,
    /// One that hears others cannot hear it.
    Silent,
    /// It says that it was not running.
    Away,
    /// It did not plead.
    Absent,
}

#[derive(Default)]
pub(super) struct Inquest {
    accusations: Vec<(Rank, Complaint)>,
    /// Each one's accuser and accused.
    hearings: Vec<[Rank; 2]>,
    /// How many of those began early enough for staying away to mean something.
    completed: usize,
    pleas: BTreeSet<Rank>,
}

impl Inquest {
    pub fn note_complaint(&mut self, by: Rank, complaint: Complaint) {
        self.accusations.push((by, complaint));
        if let Complaint::Silent(rank, _) = complaint
            && self.hearings.len() < MOST_HEARINGS
            && self.hearings.iter().filter(|it| it[1] == rank).count() < MOST_HEARINGS_OF_ONE
        {
            self.hearings.push([by, rank]);
        }
    }

    /// A member's time has run out, and it knows of nobody to blame. The root may have known.
    pub fn note_timeout(&mut self, by: Rank, root: Rank) {
        if self.hearings.is_empty() && by != root {
            self.hearings.push([by, root]);
        }
    }

    pub fn note_plea(&mut self, by: Rank) {
        self.pleas.insert(by);
    }

    pub fn note_close(&mut self, completed: usize) {
        self.completed = completed;
    }

    pub fn has_heard_enough(&self) -> bool {
        self.accusations.len() >= MOST_ACCUSATIONS
    }

    pub fn hearings(&self) -> usize {
        self.hearings.len()
    }

    pub fn summons(&self, rank: Rank) -> bool {
        self.hearings.iter().flatten().any(|&party| party == rank)
    }

    /// The strongest evidence decides, then how much of it there is, and then which came first.
    pub fn cause(&self, roster: &Roster) -> Option<Cause> {
        let absent = self.hearings.iter().take(self.completed).filter_map(|parties| {
            let absent = parties.iter().rfind(|party| !self.pleas.contains(party))?;
            Some((Evidence::Absent, *absent))
        });
        let accused = self.accusations.iter().filter_map(|&(by, it)| self.evidence(by, it, roster));
        let all: Vec<_> = accused.chain(absent).collect();
        let weight =
            |it: &&(Evidence, Rank)| (it.0, all.iter().filter(|other| other == it).count());
        Some(match *all.iter().rev().max_by_key(weight)? {
            (Evidence::Late, rank) => Cause::Late(roster.culprit(rank)),
            (_, rank) => Cause::Silent(roster.culprit(rank)),
        })
    }

    fn evidence(
        &self,
        by: Rank,
        complaint: Complaint,
        roster: &Roster,
    ) -> Option<(Evidence, Rank)> {
        Some(match complaint {
            Complaint::Late(rank) => (Evidence::Late, rank),
            Complaint::Silent(rank, View::Narrow) => {
                (Evidence::Unheard, self.judge_between(by, rank, roster)?)
            }
            Complaint::Silent(_, View::Dark) => (Evidence::Alone, by),
            Complaint::Silent(rank, View::Clear) => (Evidence::Silent, rank),
            Complaint::Away => (Evidence::Away, by),
            Complaint::Disagrees { .. } | Complaint::Abandoned => return None,
        })
    }

    /// An accuser that has no other server to compare with is believed if most of the accused's
    /// neighbours say the same.
    fn judge_between(&self, by: Rank, accused: Rank, roster: &Roster) -> Option<Rank> {
        let member = roster.member_of(accused)?;
        let is_remote = |&it: &u32| roster.layout.server_of(it) != roster.layout.server_of(member);
        let neighbours = Tree::new(&roster.layout, member).neighbours().filter(is_remote).count();
        let is_alike =
            |it: &&(Rank, Complaint)| matches!(it.1, Complaint::Silent(rank, _) if rank == accused);
        let accusers = self.accusations.iter().filter(is_alike).count();
        let is_cleared = self.pleas.contains(&accused) && 2 * accusers <= neighbours;
        Some(if is_cleared { by } else { accused })
    }
}
