//! How much each server should own, so that the slowest finishes as early as it can.
//!
//! Count bytes in buffers, and let a partial sum be `width` times the size of a result. A server that
//! is the root of a fraction `root` of the chunks, and has `fan` children on average, must
//!
//! ```text
//! send     width * (1 - root) + fan
//! receive  (1 - root) + width * fan
//! ```
//!
//! and takes the greater of the two, over its bandwidth. The fans always add up to one less than the
//! count of servers, so one server's relief is the others' burden. The solver fills them like
//! vessels: it bisects for the least time in which all together can take the whole burden.

use std::collections::BTreeMap;

use crate::real::Real;

/// No server takes longer than this, in the time that a healthy one needs to send one buffer.
const LONGEST_TIME: Real = Real::of(1_000_000_000);

/// Roots stay evenly shared among the groups unless that costs more bytes than this. In a large group
/// they hardly matter, so evening out a trifle would move nearly all of them, and cut every cell finer.
const EVEN_ROOTS_WORTH: Real = Real::ratio(101, 100);

/// The same where remainder chunks are avoided: uneven roots need them along both axes, which can triple
/// the messages. And between two groups, where they only trade sending for receiving: the group with few
/// sends early in a step and receives late, and loses more time than the bytes save.
const COARSE_EVEN_ROOTS_WORTH: Real = Real::ratio(105, 100);

/// The same where the processor is the limit, and each of those messages costs as much as kilobytes do.
const COSTLY_EVEN_ROOTS_WORTH: Real = Real::ratio(130, 100);

/// What a call's time goes on, and so how much balance its plan gives up for fewer messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Bound {
    Bytes,
    /// The chunks all set out at about the same time, so hops and messages count as well.
    Latency,
    Processor,
}

/// The time that a server of full bandwidth takes.
pub(crate) fn load(width: Real, root: Real, fan: Real) -> Real {
    Real::max(width * (Real::ONE - root) + fan, Real::ONE - root + width * fan)
}

/// The most children on average that a server can serve if it moves at most `budget` each way.
pub(crate) fn most_fan(width: Real, root: Real, budget: Real) -> Real {
    Real::min(budget - width * (Real::ONE - root), (budget - Real::ONE + root) / width)
        .max(Real::ZERO)
}

/// The least time for which `enough` holds, given that it holds for all greater ones.
pub(crate) fn least_time(enough: impl Fn(Real) -> bool) -> Real {
    let mut high = Real::of(2);
    while high < LONGEST_TIME && !enough(high) {
        high = high + high;
    }
    bisect(high, enough).1
}

/// Close values in `0..=high` on either side of where `holds` becomes true.
fn bisect(mut high: Real, holds: impl Fn(Real) -> bool) -> (Real, Real) {
    let mut low = Real::ZERO;
    for _ in 0..24 {
        let middle = (low + high) * Real::HALF;
        *(if holds(middle) { &mut high } else { &mut low }) = middle;
    }
    (low, high)
}

/// The weights of a two-level forest, in no particular unit.
#[derive(Clone)]
pub(crate) struct Weights {
    /// How much each server owns within its group.
    pub owners: Vec<Vec<Real>>,
    /// How much each group is the root of.
    pub roots: Vec<Real>,
}

impl Weights {
    /// The same, but every group owns as the `pattern` does.
    pub fn following(mut self, pattern: Option<usize>) -> Self {
        if let Some(pattern) = pattern {
            let owned = self.owners[pattern].clone();
            self.owners.fill(owned);
        }
        self
    }
}

/// A group whose weights every other could take without becoming the slowest: seat for seat it has no
/// more bandwidth than any, and it has as many roots.
///
/// Groups that own alike need no remainder chunks, which in a group of four nearly double the messages.
pub(crate) fn pattern(groups: &[Vec<u16>], roots: &[Real]) -> Option<usize> {
    let total = |group: &usize| groups[*group].iter().copied().map(u32::from).sum::<u32>();
    let weakest = (0..groups.len()).min_by_key(total)?;
    let can_follow = |(group, &root): (&Vec<u16>, &Real)| {
        group.len() == groups[weakest].len()
            && group.iter().zip(&groups[weakest]).all(|(ours, theirs)| ours >= theirs)
            && root <= roots[weakest]
    };
    groups.iter().zip(roots).all(can_follow).then_some(weakest)
}

/// Weighs a forest, given the bandwidth of each server of each group in thousandths.
pub(crate) fn weigh(groups: &[Vec<u16>], width: Real, bound: Bound) -> Weights {
    // Most groups are alike, and so are most servers of a group: each kind is solved once.
    let censuses: Vec<_> = groups.iter().map(|group| census(group.iter().copied())).collect();
    let kinds = census(censuses.iter());
    let model = |servers| GroupWeights { servers, other_groups: Real::of(groups.len() - 1), width };
    let time = least_time(|time| {
        let roots =
            kinds.iter().map(|&(kind, count)| model(kind).most_root(time) * Real::of(count));
        roots.sum::<Real>() >= Real::ONE
    });
    let even = Real::ONE / Real::of(groups.len());
    let worth = match bound {
        Bound::Bytes if groups.len() != 2 => EVEN_ROOTS_WORTH,
        Bound::Bytes | Bound::Latency => COARSE_EVEN_ROOTS_WORTH,
        Bound::Processor => COSTLY_EVEN_ROOTS_WORTH,
    };
    let stay_even = kinds.iter().all(|&(kind, _)| model(kind).copes(even, time * worth));
    let most_root = |kind| if stay_even { even } else { model(kind).most_root(time) };
    let most: BTreeMap<_, _> = kinds.iter().map(|&(kind, _)| (kind, most_root(kind))).collect();
    let roots: Vec<Real> = censuses.iter().map(|kind| most[kind]).collect();
    let total: Real = roots.iter().copied().sum();

    let mut times = BTreeMap::new();
    let owners = groups.iter().zip(&censuses).map(|(servers, kind)| {
        let (group, root) = (model(kind), most[kind] / total);
        // A group that is too degraded to keep up even with no roots still has a best time of its own.
        let time = *times.entry(kind).or_insert_with(|| least_time(|time| group.copes(root, time)));
        servers.iter().map(|&permille| group.most_owned(permille, root, time)).collect()
    });
    Weights { owners: owners.collect(), roots }
}

/// The distinct items, ascending, and how many there are of each.
pub(crate) fn census<T: Ord>(items: impl Iterator<Item = T>) -> Vec<(T, usize)> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts.into_iter().collect()
}

/// One group, as the solver sees it.
struct GroupWeights<'a> {
    /// How many servers have each bandwidth.
    servers: &'a Vec<(u16, usize)>,
    other_groups: Real,
    width: Real,
}

impl GroupWeights<'_> {
    /// The greatest fraction of the chunks that can be rooted here.
    fn most_root(&self, time: Real) -> Real {
        if self.copes(Real::ONE, time) {
            return Real::ONE;
        }
        bisect(Real::ONE, |root| !self.copes(root, time)).0
    }

    /// Whether every chunk finds an owner here, when the fraction `root` of them are rooted here too.
    fn copes(&self, root: Real, time: Real) -> bool {
        let owned = self
            .servers
            .iter()
            .map(|&(permille, count)| self.most_owned(permille, root, time) * Real::of(count));
        owned.sum::<Real>() >= Real::ONE
    }

    fn most_owned(&self, permille: u16, root: Real, time: Real) -> Real {
        let size: usize = self.servers.iter().map(|&(_, count)| count).sum();
        let fan = Real::of(size - 1) + self.other_groups * root;
        let budget = time * Real::of(permille.into()) / Real::of(1000);
        let limit = |base: Real, slope: Real| {
            if slope > Real::ZERO { (budget - base) / slope } else { Real::ONE }
        };
        let (send_slope, receive_slope) = (fan - self.width * root, self.width * fan - root);
        let most = Real::min(limit(self.width, send_slope), limit(Real::ONE, receive_slope));
        // Among very few servers an owner sends less than others, as results are the narrower. Then
        // owning is a relief, up to the point where it receives as much as it sends.
        let least = if send_slope < Real::ZERO { Real::ONE / (fan + root) } else { Real::ZERO };
        most.max(least).min(Real::ONE)
    }
}
