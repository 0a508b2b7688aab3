//! All that is held against one port's link.
//!
//! A port answers for what it receives, so each direction between two switches is judged once. A
//! port that leads to a host also answers for what it sends.

use std::time::Duration;

use graywire_detect::{Damping, DetectorTuning, Finding};
use graywire_wire::{Direction, LinkFault, Symptom};
use serde::{Deserialize, Serialize};

use crate::Neighbour;
use crate::comparison::{Comparison, Count, End, Outcome};
use crate::counters::Counters;
use crate::gauge::Gauge;
use crate::lldp::Heard;

/// A link cannot return until so many samples have had the chance to show another loss.
const QUIET_SAMPLES: u32 = 3;

/// What a verdict rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ground {
    /// The switch's count of corrupt frames.
    Errors,
    /// The difference between the two ends' counts.
    Counters,
}

/// The totals of a host's NIC, each as its frames and its discards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostCounts {
    /// It may leave frames out, such as those of RDMA.
    pub sent: [u64; 2],
    /// Given only if it leaves none out.
    pub received: Option<[u64; 2]>,
    /// Whether they are as new as the answer, with no cache between.
    pub is_current: bool,
}

/// One port of a switch.
#[derive(Debug)]
pub struct SwitchPort {
    /// The switch's place in the settings.
    pub switch: usize,
    /// As the switch gives it.
    pub name: String,
    /// What it leads to, if that is known.
    pub neighbour: Option<Neighbour>,
    /// The place of that neighbour, if it is one of the watched switches.
    pub(crate) far_switch: Option<usize>,
    pub(crate) host_lag: Duration,
    pub(crate) heard: Heard,
    pub(crate) counters: Counters,
    pub(crate) stamp_ns: i64,
    /// All the frames that it has received, and when that count last changed.
    pub(crate) arrivals: (u64, Duration),
    pub(crate) receiving: Comparison,
    pub(crate) sending: Comparison,
    /// The good and the corrupt frames that have been scored.
    scored: Option<[u64; 2]>,
    /// How many samples have had a new count of good frames.
    samples: u64,
    /// When to ask the switch for this port's counts, ahead of its next sample. The soonest is last.
    pub(crate) recounts_at: Vec<Duration>,
    /// In the order of `GROUNDS`.
    gauges: [Gauge; 3],
    damping: Damping,
    ground: Ground,
}

/// `Up` is the direction in which the port sends.
const GROUNDS: [(Ground, Direction); 3] = [
    (Ground::Errors, Direction::Down),
    (Ground::Counters, Direction::Down),
    (Ground::Counters, Direction::Up),
];

impl SwitchPort {
    pub(crate) fn new(switch: usize, name: String) -> Self {
        Self {
            switch,
            name,
            neighbour: None,
            far_switch: None,
            host_lag: Duration::ZERO,
            heard: Heard::default(),
            counters: Counters::default(),
            stamp_ns: i64::MIN,
            arrivals: Default::default(),
            receiving: Comparison::new(End::Far),
            sending: Comparison::new(End::Own),
            scored: None,
            samples: 0,
            recounts_at: Vec::new(),
            gauges: Default::default(),
            damping: Damping::default(),
            ground: Ground::Errors,
        }
    }

    /// What is wrong with its link. `Up` is the direction in which the port sends.
    pub fn verdict(&self) -> Option<(LinkFault, Ground)> {
        Some((self.damping.fault()?, self.ground))
    }

    /// Its neighbour, unless that is one of the watched switches.
    pub fn host(&self) -> Option<&Neighbour> {
        self.neighbour.as_ref().filter(|_| self.far_switch.is_none())
    }

    /// The frames that have been taken for lost on this `ground`.
    pub fn lost(&self, ground: Ground) -> u64 {
        let alike = self.gauges.iter().zip(GROUNDS).filter(|it| it.1.0 == ground);
        alike.fold(0, |sum, (gauge, _)| sum.saturating_add(gauge.lost))
    }

    /// Scores the corrupt frames since the last count of good ones. They wait while that count
    /// stands still, or a healthy link's few errors would be set against no frames at all.
    /// Nothing continues from 0, which a switch may serve while it has no count to give.
    pub(crate) fn score_errors(&mut self, received: &Count, threshold: u8, interval: Duration) {
        let all = received.frames.wrapping_add(received.excused);
        if all != self.arrivals.0 {
            self.arrivals = (all, received.window.latest);
        }
        let new @ [good, corrupt] = [received.frames, self.counters.corrupt()];
        match self.scored {
            Some([before, _]) if before == good => return,
            Some([before, corrupt_before])
                if (1..good).contains(&before) && corrupt_before <= corrupt =>
            {
                let lost = corrupt - corrupt_before;
                let frames = (good - before).saturating_add(lost);
                let (gauge, at) = (&mut self.gauges[0], received.window.latest);
                self.samples += 1;
                let was_waiting = gauge.awaits_confirmation();
                gauge.add(self.samples, frames, lost, threshold, at);
                self.recounts_at.clear();
                if gauge.awaits_confirmation() && !was_waiting {
                    self.recounts_at.extend([2, 4, 8].map(|part| at + interval / part));
                }
            }
            _ => self.gauges[0].forget(),
        }
        self.scored = Some(new);
    }

    /// Takes counts that were read after the last sample. They can only confirm a verdict, so they
    /// do no harm if they are stale.
    pub(crate) fn handle_recount(&mut self, counters: &Counters) {
        if let Some(([good_before, corrupt_before], good)) = self.scored.zip(counters.good())
            && good > good_before
        {
            let lost = counters.corrupt().saturating_sub(corrupt_before);
            self.gauges[0].confirm((good - good_before).saturating_add(lost), lost);
        }
        self.recounts_at.retain(|_| self.gauges[0].awaits_confirmation());
    }

    /// Condemns for what has been proved since the last tick, or else credits this one.
    pub(crate) fn examine(&mut self, now: Duration, interval: Duration, tuning: &DetectorTuning) {
        let comparisons = [&mut self.receiving, &mut self.sending];
        for (comparison, gauge) in comparisons.into_iter().zip(&mut self.gauges[1..]) {
            while let Some(outcome) = comparison.poll() {
                match outcome {
                    Outcome::Loss { frames, lost } => {
                        gauge.add(comparison.samples, frames, lost, tuning.threshold, now)
                    }
                    Outcome::Dismissal => gauge.forget(),
                }
            }
        }
        for (gauge, (ground, direction)) in self.gauges.iter_mut().zip(GROUNDS) {
            let finding = |loss_ppm| Finding { symptom: Symptom::Lossy, direction, loss_ppm };
            if gauge.verdict_ppm.take().is_some_and(|it| self.damping.fail(finding(it), tuning)) {
                self.ground = ground;
            }
        }
        // A link that has been left may carry nothing, so it need not prove itself to return.
        let suspected_at = self.gauges.iter().filter_map(|it| it.suspected_at).max();
        let is_quiet = suspected_at.is_none_or(|at| now >= at + QUIET_SAMPLES * interval);
        self.damping.credit(is_quiet, tuning);
    }
}
