//! Keeps a forked child, such as a data loader's worker, from standing in for its parent.
//!
//! Peers learn of a rank's exit when its sockets close, which they would not while a child held
//! copies. So in the child, every [`Unshared`] descriptor is pointed at `/dev/null`.

#![allow(unsafe_code)]

use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// A bit for each descriptor. The handler may take no lock, and allocate nothing.
static UNSHARED: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; 1024];
static DEPTH: AtomicU32 = AtomicU32::new(0);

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
        for (first, word) in (0..).step_by(64).zip(&UNSHARED) {
            let mut bits = word.swap(0, Relaxed);
            while bits != 0 {
                libc::dup3(null, first + bits.trailing_zeros() as i32, libc::O_CLOEXEC);
                bits &= bits - 1;
            }
        }
        libc::close(null);
    }
}

/// A descriptor that children do not inherit, even without an `exec`.
pub struct Unshared<T: AsFd>(T);

impl<T: AsFd> Unshared<T> {
    pub fn new(owner: T) -> Self {
        depth();
        let unshared = Self(owner);
        unshared.mark(|word, bit| word.fetch_or(bit, Relaxed));
        unshared
    }

    fn mark(&self, change: impl FnOnce(&AtomicU64, u64) -> u64) {
        let number = self.0.as_fd().as_raw_fd() as usize;
        if let Some(word) = UNSHARED.get(number / 64) {
            change(word, 1 << (number % 64));
        }
    }
}

impl<T: AsFd> Drop for Unshared<T> {
    fn drop(&mut self) {
        self.mark(|word, bit| word.fetch_and(!bit, Relaxed));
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
