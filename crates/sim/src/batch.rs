//! Frames on their way from one part of the simulation to another.

use graywire_wire::Time;

/// What a paused process's socket holds before it overflows.
const SOCKET_BYTES: usize = 1 << 20;

/// Frames in the order of their times, packed end to end.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// Never shrinks, so that it is zeroed only as it grows.
    bytes: Vec<u8>,
    /// Each frame's time, and where it ends.
    frames: Vec<(Time, usize)>,
    taken: usize,
    /// Frames that came after all these, and found no room.
    missed: u32,
}

impl Batch {
    /// Room for one more frame, which [`Self::commit`] keeps.
    pub fn room(&mut self, bytes: usize) -> &mut [u8] {
        let start = self.start_of(self.frames.len());
        if self.bytes.len() < start + bytes {
            self.bytes.resize(start + bytes, 0);
        }
        &mut self.bytes[start..start + bytes]
    }

    pub fn commit(&mut self, at: Time, length: usize) {
        self.frames.push((at, self.start_of(self.frames.len()) + length));
    }

    pub fn push(&mut self, at: Time, frame: &[u8]) {
        self.room(frame.len()).copy_from_slice(frame);
        self.commit(at, frame.len());
    }

    /// The time of the first frame.
    pub fn first_at(&self) -> Time {
        self.frames.get(self.taken).map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Takes the first frame, if its time has come.
    pub fn pop(&mut self, now: Time) -> Option<(Time, &[u8])> {
        let &(at, end) = self.frames.get(self.taken).filter(|&&(at, _)| at <= now)?;
        self.taken += 1;
        Some((at, &self.bytes[self.start_of(self.taken - 1)..end]))
    }

    pub fn take_missed(&mut self) -> u32 {
        std::mem::take(&mut self.missed)
    }

    pub fn len(&self) -> usize {
        self.frames.len() - self.taken
    }

    pub fn clear(&mut self) {
        self.frames.clear();
        (self.taken, self.missed) = (0, 0);
    }

    /// Takes all of `other`'s frames, without copying if the reader has kept up.
    pub fn append(&mut self, other: &mut Self) {
        if self.len() == 0 {
            std::mem::swap(self, other);
        } else {
            while let Some((at, frame)) = other.pop(Time::NEVER) {
                if self.start_of(self.frames.len()) < SOCKET_BYTES {
                    self.push(at, frame);
                } else {
                    self.missed += 1;
                }
            }
        }
        other.clear();
    }

    fn start_of(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.frames[before].1)
    }
}
