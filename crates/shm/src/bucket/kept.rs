//! A result that stays where it lies, in the pieces that the server's ranks share, until its caller copies it.
//!
//! DDP copies each sum from its bucket to the gradients. This lets that be the only copy.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};
use std::sync::{Arc, Weak};

use graywire_engine::Pieces;
use graywire_os::fork::ProcessLocal;
use parking_lot::Mutex;

use crate::heap::SharedHeap;

/// The result of one all-reduce of a whole bucket. It holds its pieces' blocks until it is dropped.
pub struct KeptResult(ProcessLocal<Arc<Keeper>>);

/// Why nothing sound was copied.
#[derive(Debug, PartialEq, Eq)]
pub enum Uncopied {
    /// The call wrote its result to the bucket after all, as when that was detached. Or it has none.
    NotKept,
    /// The rank has stopped, so its neighbours may have used their blocks again.
    Stopped,
}

pub(super) struct Keeper {
    heap: SharedHeap,
    pieces: Mutex<Pieces>,
    is_sorted: AtomicBool,
}

impl KeptResult {
    pub(super) fn new(heap: SharedHeap) -> (Self, Weak<Keeper>) {
        let keeper = Arc::new(Keeper { heap, pieces: Mutex::default(), is_sorted: false.into() });
        let weak = Arc::downgrade(&keeper);
        (Self(ProcessLocal::new(keeper)), weak)
    }

    /// Fills `out` with the result's bytes from `start` on, once the call has succeeded.
    pub fn copy(&self, start: usize, out: &mut [u8]) -> Result<(), Uncopied> {
        if self.0.is_inherited() {
            return Err(Uncopied::Stopped);
        }
        let (mut pieces, end) = (self.0.pieces.lock(), start.saturating_add(out.len()));
        if !self.0.is_sorted.swap(true, SeqCst) {
            pieces.sort_unstable_by_key(|it| it.0);
        }
        pieces.last().filter(|it| it.0 + it.1.len() >= end).ok_or(Uncopied::NotKept)?;
        let first = pieces.partition_point(|(offset, piece)| offset + piece.len() <= start);
        for (offset, piece) in pieces[first..].iter().take_while(|it| it.0 < end) {
            let (from, to) = (start.max(*offset), end.min(offset + piece.len()));
            graywire_sum::copy_past_cache(
                &mut out[from - start..],
                &piece[from - offset..to - offset],
            );
        }
        // A rank retires its heap before its neighbours can learn that it has stopped.
        fence(SeqCst);
        if self.0.heap.is_retired() { Err(Uncopied::Stopped) } else { Ok(()) }
    }
}

impl Keeper {
    pub fn keep(&self, pieces: Pieces) {
        let mut kept = self.pieces.lock();
        *kept = pieces;
        self.is_sorted.store(false, SeqCst);
    }
}
