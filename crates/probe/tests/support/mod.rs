//! A job on a modelled network: each NIC's transport and prober, joined as the engine joins them.

#[allow(dead_code, reason = "the transport's tests use the rest")]
#[path = "../../../transport/tests/support/star.rs"]
mod star;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use graywire_probe::{Batching, Prober, Reachability};
use graywire_topology::{Layout, NicMap};
use graywire_transport::{Endpoint, HEAD_BYTES, PrivateHeap, Recovery, TransportMessage};
use graywire_wire::frame::{HEADER_BYTES, MAX_OVERHEAD_BYTES, seal_on_path};
use graywire_wire::{Frame, FrameKind, Rank, Rate, Time, Verdict};
pub use star::{Fault, Links};
use star::{Host, Star};

pub const MS: Duration = Duration::from_millis(1);
pub const DIRECT: Links = Links {
    rate: Rate(1_000_000_000),
    delay: Duration::from_micros(25),
    frame_bytes: 1400,
    queue_frames: 256,
    managed: false,
};

pub struct Nic {
    pub transport: Endpoint,
    pub prober: Prober,
    is_direct: bool,
    /// If its process shares a core: it runs in one millisecond of so many, and in which.
    pub slice: (u64, u64),
    /// Whether frames wait for that core before the kernel can date them, as in a tunnel.
    pub is_tunnelled: bool,
    resumes_at: Time,
    /// What has arrived since it last ran, and when.
    socket: Vec<(Time, Vec<u8>)>,
    /// If no router joins the rails, its frames for the other rail. Those enter by the NIC of its own.
    pub astray: Option<Vec<(Rank, Vec<u8>)>>,
    /// One in so many of the datagrams that its probes share is lost on the way up, if not zero.
    pub loses_every: u32,
    shared_frames: u32,
    /// When the prober sent each of its frames.
    pub probed_at: Vec<Time>,
    /// The bytes of those that were small, and of the rest.
    pub probed_bytes: [usize; 2],
}

impl Nic {
    fn transport_wake(&self, spare: bool) -> Time {
        self.transport.next_wake(spare)
    }

    /// The first moment from `at` on in which its process has a core.
    fn next_run(&self, at: Time) -> Time {
        let ((period, own), ms) = (self.slice, at.0 / 1_000_000);
        match (own + period - ms % period) % period {
            0 => at,
            wait => Time((ms + wait).saturating_mul(1_000_000)),
        }
    }

    /// Forty frames share a datagram, if they may.
    fn is_lost_with_its_datagram(&mut self, frame: &[u8]) -> bool {
        if self.loses_every == 0 || Batching::of(frame) != Batching::Shared {
            return false;
        }
        self.shared_frames += 1;
        (1 + self.shared_frames / 40).is_multiple_of(self.loses_every)
    }

    fn read_socket(&mut self, now: Time) {
        for (arrived, bytes) in std::mem::take(&mut self.socket) {
            self.take(now, arrived, &Frame::parse(&bytes).unwrap());
        }
    }

    fn take(&mut self, now: Time, arrived: Time, frame: &Frame<'_>) {
        if self.is_direct {
            let is_astray = self.astray.is_some() && frame.source % 2 != frame.destination % 2;
            self.prober.handle_arrival(if self.is_tunnelled { now } else { arrived }, !is_astray);
        }
        match frame.kind {
            FrameKind::HostProbe => self.prober.handle_frame(now, frame),
            _ => {
                match frame.kind {
                    FrameKind::Data => self.prober.handle_payload(now),
                    FrameKind::Ack => self.prober.handle_acknowledgement(now),
                    _ => {}
                }
                self.transport.handle_frame(now, frame);
            }
        }
        while self.transport.poll_event().is_some() {}
        self.prober.observe(now, &mut self.transport);
    }
}

impl Host for Nic {
    fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        if self.next_run(now) == now {
            self.read_socket(now);
            return self.take(now, now, frame);
        }
        let Frame { kind, path, source, destination, body, .. } = *frame;
        let mut bytes = vec![0; body.len() + MAX_OVERHEAD_BYTES];
        bytes[HEADER_BYTES..][..body.len()].copy_from_slice(body);
        let length = seal_on_path(&mut bytes, kind, path, source, destination, body.len());
        bytes.truncate(length);
        self.socket.push((now, bytes));
        self.resumes_at = self.next_run(now);
    }

    fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        self.resumes_at = self.next_run(now);
        if self.resumes_at > now {
            return None;
        }
        self.read_socket(now);
        // As in the engine, full-size probes get only the room that payload leaves.
        let spare_for_probes = spare && self.transport_wake(true) > now;
        let mut probe = self.prober.poll_frame(now, spare_for_probes, out);
        while let (Some((to, length)), Some(astray)) = (probe, &mut self.astray)
            && to % 2 != Frame::parse(&out[..length]).unwrap().source % 2
        {
            astray.push((to, out[..length].to_vec()));
            probe = self.prober.poll_frame(now, spare_for_probes, out);
        }
        while probe.is_some_and(|(_, length)| self.is_lost_with_its_datagram(&out[..length])) {
            probe = self.prober.poll_frame(now, spare_for_probes, out);
        }
        self.probed_at.extend(probe.map(|_| now));
        probe.iter().for_each(|it| self.probed_bytes[usize::from(it.1 > 100)] += it.1);
        probe.or_else(|| self.transport.poll_frame(now, spare, out))
    }

    fn next_wake(&self, spare: bool) -> Time {
        let wake = self.prober.next_wake(spare).min(self.transport_wake(spare));
        if self.socket.is_empty() { wake.max(self.resumes_at) } else { self.resumes_at }
    }
}

/// Servers of two NICs, of which only those at the same place talk. Rank 0 is the usual victim.
pub struct Job {
    pub star: Star<Nic>,
    pub verdicts: Vec<(Time, Verdict)>,
    /// Whether the even ranks keep their links full.
    pub busy: bool,
    /// Loses the frames that go astray.
    pub random: fastrand::Rng,
}

impl Job {
    pub fn new(links: Links, servers: u32, seed: u64) -> Self {
        Self::with_loopbacks(false, links, servers, seed)
    }

    pub fn with_loopbacks(steered: bool, links: Links, servers: u32, seed: u64) -> Self {
        let map = Arc::new(NicMap::one_each(Arc::new(Layout::uniform(servers, 2, servers))));
        let nic = |rank| {
            let config = links.config(rank, Recovery::Selective);
            Nic {
                transport: Endpoint::new(config, Arc::new(PrivateHeap)),
                prober: Prober::new(
                    config,
                    map.clone(),
                    Reachability { cross_rail: false, steered },
                    Time::ZERO,
                ),
                is_direct: !links.managed,
                slice: (1, 0),
                is_tunnelled: false,
                resumes_at: Time::ZERO,
                socket: Vec::new(),
                astray: None,
                loses_every: 0,
                shared_frames: 0,
                probed_at: Vec::new(),
                probed_bytes: [0; 2],
            }
        };
        let star = Star::new(links, (0..2 * servers).map(nic).collect(), seed);
        Self { star, verdicts: Vec::new(), busy: false, random: fastrand::Rng::with_seed(!seed) }
    }

    /// Does the engine's part each millisecond: sends traffic, passes liveness checks on, and floods
    /// verdicts.
    pub fn run(&mut self, span: Duration) {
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
        let Nic { transport, prober, .. } = &mut self.star.hosts[rank];
        if self.star.faults[rank].paused_until <= now {
            prober.observe(now, transport);
        }
        // Half of each 200 ms is spent computing.
        let sending = self.busy && now.0 / 100_000_000 % 2 == 1;
        while sending && rank.is_multiple_of(2) && transport.backlog_bytes() < 1 << 19 {
            for to in (0..ranks).step_by(2).filter(|&to| to != rank) {
                let message =
                    TransportMessage { head: [0; HEAD_BYTES], body: vec![0; 1 << 15].into() };
                transport.send(now, to as Rank, 0, message, false);
            }
        }
    }

    fn relay(&mut self, rank: usize) {
        let now = self.star.now;
        for (to, frame) in self.star.hosts[rank].astray.as_mut().map_or(vec![], std::mem::take) {
            let [from, by] = [rank, to as usize ^ 1].map(|nic| self.star.faults[nic]);
            if self.random.f64() < (1.0 - from.loss_up) * (1.0 - by.loss_down) {
                self.star.inject(to, frame);
            }
        }
        while let Some((to, liveness_check)) = self.star.hosts[rank].prober.poll_local() {
            if self.star.faults[to as usize].paused_until <= now {
                self.star.hosts[to as usize].prober.handle_local(now, liveness_check);
            }
        }
        while let Some(verdict) = self.star.hosts[rank].prober.poll_verdict() {
            for nic in &mut self.star.hosts {
                nic.prober.set_excluded(verdict.link, verdict.fault.is_some());
            }
            self.verdicts.push((now, verdict));
        }
    }

    /// Gives rank 0 the fault, and returns how many milliseconds the first verdict took.
    pub fn detect(&mut self, fault: Fault) -> u128 {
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

    pub fn blamed(&self) -> BTreeSet<Rank> {
        self.verdicts.iter().map(|(_, verdict)| verdict.link).collect()
    }
}

pub fn down(loss_down: f64) -> Fault {
    Fault { loss_down, ..Fault::default() }
}

pub fn up(loss_up: f64) -> Fault {
    Fault { loss_up, ..Fault::default() }
}
