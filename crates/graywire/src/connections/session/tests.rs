//! A session's two ends in virtual time, on four rails that deliver in 100 µs.

use super::*;
use crate::{Settings, connections::handshake::RECEIVER};

pub const RAILS: usize = 4;
pub const NEAR: usize = 2;
const TICK: Duration = Duration::from_micros(100);
const MILLISECOND: Duration = Duration::from_millis(1);

struct Pair {
    now: Time,
    ends: [(Session, Arc<Connection>); 2],
    is_dead: [bool; RAILS],
    /// One that sends only in every 30th millisecond.
    slow: Option<usize>,
    /// What each rail has carried of the sender's.
    bytes: [usize; RAILS],
    pieces: u64,
}

/// A sender and a receiver on these `hosts`, with one connection.
pub fn ends(hosts: [u8; 2]) -> [(Session, Arc<Connection>); 2] {
    let greetings = [SENDER, RECEIVER].map(|rank| Greeting {
        token: rank.into(),
        number: 0,
        nics: (0..RAILS as u8)
            .map(|rail| ([10, rail, 0, hosts[rank as usize]], 1).into())
            .collect(),
        moves: 0,
        answers: None,
        port: 1,
        prefix_bits: 24,
        datagram_bytes: 8972,
        queue_bytes: 4 << 20,
        policy: Settings::new(0, 1).policy,
        traffic_class: 0,
        near: Some(NEAR as u8),
    });
    [0, 1].map(|end| {
        let terms = Terms::agree(&greetings[end], &greetings[1 - end], Key([1; 16]));
        let heap = Arc::new(PrivateHeap);
        let mut session = Session::new((0, &terms), 300 * LINGER, heap, Time::ZERO);
        let connection = Connection::new((1, 1));
        session.attach(connection.clone());
        (session, connection)
    })
}

impl Pair {
    fn new() -> Self {
        let mut pair = Self {
            now: Time::ZERO,
            ends: ends([0, 1]),
            is_dead: [false; RAILS],
            slow: None,
            bytes: [0; RAILS],
            pieces: 0,
        };
        pair.run(10 * MILLISECOND);
        pair
    }

    fn run(&mut self, span: Duration) {
        let (mut lent, mut frame) = (Rendezvous::new(Vec::new(), Key([2; 16])), [0; 9000]);
        for _ in 0..span.as_micros() / TICK.as_micros() {
            self.now = self.now + TICK;
            for (session, _) in &mut self.ends {
                session.receive(self.now, &Mutex::default(), &mut lent);
                session.advance(self.now);
            }
            for (end, rail) in
                [0, 1].into_iter().flat_map(|end| (0..RAILS).map(move |it| (end, it)))
            {
                if self.slow == Some(rail)
                    && !(self.now - Time::ZERO).as_millis().is_multiple_of(30)
                {
                    continue;
                }
                while let Some(outbound) =
                    self.ends[end].0.poll_outbound(self.now, rail, &mut frame)
                {
                    let (to, length) = outbound.fill(&mut frame);
                    if !self.is_dead[rail] && to as usize % RAILS == rail {
                        self.bytes[rail] += if end == 0 { length } else { 0 };
                        self.ends[1 - end].0.carrier(rail).handle_frame(self.now, &frame[..length]);
                    }
                }
            }
        }
    }

    /// Sends so many pieces, eight at a time. Returns the longest that any took, and each rail's
    /// percentage of their bytes.
    fn pass(&mut self, pieces: u64) -> (Duration, [usize; RAILS]) {
        let (mut longest, body) = (Duration::ZERO, Bytes::from(vec![7; 50_000]));
        self.bytes = [0; RAILS];
        for _ in 0..pieces / 8 {
            let (began, receiver) = (self.now, self.ends[1].1.clone());
            for number in self.pieces..self.pieces + 8 {
                let piece = Message::Piece { number, part: Part::Last };
                self.ends[0].0.send(self.now, (1, 1), piece, body.clone());
            }
            while receiver.arrived.lock().len() < 8 {
                assert!(self.now - began < 10 * LINGER, "it hangs");
                self.run(TICK);
            }
            self.pieces += 8;
            receiver.arrived.lock().clear();
            receiver.read.store(self.pieces, Relaxed);
            longest = longest.max(self.now - began);
        }
        (longest, self.bytes.map(|it| 100 * it / self.bytes.iter().sum::<usize>()))
    }

    fn is_closed(&self) -> bool {
        self.ends[0].1.is_closed.load(Relaxed)
    }
}

#[test]
fn a_dead_near_rail_is_left_for_all_the_others_and_is_taken_back() {
    let mut pair = Pair::new();
    assert!(pair.pass(1024).1[NEAR] >= 98);
    pair.is_dead[NEAR] = true;
    let (longest, shares) = pair.pass(1024);
    assert!(longest < 20 * MILLISECOND, "{longest:?}");
    assert!([0, 1, 3].iter().all(|&rail| shares[rail] >= 30), "{shares:?}");
    pair.is_dead[NEAR] = false;
    pair.run(LINGER);
    assert!(pair.pass(1024).1[NEAR] >= 98);
}

#[test]
fn a_standby_that_was_slow_gets_its_share_again() {
    let mut pair = Pair::new();
    (pair.is_dead[NEAR], pair.slow) = (true, Some(0));
    pair.pass(4096);
    let shares = pair.pass(1024).1;
    assert!(shares[0] < 5, "{shares:?}");
    pair.slow = None;
    pair.pass(4096);
    let shares = pair.pass(1024).1;
    assert!(shares[0] >= 30, "{shares:?}");
}

#[test]
fn a_closed_lifeline_ends_a_session_only_if_the_peer_then_fails_to_answer() {
    let mut pair = Pair::new();
    pair.is_dead[NEAR] = true;
    pair.ends[0].0.doubt(pair.now);
    pair.run(2 * LINGER);
    pair.is_dead = [true; RAILS];
    pair.run(2 * LINGER);
    assert!(!pair.is_closed());
    pair.ends[0].0.doubt(pair.now);
    pair.run(499 * MILLISECOND);
    assert!(!pair.is_closed());
    pair.run(2 * MILLISECOND);
    assert!(pair.is_closed() && pair.ends[0].0.is_flushed());
}

#[test]
fn the_fuzzers_seeds_still_begin_with_a_greeting() {
    for name in ["near-rail", "all-rails"] {
        let path = format!("{}/../../fuzz/corpus/session/{name}", env!("CARGO_MANIFEST_DIR"));
        let seed = std::fs::read(path).unwrap();
        let (greeting, _) = postcard::take_from_bytes::<Greeting>(&seed).unwrap();
        assert_eq!((greeting.nics.len(), greeting.near.is_some()), (2, name == "near-rail"));
        exercise(&seed);
    }
}

#[test]
fn a_pause_of_both_ends_is_no_silence_however_long_and_a_dead_network_still_is() {
    let mut pair = Pair::new();
    pair.ends.iter_mut().for_each(|it| it.0.deadline = 2 * LINGER);
    let is_unreachable = |pair: &Pair| pair.ends.iter().any(|it| it.0.is_unreachable());
    for ticks in 0..8 {
        let piece = Message::Piece { number: ticks.into(), part: Part::Last };
        pair.ends[0].0.send(pair.now, (1, 1), piece, Bytes::from_static(&[7; 50_000]));
        pair.ends[1].0.ask(pair.now);
        pair.is_dead = [true; RAILS];
        pair.run(ticks * TICK);
        (pair.now, pair.is_dead) = (pair.now + 1000 * LINGER, [false; RAILS]);
        for _ in 0..2000 {
            pair.run(TICK);
            assert!(!is_unreachable(&pair), "{ticks}");
        }
    }
    pair.is_dead = [true; RAILS];
    pair.run(2 * LINGER + 100 * MILLISECOND);
    assert!(is_unreachable(&pair));
}
