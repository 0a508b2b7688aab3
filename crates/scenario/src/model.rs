//! Scale models: the same ranks, wiring and events, with fewer bytes on slower links.
//!
//! Buffers and rates shrink alike, so a step takes as long as at full size, and times need no
//! conversion. Pieces shrink with them until headers would outweigh the payload. Beyond that there
//! are fewer pieces instead: neighbouring buckets are merged, so that each is still planned as at
//! full size, and the links are lengthened to hold as many pieces. Filling and draining the pipeline
//! then takes a larger share of the step, and so do headers, so a model errs on the slow side.

use std::fmt;

use graywire_wire::Rate;
use serde::{Deserialize, Serialize};

use crate::{Fabric, Job, Kind, Scenario, Tensor};

/// No model aims for smaller pieces than this.
const LEAST_PIECE_BYTES: usize = 2048;
/// Nor has it smaller frames, unless the original does.
const LEAST_FRAME_BYTES: usize = 1024;

/// How a model relates to its original.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scale {
    /// By how much buffers and rates are divided.
    pub bytes: u32,
    /// By how much pieces are. The rest of `bytes` is made up by merging buckets.
    pub pieces: u32,
}

impl Scale {
    /// The original itself.
    pub const FULL: Self = Self { bytes: 1, pieces: 1 };

    fn merged(self) -> u32 {
        self.bytes.div_ceil(self.pieces)
    }
}

impl Default for Scale {
    fn default() -> Self {
        Self::FULL
    }
}

impl fmt::Display for Scale {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a scale model, with buffers and link rates divided by {}", self.bytes)?;
        match self.merged() {
            1 => Ok(()),
            merged => write!(f, " and buckets merged up to {merged} at a time"),
        }
    }
}

impl Scenario {
    /// A model of this scenario in which one byte stands for `factor`.
    pub fn scale_model(&self, factor: u32) -> Self {
        let most = (self.network().piece_bytes() / LEAST_PIECE_BYTES) as u32;
        let bytes = factor.max(1);
        let scale = Scale { bytes, pieces: most.next_power_of_two().min(bytes) };
        let fabric = self.fabric.shrink(scale);
        let mut events = self.events.clone();
        for event in &mut events {
            event.kind.shrink(scale, self.fabric.frame_bytes, fabric.frame_bytes);
        }
        Self { seed: self.seed, fabric, job: self.job.shrink(scale), events, scale }
    }
}

impl Fabric {
    fn shrink(&self, scale: Scale) -> Self {
        let slower = |rate: Rate| Rate(rate.0.div_ceil(scale.bytes.into()));
        let least_frame_bytes = LEAST_FRAME_BYTES.min(self.frame_bytes);
        Self {
            nic_rate: slower(self.nic_rate),
            uplink_rate: slower(self.uplink_rate),
            link_delay: self.link_delay * scale.merged(),
            frame_bytes: (self.frame_bytes / scale.pieces as usize).max(least_frame_bytes),
            ..*self
        }
    }
}

impl Job {
    fn shrink(&self, scale: Scale) -> Self {
        let mut buckets = Vec::new();
        for alike in self.buckets.chunk_by(|a, b| a.dtype == b.dtype) {
            let runs = alike.len().div_ceil(scale.merged() as usize);
            for run in 0..runs {
                let run = &alike[run * alike.len() / runs..(run + 1) * alike.len() / runs];
                let elements: usize = run.iter().map(|bucket| bucket.elements).sum();
                buckets
                    .push(Tensor { elements: elements.div_ceil(scale.bytes as usize), ..run[0] });
            }
        }
        let smaller = |&scalar: &Tensor| Tensor {
            elements: scalar.elements.div_ceil(scale.bytes as usize),
            ..scalar
        };
        Self { buckets, scalars: self.scalars.iter().map(smaller).collect(), ..self.clone() }
    }
}

impl Kind {
    /// Loss stays the same share of the frames, and an incast the same share of the time.
    fn shrink(&mut self, scale: Scale, frame_bytes: usize, model_frame_bytes: usize) {
        match self {
            Self::Loss { min_bytes, max_bytes, .. } => {
                for limit in [min_bytes, max_bytes] {
                    let in_payload = (*limit as usize).min(frame_bytes);
                    *limit -= (in_payload - in_payload * model_frame_bytes / frame_bytes) as u32;
                }
            }
            Self::Incast { frames, .. } => {
                let bytes = *frames as usize * frame_bytes / scale.bytes as usize;
                *frames = bytes.div_ceil(model_frame_bytes).max(1) as u32;
            }
            _ => {}
        }
    }
}
