//! Sets of ranks, which take little room however large the job is.

use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

/// A set of ranks, as the first and the last of each run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Runs(Vec<(Rank, Rank)>);

impl Runs {
    pub fn of(ranks: impl IntoIterator<Item = Rank>) -> Self {
        let mut ranks = Vec::from_iter(ranks);
        ranks.sort_unstable();
        Self(ranks.chunk_by(|a, b| b - a == 1).map(|run| (run[0], run[run.len() - 1])).collect())
    }

    /// All the ranks of a job of this `size`.
    pub fn all(size: u32) -> Self {
        Self(vec![(0, size - 1)])
    }

    /// In ascending order.
    pub fn ranks(&self) -> impl Iterator<Item = Rank> {
        self.0.iter().flat_map(|&(first, last)| first..=last)
    }

    pub fn contains(&self, rank: Rank) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&rank))
    }

    /// Whether a job of so many `ranks` has all of these sets' ranks, and no fewer than they have.
    pub fn fit<'a>(sets: impl IntoIterator<Item = &'a Self>, ranks: u32) -> bool {
        let mut runs = sets.into_iter().flat_map(|it| &it.0);
        let take = |left: u32, &(first, last): &(Rank, Rank)| {
            left.checked_sub(last.checked_sub(first).filter(|_| last < ranks)? + 1)
        };
        runs.try_fold(ranks, take).is_some()
    }
}
