//! Stops the writing of a result for a moment, so that a copy of the process can be given a whole output.

use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};

use super::{Claim, Output, State};

/// Finds a loan for as long as that lasts.
pub struct Lookout(Weak<Mutex<State>>);

/// While this lives, no writing of the result begins, and the buffers are not given back.
pub struct Halted(Claim);

/// What turns an output that is half written into the whole input or the whole result.
pub struct Repair {
    output: Output,
    /// These are copies, since the pieces themselves lie in shared memory.
    pieces: Vec<(usize, Vec<u8>)>,
}

impl Lookout {
    pub(super) fn of(claim: &Claim) -> Self {
        Self(Arc::downgrade(&claim.0))
    }

    /// Whether the loan may still be there.
    pub fn is_live(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// `None` once the loan has gone.
    pub fn halt(&self) -> Option<Halted> {
        let claim = Claim(self.0.upgrade()?);
        claim.state().halts += 1;
        Some(Halted(claim))
    }
}

impl Halted {
    /// Waits for the writes that have begun. `None` if the output is whole.
    pub fn repair(&self) -> Option<Repair> {
        let mut state = self.0.state();
        while state.writers + state.overwriters > 0 {
            drop(state);
            std::thread::yield_now();
            state = self.0.state();
        }
        state.is_touched.then_some(())?;
        // The commit empties the first, and fills the second.
        let pieces = state.originals.iter().chain(&state.unwritten);
        let pieces = Vec::from_iter(pieces.map(|(offset, piece)| (*offset, piece.to_vec())));
        let in_place = state.in_place;
        let buffers = state.buffers.as_mut().filter(|_| !pieces.is_empty())?;
        Some(Repair { output: in_place.unwrap_or_else(|| Output(buffers.output().into())), pieces })
    }
}

impl Drop for Halted {
    fn drop(&mut self) {
        self.0.release(|state| state.halts -= 1);
    }
}

impl Repair {
    /// Those of the output.
    pub fn addresses(&self) -> Range<usize> {
        let start = self.output.0.addr().get();
        start..start + self.output.0.len()
    }

    /// # Safety
    /// This must be a copy of the process that was made while the loan was halted, with the
    /// output mapped and no other thread.
    pub unsafe fn apply(&self) {
        for (offset, piece) in &self.pieces {
            // SAFETY: the caller vouches for it.
            unsafe { self.output.put(*offset, piece) };
        }
    }
}
