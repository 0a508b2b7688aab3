//! Finds a straggler: a rank that waits less than its peers in every step, since they wait for it.
//!
//! A rank sees only calls, so it must first find its steps. A model's layers make like calls, and a
//! host that has a long batch is late for all of them. So steps are counted by the *marker*: of the
//! sizes that carry a real share of the bytes, the one that recurs least often. Steps are gathered
//! into blocks, and a rank is named if a paired t-test over the last ten finds it later than the
//! median of the others. See `journal/stragglers.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

/// How many blocks are compared. One more is reported, since ranks are not asked at one instant.
const BLOCKS: usize = 10;
/// A block has at least so many steps, and seconds.
const BLOCK: (u32, f64) = (4, 0.5);
/// A program may make calls of any number of sizes.
const MOST_SIZES: usize = 64;
/// The least share of a rank's bytes that its marker may have.
const MARKERS_SHARE: f64 = 0.005;
/// The least that is worth a word: as a share of a step, and in seconds for each.
const LEAST_LATENESS: (f64, f64) = (0.05, 0.005);
/// By how many standard errors a rank must be late. A status compares thousands, and is often asked.
const CERTAINTY: f64 = 6.0;

/// How long a rank has waited in its last steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// The size of its marker. Ranks with another, as in a pipeline, do other work.
    bytes: u64,
    /// The share of each block for which it had a collective open, the latest last.
    waits: Vec<f32>,
    /// The mean length of a step and of a block, and the age of the last block's end, in seconds.
    step_s: f32,
    block_s: f32,
    age_s: f32,
}

/// A rank that the others keep waiting for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Straggler {
    /// Which.
    pub rank: Rank,
    /// By how many seconds it is later in each step than the median rank.
    pub late_s: f64,
    /// By what share that makes a step longer, if no other rank is as late.
    pub cost: f64,
}

/// The end of a block.
#[derive(Clone, Copy)]
struct Mark {
    at: Time,
    calls: u64,
    busy: Duration,
}

/// The calls of one size.
struct Series {
    began: Time,
    marks: VecDeque<Mark>,
    last: Mark,
}

/// Follows one rank's collectives.
#[derive(Default)]
pub struct PaceMeter {
    sizes: BTreeMap<u64, Series>,
    last_call: Time,
}

impl Series {
    /// The mean time between its calls. Every size's is over its whole life, so that they compare.
    fn period_s(&self) -> Option<f64> {
        let life = (self.last.at - self.began).as_secs_f64();
        (life > 0.0).then(|| life / self.last.calls as f64)
    }
}

impl PaceMeter {
    /// Takes a call, and for how long in all the rank has had one open.
    pub fn handle_call(&mut self, at: Time, bytes: u64, busy: Duration) {
        self.last_call = at;
        let Some(series) = self.sizes.get_mut(&bytes) else {
            if self.sizes.len() == MOST_SIZES {
                // Sizes that have never recurred make way first.
                let spent = self.sizes.iter().min_by_key(|it| (it.1.last.calls > 0, it.1.last.at));
                spent.map(|it| *it.0).and_then(|it| self.sizes.remove(&it));
            }
            let last = Mark { at, calls: 0, busy };
            self.sizes.insert(bytes, Series { began: at, marks: [last].into(), last });
            return;
        };
        let last = Mark { at, calls: series.last.calls + 1, busy };
        series.last = last;
        // All ranks end their blocks at the same calls, if steps are long enough for that to matter.
        if last.calls.is_multiple_of(BLOCK.0.into())
            && series.marks.back().is_some_and(|it| (at - it.at).as_secs_f64() >= BLOCK.1)
        {
            if series.marks.len() == BLOCKS + 2 {
                series.marks.pop_front();
            }
            series.marks.push_back(last);
        }
    }

    /// `None` until it has had enough steps.
    pub fn pace(&self, now: Time) -> Option<Pace> {
        // Sizes that the program has done with, such as those of its start, do not count.
        let current = self.sizes.iter().filter_map(|(&bytes, it)| {
            let period = it.period_s()?;
            let age = (self.last_call - it.last.at).as_secs_f64();
            (age <= f64::from(BLOCK.0) * period).then_some((bytes, period, it))
        });
        let rate: f64 = current.clone().map(|it| it.0 as f64 / it.1).sum();
        let large = current.filter(|it| it.0 as f64 / it.1 >= MARKERS_SHARE * rate);
        let large = Vec::from_iter(large);
        // Of those that come once a step, all ranks must choose the same.
        let longest = large.iter().map(|it| it.1).fold(0.0, f64::max);
        let (bytes, _, Series { marks, .. }) = *large.iter().rfind(|it| it.1 > 0.75 * longest)?;
        let waits = marks.iter().zip(marks.iter().skip(1)).map(|(start, end)| {
            end.busy.saturating_sub(start.busy).as_secs_f32() / (end.at - start.at).as_secs_f32()
        });
        let (waits, start, end) = (Vec::from_iter(waits), marks.front()?, marks.back()?);
        let whole = (end.at - start.at).as_secs_f32();
        (waits.len() >= BLOCKS).then(|| Pace {
            bytes,
            step_s: whole / (end.calls - start.calls) as f32,
            block_s: whole / waits.len() as f32,
            age_s: (now - end.at).as_secs_f32(),
            waits,
        })
    }
}

/// The stragglers among ranks that have these paces, the costliest first.
pub fn stragglers<'a>(paces: impl Iterator<Item = (Rank, &'a Pace)>) -> Vec<Straggler> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (rank, pace) in paces.filter(|it| it.1.waits.len() >= BLOCKS) {
        kinds.entry(pace.bytes).or_default().push((rank, pace));
    }
    let mut found =
        Vec::from_iter(kinds.values().filter(|it| it.len() > 1).flat_map(|it| among_peers(it)));
    found.sort_by(|a, b| b.cost.total_cmp(&a.cost));
    found
}

fn among_peers(peers: &[(Rank, &Pace)]) -> Vec<Straggler> {
    let oldest = peers.iter().map(|it| it.1.age_s).fold(0.0, f32::max);
    let rows = Vec::from_iter(peers.iter().map(|(_, pace)| {
        let is_ahead = pace.age_s + pace.block_s / 2.0 < oldest && pace.waits.len() > BLOCKS;
        let end = pace.waits.len() - usize::from(is_ahead);
        Vec::from_iter(pace.waits[end - BLOCKS..end].iter().map(|&it| f64::from(it)))
    }));
    let blocks = Vec::from_iter((0..BLOCKS).map(|block| sorted(rows.iter().map(|it| it[block]))));
    let lateness = Vec::from_iter(rows.iter().map(|row| {
        let differences =
            || blocks.iter().zip(row).map(|(all, &own)| median_beside(own, all) - own);
        let mean = differences().sum::<f64>() / BLOCKS as f64;
        let squares: f64 = differences().map(|it| (it - mean).powi(2)).sum();
        (mean, (squares / (BLOCKS * (BLOCKS - 1)) as f64).sqrt())
    }));
    // Of many ranks, one will have had ten blocks that happen to be alike.
    let usual_error = sorted(lateness.iter().map(|it| it.1))[peers.len() / 2];
    // Two ranks have only nine degrees of freedom between them, and need 15 standard errors.
    let certainty = CERTAINTY * (1.0 + 1.5 / ((peers.len() - 1) as f64).powi(2));
    let judge = |(&(rank, pace), &(share, error)): (&(Rank, &Pace), &(f64, f64))| {
        let late_s = share * f64::from(pace.step_s);
        let is_sure = share > certainty * error.max(usual_error);
        (is_sure && (LEAST_LATENESS.0..1.0).contains(&share) && late_s >= LEAST_LATENESS.1)
            .then(|| Straggler { rank, late_s, cost: share / (1.0 - share) })
    };
    peers.iter().zip(&lateness).filter_map(judge).collect()
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

/// The median of `all`, which are sorted and at least two, less a rank's `own`.
fn median_beside(own: f64, all: &[f64]) -> f64 {
    let place = all.partition_point(|&it| it < own);
    let other = |index: usize| all[index + usize::from(index >= place)];
    (other((all.len() - 2) / 2) + other((all.len() - 1) / 2)) / 2.0
}

#[cfg(test)]
mod tests;
