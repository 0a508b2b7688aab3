//! The caller's side of a communicator: taking requests, and ending those that cannot succeed.

use std::time::Duration;

use graywire_datapath::Loan;
use graywire_wire::Time;

use super::Group;
use super::executor::{CarriedCall, CarriedStage, PendingCall};
use crate::effects::Effects;
use crate::entry::FaultReport;
use crate::outcome::{Admission, MemberState};
use crate::{Buffers, Call, Cause, Error, Event, FencedCall, Request, Ticket};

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
            Request::Join | Request::Resync | Request::ResyncAt(_) | Request::Shrink { .. } => {
                unreachable!("it may change the view, so the engine keeps it")
            }
            Request::Collective(call, buffers) => {
                self.call(ticket, call, buffers, called_at, deadline, effects)
            }
            Request::Send { .. } | Request::Deliver { .. } | Request::Receive { .. } => {
                self.transfer(ticket, request, called_at, deadline, effects)
            }
        }
    }

    pub fn bring_forward(
        &mut self,
        deadline_of: impl Fn(Ticket) -> Option<Duration>,
        delay: Duration,
    ) {
        self.epoch.executor.bring_forward(deadline_of, delay);
    }

    pub fn abandon(&mut self, effects: &mut Effects) {
        self.freeze(FaultReport::Abandoned, effects);
        self.participant.fence();
        self.follow_outcome(effects);
        self.abandon_transfers(effects);
        // A call that has committed must still end OK, and before its caller looks at the buffer.
        self.copy_to_callers(usize::MAX, effects);
        self.cancel_joins(effects);
    }

    /// See [`Engine::resume`](crate::Engine::resume).
    pub fn resume(&mut self) -> bool {
        if !self.participant.is_catching_up() || self.fence.is_up() || self.is_joining() {
            return false;
        }
        self.participant.resume();
        true
    }

    pub fn calls(&self) -> u64 {
        self.participant.calls()
    }

    pub fn require_resync(&mut self) {
        self.fence.require_resync();
    }

    /// Whether its caller cannot know its place among the others until a resync.
    pub fn has_lost_place(&self) -> bool {
        self.fence.needs_resync()
    }

    pub fn fenced_calls(&self) -> Option<Vec<FencedCall>> {
        self.fence.is_up().then(|| self.fence.calls())
    }

    pub fn acknowledge(&mut self) -> Result<Vec<FencedCall>, Error> {
        let step = self.last_step.unwrap_or(0);
        self.fence.acknowledge().ok_or(Error::Fenced { step })
    }

    pub fn forget_fenced(&mut self, taken: &[FencedCall]) {
        self.fence.forget(taken);
    }

    pub fn fence(&mut self, call: FencedCall) {
        self.fence.add(call);
    }

    /// Ends every request, now that this member is no longer joined.
    pub(super) fn fail_requests(&mut self, member_state: MemberState, effects: &mut Effects) {
        self.epoch.diagnosis.probe.free_since = None;
        if member_state == MemberState::Fenced {
            effects.report(Event::Fenced { group: self.membership.id, epoch: self.epoch.number });
        }
        while let Some((
            number,
            PendingCall { ticket, call, place, result, workers, buffers, .. },
        )) = self.epoch.executor.pop_below(u64::MAX, &mut effects.output.garbage)
        {
            effects.output.garbage.add(result);
            self.recall_shares(number, workers, effects);
            let error = self.refusal(place, call.step);
            if let Error::Fenced { step } = error {
                self.fence.add_undecided(place, step, number);
            }
            effects.give_back(self.membership.id, ticket, Err(error), buffers);
        }
        if member_state == MemberState::Superseded {
            self.pursue_joins(effects);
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
        (self.last_step, self.next_place) = (Some(step), place.saturating_add(1));
        if let Err(error) = self.count_call(place, call.step, effects) {
            if let Error::Fenced { step } = error {
                // Nothing commits unless every member has run it.
                self.fence.add(FencedCall { place, step, committed: Some(false) });
            }
            return effects.complete(ticket, Err(error), Some(buffers));
        }
        if let Err(problem) = call.check(&mut *buffers, self.membership.me, self.membership.size())
        {
            // A member that has quit plans nothing more, so this only holds the call's place until the record.
            self.freeze(FaultReport::Invalid(problem), effects);
            call = Call { step: call.step, ..Call::BARRIER };
        }
        let number = self.epoch.executor.next_number();
        let (seq, bytes) = (self.epoch.seq(number), buffers.lengths()[0] as u64);
        effects.report(Event::Called { group: self.membership.id, seq, step, bytes });
        let carriage = call.carriage(&self.membership, &self.resources);
        let carriage = carriage.filter(|_| !effects.plans_small_calls || call.is_rendezvous());
        match &carriage {
            Some(carriage) => self.epoch.carrying.push(number, carriage.result_bytes()),
            None if !call.needs_every_input() => self.participant.announce(number),
            None => {}
        }
        let preface = effects.preface.as_ref().map(|it| format!("{it} {}", buffers.meaning()));
        let meaning = preface.as_deref().unwrap_or(buffers.meaning());
        let digest = call.digest(meaning, self.membership.me, &self.resources.key);
        self.epoch.executor.push(PendingCall {
            ticket,
            call,
            digest,
            place,
            buffers: Loan::new(buffers),
            called_at,
            deadline,
            shortening: effects.shortening,
            settling_delay: effects.settling_delay,
            relaying_time: self.relaying_time(effects.round_trip),
            core_waits: effects.core_waits,
            work_time: effects.work_time,
            workers: Default::default(),
            unfinished_shares: 0,
            result: Vec::new(),
            whole: None,
            carried: carriage.map(|carriage| CarriedCall { carriage, stage: CarriedStage::Called }),
        });
        self.advance_carried(number, effects);
        self.start_carried(effects);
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
            Admission::Unagreed if self.fence.is_up() => Err(fenced),
            Admission::Unagreed => Err(Error::ResyncNeeded),
            // Its caller may make more before it hears of this, and the others may have joined and be running it.
            Admission::Refused if self.participant.member_state() == MemberState::New => {
                self.fence.require_resync();
                Err(self.refusal(place, label))
            }
            Admission::Refused => Err(match self.refusal(place, label) {
                Error::Failed { .. } if self.fence.is_up() => fenced,
                // Its recovery timed out, and may have taken effect on others, who would give another cause.
                Error::Failed { .. } if self.may_have_missed_join() => fenced,
                error => error,
            }),
            // The others may be running this call, and must not wait for it.
            _ if self.fence.is_up() => {
                self.freeze(FaultReport::Unacknowledged, effects);
                self.participant.fence();
                self.follow_outcome(effects);
                Err(fenced)
            }
            // The call fails for all, and their next join tells them that they need a step.
            Admission::Admitted if self.is_adrift() => {
                self.quit_adrift(effects);
                Ok(())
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

    /// Ends the epoch for a caller that may have left its place, and gives the cause. A member that
    /// abandons an epoch has any first cause of its own passed on.
    pub(super) fn quit_adrift(&mut self, effects: &mut Effects) -> Cause {
        let first = effects.first_cause.failure().cloned();
        let report = if first.is_some() { FaultReport::Abandoned } else { FaultReport::Adrift };
        self.freeze(report, effects);
        first.unwrap_or(Cause::Adrift)
    }

    /// Ends the epoch now if the caller's next call would.
    pub fn leave_if_adrift(&mut self, effects: &mut Effects) {
        if self.is_adrift()
            && self.takes_calls()
            && !self.must_resync()
            && !self.participant.has_quit()
        {
            self.quit_adrift(effects);
        }
    }

    /// The same, and also if its calls are refused for want of a step, since only a join ends that.
    pub fn leave_to_begin_anew(&mut self, effects: &mut Effects) {
        if self.must_resync() && self.takes_calls() && !self.participant.has_quit() {
            self.freeze(FaultReport::Withdrew, effects);
        }
        self.leave_if_adrift(effects);
    }

    fn may_have_missed_join(&self) -> bool {
        let is_member = |rank| self.membership.member_of(rank).is_some();
        self.participant.present_start().is_none()
            && self.doubts.joined_in.is_some_and(|it| self.causes.is_in_doubt(it, is_member))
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
}
