//! The packet buffer: slots of two sizes, which all of a chassis's wires share.
//!
//! A frame is copied in once and moves from wire to wire by its link alone. The slot freed last is
//! used first, so only as many pages are ever touched as there were frames in flight.

use graywire_wire::{Time, prefetch};

use crate::Memory;

/// Where each field of a slot starts.
const DUE: usize = 0;
const NEXT: usize = 8;
const LENGTH: usize = 12;
const WIRE_BYTES: usize = 14;
const MISSED_BEFORE: usize = 16;
const PRIORITY_BEFORE: usize = 20;
const FRAME: usize = 22;

/// The size of a slot for a short frame, and the unit in which slots are placed.
const SHORT_SLOT_BYTES: usize = 64;
/// How much of the next free slot to ask for, which is all that most frames need.
const PREFETCHED_BYTES: usize = 256;
const NO_SLOT: u32 = u32::MAX;

/// One frame's place in the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Slot(u32);

pub(crate) struct Pool<M: Memory> {
    bytes: M::Slice<u8>,
    capacity_bytes: usize,
    /// Short, then long.
    slot_bytes: [usize; 2],
    freed: [Option<Slot>; 2],
    ever_used_bytes: usize,
}

/// The size of a slot for frames of up to `longest` bytes.
pub(crate) fn slot_bytes(longest: usize) -> usize {
    (FRAME + longest).next_multiple_of(SHORT_SLOT_BYTES)
}

fn size_class(length: usize) -> usize {
    usize::from(FRAME + length > SHORT_SLOT_BYTES)
}

impl<M: Memory> Pool<M> {
    pub(crate) fn new(memory: &mut M, slots: usize, longest: usize) -> Self {
        let capacity_bytes = slots * slot_bytes(longest);
        Self {
            bytes: memory.zeroed(capacity_bytes),
            capacity_bytes,
            slot_bytes: [SHORT_SLOT_BYTES, slot_bytes(longest)],
            freed: [None; 2],
            ever_used_bytes: 0,
        }
    }

    /// Whether a frame of any length can be stored.
    pub(crate) fn has_room(&self) -> bool {
        self.ever_used_bytes + self.slot_bytes[1] <= self.capacity_bytes || self.freed[1].is_some()
    }

    /// Copies in a frame that takes `wire_bytes` on a wire. `None` if there is no room for it.
    pub(crate) fn store(&mut self, frame: &[u8], wire_bytes: usize) -> Option<Slot> {
        if FRAME + frame.len() > self.slot_bytes[1] {
            return None;
        }
        let slot = self.take(size_class(frame.len()))?;
        self.write(slot, LENGTH, (frame.len() as u16).to_le_bytes());
        self.write(slot, WIRE_BYTES, (wire_bytes as u16).to_le_bytes());
        self.frame_mut(slot).copy_from_slice(frame);
        Some(slot)
    }

    pub(crate) fn copy(&mut self, original: Slot) -> Option<Slot> {
        let length = self.frame(original).len();
        let slot = self.take(size_class(length))?;
        let (from, to) = (self.start(original), self.start(slot));
        self.bytes.copy_within(from..from + FRAME + length, to);
        Some(slot)
    }

    /// Frees a slot. Its frame can be read until the next one is stored.
    pub(crate) fn free(&mut self, slot: Slot) {
        let class = size_class(self.frame(slot).len());
        let next = self.freed[class].replace(slot);
        self.set_next(slot, next);
    }

    pub(crate) fn frame(&self, slot: Slot) -> &[u8] {
        let length = u16::from_le_bytes(self.read(slot, LENGTH));
        &self.bytes[self.start(slot) + FRAME..][..length.into()]
    }

    pub(crate) fn frame_mut(&mut self, slot: Slot) -> &mut [u8] {
        let (start, length) = (self.start(slot) + FRAME, self.frame(slot).len());
        &mut self.bytes[start..][..length]
    }

    pub(crate) fn wire_bytes(&self, slot: Slot) -> usize {
        u16::from_le_bytes(self.read(slot, WIRE_BYTES)).into()
    }

    /// Notes how many frames the emulator missed just ahead of this one, and returns the old note.
    pub(crate) fn replace_missed(&mut self, slot: Slot, frames: u32) -> u32 {
        let old = u32::from_le_bytes(self.read(slot, MISSED_BEFORE));
        self.write(slot, MISSED_BEFORE, frames.to_le_bytes());
        old
    }

    /// Notes how many frames that have priority had entered a wire before this one, wrapping.
    pub(crate) fn set_priority_before(&mut self, slot: Slot, frames: u16) {
        self.write(slot, PRIORITY_BEFORE, frames.to_le_bytes());
    }

    pub(crate) fn priority_before(&self, slot: Slot) -> u16 {
        u16::from_le_bytes(self.read(slot, PRIORITY_BEFORE))
    }

    fn due(&self, slot: Slot) -> Time {
        Time(u64::from_le_bytes(self.read(slot, DUE)))
    }

    fn next(&self, slot: Slot) -> Option<Slot> {
        let next = u32::from_le_bytes(self.read(slot, NEXT));
        (next != NO_SLOT).then_some(Slot(next))
    }

    fn set_next(&mut self, slot: Slot, next: Option<Slot>) {
        self.write(slot, NEXT, next.map_or(NO_SLOT, |it| it.0).to_le_bytes());
    }

    fn take(&mut self, class: usize) -> Option<Slot> {
        if let Some(slot) = self.freed[class] {
            self.freed[class] = self.next(slot);
            self.freed[class]
                .inspect(|&next| self.prefetch(next, self.slot_bytes[class].min(PREFETCHED_BYTES)));
            return Some(slot);
        }
        let start = self.ever_used_bytes;
        if start + self.slot_bytes[class] > self.capacity_bytes {
            return if class == 0 { self.split() } else { None };
        }
        self.ever_used_bytes += self.slot_bytes[class];
        M::reach(&mut self.bytes, self.ever_used_bytes);
        Some(Slot((start / SHORT_SLOT_BYTES) as u32))
    }

    /// Cuts a free long slot into short ones, and takes the first. Otherwise a pool that long frames
    /// had once filled would never again have room for reports and acknowledgements.
    #[cold]
    fn split(&mut self) -> Option<Slot> {
        let first = self.take(1)?;
        for index in 1..(self.slot_bytes[1] / SHORT_SLOT_BYTES) as u32 {
            let slot = Slot(first.0 + index);
            let next = self.freed[0].replace(slot);
            self.set_next(slot, next);
        }
        Some(first)
    }

    fn prefetch(&self, slot: Slot, bytes: usize) {
        prefetch(&self.bytes[self.start(slot)..][..bytes]);
    }

    fn start(&self, slot: Slot) -> usize {
        slot.0 as usize * SHORT_SLOT_BYTES
    }

    fn read<const N: usize>(&self, slot: Slot, field: usize) -> [u8; N] {
        let mut value = [0; N];
        value.copy_from_slice(&self.bytes[self.start(slot) + field..][..N]);
        value
    }

    fn write<const N: usize>(&mut self, slot: Slot, field: usize, value: [u8; N]) {
        let start = self.start(slot) + field;
        self.bytes[start..][..N].copy_from_slice(&value);
    }
}

/// Frames in the order in which they are due, linked through their slots.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Line {
    ends: Option<(Slot, Slot)>,
    first_due: Time,
    last_due: Time,
}

impl Line {
    pub(crate) const EMPTY: Self =
        Self { ends: None, first_due: Time::NEVER, last_due: Time::ZERO };

    pub(crate) fn first_due(&self) -> Time {
        self.first_due
    }

    /// Appends a frame that is due at `due`, or with the frame ahead if that is later.
    pub(crate) fn push<M: Memory>(&mut self, pool: &mut Pool<M>, slot: Slot, due: Time) {
        self.last_due = due.max(self.last_due);
        pool.write(slot, DUE, self.last_due.0.to_le_bytes());
        pool.set_next(slot, None);
        match &mut self.ends {
            Some((_, last)) => pool.set_next(core::mem::replace(last, slot), Some(slot)),
            None => (self.ends, self.first_due) = (Some((slot, slot)), self.last_due),
        }
    }

    /// Gives each frame the time that `retime` makes of its own.
    pub(crate) fn retime<M: Memory>(&mut self, pool: &mut Pool<M>, retime: impl Fn(Time) -> Time) {
        let mut line = core::mem::replace(self, Self::EMPTY);
        while let due = line.first_due()
            && let Some(slot) = line.pop(pool)
        {
            self.push(pool, slot, retime(due));
        }
    }

    pub(crate) fn pop<M: Memory>(&mut self, pool: &Pool<M>) -> Option<Slot> {
        let (first, last) = self.ends?;
        prefetch(pool.frame(first));
        match pool.next(first) {
            Some(next) => {
                (self.ends, self.first_due) = (Some((next, last)), pool.due(next));
                // Its time will be wanted as soon as `next` leaves.
                pool.next(next).inspect(|&after| pool.prefetch(after, SHORT_SLOT_BYTES));
            }
            None => *self = Self::EMPTY,
        }
        Some(first)
    }
}
