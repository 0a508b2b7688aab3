//! Takes the packets that arrive: delivers each to its rank once, or forwards it if it is for another server.

use graywire_topology::NicId;
use graywire_wire::{Rank, Time};

use super::{FORWARDED, Router};
use crate::health::Health;
use crate::message::{CHECK_HEADER, MessageId, RelayOp, Routed};
use crate::usage::Way;
use crate::{Carrier, Class, Control, Packet};

impl<C: Carrier> Router<C> {
    pub(super) fn handle_packet(
        &mut self,
        now: Time,
        index: usize,
        packet: Packet,
        health: &Health,
    ) {
        let Some(RelayOp::Deliver(message)) = RelayOp::decode(packet, &self.map, [self.rank; 2])
        else {
            return;
        };
        let MessageId { from, to, .. } = message.id;
        if self.is_local(from) {
            return;
        }
        if self.is_local(to) {
            let by = self.map.nic_of(self.map.endpoints_of(self.rank)[index]);
            self.deliver(message, Some(by), health);
        } else if let Some(entry) = self.outstanding.get(&message.id) {
            if entry.is_delivered {
                self.send_receipt(
                    now,
                    (message.id, message.is_crowded),
                    entry.delivered_at,
                    health,
                );
            }
        } else if !health.exited().contains(&to) {
            self.counters.bytes_relayed += message.body.len() as u64;
            let class =
                if message.is_urgent { Class::Urgent(FORWARDED) } else { Class::Bulk(FORWARDED) };
            self.take_charge(now, message, class, health);
        }
    }

    /// Takes a message for this server, which came `by` one of this rank's NICs or from a local peer.
    pub(super) fn deliver(&mut self, message: Routed, by: Option<NicId>, health: &Health) {
        let MessageId { from, to, sequence } = message.id;
        if to != self.rank {
            self.ask(to, RelayOp::Deliver(message));
        } else if self.is_local(from) || self.duplicates.admit(from, sequence) {
            if !message.is_urgent && !self.is_local(from) {
                self.usage.iter_mut().for_each(|it| it.count(Way::Received, by, from, health));
            }
            self.received.push_back(message);
        } else {
            self.counters.messages_duplicate += 1;
        }
    }

    pub(super) fn send_receipt(
        &mut self,
        now: Time,
        (id, is_crowded): (MessageId, bool),
        at: Rank,
        health: &Health,
    ) {
        let receipt = Control::Receipt { to: id.to, sequence: id.sequence, at }.encode();
        self.send_as(
            now,
            id.from,
            (Class::Urgent(FORWARDED), is_crowded),
            (CHECK_HEADER, receipt),
            health,
        );
    }
}
