//! What a [lookout](crate::Lookout) can do to a loan.

use std::sync::{Arc, Mutex};

use super::{Claim, Output, State};
use crate::lookout::{Haltable, Repair};

/// What a copy must leave of the address space, since any other allocation that fails ends the process.
const SPARE_BYTES: usize = 64 << 20;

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
        let (mut bytes, length) = (Vec::new(), pieces.clone().map(|it| it.1.len()).sum());
        bytes.try_reserve_exact(length + SPARE_BYTES).ok()?;
        bytes.shrink_to(length);
        pieces.clone().for_each(|it| bytes.extend_from_slice(&it.1));
        let places = Vec::from_iter(pieces.map(|(offset, piece)| *offset..offset + piece.len()));
        let in_place = state.in_place;
        let buffers = state.buffers.as_mut().filter(|_| !places.is_empty())?;
        let Output(output) = in_place.unwrap_or_else(|| Output(buffers.output().into()));
        Some(Repair { output, places, bytes })
    }

    fn resume(self: Arc<Self>) {
        Claim(self).release(|state| state.halts -= 1);
    }
}
