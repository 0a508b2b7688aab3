//! Carriers on one rail in virtual time. Frames and RDMA's packets each have their own weather.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use graywire_multipath::Carrier;
use graywire_nic::contract::Rig;
use graywire_nic::{FrameCarrier, Monitoring, RailCarrier};
use graywire_rdma::{Arena, RdmaCarrier, RdmaConfig, SLOT_BYTES};
use graywire_topology::{EndpointId, Layout, NicMap};
use graywire_transport::{Heap, PrivateHeap, Recovery, TransportConfig};
use graywire_wire::{Key, Time};

use crate::nic::{RocePacket, SimulatedNic};
use crate::wire::{DELAY, Weather, Wire};

const KEY: Key = Key([3; 16]);
const FRAME_BYTES: usize = 4000;

pub struct End {
    pub carrier: RdmaCarrier<SimulatedNic>,
    pub arena: Arena,
    /// Its process does not run before this, though its NIC does.
    pub paused_until: Time,
}

pub struct Network {
    pub now: Time,
    pub ends: Vec<End>,
    pub frames: Wire<(EndpointId, Vec<u8>)>,
    pub roce: Wire<RocePacket>,
    /// The part of RDMA's packets in which a stranger changes a bit, and mends the checksum.
    pub tampering: f32,
    /// An end, and the parts of RDMA's packets and of the frames that are lost on the way to it.
    pub gray: Option<(EndpointId, f32, f32)>,
    pub random: Rng,
    /// These two are for the processes that start from now on.
    pub monitoring: Monitoring,
    pub map: Arc<NicMap>,
    slots: usize,
    authenticate_data: bool,
}

impl Network {
    /// So many ends, each with an arena of so many slots.
    pub fn new(seed: u64, ends: u32, slots: usize, authenticate_data: bool) -> Self {
        let mut random = Rng::with_seed(seed);
        let mut network = Self {
            now: Time::ZERO,
            ends: Vec::new(),
            frames: Wire::new(random.fork()),
            roce: Wire::new(random.fork()),
            tampering: 0.0,
            gray: None,
            random,
            map: Arc::new(NicMap::one_each(Arc::new(Layout::uniform(ends, 1, ends)))),
            monitoring: Monitoring::Off,
            slots,
            authenticate_data,
        };
        network.ends = (0..ends).map(|own| network.start(own, 0)).collect();
        network
    }

    /// A new process for an endpoint.
    pub fn start(&mut self, own: EndpointId, incarnation: u32) -> End {
        let (authenticate_data, heap) = (self.authenticate_data, Arc::new(PrivateHeap));
        let config = TransportConfig {
            rank: own,
            incarnation,
            key: KEY,
            recovery: Recovery::Selective,
            frame_bytes: FRAME_BYTES,
            rate: None,
            round_trip: 2 * DELAY,
            queue_bytes: 1 << 20,
            oversubscribed: None,
            authenticate_data,
            repath: false,
            scale: Default::default(),
        };
        let frames = FrameCarrier::new(config, self.monitoring, &self.map, heap.clone(), self.now);
        let arena = Arena::new(heap.allocate(self.slots * SLOT_BYTES), heap);
        let nic = SimulatedNic::new(own as u16, arena.clone(), self.random.fork());
        let seed = Key(self.random.u128(..).to_le_bytes());
        let config = RdmaConfig { own, key: KEY, seed, authenticate_data };
        let carrier = RdmaCarrier::new(config, frames, nic, arena.clone());
        End { carrier, arena, paused_until: Time::ZERO }
    }

    /// Sends what is waiting, and goes on to the next thing that happens, or to `limit`. Nothing
    /// runs but at the times that it has asked for, so a forgotten wake-up is a hang.
    pub fn advance(&mut self, limit: Time) {
        let (mut next, mut out) = (limit, [0; 2 * FRAME_BYTES]);
        for End { carrier, paused_until, .. } in &mut self.ends {
            while *paused_until <= self.now
                && let Some(frame) = carrier.frames_mut().poll_frame(self.now, &mut out)
            {
                let (to, length) = frame.fill(&mut out);
                self.frames.send(self.now, (to, out[..length].to_vec()));
            }
            carrier.nic().advance(self.now).into_iter().for_each(|it| self.roce.send(self.now, it));
            next = next.min(carrier.next_wake().min(carrier.nic().next_wake()).max(*paused_until));
        }
        next = next.min(self.frames.next_arrival()).min(self.roce.next_arrival());
        self.now = next.max(self.now + DELAY);
        while let Some(mut packet) = self.roce.receive(self.now) {
            let to = packet.to.lid.into();
            if self.gray.is_some_and(|it| it.0 == to && self.random.f32() < it.1) {
                continue;
            }
            packet.tamper(self.tampering, &mut self.random);
            self.ends[usize::from(packet.to.lid)].carrier.nic().handle_packet(packet);
        }
        while let Some((to, frame)) = self.frames.receive(self.now) {
            if self.gray.is_some_and(|it| it.0 == to && self.random.f32() < it.2) {
                continue;
            }
            let end = &mut self.ends[to as usize];
            if end.paused_until <= self.now {
                end.carrier.frames_mut().handle_frame(self.now, &frame);
            }
        }
        for end in self.ends.iter_mut().filter(|it| it.paused_until <= self.now) {
            end.carrier.service(self.now);
        }
    }
}

/// A network, and the weather that it has unless it is cut.
pub struct Contract(pub Network, pub Weather);

impl Rig for Contract {
    fn carrier(&mut self, end: EndpointId) -> &mut dyn Carrier {
        &mut self.0.ends[end as usize].carrier
    }

    fn step(&mut self) -> Time {
        self.0.advance(self.0.now + Duration::from_millis(1));
        self.0.now
    }

    fn set_cut(&mut self, is_cut: bool) {
        let weather = if is_cut { Weather::losing(1.0) } else { self.1 };
        (self.0.frames.weather, self.0.roce.weather) = (weather, weather);
    }
}
