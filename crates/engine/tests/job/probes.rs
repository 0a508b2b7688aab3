//! Counts a job's use of the allocator, and has its ranks offer their inputs. A job runs
//! on its test's thread, so both are kept for each thread.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;

use graywire_engine::Neighbours;
use graywire_wire::Rank;

thread_local! {
    static CALLS: Cell<u64> = const { Cell::new(0) };
    static BYTES: Cell<isize> = const { Cell::new(0) };
    /// How many more reads of a peer's memory succeed, less those that have been refused.
    /// `None` unless the job is to pose as a scale model.
    pub static READS_LEFT: Cell<Option<i64>> = const { Cell::new(None) };
}

/// Every piece is allocated and freed, so this is a measure of work that no busy machine disturbs.
pub fn allocator_calls() -> u64 {
    CALLS.get()
}

pub fn allocated_bytes() -> isize {
    BYTES.get()
}

/// This thread's time in user mode, for work that allocates nothing. Waits for a core do not count.
pub fn processor_ticks() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let (_, after_name) = stat.rsplit_once(')').unwrap();
    after_name.split_whitespace().nth(11).unwrap().parse().unwrap()
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    CALLS.set(CALLS.get() + 1);
    BYTES.set(BYTES.get() + bytes);
}

// SAFETY: every call is passed on unchanged, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Reads through `/proc/self/mem` while [`READS_LEFT`] lasts. That is sound only if no call fails.
pub struct Revocable;

impl graywire_engine::Board for Revocable {
    fn publish(&self, _: usize, _: u64) {}

    fn word_of(&self, _: Rank, _: usize) -> u64 {
        0
    }
}

impl Neighbours for Revocable {
    fn is_model(&self) -> bool {
        READS_LEFT.get().is_some()
    }

    fn is_readable(&self, _: &[u8]) -> bool {
        true
    }

    fn read(&self, _: Rank, address: u64, out: &mut [u8]) -> bool {
        READS_LEFT.replace(READS_LEFT.get().map(|it| it - 1)) > Some(0)
            && File::open("/proc/self/mem").and_then(|it| it.read_exact_at(out, address)).is_ok()
    }
}
