//! Gives the ports' verdicts to the thread that keeps traffic off faulty uplinks, and takes its choice.

use std::mem::replace;

use super::Daemon;
use crate::uplinks::{Link, Uplinks, Warnings};

/// So many pages of new warnings go at once. The rest go with the usual queries.
const URGENT_PAGES: usize = 4;

impl Daemon {
    pub(super) fn review_routing(&mut self) {
        let Some(uplinks) = &mut self.uplinks else { return };
        for watched in self.ports.iter_mut().filter(|it| it.port.neighbour().is_none()) {
            watched.handles.warnings = Warnings::default();
        }
        uplinks.update(self.ports.iter().map(|it| Link {
            index: it.interface.index,
            is_testing: it.interface.is_testing,
            loss_ppm: it.told.map(|(fault, _)| fault.loss_ppm),
            neighbour: it.port.neighbour().map(|it| it.agent),
            warnings: it.handles.warnings.clone(),
        }));
    }

    /// Tells the neighbours, without waiting for a tick.
    pub(super) fn follow_decision(&mut self) {
        let Some(decision) = self.uplinks.as_mut().and_then(Uplinks::poll_decision) else { return };
        let is_news =
            replace(&mut self.machine.warnings, decision.warnings) != self.machine.warnings;
        let pages = if is_news { self.machine.warnings.pages().min(URGENT_PAGES) } else { 0 };
        for watched in &mut self.ports {
            watched.handles.is_avoided = decision.avoided.contains(&watched.interface.index);
            let submitted = watched.submitted();
            let (port, mut device) = watched.split(&self.machine);
            (0..pages).for_each(|_| port.query(&mut device, submitted));
        }
    }
}
