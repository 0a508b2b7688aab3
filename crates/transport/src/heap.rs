//! The memory that messages are assembled in, which the driver provides.

use bytes::Bytes;

/// Where payload lives. A real rank's heap is shared memory, so its peers read pieces in place.
pub trait Heap: Send + Sync {
    /// A block of exactly `bytes`, with any contents. A heap that is full gives ordinary memory.
    fn allocate(&self, bytes: usize) -> Box<dyn Block>;

    /// The same for a piece, which can wait. A heap of a fixed size, such as one that is registered
    /// with a NIC, gives `None` while it is full.
    fn try_allocate(&self, bytes: usize) -> Option<Box<dyn Block>> {
        Some(self.allocate(bytes))
    }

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
