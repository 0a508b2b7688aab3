//! The memory that messages are assembled in, which the driver provides.

use bytes::Bytes;

/// Where payload lives. A real rank's heap is shared memory, so its peers read pieces in place.
pub trait Heap: Send + Sync {
    /// A block of exactly `bytes`, with any contents.
    fn allocate(&self, bytes: usize) -> Box<dyn Block>;

    /// `bytes` without a copy, if they arrived in a block of this heap that can be spared.
    fn adopt(&self, _bytes: &[u8]) -> Option<Bytes> {
        None
    }
}

/// Memory that is still being written.
pub trait Block: AsRef<[u8]> + AsMut<[u8]> + Send {
    /// Makes the first `bytes` shareable. The memory is freed when the last clone is dropped.
    fn freeze(self: Box<Self>, bytes: usize) -> Bytes;
}

/// The process's own allocator, for ranks that share an address space.
#[derive(Clone, Copy, Debug)]
pub struct PrivateHeap;

impl Heap for PrivateHeap {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        Box::new(vec![0; bytes])
    }
}

impl Block for Vec<u8> {
    fn freeze(mut self: Box<Self>, bytes: usize) -> Bytes {
        self.truncate(bytes);
        Bytes::from(*self)
    }
}
