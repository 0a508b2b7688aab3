//! What only one of the detectors keeps. A switch runs one, so they share the room.

use graywire_detect::Scoreboard;

use crate::config::{DetectionMode, MAX_PORTS};
use crate::naive::Naive;
use crate::scoreboards::Scoreboards;

#[derive(Debug)]
pub(crate) enum Evidence {
    Scoreboards(Scoreboards),
    Naive([Naive; MAX_PORTS]),
}

impl Evidence {
    pub fn new(detection: DetectionMode) -> Self {
        match detection {
            DetectionMode::Naive => Self::Naive([Naive::default(); MAX_PORTS]),
            _ => Self::Scoreboards(Scoreboards::default()),
        }
    }

    /// The scoreboard that `port` has borrowed, if any.
    #[inline]
    pub fn scoreboard(&mut self, port: u32) -> Option<&mut Scoreboard> {
        let Self::Scoreboards(scoreboards) = self else { return None };
        scoreboards.of(port)
    }

    pub fn naive(&mut self, port: u32) -> Option<&mut Naive> {
        let Self::Naive(ports) = self else { return None };
        ports.get_mut(port as usize)
    }
}
