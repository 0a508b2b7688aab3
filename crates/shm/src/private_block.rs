//! A block from the process's own allocator, for when the rank's heap cannot give one.

use bytes::Bytes;
use graywire_engine::Block;

pub struct PrivateBlock {
    /// Words, so that it is aligned for every type of element.
    words: Vec<u64>,
    bytes: usize,
}

impl PrivateBlock {
    pub fn new(bytes: usize) -> Self {
        // Like any allocator's, this failure cannot be handled; the driver makes it an error.
        let words = bytemuck::allocation::try_zeroed_vec(bytes.div_ceil(8));
        Self {
            words: words.unwrap_or_else(|()| panic!("there is no memory for {bytes} bytes")),
            bytes,
        }
    }

    pub fn of(words: Vec<u64>) -> Self {
        Self { bytes: 8 * words.len(), words }
    }
}

impl AsRef<[u8]> for PrivateBlock {
    fn as_ref(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.words)[..self.bytes]
    }
}

impl AsMut<[u8]> for PrivateBlock {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut bytemuck::cast_slice_mut(&mut self.words)[..self.bytes]
    }
}

impl Block for PrivateBlock {
    fn freeze(mut self: Box<Self>, bytes: usize) -> Bytes {
        self.bytes = self.bytes.min(bytes);
        Bytes::from_owner(*self)
    }
}
