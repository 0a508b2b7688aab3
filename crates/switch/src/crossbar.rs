//! Finds frames that are lost inside the switch, where no link's counter can see, by conservation of frames.
//!
//! Every frame that is routed must reach an egress port, if only to be dropped by its queue. So the
//! crossbar is judged as one more link, with the same score, and when traffic is scarce the switch
//! probes it too. Like a link it has two directions, toward hosts and toward switches, so that a clean one does not
//! dilute the other's loss.

use graywire_detect::{
    Damping, DetectorTuning, Finding, ProbeRequest, REPORT_EVERY_FRAMES, SMALL_PROBE_BYTES, Sample,
    Score,
};
use graywire_wire::{Direction, LinkFault, Symptom};

#[derive(Debug, Default)]
pub(crate) struct Crossbar {
    /// Toward hosts, and toward switches.
    ways: [Way; 2],
    damping: Damping,
}

#[derive(Debug, Default)]
struct Way {
    score: Score,
    /// Frames in and out since the last sample.
    entered: u32,
    left: u32,
    /// The large ones among them.
    large_entered: u8,
    large_left: u8,
    /// The probes that are due, and how many there have ever been.
    due: u16,
    probes: u32,
}

impl Crossbar {
    pub fn fault(&self) -> Option<LinkFault> {
        self.damping.fault()
    }

    #[inline]
    pub fn enter(&mut self, to_switch: bool, length: usize, tuning: &DetectorTuning) {
        let way = &mut self.ways[usize::from(to_switch)];
        if way.entered >= REPORT_EVERY_FRAMES {
            way.sample(&self.damping, tuning);
        }
        way.entered += 1;
        way.large_entered += u8::from(tuning.is_large(length));
        way.due = way.due.saturating_sub(1);
    }

    #[inline]
    pub fn leave(&mut self, to_switch: bool, length: usize, tuning: &DetectorTuning) {
        let way = &mut self.ways[usize::from(to_switch)];
        way.large_left = way.large_left.saturating_add(tuning.is_large(length).into());
        way.left = way.left.saturating_add(1);
    }

    /// Ends tick number `tick`, in a switch with so many `ports` each way. Returns whether the verdict changed.
    pub fn tick(&mut self, tick: u32, ports: [u32; 2], tuning: &DetectorTuning) -> bool {
        let mut worst_ppm = None;
        for (way, _) in self.ways.iter_mut().zip(ports).filter(|&(_, ports)| ports > 0) {
            // Probes here take no link's time, so they are sent whatever else has been.
            way.due = way.due.max(tuning.evidence_frames.min(u8::MAX.into()));
            if self.damping.returns_within(tuning.proof_ticks) {
                way.due = way.due.max(way.score.proof_frames());
            }
            way.sample(&self.damping, tuning);
            worst_ppm = worst_ppm.max(way.score.tick(tick, tuning.threshold));
        }
        match worst_ppm {
            Some(loss_ppm) => {
                let (symptom, direction) = (Symptom::FaultySwitch, Direction::Both);
                self.damping.fail(Finding { symptom, direction, loss_ppm }, tuning)
            }
            None => self.damping.credit(self.ways.iter().all(|it| it.score.is_clear()), tuning),
        }
    }

    pub fn wants_probe(&self) -> bool {
        self.ways.iter().any(|way| way.due > 0)
    }

    /// Counts a probe in, and returns the port to aim it at and its length. A fault may take large frames alone, so
    /// every second probe is large.
    pub fn probe(&mut self, ports: [u32; 2], tuning: &DetectorTuning) -> (u32, usize) {
        let to_switch = self.ways[0].due == 0;
        let way = &mut self.ways[usize::from(to_switch)];
        way.probes = way.probes.wrapping_add(1);
        let place = way.probes / 2 % ports[usize::from(to_switch)].max(1);
        let length = if way.probes & 1 != 0 { tuning.full_bytes } else { SMALL_PROBE_BYTES };
        self.enter(to_switch, length, tuning);
        (if to_switch { ports[0] + place } else { place }, length)
    }
}

impl Way {
    fn sample(&mut self, damping: &Damping, tuning: &DetectorTuning) {
        let sample = |frames: u32, left| {
            let lost = frames.saturating_sub(left);
            Sample { frames, lost: lost as i32, gaps: (lost > 0).into() }
        };
        let large = sample(self.large_entered.into(), self.large_left.into());
        self.score.add_with_large(sample(self.entered, self.left), large);
        (self.entered, self.left, self.large_entered, self.large_left) = (0, 0, 0, 0);
        if damping.is_healthy() || damping.returns_within(tuning.proof_ticks) {
            let ProbeRequest { small, full } = self.score.order(false, tuning);
            self.due = self.due.max(small).max(2 * full);
        }
    }
}
