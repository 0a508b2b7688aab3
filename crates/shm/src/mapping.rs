//! One rank's file, as mapped by its owner or by a neighbour, or private memory in its place.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::mman::{
    MapFlags, MmapAdvise, ProtFlags, madvise, mmap, mmap_anonymous, mprotect, munlock, munmap,
};

/// How much of a mapping is made accessible, filled or let go of at a time.
pub(crate) const STEP_BYTES: usize = 16 << 20;

/// Every mapping begins on such a boundary, so that a file's huge pages can be mapped as such.
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A file in memory. Only the pages that have been written cost anything.
///
/// It is accessible only as far as it has been used, since `mlockall` faults in every page that is. A forked child
/// does not have it, and may have put memory of its own there, so there it must be neither used nor dropped.
pub struct Mapping {
    base: NonNull<u8>,
    bytes: usize,
    /// How much address space it has, which may be more.
    held_bytes: usize,
    accessible_bytes: AtomicUsize,
    protection: ProtFlags,
    /// How its pages are given back.
    discarding: MmapAdvise,
}

// SAFETY: the mapping belongs to the process, and is reached only through atomics or through
// `unsafe` methods whose callers rule out races.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Makes a file with no name, maps it for writing, and returns a descriptor for neighbours.
    pub fn create(bytes: usize) -> io::Result<(Self, OwnedFd)> {
        let flags = MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING;
        let file = File::from(memfd_create(c"graywire", flags)?);
        file.set_len(bytes as u64)?;
        // A file that shrank would turn a neighbour's next read into SIGBUS.
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_SHRINK))?;
        let mut mapping = Self::private(bytes)?.show(&file)?;
        mapping.protection |= ProtFlags::PROT_WRITE;
        let read_only = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()));
        Ok((mapping, read_only.unwrap_or(file).into()))
    }

    /// Maps as much of a neighbour's file as fits in the place of this unused mapping, for reading.
    pub fn show(self, file: &File) -> io::Result<Self> {
        let bytes = file.metadata()?.len().min(self.bytes as u64) as usize;
        let length = NonZeroUsize::new(bytes).ok_or(io::ErrorKind::InvalidData)?;
        let flags = MapFlags::MAP_SHARED | MapFlags::MAP_NORESERVE | MapFlags::MAP_FIXED;
        // SAFETY: the addresses are this mapping's own, and no view of it is left.
        let base =
            unsafe { mmap(Some(self.base.addr()), length, ProtFlags::PROT_NONE, flags, file, 0)? };
        let mut shown = Self::at(base, bytes, ProtFlags::PROT_READ, MmapAdvise::MADV_REMOVE);
        shown.held_bytes = std::mem::ManuallyDrop::new(self).held_bytes;
        Ok(shown)
    }

    fn at(
        base: NonNull<libc::c_void>,
        bytes: usize,
        protection: ProtFlags,
        discarding: MmapAdvise,
    ) -> Self {
        // A forked child would pin the pages, and a core dump would fill in all the holes.
        for advice in [MmapAdvise::MADV_DONTFORK, MmapAdvise::MADV_DONTDUMP] {
            // SAFETY: neither changes any contents.
            let _ = unsafe { madvise(base, bytes, advice) };
        }
        Self {
            base: base.cast(),
            bytes,
            held_bytes: bytes,
            accessible_bytes: 0.into(),
            protection,
            discarding,
        }
    }

    /// Memory that no neighbour can map. Unlike a file's, most kernels will give it huge pages.
    pub fn private(bytes: usize) -> io::Result<Self> {
        let padded = bytes.checked_add(HUGE_PAGE_BYTES).filter(|_| bytes > 0);
        let length = padded.and_then(NonZeroUsize::new).ok_or(io::ErrorKind::InvalidData)?;
        let protection = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        let flags = MapFlags::MAP_PRIVATE | MapFlags::MAP_NORESERVE;
        // SAFETY: the kernel picks an unused address, only the padding is unmapped, and the advice
        // changes no contents.
        let base = unsafe {
            let start = mmap_anonymous(None, length, ProtFlags::PROT_NONE, flags)?.cast::<u8>();
            let before = start.align_offset(HUGE_PAGE_BYTES);
            let whole_bytes = bytes.next_multiple_of(libc::sysconf(libc::_SC_PAGESIZE) as usize);
            let _ = munmap(start.cast(), before);
            let _ = munmap(start.add(before + whole_bytes).cast(), HUGE_PAGE_BYTES - before);
            let base = start.add(before).cast();
            let _ = madvise(base, bytes, MmapAdvise::MADV_HUGEPAGE);
            base
        };
        Ok(Self::at(base, bytes, protection, MmapAdvise::MADV_DONTNEED))
    }

    pub(crate) fn base(&self) -> NonNull<u8> {
        self.base
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether `bytes` at `offset` lie inside. If so, they are accessible from now on.
    pub fn covers(&self, offset: usize, bytes: usize) -> bool {
        let Some(end) = offset.checked_add(bytes).filter(|&end| end <= self.bytes) else {
            return false;
        };
        let start = self.accessible_bytes.load(Acquire);
        end <= start
            || self.make_accessible(start..end.next_multiple_of(STEP_BYTES).min(self.bytes))
    }

    #[cold]
    fn make_accessible(&self, range: Range<usize>) -> bool {
        // SAFETY: the range lies inside, and neither call changes any contents or takes away any access.
        let is_done = unsafe {
            let start = self.base.add(range.start).cast();
            let _ = munlock(start, range.len());
            mprotect(start, range.len(), self.protection).is_ok()
        };
        self.accessible_bytes.fetch_max(if is_done { range.end } else { 0 }, Release);
        is_done
    }

    /// Where `slice` begins, if it lies inside.
    pub fn offset_of(&self, slice: &[u8]) -> Option<usize> {
        let offset = slice.as_ptr().addr().checked_sub(self.base.addr().get())?;
        self.covers(offset, slice.len()).then_some(offset)
    }

    /// The `N` words at `offset`. A neighbour's may only be loaded, and only with relaxed ordering.
    pub fn words<const N: usize>(&self, offset: usize) -> &[AtomicU64; N] {
        assert!(offset.is_multiple_of(8) && self.covers(offset, 8 * N));
        // SAFETY: they are in bounds and aligned, and no block of payload overlaps control words.
        unsafe { self.base.add(offset).cast().as_ref() }
    }

    /// # Safety
    /// `range` must lie inside, and nobody may write it while the result lives.
    pub unsafe fn read(&self, range: &Range<usize>) -> &[u8] {
        // SAFETY: the caller vouches for it.
        unsafe { std::slice::from_raw_parts(self.base.add(range.start).as_ptr(), range.len()) }
    }

    /// # Safety
    /// This must be the owner's mapping, and `range` a part of it that only the caller uses.
    #[allow(clippy::mut_from_ref)]
    pub unsafe fn write(&self, range: &Range<usize>) -> &mut [u8] {
        // SAFETY: the caller vouches for it.
        unsafe { std::slice::from_raw_parts_mut(self.base.add(range.start).as_ptr(), range.len()) }
    }

    /// Gives whole pages back to the kernel.
    ///
    /// # Safety
    /// As for [`write`](Self::write).
    pub unsafe fn discard(&self, range: &Range<usize>) {
        // SAFETY: the caller vouches for it. If the kernel refuses, the pages merely stay.
        unsafe {
            let _ = madvise(self.base.add(range.start).cast(), range.len(), self.discarding);
        }
    }
}

/// Whether `byte`'s page, of any mapping, is in memory. It does not touch it.
pub fn is_resident(byte: &u8) -> bool {
    let mut state = 0;
    // SAFETY: the kernel reads no memory, and writes one byte for the one page.
    let result = unsafe {
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let page = std::ptr::from_ref(byte).map_addr(|address| address - address % page_bytes);
        libc::mincore(page.cast_mut().cast(), 1, &raw mut state)
    };
    result == 0 && state & 1 == 1
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // The kernel keeps other threads from mapping memory for as long as each call takes.
        let used_bytes = *self.accessible_bytes.get_mut();
        for start in (0..used_bytes).step_by(STEP_BYTES) {
            let bytes = STEP_BYTES.min(used_bytes - start);
            // SAFETY: every view borrows from `self`, so none is left. A file keeps its contents.
            let _ =
                unsafe { madvise(self.base.add(start).cast(), bytes, MmapAdvise::MADV_DONTNEED) };
        }
        // SAFETY: as above.
        let _ = unsafe { munmap(self.base.cast(), self.held_bytes) };
    }
}
