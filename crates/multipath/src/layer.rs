//! The layer's entry points, and how it acts on a verdict.
//!
//! Every verdict passes through `Multipath::hear`, which records it in `health`, has the `router` move messages
//! off the link, and passes it on by `gossip`. Like IP fast reroute (RFC 5714), that waits for no agreement.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use graywire_topology::{NicId, NicMap};
use graywire_wire::{LinkFault, Rank, Symptom, Time, Verdict, VerdictSource};

use crate::gossip::{self, Senders};
use crate::health::HealthUpdate;
use crate::health::{Health, TOLD_FRESH_FOR};
use crate::message::{HEADER_BYTES, Incarnation, RelayOp, Routed};
use crate::news::News;
use crate::router::Router;
use crate::usage::Usage;
use crate::{
    Board, Carrier, Class, Control, HealthEvent, LinkEvent, MultipathConfig, NicLoad, Packet,
    PeerMessage, RouterCounters, SIGNAL_BYTES,
};

/// Where verdicts came from, which decides who has to be told.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HeardFrom {
    /// This rank's monitor, leaf or operator.
    Firsthand,
    LocalPeer,
    RemotePeer,
}

/// One rank's way to all the others.
///
/// A driver gives the carriers their input, calls [`service`](Self::service), takes every received message and
/// local packet, and then lets the carriers send. Local packets must leave before the carriers' acknowledgements do.
pub struct Multipath<C> {
    rank: Rank,
    map: Arc<NicMap>,
    router: Router<C>,
    health: Health,
    news: News,
    senders: Senders,
    events: VecDeque<LinkEvent>,
    /// Whether the links in service may have changed since the layer above last asked.
    has_changed: bool,
    health_revision: u64,
    /// Whether its health is a copy of another layer's, so that it judges nothing and tells nobody.
    is_follower: bool,
    /// Local and remote peers' verdicts are each read together, or a rank that wakes from a pause would obey
    /// every one that is long withdrawn.
    unread: [Vec<HealthUpdate>; 2],
    /// When each update that this rank has sent will no longer be fresh, if it is still on its way.
    outdated_at: VecDeque<Time>,
    /// For each own link that was left as impaired, how many of the server's were unsound then.
    left_among: BTreeMap<NicId, usize>,
}

impl<C: Carrier> Multipath<C> {
    /// Takes a carrier for each of the rank's endpoints, in their order.
    pub fn new(config: &MultipathConfig, carriers: Vec<C>, board: Arc<dyn Board>) -> Self {
        debug_assert_eq!(carriers.len(), config.map.endpoints_of(config.rank).len());
        Self {
            rank: config.rank,
            map: Arc::clone(&config.map),
            router: Router::new(config, carriers, board),
            health: Health::new(Arc::clone(&config.map), config.incarnation > 0)
                .with_go_back_n(config.goes_back),
            news: News::default(),
            senders: Senders::default(),
            events: VecDeque::new(),
            has_changed: false,
            health_revision: 0,
            is_follower: false,
            unread: Default::default(),
            outdated_at: VecDeque::new(),
            left_among: BTreeMap::new(),
        }
    }

    /// The same for a second thread of the rank, which is to [`follow`](Self::follow) the first's health.
    pub fn following(self) -> Self {
        Self { is_follower: true, ..self }
    }

    /// Takes another layer's [`health`](Self::health), and moves messages off the links that it has left.
    pub fn follow(&mut self, now: Time, health: Health) {
        let earlier = std::mem::replace(&mut self.health, health);
        let judged = earlier.verdicts().chain(self.health.verdicts()).map(|(it, _)| it.link);
        Vec::from_iter(judged).into_iter().for_each(|link| self.note_suspicion(link));
        self.router.reroute(now, &self.health);
    }

    /// A number that changes whenever the health does in a way that bears on routes.
    pub fn health_revision(&self) -> u64 {
        self.health_revision
    }

    /// The carriers.
    pub fn carriers(&self) -> &[C] {
        &self.router.carriers
    }

    /// The carriers, for their input and output.
    pub fn carriers_mut(&mut self) -> &mut [C] {
        &mut self.router.carriers
    }

    /// What this rank knows of every link.
    pub fn health(&self) -> &Health {
        &self.health
    }

    /// Sends a message until it is delivered or cancelled, or its peer exits.
    pub fn send(&mut self, now: Time, class: Class, message: PeerMessage) {
        self.router.send(now, message.peer, class, (message.header, message.body), &self.health);
    }

    /// As [`send`](Self::send), and a copy goes by a path that is not in use. A rank that keeps to one
    /// NIC has no other way to know that its standbys work, or what to expect of that NIC.
    pub fn send_with_copy(&mut self, now: Time, class: Class, message: PeerMessage) {
        let contents = (message.header, message.body);
        self.router.send_with_copy(now, message.peer, class, contents, &self.health);
    }

    /// Gives up the messages of `stream` whose headers `pick` selects. They may still arrive.
    pub fn cancel(&mut self, stream: u64, pick: impl Fn(&[u8; HEADER_BYTES]) -> bool) {
        self.router
            .cancel(|class, message| class.stream() == Some(stream) && pick(&message.header));
    }

    /// Takes a packet from a rank of this server. They must come in the order sent.
    pub fn handle_local(&mut self, now: Time, from: Rank, packet: Packet) {
        match RelayOp::decode(packet, &self.map, [from, self.rank]) {
            Some(RelayOp::Signal(nic, signal)) => self.pass_signal(now, nic, signal, false),
            Some(op) => self.router.handle_op(now, from, op, &self.health),
            None => {}
        }
    }

    /// Takes a verdict from outside the process, such as an operator's, and tells the job.
    pub fn handle_verdict(&mut self, now: Time, verdict: Verdict) {
        self.hear(now, [HealthUpdate { verdict, is_fresh: true }], HeardFrom::Firsthand);
    }

    /// Learns that a rank's process has ended.
    pub fn handle_exit(&mut self, now: Time, rank: Rank) {
        let audience = self.audience();
        self.forget(now, rank);
        self.tell_stand_ins(now, &audience);
    }

    /// Learns which ranks the job goes on without. They may be running or not.
    pub fn set_left_out(&mut self, now: Time, ranks: impl IntoIterator<Item = Rank>) {
        let audience = self.audience();
        let changed = self.health.set_left_out(ranks.into_iter().collect());
        if !changed.is_empty() {
            self.review(now, Vec::from_iter(changed.into_iter().flat_map(|it| self.nics_of(it))));
            self.tell_stand_ins(now, &audience);
        }
    }

    /// Learns that a new process holds `rank`, which may be this one.
    pub fn handle_replacement(&mut self, now: Time, rank: Rank, incarnation: u32) {
        if rank == self.rank {
            return self.health.note_announcement(now, TOLD_FRESH_FOR);
        }
        self.forget(now, rank);
        self.router.duplicates.forget_long_before(rank, incarnation);
        self.health.set_exited(rank, false);
        self.review(now, self.nics_of(rank));
        if !self.is_follower && self.audience().contains(&rank) {
            self.tell_all(now, vec![rank]);
        }
    }

    /// Acts on what the carriers have delivered, received and judged, and runs the timers.
    pub fn service(&mut self, now: Time) {
        self.router.service(now, &self.health);
        self.poll_monitors(now);
        if !self.router.usage.is_empty() {
            self.weigh_own_links(now);
        }
    }

    /// The part of [`service`](Self::service) that acts on what the carriers have judged.
    pub fn poll_monitors(&mut self, now: Time) {
        let (mut firsthand, mut overheard) = (Vec::new(), Vec::new());
        let mut index = 0;
        while let Some(carrier) = self.router.carriers.get_mut(index) {
            match carrier.poll_health(now) {
                Some(HealthEvent::Verdict(verdict)) => {
                    firsthand.push(HealthUpdate { verdict, is_fresh: true })
                }
                Some(HealthEvent::Overheard(verdict)) => {
                    overheard.push(HealthUpdate { verdict, is_fresh: true })
                }
                Some(HealthEvent::Resumed) => self.health.note_resumption(now),
                Some(HealthEvent::Signal(to, signal)) => {
                    self.pass_signal(now, to, signal, true);
                    // A monitor that has had its turn may now have an answer.
                    index = self.router.carrier_of(to).map_or(index, |it| it.min(index));
                }
                None => index += 1,
            }
        }
        if !firsthand.is_empty() || !overheard.is_empty() {
            self.hear(now, firsthand, HeardFrom::Firsthand);
            self.hear(now, overheard, HeardFrom::RemotePeer);
        }
    }

    /// The next message for the layer above. It must be called until there is none.
    pub fn poll_received(&mut self, now: Time) -> Option<PeerMessage> {
        self.poll_received_from(now).map(|(message, _)| message)
    }

    /// The same, with the incarnation of the process that sent it, by whichever relays it has come.
    pub fn poll_received_from(&mut self, now: Time) -> Option<(PeerMessage, Incarnation)> {
        while let Some(Routed { id, is_control, is_urgent, header, body, .. }) =
            self.router.received.pop_front()
        {
            if !is_control {
                if !is_urgent && !self.router.is_local(id.from) {
                    self.senders.note(id.from);
                }
                return Some((PeerMessage { peer: id.from, header, body }, id.incarnation()));
            }
            match Control::decode(&body) {
                Some(Control::Verdicts(updates, is_complete)) => {
                    if is_complete {
                        self.health.note_announcement(now, Duration::ZERO);
                    }
                    self.unread[usize::from(!self.router.is_local(id.from))].extend(updates);
                }
                Some(Control::Receipt { to, sequence, at }) => {
                    self.router.handle_receipt(now, to, sequence, at, &self.health)
                }
                Some(Control::Received(sequences)) => {
                    self.router.handle_received(id.from, sequences)
                }
                None => {}
            }
        }
        if !self.is_follower {
            self.read_verdicts(now);
        }
        None
    }

    /// The next packet for a rank of this server. Its body may lie outside this rank's heap.
    pub fn poll_local(&mut self) -> Option<(Rank, Packet)> {
        self.router.local.pop_front()
    }

    /// The next change in what this rank knows of the links.
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        self.events.pop_front()
    }

    /// Whether the links in service may have changed since this was last called.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Whether there is something for the layer above, or for a local peer, that it has not taken.
    pub fn has_output(&self) -> bool {
        self.has_changed || !self.router.received.is_empty() || !self.router.local.is_empty()
    }

    /// When to call [`service`](Self::service) again, if no input comes.
    pub fn next_wake(&self) -> Time {
        if self.is_follower {
            return self.router.next_wake();
        }
        let wake = self.router.next_wake().min(self.health.next_wake());
        self.outdated_at.front().map_or(wake, |&at| wake.min(at))
    }

    /// How many bytes of `stream` have not been delivered.
    pub fn undelivered_bytes(&self, stream: u64) -> usize {
        self.router.undelivered_bytes(stream)
    }

    /// Whom the oldest undelivered message of any stream is for, and since when. It looks at every message in flight.
    pub fn oldest_unacknowledged(&self) -> Option<(Rank, Time)> {
        self.router.oldest_unacknowledged()
    }

    /// The receiver of each message that was sent `before`, and has not been delivered.
    pub fn debtors(&self, before: Time) -> impl Iterator<Item = Rank> {
        self.router.unacknowledged().filter(move |it| it.0 < before).map(|it| it.1)
    }

    /// The streams that have a small message of this rank's undelivered.
    pub fn owing_streams(&self) -> impl Iterator<Item = u64> + use<C> {
        self.router.owing_streams().into_iter()
    }

    /// The longest that any of this rank's NICs has lately waited for its answers.
    pub fn round_trip(&self, now: Time) -> std::time::Duration {
        self.router.round_trip(now)
    }

    /// Whether more than `bytes` of any stream have not been delivered.
    pub fn exceeds(&self, bytes: usize) -> bool {
        self.router.exceeds(bytes)
    }

    /// Whether no stream, of this rank's or another's, depends on this process any more.
    pub fn is_drained(&self) -> bool {
        self.router.is_drained()
    }

    /// How this rank's traffic is spread over its NICs.
    pub fn loads(&self, now: Time) -> Vec<NicLoad> {
        let own = self.map.endpoints_of(self.rank).iter();
        own.map(|&endpoint| self.router.scheduler.load_of(now, endpoint)).collect()
    }

    /// Begins no search until a message's paths have been silent for this long. It is for a process that
    /// has many of these layers, whose searches would add up.
    pub fn set_patience(&mut self, patience: Duration) {
        self.router.patience = patience;
    }

    /// Running totals.
    pub fn counters(&self) -> RouterCounters {
        self.router.counters
    }

    fn forget(&mut self, now: Time, rank: Rank) {
        self.health.set_exited(rank, true);
        self.router.forget(now, rank, &self.health);
        self.review(now, self.nics_of(rank));
    }

    fn audience(&self) -> Vec<Rank> {
        gossip::audience(self.map.ranks(), &self.health, self.rank)
    }

    /// Tells those who were not in the `earlier` audience. Their news may have been lost with the
    /// ranks that they stand in for.
    fn tell_stand_ins(&mut self, now: Time, earlier: &[Rank]) {
        let mut ranks = self.audience();
        ranks.retain(|it| !earlier.contains(it));
        if !self.is_follower && !ranks.is_empty() && self.health.verdicts().next().is_some() {
            self.tell_all(now, ranks);
        }
    }

    fn nics_of(&self, rank: Rank) -> Vec<NicId> {
        self.map.endpoints_of(rank).iter().map(|&it| self.map.nic_of(it)).collect()
    }

    fn pass_signal(&mut self, now: Time, nic: NicId, signal: [u8; SIGNAL_BYTES], is_own: bool) {
        match self.router.carrier_of(nic) {
            Some(index) => self.router.carriers[index].handle_signal(now, signal),
            None if is_own => self.router.ask(self.map.rank_of(nic), RelayOp::Signal(nic, signal)),
            None => {}
        }
    }

    /// A debounce ends only after reading, as the withdrawal may have come while this rank slept.
    fn read_verdicts(&mut self, now: Time) {
        if self.unread.iter().any(|updates| !updates.is_empty()) {
            let [local, remote] = std::mem::take(&mut self.unread);
            self.hear(now, local, HeardFrom::LocalPeer);
            self.hear(now, remote, HeardFrom::RemotePeer);
        }
        let overdue = self.health.overdue(now);
        if !overdue.is_empty() {
            self.review(now, overdue);
        }
        if self.health.finish_catching_up(now) {
            // A rank that restarted after this one may have had no complete list from anyone.
            self.tell_all(now, self.audience());
            self.router.reroute(now, &self.health);
            self.health_revision += 1;
        }
        if let due @ 1.. = self.outdated_at.partition_point(|&at| at <= now) {
            self.outdated_at.drain(..due);
            self.update_gossip(now);
        }
        self.news.flush(now, &mut self.router, &self.health);
    }

    /// Fast reroute: leaves the links that the verdicts find faulty, and passes the news on.
    fn hear(
        &mut self,
        now: Time,
        updates: impl IntoIterator<Item = HealthUpdate>,
        from: HeardFrom,
    ) {
        let mut news = Vec::new();
        for update @ HealthUpdate { verdict, .. } in updates {
            let is_known = self.health.knows(&verdict);
            let Some(update) = self.health.learn(now, update) else { continue };
            news.push(update);
            if !is_known {
                self.events.push_back(LinkEvent::Verdict(verdict, from == HeardFrom::Firsthand));
            }
        }
        if news.is_empty() {
            return;
        }
        self.review(now, news.iter().map(|update| update.verdict.link));
        let health = &self.health;
        for update in news.iter().filter(|it| gossip::broadcasts(&self.map, health, self.rank, it))
        {
            self.router.carriers.iter_mut().for_each(|it| it.broadcast(update.verdict));
        }
        // A local peer that passes news on has already told all but this rank's shortcuts.
        let has_withdrawal = news.iter().any(|update| !update.verdict.is_failure());
        let audience = match from {
            HeardFrom::LocalPeer if !has_withdrawal => gossip::shortcuts,
            _ => gossip::audience,
        };
        let mut ranks = match from {
            HeardFrom::RemotePeer => Vec::new(),
            _ => self.senders.first_told((&self.map, self.rank), &self.health, &news),
        };
        let mut others = audience(self.map.ranks(), &self.health, self.rank);
        others.retain(|it| !ranks.contains(it));
        ranks.append(&mut others);
        self.tell(now, ranks, news, false);
        self.weigh_own_links(now);
    }

    /// Gives a verdict on each own link that is impaired and hardly used, and withdraws it when the link has mended,
    /// or so many more of its server's have gone bad that it may be needed.
    fn weigh_own_links(&mut self, now: Time) {
        let (homes, judge) = (self.map.homes_of(self.rank), VerdictSource::Scheduler);
        let nics = self.map.nics().members_of(self.map.ranks().server_of(self.rank));
        let is_sound = |&nic: &NicId| {
            self.health.impairment(now, nic).is_none() && self.health.loss_ppm(nic).is_none()
        };
        let (rails, unsound) = (nics.len(), nics.iter().filter(|it| !is_sound(it)).count());
        // A slow link has lost a fifth of its rate or more, so the others must have about that much left.
        let are_few = unsound <= (rails / 4).max(1);
        let is_dispensable = |it: LinkFault| match it.symptom {
            Symptom::Slow => unsound <= rails / 4,
            Symptom::VerySlow => are_few,
            _ => false,
        };
        let mut updates = Vec::new();
        for &link in homes.iter().filter(|&&it| self.map.rank_of(it) == self.rank) {
            let is_needed = unsound == rails
                || !are_few && self.left_among.get(&link).is_some_and(|&then| then < unsound);
            let (fault, last) = (
                self.health.impairment(now, link).filter(|_| !is_needed),
                self.health.verdict_of(link, judge),
            );
            let (usage, stands) = (&mut self.router.usage, last.is_some_and(|it| it.is_failure()));
            let has_changed = if stands || fault.is_none() {
                usage.retain(|it| it.nic != link);
                stands && fault.is_none()
            } else if fault.is_some_and(|(it, is_fresh)| is_fresh && is_dispensable(it)) {
                // Its monitor has just found that it cannot carry its share. An older finding may have ended.
                true
            } else if let Some(usage) = usage.iter_mut().find(|it| it.nic == link) {
                usage.is_avoided(now, homes.len(), unsound, rails)
                    && self.health.is_in_service(link)
            } else {
                usage.push(Usage::new(now, link));
                false
            };
            match (has_changed, fault) {
                (true, Some(_)) => _ = self.left_among.insert(link, unsound),
                (_, None) => _ = self.left_among.remove(&link),
                (false, Some(_)) => {}
            }
            let version = last.map_or(0, |it| it.version).saturating_add(1);
            let verdict = Verdict { link, judge, version, fault: fault.map(|(it, _)| it) };
            updates.extend(has_changed.then_some(HealthUpdate { verdict, is_fresh: true }));
        }
        self.hear(now, updates, HeardFrom::Firsthand);
    }

    /// Rewrites the updates that have been held up for too long to pass for fresh.
    fn update_gossip(&mut self, now: Time) {
        let updated = |message: &Routed| {
            let Control::Verdicts(updates, is_complete) = Control::decode(&message.body)? else {
                return None;
            };
            let latest: Vec<_> =
                updates.iter().map(|&update| self.health.update(now, update)).collect();
            (latest != updates).then_some((latest, is_complete))
        };
        for message in
            self.router.cancel(|class, it| class == Class::Control && updated(it).is_some())
        {
            let ((updates, is_complete), to) =
                (updated(&message).unwrap_or_default(), message.id.to);
            self.news.send(now, to, (&updates, is_complete), &mut self.router, &self.health);
        }
    }

    fn review(&mut self, now: Time, links: impl IntoIterator<Item = NicId>) {
        let mut servers = BTreeSet::new();
        for link in links {
            self.note_suspicion(link);
            servers.insert(self.map.nics().server_of(link));
        }
        for server in servers {
            self.health.review(now, server, |event| self.events.push_back(event));
        }
        self.router.reroute(now, &self.health);
        (self.has_changed, self.health_revision) = (true, self.health_revision + 1);
    }

    fn note_suspicion(&mut self, link: NicId) {
        let is_suspect =
            self.health.loss_ppm(link).is_some() || !self.health.takes_part(self.map.rank_of(link));
        self.router.carriers.iter_mut().for_each(|it| it.set_suspect(link, is_suspect));
    }

    /// Sends every verdict that this rank knows. A newcomer need not debounce what the job is acting on
    /// already.
    fn tell_all(&mut self, now: Time, ranks: Vec<Rank>) {
        let update = |(verdict, _): (Verdict, _)| HealthUpdate {
            verdict,
            is_fresh: self.health.excluded().contains(&verdict.link),
        };
        let updates = self.health.verdicts().map(update).collect();
        self.tell(now, ranks, updates, !self.health.is_catching_up());
    }

    fn tell(&mut self, now: Time, ranks: Vec<Rank>, updates: Vec<HealthUpdate>, is_complete: bool) {
        self.outdated_at.push_back(now + TOLD_FRESH_FOR);
        for to in ranks {
            self.news.send(now, to, (&updates, is_complete), &mut self.router, &self.health);
        }
    }
}
