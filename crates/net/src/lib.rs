//! The rank's NICs: one UDP socket on each, and the frames that ride on it.
//!
//! On the emulated fabric every datagram goes to the leaf, and a gap in its numbering is the
//! emulator's doing. In direct mode datagrams go straight to their peers, and a gap may be the very
//! loss that the detectors look for, so only the kernel's own count of overflows excuses one.

#![allow(missing_docs, reason = "only the library's other crates use these names")]

mod allowance;
mod arrivals;
mod batch;
#[doc(hidden)]
pub mod cargo;
pub mod interface;
pub mod lanes;
pub mod neighbours;
mod ofi;
pub mod pci;
pub mod rdma;
mod routes;
mod send_time;
pub mod shared;
pub mod socket;
mod sockets;
mod source_ports;
mod splice;

use std::net::SocketAddr;

use graywire_engine::{
    Detection, EndpointId, Engine, FrameCarrier, Outbound, Policy, Striping, Worker,
};
use graywire_multipath::Carrier;
use graywire_os::now;
use graywire_plan::Layout;
use graywire_shm::heap::SharedHeap;
use graywire_wire::datagram::{self, Addressee, CarrierStalls, Envelope, Gaps};
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use graywire_wire::{FrameKind, Key, Rank, Time};

use allowance::ReadAllowance;
pub use batch::frame_bytes;
use batch::{Batch, DatagramPath};
use neighbours::Neighbours;
use routes::Routes;
use send_time::SendTimer;
use socket::{DatagramSocket, RecvBatch};
pub use sockets::SocketSet;
use source_ports::SourcePorts;

/// What a datagram of one frame holds beside its payload, at most. A probe of the path's MTU has just this much.
const LONGEST_HEADERS_BYTES: usize =
    datagram::ENVELOPE_BYTES + datagram::PREFIX_BYTES + graywire_engine::MAX_SEGMENT_OVERHEAD_BYTES;

/// Whatever has a carrier for each of a rank's interfaces.
pub trait Carriers {
    fn carrier(&mut self, index: usize) -> &mut FrameCarrier;
    fn poll_outbound(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<Outbound>;
}

impl Carriers for Engine {
    fn carrier(&mut self, index: usize) -> &mut FrameCarrier {
        self.carrier(index)
    }

    fn poll_outbound(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<Outbound> {
        self.poll_outbound(now, index, out)
    }
}

impl Carriers for Worker {
    fn carrier(&mut self, index: usize) -> &mut FrameCarrier {
        self.carrier(index)
    }

    fn poll_outbound(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<Outbound> {
        self.poll_outbound(now, index, out)
    }
}

/// Where datagrams go.
pub enum Destination {
    /// To the leaf of this address and number, by this port.
    Leaf(SocketAddr, u32, u32),
    /// To each endpoint's own address.
    Direct(Vec<SocketAddr>),
}

/// What fixes a NIC's datagrams.
#[derive(Clone, Copy)]
pub struct NicConfig {
    pub key: Key,
    pub endpoint: EndpointId,
    pub incarnation: u32,
    pub datagram_bytes: usize,
    pub frame_bytes: usize,
}

struct UdpNic {
    socket: DatagramSocket,
    /// Those after the socket itself.
    lanes: Vec<DatagramSocket>,
    source_ports: SourcePorts,
    routes: Routes,
    neighbours: Neighbours,
    recv_batch: RecvBatch,
    batch: Batch,
    cable: Cable,
    /// Each lane's count.
    overflows: Vec<u32>,
}

/// What an engine is given for `policy` if its frames go straight to their peers, and not by the emulated fabric.
///
/// Every frame has a keyed tag, since a CRC passes one corruption in four billion. Static striping leaves a NIC only on
/// a verdict, so it needs a detector.
pub fn direct_policy(policy: Policy) -> Policy {
    let striping =
        if policy.detection == Detection::Off { Striping::Dynamic } else { policy.striping };
    Policy { authenticate_data: true, striping, ..policy }
}

/// The largest datagram that needs no fragmenting.
pub fn datagram_bytes(mtu: usize, address: SocketAddr) -> usize {
    let headers = if address.is_ipv4() { 28 } else { 48 };
    mtu.min(u16::MAX.into()).saturating_sub(headers)
}

/// Whether AEGIS has the instructions that it needs, which some virtual machines hide. Without them it is far
/// slower than single frames are.
fn has_quick_aes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("aes") && is_x86_feature_detected!("avx");
    #[cfg(target_arch = "aarch64")]
    return std::arch::is_aarch64_feature_detected!("aes");
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    false
}

impl UdpNic {
    fn new(
        socket: DatagramSocket,
        route: &Destination,
        wiring: NicConfig,
        heap: SharedHeap,
    ) -> Self {
        let (link, segments, leaf) = match *route {
            Destination::Leaf(_, leaf, port) => (port, 1, Some(leaf)),
            Destination::Direct(_) => (wiring.endpoint, socket.max_segments(), None),
        };
        socket.date_arrivals();
        let envelope =
            Envelope { link, boot: wiring.incarnation, tag: cargo::MARK, ..Envelope::default() };
        let frame_room = wiring.frame_bytes + MAX_OVERHEAD_BYTES;
        let mut batch = Batch::new(envelope, wiring.datagram_bytes, frame_room, segments);
        batch.splice_from(heap.clone());
        batch.seal = leaf.map(|leaf| (wiring.key, Addressee::Leaf(leaf)));
        Self {
            batch,
            socket,
            lanes: Vec::new(),
            source_ports: SourcePorts::default(),
            routes: Routes::default(),
            neighbours: Neighbours::default(),
            recv_batch: RecvBatch::new(heap),
            cable: Cable {
                key: wiring.key,
                rank: wiring.endpoint,
                gaps: Gaps::default(),
                pulse: CarrierStalls::new(now()),
                carrier: true,
            },
            overflows: vec![0],
        }
    }

    /// Opens the further lanes that its socket needs in a job of these `ranks`, if it is in use.
    fn open_lanes(&mut self, ranks: Option<&Layout>) {
        self.lanes = ranks.map(|it| lanes::open(&self.socket, it)).unwrap_or_default();
        self.overflows = vec![0; 1 + self.lanes.len()];
    }

    /// Gives the carrier all that a `lane` holds, or that there is time for, and says whether there was anything.
    ///
    /// Also returns a time before which everything that arrived has been read. Timers must run by
    /// that, or a process that lost the CPU would take its own absence for its peers' silence.
    fn receive(
        &mut self,
        route: &Destination,
        carrier: &mut FrameCarrier,
        lane: usize,
        allowance: ReadAllowance,
    ) -> (Time, bool) {
        let began = now();
        let (mut time, mut any) = (began, false);
        let socket = lane.checked_sub(1).map_or(&self.socket, |it| &self.lanes[it]);
        carrier.handle_lane(lane);
        loop {
            let is_drained = socket.receive(&mut self.recv_batch);
            self.recv_batch.drain(|arrival| {
                any = true;
                match *route {
                    Destination::Leaf(leaf, ..) if arrival.is_from(leaf) => {
                        carrier.handle_cable_arrival(arrival.at.unwrap_or(time));
                        for datagram in arrival.datagrams() {
                            self.cable.take(carrier, time, datagram);
                        }
                    }
                    Destination::Leaf(..) => {}
                    Destination::Direct(_) => {
                        let known = &mut self.overflows[lane];
                        if let Some(overflows) = arrival.overflows.filter(|it| it != known) {
                            carrier.handle_missed(overflows.wrapping_sub(*known));
                            *known = overflows;
                        }
                        let is_by_this_nic = self.socket.leaves_by(arrival.interface);
                        carrier.handle_arrival(arrival.at.unwrap_or(time), is_by_this_nic);
                        arrival.parts(|part| part.give_to(carrier, time));
                    }
                }
            });
            match (!is_drained).then(now) {
                Some(later) if allowance.lasts(began, later) => time = later,
                _ => break,
            }
        }
        if matches!(route, Destination::Leaf(..)) && self.cable.pulse.is_stalled(time) {
            carrier.handle_stall();
        }
        (time, any)
    }

    /// Sends one batch of the engine's frames, and says whether it has more.
    fn transmit(
        &mut self,
        route: &Destination,
        engine: &mut impl Carriers,
        index: usize,
        now: Time,
        most_bytes: usize,
    ) -> bool {
        let (mut more, mut bytes, mut timer) = (false, 0, SendTimer::default());
        if matches!(route, Destination::Direct(_)) {
            // Most of a rank's NICs are idle in most turns.
            if !self.is_blocked() && !engine.carrier(index).is_due(now) {
                return false;
            }
            if has_quick_aes() {
                engine.carrier(index).allow_trains();
            }
            engine.carrier(index).handle_departure(graywire_os::now());
        }
        if !self.is_blocked() {
            self.batch.set_receipt(self.cable.gaps.receipt());
            more = self.batch.fill(&self.source_ports, |out| {
                let frame =
                    (bytes < most_bytes).then(|| engine.poll_outbound(now, index, out))??;
                bytes += frame.whole_bytes();
                let payload_bytes = engine.carrier(index).path_frame_bytes(frame.to);
                let is_probe = FrameKind::of(out) == Some(FrameKind::HostProbe);
                let is_silent = engine.carrier(index).silent_since(frame.to).is_some();
                let may_go = |&to: &SocketAddr| {
                    (!is_probe || self.routes.is_own(now, &self.socket, to))
                        && (matches!(route, Destination::Leaf(..))
                            || self.neighbours.admit(now, &self.socket, to, is_silent))
                };
                let path = route.address_of(frame.to).filter(may_go).map(|to| DatagramPath {
                    to,
                    max_bytes: payload_bytes.map_or(usize::MAX, |it| it + LONGEST_HEADERS_BYTES),
                });
                timer.note(out);
                Some((path, frame))
            });
        }
        if let Some(each) = timer.time(|| self.batch.send(&self.socket, &self.source_ports)) {
            engine.carrier(index).handle_sending_time(each);
        }
        more || bytes >= most_bytes
    }

    /// Whether frames are waiting for room in the kernel.
    fn is_blocked(&self) -> bool {
        !self.batch.is_empty()
    }
}

impl Destination {
    fn address_of(&self, endpoint: EndpointId) -> Option<SocketAddr> {
        match self {
            Self::Leaf(leaf, ..) => Some(*leaf),
            Self::Direct(addresses) => {
                addresses.get(endpoint as usize).copied().filter(|it| !it.ip().is_unspecified())
            }
        }
    }
}

/// What the leaf's envelopes have said so far.
struct Cable {
    key: Key,
    rank: Rank,
    gaps: Gaps,
    pulse: CarrierStalls,
    carrier: bool,
}

impl Cable {
    fn take(&mut self, carrier: &mut FrameCarrier, now: Time, datagram: &[u8]) {
        if datagram == datagram::BEACON {
            return self.pulse.handle_datagram(now);
        }
        let is_genuine = |envelope: &Envelope| {
            envelope.sealed(&self.key, Addressee::Host(self.rank)) == *envelope
        };
        let Some((envelope, frames)) =
            Envelope::open(datagram).filter(|opened| is_genuine(&opened.0))
        else {
            // So that it is counted as invalid.
            return carrier.handle_frame(now, &[]);
        };
        self.pulse.handle_datagram(now);
        let Some(missed) = self.gaps.admit(&envelope, frames.clone().count() as u32) else {
            return;
        };
        if missed > 0 {
            carrier.handle_missed(missed);
        }
        if self.carrier == envelope.no_carrier {
            self.carrier = !envelope.no_carrier;
            carrier.handle_carrier(now, self.carrier);
        }
        frames.for_each(|frame| carrier.handle_frame(now, frame));
    }
}

#[cfg(test)]
mod tests;
