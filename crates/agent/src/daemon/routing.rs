//! Gives the ports' verdicts to the thread that keeps traffic off faulty uplinks, and takes its choice.

use super::Daemon;
use crate::uplinks::{Link, Uplinks, Warnings};

/// So many pages of new warnings go by all ports together, at once and then in each tick. The socket
/// for messages must hold their responses.
const URGENT_QUERIES: usize = 256;
/// The fewest and the most of those that go by one port.
const URGENT_PAGES: (usize, usize) = (4, 32);

impl Daemon {
    pub(super) fn review_routing(&mut self) {
        let Some(uplinks) = &mut self.uplinks else { return };
        for watched in self.ports.iter_mut().filter(|it| it.port.neighbour().is_none()) {
            watched.handles.warnings = Warnings::default();
        }
        uplinks.update(self.ports.iter().map(|it| Link {
            index: it.interface.index,
            is_testing: it.interface.is_testing,
            loss_ppm: it.present_loss_ppm(),
            neighbour: it.port.neighbour().map(|it| it.agent),
            warnings: it.handles.warnings.clone(),
            is_mute: it.trial.has_far_agent && it.port.neighbour().is_none(),
        }));
    }

    /// Tells the neighbours, without waiting for a tick.
    pub(super) fn follow_decision(&mut self) {
        let Some(decision) = self.uplinks.as_mut().and_then(Uplinks::poll_decision) else { return };
        self.machine.warnings = decision.warnings;
        for watched in &mut self.ports {
            watched.handles.is_avoided = decision.avoided.contains(&watched.interface.index);
        }
        self.send_new_warnings();
    }

    /// If one of these is lost, the usual queries make it good in their turn.
    pub(super) fn send_new_warnings(&mut self) {
        if self.warned == self.machine.warnings {
            // Copies compare at once.
            return self.warned.clone_from(&self.machine.warnings);
        }
        let share = URGENT_QUERIES / self.ports.len().max(1);
        for _ in 0..share.clamp(URGENT_PAGES.0, URGENT_PAGES.1) {
            let Some(first) = self.machine.warnings.news_for(&mut self.warned) else { return };
            for watched in self.ports.iter_mut().filter(|it| it.port.neighbour().is_some()) {
                let usual = std::mem::replace(&mut watched.handles.next_page, first);
                let submitted = watched.submitted();
                let (port, mut device) = watched.split(&self.machine);
                port.query(&mut device, submitted);
                watched.handles.next_page = usual;
            }
        }
    }
}
