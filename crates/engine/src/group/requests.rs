//! The caller's side of a communicator: taking requests, and ending those that cannot succeed.

use std::time::Duration;

use graywire_wire::Time;

use super::Group;
use super::executor::PendingCall;
use super::fence::Fence;
use super::membership::SendContext;
use crate::effects::Effects;
use crate::entry::FaultReport;
use crate::outcome::{Admission, MemberState};
use crate::{Buffers, Call, Done, Error, Event, FencedCall, GroupSnapshot, Request, Ticket};

/// A join that has not been answered.
pub(super) struct Joiner {
    ticket: Ticket,
    called_at: Time,
    deadline: Duration,
    /// It waits for the present epoch to end.
    is_deferred: bool,
    resyncs: bool,
}

impl Joiner {
    pub fn expires_at(&self) -> Time {
        self.called_at + self.deadline
    }
}

impl Group {
    pub fn submit(
        &mut self,
        ticket: Ticket,
        request: Request,
        called_at: Time,
        deadline: Duration,
        effects: &mut Effects,
    ) {
        match request {
            Request::Join | Request::Resync => {
                // A communicator that was dropped learns of an exit only when it is opened again.
                let is_deferred = self.participant.member_state() == MemberState::Joined
                    && self.participant.ledger().is_troubled()
                    && self.epoch.executor.pressing().is_none();
                let resyncs = matches!(request, Request::Resync);
                self.joiners.push(Joiner { ticket, called_at, deadline, is_deferred, resyncs });
                if is_deferred {
                    return;
                }
                self.participant.join();
                self.follow_outcome(effects);
                match self.participant.member_state() {
                    MemberState::Joined => self.welcome_joiners(effects),
                    MemberState::Superseded => self.answer_joiners(Err(Error::Superseded), effects),
                    _ => {}
                }
            }
            Request::Collective(call, buffers) => {
                self.call(ticket, call, buffers, called_at, deadline, effects)
            }
            Request::Send { .. } | Request::Deliver { .. } | Request::Receive { .. } => {
                self.transfer(ticket, request, called_at, deadline, effects)
            }
        }
    }

    pub fn bring_forward(&mut self, deadline_of: impl Fn(Ticket) -> Option<Duration>) {
        self.epoch.executor.bring_forward(deadline_of);
    }

    pub fn abandon(&mut self, effects: &mut Effects) {
        self.freeze(FaultReport::Abandoned, effects);
        self.participant.fence();
        self.follow_outcome(effects);
        self.abandon_transfers(effects);
        // A call that has committed must still end OK, and before its caller looks at the buffer.
        self.copy_to_callers(usize::MAX, effects);
        self.answer_joiners(Err(Error::Fenced { step: self.participant.calls() }), effects);
    }

    pub fn calls(&self) -> u64 {
        self.participant.calls()
    }

    pub fn fenced_calls(&self) -> Option<Vec<FencedCall>> {
        self.fence.is_up().then(|| self.fence.calls())
    }

    pub fn acknowledge(&mut self) -> Result<Vec<FencedCall>, Error> {
        let step = self.last_step.unwrap_or(0);
        self.fence.acknowledge().ok_or(Error::Fenced { step })
    }

    pub fn fence(&mut self, call: FencedCall) {
        self.fence.add(call);
    }

    pub(super) fn finish_joining(&mut self, effects: &mut Effects) {
        self.epoch.diagnosis.probe.free_since = Some(effects.now);
        let context =
            &mut SendContext { membership: &self.membership, epoch: self.epoch.number, effects };
        self.epoch.executor.announce_reading(context);
        self.follow_state(effects);
        effects.report(Event::Joined { group: self.membership.id, epoch: self.epoch.number });
        self.welcome_joiners(effects);
    }

    pub(super) fn resume_joiners(&mut self) {
        if self.joiners.iter().any(|joiner| joiner.is_deferred) {
            self.joiners.iter_mut().for_each(|joiner| joiner.is_deferred = false);
            self.participant.join();
        }
    }

    pub(super) fn expire_joiners(&mut self, effects: &mut Effects) {
        let now = effects.now;
        for joiner in self.joiners.extract_if(.., |joiner| joiner.expires_at() <= now) {
            effects.complete(joiner.ticket, Err(Error::TimedOut(joiner.deadline)), None);
        }
    }

    /// Ends every request, now that this member is no longer joined.
    pub(super) fn fail_requests(&mut self, member_state: MemberState, effects: &mut Effects) {
        self.epoch.diagnosis.probe.free_since = None;
        if member_state == MemberState::Fenced {
            effects.report(Event::Fenced { group: self.membership.id, epoch: self.epoch.number });
        }
        while let Some((number, PendingCall { ticket, call, place, run, buffers, .. })) =
            self.epoch.executor.pop_below(u64::MAX)
        {
            if let Some(pieces) = run.map(|run| run.end(&mut effects.garbage)) {
                effects.garbage.add(pieces);
            }
            self.point_to_point.note_failed_call();
            let error = self.refusal(place, call.step);
            if let Error::Fenced { step } = error {
                self.fence.add_undecided(place, step, number);
            }
            effects.complete(ticket, Err(error), Some(buffers));
        }
        let error = self.refusal(self.participant.calls(), None);
        let ends =
            |joiner: &mut Joiner| !joiner.is_deferred || member_state == MemberState::Superseded;
        for joiner in self.joiners.extract_if(.., ends) {
            effects.complete(joiner.ticket, Err(error.clone()), None);
        }
    }

    fn call(
        &mut self,
        ticket: Ticket,
        mut call: Call,
        mut buffers: Box<dyn Buffers>,
        called_at: Time,
        deadline: Duration,
        effects: &mut Effects,
    ) {
        let place = self.participant.calls();
        let step = call.step.unwrap_or(place);
        self.last_step = Some(step);
        if let Err(error) = self.count_call(place, call.step, effects) {
            if let Error::Fenced { step } = error {
                // Nothing commits unless every member has run it.
                self.fence.add(FencedCall { place, step, committed: Some(false) });
            }
            self.point_to_point.note_failed_call();
            return effects.complete(ticket, Err(error), Some(buffers));
        }
        if let Err(problem) = call.check(&mut *buffers, self.membership.me, self.membership.size())
        {
            // A member that has quit plans nothing more, so this only holds the call's place until the record.
            self.freeze(FaultReport::Invalid(problem), effects);
            call = Call { step: call.step, ..Call::RENDEZVOUS };
        }
        let (seq, bytes) =
            (self.epoch.seq(self.epoch.executor.next_number()), buffers.lengths()[0] as u64);
        effects.report(Event::Called { group: self.membership.id, seq, step, bytes });
        if !call.needs_every_input() {
            self.participant.announce(self.epoch.executor.next_number());
        }
        let digest = call.digest(buffers.meaning(), self.membership.me, &self.resources.key);
        self.epoch.executor.push(PendingCall {
            ticket,
            call,
            digest,
            place,
            buffers,
            called_at,
            deadline,
            run: None,
        });
    }

    /// Counts a collective, and says whether it takes the epoch's next number.
    fn count_call(
        &mut self,
        place: u64,
        label: Option<u64>,
        effects: &mut Effects,
    ) -> Result<(), Error> {
        let fenced = Error::Fenced { step: label.unwrap_or(place) };
        match self.participant.call() {
            Admission::Refused => Err(match self.refusal(place, label) {
                Error::Failed { .. } if self.fence.is_up() => fenced,
                error => error,
            }),
            // The others may be running this call, and must not wait for it.
            _ if self.fence.is_up() => {
                self.freeze(FaultReport::Unacknowledged, effects);
                self.participant.fence();
                self.follow_outcome(effects);
                Err(fenced)
            }
            Admission::Admitted => Ok(()),
            Admission::OutOfStep => {
                // One that has quit is ending the epoch already, for an earlier reason.
                if !self.participant.has_quit() {
                    self.freeze(FaultReport::OutOfStep, effects);
                }
                self.admit().map_err(|_| fenced)
            }
        }
    }

    fn admit(&self) -> Result<(), Error> {
        match self.participant.member_state() {
            MemberState::Joined => Ok(()),
            _ => Err(self.refusal(self.participant.calls(), None)),
        }
    }

    /// The error for a request that finds this member not joined, after `place` calls.
    pub(super) fn refusal(&self, place: u64, label: Option<u64>) -> Error {
        let step = label.unwrap_or(place);
        match self.participant.member_state() {
            MemberState::New | MemberState::Joined => {
                Error::Invalid("the communicator has not been joined".into())
            }
            MemberState::Fenced => Error::Fenced { step },
            MemberState::Superseded => Error::Superseded,
            MemberState::Failed => {
                let committed = self.participant.ledger().earlier_collectives();
                Error::Failed { step, committed, cause: self.causes.of(place) }
            }
        }
    }

    fn welcome_joiners(&mut self, effects: &mut Effects) {
        if self.joiners.iter().any(|joiner| joiner.resyncs) {
            self.participant.resync();
            self.fence = Fence::default();
            self.resync_streams(self.epoch.number, effects);
        }
        let GroupSnapshot { epoch, committed, .. } = self.snapshot();
        self.answer_joiners(Ok(Done::Joined { epoch, committed }), effects);
    }

    fn answer_joiners(&mut self, result: Result<Done, Error>, effects: &mut Effects) {
        for joiner in self.joiners.drain(..) {
            effects.complete(joiner.ticket, result.clone(), None);
        }
    }
}
