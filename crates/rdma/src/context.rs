//! What all of a carrier's queue pairs share, and the fence that each ends with.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use graywire_multipath::{Carrier, CarrierEvent};
use graywire_nic::FrameCarrier;
use graywire_topology::EndpointId;
use graywire_transport::Counters;
use graywire_wire::{Direction, Key, Time};

use crate::control::{Control, Name, Says};
use crate::nic::PACKET_BYTES;
use crate::segment::Tagger;
use crate::{Arena, MOST_QUEUE_PAIRS, Nic, QueuePairId, Slot};

/// For how long a control message is repeated, and so how long an answer to one is waited for.
/// No outcome depends on it: what was on the queue pair then goes in frames, which never give up.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// The tokens of control messages begin here, far beyond those of the multipath layer.
const FIRST_CONTROL_TOKEN: u64 = 1 << 63;

/// One endpoint's settings.
#[derive(Clone, Copy, Debug)]
pub struct RdmaConfig {
    /// This endpoint.
    pub own: EndpointId,
    /// The job's key.
    pub key: Key,
    /// A random key of this process's own, from which names and PSNs are drawn.
    pub seed: Key,
    /// Whether tags cover payload too.
    pub authenticate_data: bool,
}

/// Why a queue pair was given up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The NIC reported this.
    Nic(String),
    /// The peer answers in frames, but nothing reaches it by the queue pair.
    Stalled,
    /// The peer has refused the queue pair, or closed it.
    Closed,
    /// The peer does not answer in frames either.
    Unanswered,
    /// A segment was not authentic.
    Rejected,
    /// The arena has no slots for it.
    NoSlots,
    /// The NIC has as many as it may, and others were needed more.
    Displaced,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Nic(error) => error,
            Self::Stalled => "UDP reaches the peer, and RDMA does not",
            Self::Closed => "the peer could not keep a queue pair, or had no room for one",
            Self::Unanswered => "the peer does not answer",
            Self::Rejected => "a segment was not authentic",
            Self::NoSlots => "the registered memory is all in use",
            Self::Displaced => "the NIC has as many queue pairs as it may",
        })
    }
}

/// A queue pair, and the memory that the NIC may touch on its account.
pub(crate) struct QueuePair {
    pub id: QueuePairId,
    pub name: Name,
    /// An inlet's posted receives, oldest first. An outlet has one slot, for its headers.
    pub slots: VecDeque<Slot>,
    /// Whether those have been posted as receives.
    pub is_receiving: bool,
    /// The payload of the sends that have not completed, oldest first.
    pub sends: VecDeque<Bytes>,
}

pub(crate) struct Context<N> {
    pub config: RdmaConfig,
    pub frames: FrameCarrier,
    pub nic: N,
    pub arena: Arena,
    pub tagger: Tagger,
    pub events: VecDeque<CarrierEvent>,
    /// Of what has gone by queue pairs.
    pub counters: Counters,
    /// The queue pairs that the NIC has yet to destroy.
    pub fences: BTreeMap<QueuePairId, QueuePair>,
    /// The tokens of undelivered control messages, and when each is to be given up.
    controls: BTreeMap<u64, Time>,
    next_token: u64,
    serial: u32,
    draws: u64,
}

impl<N: Nic> Context<N> {
    pub fn new(config: RdmaConfig, frames: FrameCarrier, nic: N, arena: Arena) -> Self {
        Self {
            config,
            frames,
            nic,
            arena,
            tagger: Tagger::new(config.key, config.authenticate_data),
            events: VecDeque::new(),
            counters: Counters::default(),
            fences: BTreeMap::new(),
            controls: BTreeMap::new(),
            next_token: FIRST_CONTROL_TOKEN,
            serial: 0,
            draws: 0,
        }
    }

    pub fn random(&mut self) -> u64 {
        self.draws += 1;
        let (own, draws) = (self.config.own.to_le_bytes(), self.draws.to_le_bytes());
        self.config.seed.tag("rdma", &[&own, &draws])
    }

    /// Whether one more queue pair may be made, beside so many that are `open` in its direction.
    pub fn check_room(&self, open: usize) -> Result<(), Cause> {
        if open + self.fences.len() < MOST_QUEUE_PAIRS { Ok(()) } else { Err(Cause::Displaced) }
    }

    pub fn create(&mut self, peer: EndpointId, name: Name, slots: VecDeque<Slot>) -> QueuePair {
        let id = QueuePairId { peer, serial: self.serial };
        self.serial = self.serial.wrapping_add(1);
        self.nic.create(id);
        QueuePair { id, name, slots, is_receiving: false, sends: VecDeque::new() }
    }

    /// Has the NIC destroy the queue pair, and keeps its memory from reuse until that is done.
    pub fn fence(&mut self, queue_pair: QueuePair) {
        self.nic.destroy(queue_pair.id);
        self.fences.insert(queue_pair.id, queue_pair);
    }

    pub fn handle_destroyed(&mut self, id: QueuePairId) {
        if let Some(mut fenced) = self.fences.remove(&id).filter(|it| it.is_receiving) {
            fenced.slots.iter_mut().for_each(|it| it.is_suspect = true);
        }
    }

    /// Spares the link probes while payload crosses it. They are still owed if losses go uncounted.
    pub fn note_payload(&mut self, now: Time, direction: Direction, bytes: usize) {
        let packets = if self.nic.counts_losses() { bytes / PACKET_BYTES } else { 0 };
        self.frames.handle_hidden_payload(now, direction, packets as u64);
    }

    pub fn tell(&mut self, now: Time, peer: EndpointId, name: Name, says: Says) {
        let packet = Control { from: self.config.own, name, says }.encode();
        self.frames.send(now, peer, self.next_token, packet, true);
        self.controls.insert(self.next_token, now + PATIENCE);
        self.next_token += 1;
    }

    pub fn is_control(token: u64) -> bool {
        token >= FIRST_CONTROL_TOKEN
    }

    pub fn handle_control_delivered(&mut self, token: u64) {
        self.controls.remove(&token);
    }

    /// Stops repeating old control messages, whose peer may have exited.
    pub fn expire_controls(&mut self, now: Time) {
        if self.next_expiry() <= now {
            self.controls.retain(|_, expiry| *expiry > now);
            let is_kept = |token| !Self::is_control(token) || self.controls.contains_key(&token);
            self.frames.cancel(&mut |token| !is_kept(token));
        }
    }

    pub fn next_expiry(&self) -> Time {
        self.controls.first_key_value().map_or(Time::NEVER, |(_, &expiry)| expiry)
    }
}
