//! Where to cut the unit interval, along one of the two coordinates that pick a tree.

use std::cmp::Reverse;

use crate::balance::census;
use crate::ownership::Ownership;
use crate::real::Real;
use crate::shares::{Partition, golden};

/// The most cells for each place, however many cuts are wanted.
const CELLS_PER_PLACE: usize = 4;

/// Remainder chunks are joined until at most this many would fill a place.
const REMAINDER_CHUNKS_PER_PLACE: usize = 32;

/// A cell that fills this much of a place is nearly all one holder's.
const NEARLY_ALL: Real = Real::ratio(3, 5);

/// The points at which the tree changes.
#[derive(Debug)]
pub(crate) struct Axis {
    /// How many equal cells there would be if all servers were alike.
    pub places: usize,
    /// Those that matter most come first.
    firm_bounds: Vec<Real>,
    /// Those between remainder chunks, ascending.
    loose_bounds: Vec<Real>,
}

impl Axis {
    /// Equal places, cut again at `bounds`.
    pub fn even(places: usize, bounds: impl IntoIterator<Item = Real>) -> Self {
        let even = (1..places).map(|place| Real::ratio(place, places));
        Self { places, firm_bounds: even.chain(bounds).collect(), loose_bounds: Vec::new() }
    }

    /// Cut between `shares`, and within those that are much wider than their mean.
    pub fn dividing(shares: &Partition) -> Self {
        let places = shares.count();
        let within = (0..places).flat_map(|share| {
            let parts = (shares.width(share) * Real::of(places)).round();
            (1..parts).map(move |part| shares.point(share, Real::ratio(part, parts)))
        });
        let firm_bounds = shares.bounds()[1..places].iter().copied().chain(within).collect();
        Self { places, firm_bounds, loose_bounds: Vec::new() }
    }

    /// Cut wherever any of `all` is.
    pub fn of<'a>(places: usize, all: impl Iterator<Item = &'a Ownership> + Clone) -> Self {
        let tally = |kind: fn(&Ownership) -> &[Real]| census(all.clone().flat_map(kind).copied());
        let bounds = |all: Vec<(Real, _)>| all.into_iter().map(|it| it.0).collect();
        let mut firm = tally(|it| &it.firm_bounds);
        firm.sort_by_key(|&(_, wanted_by)| Reverse(wanted_by));
        let loose = tally(|it| &it.loose_bounds);
        Self { places, firm_bounds: bounds(firm), loose_bounds: bounds(loose) }
    }

    /// Makes the cuts, except where a cell would be narrower than `least`, or one of remainder chunks than
    /// `least_remainder_chunk`, or there would be too many.
    pub fn cells(&self, least: Real, least_remainder_chunk: Real) -> Cells {
        let least_remainder_chunk =
            least_remainder_chunk.max(Real::ratio(1, self.places * REMAINDER_CHUNKS_PER_PLACE));
        let firm = self.firm_bounds.iter().map(|&bound| (bound, least));
        let loose = self.loose_bounds.iter().map(|&bound| (bound, least_remainder_chunk));
        let mut bounds = vec![Real::ZERO, Real::ONE];
        for (bound, least) in firm.chain(loose) {
            let next = bounds.partition_point(|&other| other < bound).clamp(1, bounds.len() - 1);
            if bound - bounds[next - 1] >= least && bounds[next] - bound >= least {
                bounds.insert(next, bound);
            }
            if bounds.len() - 1 > self.places * CELLS_PER_PLACE {
                return self.cells(
                    least_remainder_chunk + least_remainder_chunk,
                    least_remainder_chunk + least_remainder_chunk,
                );
            }
        }
        let shares = Partition::ascending(bounds);
        Cells { main_holders: self.main_holders(&shares), shares }
    }

    /// For each of `cells`, a point of the holder who has most of it, if it is too wide for the others to take turns.
    fn main_holders(&self, cells: &Partition) -> Vec<Option<Real>> {
        let wanted = self.firm_bounds.iter().chain(&self.loose_bounds).chain(cells.bounds());
        let mut wanted = Vec::from_iter(wanted.copied());
        wanted.sort_unstable();
        wanted.dedup();
        let mut holders = vec![None; cells.count()];
        for pair in wanted.windows(2) {
            let (middle, width) = ((pair[0] + pair[1]) * Real::HALF, pair[1] - pair[0]);
            let cell = cells.find(middle);
            let is_wide = cells.width(cell) > NEARLY_ALL / Real::of(self.places);
            if is_wide && width > cells.width(cell) * Real::HALF {
                holders[cell] = Some(middle);
            }
        }
        holders
    }
}

/// An axis, cut. Those who hold parts of one cell take turns at having all of it.
pub(crate) struct Cells {
    pub shares: Partition,
    /// A wide cell stays with its main holder, if it has one, as it would swamp another whose turn it was.
    main_holders: Vec<Option<Real>>,
}

impl Cells {
    /// `count` equal cells, whoever holds what.
    pub fn by_turns(count: usize) -> Self {
        Self { shares: Partition::equal(count), main_holders: vec![None; count.max(1)] }
    }

    /// The point that stands for `cell` on this `turn`.
    pub fn point(&self, cell: usize, turn: usize) -> Real {
        self.main_holders[cell].unwrap_or_else(|| self.shares.point(cell, golden(turn)))
    }
}
