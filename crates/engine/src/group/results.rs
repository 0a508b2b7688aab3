//! A collective's result, between its arrival and its commit.
//!
//! Pieces are normally kept where they are. For a shared buffer they are *gathered* in the block
//! that will take its place.

use bytes::Bytes;
use graywire_transport::Block;

use crate::loan::{Pieces, put};

#[derive(Default)]
pub(crate) struct ResultBuffer {
    /// The whole result, if pieces are to be gathered.
    pub whole: Option<Box<dyn Block>>,
    pieces: Pieces,
    /// How many to make room for when the first comes.
    expected: usize,
    bytes: usize,
}

impl ResultBuffer {
    pub fn gathered_in(whole: Box<dyn Block>) -> Self {
        Self { whole: Some(whole), ..Self::default() }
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
        self.pieces.reserve_exact(std::mem::take(&mut self.expected));
        self.pieces.push((offset, piece));
    }

    pub fn into_pieces(self) -> Pieces {
        self.pieces
    }
}
