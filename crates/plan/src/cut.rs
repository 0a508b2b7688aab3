//! Cuts a buffer into chunks, and picks a lane and a tree for each.
//!
//! The buffer is cut into rounds, a round into lanes, a lane into one *cell* for each set of owners,
//! and a cell into one chunk for each variant. Cutting exactly where the weights say balances every
//! collective by itself. Where that would make chunks too small the cut is left out, and the
//! undivided chunk goes to one side or the other by turns, which balances a run of collectives.

use crate::Shape;
use crate::direct::shifted;
use crate::lanes::Lanes;
use crate::shares::{Shares, Span, even_part, golden};
use crate::tree::{Grid, Pick};

/// Below this size, the cost of one more message outweighs what is gained by sharing the work.
const SMALL_BYTES: usize = 4096;

/// The most cells for each owner, however many groups want the lane cut in different places.
const CELLS_PER_OWNER: usize = 4;

/// So few variants are worth small chunks: taking turns among them would be visibly uneven.
const FEW_VARIANTS: usize = 4;

/// A run of elements that travels as one piece.
#[derive(Clone, Debug)]
pub(crate) struct Chunk {
    /// Unique within the collective, and the same for every member.
    pub id: usize,
    pub lane: usize,
    pub span: Span,
}

/// The sizes of chunk to aim for, in elements.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizes {
    pub usual: usize,
    pub small: usize,
}

impl Sizes {
    pub fn new(piece_bytes: usize, shape: &Shape) -> Self {
        let elements = |bytes: usize| (bytes / shape.element_bytes.max(1)).max(1);
        Self { usual: elements(piece_bytes), small: elements(SMALL_BYTES.min(piece_bytes / 4)) }
    }

    /// `elements` cut evenly into pieces of at most the usual size.
    pub fn pieces(self, elements: usize) -> impl Iterator<Item = Span> {
        let count = elements.div_ceil(self.usual);
        (0..count).map(move |index| even_part(elements, count, index))
    }
}

/// How one buffer is cut.
pub(crate) struct Cut<'a> {
    elements: usize,
    rounds: usize,
    lanes: usize,
    cells: Shares,
    variants: &'a Shares,
    /// The chunks in a cell: one for each variant, or one in all.
    parts: usize,
    /// The fewest elements that are worth a chunk.
    small: usize,
}

impl<'a> Cut<'a> {
    pub fn new(elements: usize, most_lanes: usize, grid: &'a Grid, sizes: Sizes) -> Self {
        let lanes = (elements / sizes.small / grid.owners).clamp(1, most_lanes);
        let per_owner = elements / lanes / grid.owners;
        let variants = grid.variants.count();
        let least =
            if variants <= FEW_VARIANTS { sizes.small } else { sizes.small.max(sizes.usual / 4) };
        let parts = if per_owner / variants >= least { variants } else { 1 };
        let rounds = (per_owner / parts).div_ceil(sizes.usual).max(1);
        let cells = if per_owner < sizes.small {
            Shares::equal(elements / sizes.small)
        } else {
            let sliver = (sizes.small * parts * lanes * rounds) as f64 / 4.0;
            cells(grid, sliver / elements as f64)
        };
        Self { elements, rounds, lanes, cells, variants: &grid.variants, parts, small: sizes.small }
    }

    /// The chunks in the order in which a server should send them. It begins each pass over the
    /// owners just after `home`, so that the servers do not all send to one owner at once.
    pub fn chunks(
        &self,
        home: f64,
        turn: u32,
        first_lane: usize,
    ) -> impl Iterator<Item = (Chunk, Pick)> {
        let (cells, start) = (self.cells.count(), self.cells.find(home) + 1);
        (0..self.rounds * self.parts * cells * self.lanes).filter_map(move |index| {
            let (lane, visit) = (index % self.lanes, index / self.lanes);
            let (pass, cell) = (visit / cells, (start + visit) % cells);
            let (span, pick) = self.chunk(pass, cell, lane, turn);
            let id = (pass * cells + cell) * self.lanes + lane;
            (!span.is_empty()).then_some((Chunk { id, lane: first_lane + lane, span }, pick))
        })
    }

    /// Puts `chunk` in one of `lanes`, in enough slices for all that lane's couriers to have some.
    pub fn deal(&self, chunk: Chunk, lanes: &Lanes) -> impl Iterator<Item = Chunk> {
        let (lane, Span { start, end }) = (lanes.nth(chunk.lane), chunk.span);
        let wanted = lanes.couriers(lane).div_ceil(self.rounds * self.parts);
        let slices = wanted.min((end - start) / self.small).max(1);
        let first_id = chunk.id * lanes.most_couriers();
        (0..slices).map(move |index| Chunk {
            id: first_id + index,
            lane,
            span: shifted(even_part(end - start, slices, index), start),
        })
    }

    /// Whether some of `most_lanes` carry nothing.
    pub fn leaves_idle(&self, most_lanes: usize) -> bool {
        self.lanes < most_lanes
    }

    fn chunk(&self, pass: usize, cell: usize, lane: usize, turn: u32) -> (Span, Pick) {
        let round = pass / self.parts;
        let strip = even_part(self.elements, self.rounds * self.lanes, round * self.lanes + lane);
        let span = self.cells.of(&strip, cell);
        let count = turn as usize * self.rounds + round;
        let owner = self.cells.point(cell, golden(count + lane));
        // Neighbouring cells and lanes take different variants, so that no pass burdens one group.
        let (variants, stagger) = (self.variants.count(), cell + lane);
        if self.parts == variants {
            let part = (pass + stagger) % variants;
            let variant = self.variants.point(part, 0.5);
            return (self.variants.of(&span, part), Pick { owner, variant });
        }
        let stratum = (count + stagger) % variants;
        let variant = (stratum as f64 + golden(count / variants + stagger)) / variants as f64;
        (span, Pick { owner, variant })
    }
}

/// Cuts wherever the owners change, except where a cell would be narrower than `least`.
fn cells(grid: &Grid, mut least: f64) -> Shares {
    let most = grid.owners * CELLS_PER_OWNER;
    if grid.owner_bounds.len() > most {
        least = least.max(1.0 / most as f64);
    }
    let mut bounds = vec![0.0, 1.0];
    for &bound in &grid.owner_bounds {
        let next = bounds.partition_point(|&other| other < bound).clamp(1, bounds.len() - 1);
        if bound - bounds[next - 1] >= least && bounds[next] - bound >= least {
            bounds.insert(next, bound);
        }
    }
    Shares::between(bounds)
}
