//! Sends verdicts to each peer no faster than that peer takes them.
//!
//! Congestion can bring verdicts on many links at once, and every rank passes on every one. So only a
//! few messages may be on their way to a peer. Later news waits, and then goes in one message that has
//! the latest verdict on each link.

use std::collections::BTreeMap;

use graywire_topology::NicId;
use graywire_wire::{Rank, Time, VerdictSource};
use smallvec::SmallVec;

use crate::health::{Health, HealthUpdate};
use crate::message::MessageId;
use crate::router::Router;
use crate::{Carrier, Control};

/// How many messages may be on their way to one peer.
const WINDOW: usize = 4;

#[derive(Default)]
pub(crate) struct News {
    sent: BTreeMap<Rank, SmallVec<[MessageId; WINDOW]>>,
    waiting: BTreeMap<Rank, BTreeMap<(NicId, VerdictSource), HealthUpdate>>,
}

impl News {
    /// Sends `updates` now if there is room, or if they are a complete list, for which a newcomer waits.
    pub fn send(
        &mut self,
        now: Time,
        to: Rank,
        (updates, is_complete): (&[HealthUpdate], bool),
        router: &mut Router<impl Carrier>,
        health: &Health,
    ) {
        if self.has_room(to, router) || is_complete {
            let body = Control::Verdicts(updates.to_vec(), is_complete).encode();
            let sent = self.sent.entry(to).or_default();
            sent.retain(|id| router.is_undelivered(*id));
            sent.extend(router.send_control(now, to, body, health));
        } else {
            let keyed = updates.iter().map(|&it| ((it.verdict.link, it.verdict.judge), it));
            self.waiting.entry(to).or_default().extend(keyed);
        }
    }

    /// Sends what has waited, wherever there is room now.
    pub fn flush(&mut self, now: Time, router: &mut Router<impl Carrier>, health: &Health) {
        let ready = self.waiting.keys().copied().filter(|&to| self.has_room(to, router));
        for to in Vec::from_iter(ready) {
            let waiting = self.waiting.remove(&to).unwrap_or_default().into_values();
            let updates = Vec::from_iter(waiting.map(|it| health.update(now, it)));
            self.send(now, to, (&updates, false), router, health);
        }
    }

    fn has_room(&self, to: Rank, router: &Router<impl Carrier>) -> bool {
        let sent = self.sent.get(&to).into_iter().flatten();
        sent.filter(|&&id| router.is_undelivered(id)).count() < WINDOW
    }
}
