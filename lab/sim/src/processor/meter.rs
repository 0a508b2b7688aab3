//! Keeps account of one process's computing.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::Completion;
use graywire_scenario::Scenario;
use graywire_wire::{FrameKind, Rank, Scale, Time};

use super::{Processors, Work};
use crate::rng;

/// A rank's.
pub(crate) struct Meter {
    scale: Scale,
    frame_bytes: usize,
    /// In the present wake-up.
    pub work: Work,
    /// How many times as long as is usual that has to queue for a core.
    queueing_factor: f64,
    rng: Rng,
    /// Calls that the engine has ended, each with the bytes of its result that are yet to be paid for.
    landing: VecDeque<(u64, Completion)>,
    pub busy_until: Time,
}

impl Meter {
    pub fn new(scenario: &Scenario, rank: Rank) -> Self {
        Self {
            scale: scenario.scale,
            frame_bytes: scenario.fabric.frame_bytes,
            work: Work::default(),
            queueing_factor: 1.0,
            rng: rng::stream(scenario.seed, "scheduler", &[rank.into()]),
            landing: VecDeque::new(),
            busy_until: Time::ZERO,
        }
    }

    pub fn count_frame(&mut self, frame: &[u8]) {
        self.work.count_frame(frame, self.scale, self.frame_bytes);
    }

    pub fn count_input(&mut self, bytes: usize) {
        self.work.input_bytes += self.scale.grow(bytes) as u64;
    }

    /// Keeps `completion` from the caller until its result has been paid for. A large run pays
    /// afterwards instead, since a burst of commits would hold gigabytes of results at once.
    pub fn hold(&mut self, mut completion: Completion, is_large: bool) {
        let buffers = completion.buffers.as_mut().filter(|_| completion.result.is_ok());
        let mut bytes = buffers.map_or(0, |it| self.scale.grow(it.lengths()[1])) as u64;
        if is_large {
            self.work.output_bytes += std::mem::take(&mut bytes);
        }
        self.landing.push_back((bytes, completion));
    }

    pub fn release(&mut self) -> Option<Completion> {
        self.landing.pop_front_if(|(bytes, _)| *bytes == 0).map(|(_, completion)| completion)
    }

    pub fn is_copying_out(&self) -> bool {
        !self.landing.is_empty()
    }

    /// How long the present wake-up has taken so far.
    pub fn elapsed(&self, processors: &Processors) -> Duration {
        processors.time_for(self.work, self.queueing_factor)
    }

    /// Ends the wake-up that began `now`, after one turn's copying of results.
    pub fn settle(&mut self, now: Time, processors: &Processors) -> Work {
        let mut work = Work { wakes: 1, ..std::mem::take(&mut self.work) };
        for (bytes, _) in &mut self.landing {
            let paid = (*bytes).min(processors.turn_bytes().saturating_sub(work.output_bytes));
            *bytes -= paid;
            work.output_bytes += paid;
        }
        self.busy_until = now + processors.time_for(work, self.queueing_factor);
        if processors.tick.is_some() {
            self.queueing_factor = -(1.0 - self.rng.f64()).ln();
        }
        work
    }
}

/// A switch's, where that is a process on the ranks' cores. It is never late, but they have the less.
pub(crate) struct SwitchMeter {
    scale: Scale,
    frame_bytes: usize,
    tick: Duration,
    /// When each port last began a batch.
    batches: Vec<Time>,
    /// Since this was last taken.
    pub work: Work,
}

impl SwitchMeter {
    pub fn new(scenario: &Scenario, tick: Duration, ports: u32) -> Self {
        Self {
            scale: scenario.scale,
            frame_bytes: scenario.fabric.frame_bytes,
            tick,
            batches: vec![Time::ZERO; ports as usize],
            work: Work::default(),
        }
    }

    /// Counts `frame` if it is the job's.
    pub fn count_frame(&mut self, at: Time, port: u32, frame: &[u8]) {
        if !matches!(
            FrameKind::of(frame),
            Some(FrameKind::Data | FrameKind::PathCheck | FrameKind::Ack)
        ) {
            return;
        }
        self.work.count_frame(frame, self.scale, self.frame_bytes);
        let began = &mut self.batches[port as usize];
        if at >= *began + self.tick {
            *began = at;
            self.work.wakes += 1;
        }
    }
}
