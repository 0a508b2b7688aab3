//! Works out from the log why an epoch ended. It is a fold, so every member names the same culprit.

use std::cmp::Reverse;

use graywire_wire::Rank;

use super::roster::Roster;
use crate::Cause;
use crate::entry::Complaint;

/// Besides the two that disagree, this many members say what they called: enough for a majority, and
/// too few to trouble the store.
const WITNESSES: u32 = 7;
/// So many accusations show trouble all over the job, and more would only trouble the store as well.
const MOST_ACCUSATIONS: usize = 64;

#[derive(Clone, Copy)]
struct Dispute {
    number: u64,
    parties: [Rank; 2],
}

struct Testimony {
    rank: Rank,
    signature: u64,
    call: String,
}

#[derive(Default)]
pub(super) struct Blame {
    /// A cause that needs no more evidence.
    certain: Option<Cause>,
    dispute: Option<Dispute>,
    testimony: Vec<Testimony>,
    accusations: Vec<Complaint>,
}

impl Blame {
    pub fn note_cause(&mut self, cause: Cause) {
        self.certain.get_or_insert(cause);
    }

    pub fn note_complaint(&mut self, by: Rank, complaint: Complaint, roster: &Roster) {
        match complaint {
            Complaint::Abandoned => self.note_cause(Cause::Abandoned(roster.culprit(by))),
            Complaint::Disagrees { number, with } => {
                self.dispute.get_or_insert(Dispute { number, parties: [by, with] });
            }
            Complaint::Silent(_) | Complaint::Late(_) => self.accusations.push(complaint),
        }
    }

    pub fn note_testimony(&mut self, rank: Rank, signature: u64, call: &str) {
        self.testimony.push(Testimony { rank, signature, call: call.into() });
    }

    pub fn has_heard_enough(&self) -> bool {
        self.accusations.len() >= MOST_ACCUSATIONS
    }

    pub fn is_disputed(&self) -> bool {
        self.dispute.is_some()
    }

    /// The number whose call this member should describe, if any.
    pub fn summons(&self, roster: &Roster) -> Option<u64> {
        let dispute = self.dispute?;
        let is_party = dispute.parties.contains(&roster.rank_of(roster.me));
        (is_party || roster.me < WITNESSES).then_some(dispute.number)
    }

    /// Whether waiting for more entries could not change the cause.
    pub fn is_certain(&self, roster: &Roster) -> bool {
        let has_spoken = |rank| self.testimony.iter().any(|testimony| testimony.rank == rank);
        let witnesses = (0..WITNESSES.min(roster.size())).map(|member| roster.rank_of(member));
        self.certain.is_some()
            || self.dispute.is_some_and(|dispute| witnesses.chain(dispute.parties).all(has_spoken))
    }

    pub fn cause(&self, roster: &Roster) -> Cause {
        // A rank that gives up over a mismatch is not its cause, but a death outranks any guess.
        (self.mismatch(roster))
            .or_else(|| self.certain.clone())
            .or_else(|| {
                self.dispute.map(|dispute| Cause::Misfit(roster.culprit(dispute.parties[1])))
            })
            .or_else(|| self.most_accused(roster))
            .unwrap_or(Cause::Deadline)
    }

    fn mismatch(&self, roster: &Roster) -> Option<Cause> {
        let allies = |of: &Testimony| {
            self.testimony.iter().filter(|other| other.signature == of.signature).count()
        };
        let usual = self.testimony.iter().max_by_key(|each| (allies(each), Reverse(each.rank)))?;
        let odd = self.testimony.iter().find(|each| each.signature != usual.signature)?;
        Some(Cause::Mismatch {
            odd: roster.culprit(odd.rank),
            called: odd.call.clone(),
            other: roster.culprit(usual.rank),
            expected: usual.call.clone(),
        })
    }

    fn most_accused(&self, roster: &Roster) -> Option<Cause> {
        let weight = |complaint: &&Complaint| {
            let accusers = self.accusations.iter().filter(|other| other == complaint).count();
            Reverse((matches!(complaint, Complaint::Silent(_)), accusers))
        };
        match *self.accusations.iter().min_by_key(weight)? {
            Complaint::Silent(rank) => Some(Cause::Silent(roster.culprit(rank))),
            Complaint::Late(rank) => Some(Cause::Late(roster.culprit(rank))),
            Complaint::Disagrees { .. } | Complaint::Abandoned => None,
        }
    }
}
