//! The few elements of a block that a kernel cannot vouch for, which are then summed one at a time.

use crate::block::BLOCK;

/// With more, summing the whole block as an expansion is quicker.
pub const MOST: usize = BLOCK / 8;

#[derive(Default)]
pub struct Doubts {
    places: [u8; MOST],
    /// It goes on counting beyond [`MOST`].
    count: usize,
}

impl Doubts {
    /// Adds element `first + i` for each bit `i` that is set. Later calls must add later elements.
    #[inline(always)]
    pub fn add(&mut self, first: usize, mut bits: u32) {
        while bits != 0 && self.count < MOST {
            self.places[self.count] = (first + bits.trailing_zeros() as usize) as u8;
            self.count += 1;
            bits &= bits - 1;
        }
        self.count += bits.count_ones() as usize;
    }

    /// Adds each element of the block of which `is_doubtful` holds.
    #[inline(always)]
    pub fn add_each(&mut self, is_doubtful: impl Fn(usize) -> bool) {
        for first in (0..BLOCK).step_by(32) {
            let bit = |at: usize| u32::from(is_doubtful(first + at)) << at;
            self.add(first, (0..32).fold(0, |bits, at| bits | bit(at)));
        }
    }

    /// Their places in the block, ascending, unless there are too many.
    #[inline(always)]
    pub fn places(&self) -> Option<&[u8]> {
        self.places.get(..self.count)
    }
}
