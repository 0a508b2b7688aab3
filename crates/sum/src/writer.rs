//! Writes the blocks of a partial, as `docs/internals/partial-sums.md` lays them out.

use crate::block::{BLOCK, ExponentRange, Layer, Short, Word};
use crate::expansion::Expansion;
use crate::unpacked::{self, Entry};
use crate::{Isa, Malformed, Packing, layer};

/// In place of its count of layers, this begins a block that holds its terms as they are.
pub const TERMS: u8 = 0;

/// Counts every byte, and keeps those that fit.
pub struct Writer<'a> {
    isa: Isa,
    packing: Packing,
    out: &'a mut [u8],
    pub length: usize,
}

impl<'a> Writer<'a> {
    pub fn new(isa: Isa, packing: Packing, out: &'a mut [u8]) -> Self {
        Self { isa, packing, out, length: 0 }
    }

    pub fn put(&mut self, bytes: &[u8]) {
        if let Some(room) = self.out.get_mut(self.length..self.length + bytes.len()) {
            room.copy_from_slice(bytes);
        }
        self.length += bytes.len();
    }

    /// Writes a block of at most 255 terms.
    pub fn terms(&mut self, terms: &[&[u8]]) {
        self.put(&[TERMS, terms.len() as u8]);
        terms.iter().for_each(|it| self.put(it));
    }

    pub fn expansion(&mut self, sums: &Expansion, count: usize) -> Result<(), Malformed> {
        self.put(&[u8::try_from(sums.layers().len()).map_err(|_| Malformed)?]);
        let mut layers = sums.layers().iter();
        layers.try_for_each(|words| self.layer(&[], words.bits(), count)).ok_or(Malformed)
    }

    /// Writes a whole block of one layer: `sums`, but for the `long` words.
    #[inline(always)]
    pub fn short(&mut self, sums: &Short, long: &[Entry]) -> Option<()> {
        let bits: &[u32; BLOCK] = bytemuck::cast_ref(&sums.0);
        if long.is_empty() {
            return self.layer(&[1], bits, BLOCK);
        }
        if self.packing == Packing::Plain && !unpacked::is_sparse(bits, BLOCK) {
            self.encode(
                &[1],
                #[inline(always)]
                |room| unpacked::encode_mixed(bits, long, room),
            );
            return Some(());
        }
        let mut words = Layer::ZERO;
        words.0.iter_mut().zip(&sums.0).for_each(|(word, &sum)| *word = sum.into());
        long.iter().for_each(|&(at, word)| words.0[usize::from(at)] = word);
        self.layer(&[1], words.bits(), BLOCK)
    }

    /// Writes `prefix` and a layer, unless the words are to be packed and have no [`ExponentRange`].
    #[inline(always)]
    fn layer<W: Word>(&mut self, prefix: &[u8], words: &[W; BLOCK], count: usize) -> Option<()> {
        let (isa, packing) = (self.isa, self.packing);
        let window = match packing {
            Packing::Plain => None,
            _ => Some(isa.run(
                #[inline(always)]
                || ExponentRange::around(words),
            )?),
        };
        self.encode(
            prefix,
            #[inline(always)]
            |room| match window {
                Some(window) => layer::encode(isa, packing, words, window, count, room),
                None => unpacked::encode(words, count, room),
            },
        );
        Some(())
    }

    /// Writes `prefix`, and then what `encode` does, which returns its length.
    #[inline(always)]
    fn encode(&mut self, prefix: &[u8], encode: impl Fn(&mut [u8; layer::MAX_BYTES]) -> usize) {
        self.put(prefix);
        let isa = self.isa;
        let encode = |room: &mut _| {
            isa.run(
                #[inline(always)]
                || encode(room),
            )
        };
        match self.out.get_mut(self.length..).and_then(<[u8]>::first_chunk_mut) {
            Some(room) => self.length += encode(room),
            None => {
                let mut room = [0; layer::MAX_BYTES];
                let length = encode(&mut room);
                self.put(&room[..length]);
            }
        }
    }
}
