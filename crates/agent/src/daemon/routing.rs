//! Gives the ports' verdicts to the thread that takes uplinks out of routing, and takes its choice.

use std::mem::replace;

use super::Daemon;
use crate::uplinks::{Link, Uplinks};

impl Daemon {
    pub(super) fn review_routing(&mut self) {
        let Some(uplinks) = &mut self.uplinks else { return };
        uplinks.update(self.ports.iter().map(|it| Link {
            index: it.interface.index,
            has_carrier: it.interface.has_carrier,
            is_testing: it.interface.is_testing,
            loss_ppm: it.told.map(|(fault, _)| fault.loss_ppm),
            is_out_there: it.port.is_out_there(),
            warning: it.port.neighbour().and(it.handles.warning),
        }));
    }

    /// Tells each neighbour whom it concerns, without waiting for a tick.
    pub(super) fn follow_decision(&mut self) {
        let Some(decision) = self.uplinks.as_mut().and_then(Uplinks::poll_decision) else { return };
        let warns = replace(&mut self.machine.warning, decision.warning) != decision.warning;
        for watched in &mut self.ports {
            let is_out = decision.chosen.contains(&watched.interface.index);
            if replace(&mut watched.handles.is_out, is_out) != is_out || warns {
                let submitted = watched.submitted();
                let (port, mut device) = watched.split(&self.machine);
                port.query(&mut device, submitted);
            }
        }
    }
}
