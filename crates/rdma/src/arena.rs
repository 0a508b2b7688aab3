//! Registered memory: one block of the rank's heap, cut into slots.
//!
//! The block stays allocated for as long as a slot or a NIC refers to it, so the heap never gives
//! its pages back to the kernel. Neighbours can read a slot as they do any other block. The engine
//! makes its pieces in slots while there are some to spare, and the NIC then sends them as they lie.
//!
//! A slot whose receive was fenced is *suspect* for good, since a faulty NIC might yet write it. It
//! serves only for receives, whose bytes are copied out before they are checked.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use bytes::Bytes;
use graywire_transport::{Block, Heap};

/// The size of a slot: room for a piece that has widened into a partial sum, and its header.
pub const SLOT_BYTES: usize = 128 << 10;
/// Enough slots for a queue pair each way on two NICs.
pub const LEAST_ARENA_BYTES: usize = 64 * SLOT_BYTES;
/// A smaller body fits in about one frame, and gains nothing by a queue pair.
pub(crate) const LEAST_BODY_BYTES: usize = 4 << 10;

/// What a slot is wanted for. Each use leaves some of the arena to the ones before it.
#[derive(Clone, Copy, Debug)]
pub enum Priority {
    /// To send from. It comes back as soon as the NIC has done with it.
    Sending,
    /// To grant to a new queue pair, which keeps it.
    Granting,
    /// To spare a body a copy. Its holder may keep it until a call ends, or for ever.
    Sparing,
}

/// The memory that a rank's NICs may touch. Clones share it.
#[derive(Clone)]
pub struct Arena(Arc<Shared>);

/// No lock guards it, so a forked child can drop a slot whatever its parent's threads were doing.
struct Shared {
    base: *mut u8,
    slots: usize,
    clean: FreeSlots,
    suspects: FreeSlots,
    is_retired: AtomicBool,
    heap: Arc<dyn Heap>,
    _block: Box<dyn Block>,
}

/// A bit for each free slot of one kind, and how many of those have not been claimed.
struct FreeSlots {
    bits: Box<[AtomicU64]>,
    unclaimed: AtomicUsize,
}

impl FreeSlots {
    fn none_of(slots: usize) -> Self {
        Self { bits: (0..slots.div_ceil(64)).map(|_| 0.into()).collect(), unclaimed: 0.into() }
    }

    /// The index of the lowest, unless no more than `kept` are left.
    fn take(&self, kept: usize) -> Option<usize> {
        self.unclaimed.fetch_update(Acquire, Acquire, |it| (it > kept).then(|| it - 1)).ok()?;
        // A claim is backed by a bit, though another thread may take the first that this one sees.
        self.bits.iter().enumerate().cycle().find_map(|(at, word)| {
            let bits = word.fetch_update(Acquire, Relaxed, |it| Some(it & it.checked_sub(1)?));
            Some(64 * at + bits.ok()?.trailing_zeros() as usize)
        })
    }

    fn add(&self, index: usize) {
        self.bits[index / 64].fetch_or(1 << (index % 64), Release);
        self.unclaimed.fetch_add(1, Release);
    }
}

// SAFETY: the block is `Send`, and its memory is reached only by slots, which never overlap.
unsafe impl Send for Shared {}
// SAFETY: as above. Nothing but `drop` uses the block itself.
unsafe impl Sync for Shared {}

/// [`SLOT_BYTES`] of an arena, or the start of them. The slot is free again once this is dropped.
pub struct Slot {
    arena: Arena,
    range: Range<usize>,
    pub(crate) is_suspect: bool,
}

impl Arena {
    /// As many slots as fit in `block`. Whatever is not put in a slot comes from `heap`.
    pub fn new(mut block: Box<dyn Block>, heap: Arc<dyn Heap>) -> Self {
        let slots = (*block).as_ref().len() / SLOT_BYTES;
        let clean = FreeSlots::none_of(slots);
        (0..slots).for_each(|index| clean.add(index));
        Self(Arc::new(Shared {
            base: (*block).as_mut().as_mut_ptr(),
            slots,
            clean,
            suspects: FreeSlots::none_of(slots),
            is_retired: false.into(),
            heap,
            _block: block,
        }))
    }

    /// All of its memory, for a NIC to register.
    pub fn memory(&self) -> *mut [u8] {
        std::ptr::slice_from_raw_parts_mut(self.0.base, self.0.slots * SLOT_BYTES)
    }

    /// The lowest free slot, which is likeliest to be in cache, if one can be had for this use.
    pub fn take(&self, priority: Priority) -> Option<Slot> {
        let Shared { slots, clean, suspects, is_retired, .. } = &*self.0;
        if is_retired.load(Relaxed) {
            return None;
        }
        let take_clean = || Some((clean.take(slots * priority as usize / 8)?, false));
        let take_suspect = |kept| Some((suspects.take(kept)?, true));
        // A suspect costs a copy each time, so some may lie idle.
        let (index, is_suspect) = match priority {
            Priority::Granting => {
                take_suspect(slots / 8).or_else(take_clean).or_else(|| take_suspect(0))?
            }
            Priority::Sending | Priority::Sparing => take_clean()?,
        };
        Some(Slot {
            arena: self.clone(),
            range: index * SLOT_BYTES..(index + 1) * SLOT_BYTES,
            is_suspect,
        })
    }

    /// How many slots are free.
    pub fn free_slots(&self) -> usize {
        self.0.clean.unclaimed.load(Relaxed) + self.0.suspects.unclaimed.load(Relaxed)
    }

    /// Gives out no more slots, so that those which a NIC still has may be dropped before the fence.
    pub(crate) fn retire(&self) {
        self.0.is_retired.store(true, Relaxed);
    }

    /// Where `bytes` lie in the arena, if they do.
    pub(crate) fn range_of(&self, bytes: &[u8]) -> Option<Range<usize>> {
        let start = bytes.as_ptr().addr().checked_sub(self.0.base.addr())?;
        (start + bytes.len() <= self.memory().len()).then_some(start..start + bytes.len())
    }

    /// A block that is no slot.
    pub(crate) fn allocate_outside(&self, bytes: usize) -> Box<dyn Block> {
        self.0.heap.allocate(bytes)
    }
}

impl Heap for Arena {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        let fits = (LEAST_BODY_BYTES..=SLOT_BYTES).contains(&bytes);
        match fits.then(|| self.take(Priority::Sparing)).flatten() {
            Some(slot) => Box::new(slot.truncated(bytes)),
            None => self.allocate_outside(bytes),
        }
    }

    fn adopt(&self, bytes: &[u8]) -> Option<Bytes> {
        self.0.heap.adopt(bytes)
    }
}

impl Slot {
    /// Where it lies in its arena.
    pub fn range(&self) -> Range<usize> {
        self.range.clone()
    }

    /// Its first `bytes`, which keep the whole slot.
    pub(crate) fn into_bytes(self, bytes: usize) -> Bytes {
        Bytes::from_owner(self.truncated(bytes))
    }

    fn truncated(mut self, bytes: usize) -> Self {
        self.range.end = self.range.start + bytes.min(self.range.len());
        self
    }

    fn memory(&self) -> *mut [u8] {
        let start = self.arena.0.base.wrapping_add(self.range.start);
        std::ptr::slice_from_raw_parts_mut(start, self.range.len())
    }
}

impl AsRef<[u8]> for Slot {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the range is this slot's alone. Whoever posts it to a NIC promises not to use it.
        unsafe { &*self.memory() }
    }
}

impl AsMut<[u8]> for Slot {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above.
        unsafe { &mut *self.memory() }
    }
}

impl Block for Slot {
    fn freeze(self: Box<Self>, bytes: usize) -> Bytes {
        self.into_bytes(bytes)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let free = if self.is_suspect { &self.arena.0.suspects } else { &self.arena.0.clean };
        free.add(self.range.start / SLOT_BYTES);
    }
}
