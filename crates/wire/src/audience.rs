//! Which ranks need an entry of the job's log. The entry's name begins with that.

use core::fmt;
use core::ops::RangeInclusive;

use crate::Rank;

/// Evenly spaced ranks, as the rows and columns of a device mesh are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Audience {
    first: Rank,
    last: Rank,
    step: Rank,
}

impl Audience {
    /// The least that includes all of `ranks`, which may be in any order.
    pub fn of(ranks: &[Rank]) -> Option<Self> {
        let (first, last) = (*ranks.iter().min()?, *ranks.iter().max()?);
        let step = ranks.iter().fold(0, |step, rank| common_divisor(rank - first, step));
        Some(Self { first, last, step: step.max(1) })
    }

    /// The one with which `name` begins. An entry that names none is for every rank.
    pub fn in_name(name: &str) -> Option<Self> {
        let mut numbers = name.strip_prefix("to/")?.split('/').map(|it| it.parse().ok());
        let (first, last, step) = (numbers.next()??, numbers.next()??, numbers.next()??);
        (step > 0).then_some(Self { first, last, step })
    }

    /// Whether it includes any of `ranks`.
    pub fn meets(self, ranks: &RangeInclusive<Rank>) -> bool {
        let steps = ranks.start().saturating_sub(self.first).div_ceil(self.step);
        let nearest = u64::from(self.first) + u64::from(steps) * u64::from(self.step);
        nearest <= self.last.min(*ranks.end()).into()
    }
}

/// The beginning of a name.
impl fmt::Display for Audience {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "to/{}/{}/{}/", self.first, self.last, self.step)
    }
}

fn common_divisor(a: Rank, b: Rank) -> Rank {
    if b == 0 { a } else { common_divisor(b, a % b) }
}
