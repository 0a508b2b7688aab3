//! A caller's memory that keeps its address, and that neighbours read where it lies.
//!
//! A *bucket* is a block of the heap, mapped a second time at an address of its own. A call lends
//! the block to the neighbours like any piece, and a lent block must not change under its readers.
//! A call that commits has no readers left. One that fails may have a reader that is paused, and must
//! still give the memory back at once. So the bucket is then *detached*: its address becomes a
//! copy-on-write view of the block, and the caller's writes no longer reach it. A later call attaches
//! it again, once the readers have gone. See `journal/server-as-a-unit.md`.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, DerefMut, Range};
use std::os::fd::AsRawFd;
use std::ptr::NonNull;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use graywire_os::fork::ProcessLocal;
use parking_lot::Mutex;

use super::heap::{SharedHeap, WeakHeap};
use super::mapping::Mapping;

/// A smaller input is staged as quickly. A block of this size begins on a page's boundary.
const LEAST_BYTES: usize = 256 << 10;

/// One rank's buckets.
pub struct Buckets {
    heap: WeakHeap,
    /// By address.
    known: Mutex<BTreeMap<usize, Weak<Pages>>>,
}

/// Bytes with any contents. A forked child does not have them, and panics if it asks for them.
pub struct Bucket(ProcessLocal<Arc<Pages>>);

/// An input in a bucket, from the start of a call until its end.
pub struct LentInput {
    pages: Arc<Pages>,
    bytes: Bytes,
}

struct Pages {
    heap: SharedHeap,
    /// Keeps the block allocated. Only neighbours read through it.
    block: Bytes,
    /// The block's, in the heap's file.
    offset: usize,
    /// The bucket's own address space.
    place: Mapping,
    is_attached: Mutex<bool>,
    /// Each view that has been lent has a clone.
    readers: Arc<()>,
}

struct View {
    pages: Arc<Pages>,
    range: Range<usize>,
    _reader: Arc<()>,
}

impl Buckets {
    pub fn new(heap: &SharedHeap) -> Self {
        Self { heap: heap.downgrade(), known: Mutex::default() }
    }

    /// `None` if ordinary memory would do as well, or if the heap has no room.
    pub fn allocate(&self, bytes: usize) -> Option<Bucket> {
        let heap = self.heap.upgrade().filter(|it| it.file().is_some() && bytes >= LEAST_BYTES)?;
        let block = heap.allocate_shared(bytes)?.freeze(bytes);
        let (offset, place) = (heap.mapping().offset_of(&block)?, Mapping::private(bytes).ok()?);
        let (is_attached, readers) = (true.into(), Arc::default());
        let pages = Arc::new(Pages { heap, block, offset, place, is_attached, readers });
        pages.attach().ok()?;
        let mut known = self.known.lock();
        known.retain(|_, it| it.strong_count() > 0);
        known.insert(pages.place.base().addr().get(), Arc::downgrade(&pages));
        Some(Bucket(ProcessLocal::new(pages)))
    }

    /// `None` unless `input` lies in a bucket that is attached, or can be. It may copy the input
    /// once, so it is for the caller's thread. Nothing may write the input until its call has ended.
    pub fn lend(&self, input: &[u8]) -> Option<LentInput> {
        (input.len() >= LEAST_BYTES).then(|| self.heap.upgrade())??;
        let address = input.as_ptr().addr();
        let (start, pages) = (self.known.lock().range(..=address).next_back())
            .and_then(|(start, it)| Some((address - start, it.upgrade()?)))?;
        let range = Some(start..start + input.len()).filter(|it| it.end <= pages.block.len())?;
        let mut is_attached = pages.is_attached.lock();
        // Another thread may be writing any part that this call does not have.
        if !*is_attached && !pages.has_readers() && range.len() == pages.block.len() {
            let block = pages.offset..pages.offset + range.len();
            // SAFETY: the block is the bucket's own, and has no readers. The input shows some of
            // its pages, but those are written with what they hold already.
            unsafe { pages.heap.mapping().write(&block) }.copy_from_slice(input);
            *is_attached = pages.attach().is_ok();
        }
        let view = is_attached.then(|| View {
            pages: pages.clone(),
            range,
            _reader: pages.readers.clone(),
        });
        drop(is_attached);
        Some(LentInput { bytes: Bytes::from_owner(view?), pages })
    }
}

impl LentInput {
    /// The input as it lies in the heap.
    pub fn bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    /// Ends a call that has not committed. Its readers keep what they were lent, whatever the
    /// caller writes next.
    pub fn withdraw(self) {
        let Self { pages, bytes } = self;
        drop(bytes);
        let mut is_attached = pages.is_attached.lock();
        if *is_attached && pages.has_readers() {
            pages.detach().expect("a mapping can be replaced by one of the same size");
            *is_attached = false;
        }
    }
}

impl Pages {
    fn has_readers(&self) -> bool {
        Arc::strong_count(&self.readers) > 1
    }

    /// Maps the block's own pages at the bucket's address.
    fn attach(&self) -> io::Result<()> {
        let (from, to) = (self.block.as_ptr().cast_mut(), self.place.base().as_ptr());
        let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
        // SAFETY: with an old size of 0 this only maps shared pages again, over addresses that are
        // the bucket's own, and whose contents are the same or do not matter yet.
        check(unsafe { libc::mremap(from.cast(), 0, self.block.len(), flags, to) })
    }

    /// Maps a copy-on-write view of them there.
    fn detach(&self) -> io::Result<()> {
        let file = self.heap.file().ok_or(io::ErrorKind::NotFound)?.as_raw_fd();
        let (to, bytes) = (self.place.base().as_ptr().cast(), self.block.len());
        let flags = libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_NORESERVE;
        let rights = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the addresses are the bucket's own, and their contents stay the same.
        unsafe {
            check(libc::mmap(to, bytes, rights, flags, file, self.offset as libc::off_t))?;
            // As for the rest of the heap, a forked child would pin the file's pages.
            libc::madvise(to, bytes, libc::MADV_DONTFORK);
        }
        Ok(())
    }
}

fn check(address: *mut libc::c_void) -> io::Result<()> {
    if address == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(()) }
}

impl AsRef<[u8]> for View {
    fn as_ref(&self) -> &[u8] {
        &self.pages.block[self.range.clone()]
    }
}

impl Bucket {
    fn memory(&self) -> NonNull<[u8]> {
        assert!(!self.0.is_inherited(), "a bucket was used after a fork");
        NonNull::slice_from_raw_parts(self.0.place.base(), self.0.block.len())
    }
}

impl Deref for Bucket {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        // SAFETY: it is mapped while the bucket lives, and only `deref_mut` changes its contents.
        unsafe { self.memory().as_ref() }
    }
}

impl DerefMut for Bucket {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above. No neighbour reads these pages once their call has ended.
        unsafe { self.memory().as_mut() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: usize = 2 * LEAST_BYTES + 100;

    fn filled(value: u8) -> (SharedHeap, Buckets, Bucket) {
        let heap = SharedHeap::create(2).unwrap().0;
        let buckets = Buckets::new(&heap);
        let mut bucket = buckets.allocate(BYTES).unwrap();
        bucket.fill(value);
        (heap, buckets, bucket)
    }

    #[test]
    fn any_large_part_of_a_bucket_is_lent_from_the_heap_and_nothing_else_is() {
        let (heap, buckets, mut bucket) = filled(1);
        bucket[LEAST_BYTES] = 2;
        let lent = buckets.lend(&bucket[LEAST_BYTES..]).unwrap().bytes();
        assert!(heap.mapping().offset_of(&lent).is_some() && lent == bucket[LEAST_BYTES..]);
        assert!(buckets.lend(&bucket[..100]).is_none() && buckets.lend(&vec![0; BYTES]).is_none());
        assert!(filled(1).1.lend(&bucket).is_none(), "it is another job's");
    }

    #[test]
    fn a_reader_of_a_failed_call_keeps_what_it_was_lent() {
        let (_heap, buckets, mut bucket) = filled(1);
        let (address, call) = (bucket.as_ptr(), buckets.lend(&bucket).unwrap());
        let reader = call.bytes();
        call.withdraw();
        bucket[5000..].fill(2);
        let expected = [vec![1; 5000], vec![2; BYTES - 5000]].concat();
        assert!(reader == vec![1; BYTES] && *bucket == expected && bucket.as_ptr() == address);
        assert!(buckets.lend(&bucket).is_none(), "the block is still being read");

        drop(reader);
        assert!(buckets.lend(&bucket[1..]).is_none(), "only a call that has all may attach it");
        assert!(buckets.lend(&bucket).unwrap().bytes() == expected && *bucket == expected);
        bucket[1] = 3;
        assert_eq!(buckets.lend(&bucket[1..]).unwrap().bytes()[0], 3);
    }

    #[test]
    fn a_reader_outlives_the_bucket() {
        let (heap, buckets, bucket) = filled(1);
        let reader = buckets.lend(&bucket).unwrap().bytes();
        drop(bucket);
        buckets.allocate(BYTES).unwrap().fill(2);
        assert!(reader == vec![1; BYTES] && heap.mapping().offset_of(&reader).is_some());
    }

    #[test]
    fn a_lone_rank_has_no_buckets() {
        let heap = SharedHeap::create(1).unwrap().0;
        assert!(Buckets::new(&heap).allocate(BYTES).is_none());
    }
}
