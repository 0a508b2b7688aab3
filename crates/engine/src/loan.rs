//! A caller's buffers, from the call until they are given back: the only way to that memory.
//!
//! The engine keeps the [`Loan`], and gives a [`Claim`] to whatever may need the buffers. A claim
//! alone holds nothing up. To touch the memory, its owner takes a [`Reading`] or a [`Writing`] for
//! one short job. When the call ends no more of those are given, and the buffers go back as soon as
//! the last has been dropped. So work that is late, or never runs, neither delays the call nor
//! touches memory that the caller has again.
//!
//! The input is read only before the commit, and the output is written only after it.

#![allow(unsafe_code)]

use std::ops::Range;
use std::ptr::NonNull;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use graywire_sum::copy_past_cache;

use crate::Buffers;

/// Pieces of a result, each with its byte offset in the output. No two overlap.
pub(crate) type Pieces = Vec<(usize, Bytes)>;

/// A result this large would not stay in a core's share of the cache anyway.
const UNCACHED_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    Committed,
    Recalled,
    /// The loan is gone, so whoever touches the buffers last drops them.
    Dropped,
}

struct State {
    buffers: Option<Box<dyn Buffers>>,
    phase: Phase,
    readers: usize,
    writers: usize,
    /// The pieces that no writer has taken.
    unwritten: Pieces,
    /// The output, while the present writers have it.
    output: Option<Output>,
}

#[derive(Clone, Copy)]
struct Output(NonNull<[u8]>);

// SAFETY: it stands for a `&mut [u8]`, which is `Send`.
unsafe impl Send for Output {}

/// The engine's end.
pub(crate) struct Loan {
    claim: Claim,
    lengths: [usize; 2],
    meaning: String,
}

/// The right to ask for a call's buffers, from any thread.
#[derive(Clone)]
pub struct Claim(Arc<Mutex<State>>);

/// Keeps a call from ending while its input is read.
pub struct Reading(Claim);

/// Some pieces of a committed result. The call ends once all of them are written and dropped.
pub struct Writing {
    claim: Claim,
    pieces: Pieces,
}

impl Loan {
    pub fn new(mut buffers: Box<dyn Buffers>) -> Self {
        let (lengths, meaning) = (buffers.lengths(), buffers.meaning().into());
        let state = State {
            buffers: Some(buffers),
            phase: Phase::Open,
            readers: 0,
            writers: 0,
            unwritten: Pieces::new(),
            output: None,
        };
        Self { claim: Claim(Arc::new(Mutex::new(state))), lengths, meaning }
    }

    /// Those of the input and of the output.
    pub fn lengths(&self) -> [usize; 2] {
        self.lengths
    }

    pub fn meaning(&self) -> &str {
        &self.meaning
    }

    pub fn claim(&self) -> &Claim {
        &self.claim
    }

    /// Lets `change` have the buffers, unless something is touching them.
    pub fn alone<T>(&self, change: impl FnOnce(&mut dyn Buffers) -> T) -> Option<T> {
        let mut state = self.claim.state();
        let is_free = state.is_free();
        state.buffers.as_deref_mut().filter(|_| is_free).map(change)
    }

    /// Ends the reading, and lets the result be written.
    pub fn commit(&self, result: Pieces) {
        let mut state = self.claim.state();
        (state.phase, state.unwritten) = (Phase::Committed, result);
    }

    /// Whether some of the result has yet to be taken by a writer.
    pub fn has_unwritten(&self) -> bool {
        !self.claim.state().unwritten.is_empty()
    }

    /// Lets nothing more begin to touch the buffers.
    pub fn close(&self) {
        self.claim.state().phase = Phase::Recalled;
    }

    /// The same, and returns the buffers once nothing touches them.
    pub fn recall(&mut self) -> Option<Box<dyn Buffers>> {
        self.claim.state().end(Phase::Recalled)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let buffers = self.claim.state().end(Phase::Dropped);
        drop(buffers);
    }
}

impl State {
    fn is_free(&self) -> bool {
        self.readers + self.writers == 0
    }

    fn end(&mut self, phase: Phase) -> Option<Box<dyn Buffers>> {
        self.phase = phase;
        self.is_free().then(|| self.buffers.take())?
    }
}

impl Claim {
    /// `None` once the call has committed or ended.
    pub fn read(&self) -> Option<Reading> {
        let mut state = self.state();
        (state.phase == Phase::Open).then(|| {
            state.readers += 1;
            Reading(self.clone())
        })
    }

    /// Takes about `bytes` of the committed result, if any is left and the input is no longer read.
    pub(crate) fn write(&self, bytes: usize) -> Option<Writing> {
        let mut state = self.state();
        if state.phase != Phase::Committed || state.readers > 0 || bytes == 0 {
            return None;
        }
        let (mut first, mut taken_bytes) = (state.unwritten.len().checked_sub(1)?, 0);
        while first > 0 {
            taken_bytes += state.unwritten[first].1.len();
            if taken_bytes >= bytes {
                break;
            }
            first -= 1;
        }
        let pieces = match first {
            0 => std::mem::take(&mut state.unwritten),
            _ => state.unwritten.split_off(first),
        };
        state.writers += 1;
        Some(Writing { claim: self.clone(), pieces })
    }

    /// The state is whole at every point at which the buffers' own code could panic.
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn look<T>(&self, look: impl FnOnce(&dyn Buffers) -> T) -> Option<T> {
        self.state().buffers.as_deref().map(look)
    }

    /// Dropping buffers runs the caller's code, so that is done outside the lock.
    fn release(&self, leave: impl FnOnce(&mut State)) {
        let mut state = self.state();
        leave(&mut state);
        let orphan = (state.phase == Phase::Dropped).then(|| state.end(Phase::Dropped));
        drop(state);
        drop(orphan);
    }
}

impl Reading {
    /// These bytes of the input, if the processor can address it. See [`Buffers::input_at`].
    pub fn input_at<'a>(&'a self, bytes: Range<usize>, room: &'a mut [u8]) -> Option<&'a [u8]> {
        let found = self.0.look(|buffers| buffers.input_at(bytes, room).map(NonNull::from))??;
        // SAFETY: the slice borrows from `room` or from the buffers. While there is a reader, the
        // buffers are not dropped, moved or borrowed mutably.
        Some(unsafe { found.as_ref() })
    }

    /// Shows the buffers themselves, as to find where memory of another kind lies.
    pub fn look<T>(&self, look: impl FnOnce(&dyn Buffers) -> T) -> Option<T> {
        self.0.look(look)
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.0.release(|state| state.readers -= 1);
    }
}

impl Writing {
    /// Each piece, with its byte offset in the output.
    pub fn pieces(&self) -> &[(usize, Bytes)] {
        &self.pieces
    }

    /// Lets `find` see the buffers, as to find where memory of another kind lies. `None` while
    /// the processor is copying to them.
    pub fn look<T>(&self, find: impl FnOnce(&dyn Buffers) -> T) -> Option<T> {
        let state = self.claim.state();
        state.buffers.as_deref().filter(|_| state.output.is_none()).map(find)
    }

    /// Copies the pieces to an output that the processor can address.
    pub fn copy(self) {
        /// How far ahead of the copying to ask for pieces.
        const PREFETCHED_PIECES: usize = 4;
        let Some(Output(output)) = self.output() else { return };
        for (index, (offset, piece)) in self.pieces.iter().enumerate() {
            if let Some((_, ahead)) = self.pieces.get(index + PREFETCHED_PIECES) {
                graywire_wire::prefetch(&ahead[..]);
            }
            assert!(offset + piece.len() <= output.len(), "a piece lies outside its output");
            // SAFETY: the range is in the output, which only writers touch until the last of them
            // is dropped. Each piece has one writer, and no two pieces overlap.
            let place = unsafe {
                NonNull::slice_from_raw_parts(output.cast().add(*offset), piece.len()).as_mut()
            };
            put(place, piece, output.len());
        }
    }

    fn output(&self) -> Option<Output> {
        let state = &mut *self.claim.state();
        let buffers = state.buffers.as_mut()?;
        Some(*state.output.get_or_insert_with(|| Output(buffers.output().into())))
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        self.claim.release(|state| {
            state.writers -= 1;
            state.output = state.output.filter(|_| state.writers > 0);
        });
    }
}

/// Copies a piece to the start of its `place`, in a result of `whole_bytes`.
pub(crate) fn put(place: &mut [u8], piece: &[u8], whole_bytes: usize) {
    match whole_bytes >= UNCACHED_BYTES {
        true => copy_past_cache(place, piece),
        false => place[..piece.len()].copy_from_slice(piece),
    }
}

#[cfg(test)]
mod tests {
    use std::any::Any;

    use super::*;

    fn contents(buffers: Box<dyn Buffers>) -> Vec<u8> {
        *(buffers as Box<dyn Any>).downcast().unwrap()
    }

    #[test]
    fn a_claim_holds_nothing_up_and_a_reading_does() {
        let mut loan = Loan::new(Box::new(vec![1_u8, 2, 3]));
        let claim = loan.claim().clone();
        let reading = claim.read().unwrap();
        assert!(loan.recall().is_none() && claim.read().is_none());
        assert_eq!(reading.input_at(1..3, &mut [0; 2]), Some(&[2, 3][..]));
        drop(reading);
        assert_eq!(contents(loan.recall().unwrap()), [1, 2, 3]);
    }

    #[test]
    fn nothing_is_written_before_the_commit_or_beside_a_reader() {
        let loan = Loan::new(Box::new(vec![0_u8]));
        let reading = loan.claim().read();
        assert!(loan.claim().write(1).is_none());
        loan.commit(vec![(0, vec![7].into())]);
        assert!(loan.claim().write(1).is_none() && loan.claim().read().is_none());
        drop(reading);
        assert!(loan.claim().write(1).is_some());
    }

    #[test]
    fn threads_share_the_writing() {
        let mut loan = Loan::new(Box::new(vec![0_u8; 25_000]));
        loan.commit((0..250).map(|n| (100 * n, vec![n as u8; 100].into())).collect());
        std::thread::scope(|scope| {
            for _ in 0..4 {
                let claim = loan.claim();
                scope.spawn(|| std::iter::from_fn(|| claim.write(150)).for_each(Writing::copy));
            }
        });
        let output = contents(loan.recall().unwrap());
        assert!(output.iter().enumerate().all(|(at, &byte)| usize::from(byte) == at / 100));
    }

    #[test]
    fn the_last_reader_drops_the_buffers_of_an_engine_that_has_gone() {
        struct Counted(#[expect(dead_code)] Arc<()>);
        impl Buffers for Counted {
            fn input(&self) -> &[u8] {
                &[]
            }
            fn output(&mut self) -> &mut [u8] {
                &mut []
            }
        }
        let count = Arc::new(());
        let loan = Loan::new(Box::new(Counted(count.clone())));
        let (_claim, reading) = (loan.claim().clone(), loan.claim().read());
        drop(loan);
        assert_eq!(Arc::strong_count(&count), 2);
        drop(reading);
        assert_eq!(Arc::strong_count(&count), 1);
    }
}
