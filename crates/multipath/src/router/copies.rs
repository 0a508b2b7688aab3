//! Puts a message's copies on paths, takes them off again, and settles it by the first to arrive.

use graywire_wire::Time;
use smallvec::SmallVec;

use super::Router;
use crate::Carrier;
use crate::health::{Health, Path};
use crate::message::{MessageId, RelayOp};
use crate::usage::Way;

impl<C: Carrier> Router<C> {
    pub(super) fn add_copy(&mut self, now: Time, id: MessageId, path: Path) {
        let Some(entry) = self.outstanding.get_mut(&id) else { return };
        let message = entry.message.clone();
        if !entry.copies.is_empty() {
            self.counters.bytes_duplicated += message.body.len() as u64;
        }
        entry.copies.push((path, now));
        match self.map.rank_of(path.near) {
            rank if rank == self.rank => self.transmit(now, rank, message, path),
            relay => {
                self.note_sent(now, path, 0, false);
                self.ask(relay, RelayOp::Relay(message, path));
            }
        }
    }

    /// The same, unless it would be a second copy and the rank has as many retries on their way as it may. See
    /// [`Carrier::admit_copy`].
    pub(super) fn offer_copy(&mut self, now: Time, id: MessageId, path: Path, is_trial: bool) {
        let is_first = self.outstanding.get(&id).is_some_and(|it| it.copies.is_empty());
        if is_first || self.carriers.first_mut().is_none_or(|it| it.admit_copy(now, is_trial)) {
            self.add_copy(now, id, path);
        }
    }

    /// Learns that a copy has reached the far end of its path.
    pub(super) fn handle_arrival(&mut self, now: Time, id: MessageId, path: Path, health: &Health) {
        let Some(entry) = self.outstanding.get_mut(&id) else { return };
        let Some(index) = entry.copies.iter().position(|&(it, _)| it == path) else { return };
        let (_, sent) = entry.copies.remove(index);
        if index > 0 && !entry.is_delivered {
            self.carriers.first_mut().into_iter().for_each(C::handle_useful_copy);
        }
        if entry.class.is_small() {
            self.scheduler.handle_round_trip(path, now - sent);
        }
        if !entry.is_delivered && !entry.message.is_urgent {
            self.usage.iter_mut().for_each(|it| {
                it.count(Way::Sent, Some(self.map.nic_of(path.near)), id.to, health)
            });
        }
        if self.map.rank_of(path.near) != self.rank {
            self.scheduler.handle_delivered(now, path, None, health);
            self.scheduler.handle_gone(path, 0);
        }
        if !entry.is_delivered && !self.scheduler.paths.reaches(path, id.to) {
            entry.forwarded = Some((path, now));
            return;
        }
        let (at, is_crowded) = (self.map.rank_of(path.far), entry.message.is_crowded);
        if !entry.is_delivered {
            entry.delivered_at = at;
        }
        if !entry.is_delivered && !entry.is_check() {
            self.note_lateness(id);
        }
        self.note_answer(now, id, health);
        if self.settle_at(id, at) && id.from != self.rank {
            self.send_receipt(now, (id, is_crowded), at, health);
        }
    }

    /// Stops waiting for a message, and says whether it had been waited for until now.
    pub(super) fn settle(&mut self, id: MessageId) -> bool {
        let Some(entry) = self.outstanding.get_mut(&id) else { return false };
        let is_first = !std::mem::replace(&mut entry.is_delivered, true);
        if let Some(stream) = entry.class.stream().filter(|_| is_first)
            && let Some(bytes) = self.undelivered_bytes.get_mut(&stream)
        {
            *bytes -= entry.message.body.len();
            if *bytes == 0 {
                self.undelivered_bytes.remove(&stream);
            }
        }
        if entry.copies.is_empty() {
            self.outstanding.remove(&id);
        }
        is_first
    }

    pub(super) fn give_up(&mut self, id: MessageId) {
        self.settle(id);
        self.withdraw(id, |_| true);
    }

    /// Takes a message off the paths that `pick` selects.
    pub(super) fn withdraw(&mut self, id: MessageId, pick: impl Fn(Path) -> bool) {
        let Some(entry) = self.outstanding.get_mut(&id) else { return };
        let picked: SmallVec<[_; 2]> =
            entry.copies.iter().map(|it| it.0).filter(|&it| pick(it)).collect();
        entry.copies.retain(|(path, _)| !picked.contains(path));
        if entry.is_delivered && entry.copies.is_empty() {
            self.outstanding.remove(&id);
        }
        for path in picked {
            match self.map.rank_of(path.near) {
                rank if rank == self.rank => {
                    self.drop_transfers(|it| (it.client, it.id, it.path) == (rank, id, path));
                }
                relay => {
                    self.scheduler.handle_gone(path, 0);
                    self.ask(relay, RelayOp::Cancel(id, path));
                }
            }
        }
    }
}
