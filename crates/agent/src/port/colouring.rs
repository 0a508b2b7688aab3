//! When a port colours the frames that it sends, and takes the colours off those that it receives.

use super::{Colouring, Device, Port, Round, Sent};
use crate::Response;

impl Port {
    /// Stops until the next response, since nobody may be there to take the colours off.
    pub fn stop_colouring(&mut self, device: &mut impl Device) {
        if self.colour.take().is_some() {
            self.apply_colouring(device, None);
        }
    }

    /// Changes to the other colour once that has been read at rest, so a deep queue only slows the changes.
    pub(super) fn recolour(
        &mut self,
        device: &mut impl Device,
        to: &Response,
        sent: &Sent,
        round: &Round,
    ) {
        self.clashes.handle_count(sent.clashes);
        // Only an end that can colour sees a clash, so no other may have its neighbour erase those DSCPs.
        self.would_colour = sent.colours.is_some() && !self.clashes.is_waiting();
        self.colour = (self.would_colour && to.unmarks).then(|| match self.colour {
            Some(colour) if !round.at_rest[usize::from(!colour)] => colour,
            Some(colour) => !colour,
            None => false,
        });
        self.apply_colouring(device, to.only_to);
    }

    pub(super) fn unmarks(&self) -> bool {
        self.neighbour.is_some_and(|it| it.unmark_ticks > 0)
    }

    pub(super) fn apply_colouring(&self, device: &mut impl Device, only_to: Option<[u8; 6]>) {
        device.set_colouring(Colouring {
            mark: self.colour.map(u8::from),
            only_to,
            unmark: self.unmarks(),
        });
    }
}
