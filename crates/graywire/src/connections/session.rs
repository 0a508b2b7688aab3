//! All the connections from one process to another, over one multipath layer. It opens no socket and reads no clock.
//!
//! A peer that is only slow to call is no failure, so what the deadline times is its thread's acknowledgement of a
//! keep-alive, as with TCP's user timeout (RFC 5482).

mod rails;

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use bytes::Bytes;
use graywire_detect::Finding;
use graywire_engine::{
    EndpointId, FrameCarrier, Heap, NicCounters, NicMap, Outbound, PrivateBoard, PrivateHeap,
};
use graywire_multipath::{Class, HEADER_BYTES, Multipath, PeerMessage};
use graywire_net::Carriers;
use graywire_os::host;
use graywire_rdma::rendezvous::{Announcement, Note, PeerConfig, PeerId};
use graywire_wire::{Key, Rank, Time, Verdict};
use parking_lot::Mutex;

use super::connection::{Connection, Connections, LINGER, Message, Name, Part, Route};
use super::handshake::{Greeting, Handle, SENDER, Terms};
use super::lending::Rendezvous;
use super::stopwatch::Stopwatch;
use rails::Rail;

/// The multipath layer's streams.
const PIECES: u64 = 0;
const CONTROL: u64 = 1;
const KEEP_ALIVE: u64 = 2;

/// While there are standbys, one piece in so many is also sent by one of them.
const COPIED_EVERY: u64 = 128;

/// Each of the process's sessions adds so much to the longest time between keep-alives, to the wait
/// before a search for other paths, and to the longest time between the repeats to a peer that answers
/// by no rail. As in RTCP (RFC 3550), that bounds their sum.
const KEEP_ALIVE_A_SESSION: Duration = Duration::from_millis(4);
const PATIENCE_A_SESSION: Duration = Duration::from_millis(1);
const WAIT_A_SESSION: Duration = Duration::from_micros(250);
/// A shorter silence slows nothing, so that a lost frame is repeated and a dead rail is left at once.
const BRIEF_SILENCE: Duration = Duration::from_millis(8);

pub(super) struct Session {
    pub multipath: Multipath<FrameCarrier>,
    pub connections: Connections,
    pub rails: Vec<Rail>,
    map: Arc<NicMap>,
    pub route: Route,
    peer: Rank,
    server: u64,
    /// Whether it has been given something to send since its last turn.
    pub has_news: bool,
    /// How many sessions its process has.
    siblings: u32,
    /// The first and the latest of the turns in which it has awaited an answer, since the peer was last heard.
    pub unheard: Option<[Time; 2]>,
    frame_bytes: usize,
    window_bytes: usize,
    /// Pieces that wait for the window, so that their paths are chosen as late as can be.
    queue: VecDeque<PeerMessage>,
    deadline: Duration,
    review_at: Time,
    /// Gives the next two times.
    stopwatch: Stopwatch,
    /// When no keep-alive was last unanswered.
    asked_at: Duration,
    /// How many bytes had been delivered when that last grew, or none were waiting.
    progress: (u64, Duration),
    sent_pieces: u64,
    sent_bytes: u64,
    /// If this process is leaving, when it says goodbye whatever else is undelivered.
    leaves_by: Time,
    /// Whether a send that its caller was told is complete may be undelivered.
    pub has_eager_pieces: bool,
    /// Set by a goodbye, from either side.
    ends_at: Time,
    /// Whether the peer has said goodbye, or has died.
    has_departed: bool,
    /// When a peer whose lifeline has been closed is taken for dead, unless it has answered.
    doubted_until: Time,
}

impl Session {
    pub fn new(
        (number, terms): (PeerId, &Terms),
        deadline: Duration,
        heap: Arc<dyn Heap>,
        now: Time,
    ) -> Self {
        let (config, peer) = (&terms.config, 1 - terms.config.rank);
        let board = PrivateBoard::new(config.rank);
        let far = config.map.endpoints_of(peer).iter().map(|&it| terms.addresses[it as usize].ip());
        let route = Route {
            session: number,
            key: terms.authenticate_data.then_some(config.key),
            grants_early: terms.grants_early,
            // A GPU may be polling the buffer for flags, so none of its lines is written in two parts.
            piece_bytes: config.network.piece_bytes() / 128 * 128,
            peer: far
                .min_by_key(IpAddr::is_unspecified)
                .map(|it| it.to_string())
                .unwrap_or_default()
                .into(),
            is_unreachable: Arc::default(),
        };
        Self {
            multipath: config.multipath(heap, Arc::new(board), now, |_, frames| frames),
            connections: Connections::default(),
            rails: config.map.endpoints_of(config.rank).iter().map(|&it| Rail::new(it)).collect(),
            map: config.map.clone(),
            server: host::digest(route.peer.as_bytes()),
            route,
            peer,
            has_news: false,
            siblings: 0,
            unheard: None,
            frame_bytes: config.network.frame_bytes,
            window_bytes: config.network.window_bytes(),
            queue: VecDeque::new(),
            deadline,
            review_at: now,
            stopwatch: Stopwatch::default(),
            asked_at: Duration::ZERO,
            sent_pieces: 0,
            sent_bytes: 0,
            progress: (0, Duration::ZERO),
            leaves_by: Time::NEVER,
            has_eager_pieces: false,
            ends_at: Time::NEVER,
            has_departed: false,
            doubted_until: Time::NEVER,
        }
    }

    /// Learns how many sessions its process has.
    pub fn set_siblings(&mut self, count: u32) {
        self.siblings = count;
        self.multipath.set_patience(PATIENCE_A_SESSION * count);
    }

    /// Takes a connection from this process.
    pub fn open(&mut self, now: Time, connection: Arc<Connection>) {
        self.send(now, connection.name(), Message::Open, Bytes::new());
        self.attach(connection);
    }

    fn attach(&mut self, connection: Arc<Connection>) {
        connection.route.get_or_init(|| self.route.clone());
        self.connections.insert(connection.name(), connection);
    }

    pub fn send(&mut self, now: Time, id: Name, message: Message, body: Bytes) {
        let mut header = [0; HEADER_BYTES];
        // The longest is 27 bytes.
        let _ = postcard::to_slice(&(id, message), &mut header);
        let packed = PeerMessage { peer: self.peer, header, body };
        self.has_news = true;
        self.has_eager_pieces |= matches!(message, Message::Piece { part: Part::Eager, .. });
        match message {
            Message::Piece { .. } | Message::Note(Note::Payload(_)) => {
                return self.queue.push_back(packed);
            }
            Message::KeepAlive => {
                return self.multipath.send(now, Class::Urgent(KEEP_ALIVE), packed);
            }
            Message::Close(_) => drop(self.connections.remove(&id)),
            Message::Goodbye => self.ends_at = now + LINGER,
            _ => {}
        }
        self.multipath.send(now, Class::Urgent(CONTROL), packed);
    }

    /// Learns that the peer's process seems to have ended. It has half a second to show otherwise.
    pub fn doubt(&mut self, now: Time) {
        if self.ends_at == Time::NEVER {
            self.doubted_until = self.doubted_until.min(now + LINGER / 2);
            self.ask(now);
        }
    }

    /// The peer's endpoints, in the order of its NICs.
    pub fn far_endpoints(&self) -> &[EndpointId] {
        self.map.endpoints_of(self.peer)
    }

    /// Takes a verdict on the interface whose index is its link.
    pub fn handle_verdict(&mut self, now: Time, verdict: Verdict) {
        let link = self.rails[verdict.link as usize].nic;
        self.multipath.handle_verdict(now, Verdict { link, ..verdict });
    }

    /// Those of each of this side's interfaces. Probes are not among the bytes sent.
    pub fn counters(&self) -> Vec<NicCounters> {
        let mut all = NicCounters::of_each(self.multipath.carriers().iter().map(|it| it as _));
        for (it, rail) in all.iter_mut().zip(&self.rails) {
            it.transport.bytes_sent = rail.without_probes(it.transport.bytes_sent);
        }
        all
    }

    /// Acts on all that has arrived, which may take connections from `listeners`.
    pub fn receive(&mut self, now: Time, listeners: &Mutex<Connections>, lent: &mut Rendezvous) {
        self.multipath.service(now);
        while let Some(message) = self.multipath.poll_received(now) {
            self.handle(now, message, listeners, lent);
        }
        if self.multipath.undelivered_bytes(KEEP_ALIVE) == 0 {
            (self.doubted_until, self.asked_at) = (Time::NEVER, self.running_time(now));
        } else if now >= self.doubted_until {
            let cause = format!("the process at {} has been killed", self.route.peer);
            self.connections.values().for_each(|it| drop(it.refusal.set(cause.clone())));
            self.handle_departure(now, lent);
        }
        while self.multipath.poll_event().is_some() {}
        if self.multipath.take_change() {
            let (health, far) = (self.multipath.health(), self.map.endpoints_of(self.peer));
            for (index, (own, &far)) in self.rails.iter().zip(far).enumerate() {
                let is_in_service = health.is_in_service(own.nic) && health.is_in_service(far);
                lent.set_excluded(self.route.session, index, !is_in_service);
            }
        }
    }

    /// Sends what is due, and what the window allows.
    pub fn advance(&mut self, now: Time) {
        if now >= self.review_at {
            self.keep_alive(now);
        }
        if !self.queue.is_empty() {
            let (health, homes) = (self.multipath.health(), self.map.homes_of(1 - self.peer));
            let links = homes.iter().filter(|&&it| health.is_in_service(it)).count();
            let has_standbys = homes.len() < self.rails.len();
            while self.multipath.undelivered_bytes(PIECES) < links.max(1) * self.window_bytes
                && let Some(piece) = self.queue.pop_front()
            {
                if self.multipath.undelivered_bytes(PIECES) == 0 {
                    self.progress = (self.sent_bytes, self.running_time(now));
                }
                self.sent_bytes += piece.body.len() as u64;
                match has_standbys && self.sent_pieces.is_multiple_of(COPIED_EVERY) {
                    true => self.multipath.send_with_copy(now, Class::Bulk(PIECES), piece),
                    false => self.multipath.send(now, Class::Bulk(PIECES), piece),
                }
                self.sent_pieces += 1;
            }
        }
        self.send_probes(now);
        // Only the sender knows that no other connection is on its way.
        let is_unused =
            self.connections.is_empty() && (self.peer != SENDER || self.is_unreachable());
        let is_done = (is_unused || self.leaves_by < Time::NEVER) && self.is_flushed();
        self.has_eager_pieces =
            self.has_eager_pieces && !(self.queue.is_empty() && self.multipath.is_drained());
        let is_late = now >= self.leaves_by && !self.owes_completed_sends();
        if self.ends_at == Time::NEVER && (is_done || is_late) {
            self.send(now, (0, 0), Message::Goodbye, Bytes::new());
        }
        self.has_news = false;
        let since = self.unheard.map_or(now, |[first, _]| first);
        self.unheard = (!self.multipath.is_drained()).then_some([since, now]);
    }

    fn handle(
        &mut self,
        now: Time,
        packed: PeerMessage,
        listeners: &Mutex<Connections>,
        lent: &mut Rendezvous,
    ) {
        let Ok((id, message)) = postcard::from_bytes::<(Name, Message)>(&packed.header) else {
            return;
        };
        // Any message may overtake the one that opens its connection.
        if let Some(listener) =
            (self.peer == SENDER).then(|| listeners.lock().remove(&(id.0, 0))).flatten()
        {
            listener.sender.store(id.1, Relaxed);
            self.attach(listener);
        }
        match (message, self.connections.get(&id)) {
            (Message::Goodbye, _) => self.handle_departure(now, lent),
            (Message::Note(note), _) => lent.handle_note(self.route.session, note, packed.body),
            (Message::Probe { rail, frames }, _) => self.handle_probe_order(rail, frames),
            (Message::Missed { rail, misses }, _) => {
                let rail = self.rails.get_mut(usize::from(rail));
                rail.into_iter().for_each(|it| it.far_misses = it.far_misses.max(misses));
            }
            (Message::Blame { rail, symptom, direction, loss_ppm }, _) => {
                if let Some(rail) = self.rails.get_mut(usize::from(rail)) {
                    rail.blame = Some(Finding { symptom, direction, loss_ppm });
                }
            }
            (Message::Open, None) => self.send(now, id, Message::Close(0), Bytes::new()),
            (Message::Piece { number, part }, Some(it)) if self.peer == SENDER => {
                it.handle_piece(number, packed.body, part);
            }
            (Message::Read(count) | Message::Close(count), Some(it)) => {
                if self.peer != SENDER {
                    it.read.fetch_max(count, Release);
                    lent.handle_receipt(self.route.session, (id.1, count));
                }
                if matches!(message, Message::Close(_)) {
                    lent.withdraw(now, self.route.session, id.1);
                    it.owed.store(if self.peer == SENDER { count } else { 0 }, Relaxed);
                    it.is_closed.store(true, Release);
                }
            }
            _ => {}
        }
    }

    fn handle_departure(&mut self, now: Time, lent: &mut Rendezvous) {
        // Its last receipts may be unread.
        lent.service(now);
        self.close_all(now, lent);
        (self.ends_at, self.doubted_until) = (self.ends_at.min(now + LINGER), Time::NEVER);
        self.has_departed = true;
        self.queue.clear();
        for stream in [PIECES, CONTROL, KEEP_ALIVE] {
            self.multipath.cancel(stream, |_| true);
        }
    }

    fn review_interval(&self) -> Duration {
        let longest = LINGER.max(KEEP_ALIVE_A_SESSION * self.siblings);
        (self.deadline / 20).clamp(Duration::from_millis(1), longest)
    }

    fn running_time(&mut self, now: Time) -> Duration {
        self.stopwatch.read(now, 2 * self.review_interval())
    }

    fn keep_alive(&mut self, now: Time) {
        let (interval, running_time) = (self.review_interval(), self.running_time(now));
        self.review_at = now + interval;
        if self.multipath.undelivered_bytes(KEEP_ALIVE) == 0 && self.ends_at == Time::NEVER {
            self.asked_at = running_time;
            self.ask(now);
        }
        // A path may carry small frames and lose every large one.
        let waiting_bytes = self.multipath.undelivered_bytes(PIECES) as u64;
        if waiting_bytes == 0 || self.sent_bytes - waiting_bytes > self.progress.0 {
            self.progress = (self.sent_bytes - waiting_bytes, running_time);
        }
        let silence = running_time - self.progress.1.min(self.asked_at);
        // One interval may pass before a keep-alive is sent, and another before this is looked at.
        let is_unreachable = silence > self.deadline.saturating_sub(2 * interval);
        self.route.is_unreachable.store(is_unreachable, Release);
    }

    /// Has the peer's transport answer, by any rail.
    fn ask(&mut self, now: Time) {
        self.send(now, (0, 0), Message::KeepAlive, Bytes::from_static(&[0]));
    }

    /// Says goodbye once the peer has all that it was told, or else at `latest` if it has all completed sends.
    pub fn leave(&mut self, latest: Time) {
        self.leaves_by = self.leaves_by.min(latest);
    }

    pub fn close_all(&self, now: Time, lent: &mut Rendezvous) {
        lent.remove_peer(now, self.route.session);
        for connection in self.connections.values() {
            connection.owed.store(0, Relaxed);
            connection.is_closed.store(true, Release);
        }
    }

    fn is_unreachable(&self) -> bool {
        self.route.is_unreachable.load(Relaxed)
    }

    /// Whether it takes new connections.
    pub fn is_open(&self) -> bool {
        self.ends_at == Time::NEVER && !self.is_unreachable()
    }

    pub fn is_in_use(&self) -> bool {
        self.ends_at == Time::NEVER && !self.connections.is_empty()
    }

    /// Whether the peer has all that it was told, or never will.
    pub fn is_flushed(&self) -> bool {
        self.queue.is_empty() && self.multipath.is_drained()
            || self.is_unreachable()
            || self.has_departed
    }

    /// Whether a send that counted as complete once it was copied may yet be delivered.
    pub fn owes_completed_sends(&self) -> bool {
        self.has_eager_pieces && !self.is_flushed()
    }

    pub fn has_ended(&self, now: Time) -> bool {
        now >= self.ends_at
    }

    /// The multipath layer paces its repeats and checks as for a job of two, so here they back off.
    fn next_repeat(&self) -> Time {
        let silent = self.unheard.filter(|&[first, last]| last - first > BRIEF_SILENCE);
        let wait =
            |[first, last]: [Time; 2]| last + (last - first).min(WAIT_A_SESSION * self.siblings);
        self.multipath.next_wake().max(silent.map_or(Time::ZERO, wait))
    }

    pub fn next_wake(&self) -> Time {
        match self.multipath.has_output() {
            true => Time::ZERO,
            false => {
                let may_leave = self.ends_at == Time::NEVER && !self.owes_completed_sends();
                let ending = if may_leave { self.leaves_by } else { self.ends_at };
                self.next_repeat().min(self.review_at).min(ending).min(self.doubted_until)
            }
        }
    }
}

impl Carriers for Session {
    fn carrier(&mut self, index: usize) -> &mut FrameCarrier {
        &mut self.multipath.carriers_mut()[index]
    }

    fn poll_outbound(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<Outbound> {
        self.carrier(index).poll_frame(now, out)
    }
}

/// For the fuzzer: takes `input` for a handle, and for a greeting and messages from a peer that has the key.
pub fn exercise(input: &[u8]) {
    let _ = Handle::decode(input).map(Handle::encode);
    let key = Key([7; 16]);
    assert!(Greeting::open(input, |_| Some(key)).is_none());
    let Ok((other, headers)) = postcard::take_from_bytes::<Greeting>(input) else { return };
    let Some(other) = Greeting::open(&other.seal(key), |_| Some(key)) else { return };
    let nics = vec![([127, 0, 0, 1], 1).into(); 2];
    let terms =
        Terms::agree(&Greeting { token: other.token ^ 1, nics, ..other.clone() }, &other, key);
    let (mut now, mut out) = (Time::ZERO, vec![0; 1 << 17]);
    let mut session = Session::new((0, &terms), LINGER, Arc::new(PrivateHeap), now);
    let listeners = Mutex::new(Connections::from_iter([((1, 0), Connection::new((1, 0)))]));
    let mut lent = Rendezvous::new(Vec::new(), key);
    lent.add_peer(
        0,
        PeerConfig { rails: other.nics.len(), key: Some(key), ..PeerConfig::default() },
    );
    let _ = Announcement::decode(headers, true);
    session.open(now, Connection::new((2, 1)));
    assert!(session.route.piece_bytes > 0);
    for bytes in headers.chunks(12) {
        let header = std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
        let message = PeerMessage { peer: other.rank(), header, body: bytes.to_vec().into() };
        session.handle(now, message, &listeners, &mut lent);
        now = now + LINGER / 16;
        session.receive(now, &listeners, &mut lent);
        lent.service(now);
        session.advance(now);
        (0..2).for_each(|index| drop(session.poll_outbound(now, index, &mut out)));
    }
}

#[cfg(test)]
pub(super) mod tests;
