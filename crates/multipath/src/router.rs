//! Keeps each message until the far server has it, and sends it again by another path if need be.
//!
//! A message may be on several paths at once, as with reinjection in multipath TCP. The first copy to be
//! acknowledged settles it. The others run on, since that is how their paths are measured, unless a link
//! leaves service, the layer above cancels them, or they pile up. Its body is its own, so no copy reads a caller's buffer.
//!
//! A *relay* is a rank that sends or receives for another of its server. It judges nothing, and says only
//! that a copy has arrived, so what a far one has is [kept](relayed) a while longer. A *forwarder* is a rank of a third server, which routes the message onward as if
//! it were its own, and then sends its origin a receipt. Forwarders and all other last resorts are found by a [`search`].

mod acks;
mod copies;
mod crowd;
mod incoming;
mod overdue;
mod relayed;
mod search;
mod transfers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_topology::{EndpointId, NicMap};
use graywire_wire::{Rank, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::board::{Board, Topic};
use crate::duplicates::{DuplicateFilter, first_sequence};
use crate::health::Health;
use crate::health::Path;
use crate::message::{HEADER_BYTES, MessageId, RelayOp, Routed};
use crate::scheduler::Scheduler;
use crate::usage::Usage;
use crate::{Carrier, CarrierEvent, Class, MultipathConfig, Packet, RouterCounters, Striping};
use crowd::Broadcast;
use relayed::Relayed;
use search::{Search, SearchId};

/// The stream that a forwarder counts other ranks' messages under, and its receipts for them.
const FORWARDED: u64 = u64::MAX - 1;
/// A forwarder that has sent no receipt in this time may have stopped.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(250);

/// A message that this rank is responsible for.
struct Outstanding {
    message: Routed,
    class: Class,
    /// The paths that it is on, and since when.
    copies: SmallVec<[(Path, Time); 1]>,
    /// When this rank took charge of it.
    since: Time,
    /// The path by which a forwarder last received it, and when.
    forwarded: Option<(Path, Time)>,
    is_delivered: bool,
    /// The rank of the far server that had it first, for a forwarder's receipt.
    delivered_at: Rank,
}

impl Outstanding {
    fn new(now: Time, message: Routed, class: Class) -> Self {
        let copies = SmallVec::new();
        let delivered_at = message.id.to;
        Self {
            message,
            class,
            copies,
            since: now,
            forwarded: None,
            is_delivered: false,
            delivered_at,
        }
    }

    /// Whether it is waited for, and no forwarder is still expected to send a receipt for it.
    fn may_be_sent_again(&self, now: Time) -> bool {
        !self.is_delivered
            && self.class != Class::Probe
            && self.forwarded.is_none_or(|(_, at)| now - at > RECEIPT_TIMEOUT)
    }

    /// Whether it is a forwarder's work, which goes through no other forwarder, or it could go round for ever.
    fn is_for_another(&self) -> bool {
        self.class.stream() == Some(FORWARDED)
    }

    /// Whether it is a search's check of one path.
    fn is_check(&self) -> bool {
        self.class == Class::Probe && self.message.is_check()
    }
}

/// A packet in one of this rank's carriers.
struct Transfer {
    /// The rank that is responsible for it.
    client: Rank,
    id: MessageId,
    path: Path,
    bytes: usize,
    /// When it was queued, if it is payload.
    queued_at: Option<Time>,
}

pub(crate) struct Router<C> {
    rank: Rank,
    map: Arc<NicMap>,
    pub carriers: Vec<C>,
    pub scheduler: Scheduler,
    granularity: Duration,
    stuck_after: Duration,
    /// The least silence that begins a search, if the driver wants more than that.
    pub patience: Duration,
    striping: Striping,
    searches: BTreeMap<SearchId, Search>,
    board: Arc<dyn Board>,
    /// What this rank has last put there of its searches for each far server, and when.
    published: FxHashMap<(Topic, u32), (Time, u32)>,
    /// When each far server last took a message.
    heard_at: FxHashMap<u32, Time>,
    broadcast: Broadcast,
    /// When to look for overdue messages, if any are on their way.
    review_at: Time,
    first_sequence: u64,
    next_sequences: FxHashMap<Rank, u64>,
    pub duplicates: DuplicateFilter,
    outstanding: FxHashMap<MessageId, Outstanding>,
    relayed: Relayed,
    undelivered_bytes: FxHashMap<u64, usize>,
    next_token: u64,
    /// Counts the acknowledgements that have been sent round, so that every way has its turn.
    acks_routed: u16,
    transfers: FxHashMap<u64, Transfer>,
    /// Whether the carriers hold packets that are no longer among the transfers.
    has_cancelled: bool,
    pub local: VecDeque<(Rank, Packet)>,
    pub received: VecDeque<Routed>,
    pub counters: RouterCounters,
    /// One for each of this rank's own links that is impaired and still in service.
    pub usage: Vec<Usage>,
}

impl<C: Carrier> Router<C> {
    pub fn new(config: &MultipathConfig, carriers: Vec<C>, board: Arc<dyn Board>) -> Self {
        Self {
            rank: config.rank,
            map: Arc::clone(&config.map),
            carriers,
            scheduler: Scheduler::new(config, Arc::clone(&board)),
            board,
            published: FxHashMap::default(),
            heard_at: FxHashMap::default(),
            granularity: config.granularity,
            stuck_after: search::stuck_after(config),
            patience: Duration::ZERO,
            striping: config.striping,
            searches: BTreeMap::new(),
            broadcast: Broadcast::default(),
            review_at: Time::NEVER,
            first_sequence: first_sequence(config.incarnation),
            next_sequences: FxHashMap::default(),
            duplicates: DuplicateFilter::default(),
            outstanding: FxHashMap::default(),
            relayed: Relayed::default(),
            undelivered_bytes: FxHashMap::default(),
            next_token: 0,
            acks_routed: 0,
            transfers: FxHashMap::default(),
            has_cancelled: false,
            local: VecDeque::new(),
            received: VecDeque::new(),
            counters: RouterCounters::default(),
            usage: Vec::new(),
        }
    }

    pub fn send(
        &mut self,
        now: Time,
        to: Rank,
        class: Class,
        contents: ([u8; HEADER_BYTES], Bytes),
        health: &Health,
    ) {
        let is_crowded = matches!(class, Class::Crowded(_));
        if is_crowded {
            self.broadcast.add(to);
        }
        self.send_as(now, to, (class, is_crowded), contents, health);
    }

    /// As [`send`](Self::send), for a message that may be crowded whatever its class. Returns its
    /// name, if it is to cross the network.
    fn send_as(
        &mut self,
        now: Time,
        to: Rank,
        (class, is_crowded): (Class, bool),
        (header, body): ([u8; HEADER_BYTES], Bytes),
        health: &Health,
    ) -> Option<MessageId> {
        if health.exited().contains(&to) {
            return None;
        }
        let message = Routed {
            id: MessageId { from: self.rank, to, sequence: self.first_sequence },
            is_urgent: !matches!(class, Class::Bulk(_) | Class::Balanced(_) | Class::Small(_)),
            is_control: matches!(class, Class::Control | Class::Urgent(FORWARDED)),
            is_crowded,
            header,
            body,
        };
        if self.is_local(to) {
            self.deliver(message, None, health);
            return None;
        }
        let id = self.next_id(to);
        self.take_charge(now, Routed { id, ..message }, class, health);
        Some(id)
    }

    pub fn send_with_copy(
        &mut self,
        now: Time,
        to: Rank,
        class: Class,
        contents: ([u8; HEADER_BYTES], Bytes),
        health: &Health,
    ) {
        let Some(id) = self.send_as(now, to, (class, false), contents, health) else { return };
        let Some(entry) = self.outstanding.get(&id) else { return };
        let used = Vec::from_iter(entry.copies.iter().map(|it| it.0));
        if let Some(path) = self.scheduler.least_known(to, &used, health) {
            self.add_copy(now, id, path);
        }
    }

    pub fn send_control(
        &mut self,
        now: Time,
        to: Rank,
        body: Bytes,
        health: &Health,
    ) -> Option<MessageId> {
        self.send_as(now, to, (Class::Control, false), ([0; HEADER_BYTES], body), health)
    }

    pub fn is_undelivered(&self, id: MessageId) -> bool {
        self.outstanding.get(&id).is_some_and(|it| !it.is_delivered)
    }

    pub fn is_local(&self, rank: Rank) -> bool {
        self.scheduler.paths.is_local(rank)
    }

    /// The index of the carrier of one of this rank's endpoints.
    pub fn carrier_of(&self, endpoint: EndpointId) -> Option<usize> {
        self.map.endpoints_of(self.rank).iter().position(|&own| own == endpoint)
    }

    pub fn ask(&mut self, peer: Rank, op: RelayOp) {
        self.local.push_back((peer, op.encode(&self.map)));
    }

    /// Takes what another rank of this server has asked.
    pub fn handle_op(&mut self, now: Time, peer: Rank, op: RelayOp, health: &Health) {
        match op {
            RelayOp::Deliver(message) if message.id.to == self.rank => {
                if !message.is_control && !self.is_local(message.id.from) {
                    self.relayed.note_arrival(now, &message);
                }
                self.deliver(message, None, health)
            }
            RelayOp::Relay(message, path) => {
                self.counters.bytes_relayed += message.body.len() as u64;
                self.transmit(now, peer, message, path);
            }
            RelayOp::Relayed(id, path) => self.handle_arrival(now, id, path, health),
            RelayOp::Cancel(id, path) => {
                self.drop_transfers(|it| (it.client, it.id, it.path) == (peer, id, path))
            }
            RelayOp::Ack(copy, path) => self.pass_ack(now, path, copy),
            RelayOp::Deliver(_) | RelayOp::Signal(..) => {}
        }
    }

    /// Takes what the carriers have received and delivered, and sends again what is overdue.
    pub fn service(&mut self, now: Time, health: &Health) {
        for index in 0..self.carriers.len() {
            while let Some(event) = self.carriers[index].poll_event() {
                match event {
                    CarrierEvent::Delivered(token) => {
                        self.handle_delivered(now, index, token, health)
                    }
                    CarrierEvent::AckCopy(to, copy) => {
                        self.route_ack(now, index, (to, copy), health)
                    }
                    CarrierEvent::Received(packet) => {
                        self.handle_packet(now, index, packet, health)
                    }
                }
            }
        }
        self.send_received(now, health);
        self.flush_cancellations();
        if self.scheduler.is_idle() && self.outstanding.is_empty() {
            self.review_at = Time::NEVER;
            self.review_broadcast();
        } else if now >= self.review_at {
            self.review_broadcast();
            self.review(now, health);
        }
        self.scheduler.publish_load();
    }

    /// Takes a forwarder's receipt, which says that the message has reached rank `at` of its server.
    pub fn handle_receipt(
        &mut self,
        now: Time,
        to: Rank,
        sequence: u64,
        at: Rank,
        health: &Health,
    ) {
        if to.max(at) >= self.map.ranks().size() {
            return;
        }
        let id = MessageId { from: self.rank, to, sequence };
        self.note_answer(now, id, health);
        if !health.exited().contains(&at) {
            self.settle_at(id, at);
        }
    }

    /// Takes every message off the paths that are no longer usable, and finds another for each that needs one.
    pub fn reroute(&mut self, now: Time, health: &Health) {
        self.scheduler.reset_diversions();
        for id in self.sorted(|_| true) {
            if self.outstanding[&id].is_check() {
                self.withdraw(id, |path| !health.is_attended(path));
                continue;
            }
            self.withdraw(id, |path| !health.is_usable(path));
            let Some(entry) = self.outstanding.get_mut(&id) else { continue };
            // The forwarder may have no way onward any more.
            entry.forwarded = None;
            if entry.copies.is_empty() {
                self.dispatch(now, id, health);
            }
        }
        self.flush_cancellations();
    }

    /// Gives up the messages that `pick` selects, and returns those that had not been delivered.
    pub fn cancel(&mut self, pick: impl Fn(Class, &Routed) -> bool) -> Vec<Routed> {
        self.relayed.cancel(&pick);
        let mut undelivered = Vec::new();
        for id in self.sorted(|entry| pick(entry.class, &entry.message)) {
            let entry = &self.outstanding[&id];
            undelivered.extend((!entry.is_delivered).then(|| entry.message.clone()));
            self.give_up(id);
        }
        self.flush_cancellations();
        undelivered
    }

    /// Drops all that was being sent to a process that has ended, or for it. [`Self::reroute`] must follow.
    pub fn forget(&mut self, now: Time, rank: Rank, health: &Health) {
        self.drop_transfers(|transfer| transfer.client == rank);
        self.cancel(|_, message| message.id.to == rank);
        self.searches.retain(|&(to, _), _| to != rank);
        self.resend_relayed(now, rank, health);
    }

    pub fn undelivered_bytes(&self, stream: u64) -> usize {
        self.undelivered_bytes.get(&stream).copied().unwrap_or(0)
    }

    pub fn oldest_unacknowledged(&self) -> Option<(Rank, Time)> {
        self.unacknowledged().min().map(|(at, to)| (to, at))
    }

    /// When each of this rank's undelivered messages was sent, and to whom.
    pub fn unacknowledged(&self) -> impl Iterator<Item = (Time, Rank)> {
        let own =
            self.outstanding.iter().filter(|(_, it)| !it.is_for_another() && !it.is_delivered);
        let sent = own.filter(|(_, it)| it.class.stream().is_some());
        sent.map(|(id, it)| (it.copies.first().map_or(it.since, |it| it.1), id.to))
    }

    /// The streams that have a small message of this rank's undelivered.
    pub fn owing_streams(&self) -> BTreeSet<u64> {
        let is_owed =
            |it: &&Outstanding| it.class.is_small() && !it.is_for_another() && !it.is_delivered;
        self.outstanding.values().filter(is_owed).filter_map(|it| it.class.stream()).collect()
    }

    /// Whether more than `bytes` of any stream are undelivered.
    pub fn exceeds(&self, bytes: usize) -> bool {
        self.undelivered_bytes.values().any(|&waiting| waiting > bytes)
    }

    /// Whether no stream, of this rank's or another's, depends on this process any more.
    pub fn is_drained(&self) -> bool {
        let is_awaited = |it: &Outstanding| !it.is_delivered && it.class.stream().is_some();
        let is_relayed =
            |it: &Transfer| it.client != self.rank && !self.scheduler.is_stalled(it.path);
        self.local.is_empty()
            && !self.outstanding.values().any(is_awaited)
            && !self.transfers.values().any(is_relayed)
    }

    pub fn next_wake(&self) -> Time {
        self.carriers
            .iter()
            .map(C::next_wake)
            .fold(self.review_at.min(self.relayed.next_wake()), Time::min)
    }

    fn next_id(&mut self, to: Rank) -> MessageId {
        let next = self.next_sequences.entry(to).or_insert(self.first_sequence);
        MessageId { from: self.rank, to, sequence: std::mem::replace(next, *next + 1) }
    }

    fn take_charge(&mut self, now: Time, message: Routed, class: Class, health: &Health) {
        if let Some(stream) = class.stream() {
            *self.undelivered_bytes.entry(stream).or_default() += message.body.len();
        }
        let id = message.id;
        self.outstanding.insert(id, Outstanding::new(now, message, class));
        self.dispatch(now, id, health);
    }

    /// Finds a path for a message that is on none.
    fn dispatch(&mut self, now: Time, id: MessageId, health: &Health) {
        if health.is_catching_up() {
            return;
        }
        let Outstanding { message, class, .. } = &self.outstanding[&id];
        let straight = || {
            let home = |rank| self.map.homes_of(rank)[0];
            Some(self.scheduler.paths.between(home(self.rank), home(id.to), id.to))
        };
        if let Some(path) =
            (*class == Class::Probe).then(straight).flatten().filter(|&it| health.is_usable(it))
        {
            return self.add_copy(now, id, path);
        }
        if matches!(class, Class::Balanced(_)) && self.search_for(message).is_none() {
            let mut paths = self.scheduler.paths.keeping_an_end(id.to, health);
            paths.retain(|&path| !self.scheduler.is_stalled(path));
            if let Some(path) = self.scheduler.divert(paths, id.to, message.body.len()) {
                return self.add_copy(now, id, path);
            }
        }
        let backlog_bytes = (!message.is_urgent).then(|| self.backlog_bytes());
        let mut choice = self.scheduler.choose(now, (message, *class), backlog_bytes, health);
        if class.is_small() {
            choice = self.scheduler.by_round_trip(choice, id.to, health);
        }
        match self.steer(now, id, choice.path, health) {
            Some(path) => self.add_copy(now, id, path),
            None => self.review_at = self.review_at.min(now + self.granularity),
        }
        if let Some(path) = choice.duplicate {
            self.offer_copy(now, id, path, true);
        }
    }

    /// The messages that `pick` selects, with each peer's in the order in which they were sent.
    fn sorted(&self, pick: impl Fn(&Outstanding) -> bool) -> Vec<MessageId> {
        let picked = self.outstanding.values().filter(|entry| pick(entry));
        let mut ids: Vec<_> =
            picked.map(|it| (it.copies.first().map(|it| it.1), it.message.id)).collect();
        ids.sort_unstable();
        ids.into_iter().map(|(_, id)| id).collect()
    }
}
