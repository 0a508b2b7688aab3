//! A network whose carriers are only queues.
#![allow(dead_code)]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Buf, Bytes};
use fastrand::Rng;
use graywire_multipath::*;
use graywire_topology::{EndpointId, NicMap};
use graywire_wire::{Rank, Time};
use rustc_hash::FxHashMap;

const TICK: Duration = Duration::from_millis(1);
/// How long a carrier waits before it asks for acknowledgements by other NICs.
const DETOUR_AFTER: Duration = Duration::from_millis(180);

#[derive(Default)]
pub struct QueueCarrier {
    waiting: Vec<(Time, EndpointId, u64, Packet)>,
    events: VecDeque<CarrierEvent>,
    /// Copies of acknowledgements, each an endpoint and its token, and where they go next.
    copies: Vec<(EndpointId, Bytes)>,
    /// The peers that it is asking for copies.
    unheard: BTreeSet<EndpointId>,
}

impl QueueCarrier {
    /// How many packets it holds.
    pub fn held(&self) -> usize {
        self.waiting.len()
    }

    /// Acknowledges all that is waiting.
    pub fn acknowledge(&mut self) {
        self.events.extend(self.waiting.drain(..).map(|it| CarrierEvent::Delivered(it.2)));
    }
}

impl HealthSource for QueueCarrier {}

impl Carrier for QueueCarrier {
    fn send(&mut self, now: Time, to: EndpointId, token: u64, packet: Packet, _: bool) {
        self.waiting.push((now, to, token, packet));
    }

    fn pass_ack(&mut self, _: Time, to: EndpointId, copy: Bytes) {
        self.copies.push((to, copy));
    }

    fn cancel(&mut self, pick: &mut dyn FnMut(u64) -> bool) {
        self.waiting.retain(|it| !pick(it.2));
    }

    fn poll_event(&mut self) -> Option<CarrierEvent> {
        self.events.pop_front()
    }

    fn backlog_bytes(&self) -> usize {
        0
    }

    fn silent_since(&self, to: EndpointId) -> Option<Time> {
        self.waiting.iter().find(|it| it.1 == to).map(|it| it.0)
    }

    fn next_wake(&self) -> Time {
        Time::NEVER
    }
}

struct NoBoard;

impl Board for NoBoard {
    fn publish(&self, _: usize, _: u64) {}

    fn word_of(&self, _: Rank, _: usize) -> u64 {
        0
    }
}

struct SharedBoard(Rank, Arc<Mutex<FxHashMap<(Rank, usize), u64>>>);

impl Board for SharedBoard {
    fn publish(&self, index: usize, word: u64) {
        self.1.lock().unwrap().insert((self.0, index), word);
    }

    fn word_of(&self, peer: Rank, index: usize) -> u64 {
        self.1.lock().unwrap().get(&(peer, index)).copied().unwrap_or(0)
    }
}

pub struct Network {
    pub map: Arc<NicMap>,
    pub ranks: Vec<Multipath<QueueCarrier>>,
    pub now: Time,
    /// Whether a packet can cross from one rail to another.
    pub cross_rail: bool,
    /// How long a packet of some length takes between two NICs to be acknowledged. `None` is for ever.
    pub round_trip: fn([u32; 2], usize) -> Option<Duration>,
    /// How many times each rank has received each number.
    pub received: BTreeMap<(Rank, u64), u32>,
    /// Loses what a rank passes to this one of its server, as if it waited in the sender's memory for good.
    pub unread: Option<Rank>,
}

impl Network {
    pub fn new(map: NicMap) -> Self {
        Self::with_rails(map, true)
    }

    pub fn with_rails(map: NicMap, cross_rail: bool) -> Self {
        Self::with_boards(map, cross_rail, |_| Arc::new(NoBoard))
    }

    /// The same with boards that work, so that a rank knows when its relays' paths are silent.
    pub fn sharing(map: NicMap, cross_rail: bool) -> Self {
        let words = Arc::new(Mutex::default());
        Self::with_boards(map, cross_rail, |rank| Arc::new(SharedBoard(rank, Arc::clone(&words))))
    }

    fn with_boards(map: NicMap, cross_rail: bool, board: impl Fn(Rank) -> Arc<dyn Board>) -> Self {
        let map = Arc::new(map);
        let start = |rank| {
            let config = MultipathConfig {
                rank,
                incarnation: 0,
                map: Arc::clone(&map),
                cross_rail,
                striping: Striping::Dynamic,
                detour: Detour::Spread,
                goes_back: false,
                granularity: TICK,
                batch_time: Duration::ZERO,
                window_bytes: 1 << 20,
                shed_bytes: None,
            };
            let carriers = map.endpoints_of(rank).iter().map(|_| QueueCarrier::default());
            Multipath::new(&config, carriers.collect(), board(rank))
        };
        let ranks = (0..map.ranks().size()).map(start).collect();
        let round_trip = |_, _| Some(Duration::ZERO);
        Self {
            map,
            ranks,
            now: Time(1),
            cross_rail,
            round_trip,
            received: BTreeMap::new(),
            unread: None,
        }
    }

    /// A link that is `stuck` delivers nothing, and a lost acknowledgement makes a carrier repeat itself.
    pub fn tick(&mut self, stuck: &[u32], rng: &mut Rng) {
        self.tick_with(|from, to| !stuck.contains(&from) && !stuck.contains(&to), rng);
    }

    /// The same, where `passes` says whether frames get from one NIC to another.
    pub fn tick_with(&mut self, passes: impl Fn(u32, u32) -> bool, rng: &mut Rng) {
        self.now = self.now + TICK;
        for rank in 0..self.map.ranks().size() {
            let own = &mut self.ranks[rank as usize];
            own.service(self.now);
            while let Some(message) = own.poll_received(self.now) {
                let number = u64::from_le_bytes(message.body[..8].try_into().unwrap());
                *self.received.entry((rank, number)).or_default() += 1;
            }
            let local = Vec::from_iter(std::iter::from_fn(|| own.poll_local()));
            let mut sent = Vec::new();
            for (carrier, &near) in own.carriers_mut().iter_mut().zip(self.map.endpoints_of(rank)) {
                for (far, copy) in std::mem::take(&mut carrier.copies) {
                    let mut fields = &copy[..];
                    let (to, token) = (fields.get_u32(), fields.get_u64());
                    let nics = [near, far].map(|it| self.map.nic_of(it));
                    if to == near {
                        carrier.waiting.retain(|it| it.2 != token);
                        carrier.events.push_back(CarrierEvent::Delivered(token));
                    } else if passes(nics[0], nics[1]) {
                        sent.push((far, CarrierEvent::AckCopy(to, copy)));
                    }
                }
                carrier.waiting.retain(|(at, far, token, packet)| {
                    let nics = [near, *far].map(|it| self.map.nic_of(it));
                    let [from, to] = nics.map(|nic| self.map.nics().place_of(nic));
                    let is_due = (self.round_trip)(nics, packet.body.len())
                        .is_some_and(|it| self.now - *at >= it);
                    let works =
                        is_due && passes(nics[0], nics[1]) && (self.cross_rail || from == to);
                    sent.extend(works.then(|| (*far, CarrierEvent::Received(packet.clone()))));
                    if works && passes(nics[1], nics[0]) {
                        carrier.unheard.remove(far);
                    } else if self.now - *at > DETOUR_AFTER {
                        carrier.unheard.insert(*far);
                    }
                    if works && carrier.unheard.contains(far) {
                        let copy = [&near.to_be_bytes()[..], &token.to_be_bytes()].concat();
                        sent.push((*far, CarrierEvent::AckCopy(near, copy.into())));
                    }
                    let is_acknowledged = works && passes(nics[1], nics[0]) && rng.u8(..4) > 0;
                    carrier
                        .events
                        .extend(is_acknowledged.then_some(CarrierEvent::Delivered(*token)));
                    !is_acknowledged
                });
            }
            for (to, packet) in local.into_iter().filter(|it| Some(it.0) != self.unread) {
                self.ranks[to as usize].handle_local(self.now, rank, packet);
            }
            for (far, event) in sent {
                let to = self.map.rank_of(far);
                let index = self.map.endpoints_of(to).iter().position(|&it| it == far).unwrap();
                let carrier = &mut self.ranks[to as usize].carriers_mut()[index];
                carrier.events.push_back(event);
            }
        }
    }
}
