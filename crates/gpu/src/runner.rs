//! Does a [`Gpu`](crate::Gpu)'s tasks. Those that come during one launch make up the next.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, Sender};

use graywire_engine::Heap;
use graywire_engine::compute::{Finished, Halt, Job, Product, Source, Writing, fill};
use graywire_plan::Action;

use crate::buffers::CallMemory;
use crate::{Annexes, Arena, Batch, Error, Order, Outcome, Place, Work};

/// Several times what the engine's windows let one thread have under way.
const BOX_BYTES: usize = 8 << 20;
/// One multiprocessor does each copy, so a longer one is cut up.
const LONGEST_COPY_BYTES: usize = 256 << 10;

/// Each gets one reply.
pub(crate) enum Task {
    /// A job, which holds the blocks whose annexes are among the places of its sources.
    Make(Box<Job>, Vec<Place>),
    Write(Writing, Arc<CallMemory>),
}

pub(crate) enum Reply {
    Finished(Finished),
    /// The kernel cannot do the job, whose sources are now all on the host.
    ForProcessor(Box<Job>),
    /// A write has ended, or the GPU has failed, so that the job will never finish.
    Nothing,
}

/// What is to be done once an order of the batch has been carried out.
enum Sequel {
    Make(Box<Job>, Order),
    Write(Arc<OpenWrite>, usize),
}

/// A write, which ends when the last of its copies has.
struct OpenWrite {
    pieces: Option<Writing>,
    memory: Arc<CallMemory>,
    replies: Sender<Reply>,
}

impl Drop for OpenWrite {
    fn drop(&mut self) {
        // The engine must find the buffers free when the reply wakes it.
        self.pieces = None;
        let _ = self.replies.send(Reply::Nothing);
    }
}

pub(crate) struct Runner {
    arena: Arc<Arena>,
    heap: Arc<dyn Heap>,
    annexes: Arc<dyn Annexes>,
    batch: Batch,
    sequels: Vec<Sequel>,
    replies: Sender<Reply>,
    has_failed: bool,
}

impl Runner {
    pub fn new(
        arena: &Arc<Arena>,
        heap: Arc<dyn Heap>,
        annexes: Arc<dyn Annexes>,
        replies: Sender<Reply>,
    ) -> Result<Self, Error> {
        let (batch, arena) = (Batch::new(arena.device(), BOX_BYTES)?, arena.clone());
        Ok(Self { arena, heap, annexes, batch, sequels: Vec::new(), replies, has_failed: false })
    }

    /// Returns once the tasks' sender has gone.
    pub fn serve(mut self, tasks: Receiver<Task>) {
        while let Ok(first) = tasks.recv() {
            for task in std::iter::once(first).chain(tasks.try_iter()) {
                match task {
                    Task::Make(job, places) => self.make(job, places),
                    Task::Write(pieces, memory) => self.write(pieces, memory),
                }
            }
            while !self.batch.is_empty() {
                self.launch();
            }
        }
    }

    fn make(&mut self, job: Box<Job>, places: Vec<Place>) {
        let bytes = job.elements * job.reduction.dtype.bytes();
        let work = match (job.action, &job.sources[..]) {
            (Action::Copy, [Source::Piece(piece)]) if piece.partial => None,
            (Action::Copy, sources) => (sources.len() == 1).then(|| Work::copy(bytes)),
            (Action::Combine, _) => Work::combine(job.reduction, job.elements),
            (Action::Finish, _) => Work::finish(job.reduction, job.elements),
        };
        let Some(work) = work else { return self.hand_back(job, places) };
        let kept = CallMemory::of(job.device.clone()).zip(job.keep);
        let order = Order {
            out: kept.and_then(|(memory, offset)| memory.output.part(offset, bytes)),
            is_fetched: !matches!((job.action, &places[..]), (Action::Copy, [Place::Host(_)])),
            ..Order::fetched(work, places)
        };
        self.begin(job, order);
    }

    fn begin(&mut self, job: Box<Job>, order: Order) {
        match self.push(&order) {
            true => self.sequels.push(Sequel::Make(job, order)),
            false => self.hand_back(job, order.operands),
        }
    }

    /// Brings a job's sources to the host, for the processor.
    fn hand_back(&mut self, mut job: Box<Job>, places: Vec<Place>) {
        let fetched = job.sources.iter_mut().zip(places).try_for_each(|(source, place)| {
            let bytes = match place {
                Place::Host(bytes) => bytes,
                Place::Device(span) => {
                    let mut bytes = vec![0; span.bytes()];
                    self.arena.read(&span, &mut bytes)?;
                    bytes.into()
                }
            };
            let partial = matches!(source, Source::Piece(piece) if piece.partial);
            *source = Source::Piece(Product { bytes, partial });
            Ok(())
        });
        match fetched {
            Ok(()) => self.reply(Reply::ForProcessor(job)),
            Err(error) => {
                self.report(&error);
                self.reply(Reply::Nothing);
            }
        }
    }

    /// Each piece comes from its annex if it has one, and otherwise from the host. So the result
    /// does not hang on a neighbour's staying alive.
    fn write(&mut self, pieces: Writing, memory: Arc<CallMemory>) {
        let write =
            Arc::new(OpenWrite { pieces: Some(pieces), memory, replies: self.replies.clone() });
        for (offset, piece) in write.pieces.iter().flat_map(Writing::pieces) {
            for start in (0..piece.len()).step_by(LONGEST_COPY_BYTES) {
                let bytes = LONGEST_COPY_BYTES.min(piece.len() - start);
                let Some(out) = write.memory.output.part(offset + start, bytes) else { return };
                let from = match self.annexes.find(piece, start, bytes) {
                    Some(annex) if annex.address() == out.address() => {
                        write.memory.written_bytes.fetch_add(bytes, SeqCst);
                        continue;
                    }
                    Some(annex) => Place::Device(annex),
                    None => Place::Host(piece.slice(start..start + bytes)),
                };
                if self.push(&Order::kept(Work::copy(bytes), vec![from], out)) {
                    self.sequels.push(Sequel::Write(write.clone(), bytes));
                }
            }
        }
    }

    /// Makes room by launching, if need be. False if no batch would take the order.
    fn push(&mut self, order: &Order) -> bool {
        while !self.batch.push(order) {
            if self.batch.is_empty() {
                return false;
            }
            self.launch();
        }
        true
    }

    fn launch(&mut self) {
        let (sequels, mut retries) = (std::mem::take(&mut self.sequels), Vec::new());
        let (outcomes, failure) = match self.batch.run() {
            Ok(outcomes) => (outcomes, None),
            Err(error) => (Vec::new(), Some(error)),
        };
        for (index, sequel) in sequels.into_iter().enumerate() {
            let (job, outcome) = match (sequel, outcomes.get(index)) {
                (Sequel::Write(write, bytes), outcome) => {
                    write.memory.written_bytes.fetch_add(outcome.map_or(0, |_| bytes), SeqCst);
                    continue;
                }
                (Sequel::Make(job, order), Some(&Outcome::NeedsRoom(room))) => {
                    retries.push((job, Order { room, out: None, ..order }));
                    continue;
                }
                (Sequel::Make(job, _), None) => (job, None),
                (Sequel::Make(job, _), Some(Outcome::Malformed)) => {
                    (job, Some(Err(Halt::Malformed)))
                }
                (Sequel::Make(job, order), Some(&Outcome::Made(fetched))) => {
                    let made = match &order.operands[..] {
                        [Place::Host(source)] if !order.is_fetched => source,
                        _ => fetched,
                    };
                    let mut bytes = fill(self.heap.allocate(made.len()), made);
                    if let Some(annex) = order.out {
                        bytes = self.annexes.clone().attach(bytes, annex);
                    }
                    let partial = job.action == Action::Combine;
                    (job, Some(Ok(Product { bytes, partial })))
                }
            };
            let finished = outcome.map(|outcome| Finished::new(job.id, outcome));
            drop(job);
            let _ = self.replies.send(finished.map_or(Reply::Nothing, Reply::Finished));
        }
        failure.inspect(|error| self.report(error));
        retries.into_iter().for_each(|(job, order)| self.begin(job, order));
    }

    fn report(&mut self, error: &Error) {
        if !std::mem::replace(&mut self.has_failed, true) {
            tracing::error!("the GPU has failed, so calls on its memory cannot finish: {error}");
        }
    }

    fn reply(&self, reply: Reply) {
        // Otherwise the engine has gone.
        let _ = self.replies.send(reply);
    }
}
