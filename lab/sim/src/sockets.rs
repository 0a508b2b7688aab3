//! Moves frames between one thread's carriers and its sockets, and cuts trains into datagrams.
//!
//! A train's cargo has no headers. So, as in the library, a receiver takes cargo for the latest train
//! whose head came from the same address, and leaves it to the train's tag to say if that was right.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use graywire_engine::{EndpointId, FrameCarrier, TrainId};
use graywire_net::Carriers;
use graywire_scenario::Direct;
use graywire_wire::frame::{MAX_OVERHEAD_BYTES, path_of};
use graywire_wire::{Frame, Rank, Time};

use crate::batch::{Batch, Duplex};
use crate::setup::Setup;

/// What begins cargo in a socket. No frame begins so, even with a bit flipped.
const CARGO_MARK: u8 = 0xff;
const CARGO_HEADER_BYTES: usize = 6;

/// One datagram of a train's cargo, with what stands for its UDP header.
pub(crate) struct Cargo<'a> {
    /// Its source and destination.
    pub ends: [EndpointId; 2],
    /// The path of its head, which chooses the source port.
    pub path: u8,
    pub bytes: &'a [u8],
}

impl<'a> Cargo<'a> {
    /// `None` if this entry of a socket is a frame.
    pub fn parse(entry: &'a [u8]) -> Option<Self> {
        let (&[CARGO_MARK, path, a, b, c, d], bytes) = entry.split_first_chunk()? else {
            return None;
        };
        Some(Self { ends: [[a, b], [c, d]].map(|it| u16::from_le_bytes(it).into()), path, bytes })
    }

    /// Its entry in a socket.
    pub fn write<'b>(&self, out: &'b mut Vec<u8>) -> &'b [u8] {
        let [[a, b], [c, d]] = self.ends.map(|it| (it as u16).to_le_bytes());
        let header: [u8; CARGO_HEADER_BYTES] = [CARGO_MARK, self.path, a, b, c, d];
        out.clear();
        out.extend_from_slice(&header);
        out.extend_from_slice(self.bytes);
        out
    }
}

fn address_of(endpoint: EndpointId, path: u8) -> SocketAddr {
    (endpoint.to_be_bytes(), path.into()).into()
}

/// What one thread knows of its sockets.
pub(crate) struct Sockets {
    endpoints: Box<[EndpointId]>,
    frame_bytes: usize,
    is_direct: bool,
    allows_trains: bool,
    joins_cargo: bool,
    /// Senders are told apart by so many lanes, though those share one buffer here.
    lanes: usize,
    /// The latest train from each address, by the index of its socket.
    latest: BTreeMap<(usize, SocketAddr), TrainId>,
}

impl Sockets {
    pub fn new(setup: &Setup, rank: Rank) -> Self {
        let direct = setup.scenario.fabric.direct;
        let lanes = |it: Direct| graywire_net::lanes::count(it.socket_bytes, setup.map.ranks());
        Self {
            endpoints: setup.map.endpoints_of(rank).into(),
            frame_bytes: setup.scenario.fabric.frame_bytes,
            is_direct: direct.is_some(),
            allows_trains: setup.threading.is_some(),
            joins_cargo: setup.threading.is_some_and(|it| it.joins_cargo),
            lanes: direct.filter(|_| setup.threading.is_some()).map_or(1, lanes),
            latest: BTreeMap::new(),
        }
    }

    /// Gives `carriers` all that has arrived by `now`, and shows `count` each frame.
    pub fn receive(
        &mut self,
        now: Time,
        sockets: &mut [Duplex],
        carriers: &mut impl Carriers,
        mut count: impl FnMut(&[u8]),
    ) {
        for (index, socket) in sockets.iter_mut().enumerate() {
            self.drain(now, index, &mut socket.inbound, carriers.carrier(index), &mut count);
        }
    }

    fn drain(
        &mut self,
        now: Time,
        index: usize,
        inbound: &mut Batch,
        carrier: &mut FrameCarrier,
        count: &mut impl FnMut(&[u8]),
    ) {
        let mut joined = JoinedCargo::default();
        while let Some((at, entry)) = inbound.pop(now) {
            let cargo = Cargo::parse(entry).filter(|_| self.allows_trains);
            let from = cargo.as_ref().map(|it| address_of(it.ends[0], it.path));
            let train = from.and_then(|from| self.latest.get(&(index, from)).copied());
            if train != joined.train || !self.joins_cargo {
                joined.give_to(now, carrier);
            }
            if self.lanes > 1 {
                let head = || Frame::parse(entry).map(|it| it.source);
                let source = cargo.as_ref().map(|it| it.ends[0]).or_else(head);
                carrier.handle_lane(source.unwrap_or(0) as usize % self.lanes);
            }
            // The kernel dates what it receives.
            match self.is_direct {
                true => carrier.handle_arrival(at, true),
                false => carrier.handle_cable_arrival(at),
            }
            if let Some((cargo, train)) = cargo.zip(train) {
                joined.train = Some(train);
                joined.bytes.extend_from_slice(cargo.bytes);
                continue;
            }
            if let Some(train) = TrainId::of(entry)
                && let Some(head) = Frame::parse(entry)
            {
                let from = address_of(head.source, head.path);
                self.latest.insert((index, from), train.sent_from(Some(from)));
            }
            count(entry);
            carrier.handle_frame(now, entry);
        }
        joined.give_to(now, carrier);
        if let missed @ 1.. = inbound.take_missed() {
            carrier.handle_missed(missed);
        }
    }

    /// Sends all that `carriers` have `now`, dated `sent_at`, and shows `count` each frame. Returns
    /// how many were the heads of trains.
    pub fn send(
        &mut self,
        [now, sent_at]: [Time; 2],
        sockets: &mut [Duplex],
        carriers: &mut impl Carriers,
        mut count: impl FnMut(&[u8]),
    ) -> u64 {
        let (longest, mut trains, mut entry) = (self.frame_bytes + MAX_OVERHEAD_BYTES, 0, vec![]);
        for (index, Duplex { outbound, .. }) in sockets.iter_mut().enumerate() {
            if self.allows_trains {
                carriers.carrier(index).allow_trains();
            }
            while let Some(mut frame) = carriers.poll_outbound(now, index, outbound.room(longest)) {
                let (cargo, out) = (frame.cargo.take(), outbound.room(longest));
                let (to, length) = frame.fill(out);
                let (ends, path) = ([self.endpoints[index], to], path_of(out));
                count(&out[..length]);
                outbound.commit(sent_at, length);
                for bytes in cargo.iter().flat_map(|it| it.chunks(self.frame_bytes)) {
                    outbound.push(sent_at, Cargo { ends, path, bytes }.write(&mut entry));
                }
                trains += u64::from(cargo.is_some());
            }
        }
        trains
    }
}

/// Cargo that the kernel hands over as one.
#[derive(Default)]
struct JoinedCargo {
    train: Option<TrainId>,
    bytes: Vec<u8>,
}

impl JoinedCargo {
    fn give_to(&mut self, now: Time, carrier: &mut FrameCarrier) {
        if let Some(train) = self.train.take() {
            carrier.handle_cargo(now, train, &self.bytes);
            self.bytes.clear();
        }
    }
}
