//! The few elements of a block that a kernel cannot vouch for, which are then summed one at a time.

use crate::block::BLOCK;

/// With more, summing the whole block as an expansion is quicker.
pub const MOST: usize = BLOCK / 8;

/// A bit for each element.
#[derive(Default)]
pub struct Doubts(pub [u32; BLOCK / 32]);

impl Doubts {
    /// Adds each element of the block of which `is_doubtful` holds.
    #[inline(always)]
    pub fn add_each(&mut self, is_doubtful: impl Fn(usize) -> bool) {
        for (first, bits) in (0..BLOCK).step_by(32).zip(&mut self.0) {
            let bit = |at: usize| u32::from(is_doubtful(first + at)) << at;
            *bits = (0..32).fold(0, |bits, at| bits | bit(at));
        }
    }

    /// Lists their places in `room`, ascending, unless there are too many.
    #[inline(always)]
    pub fn places<'a>(&self, room: &'a mut [u8; 2 * MOST]) -> Option<&'a [u8]> {
        /// So many of each word's are listed whether or not they are there, which needs no branch.
        const USUAL: usize = 3;
        let words = self.0.as_chunks().0.iter().map(|&[a, b]| u64::from(a) | u64::from(b) << 32);
        let total = words.clone().map(u64::count_ones).sum::<u32>() as usize;
        if total == 0 || total > MOST {
            return (total == 0).then_some(&[]);
        }
        let mut count = 0;
        for (first, mut bits) in (0..=u8::MAX).step_by(64).zip(words) {
            let (places, found) = (&mut room[count..], bits.count_ones() as usize);
            let mut list = |place: &mut u8| {
                *place = first.wrapping_add(bits.trailing_zeros() as u8);
                bits &= bits.wrapping_sub(1);
            };
            places[..USUAL].iter_mut().for_each(&mut list);
            places[..found].iter_mut().skip(USUAL).for_each(list);
            count += found;
        }
        Some(&room[..total])
    }
}
