//! What a [lookout](crate::Lookout) can do to a loan.

use std::sync::{Arc, Mutex};

use super::{Claim, Output, State};
use crate::lookout::{Haltable, Repair};

impl Haltable for Mutex<State> {
    fn halt(self: Arc<Self>) {
        Claim(self).state().halts += 1;
    }

    fn repair(self: Arc<Self>) -> Option<Repair> {
        let claim = Claim(self);
        let mut state = claim.state();
        while state.writers + state.overwriters > 0 {
            drop(state);
            std::thread::yield_now();
            state = claim.state();
        }
        state.is_touched.then_some(())?;
        // The commit empties the first, and fills the second.
        let pieces = state.originals.iter().chain(&state.unwritten);
        let pieces = Vec::from_iter(pieces.map(|(offset, piece)| (*offset, piece.to_vec())));
        let in_place = state.in_place;
        let buffers = state.buffers.as_mut().filter(|_| !pieces.is_empty())?;
        let Output(output) = in_place.unwrap_or_else(|| Output(buffers.output().into()));
        Some(Repair { output, pieces })
    }

    fn resume(self: Arc<Self>) {
        Claim(self).release(|state| state.halts -= 1);
    }
}
