//! Frames on their way from one part of the simulation to another.

use graywire_wire::{Time, prefetch};

/// What a paused process's socket holds before it overflows.
const SOCKET_BYTES: usize = 1 << 20;

/// Both ways of a cable or a socket, as its host sees them.
#[derive(Debug, Default)]
pub(crate) struct Duplex {
    pub inbound: Batch,
    pub outbound: Batch,
}

/// Frames in the order of their times, packed end to end.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// Never shrinks, so that it is zeroed only as it grows.
    bytes: Vec<u8>,
    /// Each frame's time, and where it ends.
    frames: Vec<(Time, usize)>,
    taken: usize,
    /// Where the last one ends.
    end: usize,
    /// Frames that came after all these, and found no room.
    missed: u32,
}

impl Batch {
    /// Room for one more frame, which [`Self::commit`] keeps.
    pub fn room(&mut self, bytes: usize) -> &mut [u8] {
        let start = self.end;
        if self.bytes.len() < start + bytes {
            self.bytes.resize(start + bytes, 0);
        }
        &mut self.bytes[start..start + bytes]
    }

    pub fn commit(&mut self, at: Time, length: usize) {
        self.end += length;
        self.frames.push((at, self.end));
    }

    pub fn push(&mut self, at: Time, frame: &[u8]) {
        self.room(frame.len()).copy_from_slice(frame);
        self.commit(at, frame.len());
    }

    /// As [`push`](Self::push), into a socket that may be full.
    pub fn offer(&mut self, at: Time, frame: &[u8]) {
        self.tidy();
        match self.end - self.start_of(self.taken) < SOCKET_BYTES {
            true => self.push(at, frame),
            false => self.missed += 1,
        }
    }

    /// Reuses the room of the frames that have been taken, if they are most.
    pub fn tidy(&mut self) {
        if self.taken >= self.len() {
            self.forget_taken();
        }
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

    /// Starts to bring its frames into the cache.
    pub fn prefetch(&self) {
        if self.len() > 0 {
            prefetch(&self.frames[self.taken..]);
            prefetch(&self.bytes[..self.end]);
        }
    }

    pub fn take_missed(&mut self) -> u32 {
        std::mem::take(&mut self.missed)
    }

    pub fn len(&self) -> usize {
        self.frames.len() - self.taken
    }

    pub fn clear(&mut self) {
        self.frames.clear();
        (self.taken, self.end, self.missed) = (0, 0, 0);
    }

    /// Takes all of `other`'s frames, without copying if the reader has kept up.
    pub fn append(&mut self, other: &mut Self) {
        if self.len() == 0 {
            std::mem::swap(self, other);
        } else {
            while let Some((at, frame)) = other.pop(Time::NEVER) {
                self.offer(at, frame);
            }
        }
        other.clear();
    }

    fn forget_taken(&mut self) {
        let start = self.start_of(self.taken);
        if start == 0 {
            return;
        }
        self.bytes.copy_within(start..self.end, 0);
        self.frames.drain(..std::mem::take(&mut self.taken));
        self.frames.iter_mut().for_each(|(_, end)| *end -= start);
        self.end -= start;
    }

    fn start_of(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.frames[before].1)
    }
}
