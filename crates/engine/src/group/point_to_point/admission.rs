//! What the communicator's state, and its log, mean for sends and receives.

use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::{Rank, Time};

use super::PointToPoint;
use super::transfer::{Departure, Transfer};
use crate::effects::Effects;
use crate::entry::{Close, FaultReport, LogEntry, LogRecord};
use crate::group::Group;
use crate::group::context::SendContext;
use crate::group::diagnosis::Wait;
use crate::message::{Message, MessageKind};
use crate::outcome::MemberState;
use crate::probes::Probe;
use crate::{Cause, Error, Request, StreamEnd, Ticket};

impl Group {
    /// Starts a send or a receive.
    pub(in crate::group) fn transfer(
        &mut self,
        ticket: Ticket,
        request: Request,
        called_at: Time,
        deadline: Duration,
        effects: &mut Effects,
    ) {
        let (group, size) = (self.membership.id, self.membership.size());
        if let Some(peer) = peer_of(&request).filter(|&peer| peer >= size) {
            let error = Error::Invalid(format!("there is no member {peer} among {size}"));
            return effects.complete(ticket, Err(error), request.into_buffers());
        }
        self.follow_state(effects);
        if self.is_adrift() && !self.is_broken(&request) {
            let error = self.refuse_adrift(peer_of(&request), effects);
            return effects.complete(ticket, Err(error), request.into_buffers());
        }
        let confirms = matches!(request, Request::Deliver { .. });
        let PointToPoint { outbox, streams, mailbox, has_missed_resync, .. } =
            &mut self.point_to_point;
        match request {
            Request::Send { tag, .. }
            | Request::Deliver { tag, .. }
            | Request::Receive { tag, .. }
                if *has_missed_resync =>
            {
                effects.complete(ticket, Err(Error::StreamBroken { tag }), request.into_buffers());
            }
            Request::Send { to: peer, tag, buffers }
            | Request::Deliver { to: peer, tag, buffers } => {
                let sender =
                    Transfer::new((group, ticket), (peer, tag), buffers, (called_at, deadline));
                outbox.send(sender, confirms, effects);
            }
            Request::Receive { from: peer, tag, buffers } => {
                let membership = &self.membership;
                mailbox.receive(
                    Transfer::new((group, ticket), (peer, tag), buffers, (called_at, deadline)),
                    streams,
                    &mut SendContext { membership, epoch: self.epoch.number, effects },
                );
            }
            _ => {}
        }
        self.follow_state(effects);
    }

    /// Whether this send or receive ends at once as [`Error::StreamBroken`].
    fn is_broken(&self, request: &Request) -> bool {
        let PointToPoint { outbox, mailbox, has_missed_resync, .. } = &self.point_to_point;
        match *request {
            _ if *has_missed_resync => true,
            Request::Send { to, tag, .. } | Request::Deliver { to, tag, .. } => {
                outbox.is_broken((to, tag))
            }
            Request::Receive { from, tag, .. } => mailbox.is_broken(from, tag),
            _ => false,
        }
    }

    /// The error for a caller that may have left its place. Its peers may be waiting, so the epoch
    /// ends.
    fn refuse_adrift(&mut self, peer: Option<Member>, effects: &mut Effects) -> Error {
        let unagreed = self.must_resync().then_some(Error::ResyncNeeded);
        self.refusals()(peer)
            .or(unagreed)
            .unwrap_or_else(|| self.failure()(self.quit_adrift(effects)))
    }

    /// Notes that the caller has heard that this request was invalid.
    pub fn note_refusal_heard(&mut self, ticket: Ticket) {
        self.point_to_point.mailbox.note_heard(ticket);
    }

    /// Posts no part of a message before `until`.
    pub fn hold_messages(&mut self, until: Time) {
        self.point_to_point.streams.held_until = until;
    }

    /// Whether a send or a receive would fail for want of a recovery.
    pub fn needs_recovery(&self, request: &Request) -> bool {
        let mailbox = &self.point_to_point.mailbox;
        let has_message = matches!(*request, Request::Receive { from, tag, .. } if mailbox.has_message(from, tag));
        self.is_adrift() || !has_message && self.refusals()(peer_of(request)).is_some()
    }

    /// The ranks that may lack a message from this one, each with that message's deadline.
    pub fn undelivered(&self) -> impl Iterator<Item = (Rank, Time)> {
        let PointToPoint { outbox, streams, .. } = &self.point_to_point;
        let members = outbox.receivers().chain(streams.undelivered());
        members.map(|(member, deadline)| (self.membership.rank_of(member), deadline))
    }

    /// Waits no more for the messages that were sent OK to these ranks.
    pub fn forget_messages(&mut self, to: impl Fn(Rank) -> bool) {
        self.point_to_point.streams.forget(|member| to(self.membership.rank_of(member)));
    }

    /// Those of the [undelivered](Self::undelivered) whose sends have ended OK.
    pub fn on_their_way(&self) -> impl Iterator<Item = (Rank, Time)> {
        let members = self.point_to_point.streams.undelivered();
        members.map(|(member, deadline)| (self.membership.rank_of(member), deadline))
    }

    /// The peer of the transfer with a deadline that the caller has awaited longest, and since when.
    pub fn awaited_peer(
        &self,
        awaited_since: impl Fn(Ticket, Time) -> Option<Time>,
    ) -> Option<(Rank, Time)> {
        let PointToPoint { outbox, mailbox, .. } = &self.point_to_point;
        let sends = outbox.senders().map(|it| (it.ticket, it.called_at, it.peer, it.expires_at()));
        let receives = mailbox
            .waiting()
            .filter_map(|it| Some((it.ticket, it.called_at, it.peer?, it.expires_at())));
        let due = sends.chain(receives).filter(|it| it.3 < Time::NEVER);
        let awaited =
            due.filter_map(|(ticket, at, peer, _)| Some((awaited_since(ticket, at)?, peer)));
        awaited.min().map(|(since, peer)| (self.membership.rank_of(peer), since))
    }

    /// Whether members have closed in good order, and nothing else has befallen the communicator.
    pub fn is_ending(&self) -> bool {
        self.point_to_point.goes_on()
    }

    /// The sends and receives that the caller is waiting for.
    pub fn waits(&mut self, now: Time) -> impl Iterator<Item = Wait> {
        let Self { point_to_point: PointToPoint { outbox, mailbox, .. }, membership, .. } = self;
        let sends = outbox.senders_mut().map(move |it| (Some(it.peer), it.wait(now)));
        let receives = mailbox.receivers().map(move |it| (it.peer, it.wait(now)));
        sends.chain(receives).filter_map(|(peer, wait)| {
            let (since, deadline) = wait?;
            Some(Wait { peer: peer.map(|it| membership.rank_of(it)), since, deadline })
        })
    }

    /// Whether any message has been sent or received.
    pub fn has_had_messages(&self) -> bool {
        !self.point_to_point.streams.is_unused()
    }

    /// Whether a message has left for this rank, and is not known to have arrived.
    pub fn is_in_transit(&self, to: Rank) -> bool {
        let PointToPoint { outbox, streams, .. } = &self.point_to_point;
        self.membership.member_of(to).is_some_and(|to| {
            outbox.is_confirming(to) || streams.undelivered().any(|it| it.0 == to)
        })
    }

    /// Lets the transfer of this `ticket`, or else every transfer and undelivered message, last until `until` at most.
    pub fn limit(&mut self, ticket: Option<Ticket>, until: Time) {
        let PointToPoint { outbox, streams, mailbox, .. } = &mut self.point_to_point;
        outbox.limit(ticket, until);
        mailbox.limit(ticket, until);
        if ticket.is_none() {
            streams.limit(until);
        }
    }

    /// See [`Engine::abandon_sends`](crate::Engine::abandon_sends).
    pub fn abandon_sends(&mut self, effects: &mut Effects) {
        self.point_to_point.outbox.abandon(effects);
    }

    /// Takes a probe that has come in any communicator.
    pub fn handle_probe(&mut self, probe: Probe, effects: &mut Effects) {
        let context =
            &mut SendContext { membership: &self.membership, epoch: self.epoch.number, effects };
        self.point_to_point.outbox.handle_probe(probe, &mut self.point_to_point.streams, context);
    }

    pub fn break_stream(&mut self, stream: StreamEnd, effects: &mut Effects) {
        if matches!(stream, StreamEnd::To(peer, _) if peer >= self.membership.size()) {
            return;
        }
        self.point_to_point.break_stream(stream, effects);
        if !self.point_to_point.pending_breaks.contains(&stream) {
            self.point_to_point.pending_breaks.push(stream);
        }
        if self.participant.member_state() == MemberState::Joined {
            self.follow_state(effects);
        }
    }

    /// Takes a message of any epoch that the log has reached here.
    pub(in crate::group) fn handle_stream(&mut self, message: Message, effects: &mut Effects) {
        let me = self.membership.me;
        let is_replacement = self.point_to_point.streams.first_epoch(me, me) > 0;
        if self.participant.member_state() == MemberState::Superseded {
            effects.output.stale_messages += 1;
        } else if !self.participant.is_in_epoch() || is_replacement && !self.has_joined() {
            // Until this process has joined, it cannot tell which are its predecessor's.
            self.premature.push(message);
        } else if let Message { from, epoch, kind: MessageKind::Stream(kind), body, .. } = message
            && let Some(from) = self.membership.member_of(from)
        {
            let context = &mut SendContext { membership: &self.membership, epoch, effects };
            self.point_to_point.handle(from, kind, body, context);
        }
    }

    /// Follows this process's first join. A store that is behind may have announced it epochs earlier.
    pub(in crate::group) fn begin_streams(&mut self, epoch: u32, effects: &mut Effects) {
        self.point_to_point.streams.begin(self.membership.me, epoch);
        let is_due = |it: &mut Message| {
            it.epoch <= self.epoch.number && matches!(it.kind, MessageKind::Stream(_))
        };
        for message in Vec::from_iter(self.premature.extract_if(.., is_due)) {
            self.handle_stream(message, effects);
        }
    }

    /// Takes an entry about this epoch, before that can end it.
    pub(in crate::group) fn read_for_streams(&mut self, entry: &LogEntry, effects: &mut Effects) {
        let name = |rank| self.membership.culprit(rank);
        let (rank, cause, is_orderly, successor_from) = match *entry {
            LogEntry::Exited { rank, orderly, .. } => {
                (rank, Cause::Exited(name(rank)), orderly, None)
            }
            LogEntry::Replaced { rank, .. } => {
                (rank, Cause::Restarted(name(rank)), false, Some(self.epoch.number + 1))
            }
            LogEntry::LogRecord {
                log_record: LogRecord::Known { report: Some((_, ref report)), .. },
                ..
            } if !matches!(report, FaultReport::Exited | FaultReport::Restarted) => {
                return self.point_to_point.is_disturbed = true;
            }
            // A peer's close may come before the log's word of the exit.
            LogEntry::LogRecord {
                log_record:
                    LogRecord::Close(Close {
                        cause: Cause::Exited(who),
                        is_orderly: true,
                        start: Some(start),
                        ..
                    }),
                ..
            } if self.participant.present_start() == Some(start)
                && self
                    .membership
                    .member_of(who.rank)
                    .is_some_and(|it| !self.point_to_point.departures.contains_key(&it)) =>
            {
                (who.rank, Cause::Exited(who), true, None)
            }
            LogEntry::LogRecord { .. } | LogEntry::View(_) => return,
        };
        if let Some(member) = self.membership.member_of(rank) {
            let departure = Departure { cause, is_orderly, successor_from };
            self.point_to_point.depart(member, departure, &mut effects.output.garbage);
        }
    }

    /// Copies and posts about `bytes` of sends, and ends the transfers that cannot succeed. The messages that came in
    /// this turn have been matched first, since one may be read together with the news of its sender's exit.
    pub(in crate::group) fn advance_transfers(&mut self, bytes: usize, effects: &mut Effects) {
        if self.point_to_point.has_transfers() {
            self.follow_state(effects);
        }
        let context =
            &mut SendContext { membership: &self.membership, epoch: self.epoch.number, effects };
        let PointToPoint { outbox, streams, mailbox, departures, .. } = &mut self.point_to_point;
        outbox.work(bytes, streams, departures, context);
        streams.post(bytes, context);
        mailbox.expire(context.effects);
    }

    /// Lets receives take the messages that refused ones had left, as a recovery would. The caller has turned to a shrink.
    pub fn release_messages(&mut self, effects: &mut Effects) {
        self.follow_state(effects);
        self.point_to_point.mailbox.resume();
    }

    /// Ends every transfer. This member must no longer be joined.
    pub(in crate::group) fn abandon_transfers(&mut self, effects: &mut Effects) {
        self.point_to_point.is_disturbed = true;
        self.follow_state(effects);
        let error = self.refusal(self.participant.calls(), None);
        let PointToPoint { outbox, streams, .. } = &mut self.point_to_point;
        outbox.give_up(&error, streams, effects);
    }

    /// Discards the messages from before `epoch`, in which the members have resynced.
    pub(in crate::group) fn resync_streams(&mut self, epoch: u32, effects: &mut Effects) {
        if epoch <= self.point_to_point.mailbox.resynced_in {
            return;
        }
        let me = self.membership.culprit(self.membership.rank_of(self.membership.me));
        let error = self.failure()(Cause::Abandoned(me));
        self.point_to_point.refuse(|_| Some(error.clone()), effects);
        self.point_to_point.pending_breaks.clear();
        let context = &mut SendContext { membership: &self.membership, epoch, effects };
        let PointToPoint { outbox, streams, mailbox, .. } = &mut self.point_to_point;
        outbox.resync(&error, context.effects);
        streams.resync(epoch);
        mailbox.resync(epoch, streams, context);
    }

    /// Refuses the transfers that this member's state does not allow, or else notes that it is joined.
    pub(in crate::group) fn follow_state(&mut self, effects: &mut Effects) {
        if self.participant.member_state() == MemberState::Joined {
            let is_calm = !self.participant.ledger().is_troubled();
            self.point_to_point.join(self.epoch.number, is_calm, self.failure(), effects);
            // A resync that is about to mend the streams would not discard a gap of this epoch.
            if self.participant.generation() <= self.point_to_point.mailbox.resynced_in {
                self.point_to_point.apply_pending_breaks(effects);
            }
            if self.must_resync() {
                self.point_to_point.refuse(|_| Some(Error::ResyncNeeded), effects);
            } else {
                self.point_to_point.mailbox.resume();
            }
            return;
        }
        let refusals = self.refusals();
        if self.point_to_point.refuse(refusals, effects) && !self.point_to_point.goes_on() {
            self.point_to_point.is_disturbed = true;
        }
    }

    /// The error, if any, for a transfer with a member or with anyone.
    fn refusals(&self) -> impl Fn(Option<Member>) -> Option<Error> + use<> {
        let (state, failure) = (self.participant.member_state(), self.failure());
        let PointToPoint { departures, .. } = &self.point_to_point;
        let departures = if state == MemberState::Failed { departures.clone() } else { [].into() };
        let is_alone = departures.len() + 1 >= self.membership.size() as usize;
        let goes_on = state == MemberState::Failed && self.point_to_point.goes_on();
        // After a fault, members leave because of it, in good order or not, and are not to blame.
        let fault = self.causes.close_for(self.participant.calls()).filter(|it| !it.is_orderly);
        let fault = fault.map(|it| it.cause.clone());
        let refusal = (state != MemberState::Joined).then(|| {
            let abrupt = departures.values().find(|it| !it.is_orderly && fault.is_none());
            match abrupt.filter(|_| departures.values().any(|it| it.is_orderly)) {
                Some(departure) => failure(departure.cause.clone()),
                None => self.refusal(self.participant.calls(), None),
            }
        });
        // As for collectives, a recovery would not help, whatever has ended the epoch since.
        let unagreed =
            (state != MemberState::Superseded && self.must_resync()).then_some(Error::ResyncNeeded);
        move |peer| match peer.and_then(|peer| departures.get(&peer)) {
            Some(departure) if departure.is_orderly => {
                Some(failure(fault.as_ref().unwrap_or(&departure.cause).clone()))
            }
            _ if goes_on && (peer.is_some() || !is_alone) => unagreed.clone(),
            _ => refusal.clone().map(|it| unagreed.clone().unwrap_or(it)),
        }
    }

    /// Makes the error for a transfer that a member's exit or the like has failed.
    fn failure(&self) -> impl Fn(Cause) -> Error + use<> {
        let (step, committed) = (self.participant.calls(), self.snapshot().committed);
        move |cause| Error::Failed { step, committed, cause }
    }
}

fn peer_of(request: &Request) -> Option<Member> {
    match *request {
        Request::Send { to, .. } | Request::Deliver { to, .. } => Some(to),
        Request::Receive { from, .. } => from,
        _ => None,
    }
}
