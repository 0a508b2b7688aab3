//! Gives the ports' verdicts to the thread that takes uplinks out of routing, and takes its choice.

use super::Daemon;
use crate::uplinks::Link;

impl Daemon {
    pub(super) fn review_routing(&mut self) {
        let Some(uplinks) = &mut self.uplinks else { return };
        uplinks.update(self.ports.iter().map(|it| Link {
            index: it.interface.index,
            has_carrier: it.interface.has_carrier,
            is_testing: it.interface.is_testing,
            loss_ppm: it.told.map(|(fault, _)| fault.loss_ppm),
            is_out_there: it.port.is_out_there(),
        }));
        if let Some(chosen) = uplinks.chosen.try_iter().last() {
            for watched in &mut self.ports {
                watched.handles.is_out = chosen.contains(&watched.interface.index);
            }
        }
    }
}
