//! Hosts around one switch, in virtual time: paced links, tail-drop queues that mark, and faults.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_transport::{Recovery, TransportConfig};
use graywire_wire::frame::{MAX_OVERHEAD_BYTES, mark_congested};
use graywire_wire::{Frame, Key, Rank, Rate, Time};

/// What is plugged into a link.
pub trait Host {
    fn handle_frame(&mut self, now: Time, frame: &Frame<'_>);
    fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<(Rank, usize)>;
    fn next_wake(&self, spare: bool) -> Time;
}

/// What all links are like.
#[derive(Clone, Copy, Debug)]
pub struct Links {
    pub rate: Rate,
    pub delay: Duration,
    pub frame_bytes: usize,
    pub queue_frames: usize,
    /// Whether hosts are told the rate, and the switch marks. Neither is so in direct mode.
    pub managed: bool,
}

impl Links {
    /// The links of the gray-link scenario, with about 200 frames in flight.
    pub const LONG: Self = Self {
        rate: Rate(400_000_000),
        delay: Duration::from_millis(1),
        frame_bytes: 1024,
        queue_frames: 256,
        managed: true,
    };

    pub fn config(&self, rank: Rank, recovery: Recovery) -> TransportConfig {
        TransportConfig {
            rank,
            incarnation: 0,
            key: Key([7; 16]),
            recovery,
            frame_bytes: self.frame_bytes,
            rate: self.managed.then_some(self.rate),
            round_trip: 4 * (self.delay + self.rate.time_for(self.frame_bytes / 2)),
            queue_bytes: self.queue_frames * self.frame_bytes,
            oversubscribed: None,
            authenticate_data: false,
            repath: true,
            scale: Default::default(),
        }
    }
}

/// What is wrong with one host and its link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fault {
    pub loss_up: f64,
    pub loss_down: f64,
    /// Smaller frames are spared.
    pub min_bytes: usize,
    /// Larger frames toward the host are all dropped.
    pub mtu_bytes: Option<usize>,
    /// The queue toward the host holds only so many bytes, and so may refuse a large frame and admit a small one.
    pub queue_bytes: Option<usize>,
    /// The chance that a frame toward the host is late, and that it comes twice.
    pub disorder: f64,
    /// The process does not run until then, and its socket holds one queue's worth.
    pub paused_until: Time,
}

#[derive(Clone, Copy, Default)]
struct Port {
    up_free_at: Time,
    down_free_at: Time,
    socket_bytes: usize,
}

enum Stop {
    Switch,
    Socket,
    Host,
}

pub struct Star<H> {
    pub links: Links,
    pub hosts: Vec<H>,
    pub faults: Vec<Fault>,
    pub now: Time,
    pub queue_drops: u64,
    pub wire_bytes: u64,
    /// Every frame sent, if it is `Some`.
    pub recording: Option<Vec<(Rank, Vec<u8>)>>,
    ports: Vec<Port>,
    moving: BTreeMap<(Time, u64), (Stop, Rank, Vec<u8>)>,
    moves: u64,
    random: fastrand::Rng,
    out: Vec<u8>,
}

impl<H: Host> Star<H> {
    pub fn new(links: Links, hosts: Vec<H>, seed: u64) -> Self {
        Self {
            links,
            faults: vec![Fault::default(); hosts.len()],
            ports: vec![Port::default(); hosts.len()],
            hosts,
            now: Time::ZERO,
            queue_drops: 0,
            wire_bytes: 0,
            recording: None,
            moving: BTreeMap::new(),
            moves: 0,
            random: fastrand::Rng::with_seed(seed),
            out: vec![0; links.frame_bytes + MAX_OVERHEAD_BYTES],
        }
    }

    /// Runs for `span`, or until `done`, and says whether it was.
    pub fn run_until(&mut self, span: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now + span;
        while !done(self) {
            let (wake, rank) =
                (0..self.hosts.len()).map(|rank| (self.wake(rank), rank)).min().unwrap();
            let arrival = self.moving.first_key_value().map_or(Time::NEVER, |(key, _)| key.0);
            self.now = self.now.max(wake.min(arrival).min(end));
            if self.now == end {
                return false;
            } else if arrival <= self.now {
                let (_, (stop, to, frame)) = self.moving.pop_first().unwrap();
                self.arrive(stop, to, frame);
            } else {
                self.poll(rank);
            }
        }
        true
    }

    pub fn run(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Hands a frame to a host, as an attacker or a confused network might.
    pub fn inject(&mut self, to: Rank, frame: Vec<u8>) {
        self.schedule(self.now, Stop::Socket, to, frame);
    }

    /// Puts another tenant's frames into the queue toward a host, as far as they fit.
    pub fn flood(&mut self, to: Rank, frames: usize) {
        let time_for = |frames| self.links.rate.time_for(frames * self.links.frame_bytes);
        let free_at = &mut self.ports[to as usize].down_free_at;
        let full = self.now + time_for(self.links.queue_frames + 8);
        *free_at = full.min((*free_at).max(self.now) + time_for(frames));
    }

    fn wake(&self, rank: usize) -> Time {
        let host = &self.hosts[rank];
        let spare = host.next_wake(true).max(self.ports[rank].up_free_at);
        spare.min(host.next_wake(false)).max(self.faults[rank].paused_until)
    }

    fn poll(&mut self, rank: usize) {
        let spare = self.ports[rank].up_free_at <= self.now;
        let Some((to, length)) = self.hosts[rank].poll_frame(self.now, spare, &mut self.out) else {
            assert!(self.hosts[rank].next_wake(spare) > self.now, "host {rank} would spin");
            return;
        };
        let frame = self.out[..length].to_vec();
        self.wire_bytes += length as u64;
        if let Some(recording) = &mut self.recording {
            recording.push((to, frame.clone()));
        }
        let sent = self.ports[rank].up_free_at.max(self.now) + self.links.rate.time_for(length);
        self.ports[rank].up_free_at = sent;
        let fault = self.faults[rank];
        if length < fault.min_bytes || self.random.f64() >= fault.loss_up {
            self.schedule(sent + self.links.delay, Stop::Switch, to, frame);
        }
    }

    fn arrive(&mut self, stop: Stop, to: Rank, frame: Vec<u8>) {
        let paused_until = self.faults[to as usize].paused_until;
        let port = &mut self.ports[to as usize];
        match stop {
            Stop::Switch => self.forward(to, frame),
            Stop::Socket
                if port.socket_bytes >= self.links.queue_frames * self.links.frame_bytes =>
            {
                self.queue_drops += 1;
            }
            Stop::Socket => {
                port.socket_bytes += frame.len();
                self.schedule(self.now.max(paused_until), Stop::Host, to, frame);
            }
            Stop::Host => {
                port.socket_bytes -= frame.len();
                self.hosts[to as usize].handle_frame(self.now, &Frame::parse(&frame).unwrap());
            }
        }
    }

    fn forward(&mut self, to: Rank, mut frame: Vec<u8>) {
        let Links { rate, delay, frame_bytes, queue_frames, managed } = self.links;
        let port = &mut self.ports[to as usize];
        let queued_bytes = rate.bytes_in(port.down_free_at - self.now);
        let (queued_frames, room) =
            (queued_bytes / frame_bytes, self.faults[to as usize].queue_bytes);
        if queued_frames >= queue_frames || room.is_some_and(|it| queued_bytes + frame.len() > it) {
            self.queue_drops += 1;
            return;
        }
        if managed && queued_frames >= queue_frames / 2 {
            mark_congested(&mut frame);
        }
        port.down_free_at = port.down_free_at.max(self.now) + rate.time_for(frame.len());
        let (at, fault) = (port.down_free_at + delay, self.faults[to as usize]);
        if fault.mtu_bytes.is_some_and(|mtu| frame.len() > mtu)
            || frame.len() >= fault.min_bytes && self.random.f64() < fault.loss_down
        {
            return;
        }
        let mut chance = || self.random.f64() < fault.disorder;
        let (twice, late) = (chance(), chance());
        if twice {
            self.schedule(at + 9 * delay, Stop::Socket, to, frame.clone());
        }
        self.schedule(if late { at + 3 * delay } else { at }, Stop::Socket, to, frame);
    }

    fn schedule(&mut self, at: Time, stop: Stop, to: Rank, frame: Vec<u8>) {
        self.moves += 1;
        self.moving.insert((at, self.moves), (stop, to, frame));
    }
}
