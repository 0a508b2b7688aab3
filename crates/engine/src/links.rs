//! Everything below the communicators: this rank's NIC, its mail, and its view of all links' health.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use graywire_plan::Layout;
use graywire_transport::{Heap, Queue};
use graywire_wire::{Rank, Time, Verdict};

use crate::checkup::Checkup;
use crate::effects::Effects;
use crate::entry::encode;
use crate::health::Health;
use crate::mail::{Letter, Mail, Note, Source};
use crate::nic::Nic;
use crate::{Config, Event, GroupId, Neighbours, gossip};

/// Where verdicts came from, which decides who has to be told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// This rank's detector, leaf or operator.
    Firsthand,
    Hearsay(Source),
}

pub(crate) struct Links {
    rank: Rank,
    layout: Arc<Layout>,
    pub nic: Nic,
    pub mail: Mail,
    pub health: Health,
    pub checkup: Checkup,
    /// Whether the excluded links have changed since the planners were told.
    pub changed: bool,
    /// Verdicts are read together, or a rank that wakes from a pause would obey each that is long withdrawn.
    unread: BTreeMap<Source, Vec<Verdict>>,
}

impl Links {
    pub fn new(
        config: &Config,
        heap: Arc<dyn Heap>,
        neighbours: Arc<dyn Neighbours>,
        now: Time,
    ) -> Self {
        Self {
            rank: config.rank,
            layout: Arc::clone(&config.layout),
            nic: Nic::new(config, heap, now),
            mail: Mail::new(config, neighbours),
            health: Health::new(Arc::clone(&config.layout)),
            checkup: Checkup::new(config),
            changed: false,
            unread: BTreeMap::new(),
        }
    }

    /// Acts on all that has arrived, up to the next letter for a communicator.
    pub fn receive(&mut self, effects: &mut Effects) -> Option<Letter> {
        loop {
            let Some((letter, source)) = self.mail.poll_received() else {
                for (source, verdicts) in std::mem::take(&mut self.unread) {
                    self.learn(verdicts, Origin::Hearsay(source), effects);
                }
                return None;
            };
            match letter.note {
                Note::Verdicts => {
                    let verdicts: Vec<Verdict> =
                        postcard::from_bytes(&letter.body).unwrap_or_default();
                    self.unread.entry(source).or_default().extend(verdicts);
                }
                Note::Ping(deadline) => self.checkup.handle_ping(letter.from, deadline, effects),
                Note::Pong(dark) => self.checkup.handle_pong(effects.now, letter.from, dark),
                _ => return Some(letter),
            }
        }
    }

    /// Acts on what the NIC has delivered, received and judged.
    pub fn service(&mut self, effects: &mut Effects) {
        let now = effects.now;
        self.mail.service(now, &mut self.nic.transport);
        let stopped = self.mail.watchdog.take_overdue(now);
        self.health.shun(now, &stopped);
        if !stopped.is_empty() {
            self.mail.reroute(now, &mut self.nic.transport, &self.health);
        }
        let overdue = self.health.take_overdue(now);
        if !overdue.is_empty() {
            self.review(overdue, effects);
        }
        if let Some(scout) = &mut self.nic.scout {
            self.mail.pass_hails(effects.now, scout);
        }
        let verdicts = self.nic.take_verdicts(effects.now);
        self.learn(verdicts, Origin::Firsthand, effects);
        let hearsay = std::mem::take(&mut self.nic.hearsay);
        self.learn(hearsay, Origin::Hearsay(Source::Remote), effects);
    }

    pub fn next_wake(&self) -> Time {
        let wake = self.nic.next_wake().min(self.mail.watchdog.next_wake());
        wake.min(self.checkup.next_wake()).min(self.health.next_wake())
    }

    pub fn has_work(&self) -> bool {
        self.changed || self.mail.has_work()
    }

    pub fn post(&mut self, effects: &mut Effects) {
        while let Some(letter) = effects.letters.take_next() {
            if !self.health.exited().contains(&letter.to) {
                self.mail.send(effects.now, letter, &mut self.nic.transport, &self.health);
            }
        }
    }

    /// The reflex: leaves the links that the verdicts condemn, and passes the news on.
    pub fn learn(&mut self, mut verdicts: Vec<Verdict>, origin: Origin, effects: &mut Effects) {
        verdicts.retain(|&verdict| self.health.learn(effects.now, verdict));
        if verdicts.is_empty() {
            return;
        }
        for &verdict in &verdicts {
            effects.report(Event::Verdict { verdict, firsthand: origin == Origin::Firsthand });
        }
        self.review(verdicts.iter().map(|verdict| verdict.link), effects);
        // A local peer that passes news on has already told all but this rank's shortcuts.
        let audience = match origin {
            Origin::Hearsay(Source::Local) => gossip::shortcuts,
            _ => gossip::audience,
        };
        let ranks = audience(&self.layout, &self.health, self.rank);
        self.tell(ranks, &verdicts, effects);
    }

    pub fn handle_exit(&mut self, rank: Rank, effects: &mut Effects) {
        self.post(effects);
        self.health.set_exited(rank, true);
        self.checkup.forget(effects.now, rank);
        self.mail.forget(effects.now, rank, &mut self.nic.transport, &self.health);
        self.review([rank], effects);
    }

    pub fn handle_replacement(&mut self, rank: Rank, effects: &mut Effects) {
        self.handle_exit(rank, effects);
        self.health.set_exited(rank, false);
        self.review([rank], effects);
        let verdicts: Vec<_> = self.health.verdicts().map(|(verdict, _)| verdict).collect();
        if !verdicts.is_empty()
            && gossip::audience(&self.layout, &self.health, self.rank).contains(&rank)
        {
            self.tell([rank], &verdicts, effects);
        }
    }

    fn review(&mut self, links: impl IntoIterator<Item = Rank>, effects: &mut Effects) {
        let mut servers = BTreeSet::new();
        for link in links {
            let is_doubtful =
                self.health.loss_ppm(link).is_some() || self.health.exited().contains(&link);
            self.nic.set_excluded(link, is_doubtful);
            servers.insert(self.layout.server_of(link));
        }
        for server in servers {
            self.health.review(effects.now, server, |event| effects.report(event));
        }
        self.mail.reroute(effects.now, &mut self.nic.transport, &self.health);
        self.changed = true;
    }

    fn tell(
        &self,
        ranks: impl IntoIterator<Item = Rank>,
        verdicts: &[Verdict],
        effects: &mut Effects,
    ) {
        let (from, body) = (self.rank, bytes::Bytes::from(encode(&verdicts)));
        let (group, note) = (GroupId::WORLD, Note::Verdicts);
        let letter = |to| Letter { from, to, group, epoch: 0, note, body: body.clone() };
        effects.letters.extend(ranks.into_iter().map(letter));
    }
}
