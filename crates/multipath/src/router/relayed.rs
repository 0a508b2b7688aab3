//! Keeps each message that only a far relay has acknowledged, until its addressee has sent a receipt.
//!
//! A relay's carrier acknowledges on arrival, but the message may then wait in the relay's own memory for an addressee
//! that is paused, and is lost if the relay ends. So its origin sends it again when a process ends. It counts as
//! delivered meanwhile, and the receipts go in batches, so they hold nothing up.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_wire::{Rank, Time};

use super::Router;
use crate::health::Health;
use crate::message::{HEADER_BYTES, MessageId, Routed};
use crate::{Carrier, Class, Control};

/// How long an addressee collects receipts for.
const BATCH_TIME: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Relayed {
    kept: BTreeMap<MessageId, (Routed, Class)>,
    /// The numbers of the messages that relays have passed to this rank, by origin and by whether they were crowded.
    owed: BTreeMap<(Rank, bool), Vec<u64>>,
    owed_since: Option<Time>,
}

impl Relayed {
    pub fn note_arrival(&mut self, now: Time, &Routed { id, is_crowded, .. }: &Routed) {
        self.owed.entry((id.from, is_crowded)).or_default().push(id.sequence);
        self.owed_since.get_or_insert(now);
    }

    pub fn cancel(&mut self, pick: impl Fn(Class, &Routed) -> bool) {
        self.kept.retain(|_, (message, class)| !pick(*class, message));
    }

    pub fn next_wake(&self) -> Time {
        self.owed_since.map_or(Time::NEVER, |since| since + BATCH_TIME)
    }
}

impl<C: Carrier> Router<C> {
    /// Takes an addressee's receipts. They may come before the relay's acknowledgements.
    pub fn handle_received(&mut self, to: Rank, sequences: Vec<u64>) {
        for sequence in sequences {
            let id = MessageId { from: self.rank, to, sequence };
            self.relayed.kept.remove(&id);
            self.settle(id);
        }
    }

    /// Stops waiting for a message that has reached `rank`, of its addressee's server. Says whether it had been waited for.
    pub(super) fn settle_at(&mut self, id: MessageId, rank: Rank) -> bool {
        let is_kept = rank != id.to && id.from == self.rank;
        let entry = self.outstanding.get(&id).filter(|it| is_kept && !it.is_delivered);
        if let Some(entry) =
            entry.filter(|it| it.class.stream().is_some() && !it.message.is_control)
        {
            self.relayed.kept.insert(id, (entry.message.clone(), entry.class));
        }
        self.settle(id)
    }

    /// Sends again what `rank`'s process may have held when it ended. One of this server may have held the receipts.
    pub(super) fn resend_relayed(&mut self, now: Time, rank: Rank, health: &Health) {
        let server_of = |rank| self.map.ranks().server_of(rank);
        let is_at_risk = |id: &MessageId, _: &mut _| {
            [self.rank, id.to].into_iter().any(|it| server_of(it) == server_of(rank))
        };
        for (id, (message, class)) in Vec::from_iter(self.relayed.kept.extract_if(.., is_at_risk)) {
            self.give_up(id);
            self.take_charge(now, message, class, health);
        }
    }

    pub(super) fn send_received(&mut self, now: Time, health: &Health) {
        if now >= self.relayed.next_wake() {
            self.relayed.owed_since = None;
            for ((origin, is_crowded), sequences) in std::mem::take(&mut self.relayed.owed) {
                let receipt = ([0; HEADER_BYTES], Control::Received(sequences).encode());
                self.send_as(now, origin, (Class::Control, is_crowded), receipt, health);
            }
        }
    }
}
