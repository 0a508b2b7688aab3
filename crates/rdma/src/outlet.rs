//! The sending end of a queue pair. When receipts stop, it asks in a frame what has arrived.

#![allow(unsafe_code)]

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_multipath::{Carrier, CarrierEvent, Packet};
use graywire_topology::EndpointId;
use graywire_wire::{Direction, Time};
use zerocopy::{FromZeros, IntoBytes};

use crate::context::{Cause, Context, PATIENCE, QueuePair};
use crate::control::Says;
use crate::nic::PACKET_BYTES;
use crate::segment::{HEADER_BYTES, Header, MOST_PAYLOAD_BYTES};
use crate::stall::StallWatch;
use crate::{DEPTH, Nic, NicEvent, Priority};

/// The padding of a check, which fills a packet.
static CHECK: [u8; PACKET_BYTES] = [0; _];

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Creating,
    Offered,
    Connecting,
    Connected,
}

pub(crate) struct Outlet {
    pub queue_pair: QueuePair,
    stage: Stage,
    /// The packets that have not been posted whole, with their tokens, and how much of the first has.
    queue: VecDeque<(u64, Packet)>,
    offset: usize,
    /// For each segment that has no receipt, the packet that it ends, if that is still wanted.
    unreceipted: VecDeque<Option<(u64, Packet)>>,
    /// How many segments have been posted. The first is the check.
    posted: u64,
    pub watch: StallWatch,
    /// When the offer or the query was made whose answer has not come.
    asked_at: Option<Time>,
}

impl Outlet {
    pub fn open<N: Nic>(now: Time, peer: EndpointId, cx: &mut Context<N>) -> Result<Self, Cause> {
        let headers = cx.arena.take(Priority::Granting).ok_or(Cause::NoSlots)?;
        let name = cx.random();
        Ok(Self {
            queue_pair: cx.create(peer, name, [headers].into()),
            stage: Stage::Creating,
            queue: VecDeque::new(),
            offset: 0,
            unreceipted: VecDeque::new(),
            posted: 0,
            watch: StallWatch::new(now),
            asked_at: None,
        })
    }

    /// Whether its check has arrived, so that it may be given payload.
    pub fn is_proven(&self) -> bool {
        self.settled() > 0
    }

    pub fn is_idle(&self) -> bool {
        self.is_proven() && self.settled() == self.posted && self.queue.is_empty()
    }

    pub fn send<N: Nic>(
        &mut self,
        now: Time,
        token: u64,
        packet: Packet,
        cx: &mut Context<N>,
    ) -> Result<(), Cause> {
        self.queue.push_back((token, packet));
        self.post_queued(now, cx)
    }

    /// A posted send cannot be recalled, but its packet is no longer reported or sent again.
    pub fn cancel(&mut self, pick: &mut dyn FnMut(u64) -> bool) {
        if self.queue.front().is_some_and(|it| pick(it.0)) {
            self.offset = 0;
        }
        self.queue.retain(|it| !pick(it.0));
        self.unreceipted.iter_mut().for_each(|it| drop(it.take_if(|it| pick(it.0))));
    }

    pub fn handle_nic<N: Nic>(
        &mut self,
        now: Time,
        event: NicEvent,
        cx: &mut Context<N>,
    ) -> Result<(), Cause> {
        match event {
            NicEvent::Created(_, address) => {
                self.stage = Stage::Offered;
                self.ask(now, Says::Offer(address), cx);
            }
            NicEvent::Connected(_) => {
                self.stage = Stage::Connected;
                self.post(now, Header::new_zeroed(), Bytes::from_static(&CHECK), cx)?;
            }
            NicEvent::Sent(_) => {
                let settled = self.settled();
                self.queue_pair.sends.pop_front();
                self.note_progress(now, settled, cx)?;
            }
            NicEvent::Failed(_, error) => return Err(Cause::Nic(error)),
            _ => {}
        }
        Ok(())
    }

    pub fn handle_control<N: Nic>(
        &mut self,
        now: Time,
        says: Says,
        cx: &mut Context<N>,
    ) -> Result<(), Cause> {
        match says {
            Says::Accept(far, psn) if self.stage == Stage::Offered => {
                (self.stage, self.asked_at) = (Stage::Connecting, None);
                cx.nic.connect(self.queue_pair.id, far, psn);
            }
            Says::Receipt { taken, answers } if taken <= self.posted => {
                let (settled, news) = (self.settled(), taken.saturating_sub(self.receipted()));
                let delivered = self.unreceipted.drain(..news as usize).flatten();
                cx.events.extend(delivered.map(|(token, _)| CarrierEvent::Delivered(token)));
                self.note_progress(now, settled, cx)?;
                if answers == Some(self.settled()) && self.watch.queries > 0 {
                    self.asked_at = None;
                    self.watch.handle_answer()?;
                }
            }
            Says::Closed => return Err(Cause::Closed),
            _ => {}
        }
        Ok(())
    }

    pub fn handle_timer<N: Nic>(&mut self, now: Time, cx: &mut Context<N>) -> Result<(), Cause> {
        if now < self.next_wake() {
            return Ok(());
        } else if self.asked_at.is_some() {
            return Err(Cause::Unanswered);
        }
        cx.counters.timeouts += u64::from(self.watch.queries == 0);
        self.watch.queries += 1;
        self.ask(now, Says::Query(self.settled()), cx);
        Ok(())
    }

    pub fn next_wake(&self) -> Time {
        match self.asked_at {
            Some(at) => at + PATIENCE,
            None if self.settled() == self.posted => Time::NEVER,
            None => self.watch.query_at(),
        }
    }

    /// Only an outlet that carries payload can hold up the path.
    pub fn silent_since(&self) -> Option<Time> {
        (self.watch.queries > 0 && self.is_proven()).then_some(self.watch.moved_at)
    }

    pub fn backlog_bytes(&self) -> usize {
        self.queue.iter().map(|(_, packet)| packet.body.len()).sum::<usize>() - self.offset
    }

    /// Fences the queue pair, and sends in frames all that has no receipt.
    pub fn abandon<N: Nic>(self, now: Time, cx: &mut Context<N>) {
        let (peer, name) = (self.queue_pair.id.peer, self.queue_pair.name);
        for (token, packet) in self.unreceipted.into_iter().flatten().chain(self.queue) {
            cx.frames.send(now, peer, token, packet, false);
        }
        cx.tell(now, peer, name, Says::Abandoned);
        cx.fence(self.queue_pair);
    }

    fn receipted(&self) -> u64 {
        self.posted - self.unreceipted.len() as u64
    }

    /// How many segments have both a receipt and a completion. Either may come first.
    fn settled(&self) -> u64 {
        self.receipted().min(self.posted - self.queue_pair.sends.len() as u64)
    }

    fn ask<N: Nic>(&mut self, now: Time, says: Says, cx: &mut Context<N>) {
        self.asked_at = Some(now);
        cx.tell(now, self.queue_pair.id.peer, self.queue_pair.name, says);
    }

    fn note_progress<N: Nic>(
        &mut self,
        now: Time,
        settled_before: u64,
        cx: &mut Context<N>,
    ) -> Result<(), Cause> {
        if self.settled() == settled_before {
            return Ok(());
        }
        self.watch.note_progress(now);
        self.asked_at = None;
        self.post_queued(now, cx)
    }

    /// The receiver has a slot posted for each of [`DEPTH`] segments beyond its last receipt.
    fn post_queued<N: Nic>(&mut self, now: Time, cx: &mut Context<N>) -> Result<(), Cause> {
        while self.posted - self.settled() < DEPTH as u64
            && let Some((_, Packet { head, body })) = self.queue.front()
        {
            let end = body.len().min(self.offset + MOST_PAYLOAD_BYTES);
            let (body_bytes, offset) = ((body.len() as u32).into(), (self.offset as u32).into());
            let header = Header { head: *head, body_bytes, offset, tag: 0.into() };
            let is_last = end == body.len();
            match self.post(now, header, body.slice(self.offset..end), cx) {
                // The segments that are on their way will end in progress, or in a timeout.
                Err(Cause::NoSlots) if self.settled() < self.posted => break,
                posted => posted?,
            }
            self.offset = if is_last { 0 } else { end };
            if let Some(last) = self.unreceipted.back_mut().filter(|_| is_last) {
                *last = self.queue.pop_front();
            }
        }
        Ok(())
    }

    fn post<N: Nic>(
        &mut self,
        now: Time,
        mut header: Header,
        payload: Bytes,
        cx: &mut Context<N>,
    ) -> Result<(), Cause> {
        let counted = if header.is_check() { 0 } else { payload.len() as u64 };
        let (range, payload) = match cx.arena.range_of(&payload) {
            Some(range) => (range, payload),
            None => {
                let mut slot = cx.arena.take(Priority::Sending).ok_or(Cause::NoSlots)?;
                slot.as_mut()[..payload.len()].copy_from_slice(&payload);
                cx.counters.rdma_bytes_copied += counted;
                let start = slot.range().start;
                (start..start + payload.len(), slot.into_bytes(payload.len()))
            }
        };
        if self.settled() == self.posted {
            self.watch.moved_at = now;
        }
        let QueuePair { id, name, slots, sends, .. } = &mut self.queue_pair;
        header.tag = cx.tagger.tag(*name, self.posted, &header, &payload);
        let place = self.posted as usize % DEPTH * HEADER_BYTES;
        slots[0].as_mut()[place..][..HEADER_BYTES].copy_from_slice(header.as_bytes());
        let start = slots[0].range().start + place;
        // SAFETY: the payload is immutable, and the queue pair keeps it until its completion or the
        // fence. The header's place is next written `DEPTH` segments on, once this one is settled.
        unsafe { cx.nic.post_send(*id, [start..start + HEADER_BYTES, range]) };
        cx.counters.rdma_bytes_sent += counted;
        cx.note_payload(now, Direction::Up, payload.len());
        sends.push_back(payload);
        self.unreceipted.push_back(None);
        self.posted += 1;
        Ok(())
    }
}
