//! Whatever is done to the ends and the frames, messages arrive whole, and only then are acknowledged.

mod support;

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_transport::Recovery;
use graywire_wire::frame::{HEADER_BYTES, TRAILER_BYTES, seal};
use graywire_wire::{Frame, FrameKind, Key, Rank, Time};
use proptest::prelude::*;
use support::star::{Fault, Links, Star};
use support::{BOTH, MS, Peer};

const HOSTS: Rank = 3;
const LINKS: Links = Links { frame_bytes: 256, queue_frames: 32, ..Links::LONG };

#[derive(Clone, Debug)]
enum Step {
    Send { from: Rank, hop: Rank, bytes: usize, urgent: bool },
    Withdraw { at: Rank, mask: u64 },
    Restart(Rank),
    Replay(u64),
    Break { at: Rank, loss_up: f64, loss_down: f64, disorder: f64 },
    Run(u64),
}

fn step() -> impl Strategy<Value = Step> {
    let bytes = prop_oneof![Just(0), Just(256), Just(2048), 0..6000_usize];
    let rate = || prop_oneof![Just(0.0), 0.0..0.4, Just(1.0)];
    prop_oneof![
        8 => (0..HOSTS, 1..HOSTS, bytes, any::<bool>())
            .prop_map(|(from, hop, bytes, urgent)| Step::Send { from, hop, bytes, urgent }),
        2 => (0..HOSTS, any::<u64>()).prop_map(|(at, mask)| Step::Withdraw { at, mask }),
        1 => (0..HOSTS).prop_map(Step::Restart),
        2 => any::<u64>().prop_map(Step::Replay),
        1 => (0..HOSTS, rate(), rate(), 0.0..0.3)
            .prop_map(|(at, loss_up, loss_down, disorder)| Step::Break { at, loss_up, loss_down, disorder }),
        8 => prop_oneof![0..100_u64, 0..8000_u64].prop_map(Step::Run),
    ]
}

/// Each message's sender and receiver.
type Routes = BTreeMap<u64, (Rank, Rank)>;

/// Applies one step. `owed` holds the messages that were neither withdrawn nor lost with their sender.
fn apply(star: &mut Star<Peer>, step: Step, sent: &mut Routes, owed: &mut Routes) {
    match step {
        Step::Send { from, hop, bytes, urgent } => {
            let (token, to) = (sent.len() as u64, (from + hop) % HOSTS);
            star.send(from, to, token, bytes, urgent);
            sent.insert(token, (from, to));
            owed.insert(token, (from, to));
        }
        Step::Withdraw { at, mask } => {
            let endpoint = &mut star.hosts[at as usize].endpoint;
            for token in endpoint.withdraw(|_, token| mask >> (token % 64) & 1 != 0) {
                assert!(owed.remove(&token).is_some());
            }
        }
        Step::Restart(rank) => {
            star.hosts[rank as usize].restart();
            owed.retain(|_, route| route.0 != rank);
        }
        Step::Replay(seed) => {
            let mut random = fastrand::Rng::with_seed(seed);
            let recording = star.recording.clone().unwrap_or_default();
            let skipped = random.usize(..=recording.len());
            for (to, frame) in recording.into_iter().skip(skipped).filter(|_| random.u8(..8) > 0) {
                star.inject(to, frame);
            }
        }
        Step::Break { at, loss_up, loss_down, disorder } => {
            star.faults[at as usize] = Fault { loss_up, loss_down, disorder, ..Fault::default() };
        }
        Step::Run(micros) => star.run(Duration::from_micros(micros)),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn messages_arrive_whole_through_restarts_withdrawals_and_replays(
        steps in prop::collection::vec(step(), 1..120),
        recovery in prop::sample::select(&BOTH[..]),
        authenticate_data: bool,
        seed: u64,
    ) {
        let config = |rank| graywire_transport::TransportConfig { authenticate_data, ..LINKS.config(rank, recovery) };
        let mut star = Star::new(LINKS, (0..HOSTS).map(|rank| Peer::new(config(rank))).collect(), seed);
        star.recording = Some(Vec::new());
        let (mut sent, mut owed) = (Routes::new(), Routes::new());
        for step in steps {
            apply(&mut star, step, &mut sent, &mut owed);
            for token in star.hosts.iter().flat_map(|peer| &peer.delivered) {
                prop_assert!(star.hosts[sent[token].1 as usize].received.contains(token));
            }
        }
        star.faults.fill(Fault::default());
        prop_assert!(star.drain() < 500 * MS);
        for (token, &(from, to)) in &owed {
            prop_assert!(star.hosts[from as usize].delivered.contains(token));
            prop_assert!(star.hosts[to as usize].received.contains(token));
        }
        prop_assert!(star.hosts.iter().all(|peer| peer.endpoint.backlog_bytes() == 0));
    }

    /// A stranger can mend the CRC, so only tags stand between it and the receiver.
    #[test]
    fn altered_frames_change_nothing_that_is_authenticated(
        edits in prop::collection::vec(any::<(usize, usize, u8, bool)>(), 1..200),
        recovery in prop::sample::select(&BOTH[..]),
        urgent: bool,
    ) {
        let config = |rank| graywire_transport::TransportConfig { authenticate_data: !urgent, ..LINKS.config(rank, recovery) };
        let run = |forgeries: Vec<(Rank, Vec<u8>)>| {
            let mut star = Star::new(LINKS, vec![Peer::new(config(0)), Peer::new(config(1))], 1);
            star.recording = Some(Vec::new());
            star.send(0, 1, 1, 1000, urgent);
            for (to, frame) in forgeries {
                star.inject(to, frame);
            }
            star.drain();
            assert_eq!(star.hosts[1].received, [1]);
            star.recording.unwrap()
        };
        let honest = run(Vec::new());
        let forge = |&(which, at, flip, cut): &(usize, usize, u8, bool)| {
            let (to, mut bytes) = honest[which % honest.len()].clone();
            let Frame { kind, source, .. } = Frame::parse(&bytes).unwrap();
            let body_bytes = bytes.len() - HEADER_BYTES - TRAILER_BYTES;
            bytes[HEADER_BYTES + at % body_bytes] ^= flip.max(1);
            let length = seal(&mut bytes, kind, source, to, if cut { at % body_bytes } else { body_bytes });
            bytes.truncate(length);
            (to, bytes)
        };
        let mut forgeries: Vec<_> = edits.iter().map(forge).collect();
        // The true first frame opens the stream, so that the forgeries are given every chance.
        forgeries.insert(0, honest[0].clone());
        run(forgeries);
    }
}

#[test]
fn another_job_is_not_heard() {
    let mut star = Star::of(LINKS, 2, Recovery::Selective, 1);
    star.hosts[0] = Peer::new(graywire_transport::TransportConfig {
        key: Key([8; 16]),
        ..star.hosts[0].config
    });
    star.send(0, 1, 1, 5000, false);
    star.run(100 * MS);
    assert!(star.hosts[1].received.is_empty());
    assert!(star.hosts[1].endpoint.counters().frames_rejected > 0);
}

#[test]
fn nothing_of_a_withdrawn_message_is_sent() {
    let mut star = Star::of(LINKS, 2, Recovery::GoBackN, 1);
    star.faults[1].loss_down = 0.1;
    star.send(0, 1, 1, 1 << 20, false);
    star.run(20 * MS);
    assert_eq!(star.hosts[0].endpoint.withdraw(|_, _| true), [1]);
    star.recording = Some(Vec::new());
    star.run(500 * MS);
    assert!(star.recording.unwrap().iter().all(|(to, _)| *to == 0));
}

/// Long payloads have another digest where trains are allowed.
#[test]
fn a_tag_covers_every_byte_of_its_payload() {
    for (bytes, has_trains) in [(1, false), (1024, false), (1023, true), (1024, true)] {
        let [mut sender, mut receiver] =
            [0, 1].map(|rank| Peer::new(Links::LONG.config(rank, Recovery::Selective)));
        if has_trains {
            sender.endpoint.allow_trains();
        }
        sender.endpoint.send(Time::ZERO, 1, 0, support::message(0, bytes), true);
        let mut frame = [0; 2048];
        let (_, length) = sender.endpoint.poll_frame(Time::ZERO, true, &mut frame).unwrap();
        assert_eq!(frame[HEADER_BYTES] >> 7 == 1, has_trains && bytes == 1024);
        let mut deliver = |frame: &[u8]| {
            receiver.endpoint.handle_frame(Time::ZERO, &Frame::parse(&frame[..length]).unwrap());
            receiver.take_events();
            (receiver.endpoint.counters().frames_rejected, receiver.received.len())
        };
        for (count, at) in (1..).zip(length - TRAILER_BYTES - bytes..length - TRAILER_BYTES) {
            let mut forged = frame;
            forged[at] ^= 1;
            seal(&mut forged, FrameKind::Data, 0, 1, length - HEADER_BYTES - TRAILER_BYTES);
            assert_eq!(deliver(&forged), (count, 0));
        }
        assert_eq!(deliver(&frame), (bytes as u64, 1));
    }
}
