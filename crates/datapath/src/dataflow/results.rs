//! A collective's result, between its arrival and its commit.
//!
//! Pieces are normally kept where they are. For a shared buffer they are *gathered* in the block
//! that will take its place. In an all-reduce in place, a piece of the input that has been copied for
//! sending may be *overwritten* at once, while its result is in the cache. The copy can undo that.

use bytes::Bytes;
use graywire_transport::Block;
use rustc_hash::FxHashMap;

use crate::loan::{Claim, Pieces, put};

#[derive(Default)]
pub(crate) struct ResultBuffer {
    /// The whole result, if pieces are to be gathered.
    pub whole: Option<Box<dyn Block>>,
    /// The buffers, if they may be overwritten, and by offset the copies whose results are awaited.
    input: Option<Box<(Claim, FxHashMap<usize, Bytes>)>>,
    pieces: Pieces,
    /// How many to make room for when the first comes.
    expected: usize,
    bytes: usize,
}

impl ResultBuffer {
    pub fn gathered_in(whole: Box<dyn Block>) -> Self {
        Self { whole: Some(whole), ..Self::default() }
    }

    pub fn over(input: Option<Claim>) -> Self {
        Self { input: input.map(|it| Box::new((it, FxHashMap::default()))), ..Self::default() }
    }

    /// Learns that the input at `offset` has been copied, and will not be read again.
    pub fn note_copy(&mut self, offset: usize, copy: &Bytes) {
        self.input.iter_mut().for_each(|it| _ = it.1.insert(offset, copy.clone()));
    }

    pub fn expect(&mut self, pieces: usize) {
        self.expected = pieces;
    }

    /// Whether pieces are copied as they come.
    pub fn is_copied(&self) -> bool {
        self.whole.is_some()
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
        if let Some((claim, copies)) = self.input.as_deref_mut()
            && copies.remove(&offset).is_some_and(|copy| claim.overwrite(offset, &piece, copy))
        {
            return;
        }
        self.pieces.reserve_exact(std::mem::take(&mut self.expected));
        self.pieces.push((offset, piece));
    }

    pub fn into_pieces(self) -> Pieces {
        self.pieces
    }
}
