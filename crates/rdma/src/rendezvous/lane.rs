//! A lane is one queue pair, which carries segments one way to one peer on one rail. Its two ends
//! differ only in who speaks first, and in whether they post sends or receives. On a trusted
//! fabric, all but its check is done by `writes`.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::time::Duration;

use graywire_wire::Time;

use super::notes::{Heard, PeerId, Remark, Says, Segment};
use super::pace::Pace;
use super::port::{Port, Request};
use super::writes::Writes;
use crate::nic::PACKET_BYTES;
use crate::stall::StallWatch;
use crate::{Address, Cause, DEPTH, LendingNic, NicEvent, QueuePairId, Rights};

pub(super) struct Lane {
    pub id: QueuePairId,
    /// The serial of the receiver's queue pair, by which both ends know the lane.
    pub name: u32,
    pub opened_at: Time,
    pub watch: StallWatch,
    pub pace: Pace,
    pub writes: Option<Writes>,
    /// The receiver's address, if this is the sender.
    offered: Option<Address>,
    own: Address,
    psn: u32,
    /// The requests that have not completed, oldest first, and those that wait for room behind them.
    posted: VecDeque<Request>,
    waiting: VecDeque<Request>,
    completed: u64,
    is_connected: bool,
    is_asking: bool,
}

impl Lane {
    /// The receiving end, or with the name and address in an `offer`, the sending end.
    pub fn open<N: LendingNic>(
        now: Time,
        (peer, psn, grants_early): (PeerId, u32, bool),
        offer: Option<(u32, Address)>,
        port: &mut Port<N>,
    ) -> Self {
        let rights = if offer.is_some() { Rights::Notes } else { Rights::Writes };
        let id = port.create(peer, if grants_early { rights } else { Rights::Sends });
        Self {
            id,
            name: offer.map_or(id.serial, |(name, _)| name),
            opened_at: now,
            watch: StallWatch::new(now),
            pace: Pace::default(),
            writes: grants_early.then(Writes::default),
            offered: offer.map(|(_, address)| address),
            own: Address::default(),
            psn,
            posted: VecDeque::new(),
            waiting: VecDeque::new(),
            completed: 0,
            is_connected: false,
            is_asking: false,
        }
    }

    /// Whether its check has arrived, so that it may be given payload.
    pub fn is_proven(&self) -> bool {
        self.completed > 0
    }

    /// How many segments it has been granted and has not brought.
    pub fn load(&self) -> usize {
        self.writes.as_ref().map_or(self.posted.len(), Writes::load)
    }

    pub fn has_room(&self) -> bool {
        self.writes.is_some() || self.posted.len() < DEPTH
    }

    /// Whether nothing has moved for so long, and nothing is waited for that could.
    pub fn is_idle(&self, now: Time, span: Duration) -> bool {
        self.posted.is_empty() && now - self.watch.moved_at > span
    }

    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        let requests = self.posted.iter().chain(&self.waiting).flatten();
        requests.map(|(segment, _)| *segment).chain(self.writes.iter().flat_map(Writes::segments))
    }

    /// Posts a request as soon as there is room. A receiver also grants it.
    pub fn post<N: LendingNic>(
        &mut self,
        now: Time,
        request: Request,
        port: &mut Port<N>,
    ) -> Result<Option<Says>, Cause> {
        if let (Some(writes), Some((segment, loan))) = (&mut self.writes, &request) {
            return writes.grant(port.rail, *segment, loan.clone()).map(|()| None);
        }
        let grant = Says::Grant(request.as_ref().map(|(segment, _)| *segment));
        self.waiting.push_back(request);
        self.post_waiting(now, port)?;
        Ok(self.offered.is_none().then_some(grant))
    }

    /// Returns what the peer is to be told. `hear` is given what has come, and judges it.
    pub fn handle_nic<N: LendingNic>(
        &mut self,
        (now, class): (Time, u8),
        event: NicEvent,
        port: &mut Port<N>,
        mut hear: impl FnMut(Heard) -> Result<(), Cause>,
    ) -> Result<Option<Says>, Cause> {
        match event {
            NicEvent::Created(_, own) => match self.offered {
                Some(far) => {
                    self.own = own;
                    self.connect(far, class, port);
                }
                None => return Ok(Some(Says::Offer(own, self.psn))),
            },
            NicEvent::Connected(_) => {
                self.is_connected = true;
                return match self.offered {
                    Some(_) => {
                        self.expect_notes(port);
                        Ok(Some(Says::Accept(self.own)))
                    }
                    None => self.post(now, None, port),
                };
            }
            NicEvent::Sent(_) | NicEvent::Received(..) => {
                (self.completed, self.is_asking) = (self.completed + 1, false);
                let (wait, mut rate) = (now - self.watch.moved_at, None);
                self.watch.note_progress(now);
                match (self.posted.pop_front().flatten(), event) {
                    (Some((segment, _)), NicEvent::Received(_, bytes)) => {
                        port.counters.bytes_received += bytes as u64;
                        hear(Heard::Filled(segment, bytes))?;
                    }
                    (None, NicEvent::Received(..)) => self.expect_notes(port),
                    (Some(((_, index), loan)), _) => {
                        rate =
                            self.pace.count(now, loan.range(index).map_or(0, |it| it.len()), wait);
                    }
                    _ => {}
                }
                self.post_waiting(now, port)?;
                return Ok(rate.map(Says::Rate));
            }
            NicEvent::Written(_, immediate, bytes) => {
                let writes = self.writes.as_mut().ok_or(Cause::Rejected)?;
                port.nic.expect_note(self.id);
                port.counters.bytes_received += bytes as u64;
                hear(writes.handle_write(immediate, bytes)?)?;
            }
            NicEvent::Noted(_, note) => {
                let writes = self.writes.as_mut().ok_or(Cause::Rejected)?;
                port.nic.expect_note(self.id);
                writes.handle_note(&note, hear)?;
            }
            NicEvent::Failed(_, error) => return Err(Cause::Nic(error)),
            NicEvent::Destroyed(_) | NicEvent::Loss(..) => {}
        }
        Ok(None)
    }

    pub fn connect<N: LendingNic>(&self, far: Address, class: u8, port: &mut Port<N>) {
        port.nic.connect_in_class(self.id, far, self.psn, class);
    }

    pub fn handle_answer(&mut self, number: u64) -> Result<(), Cause> {
        match number == self.completed && std::mem::take(&mut self.is_asking) {
            true => self.watch.handle_answer(),
            false => Ok(()),
        }
    }

    /// The query to make, if one is due.
    pub fn poll_query(&mut self, now: Time) -> Option<Says> {
        (now >= self.next_wake()).then(|| {
            (self.is_asking, self.watch.queries) = (true, self.watch.queries + 1);
            Says::Query(self.completed)
        })
    }

    pub fn next_wake(&self) -> Time {
        if self.is_asking || self.posted.is_empty() { Time::NEVER } else { self.watch.query_at() }
    }

    /// Has the NIC destroy the queue pair, and keeps what was posted until that is done.
    pub fn fence<N: LendingNic>(mut self, port: &mut Port<N>) -> Remark {
        self.posted.extend(self.writes.into_iter().flat_map(Writes::into_granted));
        port.nic.destroy(self.id);
        port.fences.insert(self.id, self.posted);
        Remark::Lane(port.rail, self.name, Says::Closed)
    }

    fn expect_notes<N: LendingNic>(&self, port: &mut Port<N>) {
        self.writes.iter().flat_map(|_| 0..DEPTH).for_each(|_| port.nic.expect_note(self.id));
    }

    fn note_posted(&mut self, now: Time, request: Request) {
        if self.posted.is_empty() {
            self.watch.moved_at = now;
        }
        self.posted.push_back(request);
    }

    /// Posts the writes and notes that there is room for. One note then holds a whole turn's records.
    pub fn flush<N: LendingNic>(&mut self, now: Time, port: &mut Port<N>) -> Result<(), Cause> {
        while self.posted.len() < DEPTH
            && let Some(writes) = &mut self.writes
            && let Some(request) = writes.post_next(self.id, port)?
        {
            self.note_posted(now, request);
        }
        Ok(())
    }

    fn post_waiting<N: LendingNic>(&mut self, now: Time, port: &mut Port<N>) -> Result<(), Cause> {
        let (id, sends, nic) = (self.id, self.offered.is_some(), &mut port.nic);
        while self.is_connected
            && self.posted.len() < DEPTH
            && let Some(request) = self.waiting.pop_front()
        {
            // SAFETY: the lane keeps the loan until the request's completion or the fence, and a
            // segment is granted to one lane at a time. Nobody reads what a check brings.
            unsafe {
                match &request {
                    Some(((_, index), loan)) => loan
                        .post(port.rail, *index, |span| match sends {
                            true => nic.send_from(id, span),
                            false => nic.receive_into(id, span),
                        })
                        .ok_or(Cause::Displaced)?,
                    None if sends => nic.post_send(id, [0..1, 1..PACKET_BYTES]),
                    None => nic.post_receive(id, PACKET_BYTES..2 * PACKET_BYTES),
                }
            }
            self.note_posted(now, request);
        }
        Ok(())
    }
}
