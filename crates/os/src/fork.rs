//! Keeps a forked child, such as a data loader's worker, from standing in for its parent.
//!
//! Peers learn of a rank's exit when its sockets close, which they would not while a child held copies. So in
//! the child, every [`Unshared`] descriptor is pointed at `/dev/null`, by a `pthread_atfork` handler.

#![allow(unsafe_code)]

use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

mod buffers;

pub use buffers::{keep_whole, run_first};

static DESCRIPTORS: Marks = Marks::new();
static DEPTH: AtomicU32 = AtomicU32::new(0);

/// A set of small numbers. The handler may take no lock, and allocate nothing.
struct Marks([AtomicU64; 1024]);

impl Marks {
    const fn new() -> Self {
        Self([const { AtomicU64::new(0) }; 1024])
    }

    fn set(&self, number: usize, is_marked: bool) {
        let Some(word) = self.0.get(number / 64) else {
            return;
        };
        let bit = 1 << (number % 64);
        if is_marked {
            word.fetch_or(bit, Relaxed);
        } else {
            word.fetch_and(!bit, Relaxed);
        }
    }

    /// Clears the marks, and lists those that were set.
    fn drain(&self) -> impl Iterator<Item = usize> {
        let words = self.0.iter().map(|word| word.swap(0, Relaxed)).enumerate();
        let bits = |(index, word)| {
            (0..64).filter(move |bit| word >> bit & 1_u64 != 0).map(move |bit| index * 64 + bit)
        };
        words.filter(|&(_, word)| word != 0).flat_map(bits)
    }
}

/// How many forks lie behind this process. What was made at another depth is an ancestor's.
pub fn depth() -> u32 {
    static HANDLER: Once = Once::new();
    // SAFETY: the handler makes only async-signal-safe calls.
    HANDLER.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) });
    DEPTH.load(Relaxed)
}

extern "C" fn in_child() {
    DEPTH.fetch_add(1, Relaxed);
    // SAFETY: the path is a C string. Each number stays open, so its owner can still close it.
    unsafe {
        let null = libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC);
        for number in DESCRIPTORS.drain() {
            libc::dup3(null, number as RawFd, libc::O_CLOEXEC);
        }
        libc::close(null);
    }
}

/// Those that an `exec` would leave open, but for the standard three.
pub fn inheritable_descriptors() -> std::io::Result<Vec<RawFd>> {
    let is_inherited = |fd: &RawFd| {
        // SAFETY: this only reads a descriptor's flags. Rust and Python open theirs with `FD_CLOEXEC`.
        *fd > 2 && unsafe { libc::fcntl(*fd, libc::F_GETFD) } == 0
    };
    let open = std::fs::read_dir("/proc/self/fd")?.flatten();
    Ok(open.filter_map(|it| it.file_name().to_str()?.parse().ok()).filter(is_inherited).collect())
}

/// A value that only the process which made it may drop. In a child its descriptors' numbers and its addresses may
/// have been reused, and its locks may be held for ever, so there it is leaked.
pub struct ProcessLocal<T> {
    value: ManuallyDrop<T>,
    depth: u32,
}

impl<T> ProcessLocal<T> {
    /// Makes `value` this process's.
    pub fn new(value: T) -> Self {
        Self { value: ManuallyDrop::new(value), depth: depth() }
    }

    /// Whether this is a forked child's copy.
    pub fn is_inherited(&self) -> bool {
        self.depth != depth()
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if !self.is_inherited() {
            // SAFETY: it is never used again.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}

impl<T> Deref for ProcessLocal<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.value
    }
}

/// A descriptor that children do not inherit, even without an `exec`.
pub struct Unshared<T: AsFd>(T);

impl<T: AsFd> Unshared<T> {
    pub fn new(owner: T) -> Self {
        depth();
        DESCRIPTORS.set(owner.as_fd().as_raw_fd() as usize, true);
        Self(owner)
    }
}

impl<T: AsFd> Drop for Unshared<T> {
    fn drop(&mut self) {
        DESCRIPTORS.set(self.0.as_fd().as_raw_fd() as usize, false);
    }
}

impl<T: AsFd> Deref for Unshared<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: AsFd> AsFd for Unshared<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
