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

/// No server takes longer than this, in the time that a healthy one needs to send one buffer.
const LONGEST_TIME: f64 = 1e9;

/// Roots stay evenly shared among the groups unless that costs more bytes than this. In a large group
/// they hardly matter, so evening out a trifle would move nearly all of them, and cut every cell finer.
const EVEN_ROOTS_WORTH: f64 = 1.01;

/// The same where slivers are shunned: uneven roots need them along both axes, which can triple the messages.
/// And between two groups, where they only trade sending for receiving: the group with few sends early
/// in a step and receives late, and loses more time than the bytes save.
const COARSE_EVEN_ROOTS_WORTH: f64 = 1.05;

/// The time that a server of full bandwidth takes.
pub(crate) fn load(width: f64, root: f64, fan: f64) -> f64 {
    f64::max(width * (1.0 - root) + fan, 1.0 - root + width * fan)
}

/// The most children on average that a server can serve if it moves at most `budget` each way.
pub(crate) fn most_fan(width: f64, root: f64, budget: f64) -> f64 {
    f64::min(budget - width * (1.0 - root), (budget - 1.0 + root) / width).max(0.0)
}

/// The least time for which `enough` holds, given that it holds for all greater ones.
pub(crate) fn least_time(enough: impl Fn(f64) -> bool) -> f64 {
    let mut high = 2.0;
    while high < LONGEST_TIME && !enough(high) {
        high *= 2.0;
    }
    bisect(high, enough).1
}

/// Close values in `0.0..=high` on either side of where `holds` becomes true.
fn bisect(mut high: f64, holds: impl Fn(f64) -> bool) -> (f64, f64) {
    let mut low = 0.0;
    for _ in 0..24 {
        let middle = (low + high) / 2.0;
        *(if holds(middle) { &mut high } else { &mut low }) = middle;
    }
    (low, high)
}

/// The weights of a two-level forest, in no particular unit.
#[derive(Clone)]
pub(crate) struct Weights {
    /// How much each server owns within its group.
    pub owners: Vec<Vec<f64>>,
    /// How much each group is the root of.
    pub roots: Vec<f64>,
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
/// Groups that own alike need no slivers, which in a group of four nearly double the messages.
pub(crate) fn pattern(groups: &[Vec<u16>], roots: &[f64]) -> Option<usize> {
    let total = |group: &usize| groups[*group].iter().copied().map(u32::from).sum::<u32>();
    let weakest = (0..groups.len()).min_by_key(total)?;
    let can_follow = |(group, &root): (&Vec<u16>, &f64)| {
        group.len() == groups[weakest].len()
            && group.iter().zip(&groups[weakest]).all(|(ours, theirs)| ours >= theirs)
            && root <= roots[weakest]
    };
    groups.iter().zip(roots).all(can_follow).then_some(weakest)
}

/// Weighs a forest, given the bandwidth of each server of each group in thousandths.
pub(crate) fn weigh(groups: &[Vec<u16>], width: f64, shuns_slivers: bool) -> Weights {
    // Most groups are alike, and so are most servers of a group: each kind is solved once.
    let censuses: Vec<_> = groups.iter().map(|group| census(group.iter().copied())).collect();
    let kinds = census(censuses.iter());
    let model = |servers| Group { servers, other_groups: (groups.len() - 1) as f64, width };
    let time = least_time(|time| {
        let roots = kinds.iter().map(|&(kind, count)| model(kind).most_root(time) * count as f64);
        roots.sum::<f64>() >= 1.0
    });
    let even = 1.0 / groups.len() as f64;
    let is_coarse = shuns_slivers || groups.len() == 2;
    let worth = if is_coarse { COARSE_EVEN_ROOTS_WORTH } else { EVEN_ROOTS_WORTH };
    let stay_even = kinds.iter().all(|&(kind, _)| model(kind).copes(even, time * worth));
    let most_root = |kind| if stay_even { even } else { model(kind).most_root(time) };
    let most: BTreeMap<_, _> = kinds.iter().map(|&(kind, _)| (kind, most_root(kind))).collect();
    let roots: Vec<f64> = censuses.iter().map(|kind| most[kind]).collect();
    let total: f64 = roots.iter().sum();

    let mut times = BTreeMap::new();
    let owners = groups.iter().zip(&censuses).map(|(servers, kind)| {
        let (group, root) = (model(kind), most[kind] / total);
        // A group that is too weak to keep up even with no roots still has a best time of its own.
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
struct Group<'a> {
    /// How many servers have each bandwidth.
    servers: &'a Vec<(u16, usize)>,
    other_groups: f64,
    width: f64,
}

impl Group<'_> {
    /// The greatest fraction of the chunks that can be rooted here.
    fn most_root(&self, time: f64) -> f64 {
        if self.copes(1.0, time) {
            return 1.0;
        }
        bisect(1.0, |root| !self.copes(root, time)).0
    }

    /// Whether every chunk finds an owner here, when the fraction `root` of them are rooted here too.
    fn copes(&self, root: f64, time: f64) -> bool {
        let owned = self
            .servers
            .iter()
            .map(|&(permille, count)| self.most_owned(permille, root, time) * count as f64);
        owned.sum::<f64>() >= 1.0
    }

    fn most_owned(&self, permille: u16, root: f64, time: f64) -> f64 {
        let size: usize = self.servers.iter().map(|&(_, count)| count).sum();
        let fan = (size - 1) as f64 + self.other_groups * root;
        let budget = time * f64::from(permille) / 1000.0;
        let limit = |base: f64, slope: f64| {
            if slope > 0.0 { (budget - base) / slope } else { 1.0 }
        };
        let (send_slope, receive_slope) = (fan - self.width * root, self.width * fan - root);
        let most = f64::min(limit(self.width, send_slope), limit(1.0, receive_slope));
        // Among very few servers an owner sends less than others, as results are the narrower. Then
        // owning is a relief, up to the point where it receives as much as it sends.
        let least = if send_slope < 0.0 { 1.0 / (fan + root) } else { 0.0 };
        most.max(least).min(1.0)
    }
}
