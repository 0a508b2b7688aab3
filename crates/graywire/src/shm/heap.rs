//! A segregated-fit allocator over one rank's shared file.
//!
//! Blocks come in eight sizes to each doubling and are never split or merged: address space is
//! free, and only touched pages cost memory. A freed block stays *warm*, since a page fault costs
//! more than filling the page, and the latest freed is reused first, since it is still in cache.
//! Warm blocks go *cold*, their pages returned, when they lie unused or crowd out other sizes.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::Bytes;
use graywire_engine::{Block, Heap};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

use super::mapping::Mapping;

/// The start of the file is not the allocator's.
pub const HEADER_BYTES: usize = 40 << 10;
/// No two blocks share a cache line, or the pair of lines that processors fetch together.
const LINE_BYTES: usize = 128;
/// Blocks smaller than this share pages, and so never go cold.
const LARGE_BYTES: usize = 16 << 10;
/// What may stay warm however little is in use.
const SLACK_BYTES: usize = 4 << 20;

/// How much one call to [`SharedHeap::sweep`] gives back, which takes the kernel under a millisecond.
const SWEPT_BYTES: usize = 2 << 20;

/// A rank's own heap. Clones share it.
#[derive(Clone)]
pub struct SharedHeap(Arc<Inner>);

struct Inner {
    mapping: Mapping,
    page_bytes: usize,
    free_lists: Mutex<FreeLists>,
    /// The block that the NIC is reading frames from, if they may stay there.
    adoptable: Mutex<Bytes>,
}

#[derive(Default)]
struct FreeLists {
    /// Everything from here on is untouched.
    frontier: usize,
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
        let (file_size, _) = getrlimit(Resource::RLIMIT_FSIZE)?;
        let share = address_space.min(1 << 47) / 4 / ranks as u64;
        let bytes = share.min(file_size).min(1 << 40) as usize;
        let (shared, file) = Mapping::create(bytes)?;
        let mapping = if ranks == 1 { Mapping::private(bytes).unwrap_or(shared) } else { shared };
        let page_bytes = nix::unistd::sysconf(nix::unistd::SysconfVar::PAGE_SIZE)?;
        let inner = Inner {
            mapping,
            page_bytes: page_bytes.map_or(4096, |bytes| bytes as usize),
            free_lists: Mutex::new(FreeLists { frontier: HEADER_BYTES, ..FreeLists::default() }),
            adoptable: Mutex::default(),
        };
        Ok((Self(Arc::new(inner)), file))
    }

    pub fn mapping(&self) -> &Mapping {
        &self.0.mapping
    }

    /// The offset of `bytes` of zeros that are never freed.
    pub fn reserve(&self, bytes: usize) -> usize {
        self.0.extend(&mut self.0.free_lists.lock(), bytes, LINE_BYTES)
    }

    /// Shows `block` to `reader`, who may meanwhile [`adopt`](Heap::adopt) parts of it.
    pub fn while_adoptable(&self, block: Bytes, reader: impl FnOnce(&[u8])) {
        *self.0.adoptable.lock() = block.clone();
        reader(&block);
        *self.0.adoptable.lock() = Bytes::new();
    }

    /// Returns the pages of some blocks that have lain unused since the last sweep, and says whether
    /// that was all of them, which ends this sweep.
    pub fn sweep(&self) -> bool {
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

impl Heap for SharedHeap {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        let size = self.0.size_for(bytes);
        let offset = self.0.take(size);
        Box::new(HeapBlock { heap: self.0.clone(), range: offset..offset + bytes, size })
    }

    fn adopt(&self, bytes: &[u8]) -> Option<Bytes> {
        let block = self.0.adoptable.lock();
        let start = bytes.as_ptr().addr().checked_sub(block.as_ptr().addr())?;
        // A small part would keep much more memory than it uses.
        let is_most = start + bytes.len() <= block.len() && bytes.len() > block.len() / 2;
        is_most.then(|| block.slice(start..start + bytes.len()))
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

    fn take(&self, size: usize) -> usize {
        let free_lists = &mut *self.free_lists.lock();
        let counted = if size < LARGE_BYTES { 0 } else { size };
        free_lists.live_bytes += counted;
        free_lists.peak_bytes = free_lists.peak_bytes.max(free_lists.live_bytes);
        let free = free_lists.sizes.entry(size).or_default();
        if let Some((_, offset)) = free.warm.pop_back() {
            free.cooled_bytes *= usize::from(!free.warm.is_empty());
            free_lists.warm_bytes -= counted;
            return offset;
        }
        let cold = free.cold.pop();
        // Without this, a job that moved from one size to another would keep the peak of each.
        while free_lists.live_bytes + free_lists.warm_bytes
            > free_lists.peak_bytes * 3 / 2 + SLACK_BYTES
            && self.cool_oldest(free_lists, u64::MAX).is_some()
        {}
        cold.unwrap_or_else(|| self.extend(free_lists, size, self.alignment(size)))
    }

    fn give(&self, offset: usize, size: usize) {
        let free_lists = &mut *self.free_lists.lock();
        if size >= LARGE_BYTES {
            free_lists.live_bytes -= size;
            free_lists.warm_bytes += size;
        }
        free_lists.sizes.entry(size).or_default().warm.push_back((free_lists.frees, offset));
        free_lists.frees += 1;
    }

    fn extend(&self, free_lists: &mut FreeLists, bytes: usize, alignment: usize) -> usize {
        let offset = free_lists.frontier.next_multiple_of(alignment);
        // Like any allocator's, this failure cannot be handled; the driver makes it an error.
        assert!(
            self.mapping.covers(offset, bytes),
            "the shared heap has no room for {bytes} bytes"
        );
        free_lists.frontier = offset + bytes;
        offset
    }

    /// Makes some of the oldest warm block cold, if it was freed `before` that count, and says how much.
    fn cool_oldest(&self, free_lists: &mut FreeLists, before: u64) -> Option<usize> {
        let large = free_lists.sizes.range_mut(LARGE_BYTES..);
        let fronts = large.filter_map(|(&size, free)| Some((*free.warm.front()?, size, free)));
        let oldest = fronts.min_by_key(|(front, ..)| *front);
        let ((_, offset), size, free) = oldest.filter(|((freed_at, _), ..)| *freed_at < before)?;
        let part = offset + free.cooled_bytes..offset + size.min(free.cooled_bytes + SWEPT_BYTES);
        // SAFETY: the block is free, and the lock keeps it so.
        unsafe { self.mapping.discard(&part) };
        free.cooled_bytes = (part.end - offset) % size;
        if free.cooled_bytes == 0 {
            free.warm.pop_front();
            free.cold.push(offset);
            free_lists.warm_bytes -= size;
        }
        Some(part.len())
    }
}

struct HeapBlock {
    heap: Arc<Inner>,
    range: Range<usize>,
    size: usize,
}

impl AsMut<[u8]> for HeapBlock {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: the range is this block's alone, and is lent to nobody until it is frozen.
        unsafe { self.heap.mapping.write(&self.range) }
    }
}

impl AsRef<[u8]> for HeapBlock {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: only `as_mut` writes the range, and `&self` excludes that.
        unsafe { self.heap.mapping.read(&self.range) }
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
        self.heap.give(self.range.start, self.size);
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::MetadataExt;

    use super::*;

    fn filled(heap: &SharedHeap, bytes: usize, value: u8) -> Bytes {
        let mut block = heap.allocate(bytes);
        (*block).as_mut().fill(value);
        block.freeze(bytes)
    }

    fn resident_mib(file: &File) -> u64 {
        (file.metadata().unwrap().blocks() * 512) >> 20
    }

    #[test]
    fn live_blocks_survive_their_neighbours_going_cold() {
        for ranks in [1, 2] {
            let (heap, _) = SharedHeap::create(ranks).unwrap();
            let sizes = (0..200).map(|n| n * n * 7 + n % 3);
            let mut blocks: Vec<_> = sizes.map(|bytes| filled(&heap, bytes, bytes as u8)).collect();
            blocks.retain(|block| block.len() % 2 == 0);
            while !heap.sweep() {}
            while !heap.sweep() {}
            assert!(blocks.iter().all(|block| block.iter().all(|&byte| byte == block.len() as u8)));
            drop(heap.allocate(20 << 30));
        }
    }

    #[test]
    fn only_most_of_the_block_on_show_is_adopted() {
        let (heap, _) = SharedHeap::create(1).unwrap();
        let (other, mut adopted) = (filled(&heap, 1000, 1), None);
        heap.while_adoptable(filled(&heap, 1000, 2), |block| {
            assert_eq!((heap.adopt(&other), heap.adopt(&block[..100])), (None, None));
            adopted = heap.adopt(&block[100..]);
        });
        drop(filled(&heap, 1000, 3));
        assert_eq!(adopted.unwrap(), [2; 900][..]);
    }

    #[test]
    fn a_sweep_gives_memory_back_a_little_at_a_time() {
        let (heap, file) = SharedHeap::create(2).unwrap();
        let file = File::from(file);
        drop(Vec::from_iter((0..512).map(|_| filled(&heap, 64 << 10, 1))));
        heap.sweep();
        heap.sweep();
        assert_eq!(resident_mib(&file), 30);
    }

    #[test]
    fn a_large_block_goes_cold_a_little_at_a_time() {
        let (heap, file) = SharedHeap::create(2).unwrap();
        let file = File::from(file);
        drop(filled(&heap, 32 << 20, 1));
        heap.sweep();
        heap.sweep();
        assert_eq!(resident_mib(&file), 30);
        drop(filled(&heap, 32 << 20, 1));
        (0..2).for_each(|_| while !heap.sweep() {});
        assert_eq!(resident_mib(&file), 0);
    }

    #[test]
    fn memory_follows_use() {
        let (heap, file) = SharedHeap::create(2).unwrap();
        let file = File::from(file);
        for kib in (64..1024).step_by(40) {
            let blocks: Vec<_> =
                (0..(16 << 10) / kib).map(|_| filled(&heap, kib << 10, 1)).collect();
            drop(blocks);
            assert!(resident_mib(&file) <= 32, "each size kept its own peak");
        }
        while !heap.sweep() {}
        assert!(resident_mib(&file) >= 15, "blocks in recent use went cold");
        while !heap.sweep() {}
        assert_eq!(resident_mib(&file), 0);
    }
}
