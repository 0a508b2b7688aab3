//! What a [lookout](crate::Lookout) can do to a loan.

use std::io::{self, Write};
use std::sync::{Arc, Mutex};

use super::{Claim, Output, Phase, State};
use crate::lookout::{Haltable, Repair};

impl Haltable for Mutex<State> {
    fn halt(self: Arc<Self>) {
        Claim(self).state().halts += 1;
    }

    fn repair(self: Arc<Self>, copy: &mut dyn Write) -> Option<io::Result<Repair>> {
        let claim = Claim(self);
        let mut state = claim.state();
        while state.writers + state.overwriters > 0 {
            drop(state);
            std::thread::yield_now();
            state = claim.state();
        }
        state.is_touched.then_some(())?;
        let in_place = state.in_place;
        let is_whole = state.originals.is_empty() && state.unwritten.is_empty();
        let buffers = state.buffers.as_mut().filter(|_| !is_whole)?;
        let output = in_place.unwrap_or_else(|| Output(buffers.output().into()));
        if state.phase == Phase::Committed && state.readers == 0 {
            // This costs no more than a copy, and one fork after another cannot put it off.
            for (offset, piece) in std::mem::take(&mut state.unwritten) {
                // SAFETY: the halt keeps the buffers, and there is no other reader or writer.
                unsafe { output.put(offset, &piece) };
            }
            return None;
        }
        // The commit empties the first, and fills the second.
        let pieces = state.originals.iter().chain(&state.unwritten);
        let copied = pieces.clone().try_for_each(|it| copy.write_all(&it.1));
        let places = pieces.map(|(offset, piece)| *offset..offset + piece.len());
        Some(copied.map(|()| Repair { output: output.0, places: places.collect() }))
    }

    fn resume(self: Arc<Self>) {
        Claim(self).release(|state| state.halts -= 1);
    }
}
