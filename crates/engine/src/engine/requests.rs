//! What callers ask of the engine: to open communicators, and to start, follow and end requests on them.

use std::time::Duration;

use graywire_datapath::Members;
use graywire_wire::{Rank, Time};

use super::Engine;
use super::shrinks::Shrink;
use crate::group::{Group, Membership};
use crate::outcome::Intent;
use crate::{Delivery, Error, FencedCall, GroupId, Request, StreamEnd, Ticket};

impl Engine {
    /// Opens the communicator of `ranks`, which become its members in that order. All of them must
    /// give the same name; the other ranks need do nothing.
    pub fn open(&mut self, now: Time, name: &str, ranks: &[Rank]) -> Result<GroupId, Error> {
        self.effects.now = now;
        let id = self.id_of(name, ranks);
        if self.groups.fetch(id, &mut self.effects).is_none() {
            if !self.memberships.contains_key(ranks) {
                let members = Members::subset(ranks, &self.config).map_err(Error::Invalid)?;
                self.memberships.insert(ranks.to_vec(), Membership::new(id, members, &self.config));
            }
            let membership = self.memberships[ranks].renamed(id);
            let group = Group::new(membership, self.config.incarnation, self.resources.clone());
            // A replacement may be anywhere in its program, also by the time that it joins the job.
            let is_replacement = self.config.incarnation > 0;
            if is_replacement {
                self.set_adrift();
            }
            let group = self.groups.add(id, group, &mut self.effects);
            group.set_adrift(is_replacement);
            for message in self.unopened.extract_if(.., |message| message.group == id) {
                group.handle_message(message, &mut self.effects);
            }
            if self.processes.replacements() > 0
                && ranks.iter().all(|&it| self.is_member(GroupId::WORLD, it))
                && let Some(group) = self.groups.get_mut(id)
                && let Some(close) = group.skip_past_replacements(&mut self.effects)
            {
                match ranks[0] == self.config.rank {
                    true => self.effects.entries.push_back(close),
                    false => self.unconfirmed.hold(&close),
                }
            }
        }
        self.groups.hold(id);
        self.has_opened = true;
        Ok(id)
    }

    /// Opens a communicator of some of the `parent`'s members. If those are known to be at one
    /// place, and it is new to them all, it needs no [step](Request::ResyncAt) for replacements.
    pub fn open_within(
        &mut self,
        now: Time,
        parent: GroupId,
        name: &str,
        ranks: &[Rank],
    ) -> Result<GroupId, Error> {
        let id = self.open(now, name, ranks)?;
        let (has_joined, must_resync) = (self.has_joined(parent), self.must_resync(parent));
        if let Some(group) = self.groups.get_mut(id).filter(|_| has_joined) {
            group.set_adrift(must_resync);
        }
        if has_joined && !must_resync {
            self.note_opening(id);
        }
        Ok(id)
    }

    /// Says, before the job's first join, that the caller may be past its first call.
    pub fn set_adrift(&mut self) {
        self.groups.get_mut(GroupId::WORLD).into_iter().for_each(|it| it.set_adrift(true));
    }

    /// Undoes one [`open`](Self::open). After the last, and once its requests have ended, the
    /// communicator costs next to nothing until it is opened again.
    pub fn release(&mut self, group: GroupId) {
        self.groups.release(group);
    }

    /// Starts a request, which completes within `deadline` whatever happens.
    pub fn submit(
        &mut self,
        now: Time,
        group: GroupId,
        request: Request,
        deadline: Duration,
    ) -> Ticket {
        self.submit_queued(now, now, group, request, deadline)
    }

    /// As [`submit`](Self::submit), for a request that has been waiting for the driver. Its deadline
    /// runs from `called_at`.
    pub fn submit_queued(
        &mut self,
        now: Time,
        called_at: Time,
        group: GroupId,
        request: Request,
        deadline: Duration,
    ) -> Ticket {
        self.effects.now = now;
        self.next_ticket += 1;
        let ticket = Ticket(self.next_ticket);
        self.self_test.keep_time(now, deadline);
        self.links
            .multipath
            .carriers_mut()
            .iter_mut()
            .for_each(|it| it.frames_mut().handle_call(now));
        self.follow_joins();
        if let Request::Collective(..) = request {
            self.cancel_answers(group);
        }
        if matches!(request, Request::Collective(..)) || request.stream().is_some() {
            self.note_call(group);
        }
        let intent = match request {
            Request::Join => Some(Intent::Recover),
            Request::Resync => Some(Intent::Resync(None)),
            Request::ResyncAt(step) => Some(Intent::Resync(Some(step))),
            _ => None,
        };
        if let Request::ResyncAt(step) = request {
            self.note_handover_step(group, step);
        }
        if intent.is_some()
            && let Err(error) = self.check_join(group)
        {
            self.release_messages(group);
            self.note_request(ticket, group, &Request::Join);
            self.effects.complete(ticket, Err(error), None);
            return ticket;
        }
        self.note_request(ticket, group, &request);
        match (self.groups.get_mut(group), request, intent) {
            (Some(_), _, Some(it)) => self.join(group, Some(ticket), it, (called_at, deadline)),
            (Some(_), Request::Shrink { origin, ranks }, _) => {
                self.shrinks.add(Shrink::new(ticket, [origin, group], ranks, called_at, deadline));
                self.has_work = true;
            }
            (Some(group), request, _) => {
                group.submit(ticket, request, called_at, deadline, &mut self.effects)
            }
            (None, request, _) => {
                let error = Error::Invalid("the communicator is not open".into());
                self.effects.complete(ticket, Err(error), request.into_buffers());
            }
        }
        ticket
    }

    pub(super) fn join(
        &mut self,
        id: GroupId,
        ticket: Option<Ticket>,
        intent: Intent,
        request: (Time, Duration),
    ) {
        let is_echo = ticket.is_some_and(|it| self.effects.repeats.get(&it) == Some(&true));
        let mut standing =
            self.usage.explain(id, is_echo, self.standing(self.shrinks.origin_of(id)));
        // A caller that echoes has been told, and is about to copy the state.
        if !is_echo && matches!(intent, Intent::Resync(Some(_))) {
            (standing.doubts_states, standing.leads) = self.doubts_states(id);
        }
        if self.has_to_deliver_before(id) {
            self.effects.delivering.insert(id);
        }
        self.groups.fetch(id, &mut self.effects);
        self.review_rivals_of(id);
        if let Some(group) = self.groups.fetch(id, &mut self.effects) {
            group.join(ticket, (intent, standing), request, &mut self.effects);
        }
        self.has_work = true;
    }

    /// Ends the communicator's unfinished requests at once, here as fenced and elsewhere as failed.
    /// Those that have committed end OK, which may take a long copy, so a driver should first wait until
    /// [`is_copying_out`](Self::is_copying_out) is false. Once that is false again, no buffer is touched.
    pub fn abandon(&mut self, now: Time, group: GroupId) {
        self.effects.now = now;
        self.follow_joins();
        self.cancel_answers(group);
        self.abandon_shrinks(group);
        if let Some(group) = self.groups.get_mut(group) {
            group.abandon(&mut self.effects);
        }
    }

    /// Stands in for a recovery, and says so, if the caller has only been making up calls that it was behind by. The
    /// others have recovered from those already, and need not do so again. Its next call then runs with theirs, or fails
    /// as theirs does if that epoch has ended since.
    pub fn resume(&mut self, group: GroupId) -> bool {
        self.follow_joins();
        let has_resumed =
            self.is_told_of(group) && self.groups.get_mut(group).is_some_and(|it| it.resume());
        if has_resumed && self.groups.get(group).is_some_and(Group::takes_calls) {
            self.follow_join(group, false);
        }
        has_resumed
    }

    /// Gives each open collective the deadline that `deadline_of` has for it, if that is shorter than its own.
    pub fn bring_forward(&mut self, deadline_of: impl Fn(Ticket) -> Option<Duration>) {
        let delay = self.effects.settling_delay;
        self.groups.active.values_mut().for_each(|group| group.bring_forward(&deadline_of, delay));
    }

    /// Completes every request whose result has committed or whose message is whole, however long the copies take. A
    /// driver must do so, and take the completions, before it drops the engine.
    ///
    /// Every other call has its input restored and can go no further, so nothing is written afterwards.
    pub fn finish_copying_out(&mut self) {
        self.groups.active.values().for_each(|group| group.roll_back());
        for group in self.groups.active.values_mut() {
            group.copy_to_callers(usize::MAX, &mut self.effects);
        }
        while !self.effects.returns.is_empty() {
            std::thread::yield_now();
            self.collect_work();
        }
    }

    /// How many collectives have been called on the communicator, and so the next one's place.
    pub fn calls(&self, group: GroupId) -> u64 {
        self.groups.get(group).map_or(0, Group::calls)
    }

    /// Whether this process has ever been through a join of the communicator.
    pub fn has_joined(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(Group::has_joined)
    }

    /// Whether the communicator takes no calls until all have given a [step](Request::ResyncAt).
    pub fn must_resync(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(|it| it.must_resync() || it.is_adrift())
    }

    /// Whether the communicator takes calls, as far as this rank knows.
    pub fn is_whole(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(Group::is_whole)
    }

    /// A digest of the processes that took part in its latest join of the communicator.
    pub fn roster(&self, group: GroupId) -> Option<u64> {
        Some(self.groups.get(group)?.latest_start()?.roster)
    }

    /// The collectives that the caller has yet to [`acknowledge`](Self::acknowledge). `None` if it need not.
    pub fn fenced_calls(&self, group: GroupId) -> Option<Vec<FencedCall>> {
        self.groups.get(group)?.fenced_calls()
    }

    /// Says how each fenced call ended, and lets collectives run again. If that is not known, they stay fenced.
    /// If one committed, they need a [step](Request::ResyncAt).
    pub fn acknowledge(&mut self, group: GroupId) -> Result<Vec<FencedCall>, Error> {
        let parent = self.groups.get(group).and_then(Group::unsettled_parent);
        let known = parent.and_then(|it| self.groups.fetch(it, &mut self.effects)?.fenced_calls());
        self.groups
            .get_mut(group)
            .zip(known)
            .into_iter()
            .for_each(|(it, known)| it.settle_by(&known));
        let calls = self.groups.get_mut(group).map_or(Ok(Vec::new()), Group::acknowledge)?;
        for id in self.shrinks.family_of(group).into_iter().filter(|_| !calls.is_empty()) {
            self.groups
                .fetch(id, &mut self.effects)
                .into_iter()
                .for_each(|it| it.forget_fenced(&calls));
        }
        self.note_acknowledged(group, &calls);
        Ok(calls)
    }

    /// Counts among the fenced calls one that has ended, but whose caller may not have heard how.
    pub fn fence(&mut self, group: GroupId, call: FencedCall) {
        if let Some(group) = self.groups.get_mut(group) {
            group.fence(call);
        }
    }

    /// Fences a caller that may not have heard of its last resync, and breaks its streams, until the next.
    pub fn miss_resync(&mut self, group: GroupId) {
        if let Some(group) = self.groups.get_mut(group) {
            group.miss_resync();
        }
    }

    /// Lets a send or a receive last until `until` at most. With no `ticket`, that goes for all the communicator's,
    /// and for its messages that have yet to arrive.
    pub fn limit(&mut self, group: GroupId, ticket: Option<Ticket>, until: Time) {
        self.groups.get_mut(group).into_iter().for_each(|it| it.limit(ticket, until));
    }

    /// Ends the open sends of a process that is about to leave. Unlike [`abandon`](Self::abandon) it
    /// ends no epoch, so the messages that were sent OK are still received.
    pub fn abandon_sends(&mut self, now: Time) {
        self.effects.now = now;
        self.groups.active.values_mut().for_each(|it| it.abandon_sends(&mut self.effects));
    }

    /// Breaks a stream as a timeout would, since its caller cannot tell which of its messages comes next.
    pub fn break_stream(&mut self, now: Time, group: GroupId, stream: StreamEnd) {
        self.effects.now = now;
        if let Some(group) = self.groups.get_mut(group) {
            group.break_stream(stream, &mut self.effects);
        }
    }

    /// Makes every message that has arrived receivable, in a communicator that may never recover.
    pub(super) fn release_messages(&mut self, id: GroupId) {
        if let Some(group) = self.groups.fetch(id, &mut self.effects) {
            group.release_messages(&mut self.effects);
        }
    }

    /// Whether this send or receive would fail for want of a recovery. One whose message is here does not, nor does
    /// one that members' orderly exits do not concern.
    pub fn needs_recovery(&self, group: GroupId, request: &Request) -> bool {
        self.groups.get(group).is_some_and(|it| it.needs_recovery(request))
    }

    /// How far the messages that this rank has sent have got. One that has no deadline has until `latest`.
    pub fn delivery(&self, now: Time, latest: Time) -> Delivery {
        let mut refused = self.usage.unheard.receivers();
        let refused = refused.find_map(|(id, member)| self.groups.rank_of(id, member));
        let mut delivery = refused.map_or(Delivery::Complete, Delivery::Failed);
        for (rank, deadline) in self.groups.active.values().flat_map(|it| it.undelivered()) {
            let has_time = now < if deadline == Time::NEVER { latest } else { deadline };
            if has_time && !self.has_exited(rank) && !self.is_superseded() {
                return Delivery::UnderWay;
            }
            delivery = Delivery::Failed(rank);
        }
        delivery
    }

    /// The requests that have their outcomes, and whose completions have yet to be taken. Each
    /// completes without any other rank's help.
    pub fn ending(&self) -> impl Iterator<Item = Ticket> {
        let copying = self.groups.active.values().flat_map(|it| it.copying_out());
        let completed = self.effects.completions.iter().map(|it| it.ticket);
        copying.chain(self.effects.returns.tickets()).chain(completed)
    }

    /// Whether a result or a message is only partly in its caller's buffer, or a job still touches
    /// the buffers of a request that is about to end.
    pub fn is_copying_out(&self, group: GroupId) -> bool {
        self.groups.get(group).is_some_and(|group| group.is_copying_out())
            || self.effects.returns.has(group)
    }
}
