//! The two narrow interfaces under the multipath layer: one for moving packets, and one for link health.
//!
//! A [`Carrier`] is one endpoint's reliable transport, which is to this layer what a subflow's TCP is to
//! multipath TCP. It has nothing to do with a PHY's carrier signal. `graywire-nic` has the one that ships.

use std::time::Duration;

use bytes::Bytes;
use graywire_topology::{EndpointId, NicId};
use graywire_wire::{Time, Verdict};

/// The size of a packet's head.
pub const HEAD_BYTES: usize = 48;
/// No head of this layer's begins with this byte, so a carrier may mark packets of its own with it.
pub const CARRIERS_OWN_HEAD: u8 = 0xff;
/// The size of what one link monitor may pass to another of its server.
pub const SIGNAL_BYTES: usize = 24;

/// What a carrier, or the shared memory between two ranks, delivers whole or not at all.
#[derive(Clone, Debug)]
pub struct Packet {
    /// The multipath layer's header, which a carrier must authenticate.
    pub head: [u8; HEAD_BYTES],
    /// The payload, which may be empty.
    pub body: Bytes,
}

/// Something that a carrier has done.
#[derive(Debug)]
pub enum CarrierEvent {
    /// The far endpoint has the packet that was sent with this token.
    Delivered(u64),
    /// A packet has arrived.
    Received(Packet),
    /// It has made or received a copy of an acknowledgement, which other endpoints are to take to this one.
    AckCopy(EndpointId, Bytes),
}

/// One endpoint's reliable transport. It knows nothing of other NICs, and never gives up by itself.
pub trait Carrier: HealthSource {
    /// Queues `packet`, to be delivered at least once. An `urgent` one goes ahead of all that are not.
    fn send(&mut self, now: Time, to: EndpointId, token: u64, packet: Packet, urgent: bool);

    /// The same for an urgent packet that only tests the path, which a network may want to tell from payload.
    fn send_check(&mut self, now: Time, to: EndpointId, token: u64, packet: Packet) {
        self.send(now, to, token, packet, true);
    }

    /// The same for an urgent packet or a check that is one of a `crowd`, which all come from one rank or all go to one.
    /// It should be repeated so slowly that together they cannot swamp that rank.
    fn send_among(
        &mut self,
        now: Time,
        to: EndpointId,
        token: u64,
        packet: Packet,
        _is_check: bool,
        _crowd: u32,
    ) {
        self.send(now, to, token, packet, true);
    }

    /// Sends another carrier's [`CarrierEvent::AckCopy`] to `to`, once, or takes it if that is this endpoint.
    fn pass_ack(&mut self, _now: Time, _to: EndpointId, _copy: Bytes) {}

    /// Says whether a second copy of a message may be sent now, by this carrier or another of its rank, and
    /// counts it if so. It `is_trial` if it only measures its path, and the message is not overdue.
    fn admit_copy(&mut self, _now: Time, _is_trial: bool) -> bool {
        true
    }

    /// Learns that a second copy has arrived before the first.
    fn handle_useful_copy(&mut self) {}

    /// Stops sending the packets whose tokens `pick` selects. They may still arrive.
    fn cancel(&mut self, pick: &mut dyn FnMut(u64) -> bool);

    /// The next thing that it has done.
    fn poll_event(&mut self) -> Option<CarrierEvent>;

    /// Bytes that are queued and have not been sent once.
    fn backlog_bytes(&self) -> usize;

    /// The part of what it has lately sent to `to` that it had sent before, if it knows.
    fn repeats(&self, _to: EndpointId) -> f32 {
        0.0
    }

    /// How long its peers have lately taken to answer, if a busy host can make that long.
    fn round_trip(&self, _now: Time) -> Duration {
        Duration::ZERO
    }

    /// How long its rank now gives a retry to be answered. That is long if a queue seems likelier than a loss.
    fn retry_time(&self, _now: Time) -> Duration {
        Duration::ZERO
    }

    /// If `to` has let a retransmission timeout pass without an answer, since when it has owed one.
    fn silent_since(&self, to: EndpointId) -> Option<Time>;

    /// When it next has something to do, if no input comes.
    fn next_wake(&self) -> Time;
}

/// Something that a source of link health has found.
#[derive(Debug)]
pub enum HealthEvent {
    /// A verdict of its own, or of the switch at its link's other end.
    Verdict(Verdict),
    /// Another leaf's verdict, from a broadcast.
    Overheard(Verdict),
    /// It has been out of touch for long, so what arrives next may be out of date.
    Resumed,
    /// Something for the monitor of another NIC of this server.
    Signal(NicId, [u8; SIGNAL_BYTES]),
}

/// A monitor of one link. A carrier that has none takes the defaults. Sources outside the process, such as
/// operators and agents, use [`Multipath::handle_verdict`](crate::Multipath::handle_verdict) instead.
pub trait HealthSource {
    /// The next thing that it has found.
    fn poll_health(&mut self, _now: Time) -> Option<HealthEvent> {
        None
    }

    /// Takes another monitor's [`HealthEvent::Signal`].
    fn handle_signal(&mut self, _now: Time, _signal: [u8; SIGNAL_BYTES]) {}

    /// Has the switches copy a host's verdict to every other host, if they can. It may be lost.
    fn broadcast(&mut self, _verdict: Verdict) {}

    /// Learns that a NIC is, or is no longer, known to be faulty or unattended, and so no use to probe.
    fn set_suspect(&mut self, _nic: NicId, _is_suspect: bool) {}
}

/// Lets a driver choose its carriers at run time.
impl<C: Carrier + ?Sized> Carrier for Box<C> {
    fn send(&mut self, now: Time, to: EndpointId, token: u64, packet: Packet, urgent: bool) {
        (**self).send(now, to, token, packet, urgent);
    }
    fn send_check(&mut self, now: Time, to: EndpointId, token: u64, packet: Packet) {
        (**self).send_check(now, to, token, packet);
    }
    fn send_among(
        &mut self,
        now: Time,
        to: EndpointId,
        token: u64,
        packet: Packet,
        is_check: bool,
        crowd: u32,
    ) {
        (**self).send_among(now, to, token, packet, is_check, crowd);
    }
    fn pass_ack(&mut self, now: Time, to: EndpointId, copy: Bytes) {
        (**self).pass_ack(now, to, copy);
    }
    fn admit_copy(&mut self, now: Time, is_trial: bool) -> bool {
        (**self).admit_copy(now, is_trial)
    }
    fn handle_useful_copy(&mut self) {
        (**self).handle_useful_copy();
    }
    fn cancel(&mut self, pick: &mut dyn FnMut(u64) -> bool) {
        (**self).cancel(pick);
    }
    fn poll_event(&mut self) -> Option<CarrierEvent> {
        (**self).poll_event()
    }
    fn backlog_bytes(&self) -> usize {
        (**self).backlog_bytes()
    }
    fn repeats(&self, to: EndpointId) -> f32 {
        (**self).repeats(to)
    }
    fn round_trip(&self, now: Time) -> Duration {
        (**self).round_trip(now)
    }
    fn retry_time(&self, now: Time) -> Duration {
        (**self).retry_time(now)
    }
    fn silent_since(&self, to: EndpointId) -> Option<Time> {
        (**self).silent_since(to)
    }
    fn next_wake(&self) -> Time {
        (**self).next_wake()
    }
}

impl<C: HealthSource + ?Sized> HealthSource for Box<C> {
    fn poll_health(&mut self, now: Time) -> Option<HealthEvent> {
        (**self).poll_health(now)
    }
    fn handle_signal(&mut self, now: Time, signal: [u8; SIGNAL_BYTES]) {
        (**self).handle_signal(now, signal);
    }
    fn broadcast(&mut self, verdict: Verdict) {
        (**self).broadcast(verdict);
    }
    fn set_suspect(&mut self, nic: NicId, is_suspect: bool) {
        (**self).set_suspect(nic, is_suspect);
    }
}
