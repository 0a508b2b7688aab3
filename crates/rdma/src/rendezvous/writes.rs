//! A lane on a trusted fabric, which carries its own grants, and payload as RDMA writes.
//!
//! The receiver grants a buffer as soon as it has one, so a message is one write with an immediate,
//! as in NCCL's own transport. Grants and receipts are *records*, which go back in small SENDs. A grant
//! holds for its lane alone, so the lane's fence ends it.
//!
//! A SEND and an immediate each take one of the peer's receives. So each also says how many of this
//! end's have been posted again, as credits do in MPI's channels.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::loan::{Loan, WHOLE};
use super::notes::{Heard, Outline, Segment, Transfer};
use super::port::{Port, Request};
use crate::{Cause, DEPTH, LendingNic, NOTE_BYTES, QueuePairId, Span};

/// A longer message goes in segments, whose completions show that the lane is moving.
const MOST_WRITE_BYTES: usize = 1 << 20;
/// So many credits are kept for notes that only return credits.
const SPARE_CREDITS: u64 = 2;
/// An immediate is a ticket, and then a byte of credits.
const TICKETS: u32 = 1 << 24;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Record {
    /// The receiver lets this segment be written there, with this ticket.
    Grant(u32, Segment, Span),
    /// It has the whole message.
    Receipt(Transfer),
    /// The sender will not use this ticket: its message is too long, or out of this NIC's reach.
    Decline(u32, Outline),
}

#[derive(Default)]
pub(super) struct Writes {
    /// What the receiver has granted, by ticket, and the last ticket.
    granted: BTreeMap<u32, (Segment, Arc<Loan>)>,
    ticket: u32,
    /// The grants that the sender has no message for yet.
    grants: BTreeMap<Segment, (u32, Span)>,
    /// What waits for room or for credit.
    writes: VecDeque<(u32, Span, (Segment, Arc<Loan>))>,
    records: VecDeque<Record>,
    /// The receipts that the sender may not have read, each with the count that will show that it has.
    receipts: VecDeque<(u64, Transfer)>,
    /// How many of the peer's receives have been taken, and how many of those it has posted again.
    taken: u64,
    credited: u64,
    /// How many of this end's have been posted again, and how many the peer has been told of.
    reposted: u64,
    reported: u64,
}

impl Writes {
    pub fn load(&self) -> usize {
        self.granted.len()
    }

    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        let waiting = self.writes.iter().map(|it| &it.2);
        self.granted.values().chain(waiting).map(|(segment, _)| *segment)
    }

    /// Lets the peer write a segment by this lane.
    pub fn grant(&mut self, rail: usize, segment: Segment, loan: Arc<Loan>) -> Result<(), Cause> {
        self.ticket = (self.ticket + 1) % TICKETS;
        while self.granted.contains_key(&self.ticket) {
            self.ticket = (self.ticket + 1) % TICKETS;
        }
        let place = loan.place(rail, segment.1);
        self.granted.insert(self.ticket, (segment, loan));
        self.records.push_back(Record::Grant(self.ticket, segment, place.ok_or(Cause::Displaced)?));
        Ok(())
    }

    pub fn send_receipt(&mut self, transfer: Transfer) {
        self.records.push_back(Record::Receipt(transfer));
    }

    /// The receipts that must go another way if this lane is to be relied on no longer.
    pub fn unconfirmed(&self) -> impl Iterator<Item = Transfer> {
        let unsent = self.records.iter().filter_map(|it| match *it {
            Record::Receipt(transfer) => Some(transfer),
            _ => None,
        });
        self.receipts.iter().map(|it| it.1).chain(unsent)
    }

    /// Answers the grants for this message, and returns how many bytes they take.
    pub fn serve(&mut self, rail: usize, transfer: Transfer, loan: &Arc<Loan>) -> usize {
        let mut bytes = 0;
        for (segment, (ticket, place)) in
            self.grants.extract_if((transfer, 0)..=(transfer, WHOLE), |_, _| true)
        {
            loan.note_matched();
            let length = loan.post(rail, segment.1, |it| it.bytes);
            match length.filter(|&it| it <= place.bytes.min(MOST_WRITE_BYTES)) {
                Some(length) => {
                    bytes += length;
                    self.writes.push_back((ticket, place, (segment, loan.clone())));
                }
                None => self.records.push_back(Record::Decline(ticket, Outline::of(loan))),
            }
        }
        bytes
    }

    /// Takes a write of so many `bytes` that has landed.
    pub fn handle_write(&mut self, immediate: u32, bytes: usize) -> Result<Heard, Cause> {
        self.repost(immediate as u8);
        Ok(Heard::Filled(self.take_back(immediate >> 8)?, bytes))
    }

    /// Takes a note, and gives `hear` what the lane does not keep to itself.
    pub fn handle_note(
        &mut self,
        note: &[u8],
        mut hear: impl FnMut(Heard) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        let (&credits, mut rest) = note.split_first().ok_or(Cause::Rejected)?;
        self.repost(credits);
        while !rest.is_empty() {
            let record;
            (record, rest) = postcard::take_from_bytes(rest).map_err(|_| Cause::Rejected)?;
            hear(match record {
                Record::Grant(ticket, segment, place) => {
                    self.grants.insert(segment, (ticket, place));
                    Heard::Granted(segment.0)
                }
                Record::Receipt(transfer) => Heard::Receipt(transfer),
                Record::Decline(ticket, outline) => {
                    Heard::Declined(self.take_back(ticket)?, outline)
                }
            })?;
        }
        Ok(())
    }

    /// Posts the next write or note, if there is one and the peer has a receive for it.
    pub fn post_next<N: LendingNic>(
        &mut self,
        id: QueuePairId,
        port: &mut Port<N>,
    ) -> Result<Option<Request>, Cause> {
        let credits = DEPTH as u64 - (self.taken - self.credited);
        let is_owing = self.reposted - self.reported >= DEPTH as u64 / 2;
        if credits > SPARE_CREDITS
            && let Some((ticket, place, (segment, loan))) = self.writes.pop_front()
        {
            let immediate = ticket << 8 | u32::from(self.take_receive());
            // SAFETY: the lane keeps the loan until the write's completion or the fence.
            let write = |span| unsafe { port.nic.write_from(id, span, place, immediate) };
            loan.post(port.rail, segment.1, write).ok_or(Cause::Displaced)?;
            return Ok(Some(Some((segment, loan))));
        }
        let has_records = credits > SPARE_CREDITS && !self.records.is_empty();
        if !(has_records || credits > 0 && is_owing) {
            return Ok(None);
        }
        let (mut note, mut length) = ([0; NOTE_BYTES], 1);
        note[0] = self.take_receive();
        while let Some(record) = self.records.front().filter(|_| has_records)
            && let Ok(written) = postcard::to_slice(record, &mut note[length..])
        {
            length += written.len();
            if let Some(Record::Receipt(transfer)) = self.records.pop_front() {
                self.receipts.push_back((self.taken, transfer));
            }
        }
        port.nic.send_note(id, &note[..length]);
        Ok(Some(None))
    }

    /// What the fence must keep.
    pub fn into_granted(self) -> impl Iterator<Item = Request> {
        self.granted.into_values().map(Some)
    }

    /// Ends a grant that the sender has used or declined.
    fn take_back(&mut self, ticket: u32) -> Result<Segment, Cause> {
        self.granted.remove(&ticket).map(|(segment, _)| segment).ok_or(Cause::Rejected)
    }

    /// Counts a receive that the lane has posted again, after something that told of so many `credits`.
    fn repost(&mut self, credits: u8) {
        self.reposted += 1;
        self.credited += u64::from(credits.wrapping_sub(self.credited as u8));
        self.credited = self.credited.min(self.taken);
        while self.receipts.pop_front_if(|it| it.0 <= self.credited).is_some() {}
    }

    /// Counts one of the peer's that is about to be taken, and returns the credits to tell of.
    fn take_receive(&mut self) -> u8 {
        (self.taken, self.reported) = (self.taken + 1, self.reposted);
        self.reported as u8
    }
}
