//! A flow of trains, in datagrams, with a meddler on the link.

use std::sync::Arc;
use std::time::Duration;

use graywire::fuzz::cargo::{LatestTrains, MARK, start_after};
use graywire_engine::NicMap;
use graywire_multipath::{Carrier, CarrierEvent, Packet};
use graywire_nic::{FrameCarrier, Monitoring};
use graywire_plan::Layout;
use graywire_transport::{PrivateHeap, Recovery, TransportConfig};
use graywire_wire::datagram::Envelope;
use graywire_wire::{Rank, Time};

use crate::forge::Hop;
use crate::tape::Tape;
use crate::{KEY, forge};

const DATAGRAM_BYTES: usize = 1400;
const MESSAGES: u8 = 100;
/// The meddler stops after so many milliseconds, and the flow then has as many more as it needs.
const MEDDLING_MS: u32 = 200;
const MOST_MS: u32 = 60_000;

/// Datagrams are dropped, and preceded by altered copies. Unless the meddler has the key, each
/// message must still arrive once, whole and in order.
pub fn trains(input: &[u8]) {
    let mut tape = Tape(input);
    let (has_key, bytes) = (tape.pick(&[false, true]), tape.pick(&[14_000, 30_000]));
    let message = |it: u8| Packet {
        head: [it; _],
        body: Vec::from_iter((0..251).map(|at| at ^ it))
            .repeat(bytes / 251 + usize::from(it % 8))
            .into(),
    };
    let (mut now, [mut sender, mut receiver]) = (Time::ZERO, [0, 1].map(carrier));
    (0..MESSAGES).for_each(|it| sender.send(now, 1, it.into(), message(it), false));
    let (mut latest, mut forger) = (LatestTrains::default(), forge::Forger::default());
    let (mut out, mut received, mut trains) = ([0; 2048], 0, 0);
    for tick in 0..if has_key { MEDDLING_MS } else { MOST_MS } {
        now = now + Duration::from_millis(1);
        while let Some(frame) = sender.poll_frame(now, &mut out) {
            let (head, cargo) = (&out[..frame.length], frame.cargo.unwrap_or_default());
            if !cargo.is_empty() {
                forger.observe(head, Hop::Up(0));
                trains += 1;
            }
            // Trains begin once the windows have opened, which a loss would put off.
            let how = if trains > 0 && tick < MEDDLING_MS { tape.byte() } else { 0 };
            let real = run(head, &cargo);
            let mut runs = Vec::new();
            if how & 1 != 0 {
                let mut head = head.to_vec();
                tape.alter(&mut head);
                if has_key {
                    forger.sign(&mut head, Hop::Up(0))
                } else {
                    forge::checksum(&mut head)
                };
                runs.push(run(&head, &cargo));
            }
            if how & 2 != 0 {
                runs.push(real.clone());
                tape.alter(runs.last_mut().expect("it was just added"));
            }
            runs.extend((how & 12 != 12).then_some(real));
            // The kernel gives a run of datagrams at once, or one by one.
            let step = if how & 16 == 0 { usize::MAX } else { DATAGRAM_BYTES };
            for run in runs.iter().flat_map(|it| it.chunks(step)) {
                latest.split(None, (run, DATAGRAM_BYTES), |it| it.give_to(&mut receiver, now));
            }
        }
        pass_frames(now, &mut receiver, &mut sender);
        while let Some(event) = receiver.poll_event() {
            if let (CarrierEvent::Received(Packet { head, body }), false) = (event, has_key) {
                let sent = message(received);
                assert!(head == sent.head && body == sent.body, "message {received} is wrong");
                received += 1;
            }
        }
        if received == MESSAGES {
            break;
        }
    }
    assert!(has_key || received == MESSAGES, "the flow has stalled");
    assert!(trains > 0, "the flow sent no train");
}

/// A frame and its cargo, before they are cut into datagrams.
fn run(frame: &[u8], cargo: &[u8]) -> Vec<u8> {
    let envelope = Envelope { tag: MARK, ..Envelope::default() }.to_bytes();
    let mut bytes = [&envelope[..], &(frame.len() as u16).to_le_bytes(), frame].concat();
    if !cargo.is_empty() {
        bytes.resize(start_after(bytes.len()), 0);
        bytes.extend(cargo);
    }
    bytes
}

pub(crate) fn pass_frames(now: Time, from: &mut FrameCarrier, to: &mut FrameCarrier) {
    let mut out = [0; 2048];
    while let Some(frame) = from.poll_frame(now, &mut out) {
        let run = run(&out[..frame.length], &frame.cargo.unwrap_or_default());
        LatestTrains::default().split(None, (&run, DATAGRAM_BYTES), |it| it.give_to(to, now));
    }
}

/// One of the two ends of a link.
pub(crate) fn carrier(rank: Rank) -> FrameCarrier {
    let config = TransportConfig {
        rank,
        incarnation: 0,
        key: KEY,
        recovery: Recovery::Selective,
        frame_bytes: 1200,
        rate: None,
        round_trip: Duration::from_millis(1),
        queue_bytes: 4 << 20,
        oversubscribed: None,
        authenticate_data: true,
        repath: false,
        scale: Default::default(),
    };
    let map = Arc::new(NicMap::one_each(Arc::new(Layout::uniform(2, 1, 2))));
    let mut it =
        FrameCarrier::new(config, Monitoring::Off, &map, Arc::new(PrivateHeap), Time::ZERO);
    it.allow_trains();
    it
}
