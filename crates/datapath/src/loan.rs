//! A caller's buffers, from the call until they are given back: the only way to that memory.
//!
//! The engine keeps the [`Loan`], and gives a [`Claim`] to whatever may need the buffers. A claim
//! alone holds nothing up. To touch the memory, its owner takes a [`Reading`] or a [`Writing`] for
//! one short job. When the call ends no more of those are given, and the buffers go back as soon as
//! the last has been dropped. So work that is late, or never runs, neither delays the call nor
//! touches memory that the caller has again.
//!
//! The input is read only before the commit, and the output is written only after it. The one
//! exception is an [overwrite](Claim::overwrite), which leaves a copy of what was there. Unless the
//! call commits, the buffers are neither given back nor dropped until all of those are restored.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use graywire_sum::copy_past_cache;
use graywire_transport::Block;
use graywire_wire::Rank;

use crate::buffers::Buffers;
pub use crate::buffers::Pieces;
use crate::lookout::Lookout;

mod halt;

/// A result this large would not stay in a core's share of the cache anyway.
const UNCACHED_BYTES: usize = 2 << 20;

/// About how much one attempt to recall the buffers restores.
const RESTORED_BYTES: usize = 1 << 20;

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
    /// The input, if it is known to be the output too. It is then read only through this.
    in_place: Option<Output>,
    may_overwrite: bool,
    /// How many of the readers are overwriting.
    overwriters: usize,
    /// What the input held where it has been overwritten.
    originals: Pieces,
    /// Where each overwrite began and ended, whether or not it has been restored.
    overwritten: BTreeMap<usize, usize>,
    /// Whether any of the result has been written, or taken by a writer.
    is_touched: bool,
    /// While there are any, no more of the result is written, and the buffers stay.
    halts: usize,
    /// The ranks in whose inputs this rank's sums have met a NaN or an infinity.
    not_finite: BTreeSet<Rank>,
}

#[derive(Clone, Copy)]
struct Output(NonNull<[u8]>);

// SAFETY: it stands for a `&mut [u8]`, which is `Send`.
unsafe impl Send for Output {}

impl Output {
    /// `None` unless these `bytes` lie inside.
    fn part(self, bytes: Range<usize>) -> Option<NonNull<[u8]>> {
        // SAFETY: the start is within the same allocation.
        let start = || unsafe { self.0.cast().add(bytes.start) };
        (bytes.start <= bytes.end && bytes.end <= self.0.len())
            .then(|| NonNull::slice_from_raw_parts(start(), bytes.len()))
    }

    /// # Safety
    /// The buffers must be alive, and nothing else may touch the piece's place meanwhile.
    unsafe fn put(self, offset: usize, piece: &[u8]) {
        let mut place = self.part(offset..offset + piece.len()).expect("a piece is in its output");
        // SAFETY: the caller vouches for it.
        put(unsafe { place.as_mut() }, piece, self.0.len());
    }
}

/// The engine's end.
pub struct Loan {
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
    /// Takes a caller's buffers.
    pub fn new(mut buffers: Box<dyn Buffers>) -> Self {
        let (lengths, meaning) = (buffers.lengths(), buffers.meaning().into());
        let state = State {
            buffers: None,
            phase: Phase::Open,
            readers: 0,
            writers: 0,
            unwritten: Pieces::new(),
            output: None,
            in_place: None,
            may_overwrite: false,
            overwriters: 0,
            originals: Pieces::new(),
            overwritten: BTreeMap::new(),
            is_touched: false,
            halts: 0,
            not_finite: BTreeSet::new(),
        };
        let claim = Claim(Arc::new(Mutex::new(state)));
        if buffers.as_shared().is_none() && buffers.device().is_none() {
            buffers.note_loan(Lookout(Arc::<Mutex<State>>::downgrade(&claim.0)));
        }
        claim.state().buffers = Some(buffers);
        Self { claim, lengths, meaning }
    }

    /// Those of the input and of the output.
    pub fn lengths(&self) -> [usize; 2] {
        self.lengths
    }

    /// See [`Buffers::meaning`].
    pub fn meaning(&self) -> &str {
        &self.meaning
    }

    /// What to give to whatever may need the buffers.
    pub fn claim(&self) -> &Claim {
        &self.claim
    }

    /// Lets `change` have the buffers, unless something is touching them.
    pub fn alone<T>(&self, change: impl FnOnce(&mut dyn Buffers) -> T) -> Option<T> {
        let mut state = self.claim.state();
        let is_free = state.is_free();
        state.buffers.as_deref_mut().filter(|_| is_free).map(change)
    }

    /// Says whether the input is the output, in private memory that the processor can address.
    pub(crate) fn work_in_place(&self) -> bool {
        let find = |it: &mut dyn Buffers| {
            // To ask for a shared buffer's output might make it copy itself.
            let input = (it.as_shared().is_none() && it.device().is_none())
                .then(|| NonNull::from(it.input()))?;
            Some(Output(it.output().into()))
                .filter(|output| std::ptr::eq(output.0.as_ptr(), input.as_ptr()) && it.is_private())
        };
        let found = self.alone(find).flatten();
        self.claim.state().in_place = found;
        found.is_some()
    }

    /// Lets results be written over the input before the commit.
    pub fn allow_overwriting(&self) {
        self.claim.state().may_overwrite = true;
    }

    /// Whether the input is overwritten in part, by a result that has not committed.
    pub fn is_overwritten(&self) -> bool {
        !self.claim.state().originals.is_empty()
    }

    /// Ends the reading, and lets the rest of the result be written. Returns the copies that would
    /// have restored the input.
    pub fn commit(&self, mut result: Pieces) -> Pieces {
        let mut state = self.claim.state();
        let written_early = std::mem::take(&mut state.overwritten).len();
        assert_eq!(written_early, state.originals.len(), "a result that was rolled back is gone");
        state.buffers.iter().for_each(|it| it.keep_result(&mut result));
        (state.phase, state.unwritten) = (Phase::Committed, result);
        std::mem::take(&mut state.originals)
    }

    /// The ranks in whose inputs this rank's sums have met a NaN or an infinity.
    pub fn take_not_finite(&self) -> BTreeSet<Rank> {
        std::mem::take(&mut self.claim.state().not_finite)
    }

    /// Puts the block in which a committed result was gathered in place of a shared buffer's.
    pub fn replace_shared(&self, whole: Box<dyn Block>) {
        let replaced = self.alone(|it| it.as_shared().map(|it| it.replace(whole)));
        assert!(replaced.is_some(), "a call commits only once its jobs have ended");
    }

    /// Whether some of the result has yet to be taken by a writer.
    pub fn has_unwritten(&self) -> bool {
        !self.claim.state().unwritten.is_empty()
    }

    /// Lets nothing more begin to touch the buffers.
    pub fn close(&self) {
        self.claim.state().phase = Phase::Recalled;
    }

    /// The same, and restores the input before it returns. It waits only for overwrites that have
    /// begun, since no job reads a place that has been overwritten.
    pub fn roll_back(&self) {
        self.close();
        while self.claim.state().overwriters > 0 {
            std::thread::yield_now();
        }
        self.claim.state().restore(usize::MAX);
    }

    /// Closes it, and returns the buffers once nothing touches them and the input is restored.
    pub fn recall(&mut self) -> Option<Box<dyn Buffers>> {
        self.claim.state().end(Phase::Recalled)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.roll_back();
        let buffers = self.claim.state().end(Phase::Dropped);
        drop(buffers);
    }
}

impl State {
    fn is_free(&self) -> bool {
        self.readers + self.writers == 0
    }

    fn has_overwritten(&self, bytes: &Range<usize>) -> bool {
        self.overwritten.range(..bytes.end).next_back().is_some_and(|(_, &end)| end > bytes.start)
    }

    fn end(&mut self, phase: Phase) -> Option<Box<dyn Buffers>> {
        self.phase = phase;
        (self.is_free() && self.halts == 0).then_some(())?;
        self.restore(RESTORED_BYTES);
        self.buffers.take_if(|_| self.originals.is_empty())
    }

    /// Puts back about `bytes` of the input. No overwrite may be under way.
    fn restore(&mut self, mut bytes: usize) {
        while let Some(input) = self.in_place
            && let Some((offset, original)) = self.originals.pop_if(|_| bytes > 0)
        {
            // SAFETY: nothing else touches these places, and the buffers stay until all are restored.
            unsafe { input.put(offset, &original) };
            bytes = bytes.saturating_sub(original.len());
        }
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

    /// Writes a `piece` of the result over the input before the commit, and says whether that was
    /// allowed. `original` must be a copy of what is there, which no job may read again.
    pub(crate) fn overwrite(&self, offset: usize, piece: &[u8], original: Bytes) -> bool {
        let (mut state, place) = (self.state(), offset..offset + piece.len());
        let is_allowed = state.may_overwrite
            && state.halts == 0
            && state.phase == Phase::Open
            && original.len() == piece.len()
            && !(place.is_empty() || state.has_overwritten(&place));
        let Some(input) =
            state.in_place.filter(|it| is_allowed && it.part(place.clone()).is_some())
        else {
            return false;
        };
        state.overwritten.insert(place.start, place.end);
        state.originals.push((offset, original));
        state.readers += 1;
        state.overwriters += 1;
        state.is_touched = true;
        drop(state);
        let _reading = Reading(self.clone());
        // SAFETY: the reading keeps the buffers, and each place has one result and no more readers.
        unsafe { input.put(offset, piece) };
        self.state().overwriters -= 1;
        true
    }

    pub(crate) fn note_not_finite(&self, ranks: impl Iterator<Item = Rank>) {
        self.state().not_finite.extend(ranks);
    }

    /// Takes about `bytes` of the committed result, if any is left and the input is no longer read.
    pub fn write(&self, bytes: usize) -> Option<Writing> {
        let mut state = self.state();
        if state.phase != Phase::Committed || state.readers + state.halts > 0 || bytes == 0 {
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
        state.is_touched = true;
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
    /// These bytes of the input, if the processor can address it and none has been overwritten.
    /// See [`Buffers::input_at`].
    pub fn input_at<'a>(&'a self, bytes: Range<usize>, room: &'a mut [u8]) -> Option<&'a [u8]> {
        let state = self.0.state();
        let found = match state.in_place {
            Some(_) if state.has_overwritten(&bytes) => return None,
            Some(input) => input.part(bytes)?,
            None => state.buffers.as_ref()?.input_at(bytes, room)?.into(),
        };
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
        let Some(output) = self.output() else { return };
        for (index, (offset, piece)) in self.pieces.iter().enumerate() {
            if let Some((_, ahead)) = self.pieces.get(index + PREFETCHED_PIECES) {
                graywire_wire::prefetch(&ahead[..]);
            }
            // SAFETY: only writers touch the output until the last of them is dropped. Each piece
            // has one writer, and no two pieces overlap.
            unsafe { output.put(*offset, piece) };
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
mod tests;
