//! The receiving end of a queue pair.
//!
//! It keeps [`DEPTH`] slots posted. A body is handed up in the slot that it arrived in, if the arena
//! can spare another in its place. Otherwise it is copied out, so a full arena never stops a sender.

#![allow(unsafe_code)]

use bytes::Bytes;
use graywire_multipath::{CarrierEvent, Packet};
use graywire_topology::EndpointId;
use graywire_transport::{Block, MAX_BODY_BYTES};
use graywire_wire::{Direction, Time};
use zerocopy::FromBytes;

use crate::context::{Cause, Context, QueuePair};
use crate::control::{Name, Says};
use crate::nic::PSN_BITS;
use crate::segment::{HEADER_BYTES, Header};
use crate::{Address, DEPTH, Nic, NicEvent, Priority, Slot};

pub(crate) struct Inlet {
    pub queue_pair: QueuePair,
    own: Address,
    far: Address,
    psn: u32,
    /// How many segments have been taken, and how many of those the sender has been told of.
    taken: u64,
    told: u64,
    /// A body that is being copied together, and how much of it has come.
    assembly: Option<(Box<dyn Block>, usize)>,
    /// When a segment last came.
    pub moved_at: Time,
}

impl Inlet {
    pub fn open<N: Nic>(
        now: Time,
        (peer, name): (EndpointId, Name),
        far: Address,
        cx: &mut Context<N>,
    ) -> Result<Self, Cause> {
        let slots = (0..DEPTH).map(|_| cx.arena.take(Priority::Granting)).collect::<Option<_>>();
        Ok(Self {
            queue_pair: cx.create(peer, name, slots.ok_or(Cause::NoSlots)?),
            own: Address::default(),
            far,
            psn: (cx.random() >> (u64::BITS - PSN_BITS)) as u32,
            taken: 0,
            told: 0,
            assembly: None,
            moved_at: now,
        })
    }

    pub fn handle_nic<N: Nic>(
        &mut self,
        now: Time,
        event: NicEvent,
        cx: &mut Context<N>,
    ) -> Result<(), Cause> {
        match event {
            NicEvent::Created(id, address) => {
                self.own = address;
                cx.nic.connect(id, self.far, self.psn);
            }
            NicEvent::Connected(id) => {
                for slot in std::mem::take(&mut self.queue_pair.slots) {
                    self.grant(slot, cx);
                }
                cx.tell(now, id.peer, self.queue_pair.name, Says::Accept(self.own, self.psn));
            }
            NicEvent::Received(_, bytes) => {
                self.moved_at = now;
                self.take(bytes, cx).ok_or(Cause::Rejected)?;
                cx.note_payload(now, Direction::Down, bytes);
            }
            NicEvent::Failed(_, error) => return Err(Cause::Nic(error)),
            _ => {}
        }
        Ok(())
    }

    /// Sends a receipt if it would be news, or if it `answers` a query.
    pub fn report<N: Nic>(&mut self, now: Time, answers: Option<u64>, cx: &mut Context<N>) {
        if std::mem::replace(&mut self.told, self.taken) < self.taken || answers.is_some() {
            let receipt = Says::Receipt { taken: self.taken, answers };
            cx.tell(now, self.queue_pair.id.peer, self.queue_pair.name, receipt);
        }
    }

    /// Fences the queue pair, and has the sender stop.
    pub fn close<N: Nic>(self, now: Time, cx: &mut Context<N>) {
        cx.tell(now, self.queue_pair.id.peer, self.queue_pair.name, Says::Closed);
        cx.fence(self.queue_pair);
    }

    fn grant<N: Nic>(&mut self, slot: Slot, cx: &mut Context<N>) {
        // SAFETY: the queue pair keeps the slot, unread, until its completion or the fence.
        unsafe { cx.nic.post_receive(self.queue_pair.id, slot.range()) };
        self.queue_pair.slots.push_back(slot);
        self.queue_pair.is_receiving = true;
    }

    /// Takes the segment of so many `bytes` that is in the oldest slot, unless it is not authentic.
    fn take<N: Nic>(&mut self, bytes: usize, cx: &mut Context<N>) -> Option<()> {
        let slot = self.queue_pair.slots.pop_front()?;
        let segment = slot.as_ref().get(..bytes)?;
        // What is checked must be out of the NIC's reach by then.
        let copy = slot.is_suspect.then(|| {
            let mut block = cx.arena.allocate_outside(bytes);
            (*block).as_mut().copy_from_slice(segment);
            cx.counters.rdma_bytes_copied += bytes as u64;
            block.freeze(bytes)
        });
        let (header, payload) =
            Header::read_from_prefix(copy.as_deref().unwrap_or(segment)).ok()?;
        if header.tag != cx.tagger.tag(self.queue_pair.name, self.taken, &header, payload) {
            return None;
        }
        let is_whole = !header.is_check() && payload.len() == header.body_bytes.get() as usize;
        let spare = (is_whole && copy.is_none()).then(|| cx.arena.take(Priority::Sparing));
        let (body, next) = match spare.flatten() {
            Some(spare) => (Some(slot.into_bytes(bytes).slice(HEADER_BYTES..)), spare),
            None if is_whole && copy.is_some() => (copy.map(|it| it.slice(HEADER_BYTES..)), slot),
            None if header.is_check() => (None, slot),
            None => (self.assemble(&header, payload, cx)?, slot),
        };
        self.grant(next, cx);
        self.taken += 1;
        if let Some(body) = body {
            cx.counters.bytes_received += body.len() as u64;
            cx.events.push_back(CarrierEvent::Received(Packet { head: header.head, body }));
        }
        Some(())
    }

    /// Copies a payload to its place, and returns the body if that is now whole. A body that was
    /// cancelled half way is dropped when the next begins. `None` if the segment fits no body.
    fn assemble<N: Nic>(
        &mut self,
        header: &Header,
        payload: &[u8],
        cx: &mut Context<N>,
    ) -> Option<Option<Bytes>> {
        let (body_bytes, offset) = (header.body_bytes.get() as usize, header.offset.get() as usize);
        let mut block = match self.assembly.take() {
            _ if body_bytes > MAX_BODY_BYTES => return None,
            _ if offset == 0 => cx.arena.allocate_outside(body_bytes),
            assembly => assembly.filter(|&(_, filled)| filled == offset)?.0,
        };
        let filled = offset + payload.len();
        (*block).as_mut().get_mut(offset..filled)?.copy_from_slice(payload);
        cx.counters.rdma_bytes_copied += payload.len() as u64;
        if filled == body_bytes {
            return Some(Some(block.freeze(filled)));
        }
        self.assembly = Some((block, filled));
        Some(None)
    }
}
