//! Pieces of plain floats cross a slow link [compressed](graywire_sum::compress).
//!
//! Only the message is: its receiver expands it as it arrives, so no task and no other rank of the
//! server sees the difference. See `journal/fewer-bytes.md`.

use std::sync::Arc;

use bytes::Bytes;
use graywire_sum::{Dtype, Malformed, compress, expand, expanded_bytes};
use graywire_transport::{Heap, PrivateHeap};

/// It is not worth its receiver's time unless it saves one part in so many.
const LEAST_SAVING: usize = 16;

/// It makes pieces in this heap.
pub(crate) struct Compressor(pub Arc<dyn Heap>);

impl Default for Compressor {
    fn default() -> Self {
        Self(Arc::new(PrivateHeap))
    }
}

impl Compressor {
    /// `None` if the piece had better go as it is.
    pub fn compress(&self, dtype: Dtype, piece: &[u8]) -> Option<Bytes> {
        let mut block = self.0.try_allocate(piece.len() - piece.len() / LEAST_SAVING)?;
        compress(dtype, piece, (*block).as_mut()).map(|bytes| block.freeze(bytes))
    }

    pub fn expand(&self, body: &[u8]) -> Result<Bytes, Malformed> {
        let bytes = expanded_bytes(body)?;
        let mut block = self.0.allocate(bytes);
        expand(body, (*block).as_mut()).map(|()| block.freeze(bytes))
    }
}
