//! Gives packets to this rank's carriers, for itself or as a relay, and keeps count of them until they are gone.

use graywire_wire::{Rank, Time};

use super::{Router, Transfer};
use crate::Carrier;
use crate::health::{Health, Path};
use crate::message::{RelayOp, Routed};

impl<C: Carrier> Router<C> {
    pub(super) fn transmit(&mut self, now: Time, client: Rank, message: Routed, path: Path) {
        let Some(index) = self.carrier_of(path.near) else { return };
        let Routed { id, is_urgent, .. } = message;
        let (bytes, queued_at) = (message.body.len(), (!is_urgent).then_some(now));
        self.note_sent(now, path, bytes, client != self.rank);
        self.next_token += 1;
        self.transfers.insert(self.next_token, Transfer { client, id, path, bytes, queued_at });
        let crowd = self.crowd_of(&message);
        let (is_check, carrier) = (message.is_check(), &mut self.carriers[index]);
        let packet = RelayOp::Deliver(message).encode(&self.map);
        match is_check {
            _ if crowd > 0 => {
                carrier.send_among(now, path.far, self.next_token, packet, is_check, crowd)
            }
            true => carrier.send_check(now, path.far, self.next_token, packet),
            false => carrier.send(now, path.far, self.next_token, packet, is_urgent),
        }
    }

    pub(super) fn note_sent(&mut self, now: Time, path: Path, bytes: usize, is_relayed: bool) {
        self.scheduler.handle_sent(now, path, bytes);
        // Two servers of one NIC each have no other path to try.
        if self.map.nics().size() > 2 {
            self.review_at = self.review_at.min(now + self.review_interval(now, || is_relayed));
        }
    }

    pub(super) fn handle_delivered(
        &mut self,
        now: Time,
        index: usize,
        token: u64,
        health: &Health,
    ) {
        let Some(Transfer { client, id, path, bytes, queued_at }) = self.transfers.remove(&token)
        else {
            return;
        };
        let sample = queued_at.map(|at| (now - at, self.carriers[index].repeats(path.far)));
        if let Some(at) = queued_at {
            self.scheduler.count_delivery(now, path, bytes, now - at);
        }
        self.scheduler.handle_delivered(now, path, sample, health);
        self.scheduler.handle_gone(path, bytes);
        match client == self.rank {
            true => self.handle_arrival(now, id, path, health),
            false => self.ask(client, RelayOp::Relayed(id, path)),
        }
    }

    pub(super) fn drop_transfers(&mut self, pick: impl Fn(&Transfer) -> bool) {
        for (_, transfer) in self.transfers.extract_if(|_, transfer| pick(transfer)) {
            self.scheduler.handle_gone(transfer.path, transfer.bytes);
            self.has_cancelled = true;
        }
    }

    /// A carrier may have to restart a stream for a cancellation, so it is told of them together.
    pub(super) fn flush_cancellations(&mut self) {
        if std::mem::take(&mut self.has_cancelled) {
            let mut is_cancelled = |token| !self.transfers.contains_key(&token);
            self.carriers.iter_mut().for_each(|carrier| carrier.cancel(&mut is_cancelled));
        }
    }

    pub(super) fn backlog_bytes(&self) -> usize {
        self.carriers.iter().map(C::backlog_bytes).sum::<usize>()
            / self.map.homes_of(self.rank).len()
    }
}
