//! One call's input and result, in a rank's arena.
//!
//! The caller's own tensor is never touched here. The caller fills the input before the call, and
//! copies the result out after it. So work that is stuck on the GPU holds up no call's failure, and
//! a neighbour that reads late finds the input as it was.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use graywire_engine::Buffers;
use graywire_engine::compute::DeviceMemory;

use crate::{Arena, Span};

/// Lets a block of a rank's heap have an *annex* in the rank's arena. The annex lives as long as
/// the block, and so is intact for any neighbour that has borrowed the block.
pub trait Annexes: Send + Sync {
    /// Returns the block with that annex, or perhaps with none. No copy of `block` may be left.
    fn attach(self: Arc<Self>, block: Bytes, annex: Span) -> Bytes;

    /// So many `bytes` at `offset` in the annex of a block of this rank's or of a neighbour's. The
    /// block must be held while they are read.
    fn find(&self, block: &[u8], offset: usize, bytes: usize) -> Option<Span>;
}

/// For a rank whose arena no neighbour maps.
pub struct Unshared;

impl Annexes for Unshared {
    fn attach(self: Arc<Self>, block: Bytes, _: Span) -> Bytes {
        block
    }

    fn find(&self, _: &[u8], _: usize, _: usize) -> Option<Span> {
        None
    }
}

/// The buffers of one call, and of no later one: neighbours may still read them after that call
/// has ended. Clones share them.
#[derive(Clone)]
pub struct GpuBuffers(pub(crate) Arc<CallMemory>);

pub(crate) struct CallMemory {
    arena: Arc<Arena>,
    annexes: Arc<dyn Annexes>,
    pub input: Span,
    pub output: Span,
    /// How much of the committed result is known to be in the output.
    pub written_bytes: AtomicUsize,
}

impl GpuBuffers {
    /// An input and an output of so many `bytes` each, if the arena has room.
    pub fn new(arena: &Arc<Arena>, annexes: Arc<dyn Annexes>, bytes: usize) -> Option<Self> {
        let (input, output) = (arena.allocate(bytes)?, arena.allocate(bytes)?);
        let (arena, written_bytes) = (arena.clone(), 0.into());
        Some(Self(Arc::new(CallMemory { arena, annexes, input, output, written_bytes })))
    }

    /// The input, which must be whole before the call starts, and then the output.
    pub fn spans(&self) -> [&Span; 2] {
        [&self.0.input, &self.0.output]
    }

    /// Whether the output holds the result. After a call that succeeded, only a GPU's failure
    /// makes this false.
    pub fn has_result(&self) -> bool {
        self.0.written_bytes.load(SeqCst) == self.0.output.bytes()
    }
}

impl CallMemory {
    pub fn of(memory: Option<Arc<dyn DeviceMemory>>) -> Option<Arc<Self>> {
        (memory? as Arc<dyn Any + Send + Sync>).downcast().ok()
    }
}

impl DeviceMemory for CallMemory {
    fn attach_input(&self, offer: Bytes) -> Bytes {
        self.annexes.clone().attach(offer, self.input.clone())
    }
}

impl Buffers for GpuBuffers {
    fn input(&self) -> &[u8] {
        &[]
    }

    fn output(&mut self) -> &mut [u8] {
        &mut []
    }

    fn lengths(&mut self) -> [usize; 2] {
        self.spans().map(Span::bytes)
    }

    /// This waits for the GPU. The engine needs it only for a neighbour that found no annex.
    fn input_at<'a>(&'a self, bytes: Range<usize>, room: &'a mut [u8]) -> Option<&'a [u8]> {
        let part = self.0.input.part(bytes.start, bytes.len())?;
        self.0.arena.read(&part, room).ok().map(|()| &*room)
    }

    fn device(&self) -> Option<Arc<dyn DeviceMemory>> {
        Some(self.0.clone())
    }
}
