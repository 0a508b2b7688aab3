//! Weighs what members have said of each other into one name.
//!
//! Silence cuts both ways: a rank that has gone deaf accuses a healthy one, and its accusation gets
//! through. So the first few accusations each get a *hearing*. Accuser and accused are both to *plead*,
//! which a rank can do only if it both reads the log and writes to it. One that stays away is to blame.
//! If both come, the fault is over or is in the fabric alone, and it matters who could hear third parties.
//! Where that does not tell the two apart, both are named.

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
    /// It is out of touch with one rank, and the fault may be at either end.
    Apart,
    /// It is out of touch with several.
    Shunned,
    /// One that claims to hear others cannot hear it, but several cannot hear that one.
    Contested,
    /// It hears none of several servers.
    Alone,
    /// One that hears others cannot hear it.
    Silent,
    /// It says that it was not running.
    Away,
    /// It did not plead.
    Absent,
}

#[derive(Clone, Copy)]
struct Charge {
    evidence: Evidence,
    rank: Rank,
    /// The rank at the other end of the path.
    other: Rank,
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

    pub fn is_empty(&self) -> bool {
        self.accusations.is_empty()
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

    /// The strongest evidence decides, then how much there is of it and of any, and then which came first.
    pub fn cause(&self, roster: &Roster) -> Option<Cause> {
        let accused = self.accusations.iter().filter_map(|&(by, it)| self.charge(by, it, roster));
        let absent = self.hearings.iter().take(self.completed).filter_map(|&it| self.absentee(it));
        let all: Vec<_> = accused.chain(absent).collect();
        let weight = |charge: &&Charge| {
            let against = || all.iter().filter(|it| it.rank == charge.rank);
            let alike = against().filter(|it| it.evidence == charge.evidence);
            (charge.evidence, alike.count(), against().count())
        };
        let Charge { evidence, rank, other } = *all.iter().rev().max_by_key(weight)?;
        Some(match evidence {
            Evidence::Late => Cause::Late(roster.culprit(rank)),
            Evidence::Apart | Evidence::Contested => {
                Cause::Apart(roster.culprit(rank), roster.culprit(other))
            }
            _ => Cause::Silent(roster.culprit(rank)),
        })
    }

    fn charge(&self, by: Rank, complaint: Complaint, roster: &Roster) -> Option<Charge> {
        let against = |evidence, rank| Charge { evidence, rank, other: by };
        Some(match complaint {
            Complaint::Late(rank) => against(Evidence::Late, rank),
            Complaint::Silent(_, View::Dark) => against(Evidence::Alone, by),
            Complaint::Silent(rank, _) if self.courier_of(rank, roster).is_some() => {
                against(Evidence::Silent, self.courier_of(rank, roster)?)
            }
            Complaint::Silent(rank, View::Clear) => match self.accusers_of(by) {
                0 | 1 => against(Evidence::Silent, rank),
                _ => against(Evidence::Contested, rank),
            },
            Complaint::Silent(rank, View::Narrow) if self.is_cleared(rank, roster) => {
                Charge { evidence: Evidence::Apart, rank: by, other: rank }
            }
            Complaint::Silent(rank, _) if self.accusers_of(rank) >= 2 => {
                against(Evidence::Shunned, rank)
            }
            Complaint::Silent(rank, _) => against(Evidence::Apart, rank),
            Complaint::Away => against(Evidence::Away, by),
            Complaint::Disagrees { .. } | Complaint::Abandoned => return None,
        })
    }

    /// The charge against a party that did not plead.
    fn absentee(&self, [by, accused]: [Rank; 2]) -> Option<Charge> {
        let rank = *[accused, by].iter().find(|party| !self.pleas.contains(party))?;
        // A root that was summoned on no suspicion is excused if it has been heard at all, or if
        // there is other evidence and the summons may have reached neither party.
        let excuses = |&(other, it): &(Rank, Complaint)| {
            other == rank || it == Complaint::Late(rank) || !self.pleas.contains(&by)
        };
        let is_excused =
            rank == accused && self.accusers_of(rank) == 0 && self.accusations.iter().any(excuses);
        (!is_excused).then_some(Charge { evidence: Evidence::Absent, rank, other: by })
    }

    /// The rank of its own server that `accused` blames. That one may have been carrying its mail.
    fn courier_of(&self, accused: Rank, roster: &Roster) -> Option<Rank> {
        self.accusations.iter().find_map(|&(by, complaint)| match complaint {
            Complaint::Silent(mate, _) | Complaint::Late(mate) if by == accused => {
                (roster.culprit(mate).server == roster.culprit(by).server).then_some(mate)
            }
            _ => None,
        })
    }

    /// How many say that `accused` is silent.
    fn accusers_of(&self, accused: Rank) -> usize {
        let names = |it: &Complaint| matches!(*it, Complaint::Silent(rank, _) if rank == accused);
        self.accusations.iter().filter(|it| names(&it.1)).count()
    }

    /// Whether `accused` has pleaded, and at least half its neighbours have nothing against it.
    fn is_cleared(&self, accused: Rank, roster: &Roster) -> bool {
        roster.member_of(accused).is_some_and(|member| {
            let is_remote =
                |&it: &u32| roster.layout.server_of(it) != roster.layout.server_of(member);
            let neighbours =
                Tree::new(&roster.layout, member).neighbours().filter(is_remote).count();
            self.pleas.contains(&accused) && 2 * self.accusers_of(accused) <= neighbours
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use graywire_plan::Layout;

    use super::*;

    #[test]
    fn a_paused_courier_is_named_and_not_the_rank_whose_mail_it_had() {
        let roster = Roster::world(&Arc::new(Layout::uniform(3, 2, 3)), 0);
        for of_courier in [Complaint::Silent(5, View::Clear), Complaint::Late(5)] {
            let mut inquest = Inquest::default();
            inquest.note_complaint(0, Complaint::Silent(4, View::Clear));
            inquest.note_complaint(4, of_courier);
            assert_eq!(inquest.cause(&roster), Some(Cause::Silent(roster.culprit(5))));
        }
    }
}
