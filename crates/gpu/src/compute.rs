//! The [`Compute`] of a rank that has a GPU. It gives the jobs that involve a GPU's memory to a
//! [`Runner`], and the others to the processor.
//!
//! Any CUDA call may wait for a lock that the caller's own calls hold until the GPU is idle. So the
//! runner has a thread of its own, and the engine keeps its deadlines meanwhile.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use bytes::Bytes;
use graywire_engine::Heap;
use graywire_engine::compute::{Compute, Finished, Halt, Job, Processor, Source, Writing};
use graywire_wire::Time;

use crate::buffers::CallMemory;
use crate::runner::{Reply, Runner, Task};
use crate::{Annexes, Arena, Place};

/// The runner is looked at after an eighth of the time since its last news, within these bounds.
const POLL_INTERVALS: [Duration; 2] = [Duration::from_micros(20), Duration::from_millis(1)];

/// Sums and copies on a GPU.
pub struct Gpu {
    processor: Processor,
    annexes: Arc<dyn Annexes>,
    tasks: Sender<Task>,
    replies: Receiver<Reply>,
    unanswered: usize,
    news_at: Time,
    polled_at: Time,
}

impl Gpu {
    /// It makes pieces in `heap`.
    pub fn new(
        arena: &Arc<Arena>,
        heap: Arc<dyn Heap>,
        annexes: Arc<dyn Annexes>,
    ) -> io::Result<Self> {
        let ((tasks, inbox), (outbox, replies)) = (channel(), channel());
        let runner = Runner::new(arena, heap.clone(), annexes.clone(), outbox);
        let runner = runner.map_err(io::Error::other)?;
        std::thread::Builder::new().name("graywire-gpu".into()).spawn(|| runner.serve(inbox))?;
        Ok(Self {
            processor: Processor::new(heap, None),
            annexes,
            tasks,
            replies,
            unanswered: 0,
            news_at: Time::ZERO,
            polled_at: Time::ZERO,
        })
    }

    /// Where each of a job's sources lies.
    fn locate(&self, job: &Job) -> Result<Vec<Place>, Halt> {
        let bytes = job.elements * job.reduction.dtype.bytes();
        let (memory, mut unread) = (CallMemory::of(job.device.clone()), Vec::new());
        let mut places = Vec::with_capacity(job.sources.len());
        for (index, source) in job.sources.iter().enumerate() {
            match source {
                Source::Piece(piece) if !piece.partial && piece.bytes.len() != bytes => {
                    return Err(Halt::Malformed);
                }
                Source::Piece(piece) => places.push(Place::Host(piece.bytes.clone())),
                Source::Input(claim, range) => {
                    let reading = claim.read().ok_or(Halt::Recalled)?;
                    let place = match &memory {
                        Some(memory) => {
                            memory.input.part(range.start, range.len()).map(Place::Device)
                        }
                        None => (reading.input_at(range.clone(), &mut vec![0; range.len()]))
                            .map(|input| Place::Host(Bytes::copy_from_slice(input))),
                    };
                    places.push(place.ok_or(Halt::Malformed)?);
                }
                Source::Offered(slice) => {
                    let find = |(offer, offset)| self.annexes.find(offer, offset, bytes);
                    match slice.on_device().and_then(find) {
                        Some(span) => places.push(Place::Device(span)),
                        None => unread.push(index),
                    }
                }
            }
        }
        if unread.is_empty() { Ok(places) } else { Err(Halt::Unreadable(unread)) }
    }

    fn send(&mut self, now: Time, task: Task) {
        self.unanswered += usize::from(self.tasks.send(task).is_ok());
        (self.news_at, self.polled_at) = (now, now);
    }
}

impl Compute for Gpu {
    fn start(&mut self, now: Time, job: Job) -> Option<Finished> {
        let is_offered = |it: &Source| matches!(it, Source::Offered(_));
        if job.device.is_none() && !job.sources.iter().any(is_offered) {
            return self.processor.start(now, job);
        }
        match self.locate(&job) {
            Ok(places) => self.send(now, Task::Make(job.into(), places)),
            Err(halt) => return Some(Finished::new(job.id, Err(halt))),
        }
        None
    }

    fn write(&mut self, now: Time, pieces: Writing) {
        match CallMemory::of(pieces.look(|buffers| buffers.device()).flatten()) {
            Some(memory) => self.send(now, Task::Write(pieces, memory)),
            None => self.processor.write(now, pieces),
        }
    }

    fn poll(&mut self, now: Time) -> Option<Finished> {
        self.polled_at = now;
        while let Ok(reply) = self.replies.try_recv() {
            (self.unanswered, self.news_at) = (self.unanswered - 1, now);
            let finished = match reply {
                Reply::Finished(finished) => Some(finished),
                Reply::ForProcessor(job) => self.processor.start(now, *job),
                Reply::Nothing => None,
            };
            if finished.is_some() {
                return finished;
            }
        }
        self.processor.poll(now)
    }

    fn next_wake(&self) -> Time {
        let [least, most] = POLL_INTERVALS;
        let poll_at = match self.unanswered {
            0 => Time::NEVER,
            _ => self.polled_at + ((self.polled_at - self.news_at) / 8).clamp(least, most),
        };
        poll_at.min(self.processor.next_wake())
    }
}
