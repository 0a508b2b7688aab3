//! Who holds each point of the unit interval: which server is the owner, or which group the root.
//!
//! A chunk has an owner in every group, so a cut that one group needs is made in all. Were a weak
//! server's group to lay its weights end to end, each of its bounds would move a little, and every
//! piece in the job would be cut in two. So it keeps the even cells that the others have, and only the
//! weak server's own is cut: that server *hands over* the end of it, in slivers, to all the rest.
//!
//! ```text
//! a healthy group   |    a    |    b    |    c    |    d    |
//! end to end        | w |     x     |     y     |     z     |
//! handing over      | w |x|y|z|    x    |    y    |    z    |
//! ```
//!
//! Slivers are the last resort, for where the groups cannot all follow one [pattern](crate::balance::pattern).

use crate::shares::Shares;

/// Weights that differ by less than this part of a cell are the solver's rounding.
const NEGLIGIBLE: f64 = 1e-4;

#[derive(Debug)]
pub(crate) struct Holdings {
    shares: Shares,
    /// The server or group that each share belongs to.
    holders: Vec<u32>,
    /// The bounds between one sliver and the next, which may be left uncut.
    pub loose_bounds: Vec<f64>,
    /// All others.
    pub firm_bounds: Vec<f64>,
}

impl Holdings {
    /// One share for each of `servers`, in proportion to `weights`.
    pub fn end_to_end(servers: &[u32], weights: &[f64]) -> Self {
        let shares = Shares::weighted(weights);
        let firm_bounds = shares.bounds().to_vec();
        Self { shares, holders: servers.to_vec(), loose_bounds: Vec::new(), firm_bounds }
    }

    /// The same in all, but each server keeps as much as it may of an even cell.
    pub fn handing_over(servers: &[u32], weights: &[f64]) -> Self {
        let (count, total) = (servers.len() as f64, weights.iter().sum::<f64>());
        let cells: Vec<f64> = weights.iter().map(|weight| weight / total * count).collect();
        let wants = servers.iter().zip(&cells).map(|(&server, cells)| (server, cells - 1.0));
        let mut wants: Vec<_> = wants.filter(|&(_, cells)| cells > 0.0).rev().collect();

        let (mut bounds, mut holders) = (vec![0.0], Vec::new());
        let mut loose_bounds = Vec::new();
        let mut firm_bounds = Vec::new();
        for (place, (&server, &cells)) in servers.iter().zip(&cells).enumerate() {
            let mut give = |holder, until: f64, kind: &mut Vec<f64>| {
                holders.push(holder);
                bounds.push((place as f64 + until) / count);
                kind.extend(bounds.last());
            };
            let (mut holder, mut until) = (server, cells);
            while until < 1.0 - NEGLIGIBLE
                && let Some((taker, wanted)) = wants.pop()
            {
                give(
                    holder,
                    until,
                    if holder == server { &mut firm_bounds } else { &mut loose_bounds },
                );
                (holder, until) = (taker, until + wanted);
                wants.extend((until > 1.0).then_some((taker, until - 1.0)));
            }
            give(holder, 1.0, &mut firm_bounds);
        }
        Self { shares: Shares::ascending(bounds), holders, loose_bounds, firm_bounds }
    }

    pub fn at(&self, point: f64) -> u32 {
        self.holders[self.shares.find(point)]
    }
}
