//! Takes a carrier's acknowledgements round by other NICs, when the way straight back is cut.
//!
//! So two servers can talk while each direction has some path, even if no pair of NICs works both ways. Nothing says which
//! way back works, so a copy goes by several. Each is sent once, since the next acknowledgement says all that it did.

use bytes::Bytes;
use graywire_topology::EndpointId;
use graywire_wire::Time;

use super::Router;
use crate::Carrier;
use crate::health::{Health, Path};
use crate::message::RelayOp;
use crate::paths::in_turn;

impl<C: Carrier> Router<C> {
    /// Takes a copy that is for endpoint `to`, from the carrier of this `index`, which has made it or received it.
    pub(super) fn route_ack(
        &mut self,
        now: Time,
        index: usize,
        (to, copy): (EndpointId, Bytes),
        health: &Health,
    ) {
        if to >= self.map.endpoints() {
            return;
        }
        let (own, peer) = (self.map.endpoints_of(self.rank)[index], self.map.rank_of(to));
        if self.is_local(peer) {
            return self.pass_ack(now, Path { near: to, far: to }, copy);
        }
        let mut paths = self.scheduler.paths.direct(peer);
        paths.retain(|&it| it != Path { near: own, far: to } && health.is_attended(it));
        self.acks_routed = self.acks_routed.wrapping_add(1);
        for path in in_turn(paths, self.acks_routed.into()) {
            self.pass_ack(now, path, copy.clone());
        }
    }

    /// Gives a copy to the carrier at the near end of `path`, whichever rank of this server has it.
    pub(super) fn pass_ack(&mut self, now: Time, path: Path, copy: Bytes) {
        match self.carrier_of(path.near) {
            Some(index) => self.carriers[index].pass_ack(now, path.far, copy),
            None => self.ask(self.map.rank_of(path.near), RelayOp::Ack(copy, path)),
        }
    }
}
