//! Finds the odd one out when members have made different calls, by a majority of a few.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use graywire_wire::Rank;

use crate::Cause;
use crate::group::membership::Membership;

/// Besides the two that disagree, this many members describe their calls: enough for a majority, and
/// too few to trouble the store.
pub(super) const SAMPLE: u32 = 7;

pub(super) struct Mismatch {
    /// The call's.
    pub number: u64,
    pub parties: [Rank; 2],
    /// Each rank's signature of it, and its description.
    pub calls: BTreeMap<Rank, (u64, String)>,
}

impl Mismatch {
    /// The ranks that have yet to describe their calls.
    pub fn missing(&self, membership: &Membership) -> impl Iterator<Item = Rank> {
        let sample = (0..SAMPLE.min(membership.size())).map(|member| membership.rank_of(member));
        sample.chain(self.parties).filter(|rank| !self.calls.contains_key(rank))
    }

    /// If no two descriptions differ. Only the sizes can be at fault once both parties' are there, and until then either may be.
    pub fn cause_without_majority(&self, membership: &Membership) -> Cause {
        let [one, other] = self.parties.map(|rank| membership.culprit(rank));
        match one == other || self.parties.iter().all(|rank| self.calls.contains_key(rank)) {
            true => Cause::SizeMismatch(other),
            false => Cause::Unlike(one, other),
        }
    }

    pub fn cause(&self, membership: &Membership) -> Option<Cause> {
        let alike = |signature| self.calls.values().filter(|it| it.0 == signature).count();
        let (&other, usual) =
            self.calls.iter().max_by_key(|&(rank, it)| (alike(it.0), Reverse(rank)))?;
        let (&odd, called) = self.calls.iter().find(|(_, it)| it.0 != usual.0)?;
        Some(Cause::Mismatch {
            odd: membership.culprit(odd),
            called: called.1.clone(),
            other: membership.culprit(other),
            expected: usual.1.clone(),
        })
    }
}
