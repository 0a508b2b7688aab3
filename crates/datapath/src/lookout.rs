//! Stops the writing of a result for a moment, so that a copy of the process can be given a whole output.

#![allow(unsafe_code)]

use std::io::{self, Read, Write};
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::{Arc, Weak};

/// What writes an output in pieces.
pub(crate) trait Haltable: Send + Sync {
    fn halt(self: Arc<Self>);
    fn repair(self: Arc<Self>, copy: &mut dyn Write) -> Option<io::Result<Repair>>;
    fn resume(self: Arc<Self>);
}

/// Finds a loan of buffers for as long as that lasts.
pub struct Lookout(pub(crate) Weak<dyn Haltable>);

/// While this lives, no writing of the result begins, and the buffers are not given back.
pub struct Halted(Arc<dyn Haltable>);

/// What turns an output that is half written into the whole input or the whole result.
pub struct Repair {
    pub(crate) output: NonNull<[u8]>,
    pub(crate) places: Vec<Range<usize>>,
}

impl Lookout {
    /// Whether the loan may still be there.
    pub fn is_live(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// `None` once the loan has gone.
    pub fn halt(&self) -> Option<Halted> {
        self.0.upgrade().inspect(|it| Arc::clone(it).halt()).map(Halted)
    }
}

impl Halted {
    /// Waits for the writes that have begun, and makes a `copy` of what the output lacks, since the
    /// pieces lie in shared memory. `None` if the output is whole.
    pub fn repair(&self, copy: &mut impl Write) -> Option<io::Result<Repair>> {
        self.0.clone().repair(copy)
    }
}

impl Drop for Halted {
    fn drop(&mut self) {
        self.0.clone().resume();
    }
}

impl Repair {
    /// Those of the output.
    pub fn addresses(&self) -> Range<usize> {
        let start = self.output.addr().get();
        start..start + self.output.len()
    }

    /// # Safety
    /// This must be a copy of the process that was made while the loan was halted, with the
    /// output mapped and no other thread.
    pub unsafe fn apply(&self, mut copy: impl Read) -> io::Result<()> {
        // SAFETY: the caller vouches for it.
        let output = unsafe { &mut *self.output.as_ptr() };
        self.places.iter().try_for_each(|place| copy.read_exact(&mut output[place.clone()]))
    }
}
