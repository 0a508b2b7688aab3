//! All the transfers to or from one peer, and their lanes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use graywire_wire::Time;

use super::incoming::{Health, Incoming, Way};
use super::lane::Lane;
use super::loan::WHOLE;
use super::notes::{Heard, Note, Outline, Remark, Says, Segment};
use super::outgoing::Outgoing;
use super::pace::{Rate, Trials};
use super::port::Port;
use super::writes::Writes;
use super::{Loan, Output, PeerConfig, PeerId, Shared};
use crate::context::PATIENCE;
use crate::nic::PSN_BITS;
use crate::stall::{Backoff, SHORTEST_BACKOFF};
use crate::{Cause, LendingNic, NicEvent, QueuePairId};

#[derive(Default)]
pub(super) struct Rail {
    lane: Option<Lane>,
    backoff: Backoff,
    /// Whether its last lane ended in a fault.
    has_failed: bool,
    pub is_excluded: bool,
    /// Whether that is new, so that early grants by it are to be taken back.
    pub is_leaving: bool,
}

pub(super) struct Peer {
    id: PeerId,
    config: PeerConfig,
    pub rails: Vec<Rail>,
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    trials: Trials,
    /// What is to be said at the end of this turn, and how many lists have been sent.
    remarks: Vec<Remark>,
    sent: u64,
    /// The peer's lists that have not been read, and how many have.
    unread: BTreeMap<u64, Bytes>,
    read: u64,
    /// When a service is next due, which is at once after any input.
    pub wake: Time,
}

impl Peer {
    pub fn new(id: PeerId, config: PeerConfig) -> Self {
        let (outgoing, trials, remarks, sent, unread, read, wake) = Default::default();
        let rails = (0..config.rails).map(|_| Rail::default()).collect();
        let incoming = Incoming::new(config.key);
        Self { id, config, rails, outgoing, incoming, trials, remarks, sent, unread, read, wake }
    }

    pub fn handle_remarks(&mut self, number: u64, list: Bytes) {
        if number >= self.read {
            self.unread.insert(number, list);
        }
    }

    pub fn handle_nic<N: LendingNic>(
        &mut self,
        now: Time,
        (rail, id): (usize, QueuePairId),
        event: NicEvent,
        cx: &mut Shared<N>,
    ) {
        let lane = self.rails.get_mut(rail).and_then(|it| it.lane.as_mut());
        let Some(lane) = lane.filter(|it| it.id == id) else { return };
        let hear = |heard| {
            match heard {
                Heard::Filled(segment, bytes) => self.incoming.handle_completion(segment, bytes)?,
                Heard::Declined((transfer, WHOLE), outline) => {
                    self.incoming.handle_announcement(transfer, outline.into());
                }
                Heard::Declined(segment, _) => {
                    self.incoming.put_back(segment);
                    return Err(Cause::Closed);
                }
                Heard::Granted(transfer) => self.outgoing.note_granted(transfer),
                Heard::Receipt(transfer) => self.outgoing.settle(transfer..=transfer),
            }
            Ok(())
        };
        let outcome = lane.handle_nic((now, self.config.class), event, &mut cx.ports[rail], hear);
        if lane.is_proven()
            && let Some(writes) = &mut lane.writes
        {
            self.incoming.filled.drain(..).for_each(|it| writes.send_receipt(it));
        }
        self.follow(now, rail, outcome, cx);
    }

    /// Says again, in frames, the receipts that its lanes have yet to be sure of.
    pub fn confirm(&mut self) {
        let writes = self.rails.iter().filter_map(|it| it.lane.as_ref()?.writes.as_ref());
        self.remarks.extend(writes.flat_map(Writes::unconfirmed).map(Remark::Receipt));
    }

    /// Ends a stream's transfers, and fences the lanes that hold any of their segments.
    pub fn withdraw<N: LendingNic>(&mut self, now: Time, stream: u32, cx: &mut Shared<N>) {
        self.outgoing.withdraw(stream);
        self.incoming.withdraw(stream);
        let is_held = |lane: &Lane, _: &_| lane.segments().any(|(it, _)| it.0 == stream);
        self.close_lanes(now, is_held, cx);
    }

    pub fn close_lanes<N: LendingNic>(
        &mut self,
        now: Time,
        pick: impl Fn(&Lane, &Port<N>) -> bool,
        cx: &mut Shared<N>,
    ) {
        for rail in 0..self.rails.len() {
            if self.rails[rail].lane.as_ref().is_some_and(|it| pick(it, &cx.ports[rail])) {
                self.follow(now, rail, Err(Cause::Displaced), cx);
            }
        }
    }

    /// Follows the NICs' events, so that a completion which has not been read is never a stall.
    pub fn service<N: LendingNic>(&mut self, now: Time, cx: &mut Shared<N>) {
        while let Some(list) = self.unread.remove(&self.read) {
            self.read += 1;
            for remark in postcard::from_bytes::<Vec<Remark>>(&list).unwrap_or_default() {
                match remark {
                    Remark::Fetch(segment) => self.serve(segment, cx),
                    Remark::Lane(rail, name, says) => self.handle_says(now, (rail, name), says, cx),
                    Remark::Ask(transfer) => self.outgoing.handle_ask(transfer),
                    Remark::Announce(transfer, it) => {
                        self.incoming.handle_answer(transfer, it.into())
                    }
                    Remark::Receipt(transfer) => self.outgoing.settle(transfer..=transfer),
                }
            }
        }
        let filled = self.incoming.filled.drain(..).filter(|_| self.config.grants_early);
        self.remarks.extend(filled.map(Remark::Receipt));
        self.close_lanes(now, |lane, port| port.is_full() && lane.is_idle(now, PATIENCE), cx);
        for rail in 0..self.rails.len() {
            let Rail { lane, is_leaving, .. } = &mut self.rails[rail];
            let writes = lane.as_ref().and_then(|it| it.writes.as_ref());
            if std::mem::take(is_leaving) && writes.is_some_and(|it| it.load() > 0) {
                self.follow(now, rail, Err(Cause::Displaced), cx);
            }
        }
        self.answer_grants(cx);
        self.open_lanes(now, cx);
        if self.trials.slow | self.trials.on_trial() != 0 {
            self.trials.keep_to(self.working_rails());
            let tried = self.trials.poll_retry(now, self.working_rails());
            self.begin_trial(tried);
        }
        self.grant(now, cx);
        for rail in 0..self.rails.len() {
            let Some(lane) = &mut self.rails[rail].lane else { continue };
            let query = lane.flush(now, &mut cx.ports[rail]).map(|()| lane.poll_query(now));
            self.follow(now, rail, query, cx);
        }
        if !self.remarks.is_empty() {
            let list = postcard::to_allocvec(&self.remarks).unwrap_or_default();
            cx.outputs.push_back((self.id, Output::Note(Note::Remarks(self.sent), list.into())));
            self.remarks.clear();
            self.sent += 1;
        }
        let queries = self.rails.iter().filter_map(|it| it.lane.as_ref()).map(Lane::next_wake);
        let openings = self.lacking_rails().map(|rail| self.rails[rail].backoff.until);
        self.wake = queries.chain(openings).min().unwrap_or(Time::NEVER);
    }

    /// Has each message that may have been granted early written, or announced.
    fn answer_grants<N: LendingNic>(&mut self, cx: &mut Shared<N>) {
        while let Some((transfer, loan, is_asked)) = self.outgoing.poll_due() {
            self.remarks.extend(is_asked.then(|| Remark::Announce(transfer, Outline::of(loan))));
            for (rail, port) in self.rails.iter_mut().zip(&mut cx.ports) {
                if let Some(writes) = rail.lane.as_mut().and_then(|it| it.writes.as_mut()) {
                    port.counters.rdma_bytes_sent += writes.serve(port.rail, transfer, loan) as u64;
                }
            }
        }
    }

    fn health(&self) -> Health {
        let bits = |pick: fn(&Rail) -> bool| {
            let rails = self.rails.iter().enumerate();
            rails.map(|(at, it)| u64::from(!it.is_excluded && pick(it)) << at).sum()
        };
        let sound = bits(|it| !it.has_failed || it.lane.as_ref().is_some_and(Lane::is_proven));
        let (slow, on_trial) = (self.trials.slow, self.trials.on_trial() & self.working_rails());
        Health { in_service: bits(|_| true), sound, slow, on_trial, nearest: self.config.nearest }
    }

    /// A bit for each rail that is in service, and has a proven lane.
    fn working_rails(&self) -> u64 {
        let works = |it: &Rail| !it.is_excluded && it.lane.as_ref().is_some_and(Lane::is_proven);
        self.rails.iter().enumerate().map(|(at, it)| u64::from(works(it)) << at).sum()
    }

    /// A complaint has the nearest other rail tried.
    fn handle_rate(&mut self, now: Time, rail: usize, rate: Rate) {
        let (working, count) = (self.working_rails(), self.rails.len());
        let sets = self.config.nearest.into_iter().chain([!0]);
        let others =
            sets.flat_map(|set| (0..count).filter(move |it| (set & working) >> it & 1 == 1));
        let tried = self.trials.handle_rate(now, (rail, rate), others);
        self.begin_trial(tried);
    }

    fn begin_trial(&mut self, rail: Option<usize>) {
        if let Some((rail, lane)) = rail.and_then(|it| Some((it, self.rails[it].lane.as_ref()?))) {
            self.remarks.push(Remark::Lane(rail, lane.name, Says::Trial));
        }
    }

    /// The rails on which a lane is wanted, and there is none.
    fn lacking_rails(&self) -> impl Iterator<Item = usize> {
        let (wanted, rails) =
            (self.incoming.wanted_rails(self.health()), self.rails.iter().enumerate());
        let lacking = rails.filter(|(_, it)| it.lane.is_none());
        lacking.map(|(rail, _)| rail).filter(move |rail| wanted >> rail & 1 == 1)
    }

    fn open_lanes<N: LendingNic>(&mut self, now: Time, cx: &mut Shared<N>) {
        let due = self.lacking_rails().filter(|&rail| now >= self.rails[rail].backoff.until);
        for rail in Vec::from_iter(due) {
            let psn = (cx.random() >> (u64::BITS - PSN_BITS)) as u32;
            let terms = (self.id, psn, self.config.grants_early);
            let (Rail { lane, backoff, .. }, port) = (&mut self.rails[rail], &mut cx.ports[rail]);
            match port.is_full() {
                true => _ = backoff.fail(now, &Cause::Displaced),
                false => *lane = Some(Lane::open(now, terms, None, port)),
            }
        }
    }

    fn grant<N: LendingNic>(&mut self, now: Time, cx: &mut Shared<N>) {
        let load = |rail: &Rail| {
            rail.lane.as_ref().filter(|it| it.is_proven()).map(|it| (it.load(), it.has_room()))
        };
        while let Some((segment, way)) =
            self.incoming.assign((self.rails.len(), self.health()), |rail| load(&self.rails[rail]))
        {
            match way {
                Way::Frames => self.remarks.push(Remark::Fetch(segment)),
                Way::Ask => self.remarks.push(Remark::Ask(segment.0)),
                Way::Rail(rail, loan) => {
                    let Some(lane) = &mut self.rails[rail].lane else { continue };
                    let outcome = lane.post(now, Some((segment, loan)), &mut cx.ports[rail]);
                    self.follow(now, rail, outcome, cx);
                }
            }
        }
    }

    #[allow(unsafe_code)]
    fn serve<N: LendingNic>(&self, segment @ (transfer, index): Segment, cx: &mut Shared<N>) {
        // SAFETY: a NIC only reads a loan that is sent.
        let copy = |loan: &Arc<Loan>| unsafe { loan.read(index, Bytes::copy_from_slice) };
        if let Some(payload) = self.outgoing.get(transfer).and_then(copy) {
            cx.outputs.push_back((self.id, Output::Note(Note::Payload(segment), payload)));
        }
    }

    fn handle_says<N: LendingNic>(
        &mut self,
        now: Time,
        (rail, name): (usize, u32),
        says: Says,
        cx: &mut Shared<N>,
    ) {
        let Some((Rail { lane, .. }, port)) = self.rails.get_mut(rail).zip(cx.ports.get_mut(rail))
        else {
            return;
        };
        if let (Says::Offer(far, psn), None) = (says, &lane) {
            return match port.is_full() {
                true => self.remarks.push(Remark::Lane(rail, name, Says::Closed)),
                false => {
                    *lane = Some(Lane::open(
                        now,
                        (self.id, psn, self.config.grants_early),
                        Some((name, far)),
                        port,
                    ))
                }
            };
        }
        let Some(lane) = lane.as_mut().filter(|it| it.name == name) else { return };
        let outcome = match says {
            Says::Accept(far) => {
                lane.connect(far, self.config.class, port);
                Ok(None)
            }
            Says::Grant(None) => lane.post(now, None, port),
            Says::Grant(Some(segment)) => {
                match self.outgoing.get(segment.0).filter(|_| lane.writes.is_none()) {
                    Some(loan) => {
                        port.counters.rdma_bytes_sent +=
                            loan.range(segment.1).map_or(0, |it| it.len() as u64);
                        lane.post(now, Some((segment, loan.clone())), port)
                    }
                    // Receives are filled in order, so a grant cannot be passed over.
                    None => Err(Cause::Displaced),
                }
            }
            Says::Query(number) => Ok(Some(Says::Answer(number))),
            Says::Answer(number) => lane.handle_answer(number).map(|()| None),
            Says::Trial => return lane.pace.begin_trial(),
            Says::Rate(rate) => return self.handle_rate(now, rail, rate),
            Says::Offer(..) | Says::Closed => Err(Cause::Closed),
        };
        self.follow(now, rail, outcome, cx);
    }

    /// Tells the peer what the lane on `rail` has to say, or fences that lane if it has failed.
    fn follow<N: LendingNic>(
        &mut self,
        now: Time,
        rail: usize,
        outcome: Result<Option<Says>, Cause>,
        cx: &mut Shared<N>,
    ) {
        let Rail { lane, backoff, has_failed, .. } = &mut self.rails[rail];
        if let (Ok(Some(says)), Some(lane)) = (&outcome, &lane) {
            self.remarks.push(Remark::Lane(rail, lane.name, *says));
        } else if let Err(cause) = outcome
            && let Some(lane) = lane.take()
        {
            *has_failed = cause != Cause::Displaced;
            let counters = &mut cx.ports[rail].counters;
            counters.frames_rejected += u64::from(cause == Cause::Rejected);
            counters.queue_pairs_abandoned += u64::from(lane.is_proven() && *has_failed);
            cx.outputs.extend((cause == Cause::Stalled).then_some((self.id, Output::Stall(rail))));
            // One stall says nothing of a rail, whose verdict is the detector's to give. But lanes
            // that fail as soon as they are made would cost a stall each.
            let has_served = lane.is_proven() && now - lane.opened_at > SHORTEST_BACKOFF;
            self.remarks
                .extend(lane.writes.iter().flat_map(Writes::unconfirmed).map(Remark::Receipt));
            self.remarks.push(lane.fence(&mut cx.ports[rail]));
            if has_served {
                *backoff = Backoff::default();
            } else if backoff.fail(now, &cause) {
                cx.outputs.push_back((self.id, Output::Trouble(rail, cause)));
            }
        }
    }
}
