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
    pub ok: BTreeSet<Nth>,
    pub failed: BTreeSet<Nth>,
    /// The epoch and number that each call was given, and its caller just after making it.
    admitted: BTreeSet<((u32, u64), Caller)>,
}

impl Calls {
    pub fn admit(&mut self, caller: Caller, place: (u32, u64)) {
        self.admitted.insert((place, caller));
    }

    /// Whether calls that run together are their callers' n-th alike. A rank's second process may
    /// begin anywhere, but must then stay the same distance from each other caller, until they resync.
    pub fn are_paired(&self) -> bool {
        let mut distances = std::collections::BTreeMap::new();
        let pairs = self.admitted.iter().flat_map(|a| self.admitted.iter().map(move |b| (a, b)));
        pairs.filter(|(a, b)| a.0 == b.0).all(|((_, a), (_, b))| {
            let distance = a.since.1.wrapping_sub(b.since.1);
            let are_alike = [a, b].iter().all(|it| it.incarnation == 0 || it.since.0 > 0);
            let pair = [a, b].map(|it| (it.member, it.incarnation, it.since.0));
            *distances.entry(pair).or_insert(distance) == distance
                && (!are_alike || a.since == b.since)
        })
    }
}
