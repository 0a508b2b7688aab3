//! The part of the heap's file that is behind a bucket, and the two ways to map it.
//!
//! A forked child's view of a block is copy-on-write, so the block must not change while any child has it.
//! The kernel keeps that count. The view is of a file description of its own that has a lock on the block
//! (`F_OFD_SETLK`), and the lock ends with the last mapping, in whichever process that is.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::ptr::{null_mut, read_volatile};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::fcntl::{FcntlArg, fcntl};
use parking_lot::Mutex;

use super::fitness::is_fit;
use crate::heap::SharedHeap;
use crate::mapping::{HUGE_PAGE_BYTES, Mapping, STEP_BYTES, is_resident};

/// A heap that `ulimit` has made smaller is left to the pieces, without which calls are far slower.
const LEAST_HEAP_BYTES: usize = 256 << 30;
/// How many lengths of freed buckets are remembered. FSDP2 has one for each kind of layer.
const MOST_RECURRING: usize = 64;
/// From Linux 6.1 on. It works on shared memory even where `shmem_enabled` is `never`.
const MADV_COLLAPSE: libc::c_int = 25;

/// What one rank's blocks have in common.
#[derive(Default)]
pub struct Stock {
    /// Blocks that only children have.
    inherited: Mutex<VecDeque<Extent>>,
    freed_lengths: Mutex<VecDeque<usize>>,
}

#[derive(Clone)]
struct Extent {
    heap: SharedHeap,
    /// Keeps it allocated.
    bytes: Bytes,
    /// In the heap's file.
    range: Range<usize>,
}

pub struct Block {
    extent: Extent,
    stock: Arc<Stock>,
    is_inherited: AtomicBool,
    /// Whether its latest view has no lock, for want of a descriptor.
    is_uncounted: AtomicBool,
}

impl Stock {
    /// A block that begins on a huge page's boundary, if it could hold one.
    pub fn take(self: &Arc<Self>, heap: &SharedHeap, bytes: usize) -> Option<Arc<Block>> {
        heap.file().filter(|_| heap.mapping().bytes() >= LEAST_HEAP_BYTES && is_fit())?;
        self.reclaim();
        // The heap begins any block of a bucket's size on a small page. Untouched ones cost nothing.
        let alignment = if bytes < HUGE_PAGE_BYTES { 1 } else { HUGE_PAGE_BYTES };
        let padded_bytes = bytes.checked_add(alignment - 1)?;
        let padded = heap.allocate_shared(padded_bytes)?.freeze(padded_bytes);
        let offset = heap.mapping().offset_of(&padded)?;
        let start = offset.next_multiple_of(alignment);
        let (range, bytes) = (start..start + bytes, padded.slice(start - offset..).slice(..bytes));
        Some(Arc::new(Block {
            extent: Extent { heap: heap.clone(), bytes, range },
            stock: self.clone(),
            is_inherited: false.into(),
            is_uncounted: false.into(),
        }))
    }

    /// Frees all the blocks whose children have gone.
    pub fn sweep(&self) {
        self.inherited.lock().retain(Extent::is_viewed);
    }

    /// Frees blocks whose children have gone, up to the first that is still held, which goes last.
    pub fn reclaim(&self) {
        let mut inherited = self.inherited.lock();
        while inherited.pop_front_if(|it| !it.is_viewed()).is_some() {}
        let first = inherited.pop_front();
        inherited.extend(first);
    }
}

impl Extent {
    fn lock(&self, kind: libc::c_int) -> libc::flock {
        libc::flock {
            l_type: kind as _,
            l_whence: libc::SEEK_SET as _,
            l_start: self.range.start as _,
            l_len: self.range.len() as _,
            l_pid: 0,
        }
    }

    fn is_viewed(&self) -> bool {
        let mut lock = self.lock(libc::F_WRLCK);
        let answer = self.heap.file().map(|it| fcntl(it, FcntlArg::F_OFD_GETLK(&mut lock)));
        !matches!(answer, Some(Ok(_))) || lock.l_type != libc::F_UNLCK as libc::c_short
    }
}

impl Block {
    pub fn bytes(&self) -> &[u8] {
        &self.extent.bytes
    }

    pub fn heap(&self) -> &SharedHeap {
        &self.extent.heap
    }

    /// Whether a child has ever had a view of it.
    pub fn is_inherited(&self) -> bool {
        self.is_inherited.load(SeqCst)
    }

    pub fn mark_inherited(&self) {
        self.is_inherited.store(true, SeqCst);
    }

    /// Says whether it has copied all the `contents`. It gives up after `patience`, and the pages that
    /// it has touched make the next try quicker.
    ///
    /// # Safety
    /// Nothing may read a byte that this changes.
    pub unsafe fn fill(&self, contents: &[u8], patience: Duration) -> bool {
        // SAFETY: the range is this block's own, and the caller vouches for the rest.
        let place = unsafe { self.extent.heap.mapping().write(&self.extent.range) };
        let began = Instant::now();
        for (place, contents) in place.chunks_mut(STEP_BYTES).zip(contents.chunks(STEP_BYTES)) {
            if began.elapsed() >= patience {
                return false;
            }
            use_huge_pages(place);
            graywire_sum::copy_past_cache(place, contents);
        }
        true
    }

    /// Maps its own pages at a bucket's `place`, whose contents are the same or do not matter yet.
    pub fn attach(&self, place: &Mapping) -> io::Result<()> {
        let (from, to) = (self.bytes().as_ptr().cast_mut(), place.base().as_ptr());
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: with an old size of 0 this only maps shared pages again, over the bucket's own addresses.
        check(unsafe { libc::mremap(from.cast(), 0, place.bytes(), flags, to) })
    }

    /// Maps a copy-on-write view of them at the `place` where they are attached. A child inherits that.
    pub fn detach(&self, place: &Mapping) -> io::Result<()> {
        let Extent { heap, range, .. } = &self.extent;
        let file = heap.file().ok_or(io::ErrorKind::NotFound)?;
        let lock = self.extent.lock(libc::F_RDLCK);
        let counted = (File::open(format!("/proc/self/fd/{}", file.as_raw_fd())).ok())
            .filter(|it| fcntl(it, FcntlArg::F_OFD_SETLK(&lock)).is_ok());
        self.is_uncounted.store(counted.is_none(), SeqCst);
        let file = counted.as_ref().map_or(file, AsFd::as_fd).as_raw_fd();
        let (to, bytes) = (place.base().as_ptr(), range.len());
        let flags = libc::MAP_PRIVATE | libc::MAP_NORESERVE;
        // Under `mlockall` the kernel would copy every page of a view that was writable from the start.
        // SAFETY: the kernel picks an unused address for the view. That then takes the bucket's own
        // addresses, whose contents stay the same.
        unsafe {
            let view =
                libc::mmap(null_mut(), bytes, libc::PROT_NONE, flags, file, range.start as _);
            check(view)?;
            libc::munlock(view, bytes);
            let moving = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
            let moved = match libc::mprotect(view, bytes, libc::PROT_READ | libc::PROT_WRITE) {
                0 => libc::mremap(view, bytes, bytes, moving, to),
                _ => libc::MAP_FAILED,
            };
            check(moved).inspect_err(|_| _ = libc::munmap(view, bytes))
        }
    }

    /// The heap keeps a freed block's pages for a while, which spares a bucket of every step its page
    /// faults. But DDP's first bucket holds all its gradients, and no other is ever so long.
    ///
    /// # Safety
    /// Nothing may read it.
    pub unsafe fn discard_unless_recurring(&self) {
        let Extent { heap, range, .. } = &self.extent;
        let mut lengths = self.stock.freed_lengths.lock();
        if self.is_inherited() || lengths.contains(&range.len()) {
            return;
        }
        lengths.truncate(MOST_RECURRING - 1);
        lengths.push_front(range.len());
        drop(lengths);
        // SAFETY: no child has it, and the caller vouches for the rest.
        unsafe { heap.mapping().discard(range) };
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        match (self.is_inherited(), self.is_uncounted.load(SeqCst)) {
            (false, _) => {}
            (true, false) => self.stock.inherited.lock().push_back(self.extent.clone()),
            (true, true) => std::mem::forget(self.extent.clone()),
        }
    }
}

/// Maps all the pages of a new bucket, which is quicker than a fault for each.
pub fn populate(place: &Mapping) {
    // SAFETY: the bucket has no other user yet.
    let memory = unsafe { std::slice::from_raw_parts(place.base().as_ptr(), place.bytes()) };
    use_huge_pages(memory);
    memory.chunks(STEP_BYTES).for_each(|it| advise(it, libc::MADV_POPULATE_READ));
}

/// Each of a server's ranks maps every bucket, so small pages would cost each of them 4 MiB of page
/// tables for each 2 GiB of each neighbour. If the kernel refuses, they stay small.
fn use_huge_pages(memory: &[u8]) {
    let whole = &memory[..memory.len() - memory.len() % HUGE_PAGE_BYTES];
    // A block that is used again has been through this.
    for step in whole.chunks(STEP_BYTES).filter(|it| !is_resident(&it[it.len() - 1])) {
        // SAFETY: it is a reference. The kernel collapses no range that is wholly empty.
        step.iter().step_by(HUGE_PAGE_BYTES).for_each(|it| _ = unsafe { read_volatile(it) });
        advise(step, MADV_COLLAPSE);
    }
}

fn advise(memory: &[u8], advice: libc::c_int) {
    // SAFETY: no advice that is given here changes any contents.
    unsafe { libc::madvise(memory.as_ptr().cast_mut().cast(), memory.len(), advice) };
}

fn check(address: *mut libc::c_void) -> io::Result<()> {
    if address == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(()) }
}
