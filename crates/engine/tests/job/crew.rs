//! What works for the harness's engines: workers that can be stuck, and sums that finish late.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use graywire_engine::compute::{Compute, Finished, Job, Processor, Reading, Source, Writing};
use graywire_engine::{Order, PrivateHeap, Worker};
use graywire_wire::Time;

use crate::harness::Input;

/// A worker, with the input that it has yet to take.
pub struct Hand {
    pub worker: Worker,
    pub orders: VecDeque<Order>,
    pub inbox: VecDeque<Input>,
}

/// How a [`Late`] behaves, which a test may change as it goes.
#[derive(Default)]
pub struct Mood {
    /// It finishes nothing meanwhile.
    pub is_stuck: AtomicBool,
    /// While it is stuck, it begins to read the input of its next job, and does not let go.
    pub grips: AtomicBool,
    pub gripped: Mutex<Option<Reading>>,
}

enum Work {
    Job(Box<Job>),
    Write(Writing),
}

/// Does each job and each write after a random time, and so in any order.
pub struct Late {
    processor: Processor,
    longest: Duration,
    random: fastrand::Rng,
    queue: Vec<(Time, Work)>,
    mood: Arc<Mood>,
}

impl Late {
    pub fn new(longest: Duration, seed: u64, mood: Arc<Mood>) -> Self {
        let processor = Processor::new(Arc::new(PrivateHeap), None);
        Self { processor, longest, random: fastrand::Rng::with_seed(seed), queue: Vec::new(), mood }
    }

    fn add(&mut self, now: Time, work: Work) {
        self.queue.push((now + self.longest.mul_f32(self.random.f32()), work));
    }

    fn is_stuck(&self) -> bool {
        self.mood.is_stuck.load(Ordering::Relaxed)
    }
}

impl Compute for Late {
    fn start(&mut self, now: Time, job: Job) -> Option<Finished> {
        if let Some(Source::Input(claim, _)) = job.sources.first()
            && self.mood.grips.swap(false, Ordering::Relaxed)
        {
            *self.mood.gripped.lock().unwrap() = claim.read();
        }
        self.add(now, Work::Job(job.into()));
        None
    }

    fn write(&mut self, now: Time, pieces: Writing) {
        self.add(now, Work::Write(pieces));
    }

    fn poll(&mut self, now: Time) -> Option<Finished> {
        while let Some(due) = self.queue.iter().position(|it| it.0 <= now && !self.is_stuck()) {
            match self.queue.swap_remove(due).1 {
                Work::Job(job) => return self.processor.start(now, *job),
                Work::Write(pieces) => self.processor.write(now, pieces),
            }
        }
        None
    }

    fn next_wake(&self) -> Time {
        let times = self.queue.iter().map(|it| it.0);
        times.min().filter(|_| !self.is_stuck()).unwrap_or(Time::NEVER)
    }
}
