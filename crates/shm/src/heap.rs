//! A segregated-fit allocator over one rank's shared file.
//!
//! Blocks come in eight sizes to each doubling and are never split or merged: address space is
//! free, and only touched pages cost memory. A freed block stays *warm*, since a page fault costs
//! more than filling the page, and the latest freed is reused first, since it is still in cache.
//! Warm blocks go *cold*, their pages returned, when they lie unused or crowd out other sizes.
//!
//! What the file has no room for, as under `ulimit -f`, is put in private memory, which cannot be lent.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use graywire_engine::{Block, Heap};
use graywire_os::fork::{ProcessLocal, Unshared};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

use super::mapping::Mapping;
use super::private_block::PrivateBlock;

/// The start of the file is not the allocator's.
pub const HEADER_BYTES: usize = 40 << 10;
/// No two blocks share a cache line, or the pair of lines that processors fetch together.
const LINE_BYTES: usize = 128;
/// Blocks smaller than this share pages, and so never go cold.
const LARGE_BYTES: usize = 16 << 10;
/// What may stay warm however little is in use.
const SLACK_BYTES: usize = 4 << 20;

/// Blocks leave this part of the file for the ring pairs of neighbours' replacements.
const SPARED_PART: usize = 16;

/// How much one allocation, trim or sweep gives back, which takes the kernel under a millisecond.
const SWEPT_BYTES: usize = 2 << 20;

/// A rank's own heap. Clones share it.
#[derive(Clone)]
pub struct SharedHeap(Arc<Inner>);

/// The heap as callers allocate from it. It keeps no page alive, and gives private memory once the heap has gone,
/// or in a forked child.
pub struct WeakHeap(ProcessLocal<Weak<Inner>>);

/// What the heaps of a rank's threads have in common.
struct Space {
    mapping: Mapping,
    /// `None` for a rank that is alone.
    file: Option<Unshared<OwnedFd>>,
    window_bytes: usize,
    /// Address space that is held for neighbours' heaps, since under `ulimit -v` the allocator would take it.
    windows: Mutex<Vec<Mapping>>,
    /// Everything from here on is untouched.
    frontier: Mutex<usize>,
    /// Whether blocks are no longer freed.
    is_retired: AtomicBool,
    /// Frees the blocks that their holder can free only by looking now and then.
    before_sweep: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

struct Inner {
    space: Arc<Space>,
    page_bytes: usize,
    free_lists: Mutex<FreeLists>,
    /// The block that the NIC is reading frames from, if they may stay there.
    adoptable: Mutex<Bytes>,
}

#[derive(Default)]
struct FreeLists {
    /// The free blocks of each size.
    sizes: BTreeMap<usize, Free>,
    /// These three count large blocks only.
    live_bytes: usize,
    warm_bytes: usize,
    peak_bytes: usize,
    /// How many blocks have been freed, which serves as a clock, and its reading at the last sweep.
    frees: u64,
    swept_at: u64,
}

#[derive(Default)]
struct Free {
    /// When each was freed, and its offset; the oldest first.
    warm: VecDeque<(u64, usize)>,
    /// How much of the oldest has gone cold, since a caller's buffer is too large to go at once.
    cooled_bytes: usize,
    cold: Vec<usize>,
}

impl SharedHeap {
    /// A heap small enough that one process can map those of all a server's `ranks`, and a
    /// descriptor of its file. A rank that is alone leaves the file unused.
    pub fn create(ranks: usize) -> io::Result<(Self, OwnedFd)> {
        let (address_space, _) = getrlimit(Resource::RLIMIT_AS)?;
        let page_bytes = nix::unistd::sysconf(nix::unistd::SysconfVar::PAGE_SIZE)?;
        let page_bytes = page_bytes.map_or(4096, |it| it as usize);
        let (file_size, _) = getrlimit(Resource::RLIMIT_FSIZE)?;
        let free_bytes = address_space.saturating_sub(mapped_pages() * page_bytes as u64);
        let share = free_bytes.min(1 << 47) / 4 / ranks as u64;
        // Ranks that have about as much left then have heaps of one size, and map each other's whole.
        let bytes = (share - share % (share / 8).next_power_of_two()).min(1 << 40);
        let (shared, file) = Mapping::create(file_size.min(bytes) as usize)?;
        let private = (ranks == 1).then(|| Mapping::private(bytes as usize).ok());
        let mapping = private.flatten().unwrap_or(shared);
        if !mapping.covers(0, HEADER_BYTES) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let space = Space {
            mapping,
            file: (ranks > 1).then(|| file.try_clone()).transpose()?.map(Unshared::new),
            window_bytes: bytes as usize,
            windows: Mutex::default(),
            frontier: HEADER_BYTES.into(),
            is_retired: false.into(),
            before_sweep: OnceLock::new(),
        };
        let heap = Self::within(Arc::new(space), page_bytes);
        // There is one to spare, for a replacement.
        heap.hold_windows(if ranks > 1 && address_space < 1 << 47 { ranks } else { 0 });
        Ok((heap, file))
    }

    /// A heap for another thread, in the same file. Each reuses only its own blocks, which are in
    /// its own core's cache.
    pub fn sibling(&self) -> Self {
        Self::within(self.0.space.clone(), self.0.page_bytes)
    }

    fn within(space: Arc<Space>, page_bytes: usize) -> Self {
        let (free_lists, adoptable) = Default::default();
        Self(Arc::new(Inner { space, page_bytes, free_lists, adoptable }))
    }

    pub fn mapping(&self) -> &Mapping {
        &self.0.space.mapping
    }

    /// The file that neighbours read, if there are any.
    pub(crate) fn file(&self) -> Option<BorrowedFd<'_>> {
        self.0.space.file.as_ref().map(AsFd::as_fd)
    }

    /// How much of each neighbour's heap this process has the address space for.
    pub fn window_bytes(&self) -> usize {
        self.0.space.window_bytes
    }

    /// Holds the address space for so many neighbours' heaps, as far as there is any.
    pub fn hold_windows(&self, count: usize) {
        let mut windows = self.0.space.windows.lock();
        let lacking = windows.len()..count;
        windows.extend(lacking.flat_map(|_| Mapping::private(self.window_bytes())));
    }

    /// Address space in which to [`show`](Mapping::show) a neighbour's heap.
    pub fn take_window(&self) -> io::Result<Mapping> {
        self.0.space.windows.lock().pop().map_or_else(|| Mapping::private(self.window_bytes()), Ok)
    }

    pub fn downgrade(&self) -> WeakHeap {
        WeakHeap(ProcessLocal::new(Arc::downgrade(&self.0)))
    }

    /// The offset of `bytes` of zeros that are never freed, if there is room.
    pub fn reserve(&self, bytes: usize) -> Option<usize> {
        self.0.space.extend(bytes, LINE_BYTES, self.mapping().bytes())
    }

    /// A block that neighbours can read, if there is room.
    pub fn allocate_shared(&self, bytes: usize) -> Option<Box<dyn Block>> {
        let size = (bytes <= self.0.space.mapping.bytes()).then(|| self.0.size_for(bytes))?;
        let (offset, size) = self.0.take(size)?;
        let heap = ProcessLocal::new(self.0.clone());
        Some(Box::new(HeapBlock { heap, range: offset..offset + bytes, size }))
    }

    /// Frees no block from now on, nor do its siblings, and no bucket changes its own.
    /// Neighbours may still be reading what a rank had lent them when it stopped.
    pub fn retire(&self) {
        self.0.space.is_retired.store(true, SeqCst);
    }

    pub fn is_retired(&self) -> bool {
        self.0.space.is_retired.load(SeqCst)
    }

    /// Returns the pages of some blocks that crowd out other sizes, and says whether there are more.
    pub fn trim(&self) -> bool {
        self.0.trim(&mut self.0.free_lists.lock())
    }

    /// Shows `block` to `reader`, who may meanwhile [`adopt`](Heap::adopt) parts of it.
    pub fn while_adoptable(&self, block: Bytes, reader: impl FnOnce(&[u8])) {
        *self.0.adoptable.lock() = block.clone();
        reader(&block);
        *self.0.adoptable.lock() = Bytes::new();
    }

    /// Has every sweep begin with `free`, which must not keep the heap alive.
    pub(crate) fn before_sweep(&self, free: impl Fn() + Send + Sync + 'static) {
        let _ = self.0.space.before_sweep.set(Box::new(free));
    }

    /// Returns the pages of some blocks that have lain unused since the last sweep, and says whether
    /// that was all of them, which ends this sweep.
    pub fn sweep(&self) -> bool {
        self.0.space.before_sweep.get().inspect(|free| free());
        let mut free_lists = self.0.free_lists.lock();
        let (before, mut swept_bytes) = (free_lists.swept_at, 0);
        while let Some(bytes) = self.0.cool_oldest(&mut free_lists, before) {
            swept_bytes += bytes;
            if swept_bytes >= SWEPT_BYTES {
                return false;
            }
        }
        free_lists.swept_at = free_lists.frees;
        free_lists.peak_bytes = free_lists.live_bytes + free_lists.warm_bytes;
        true
    }
}

/// What counts against `ulimit -v` already.
fn mapped_pages() -> u64 {
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    sizes.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0)
}

impl Heap for SharedHeap {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        self.allocate_shared(bytes).unwrap_or_else(|| Box::new(PrivateBlock::new(bytes)))
    }

    fn adopt(&self, bytes: &[u8]) -> Option<Bytes> {
        let block = self.0.adoptable.lock();
        let start = bytes.as_ptr().addr().checked_sub(block.as_ptr().addr())?;
        // A small part would keep much more memory than it uses.
        let is_most = start + bytes.len() <= block.len() && bytes.len() > block.len() / 2;
        is_most.then(|| block.slice(start..start + bytes.len()))
    }
}

impl WeakHeap {
    pub(crate) fn upgrade(&self) -> Option<SharedHeap> {
        (!self.0.is_inherited()).then(|| self.0.upgrade())?.map(SharedHeap)
    }
}

impl Heap for WeakHeap {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        match self.upgrade() {
            Some(heap) => heap.allocate(bytes),
            None => Box::new(PrivateBlock::new(bytes)),
        }
    }
}

impl Space {
    /// The offset of so many untouched `bytes`, if they end within `limit`.
    fn extend(&self, bytes: usize, alignment: usize, limit: usize) -> Option<usize> {
        let mut frontier = self.frontier.lock();
        let offset = frontier.next_multiple_of(alignment);
        (offset + bytes <= limit && self.mapping.covers(offset, bytes)).then(|| {
            *frontier = offset + bytes;
            offset
        })
    }
}

impl Inner {
    fn size_for(&self, bytes: usize) -> usize {
        let size = bytes.max(1).next_multiple_of((bytes.next_power_of_two() / 16).max(LINE_BYTES));
        size.next_multiple_of(self.alignment(size))
    }

    fn alignment(&self, size: usize) -> usize {
        if size < LARGE_BYTES { LINE_BYTES } else { self.page_bytes }
    }

    /// The offset and the size of a block. It is larger than `size` only if the file has no room for a new one.
    fn take(&self, size: usize) -> Option<(usize, usize)> {
        let free_lists = &mut *self.free_lists.lock();
        let file_bytes = self.space.mapping.bytes();
        let limit = file_bytes - file_bytes / SPARED_PART;
        let (offset, size) = (free_lists.reuse(size))
            .or_else(|| Some((self.space.extend(size, self.alignment(size), limit)?, size)))
            .or_else(|| free_lists.reuse(free_lists.least_free_size(size)?))?;
        free_lists.live_bytes += if size < LARGE_BYTES { 0 } else { size };
        free_lists.peak_bytes = free_lists.peak_bytes.max(free_lists.live_bytes);
        self.trim(free_lists);
        Some((offset, size))
    }

    /// Without this, a job that moved from one size to another would keep the peak of each.
    fn trim(&self, free_lists: &mut FreeLists) -> bool {
        let mut trimmed_bytes = 0;
        while free_lists.live_bytes + free_lists.warm_bytes
            > free_lists.peak_bytes * 3 / 2 + SLACK_BYTES
            && let Some(bytes) = self.cool_oldest(free_lists, u64::MAX)
        {
            trimmed_bytes += bytes;
            if trimmed_bytes >= SWEPT_BYTES {
                return true;
            }
        }
        false
    }

    fn give(&self, offset: usize, size: usize) {
        let free_lists = &mut *self.free_lists.lock();
        if self.space.is_retired.load(SeqCst) {
            return;
        }
        if size >= LARGE_BYTES {
            free_lists.live_bytes -= size;
            free_lists.warm_bytes += size;
        }
        free_lists.sizes.entry(size).or_default().warm.push_back((free_lists.frees, offset));
        free_lists.frees += 1;
    }

    /// Makes some of the oldest warm block cold, if it was freed `before` that count, and says how much.
    fn cool_oldest(&self, free_lists: &mut FreeLists, before: u64) -> Option<usize> {
        let large = free_lists.sizes.range_mut(LARGE_BYTES..);
        let fronts = large.filter_map(|(&size, free)| Some((*free.warm.front()?, size, free)));
        let oldest = fronts.min_by_key(|(front, ..)| *front);
        let ((_, offset), size, free) = oldest.filter(|((freed_at, _), ..)| *freed_at < before)?;
        let part = offset + free.cooled_bytes..offset + size.min(free.cooled_bytes + SWEPT_BYTES);
        // SAFETY: the block is free, and the lock keeps it so.
        unsafe { self.space.mapping.discard(&part) };
        free.cooled_bytes = (part.end - offset) % size;
        if free.cooled_bytes == 0 {
            free.warm.pop_front();
            free.cold.push(offset);
            free_lists.warm_bytes -= size;
        }
        Some(part.len())
    }
}

impl FreeLists {
    /// The offset and the size of a free block of just this size.
    fn reuse(&mut self, size: usize) -> Option<(usize, usize)> {
        let free = self.sizes.get_mut(&size)?;
        let Some((_, offset)) = free.warm.pop_back() else {
            return Some((free.cold.pop()?, size));
        };
        free.cooled_bytes *= usize::from(!free.warm.is_empty());
        self.warm_bytes -= if size < LARGE_BYTES { 0 } else { size };
        Some((offset, size))
    }

    fn least_free_size(&self, least: usize) -> Option<usize> {
        let mut sizes = self.sizes.range(least..);
        sizes.find(|(_, free)| free.warm.len() + free.cold.len() > 0).map(|(&size, _)| size)
    }
}

struct HeapBlock {
    heap: ProcessLocal<Arc<Inner>>,
    range: Range<usize>,
    size: usize,
}

impl AsMut<[u8]> for HeapBlock {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: the range is this block's alone, and is lent to nobody until it is frozen.
        unsafe { self.heap.space.mapping.write(&self.range) }
    }
}

impl AsRef<[u8]> for HeapBlock {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: only `as_mut` writes the range, and `&self` excludes that.
        unsafe { self.heap.space.mapping.read(&self.range) }
    }
}

impl Block for HeapBlock {
    fn freeze(mut self: Box<Self>, bytes: usize) -> Bytes {
        self.range.end = self.range.start + bytes.min(self.range.len());
        Bytes::from_owner(*self)
    }
}

impl Drop for HeapBlock {
    fn drop(&mut self) {
        if !self.heap.is_inherited() {
            self.heap.give(self.range.start, self.size);
        }
    }
}

#[cfg(test)]
mod tests;
