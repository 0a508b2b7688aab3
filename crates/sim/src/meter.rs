//! Keeps account of one process's computing, where [that takes time](crate::processor).

use std::collections::VecDeque;

use graywire_engine::Completion;
use graywire_scenario::Scenario;
use graywire_transport::original_bytes;
use graywire_wire::frame::{self, MAX_OVERHEAD_BYTES};
use graywire_wire::{Scale, Time};

use crate::processor::{Processors, Work};

pub(crate) struct Meter {
    scale: Scale,
    frame_bytes: usize,
    /// In the present wake-up.
    pub work: Work,
    /// Calls that the engine has ended, each with the bytes of its result that are yet to be paid for.
    landing: VecDeque<(u64, Completion)>,
    pub busy_until: Time,
}

impl Meter {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            scale: scenario.scale,
            frame_bytes: scenario.fabric.frame_bytes,
            work: Work::default(),
            landing: VecDeque::new(),
            busy_until: Time::ZERO,
        }
    }

    /// Counts all the frames that `frame` stands for.
    pub fn count_frame(&mut self, frame: &[u8]) {
        let probes = u64::from(frame::train(frame)).max(1);
        let bytes = original_bytes(frame, self.scale, self.frame_bytes);
        let longest = self.scale.grow(self.frame_bytes) / self.scale.frames as usize;
        self.work.frames += probes * bytes.div_ceil(longest + MAX_OVERHEAD_BYTES) as u64;
        self.work.wire_bytes += probes * bytes as u64;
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

    pub fn is_landing(&self) -> bool {
        !self.landing.is_empty()
    }

    /// Ends the wake-up that began `now`, after one turn's copying of results.
    pub fn settle(&mut self, now: Time, processors: &Processors) -> Work {
        let mut work = Work { wakes: 1, ..std::mem::take(&mut self.work) };
        for (bytes, _) in &mut self.landing {
            let paid = (*bytes).min(processors.turn_bytes().saturating_sub(work.output_bytes));
            *bytes -= paid;
            work.output_bytes += paid;
        }
        self.busy_until = now + processors.time_for(work);
        work
    }
}
