//! A caller's buffer, for as long as a transfer may use it.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};

use super::copy_ascending;
use crate::Span;

/// How much one grant is for. It is whole packets, so no line that a GPU polls comes in two parts.
pub const SEGMENT_BYTES: usize = 128 << 10;

/// The index that stands for a whole message, whatever its length.
pub(super) const WHOLE: u32 = u32::MAX;

/// The keys of one registration.
#[derive(Clone, Copy, Debug, Default)]
pub struct Keys {
    /// What its own NIC is given.
    pub local: u32,
    /// What a peer is given on a trusted fabric.
    pub remote: u32,
}

/// Where a buffer is.
#[derive(Clone, Debug)]
pub struct Memory {
    /// Its address, with its provenance exposed.
    pub address: usize,
    /// Its length.
    pub bytes: usize,
    /// Its keys on each rail whose NIC may touch it.
    pub keys: Vec<Option<Keys>>,
    /// Whether the processor can reach it. A GPU's memory is out of its reach.
    pub is_host: bool,
}

/// Each transfer, each posted request and each fence holds a reference. So the lender has its buffer
/// back once its own reference is the last.
pub struct Loan {
    pub(super) memory: Memory,
    /// The message's length, or until that is known the buffer's.
    length: AtomicUsize,
    is_matched: AtomicBool,
    is_filled: AtomicBool,
    is_recalled: Mutex<bool>,
}

impl Loan {
    /// # Safety
    /// Until the loan [is returned](Self::outcome), the memory must stay valid and registered. Nobody
    /// else may write it, and nobody may rely on what it holds if it is to be filled.
    pub unsafe fn new(memory: Memory) -> Arc<Self> {
        let (is_matched, is_filled, is_recalled) = Default::default();
        Arc::new(Self { length: memory.bytes.into(), memory, is_matched, is_filled, is_recalled })
    }

    /// Once neither a NIC nor a thread can touch the buffer: whether it [is filled](Self::is_filled).
    pub fn outcome(this: &mut Arc<Self>) -> Option<bool> {
        Arc::get_mut(this).map(|it| *it.is_filled.get_mut())
    }

    /// From now on no thread touches the buffer or posts it. What has been posted needs its fence.
    pub fn recall(&self) {
        self.hold().into_iter().for_each(|mut is_recalled| *is_recalled = true);
    }

    /// Whether the receiver has the whole message.
    pub fn is_filled(&self) -> bool {
        self.is_filled.load(Relaxed)
    }

    /// Whether both ends are known to have lent a buffer, so that only the network is waited for.
    pub fn is_matched(&self) -> bool {
        self.is_matched.load(Relaxed)
    }

    /// The message's length, once the loan is returned. One that is longer than the buffer has not come.
    pub fn length(&self) -> usize {
        self.length.load(Relaxed)
    }

    /// The buffer's length.
    pub fn room(&self) -> usize {
        self.memory.bytes
    }

    pub(super) fn set_length(&self, bytes: usize) {
        self.length.store(bytes, Relaxed);
    }

    pub(super) fn note_matched(&self) {
        self.is_matched.store(true, Relaxed);
    }

    pub(super) fn note_filled(&self) {
        self.note_matched();
        self.is_filled.store(true, Relaxed);
    }

    pub(super) fn segments(&self) -> u32 {
        self.length().div_ceil(SEGMENT_BYTES) as u32
    }

    /// A bit for each rail whose NIC may touch the buffer.
    pub(super) fn rails(&self) -> u64 {
        let keys = self.memory.keys.iter().zip(0..u64::BITS);
        keys.map(|(key, rail)| u64::from(key.is_some()) << rail).sum()
    }

    /// Shows `post` where the NIC of `rail` finds the segment of this `index`.
    pub(super) fn post<T>(
        &self,
        rail: usize,
        index: u32,
        post: impl FnOnce(Span) -> T,
    ) -> Option<T> {
        let (range, keys, _held) = (self.range(index)?, self.keys(rail)?, self.hold()?);
        Some(post(Span {
            address: self.memory.address + range.start,
            bytes: range.len(),
            key: keys.local,
        }))
    }

    /// Where a peer on `rail` is to write that segment.
    pub(super) fn place(&self, rail: usize, index: u32) -> Option<Span> {
        let key = self.keys(rail)?.remote;
        self.post(rail, index, |span| Span { key, ..span })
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
        let (start, end) = (index as usize * SEGMENT_BYTES, self.length().min(self.memory.bytes));
        match index {
            WHOLE => Some(0..end),
            _ => (start < end).then(|| start..end.min(start + SEGMENT_BYTES)),
        }
    }

    fn keys(&self, rail: usize) -> Option<Keys> {
        *self.memory.keys.get(rail)?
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
