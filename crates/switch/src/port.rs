//! All that the switch keeps for one port.

use graywire_detect::{DetectorTuning, Finding, LinkEnd, LinkMonitor, Piggyback};
use graywire_wire::{Direction, Symptom};

use crate::cursor::NoticeCursor;
use crate::naive::Naive;

/// What is known of the neighbour, beyond its link.
#[derive(Clone, Copy, Debug)]
pub(crate) enum NeighbourState {
    Host(NoticeCursor),
    Switch {
        /// From a spine, the leaves that it cannot reach. From a leaf, not zero if it holds this link out.
        unreachable: Piggyback,
        /// Whether its port has ever shown life, as it does before its software has started.
        powered: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Port {
    pub end: LinkEnd,
    pub watch: LinkMonitor,
    pub neighbour: NeighbourState,
    pub queue_drops: u32,
    /// When the link last left service or returned, in milliseconds since boot, wrapping.
    pub since_ms: u32,
}

impl Port {
    pub fn new(to_host: bool) -> Self {
        let switch = NeighbourState::Switch { unreachable: Piggyback::default(), powered: false };
        Self {
            end: LinkEnd::default(),
            watch: LinkMonitor::default(),
            neighbour: if to_host { NeighbourState::Host(NoticeCursor::default()) } else { switch },
            queue_drops: 0,
            since_ms: 0,
        }
    }

    /// Ends tick number `tick` and starts the next, by the `naive` detector if given. Returns whether the verdict changed.
    pub fn tick(
        &mut self,
        tick: u32,
        naive: Option<&mut Naive>,
        outward: Direction,
        is_prompt: bool,
        tuning: &DetectorTuning,
    ) -> bool {
        self.end.tick(tuning);
        let (finding, working) = self.watch.examine(tick, outward, is_prompt, tuning);
        let finding = finding.filter(|it| it.symptom != Symptom::Silent || !self.is_starting());
        if let Some(naive) = naive {
            return self.judge_naively(tick, naive, finding);
        }
        self.watch.judge(finding, working, tuning) || self.watch.revive(tuning)
    }

    /// Returns whether the hosts must be told anew of a loss that is too mild to fail the link.
    pub fn review_mild_loss(&mut self, outward: Direction) -> bool {
        let NeighbourState::Host(cursor) = &mut self.neighbour else { return false };
        let loss_ppm = self.watch.mild_loss(outward).map_or(0, |it| it.loss_ppm);
        cursor.revise_mild_loss(loss_ppm) && self.watch.damping().is_healthy()
    }

    /// Whether the link is in service, with a running switch or host at its other end.
    pub fn is_usable(&self) -> bool {
        self.watch.damping().is_healthy() && self.end.has_heard()
    }

    /// Switches may start seconds apart. Nothing is routed to one until it has been heard.
    fn is_starting(&self) -> bool {
        matches!(self.neighbour, NeighbourState::Switch { powered: true, .. })
            && !self.end.has_heard()
    }

    fn judge_naively(&mut self, tick: u32, naive: &mut Naive, finding: Option<Finding>) -> bool {
        let dead = finding.filter(|it| matches!(it.symptom, Symptom::Silent | Symptom::NoCarrier));
        let (lost_in, lost_out) = self.watch.lost();
        let dropped = self.queue_drops.wrapping_add(lost_in).wrapping_add(lost_out);
        if tick.is_multiple_of(Naive::WINDOW_TICKS) {
            let lossy = naive.end_window(self.end.sent(), dropped);
            return self.watch.overrule(dead.or(lossy));
        }
        dead.is_some() && self.watch.overrule(dead)
    }
}
