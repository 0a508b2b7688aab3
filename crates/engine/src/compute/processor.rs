//! Sums and copies on the thread that asks, so that a piece is still in its cache when it is sent.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Action;
use graywire_sum::{Operand, Packing, copy_into_cache};
use graywire_transport::{Block, Heap, PrivateHeap};
use graywire_wire::{Time, prefetch};
use smallvec::SmallVec;

use super::{Compute, Finished, Halt, Job, Product, Source, Writing};
use crate::Neighbours;

/// How soon to ask a full heap again, if no other turn comes first. Any thread may free a block.
const ROOM_RETRY: Duration = Duration::from_millis(1);

/// The [`Compute`] for memory that the processor can address. A job waits only for room in the heap.
pub struct Processor {
    heap: Arc<dyn Heap>,
    neighbours: Option<Arc<dyn Neighbours>>,
    /// Where offered slices are fetched to.
    scratch: Vec<u8>,
    waiting: VecDeque<Job>,
    retry_at: Time,
}

impl Processor {
    /// It makes pieces in `heap`, and reads what `neighbours` offer.
    pub fn new(heap: Arc<dyn Heap>, neighbours: Option<Arc<dyn Neighbours>>) -> Self {
        let (scratch, waiting) = Default::default();
        Self { heap, neighbours, scratch, waiting, retry_at: Time::NEVER }
    }

    /// `Ok(None)` if the heap has no room.
    fn run(&mut self, job: &Job) -> Result<Option<Product>, Halt> {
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
        match unread.is_empty() {
            true => make(job, &operands, &*self.heap),
            false => Err(Halt::Unreadable(unread)),
        }
    }
}

impl Default for Box<dyn Compute> {
    fn default() -> Self {
        Box::new(Processor::new(Arc::new(PrivateHeap), None))
    }
}

impl Compute for Processor {
    fn start(&mut self, now: Time, job: Job) -> Option<Finished> {
        let outcome = self.run(&job).transpose();
        let finished = outcome.map(|outcome| Finished { id: job.id, outcome });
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

fn make(job: &Job, operands: &[Operand<'_>], heap: &dyn Heap) -> Result<Option<Product>, Halt> {
    let Job { reduction, elements, packing, .. } = *job;
    let native_bytes = elements * reduction.dtype.bytes();
    let plain = |bytes| Product { bytes, partial: false };
    match (job.action, operands) {
        (Action::Copy, [Operand::Raw(source)]) => {
            Ok(heap.try_allocate(source.len()).map(|block| plain(fill(block, source))))
        }
        (Action::Copy, _) => Err(Halt::Malformed),
        (Action::Finish, ..) => {
            let Some(mut block) = heap.try_allocate(native_bytes) else { return Ok(None) };
            reduction.finish(operands, (*block).as_mut())?;
            Ok(Some(plain(block.freeze(native_bytes))))
        }
        (Action::Combine, ..) => {
            // A second try costs a whole reduction, so leave room for data that is wider than usual.
            let usual_bytes =
                native_bytes * reduction.partial_percent(reduction.ranks) as usize / 100;
            let mut room = 256
                + match packing {
                    Packing::Plain if usual_bytes > native_bytes => native_bytes * 17 / 8,
                    _ => usual_bytes + (usual_bytes - native_bytes.min(usual_bytes)),
                };
            while let Some(mut block) = heap.try_allocate(room) {
                let length = reduction.combine(packing, operands, elements, (*block).as_mut())?;
                if length <= room {
                    return Ok(Some(Product { bytes: block.freeze(length), partial: true }));
                }
                room = length;
            }
            Ok(None)
        }
    }
}

/// Copies a caller's bytes to a block as long, where peers and NICs can read them.
pub fn fill(mut block: Box<dyn Block>, bytes: &[u8]) -> Bytes {
    copy_into_cache((*block).as_mut(), bytes);
    block.freeze(bytes.len())
}
