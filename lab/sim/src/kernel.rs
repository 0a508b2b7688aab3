//! What lies between a server's sockets and its NICs in direct mode: one queue for all packets.
//!
//! Each packet, sent or received, takes the scenario's `packet_time`, and one that finds `host_queue`
//! others ahead of it is dropped. Consecutive frames between the same two sockets are one packet,
//! as they are one datagram, or one call of segmentation offload.
//!
//! Servers that are guests of one host share the queue. Each learns of the others' packets when a
//! round ends. There each probe is a packet. In a `tunnel`, frames are one packet only if they come
//! together, so a repeat never joins a packet that is still waiting.

use std::time::Duration;

use graywire_engine::NicMap;
use graywire_scenario::{Direct, Fabric, Tunnel};
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use graywire_wire::{FrameKind, Time};

use crate::batch::{Batch, Duplex};
use crate::host::Host;
use crate::packets::Packets;
use crate::ports::{self, Ends};
use crate::sockets::Cargo;

/// The most that one datagram holds.
const PACKET_BYTES: usize = 64 << 10;

pub(crate) struct Kernel {
    queue: Queue,
    nics: Vec<Nic>,
    has_trains: bool,
    /// The server that each packet was for, since these were last taken.
    pub sent_to: Vec<u32>,
    /// How many frames each rank has sent and been sent, but for the detector's probes.
    pub frames: Vec<u64>,
    /// What it has sent, since that was last taken.
    pub sent: Packets,
}

#[derive(Default)]
struct Nic {
    cable: Duplex,
    /// Frames in the queue, each dated when it leaves that.
    queued: Duplex,
    /// The latest packets received and sent.
    latest: [Packet; 2],
}

#[derive(Clone, Copy, Default)]
struct Packet {
    ends: Ends,
    bytes: usize,
    /// When its latest frame came.
    grown_at: Time,
    /// When it leaves the queue.
    done_at: Time,
}

struct Queue {
    packet_time: Duration,
    packet_bytes: usize,
    /// The longest gap between two frames of one packet.
    longest_gap: Duration,
    longest_wait: Duration,
    /// The longest that a packet has waited, since that was last taken.
    worst_wait: Duration,
    free_at: Time,
    /// For a guest, the time that its packets have taken in this round.
    taken: Option<Duration>,
    dropped_frames: u64,
}

impl Queue {
    /// When a frame that comes `at` leaves, unless it is dropped, and whether it begins a packet.
    fn admit(
        &mut self,
        at: Time,
        ends: Ends,
        frame: &[u8],
        latest: &mut Packet,
    ) -> (Option<Time>, bool) {
        let is_apart = self.taken.is_some() && is_probe(frame);
        let bytes = if is_apart { PACKET_BYTES } else { frame.len() };
        let is_open = latest.done_at >= at
            && latest.done_at <= at + self.longest_wait
            && at - latest.grown_at <= self.longest_gap;
        if latest.ends == ends && is_open && latest.bytes + bytes <= self.packet_bytes {
            (latest.bytes, latest.grown_at) = (latest.bytes + bytes, at);
            return (Some(latest.done_at), false);
        }
        let done_at = match self.packet_time {
            Duration::ZERO => at,
            _ if self.free_at > at + self.longest_wait => {
                self.dropped_frames += 1;
                return (None, true);
            }
            time => self.free_at.max(at) + time,
        };
        self.taken.iter_mut().for_each(|it| *it += self.packet_time);
        self.worst_wait = self.worst_wait.max(done_at - at);
        (self.free_at, *latest) = (done_at, Packet { ends, bytes, grown_at: at, done_at });
        (Some(done_at), true)
    }
}

impl Kernel {
    pub fn new(fabric: &Fabric, direct: &Direct, has_trains: bool) -> Self {
        let (nics, frame_bytes) = (fabric.topology.nics, fabric.frame_bytes + MAX_OVERHEAD_BYTES);
        let has_offload = direct.tunnel != Some(Tunnel::Frames);
        let queue = Queue {
            packet_time: direct.packet_time,
            packet_bytes: if has_offload { PACKET_BYTES } else { frame_bytes },
            // The wire spreads a packet's frames, and may put another sender's between them.
            longest_gap: direct
                .tunnel
                .map_or(Duration::MAX, |_| fabric.nic_rate.time_for(PACKET_BYTES)),
            longest_wait: direct.packet_time * direct.host_queue,
            worst_wait: Duration::ZERO,
            free_at: Time::ZERO,
            taken: direct.hosts.map(|_| Duration::ZERO),
            dropped_frames: 0,
        };
        Self {
            queue,
            sent: Packets::default(),
            nics: (0..nics).map(|_| Nic::default()).collect(),
            has_trains,
            sent_to: Vec::new(),
            frames: vec![0; nics as usize],
        }
    }

    pub fn cable(&mut self, rail: usize) -> &mut Duplex {
        &mut self.nics[rail].cable
    }

    pub fn dropped_frames(&self) -> u64 {
        self.queue.dropped_frames
    }

    /// The longest that a packet has waited since this was last asked.
    pub fn take_worst_wait(&mut self) -> Duration {
        std::mem::take(&mut self.queue.worst_wait)
    }

    /// When a frame next leaves the queue.
    pub fn next_wake(&self) -> Time {
        let queued = self.nics.iter().flat_map(|it| [&it.queued.inbound, &it.queued.outbound]);
        queued.map(Batch::first_at).min().unwrap_or(Time::NEVER)
    }

    /// Queues what the cables have brought, and gives the sockets what leaves the queue by `end`.
    pub fn receive(&mut self, map: &NicMap, hosts: &mut [Host], end: Time) {
        let (first_rank, mut unwrapped) = (hosts[0].rank, Vec::new());
        for (rail, Nic { cable, queued, latest }) in self.nics.iter_mut().enumerate() {
            queued.inbound.tidy();
            while let Some((at, bytes)) = cable.inbound.pop(Time::NEVER) {
                let ends = ports::of(bytes).unwrap_or_default();
                if let (Some(at), _) = self.queue.admit(at, ends, bytes, &mut latest[0]) {
                    queued.inbound.push(at, bytes);
                }
            }
            while let Some((at, bytes)) = queued.inbound.pop(end) {
                // What is damaged, or another tenant's, goes to the NIC's owner.
                let here = first_rank..first_rank + hosts.len() as u32;
                let (rank, thread, bytes) = ports::unwrap(map, bytes, &mut unwrapped)
                    .filter(|it| here.contains(&it.0) && it.1 < hosts[0].sockets.len())
                    .filter(|it| self.has_trains || Cargo::parse(it.2).is_none())
                    .inspect(|(rank, _, entry)| {
                        self.frames[(rank - first_rank) as usize] += u64::from(!is_probe(entry));
                    })
                    .unwrap_or((first_rank + rail as u32, 0, bytes));
                hosts[(rank - first_rank) as usize]
                    .socket_on(thread, rail)
                    .inbound
                    .offer(at, bytes);
            }
        }
    }

    /// Queues what one `thread` of `host` has sent.
    pub fn send(&mut self, map: &NicMap, host: &mut Host, thread: usize) {
        let (place, mut wrapped) = (host.rank as usize % self.nics.len(), Vec::new());
        let sockets = host.sockets[thread].iter_mut();
        for (socket, &endpoint) in sockets.zip(map.endpoints_of(host.rank)) {
            let nic = &mut self.nics[map.nics().place_of(map.nic_of(endpoint))];
            while let Some((at, entry)) = socket.outbound.pop(Time::NEVER) {
                let (to, ends, bytes) = ports::wrap(map, thread, entry, &mut wrapped);
                let (at, is_first) = self.queue.admit(at, ends, entry, &mut nic.latest[1]);
                self.frames[place] += u64::from(!is_probe(entry));
                self.sent_to.extend(is_first.then(|| map.nics().server_of(to)));
                self.sent.count(entry, is_first);
                at.into_iter().for_each(|at| nic.queued.outbound.push(at, bytes));
            }
            socket.outbound.clear();
        }
    }

    /// Gives the cables what leaves the queue by `end`.
    pub fn transmit(&mut self, end: Time) {
        for Nic { cable, queued, .. } in &mut self.nics {
            while let Some((at, bytes)) = queued.outbound.pop(end) {
                cable.outbound.push(at, bytes);
            }
            queued.outbound.tidy();
        }
    }
}

/// The machine that some servers are guests of.
#[derive(Clone, Default)]
pub(crate) struct SharedKernel {
    free_at: Time,
}

impl SharedKernel {
    /// Queues each guest's next packets behind all those of the round that began at `start`.
    pub fn end_round<'a>(&mut self, start: Time, guests: impl Iterator<Item = &'a mut Kernel>) {
        let queues = Vec::from_iter(guests.map(|it| &mut it.queue));
        let taken: Duration = queues.iter().filter_map(|it| it.taken).sum();
        self.free_at = self.free_at.max(start) + taken;
        for queue in queues {
            (queue.free_at, queue.taken) = (queue.free_at.max(self.free_at), Some(Duration::ZERO));
        }
    }
}

fn is_probe(frame: &[u8]) -> bool {
    FrameKind::of(frame) == Some(FrameKind::HostProbe)
}
