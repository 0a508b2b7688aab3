//! Sums and copies on the thread that asks, while the operands are still in its cache.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Action;
use graywire_sum::{Isa, Op, Operand, Packing, are_finite, copy_into_cache, copy_past_cache};
use graywire_transport::{Block, Digests, Heap, PrivateHeap};
use graywire_wire::{Time, prefetch};
use smallvec::SmallVec;

use super::{Compute, Finished, Halt, Job, Product, Reach, Source, Writing};
use crate::neighbours::Neighbours;

/// How soon to ask a full heap again, if no other turn comes first. Any thread may free a block.
const ROOM_RETRY: Duration = Duration::from_millis(1);

/// A piece of this size for another rank is written past the cache. Its block was last read by
/// another core, and an ordinary store waits for that core to give up each line, which can take ten
/// times as long. So is a piece of the result, which waits for the commit. See
/// `journal/data-path.md`.
const LEAST_STREAMED_BYTES: usize = 10 << 10;

/// The [`Compute`] for memory that the processor can address. A job waits only for room in the heap.
pub struct Processor {
    heap: Arc<dyn Heap>,
    neighbours: Option<Arc<dyn Neighbours>>,
    /// Where offered slices are fetched to.
    scratch: Vec<u8>,
    /// Where a sum is made before it is written past the cache.
    sum: Vec<u8>,
    digests: Option<Digests>,
    waiting: VecDeque<Job>,
    retry_at: Time,
}

impl Processor {
    /// It makes pieces in `heap`, and reads what `neighbours` offer.
    pub fn new(heap: Arc<dyn Heap>, neighbours: Option<Arc<dyn Neighbours>>) -> Self {
        let (scratch, sum, waiting) = Default::default();
        Self { heap, neighbours, scratch, sum, digests: None, waiting, retry_at: Time::NEVER }
    }

    /// The same, and it digests large pieces for the network while they are in the cache.
    pub(crate) fn preparing(self, digests: Option<Digests>) -> Self {
        Self { digests, ..self }
    }

    /// `Ok(None)` if the heap has no room. See [`Finished::not_finite`].
    fn run(&mut self, job: &Job, not_finite: &mut Vec<usize>) -> Result<Option<Product>, Halt> {
        let mut reading = None;
        for source in &job.sources {
            match source {
                Source::Input(claim, _) => reading = Some(claim.read().ok_or(Halt::Recalled)?),
                Source::Piece(piece) => prefetch(&piece.bytes[..]),
                Source::Offered(_) => {}
            }
        }
        let (bytes, mut unread) = (job.elements * job.reduction.dtype.bytes(), Vec::new());
        self.scratch.resize(self.scratch.len().max(job.sources.len() * bytes), 0);
        let rooms = job.sources.iter().zip(self.scratch.chunks_mut(bytes.max(1)));
        let operands = rooms.enumerate().map(|(place, (source, room))| match source {
            Source::Input(_, range) => {
                reading.as_ref()?.input_at(range.clone(), room).map(Operand::Raw)
            }
            Source::Piece(piece) => Some(piece.operand()),
            Source::Offered(slice) => {
                let is_read = self.neighbours.as_deref().is_some_and(|it| slice.fetch(it, room));
                unread.extend((!is_read).then_some(place));
                Some(Operand::Raw(room))
            }
        });
        let operands: SmallVec<[_; 16]> = operands.collect::<Option<_>>().ok_or(Halt::Malformed)?;
        let is_own_operand = job.reach == Reach::Own && job.keep.is_none();
        let mut is_finite = true;
        let product = match unread.is_empty() {
            true if !is_own_operand && bytes >= LEAST_STREAMED_BYTES => {
                let digests = self.digests.as_ref().filter(|_| job.reach == Reach::Network);
                stream(job, &operands, &mut self.sum, &*self.heap, digests, &mut is_finite)
            }
            true => make(job, &operands, &*self.heap, &mut is_finite),
            false => Err(Halt::Unreadable(unread)),
        };
        // The operands are read again only if their sum shows cause. See `journal/bad-numbers.md`.
        if !is_finite && matches!(job.reduction.op, Op::Sum | Op::Avg) {
            let is_bad =
                |it| matches!(it, Operand::Raw(it) if !are_finite(job.reduction.dtype, it));
            not_finite.extend((0..operands.len()).filter(|&place| is_bad(operands[place])));
        }
        product
    }
}

impl Default for Box<dyn Compute> {
    fn default() -> Self {
        Box::new(Processor::new(Arc::new(PrivateHeap), None))
    }
}

impl Compute for Processor {
    fn start(&mut self, now: Time, job: Job) -> Option<Finished> {
        let mut not_finite = Vec::new();
        let outcome = self.run(&job, &mut not_finite).transpose();
        let finished = outcome.map(|outcome| Finished { id: job.id, outcome, not_finite });
        if finished.is_none() {
            self.waiting.push_back(job);
            self.retry_at = now + ROOM_RETRY;
        }
        finished
    }

    fn write(&mut self, _: Time, pieces: Writing) {
        pieces.copy();
    }

    fn poll(&mut self, now: Time) -> Option<Finished> {
        let job = self.waiting.pop_front()?;
        self.start(now, job)
    }

    fn next_wake(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.retry_at }
    }
}

fn make(
    job: &Job,
    operands: &[Operand<'_>],
    heap: &dyn Heap,
    is_finite: &mut bool,
) -> Result<Option<Product>, Halt> {
    let (mut room, partial) = (likely_bytes(job), job.action == Action::Combine);
    while let Some(mut block) = heap.try_allocate(room) {
        let length = write(job, operands, (*block).as_mut(), is_finite)?;
        if length <= room {
            return Ok(Some(Product { bytes: block.freeze(length), partial }));
        }
        room = length;
    }
    Ok(None)
}

/// As [`make`], but the piece is written past the cache, by way of `sum` unless it is a copy.
fn stream(
    job: &Job,
    operands: &[Operand<'_>],
    sum: &mut Vec<u8>,
    heap: &dyn Heap,
    digests: Option<&Digests>,
    is_finite: &mut bool,
) -> Result<Option<Product>, Halt> {
    let mut length = likely_bytes(job);
    let bytes = match (job.action, operands) {
        (Action::Copy, &[Operand::Raw(source)]) => source,
        _ => loop {
            sum.resize(sum.len().max(length), 0);
            length = write(job, operands, sum, is_finite)?;
            if length <= sum.len() {
                break &sum[..length];
            }
        },
    };
    Ok(heap.try_allocate(bytes.len()).map(|mut block| {
        copy_past_cache((*block).as_mut(), bytes);
        let piece = block.freeze(bytes.len());
        let bytes = digests.into_iter().fold(piece, |piece, it| it.prepare(piece, bytes));
        Product { bytes, partial: job.action == Action::Combine }
    }))
}

/// The room to try first.
fn likely_bytes(&Job { action, reduction, elements, packing, .. }: &Job) -> usize {
    let native_bytes = elements * reduction.dtype.bytes();
    if action != Action::Combine {
        return native_bytes;
    }
    // A second try costs a whole reduction, so leave room for data that is wider than usual.
    let usual_bytes = native_bytes * reduction.partial_percent(reduction.ranks) as usize / 100;
    256 + match packing {
        Packing::Plain if usual_bytes > native_bytes => native_bytes * 17 / 8,
        _ => usual_bytes + (usual_bytes - native_bytes.min(usual_bytes)),
    }
}

/// Returns the piece's length, and writes the piece if `out` has that much room. `out` must have
/// [`likely_bytes`] at least. It clears `is_finite` if a plain operand of a sum may not be.
fn write(
    job: &Job,
    operands: &[Operand<'_>],
    out: &mut [u8],
    is_finite: &mut bool,
) -> Result<usize, Halt> {
    let native_bytes = job.elements * job.reduction.dtype.bytes();
    match (job.action, operands) {
        (Action::Copy, [Operand::Raw(source)]) if source.len() == native_bytes => {
            copy_into_cache(out, source)
        }
        (Action::Copy, _) => return Err(Halt::Malformed),
        (Action::Finish, _) => {
            job.reduction.finish(operands, &mut out[..native_bytes])?;
            if operands.iter().any(|it| matches!(it, Operand::Raw(_))) {
                *is_finite = are_finite(job.reduction.dtype, &out[..native_bytes]);
            }
        }
        (Action::Combine, _) => {
            let Job { reduction, packing, elements, .. } = *job;
            let partial =
                reduction.combine_noting(Isa::best(), packing, operands, elements, out)?;
            *is_finite = partial.is_finite;
            return Ok(partial.length);
        }
    }
    Ok(native_bytes)
}

/// Copies a caller's bytes to a block as long, where peers and NICs can read them.
pub fn fill(mut block: Box<dyn Block>, bytes: &[u8]) -> Bytes {
    copy_into_cache((*block).as_mut(), bytes);
    block.freeze(bytes.len())
}
