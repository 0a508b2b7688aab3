//! A caller's buffer that lies in the rank's heap, like one from `ncclMemAlloc` or `MPI_Alloc_mem`.
//!
//! An all-reduce of ordinary memory copies its input on the way out, and its result after the commit. This buffer is
//! spared both by double buffering. Its input is frozen and sent from where it lies. The result is gathered in another
//! block, which takes the input's place at the commit. So a failed call has not touched it, and a peer that was paused
//! can go on reading the old block however the caller changes the new one.

use std::sync::Arc;

use bytes::Bytes;
use graywire_transport::{Block, Heap};

/// Memory for calls that work in place. Each all-reduce moves it to another address.
pub struct SharedBuffer {
    heap: Arc<dyn Heap>,
    /// `None` while the contents are in `lent`.
    block: Option<Box<dyn Block>>,
    lent: Bytes,
}

impl SharedBuffer {
    /// So many bytes of zeros.
    pub fn new(heap: Arc<dyn Heap>, bytes: usize) -> Self {
        let mut block = heap.allocate(bytes);
        (*block).as_mut().fill(0);
        Self { heap, block: Some(block), lent: Bytes::new() }
    }

    /// The contents.
    pub fn bytes(&self) -> &[u8] {
        self.block.as_ref().map_or(&self.lent, |block| (**block).as_ref())
    }

    /// The contents, which after a failed call are first copied, since others may still be reading them.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        let block = self.block.get_or_insert_with(|| {
            let lent = std::mem::take(&mut self.lent);
            let mut block = self.heap.allocate(lent.len());
            (*block).as_mut().copy_from_slice(&lent);
            block
        });
        (**block).as_mut()
    }

    pub(crate) fn lend(&mut self) -> Bytes {
        let bytes = self.bytes().len();
        if let Some(block) = self.block.take() {
            self.lent = block.freeze(bytes);
        }
        self.lent.clone()
    }

    pub(crate) fn replace(&mut self, result: Box<dyn Block>) {
        (self.block, self.lent) = (Some(result), Bytes::new());
    }
}

#[test]
fn what_was_lent_stays_as_it_was() {
    let mut buffer = SharedBuffer::new(Arc::new(graywire_transport::PrivateHeap), 4);
    let lent = buffer.lend();
    assert_eq!(buffer.bytes().as_ptr(), lent.as_ptr());
    buffer.bytes_mut()[0] = 1;
    assert_eq!((&lent[..], buffer.bytes()), (&[0; 4][..], &[1, 0, 0, 0][..]));
}
