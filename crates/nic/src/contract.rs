//! What every [`Carrier`] promises the multipath layer, as one test that each implementation runs.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_multipath::{Carrier, CarrierEvent, HEAD_BYTES, Packet};
use graywire_topology::EndpointId;
use graywire_wire::Time;

/// Two carriers, at endpoints 0 and 1, and whatever lies between them. Its time may be virtual.
pub trait Rig {
    /// The carrier at one end.
    fn carrier(&mut self, end: EndpointId) -> &mut dyn Carrier;

    /// Lets a little time pass, moves what is due, and returns the time.
    fn step(&mut self) -> Time;

    /// Makes the link lose everything, or mends it.
    fn set_cut(&mut self, is_cut: bool);
}

/// Empty, within a frame, about a frame, a piece, and many pieces.
const SIZES: [usize; 7] = [0, 1, 1023, 1500, 9001, 56 << 10, (1 << 20) + 7];
/// The longest that any step of the test may take, by the rig's clock.
const PATIENCE: Duration = Duration::from_secs(60);

/// Tests each promise on a rig of its own.
///
/// # Panics
/// If a promise is broken.
pub fn check<R: Rig>(mut new_rig: impl FnMut() -> R) {
    let cases: [fn(&mut Trial<R>); 4] = [
        packets_arrive_whole_both_ways,
        an_urgent_packet_passes_a_backlog,
        an_outage_is_reported_and_loses_nothing,
        cancelling_one_packet_spares_the_others,
    ];
    for case in cases {
        let mut rig = new_rig();
        let now = rig.step();
        case(&mut Trial { rig, now, sent: BTreeMap::new(), arrived: Vec::new(), delivered: 0 });
    }
}

fn packets_arrive_whole_both_ways<R: Rig>(trial: &mut Trial<R>) {
    for (from, bytes) in [0, 1].into_iter().flat_map(|from| SIZES.map(|bytes| (from, bytes))) {
        trial.send(from, bytes, false);
        trial.send(from, bytes.min(2000), true);
    }
    trial.run_until("every packet is delivered", |it| it.delivered == it.sent.len());
    assert_eq!([0, 1].map(|end| trial.rig.carrier(end).backlog_bytes()), [0, 0]);
}

fn an_urgent_packet_passes_a_backlog<R: Rig>(trial: &mut Trial<R>) {
    let backlog: Vec<_> = (0..64).map(|_| trial.send(0, 56 << 10, false)).collect();
    let urgent = trial.send(0, 8, true);
    trial.run_until("the urgent packet arrives", |it| it.arrived.contains(&urgent));
    assert!(!backlog.iter().all(|it| trial.arrived.contains(it)), "an urgent packet came last");
}

fn an_outage_is_reported_and_loses_nothing<R: Rig>(trial: &mut Trial<R>) {
    trial.send(0, 56 << 10, false);
    trial.run_until("the first packet is delivered", |it| it.delivered == 1);
    trial.rig.set_cut(true);
    let cut_at = trial.now;
    for bytes in SIZES {
        trial.send(0, bytes, false);
    }
    trial.run_until("the silence is reported", |it| it.rig.carrier(0).silent_since(1).is_some());
    assert!(trial.rig.carrier(0).silent_since(1) >= Some(cut_at), "it was silent before the cut");
    assert!(trial.rig.carrier(0).next_wake() < Time::NEVER, "the carrier has given up");
    trial.rig.set_cut(false);
    trial.run_until("every packet is delivered", |it| it.delivered == it.sent.len());
    assert_eq!(trial.rig.carrier(0).silent_since(1), None);
}

fn cancelling_one_packet_spares_the_others<R: Rig>(trial: &mut Trial<R>) {
    let tokens: Vec<_> = (0..32).map(|_| trial.send(0, 56 << 10, false)).collect();
    trial.run_until("some packet arrives", |it| !it.arrived.is_empty());
    trial.rig.carrier(0).cancel(&mut |token| token % 2 == 0);
    let kept: Vec<_> = tokens.into_iter().filter(|token| token % 2 == 1).collect();
    trial.run_until("the others are delivered", |it| kept.iter().all(|token| it.sent[token].2));
    assert_eq!(trial.rig.carrier(0).backlog_bytes(), 0);
}

/// A rig, with a record of what it has been given and has done.
struct Trial<R> {
    rig: R,
    now: Time,
    /// By token: the sender, the packet, and whether it has been reported as delivered.
    sent: BTreeMap<u64, (EndpointId, Packet, bool)>,
    arrived: Vec<u64>,
    delivered: usize,
}

impl<R: Rig> Trial<R> {
    fn send(&mut self, from: EndpointId, bytes: usize, is_urgent: bool) -> u64 {
        let token = self.sent.len() as u64 + 1;
        let mut head = [token as u8; HEAD_BYTES];
        head[..8].copy_from_slice(&token.to_le_bytes());
        let body = (0..bytes as u64).map(|at| ((at + token) % 251) as u8).collect();
        let packet = Packet { head, body };
        self.rig.carrier(from).send(self.now, 1 - from, token, packet.clone(), is_urgent);
        self.sent.insert(token, (from, packet, false));
        token
    }

    fn run_until(&mut self, goal: &str, mut is_reached: impl FnMut(&mut Self) -> bool) {
        let limit = self.now + PATIENCE;
        while !is_reached(self) {
            assert!(self.now < limit, "the time ran out before {goal}");
            self.now = self.rig.step();
            self.take_events();
        }
    }

    /// Every arrival must be a packet that was sent, and must come before the report of it.
    fn take_events(&mut self) {
        let mut reports = Vec::new();
        for end in [0, 1] {
            while let Some(event) = self.rig.carrier(end).poll_event() {
                match event {
                    CarrierEvent::Received(Packet { head, body }) => {
                        let found = self.sent.iter().find(|(_, it)| it.1.head == head);
                        let (&token, (from, sent, _)) = found.expect("a head was damaged");
                        assert!(*from != end && sent.body == body, "packet {token} was damaged");
                        self.arrived.push(token);
                    }
                    CarrierEvent::Delivered(token) => reports.push((end, token)),
                    CarrierEvent::AckCopy(..) => {}
                }
            }
        }
        for (end, token) in reports {
            assert!(self.arrived.contains(&token), "packet {token} was reported before it arrived");
            let (from, _, is_delivered) = self.sent.get_mut(&token).expect("it has arrived");
            assert!(*from == end && !*is_delivered, "packet {token} was reported twice");
            (*is_delivered, self.delivered) = (true, self.delivered + 1);
        }
    }
}
