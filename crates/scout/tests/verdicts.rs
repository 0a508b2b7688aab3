//! Scouts on a modelled network: the right link is blamed, soon, and no other ever is.

#[allow(dead_code, reason = "the transport's tests use the rest")]
#[path = "../../transport/tests/support/star.rs"]
mod star;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use graywire_plan::Layout;
use graywire_scout::{Reach, Scout};
use graywire_transport::{Config, Endpoint, HEAD_BYTES, Message, PrivateHeap, Recovery};
use graywire_wire::{Direction, Frame, Kind, Rank, Rate, Symptom, Time, Verdict};
use star::{Fault, Host, Links, Star};

const MS: Duration = Duration::from_millis(1);
const DIRECT: Links = Links {
    rate: Rate(1_000_000_000),
    delay: Duration::from_micros(25),
    frame_bytes: 1400,
    queue_frames: 256,
    managed: false,
};

struct Nic {
    transport: Endpoint,
    scout: Scout,
    /// When the scout sent each of its frames.
    probed_at: Vec<Time>,
}

impl Nic {
    fn transport_wake(&self, spare: bool) -> Time {
        self.transport.next_wake(spare).max(self.scout.hushed_until())
    }
}

impl Host for Nic {
    fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        match frame.kind {
            Kind::Scout => self.scout.handle_frame(now, frame),
            _ => {
                self.scout.handle_traffic(now, frame.body.len());
                self.transport.handle_frame(now, frame);
            }
        }
        while self.transport.poll_event().is_some() {}
        self.scout.observe(now, &mut self.transport);
    }

    fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        // As in the engine, full-size probes get only the room that payload leaves.
        let spare_for_probes = spare && self.transport_wake(true) > now;
        let probe = self.scout.poll_frame(now, spare_for_probes, out);
        self.probed_at.extend(probe.map(|_| now));
        if probe.is_some() || now < self.scout.hushed_until() {
            return probe;
        }
        let frame = self.transport.poll_frame(now, spare, out);
        frame.inspect(|&(_, bytes)| self.scout.handle_traffic(now, bytes))
    }

    fn next_wake(&self, spare: bool) -> Time {
        self.scout.next_wake(spare).min(self.transport_wake(spare))
    }
}

/// Servers of two NICs, of which only those at the same place talk. Rank 0 is the usual victim.
struct Job {
    star: Star<Nic>,
    verdicts: Vec<(Time, Verdict)>,
    /// Whether the even ranks keep their links full.
    busy: bool,
}

impl Job {
    fn new(links: Links, servers: u32, seed: u64) -> Self {
        Self::with_mirrors(false, links, servers, seed)
    }

    fn with_mirrors(steered: bool, links: Links, servers: u32, seed: u64) -> Self {
        let layout = Arc::new(Layout::uniform(servers, 2, servers));
        let nic = |rank| {
            let config = links.config(rank, Recovery::Selective);
            Nic {
                transport: Endpoint::new(config, Arc::new(PrivateHeap)),
                scout: Scout::new(
                    config,
                    layout.clone(),
                    Reach { cross_rail: false, steered },
                    Time::ZERO,
                ),
                probed_at: Vec::new(),
            }
        };
        let star = Star::new(links, (0..2 * servers).map(nic).collect(), seed);
        Self { star, verdicts: Vec::new(), busy: false }
    }

    /// Does the engine's part each millisecond: sends traffic, passes hails on, and floods verdicts.
    fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.star.run(MS);
            for rank in 0..self.star.hosts.len() {
                self.load(rank);
                self.relay(rank);
            }
        }
    }

    fn load(&mut self, rank: usize) {
        let (now, ranks) = (self.star.now, self.star.hosts.len());
        let transport = &mut self.star.hosts[rank].transport;
        // Half of each 200 ms is spent computing.
        let sending = self.busy && now.0 / 100_000_000 % 2 == 1;
        while sending && rank.is_multiple_of(2) && transport.backlog_bytes() < 1 << 19 {
            for to in (0..ranks).step_by(2).filter(|&to| to != rank) {
                let message = Message { head: [0; HEAD_BYTES], body: vec![0; 1 << 15].into() };
                transport.send(now, to as Rank, 0, message, false);
            }
        }
    }

    fn relay(&mut self, rank: usize) {
        let now = self.star.now;
        while let Some((to, hail)) = self.star.hosts[rank].scout.poll_local() {
            if self.star.faults[to as usize].paused_until <= now {
                self.star.hosts[to as usize].scout.handle_local(now, hail);
            }
        }
        while let Some(verdict) = self.star.hosts[rank].scout.poll_verdict() {
            for nic in &mut self.star.hosts {
                nic.scout.set_excluded(verdict.link, verdict.sickness.is_some());
            }
            self.verdicts.push((now, verdict));
        }
    }

    /// Gives rank 0 the fault, and returns how many milliseconds the first verdict took.
    fn detect(&mut self, fault: Fault) -> u128 {
        self.run(100 * MS);
        let onset = self.star.now;
        self.star.faults[0] = fault;
        while self.verdicts.is_empty() {
            assert!(self.star.now - onset < 5000 * MS, "{fault:?} was missed");
            self.run(MS);
        }
        self.run(100 * MS);
        (self.verdicts[0].0 - onset).as_millis()
    }

    fn blamed(&self) -> BTreeSet<Rank> {
        self.verdicts.iter().map(|(_, verdict)| verdict.link).collect()
    }
}

fn down(loss_down: f64) -> Fault {
    Fault { loss_down, ..Fault::default() }
}

fn up(loss_up: f64) -> Fault {
    Fault { loss_up, ..Fault::default() }
}

/// The table is a snapshot, so a regression is a diff.
#[test]
fn time_to_a_verdict() {
    let large = |fault| Fault { min_bytes: 1000, ..fault };
    let faults = [
        ("dead down", down(1.0), Symptom::Silent, Direction::Both),
        ("dead up", up(1.0), Symptom::Silent, Direction::Both),
        ("5% up", up(0.05), Symptom::Lossy, Direction::Up),
        ("0.5% down", down(0.005), Symptom::Lossy, Direction::Down),
        ("0.5% up", up(0.005), Symptom::Lossy, Direction::Up),
        ("0.5% of large", large(down(0.005)), Symptom::Lossy, Direction::Down),
        ("all large", large(up(1.0)), Symptom::Lossy, Direction::Up),
    ];
    let mut table = String::from("ms, of 7 seeds              median  worst\n");
    for (name, links, busy, mirrors) in [
        ("idle", Links::LONG, false, false),
        ("busy", Links::LONG, true, false),
        ("direct", DIRECT, true, false),
        ("resting", DIRECT, false, false),
        ("mirror", Links::LONG, false, true),
        ("+ busy", Links::LONG, true, true),
    ] {
        // A resting NIC in direct mode sends no full-size probes.
        let tried = if busy || links.managed { &faults[..] } else { &faults[..5] };
        for &(what, fault, symptom, direction) in tried {
            // A mirror's probe goes both ways.
            let direction = if mirrors { Direction::Both } else { direction };
            let mut times: Vec<_> = (0..7)
                .map(|seed| {
                    let mut job = Job { busy, ..Job::with_mirrors(mirrors, links, 4, seed) };
                    let took = job.detect(fault);
                    assert_eq!(job.blamed(), [0].into(), "{name} {what}");
                    let sickness = job.verdicts[0].1.sickness.unwrap();
                    assert_eq!(
                        (sickness.symptom, sickness.direction),
                        (symptom, direction),
                        "{name} {what}"
                    );
                    took
                })
                .collect();
            times.sort_unstable();
            table += &format!("{name:8}{what:18}{:8}{:7}\n", times[3], times[6]);
        }
    }
    insta::assert_snapshot!(table);
}

#[test]
fn with_two_servers_only_the_ends_of_the_sick_path_are_blamed() {
    for fault in [down(0.005), up(1.0)] {
        let mut job = Job { busy: true, ..Job::new(DIRECT, 2, 1) };
        assert!(job.detect(fault) < 500);
        assert!(job.blamed().is_subset(&[0, 2].into()));
        job.star.faults[0] = Fault::default();
        job.busy = false;
        job.run(3000 * MS);
        let returns = job.verdicts.iter().filter(|(_, it)| it.sickness.is_none());
        assert_eq!(returns.count(), job.blamed().len());
    }
}

#[test]
fn peers_that_are_absent_or_stall_take_no_link_out() {
    for (links, servers) in [(Links::LONG, 4), (DIRECT, 4), (DIRECT, 2)] {
        let mut job = Job { busy: true, ..Job::new(links, servers, 1) };
        for fault in &mut job.star.faults[2..] {
            fault.paused_until = Time::ZERO + 1000 * MS;
        }
        job.run(1200 * MS);
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let rank = random.usize(..job.star.faults.len());
            let until = &mut job.star.faults[rank].paused_until;
            *until = (*until).max(job.star.now + random.u32(1..300) * MS);
            job.run(30 * MS);
        }
        assert_eq!(job.verdicts, []);
    }
}

#[test]
fn congestion_noise_and_disorder_take_no_link_out() {
    let mut job = Job { busy: true, ..Job::new(Links { queue_frames: 128, ..Links::LONG }, 4, 1) };
    job.star.faults.fill(Fault {
        loss_up: 1e-5,
        loss_down: 1e-5,
        disorder: 0.001,
        ..Fault::default()
    });
    for _ in 0..150 {
        job.star.flood(0, 1024);
        job.run(20 * MS);
    }
    assert!(job.star.queue_drops > 1000);
    assert_eq!(job.verdicts, []);
}

#[test]
fn short_queues_that_drop_without_marking_take_no_link_out() {
    let mut job = Job { busy: true, ..Job::new(Links { queue_frames: 32, ..DIRECT }, 4, 1) };
    for nic in job.star.hosts.iter_mut().zip(0..) {
        // As in direct mode, the windows are made to fit the socket, and know nothing of the switch.
        let config = DIRECT.config(nic.1, Recovery::Selective);
        let config = Config { queue_bytes: 4 << 20, ..config };
        nic.0.transport = Endpoint::new(config, Arc::new(PrivateHeap));
    }
    job.run(2000 * MS);
    assert!(job.star.queue_drops > 10_000, "{}", job.star.queue_drops);
    assert_eq!(job.verdicts, []);
    assert!(job.detect(down(0.005)) < 500);
    assert_eq!(job.blamed(), [0].into());
}

#[test]
fn a_flapping_link_stays_out_and_returns_once_healed() {
    for links in [Links::LONG, DIRECT] {
        let mut job = Job::new(links, 4, 1);
        for _ in 0..10 {
            (job.star.faults[0], job.busy) = (down(0.2), true);
            job.run(150 * MS);
            (job.star.faults[0], job.busy) = (Fault::default(), false);
            job.run(850 * MS);
        }
        job.run(19_000 * MS);
        let returns = job.verdicts.iter().filter(|(_, it)| it.sickness.is_none());
        assert!((1..=4).contains(&returns.count()));
        assert_eq!(job.verdicts.last().unwrap().1.sickness, None);
        assert!(job.verdicts.is_sorted_by(|a, b| a.1.version < b.1.version));
        assert_eq!(job.blamed(), [0].into());
    }
}

#[test]
fn an_idle_nic_in_direct_mode_sends_little() {
    let mut job = Job::new(DIRECT, 8, 1);
    job.run(1000 * MS);
    // A wake-up costs as much as some twenty datagrams.
    for nic in &job.star.hosts {
        let wakes = nic.probed_at.chunk_by(|&earlier, &later| later - earlier < MS).count();
        assert!(wakes <= 40 && nic.probed_at.len() <= 1200, "{wakes}, {}", nic.probed_at.len());
    }
}
