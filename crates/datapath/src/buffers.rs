//! What a call needs of its caller's memory.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::lookout::Lookout;
use crate::shared_buffer::SharedBuffer;

/// Pieces of a result, each with its byte offset in the output. No two overlap.
pub type Pieces = Vec<(usize, Bytes)>;

/// The caller's memory, which the engine holds from a request until its completion.
///
/// Input and output may overlap: the output is written only after the call has committed. The input
/// must stay at one address, since other ranks of the server may read it there.
pub trait Buffers: Any + Send {
    /// What this rank contributes.
    fn input(&self) -> &[u8];
    /// Where its result goes.
    fn output(&mut self) -> &mut [u8];

    /// The lengths of those two.
    fn lengths(&mut self) -> [usize; 2] {
        match self.as_shared() {
            // To ask for its output might make it copy itself.
            Some(buffer) => [buffer.bytes().len(); 2],
            None => [self.input().len(), self.output().len()],
        }
    }

    /// These bytes of the input. A simulation that keeps none makes them in `room`, which is as long.
    fn input_at<'a>(&'a self, bytes: Range<usize>, _room: &'a mut [u8]) -> Option<&'a [u8]> {
        self.input().get(bytes)
    }

    /// What the elements stand for, where the call cannot say: a type that travels as another, or the blocks
    /// that they make up. Members that differ in it have made different calls.
    fn meaning(&self) -> &str {
        ""
    }

    /// Where they are, if the processor cannot address them. Both slices are then empty.
    fn device(&self) -> Option<Arc<dyn DeviceMemory>> {
        None
    }

    /// Whether the input ends with this process. Only such memory is overwritten before the commit,
    /// since a process that is killed restores nothing. The library's driver asks the kernel.
    fn is_private(&self) -> bool {
        true
    }

    /// The engine calls this as it takes buffers that it will write in pieces, by the processor.
    fn note_loan(&self, _lookout: Lookout) {}

    /// A driver calls this once the engine has let go, and before the request is seen to end.
    fn release(&mut self) {}

    /// The input as bytes of the rank's heap, if the other ranks of its server may read it there.
    ///
    /// Nobody reads them once the call has committed. After any other end a paused rank still may,
    /// so they must then stay as they are for as long as a clone lives.
    fn lend_input(&mut self) -> Option<Bytes> {
        None
    }

    /// May take all of a committed `result`, for a caller that will copy it from there. The output
    /// is then left as it is.
    fn keep_result(&self, _result: &mut Pieces) {}

    /// The buffer that is both the input and the output, if they are all of a shared one.
    fn as_shared(&mut self) -> Option<&mut SharedBuffer> {
        None
    }
}

/// A call's buffers on a device, which only that device's `Compute` can work on.
pub trait DeviceMemory: Any + Send + Sync {
    /// Returns the same block of the heap, by which a neighbour's device can now find the input.
    /// The input stays intact for as long as anyone holds the block.
    fn attach_input(&self, offer: Bytes) -> Bytes;
}

impl Buffers for SharedBuffer {
    fn input(&self) -> &[u8] {
        self.bytes()
    }
    fn output(&mut self) -> &mut [u8] {
        self.bytes_mut()
    }
    fn as_shared(&mut self) -> Option<&mut SharedBuffer> {
        Some(self)
    }
}

/// Works in place.
impl Buffers for Vec<u8> {
    fn input(&self) -> &[u8] {
        self
    }
    fn output(&mut self) -> &mut [u8] {
        self
    }
}
