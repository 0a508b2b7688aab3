//! Carries a chassis's frames to and from its neighbours, many to a datagram.

use core::net::SocketAddr;
use core::time::Duration;

use graywire_link::{Chassis, DetectionMode, Memory, Neighbour};
use graywire_wire::datagram::{
    Addressee, BEACON, CarrierStalls, Envelope, Gaps, LONGEST_IDLE_GAP, LinkStalls, MAX_BYTES,
    PREFIX_BYTES,
};
use graywire_wire::{Key, Time, frame};

use super::memory::Shared;
use super::socket::{Address, Datagram, INBOX_DATAGRAMS, Inbox, Outbox};
use super::sys;
use crate::message::Boot;

/// A datagram can arrive while its batch is being read. A stamp later than this is a clock that was set.
const MOST_AHEAD: Duration = Duration::from_millis(100);

/// After this many, frames are sent before more are read, so that a flood cannot stop the loop.
const MOST_DATAGRAMS: usize = 256;

/// A switch that is behind catches up in steps of this, so that its frames in flight stay few and
/// cached, and its neighbours hear from it meanwhile.
const LONGEST_STRIDE: Duration = Duration::from_millis(2);

/// Held up for longer than this, the carrier's lateness could pass for a link's silence.
const STALL: Duration = Duration::from_millis(24);

struct Peer {
    address: Address,
    addressee: Addressee,
    gaps: Gaps,
    receipts: LinkStalls,
    pulse: CarrierStalls,
    sent_at: Time,
    /// For the next datagram to it.
    envelope: Envelope,
}

impl Peer {
    /// How many numbers a frame takes. A train takes one for each of its probes, or if the carrier lost it, all
    /// but one of them would pass for the wire's loss. Only switches send trains.
    fn count(&self, frame: &[u8]) -> u32 {
        match self.addressee {
            Addressee::Host(_) => 1,
            _ => frame::train(frame).max(1).into(),
        }
    }

    /// A machine may send from any of its addresses, so only a local peer's is known exactly.
    fn is(&self, sender: &Address) -> bool {
        let ip = self.address.ip();
        sender.port() == self.address.port() && (sender.ip() == ip || !ip.is_loopback())
    }
}

/// What one look at the socket found.
pub(super) struct RecvBatch {
    /// Everything that arrived before this time is now in the chassis.
    pub(super) complete_until: Time,
    pub(super) datagrams: usize,
    pub(super) strangers: u64,
    pub(super) worst_stall: Duration,
}

pub(super) struct Carrier {
    peers: &'static mut [Peer],
    key: Key,
    own: Addressee,
    inbox: Inbox,
    outbox: Outbox,
    datagram_bytes: usize,
    /// Whether neighbours take silence for death.
    is_watched: bool,
    /// The port that the open datagram is for.
    open: Option<u32>,
}

impl Carrier {
    pub(super) fn new(shared: &mut Shared, boot: &Boot) -> Self {
        let (config, now) = (&boot.config, sys::now());
        let peer = |port| {
            let (addressee, link) = match config.id.neighbour(&config.topology, port as u32) {
                Neighbour::Host(rank) => (Addressee::Host(rank), 0),
                Neighbour::Switch { id, port } => (id.into(), port),
            };
            Peer {
                address: Address::default(),
                addressee,
                gaps: Gaps::default(),
                receipts: LinkStalls::default(),
                pulse: CarrierStalls::new(now),
                sent_at: now,
                envelope: Envelope { link, boot: config.incarnation, ..Envelope::default() },
            }
        };
        let mut carrier = Self {
            peers: shared.slice(config.ports() as usize, peer),
            key: config.key,
            own: config.id.into(),
            inbox: Inbox::new(shared),
            outbox: Outbox::new(shared),
            datagram_bytes: boot.datagram_bytes.min(MAX_BYTES),
            is_watched: config.detection != DetectionMode::Off,
            open: None,
        };
        // The socket outlives a switch, and what was sent to a dead one is gone.
        while carrier.inbox.receive().len() == INBOX_DATAGRAMS {}
        carrier
    }

    pub(super) fn set_neighbour(&mut self, port: u32, address: SocketAddr) {
        if let Some(peer) = self.peers.get_mut(port as usize) {
            peer.address = address.into();
        }
    }

    /// Gives the chassis what has arrived since `earliest`, each frame at the time when the kernel
    /// took it in. So it makes no difference how long this process slept.
    pub(super) fn receive(
        &mut self,
        chassis: &mut Chassis<Shared>,
        earliest: Time,
        now: Time,
    ) -> RecvBatch {
        let wall_ahead_ns = sys::wall_ahead_ns(now);
        let mut recv_batch = RecvBatch {
            complete_until: now,
            datagrams: 0,
            strangers: 0,
            worst_stall: Duration::ZERO,
        };
        loop {
            let batch = self.inbox.receive();
            let (count, mut at) = (batch.len(), now);
            for datagram in batch {
                let stamp = datagram.stamp_ns.map(|it| Time(it.wrapping_sub(wall_ahead_ns)));
                at = stamp.filter(|&it| it < now + MOST_AHEAD).unwrap_or(now).max(earliest);
                match unpack(self.peers, (&self.key, self.own), chassis, at, &datagram) {
                    Some(stall) => recv_batch.worst_stall = recv_batch.worst_stall.max(stall),
                    None => recv_batch.strangers += 1,
                }
            }
            recv_batch.datagrams += count;
            if count < INBOX_DATAGRAMS || at > now {
                return recv_batch;
            }
            if recv_batch.datagrams >= MOST_DATAGRAMS || at - earliest > LONGEST_STRIDE {
                return RecvBatch { complete_until: at, ..recv_batch };
            }
        }
    }

    pub(super) fn send(&mut self, now: Time, port: u32, frame: &[u8]) {
        let bytes = self.outbox.open_bytes() + PREFIX_BYTES + frame.len();
        if self.open != Some(port) || bytes > self.datagram_bytes {
            self.begin(now, port);
        }
        self.outbox.append(&(frame.len() as u16).to_le_bytes());
        self.outbox.append(frame);
        let peer = &mut self.peers[port as usize];
        peer.envelope.frames_before = peer.envelope.frames_before.wrapping_add(peer.count(frame));
        peer.receipts.handle_sent(now);
    }

    /// Tells a neighbour that its carrier is down, again and again, or once that it is back. One that
    /// has been sent nothing for a while is shown that this is no stall.
    pub(super) fn signal_carrier(&mut self, now: Time, port: u32, up: bool) {
        let peer = &mut self.peers[port as usize];
        let was_down = core::mem::replace(&mut peer.envelope.no_carrier, !up);
        if was_down || !up || (self.is_watched && now - peer.sent_at >= LONGEST_IDLE_GAP) {
            self.begin(now, port);
        }
    }

    /// Whether what the neighbour on `port` sends is being held up.
    pub(super) fn is_stalled(&self, now: Time, port: u32) -> bool {
        self.peers[port as usize].pulse.is_stalled(now)
    }

    pub(super) fn flush(&mut self) {
        self.outbox.flush();
        self.open = None;
    }

    fn begin(&mut self, now: Time, port: u32) {
        let peer = &mut self.peers[port as usize];
        peer.sent_at = now;
        self.outbox.open(peer.address);
        self.outbox.append(&peer.envelope.sealed(&self.key, peer.addressee).to_bytes());
        self.open = Some(port);
    }
}

/// Returns how long the way to the sender has been stalled, or `None` if that is no neighbour.
fn unpack(
    peers: &mut [Peer],
    (key, own): (&Key, Addressee),
    chassis: &mut Chassis<Shared>,
    at: Time,
    datagram: &Datagram<'_>,
) -> Option<Duration> {
    if datagram.bytes == BEACON {
        peers.iter_mut().find(|it| it.is(datagram.from))?.pulse.handle_datagram(at);
        return Some(Duration::ZERO);
    }
    let (envelope, frames) = Envelope::open(datagram.bytes)?;
    let port = envelope.link;
    let peer = peers
        .get_mut(port as usize)
        .filter(|it| it.is(datagram.from) && envelope.sealed(key, own) == envelope)?;
    peer.pulse.handle_datagram(at);
    let mut stall = Duration::ZERO;
    let count = frames.clone().map(|frame| peer.count(frame)).sum();
    if let Some(missed) = peer.gaps.admit(&envelope, count) {
        peer.envelope.receipt = peer.gaps.receipt();
        let sent = peer.envelope.frames_before;
        stall = peer.receipts.stalled_for(at, envelope.receipt, sent);
        if stall > STALL {
            chassis.handle_stall_on(at, port);
        }
        chassis.handle_missed(port, missed);
        frames.for_each(|frame| chassis.handle_frame(at, port, frame));
    }
    Some(stall)
}
