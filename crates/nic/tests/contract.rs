//! The carrier that sends frames keeps the carriers' contract, on clean and lossy links.

use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{Carrier, HEAD_BYTES, Packet};
use graywire_nic::contract::{self, Rig};
use graywire_nic::{FrameCarrier, Monitoring, RailCarrier};
use graywire_topology::{EndpointId, Layout, NicMap};
use graywire_transport::{PrivateHeap, Recovery, TrainId, TransportConfig};
use graywire_wire::{Key, Time};

const DELAY: Duration = Duration::from_micros(50);

struct Link {
    ends: [FrameCarrier; 2],
    now: Time,
    /// What is on its way, the end that it is for, and its train if it is cargo.
    frames: Vec<(usize, Option<TrainId>, Vec<u8>)>,
    is_cut: bool,
    loss: f32,
    random: fastrand::Rng,
}

impl Link {
    fn new(recovery: Recovery, authenticate_data: bool, loss: f32, has_trains: bool) -> Self {
        let map = Arc::new(NicMap::one_each(Arc::new(Layout::uniform(2, 1, 2))));
        let end = |rank| {
            let config = TransportConfig {
                rank,
                incarnation: 0,
                key: Key([3; 16]),
                recovery,
                frame_bytes: 1326,
                rate: None,
                round_trip: 2 * DELAY,
                queue_bytes: 1 << 20,
                oversubscribed: None,
                authenticate_data,
                repath: false,
                scale: Default::default(),
            };
            let heap = Arc::new(PrivateHeap);
            let mut end = FrameCarrier::new(config, Monitoring::Off, &map, heap, Time::ZERO);
            if has_trains {
                end.allow_trains();
            }
            end
        };
        let (ends, random) = ([0, 1].map(end), fastrand::Rng::with_seed(1));
        Self { ends, now: Time::ZERO, frames: Vec::new(), is_cut: false, loss, random }
    }
}

impl Rig for Link {
    fn carrier(&mut self, end: EndpointId) -> &mut dyn Carrier {
        &mut self.ends[end as usize]
    }

    fn step(&mut self) -> Time {
        self.now = self.now + DELAY;
        for (to, train, frame) in self.frames.drain(..) {
            if !self.is_cut && self.random.f32() >= self.loss {
                match train {
                    Some(train) => self.ends[to].handle_cargo(self.now, train, &frame),
                    None => self.ends[to].handle_frame(self.now, &frame),
                }
            }
        }
        let mut out = [0; 2048];
        for end in &mut self.ends {
            while let Some(frame) = end.poll_frame(self.now, &mut out) {
                let cargo = frame.cargo.clone().unwrap_or_default();
                let (to, length) = frame.fill(&mut out);
                let (to, train) = (to as usize, TrainId::of(&out[..length]));
                self.frames.push((to, None, out[..length].to_vec()));
                self.frames.extend(cargo.chunks(1326).map(|it| (to, train, it.to_vec())));
            }
        }
        self.now
    }

    fn set_cut(&mut self, is_cut: bool) {
        self.is_cut = is_cut;
    }
}

#[test]
fn frames_keep_the_contract() {
    for recovery in [Recovery::Selective, Recovery::GoBackN] {
        for (authenticate_data, loss) in [(false, 0.0), (true, 0.0), (false, 0.05), (true, 0.05)] {
            for has_trains in [false, true] {
                contract::check(|| Link::new(recovery, authenticate_data, loss, has_trains));
            }
        }
    }
}

/// After the first turns, the sender works for 1.5 ms between reading its clock and sending.
#[test]
fn a_long_turn_is_no_queue_on_the_link() {
    let seems_link_bound = |tells_departures: bool| {
        let Link { ends: [mut near, mut far], .. } =
            Link::new(Recovery::Selective, true, 0.0, false);
        let mut out = [0; 2048];
        for turn in 0..40 {
            let began = Time::ZERO + Duration::from_millis(2 * turn);
            let left = began + Duration::from_micros(if turn < 4 { 0 } else { 1500 });
            let packet = Packet { head: [0; HEAD_BYTES], body: vec![7; 20_000].into() };
            near.send(began, 1, turn, packet, false);
            if tells_departures {
                near.handle_departure(left);
            }
            while let Some(frame) = near.poll_frame(began, &mut out) {
                let (_, length) = frame.fill(&mut out);
                far.handle_frame(left + DELAY, &out[..length]);
            }
            while let Some(frame) = far.poll_frame(left + 6 * DELAY, &mut out) {
                let (_, length) = frame.fill(&mut out);
                near.handle_frame(left + 7 * DELAY, &out[..length]);
            }
        }
        near.is_link_bound()
    };
    assert_eq!([false, true].map(seems_link_bound), [true, false]);
}
