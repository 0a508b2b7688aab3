//! Cuts a buffer into chunks, and picks a lane and a tree for each.
//!
//! The buffer is cut into rounds, a round into lanes, a lane into one *cell* for each set of owners,
//! and a cell into one chunk for each variant. Cutting exactly where the weights say balances every
//! collective by itself. Where that would make chunks too small the cut is left out, and the
//! undivided chunk goes to one side or the other by turns, which balances a run of collectives.
//!
//! A server sends in *passes* over the owners. However uneven the variants are, each pass takes an
//! equal portion of every cell, or half the owners would be swamped while the rest waited.

use std::ops::Range;

use crate::Shape;
use crate::axis::{Axis, Cells};
use crate::direct::shifted;
use crate::lanes::{Lanes, MOST_SERVERS_SLICED};
use crate::shares::{Span, even_part, golden};
use crate::tree::{Grid, Pick};

/// Below this size, the cost of one more message outweighs what is gained by sharing the work.
const SMALL_BYTES: usize = 4096;

/// A smaller sliver than this makes is not worth its message.
const SLIVERS_PER_PIECE: f64 = 32.0;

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
    grid: &'a Grid,
    elements: usize,
    rounds: usize,
    lanes: usize,
    cells: Cells,
    /// How a cell is cut for the variants, unless they take turns at having all of it.
    parts: Option<Cells>,
    /// For each pass over the owners that a round makes, the parts that add up to an equal portion.
    portions: Vec<Range<usize>>,
    /// The fewest elements that are worth a chunk.
    small: usize,
}

impl<'a> Cut<'a> {
    pub fn new(elements: usize, most_lanes: usize, grid: &'a Grid, sizes: Sizes) -> Self {
        let (owners, variants) = (grid.owners.places, grid.variants.places);
        let lanes = (elements / sizes.small / owners).clamp(1, most_lanes);
        let per_owner = elements / lanes / owners;
        let least =
            if variants <= FEW_VARIANTS { sizes.small } else { sizes.small.max(sizes.usual / 4) };
        let is_parted = per_owner / variants >= least;
        let passes = if is_parted { variants } else { 1 };
        let rounds = (per_owner / passes).div_ceil(sizes.usual).max(1);
        let cut = |axis: &Axis, across: usize| {
            let width = |chunk: usize| (chunk * across * lanes * rounds) as f64 / elements as f64;
            let least = width(sizes.small) / 4.0;
            axis.cells(least, least.max(width(sizes.usual) / SLIVERS_PER_PIECE))
        };
        let cells = match per_owner < sizes.small {
            true => Cells::by_turns(elements / sizes.small),
            false => cut(&grid.owners, passes),
        };
        let parts = is_parted.then(|| cut(&grid.variants, owners));
        let first_part = |pass: usize| match &parts {
            Some(parts) => parts.shares.nearest_bound(pass as f64 / passes as f64),
            None => pass,
        };
        let portions = (0..passes).map(|pass| first_part(pass)..first_part(pass + 1)).collect();
        Self { grid, elements, rounds, lanes, cells, parts, portions, small: sizes.small }
    }

    /// The chunks in the order in which a server should send them. It begins each pass over the
    /// owners just after `home`, so that the servers do not all send to one owner at once.
    pub fn chunks(
        &self,
        home: f64,
        turn: u32,
        first_lane: usize,
    ) -> impl Iterator<Item = (Chunk, Pick)> {
        let (cells, start) = (self.cells.shares.count(), self.cells.shares.find(home) + 1);
        let (passes, parts) = (self.portions.len(), self.portions.last().map_or(1, |it| it.end));
        (0..self.passes() * cells * self.lanes).flat_map(move |index| {
            let (lane, visit) = (index % self.lanes, index / self.lanes);
            let (pass, cell) = (visit / cells, (start + visit) % cells);
            // Neighbouring cells and lanes take different variants, so that no pass burdens one group.
            let portion = self.portions[(pass + cell + lane) % passes].clone();
            portion.filter_map(move |part| {
                let (span, pick) = self.chunk(pass, cell, part, lane, turn);
                let id = ((pass / passes * parts + part) * cells + cell) * self.lanes + lane;
                (!span.is_empty()).then_some((Chunk { id, lane: first_lane + lane, span }, pick))
            })
        })
    }

    /// Puts `chunk` in one of `lanes`, in enough slices for all that lane's couriers to have some.
    pub fn deal(&self, chunk: Chunk, lanes: &Lanes) -> impl Iterator<Item = Chunk> {
        let (lane, Span { start, end }) = (lanes.nth(chunk.lane), chunk.span);
        let wanted = match self.grid.owners.places > MOST_SERVERS_SLICED {
            true => 1,
            false => lanes.couriers(lane).div_ceil(self.passes()),
        };
        let slices = wanted.min((end - start) / self.small).max(1);
        let first_id = chunk.id * lanes.most_couriers();
        (0..slices).map(move |index| Chunk {
            id: first_id + index,
            lane,
            span: shifted(even_part(end - start, slices, index), start),
        })
    }

    /// The most elements in a round. All servers send a round's chunks before any of the next.
    pub fn round_elements(&self) -> usize {
        self.elements.div_ceil(self.rounds * self.lanes) * self.lanes
    }

    /// Whether some of `most_lanes` carry nothing.
    pub fn leaves_idle(&self, most_lanes: usize) -> bool {
        self.lanes < most_lanes
    }

    fn passes(&self) -> usize {
        self.rounds * self.portions.len()
    }

    fn chunk(&self, pass: usize, cell: usize, part: usize, lane: usize, turn: u32) -> (Span, Pick) {
        let round = pass / self.portions.len();
        let strip = even_part(self.elements, self.rounds * self.lanes, round * self.lanes + lane);
        let span = self.cells.shares.of(&strip, cell);
        let owner = self.cells.point(cell, turn as usize * self.passes() + pass + lane);
        let (count, stagger) = (turn as usize * self.rounds + round, cell + lane);
        if let Some(parts) = &self.parts {
            let variant = parts.point(part, count + stagger);
            return (parts.shares.of(&span, part), Pick { owner, variant });
        }
        let variants = self.grid.variants.places;
        let stratum = (count + stagger) % variants;
        let variant = (stratum as f64 + golden(count / variants + stagger)) / variants as f64;
        (span, Pick { owner, variant })
    }
}
