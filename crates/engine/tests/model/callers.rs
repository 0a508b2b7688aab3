//! What the callers know: how many calls each has made, and how each call ended.

use std::collections::BTreeSet;
use std::ops::Range;

use graywire_plan::Member;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    member: Member,
    incarnation: u32,
    pub made: u64,
    /// Its latest resync's epoch, from 1, and how many calls it has made since.
    since: Nth,
}

pub type Nth = (u32, u64);

impl Caller {
    pub fn new(member: Member, incarnation: u32) -> Self {
        Self { member, incarnation, made: 0, since: (0, 0) }
    }

    pub fn resync(&mut self, epoch: u32) {
        self.since = (epoch + 1, 0);
    }

    pub fn is_first(&self) -> bool {
        self.incarnation == 0
    }

    /// Counts a call, and returns which it is, from 1.
    pub fn count(&mut self) -> Nth {
        self.made += 1;
        self.since.1 += 1;
        self.since
    }

    /// Which call has this `number`, given that the `open` ones are the last that it made.
    pub fn nth_of(&self, number: u64, open: &Range<u64>) -> Option<Nth> {
        (self.made > 0).then(|| (self.since.0, self.since.1 + 1 + number - open.end))
    }
}

/// All callers' calls, by which of its caller's each was.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Calls {
    /// Each with whether a rank's second process took part.
    pub ok: BTreeSet<(Nth, bool)>,
    /// Each with whose it was, if that process may yet be replaced.
    pub failed: BTreeSet<(Nth, Option<Member>)>,
    /// The epoch and number that each call was given, and its caller just after making it.
    admitted: BTreeSet<((u32, u64), Caller)>,
}

impl Calls {
    pub fn admit(&mut self, caller: Caller, place: (u32, u64)) {
        self.admitted.insert((place, caller));
    }

    /// Whether no call is both OK and failed. Only those that the `replaced` member's first process saw fail may
    /// succeed later, and only with its second: the count of calls that it alone had made is lost with it.
    pub fn are_agreed(&self, replaced: Option<Member>) -> bool {
        self.failed.iter().all(|&(nth, by)| {
            let is_forgotten = by.is_some() && by == replaced;
            !self.ok.contains(&(nth, false)) && (is_forgotten || !self.ok.contains(&(nth, true)))
        })
    }

    /// Whether calls that run together are their callers' n-th alike. A rank's second process
    /// counts from its own start, as a script does that has been started again.
    pub fn are_paired(&self) -> bool {
        let pairs = self.admitted.iter().flat_map(|a| self.admitted.iter().map(move |b| (a, b)));
        pairs.filter(|(a, b)| a.0 == b.0).all(|((_, a), (_, b))| a.since == b.since)
    }
}
