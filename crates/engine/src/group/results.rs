//! A collective's result, between its arrival and its commit.
//!
//! Pieces are normally kept where they are. But in a large call each would then take a block out of
//! circulation, and the next piece would arrive in one that is not in the cache. So they may be *compacted*
//! instead: streamed to slabs, which reads nothing and evicts nothing, while a few warm blocks go round.
//! For a shared buffer they are *gathered* in the block that will take its place.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use graywire_sum::copy_past_cache;
use graywire_transport::{Block, Heap};

use crate::loan::{Pieces, put};

/// A smaller result may well stay in the cache until it has committed.
const LEAST_COMPACTED_BYTES: usize = 4 << 20;
const SLAB_BYTES: usize = 2 << 20;
const LINE_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct ResultBuffer {
    /// Where slabs come from, if pieces are to be compacted.
    heap: Option<Arc<dyn Heap>>,
    slab: Option<Slab>,
    /// The whole result, if pieces are to be gathered.
    pub whole: Option<Box<dyn Block>>,
    pieces: Pieces,
    /// How many to make room for when the first comes.
    expected: usize,
    bytes: usize,
}

struct Slab {
    block: Box<dyn Block>,
    used_bytes: usize,
    /// Each piece's offset in the output, and its place in the block.
    contents: Vec<(usize, Range<usize>)>,
}

impl ResultBuffer {
    pub fn is_worth_compacting(result_bytes: usize) -> bool {
        result_bytes >= LEAST_COMPACTED_BYTES
    }

    pub fn compacted_in(heap: Arc<dyn Heap>) -> Self {
        Self { heap: Some(heap), ..Self::default() }
    }

    pub fn gathered_in(whole: Box<dyn Block>) -> Self {
        Self { whole: Some(whole), ..Self::default() }
    }

    pub fn expect(&mut self, pieces: usize) {
        self.expected = pieces;
    }

    /// Whether pieces are copied as they come.
    pub fn is_compacted(&self) -> bool {
        self.heap.is_some() || self.whole.is_some()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, offset: usize, piece: Bytes) {
        self.bytes += piece.len();
        if let Some(whole) = &mut self.whole {
            let whole = (**whole).as_mut();
            let whole_bytes = whole.len();
            return put(&mut whole[offset..], &piece, whole_bytes);
        }
        self.pieces.reserve_exact(std::mem::take(&mut self.expected));
        if self.slab.as_ref().is_some_and(|slab| slab.used_bytes + piece.len() > SLAB_BYTES) {
            self.seal();
        }
        let fits = piece.len() <= SLAB_BYTES;
        if fits && self.slab.is_none() {
            let block = self.heap.as_ref().and_then(|heap| heap.try_allocate(SLAB_BYTES));
            self.slab = block.map(|block| Slab { block, used_bytes: 0, contents: Vec::new() });
        }
        let Some(slab) = self.slab.as_mut().filter(|_| fits) else {
            return self.pieces.push((offset, piece));
        };
        let place = slab.used_bytes..slab.used_bytes + piece.len();
        copy_past_cache(&mut (*slab.block).as_mut()[place.clone()], &piece);
        slab.used_bytes = place.end.next_multiple_of(LINE_BYTES);
        slab.contents.push((offset, place));
    }

    pub fn into_pieces(mut self) -> Pieces {
        self.seal();
        self.pieces
    }

    fn seal(&mut self) {
        if let Some(Slab { block, used_bytes, contents }) = self.slab.take() {
            let slab = block.freeze(used_bytes);
            self.pieces.extend(contents.into_iter().map(|(at, place)| (at, slab.slice(place))));
        }
    }
}

#[test]
fn compacted_pieces_come_back_as_they_were() {
    let lengths = [1, 70_001, SLAB_BYTES - 70_080, 64, SLAB_BYTES + 1, 5, SLAB_BYTES, 9];
    let pieces: Pieces =
        (0..).zip(lengths).map(|(n, len)| (n, vec![n as u8; len].into())).collect();
    let mut results = ResultBuffer::compacted_in(Arc::new(graywire_transport::PrivateHeap));
    pieces.iter().for_each(|(offset, piece)| results.push(*offset, piece.clone()));
    assert_eq!(results.bytes(), lengths.iter().sum::<usize>());
    let mut found = results.into_pieces();
    found.sort();
    assert!(found == pieces);
}
