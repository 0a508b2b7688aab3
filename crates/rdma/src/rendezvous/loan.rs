//! A caller's buffer, for as long as a transfer may use it.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use super::copy_ascending;
use crate::Span;

/// How much one grant is for. It is whole packets, so no line that a GPU polls comes in two parts.
pub const SEGMENT_BYTES: usize = 128 << 10;

/// Where a buffer is.
#[derive(Clone, Debug)]
pub struct Memory {
    /// Its address, with its provenance exposed.
    pub address: usize,
    /// Its length.
    pub bytes: usize,
    /// Its local key on each rail whose NIC may touch it.
    pub keys: Vec<Option<u32>>,
    /// Whether the processor can reach it. A GPU's memory is out of its reach.
    pub is_host: bool,
}

/// Each transfer, each posted request and each fence holds a reference. So the lender has its buffer
/// back once its own reference is the last.
pub struct Loan {
    pub(super) memory: Memory,
    is_filled: AtomicBool,
    is_recalled: Mutex<bool>,
}

impl Loan {
    /// # Safety
    /// Until the loan [is returned](Self::outcome), the memory must stay valid and registered. Nobody
    /// else may write it, and nobody may rely on what it holds if it is to be filled.
    pub unsafe fn new(memory: Memory) -> Arc<Self> {
        Arc::new(Self { memory, is_filled: false.into(), is_recalled: false.into() })
    }

    /// Once neither a NIC nor a thread can touch the buffer: whether a whole message has come to it.
    pub fn outcome(this: &mut Arc<Self>) -> Option<bool> {
        Arc::get_mut(this).map(|it| *it.is_filled.get_mut())
    }

    /// From now on no thread touches the buffer or posts it. What has been posted needs its fence.
    pub fn recall(&self) {
        self.hold().into_iter().for_each(|mut is_recalled| *is_recalled = true);
    }

    pub(super) fn note_filled(&self) {
        self.is_filled.store(true, Relaxed);
    }

    pub(super) fn segments(&self) -> u32 {
        self.memory.bytes.div_ceil(SEGMENT_BYTES) as u32
    }

    /// A bit for each rail whose NIC may touch the buffer.
    pub(super) fn rails(&self) -> u64 {
        let keys = self.memory.keys.iter().zip(0..u64::BITS);
        keys.map(|(key, rail)| u64::from(key.is_some()) << rail).sum()
    }

    /// Shows `post` where the NIC of `rail` finds the segment of this `index`.
    pub(super) fn post(&self, rail: usize, index: u32, post: impl FnOnce(Span)) -> Option<()> {
        let (range, key, _held) =
            (self.range(index)?, (*self.memory.keys.get(rail)?)?, self.hold()?);
        post(Span { address: self.memory.address + range.start, bytes: range.len(), key });
        Some(())
    }

    /// Shows `read` a segment, if the processor can reach it.
    ///
    /// # Safety
    /// No NIC may be able to write that segment.
    pub(super) unsafe fn read<T>(&self, index: u32, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        // SAFETY: the lender vouches for the memory, and the caller for the NICs.
        self.reach(index).map(|(segment, _held)| read(unsafe { &*segment }))
    }

    /// Fills a segment, if the processor can reach it and `bytes` are of its length.
    ///
    /// # Safety
    /// The loan must be one to fill, and no NIC may be able to write that segment.
    pub(super) unsafe fn write(&self, index: u32, bytes: &[u8]) -> Option<()> {
        let reached = self.reach(index).filter(|(segment, _)| segment.len() == bytes.len());
        // SAFETY: as above.
        reached.map(|(segment, _held)| copy_ascending(unsafe { &mut *segment }, bytes))
    }

    pub(super) fn range(&self, index: u32) -> Option<Range<usize>> {
        let start = index as usize * SEGMENT_BYTES;
        (start < self.memory.bytes).then(|| start..self.memory.bytes.min(start + SEGMENT_BYTES))
    }

    fn reach(&self, index: u32) -> Option<(*mut [u8], MutexGuard<'_, bool>)> {
        let range = self.range(index).filter(|_| self.memory.is_host)?;
        let start = std::ptr::with_exposed_provenance_mut(self.memory.address + range.start);
        Some((std::ptr::slice_from_raw_parts_mut(start, range.len()), self.hold()?))
    }

    /// Holds off a recall, unless there has been one.
    fn hold(&self) -> Option<MutexGuard<'_, bool>> {
        self.is_recalled.lock().ok().filter(|is_recalled| !**is_recalled)
    }
}
