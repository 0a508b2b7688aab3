//! A ring of servers in virtual time, each of which sends to the next. A rail delivers in 100 µs.

mod last_links;

use bytes::Bytes;
use fastrand::Rng;
use graywire_net::Carriers;
use graywire_wire::{Key, Verdict, VerdictSource};
use parking_lot::Mutex;

use super::*;
use crate::connections::connection::{Message, Part};
use crate::connections::lending::Rendezvous;
use crate::connections::session::tests::{NEAR, RAILS, ends};

const STEP: Duration = Duration::from_micros(100);
const MILLISECOND: Duration = Duration::from_millis(1);
const PROMISED: Duration = Duration::from_millis(200);

struct Server {
    links: Links,
    /// To the next server, and from the last.
    sessions: Vec<Session>,
    /// The shares that its near link loses, up and down.
    loss: [f32; 2],
    /// Until when that link holds its frames, and until when the process is stopped.
    held_until: Time,
    stopped_until: Time,
    rulings: Vec<(Time, Ruling)>,
    port_losses: u64,
    /// The bytes that it has sent by its near link.
    sent_bytes: usize,
}

struct Ring {
    now: Time,
    servers: Vec<Server>,
    /// Whether payload goes by RDMA, at 25 GB/s, and so in no frame. If not, it is 0.4 GB/s.
    is_hidden: bool,
    random: Rng,
    /// The bytes that the near rail has carried, and that all have.
    bytes: [usize; 2],
    /// For each of server 1's links, the share that it loses of the frames that have at least so many bytes.
    faults: [(f32, usize); RAILS],
}

impl Ring {
    fn new(count: usize, is_hidden: bool, seed: u64) -> Self {
        let pairs = (0..count).map(|at| ends([at, (at + 1) % count].map(|it| it as u8)));
        let (senders, mut receivers): (Vec<_>, Vec<_>) = pairs.map(|[a, b]| (a.0, b.0)).unzip();
        receivers.rotate_right(1);
        let server = |(to, from)| {
            let (loss, held_until, stopped_until, rulings, port_losses, sent_bytes) =
                Default::default();
            let (links, sessions) = (Links::new(RAILS), vec![to, from]);
            Server {
                links,
                sessions,
                loss,
                held_until,
                stopped_until,
                rulings,
                port_losses,
                sent_bytes,
            }
        };
        let servers = senders.into_iter().zip(receivers).map(server).collect();
        let random = Rng::with_seed(seed);
        let (bytes, faults) = Default::default();
        let mut ring = Self { now: Time::ZERO, servers, is_hidden, random, bytes, faults };
        ring.run((50 + seed as u32 % 20) * MILLISECOND);
        ring
    }

    fn run(&mut self, span: Duration) {
        let (until, count) = (self.now + span, self.servers.len());
        while self.now < until {
            self.now = self.now + STEP;
            (0..count).for_each(|at| self.turn(at));
            for (at, rail) in (0..count).flat_map(|at| (0..RAILS).map(move |rail| (at, rail))) {
                self.carry((at, 0), (at + 1) % count, rail);
                self.carry((at, 1), (at + count - 1) % count, rail);
            }
        }
    }

    /// What the driver does.
    fn turn(&mut self, at: usize) {
        let (now, count) = (self.now, self.servers.len());
        let [last, next] = [count - 1, 1].map(|it| self.servers[(at + it) % count].loss);
        let Server { links, sessions, rulings, loss, port_losses, stopped_until, .. } =
            &mut self.servers[at];
        let (mut lent, micros) = (Rendezvous::new(Vec::new(), Key([2; 16])), now.0 / 1000);
        if now < *stopped_until {
            return;
        } else if !self.is_hidden && sessions[0].is_flushed() && micros.is_multiple_of(500) {
            let piece = Message::Piece { number: u64::MAX / 2, part: Part::Last };
            (0..4).for_each(|_| {
                sessions[0].send(now, (1, 1), piece, Bytes::from_static(&[7; 50_000]))
            });
        } else if self.is_hidden
            && micros.is_multiple_of(20_000)
            && links.judge.fault(NEAR).is_none()
        {
            // A port's counters are read this often, and show the losses of whole paths.
            *port_losses += ((loss[0] + loss[1] + last[0] + next[1]) * 120_000.0) as u64;
            links.handle_port(NEAR, *port_losses, micros * 50_000);
        }
        sessions.iter_mut().for_each(|it| it.receive(now, &Mutex::default(), &mut lent));
        if now >= links.wake {
            for ruling in links.review(now, &mut Vec::from_iter(sessions.iter_mut())) {
                let (link, version) = (ruling.link as u32, rulings.len() as u64 + 1);
                let verdict =
                    Verdict { link, judge: VerdictSource::Host, version, fault: ruling.fault };
                sessions.iter_mut().for_each(|it| it.handle_verdict(now, verdict));
                rulings.push((now, ruling));
            }
        }
        links.stir(now);
        sessions.iter_mut().for_each(|it| it.advance(now));
    }

    fn carry(&mut self, (from, session): (usize, usize), to: usize, rail: usize) {
        let (now, mut frame, ends) =
            (self.now, [0; 9000], [&self.servers[from], &self.servers[to]]);
        let is_held =
            ends.iter().any(|it| now < it.stopped_until || rail == NEAR && now < it.held_until);
        let loss = if rail == NEAR { ends[0].loss[0] + ends[1].loss[1] } else { 0.0 };
        while !is_held
            && let Some(outbound) =
                self.servers[from].sessions[session].poll_outbound(now, rail, &mut frame)
        {
            let (_, length) = outbound.fill(&mut frame);
            self.bytes =
                [self.bytes[0] + usize::from(rail == NEAR) * length, self.bytes[1] + length];
            self.servers[from].sent_bytes += usize::from(rail == NEAR) * length;
            let (share, least_bytes) = self.faults[rail];
            let is_struck = [from, to].contains(&1) && length >= least_bytes;
            if self.random.f32() >= loss + if is_struck { share } else { 0.0 } {
                self.servers[to].sessions[1 - session]
                    .carrier(rail)
                    .handle_frame(now, &frame[..length]);
            }
        }
    }

    fn rulings(&self) -> Vec<(usize, &(Time, Ruling))> {
        let each = self.servers.iter().enumerate();
        each.flat_map(|(at, it)| it.rulings.iter().map(move |it| (at, it))).collect()
    }

    /// For each server, whether it holds its near link faulty.
    fn blamed(&self) -> Vec<bool> {
        self.servers
            .iter()
            .map(|it| it.rulings.last().is_some_and(|it| it.1.fault.is_some()))
            .collect()
    }

    /// Whether every path by server 1's near link is out of service, at both its ends.
    fn has_left(&self) -> bool {
        let ends = [(0, 0), (1, 1), (1, 0), (2 % self.servers.len(), 1)];
        ends.iter().all(|&(at, session)| {
            let mut health =
                self.servers[at].sessions[session].multipath.health().excluded().iter();
            health.any(|&link| link as usize % RAILS == NEAR)
        })
    }

    /// Has server 1's near link drop so many whole bursts, as a full queue does.
    fn overflow(&mut self, bursts: usize) {
        for _ in 0..bursts {
            self.servers[1].loss = [1.0, 0.0];
            self.run(5 * STEP);
            self.servers[1].loss = [0.0; 2];
            self.run(3 * MILLISECOND);
        }
        self.run(TICK);
        assert!(self.servers[1].links.judge.is_suspect(NEAR));
    }

    /// The bytes that server 1 sends by its near link in so long a time.
    fn sent_in(&mut self, span: Duration) -> usize {
        self.servers[1].sent_bytes = 0;
        self.run(span);
        self.servers[1].sent_bytes
    }

    /// Gives server 1's near link this `loss`, and returns how long it takes to be left.
    fn strike(&mut self, loss: [f32; 2]) -> Duration {
        let onset = self.now;
        self.servers[1].loss = loss;
        if self.is_hidden && loss.contains(&1.0) {
            // No loss is counted, but its queue pairs stall.
            self.run(5 * MILLISECOND);
            self.servers[0].links.suspect(NEAR);
        }
        while !self.has_left() && self.now < onset + 10 * PROMISED {
            self.run(MILLISECOND);
        }
        self.now - onset
    }
}

#[test]
fn a_gray_or_dead_link_is_left_within_200_ms_and_only_its_own_server_names_it() {
    let seeds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(3, |it| it.parse().unwrap());
    let losses = [[0.005, 0.0], [0.0, 0.005], [0.005; 2], [0.05; 2], [0.0, 1.0], [1.0; 2]];
    for (is_hidden, loss) in [false, true].into_iter().flat_map(|it| losses.map(|loss| (it, loss)))
    {
        let mut spans = Vec::from_iter((0..seeds).map(|seed| {
            let mut ring = Ring::new(3, is_hidden, seed);
            let span = ring.strike(loss);
            ring.run(PROMISED);
            assert_eq!(ring.blamed(), [false, true, false], "{is_hidden} {loss:?} {seed}");
            assert!(
                ring.servers[1].rulings.iter().all(|it| it.1.peer.is_none() && it.1.link == NEAR)
            );
            span
        }));
        spans.sort();
        let (median, longest) = (spans[spans.len() / 2], spans[spans.len() - 1]);
        let late = spans.iter().filter(|&&it| it > PROMISED).count();
        println!(
            "by RDMA: {is_hidden}; {loss:?}: median {median:?}, longest {longest:?}, {late} late"
        );
        assert!(late <= spans.len() / 100);
    }
}

#[test]
fn two_servers_both_name_the_path_keep_off_it_and_take_it_back_when_it_is_mended() {
    for (is_hidden, loss) in [(false, 0.005), (true, 0.005), (false, 1.0)] {
        let mut ring = Ring::new(2, is_hidden, 1);
        assert!(ring.strike([loss; 2]) <= PROMISED);
        ring.run(15 * PROMISED);
        for Server { rulings, .. } in &ring.servers {
            assert!(!rulings.is_empty() && rulings.iter().all(|it| it.1.peer.is_some()));
        }
        ring.servers[1].loss = [0.0; 2];
        ring.run(8 * PROMISED);
        assert_eq!(ring.blamed(), [false; 2], "{is_hidden} {loss} {:?}", ring.rulings());
        ring.bytes = [0; 2];
        ring.run(PROMISED);
        assert!(is_hidden || ring.bytes[0] > ring.bytes[1] / 100 * 95, "{:?}", ring.bytes);
    }
}

#[test]
fn a_link_that_stays_gray_one_way_stays_out() {
    let seeds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(1, |it| it.parse().unwrap());
    let returns = (0..seeds).map(|seed| {
        let mut ring = Ring::new(3, true, seed);
        ring.strike([0.005, 0.0]);
        ring.run(50 * PROMISED);
        ring.rulings().iter().filter(|it| it.1.1.fault.is_none()).count()
    });
    let returns: usize = returns.sum();
    println!("{returns} returns in {} s", 10 * seeds);
    assert!(returns <= seeds as usize / 10);
}

#[test]
fn a_lossy_link_that_dies_is_said_to_be_dead() {
    let mut ring = Ring::new(3, false, 1);
    ring.strike([0.1; 2]);
    ring.servers[1].loss = [1.0; 2];
    ring.run(PROMISED);
    let said =
        Vec::from_iter(ring.rulings().iter().map(|it| (it.0, it.1.1.fault.unwrap().symptom)));
    assert_eq!(said, [(1, Symptom::Lossy), (1, Symptom::Silent)]);
}

#[test]
fn a_pause_of_a_link_or_of_a_process_is_no_verdict() {
    for (count, is_hidden) in [(2, false), (3, false), (2, true), (3, true)] {
        let mut ring = Ring::new(count, is_hidden, 1);
        for pause in [5, 10, 20, 50].map(|it| it * MILLISECOND) {
            ring.servers[1].held_until = ring.now + pause;
            ring.servers.iter_mut().filter(|_| is_hidden).for_each(|it| it.links.suspect(NEAR));
            ring.run(PROMISED);
            ring.servers[1].stopped_until = ring.now + 10 * pause;
            ring.run(10 * pause + PROMISED);
        }
        assert!(ring.rulings().is_empty(), "{count} {is_hidden} {:?}", ring.rulings());
    }
}

#[test]
fn a_paused_peer_is_sent_no_probes() {
    let mut ring = Ring::new(3, false, 1);
    ring.servers[1].stopped_until = Time::NEVER;
    ring.run(5 * PROMISED);
    let mut sessions = ring.servers.iter().flat_map(|it| &it.sessions);
    assert!(sessions.all(|it| it.rails.iter().all(|it| it.probe_bytes == 0)));
}

#[test]
fn what_a_full_socket_drops_is_not_held_against_its_link() {
    let mut ring = Ring::new(3, false, 1);
    ring.servers[1].loss = [0.0, 0.05];
    for _ in 0..100 {
        ring.servers[1].links.handle_overflow(ring.now, NEAR);
        ring.run(10 * MILLISECOND);
    }
    assert!(ring.servers[1].rulings.is_empty(), "{:?}", ring.rulings());
}

#[test]
fn a_sound_link_is_not_probed_even_if_it_loses_a_packet_in_100_000() {
    let mut ring = Ring::new(3, true, 1);
    (ring.servers[1].loss, ring.bytes) = ([1e-5; 2], [0; 2]);
    ring.run(10 * PROMISED);
    assert!(ring.servers[1].port_losses > 100 && ring.bytes[1] < 10_000, "{:?}", ring.bytes);
}

#[test]
fn a_queue_that_overflows_sets_off_one_short_test() {
    let mut ring = Ring::new(3, false, 1);
    ring.overflow(5);
    ring.is_hidden = true;
    let bytes = ring.sent_in(PROMISED);
    assert!(bytes < 2 * QUIET_FRAMES as usize * 9000, "{bytes}");
    let bytes = ring.sent_in(PROMISED);
    assert!(bytes < 1000 && ring.rulings().is_empty(), "{bytes}");
}

/// The link is under test when the verdict comes, and a peer asks for probes afterwards.
fn assert_carries_nothing_once_empty(judge: VerdictSource, symptom: Symptom) {
    let mut ring = Ring::new(3, false, 1);
    ring.overflow(5);
    ring.servers[1].held_until = ring.now + 2 * STEP;
    ring.run(STEP);
    let direction = Direction::Both;
    let fault = Some(LinkFault { symptom, direction, loss_ppm: 50_000, delay_us: 0, hold_ms: 0 });
    let verdict = Verdict { link: NEAR as u32, judge, version: 1, fault };
    ring.servers[1].sessions.iter_mut().for_each(|it| it.handle_verdict(ring.now, verdict));
    let onset = ring.now;
    while ring.servers[1].sessions.iter().any(|it| it.is_emptying(NEAR)) {
        assert!(ring.now < onset + PROMISED);
        ring.run(STEP);
    }
    ring.servers[1].links.suspect(NEAR);
    let order = Message::Probe { rail: NEAR as u8, frames: 100 };
    ring.servers[0].sessions[0].send(ring.now, (0, 0), order, Bytes::new());
    let bytes = ring.sent_in(PROMISED);
    assert!(bytes < 2000 && ring.has_left(), "{bytes}");
}

#[test]
fn a_link_that_an_agent_has_taken_out_carries_no_probes() {
    assert_carries_nothing_once_empty(VerdictSource::Agent, Symptom::Lossy);
}

#[test]
fn a_drained_link_carries_no_probes() {
    assert_carries_nothing_once_empty(VerdictSource::Operator, Symptom::Drained);
}

#[test]
fn the_probes_of_a_link_that_is_out_do_not_count_as_payload() {
    let mut ring = Ring::new(3, false, 1);
    ring.strike([0.005; 2]);
    let payload = |ring: &Ring| -> u64 {
        ring.servers[1].sessions.iter().map(|it| it.counters()[NEAR].transport.bytes_sent).sum()
    };
    let (before, bytes) = (payload(&ring), ring.sent_in(PROMISED) as u64);
    assert!(before > 0 && bytes > 1 << 20 && payload(&ring) - before < bytes / 50);
}
