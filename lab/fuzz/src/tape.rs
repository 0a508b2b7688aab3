//! Reads a fuzzer's bytes as a series of choices.

/// What is left of the input. Past its end, every choice is the first.
pub struct Tape<'a>(pub &'a [u8]);

impl<'a> Tape<'a> {
    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn word(&mut self) -> usize {
        u16::from_le_bytes([self.byte(), self.byte()]).into()
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[usize::from(self.byte()) % options.len()].clone()
    }

    pub fn bytes(&mut self, most: usize) -> &'a [u8] {
        (self.0.split_off(..most.min(self.0.len()))).unwrap_or_default()
    }

    /// A copy of `bytes`, which is altered one time in four.
    pub fn perhaps_altered(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        while self.byte() >= 192 {
            self.alter(&mut bytes);
        }
        bytes
    }

    /// Overwrites part of `bytes`, flips one of their bits, or changes their length.
    pub fn alter(&mut self, bytes: &mut Vec<u8>) {
        let (how, at) = (self.byte(), self.word() % (bytes.len() + 1));
        let count = usize::from(how / 4) >> (self.byte() % 6);
        match how % 4 {
            0 => (bytes[at..].iter_mut().zip(self.bytes(count))).for_each(|(old, new)| *old = *new),
            1 => (bytes.get_mut(at).into_iter()).for_each(|byte| *byte ^= 1 << (count % 8)),
            2 => drop(bytes.splice(at..at, self.bytes(count).iter().copied())),
            _ => bytes.truncate(at),
        }
    }
}
