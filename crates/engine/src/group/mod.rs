//! One communicator at one rank.
//!
//! This file routes requests, messages and log entries to the parts that deal with them:
//!
//! | Part | Concern |
//! |---|---|
//! | [`executor`] | The open collectives, which the data path plans and runs |
//! | [`carried`] | The smallest of them, which need no plan |
//! | [`shares`] | Giving shares of it to workers, and taking what they have done |
//! | [`replan`], [`workloads`] | Which plan a collective runs |
//! | [`crate::outcome`] | Whether it committed |
//! | [`entries`], [`termination`], [`bypass`], [`timing`] | Settling it after a fault, through the log or past it |
//! | [`diagnosis`], [`passing_on`], [`causes`] | Whose fault that was, here or elsewhere, and which calls it failed |
//! | [`requests`], [`fence`] | Counting calls, and those whose end the caller has not been told |
//! | [`joins`] | Recovering and resyncing |
//! | [`predecessors`] | Keeping out the processes that have been replaced |
//! | [`copy_out`] | Handing results over |
//! | [`point_to_point`] | Send and receive |
//! | [`dormant`] | What is left of it once it is dropped |

mod bypass;
mod carried;
mod causes;
mod context;
mod copy_out;
mod diagnosis;
mod dormant;
mod entries;
mod executor;
mod fence;
mod joins;
mod membership;
mod passing_on;
mod point_to_point;
mod predecessors;
mod replan;
mod requests;
mod routes;
mod shares;
mod spec;
mod termination;
mod timing;
mod workloads;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use graywire_datapath::{Budget, Resources};
use graywire_plan::{DegradedServer, Member};
use graywire_wire::{Rank, Time};

use self::bypass::Bypass;
use self::carried::Carrying;
use self::causes::Causes;
use self::context::SendContext;
use self::copy_out::CopyOut;
use self::diagnosis::Diagnosis;
pub(crate) use self::diagnosis::{MessageProbe, SelfTest};
pub(crate) use self::dormant::Dormant;
use self::executor::{CallProgress, Executor};
use self::fence::Fence;
use self::joins::{Doubts, Joiner};
pub(crate) use self::membership::Membership;
use self::point_to_point::PointToPoint;
use self::replan::Replan;
use self::termination::Termination;
pub(crate) use self::timing::store_patience;
pub use self::timing::{alarm_after, settling_margin};
use crate::effects::Effects;
use crate::entry::{FaultReport, LogEntry};
use crate::message::{Message, MessageKind};
use crate::outcome::{CallDigest, MemberState, Output, Participant, Record, Start};
use crate::{Cause, Event, GroupSnapshot};

/// Everything that is thrown away when an epoch ends.
struct Epoch {
    number: u32,
    /// How many collectives committed before it.
    first_seq: u64,
    /// Its join, once another member has said that it committed.
    start: Option<Start>,
    executor: Executor,
    carrying: Carrying,
    replan: Replan,
    termination: Termination,
    bypass: Bypass,
    diagnosis: Diagnosis,
}

impl Epoch {
    fn new(resources: &Resources, membership: &Membership, participant: &Participant) -> Self {
        Self {
            number: participant.ledger().epoch(),
            first_seq: participant.ledger().earlier_collectives(),
            start: None,
            executor: Executor::new(resources.clone()),
            carrying: Carrying::default(),
            replan: Replan::new(Arc::clone(&membership.layout), resources.options),
            termination: Termination::default(),
            bypass: Bypass::default(),
            diagnosis: Diagnosis::default(),
        }
    }

    /// How many of the communicator's collectives come before this epoch's `number`.
    fn seq(&self, number: u64) -> u64 {
        self.first_seq + number - 1
    }
}

pub(crate) struct Group {
    resources: Resources,
    membership: Membership,
    participant: Participant,
    epoch: Epoch,
    /// Messages of epochs that the log has not reached here.
    premature: Vec<Message>,
    /// Likewise entries, each with whether it came from the store.
    premature_entries: Vec<(LogEntry, bool)>,
    /// Likewise those that [wait](Self::must_postpone) for the end of the present epoch.
    postponed_entries: Vec<(LogEntry, bool)>,
    copy_out: CopyOut,
    point_to_point: PointToPoint,
    joiners: Vec<Joiner>,
    /// Whether a request to join has timed out since the last join.
    has_timed_out: bool,
    /// The last epoch to have ended in which a collective committed, as far as it remembers.
    used_in: Option<u32>,
    doubts: Doubts,
    causes: Causes,
    fence: Fence,
    last_step: Option<u64>,
    /// The place after that of its caller's last collective.
    next_place: u64,
    /// What the root wants the plan to allow for.
    degraded: Vec<DegradedServer>,
}

impl Group {
    pub fn new(membership: Membership, incarnation: u32, resources: Resources) -> Self {
        let tree = Arc::clone(membership.tree());
        let participant = Participant::new(membership.me, incarnation, membership.size(), tree);
        Self::idle(resources, membership, participant)
    }

    fn idle(resources: Resources, membership: Membership, participant: Participant) -> Self {
        Self {
            epoch: Epoch::new(&resources, &membership, &participant),
            point_to_point: PointToPoint::new(&resources),
            resources,
            membership,
            participant,
            premature: Vec::new(),
            premature_entries: Vec::new(),
            postponed_entries: Vec::new(),
            copy_out: CopyOut::default(),
            joiners: Vec::new(),
            has_timed_out: false,
            used_in: None,
            doubts: Doubts::default(),
            causes: Causes::default(),
            fence: Fence::default(),
            last_step: None,
            next_place: 0,
            degraded: Vec::new(),
        }
    }

    pub fn epoch(&self) -> u32 {
        self.epoch.number
    }

    /// Takes what is left of each degraded server's bandwidth, and its lost rails, by the job's numbering.
    pub fn set_degraded(&mut self, servers: &BTreeMap<u32, (u16, u64)>, excluded: &BTreeSet<Rank>) {
        if self.membership.me == 0 {
            let ours = |(&server, &(permille, rails_out))| {
                let server = self.membership.server_for(server)?;
                let channels = (0..u64::BITS).zip(self.membership.layout.members_of(server));
                let out =
                    channels.filter(|&(_, &it)| excluded.contains(&self.membership.rank_of(it)));
                Some(DegradedServer {
                    server,
                    permille,
                    rails_out,
                    channels_out: out.map(|(channel, _)| 1 << channel).sum(),
                })
            };
            self.degraded = servers.iter().filter_map(ours).collect();
            self.degraded.sort_by_key(|degraded| degraded.server);
        }
    }

    pub fn handle_message(&mut self, message: Message, effects: &mut Effects) {
        self.level_epochs(&message, effects);
        if message.epoch > self.epoch.number {
            return self.premature.push(message);
        }
        if self.is_from_predecessor(&message) {
            effects.output.stale_messages += 1;
            return;
        }
        if let MessageKind::Stream(_) = message.kind {
            return self.handle_stream(message, effects);
        }
        let is_current = message.epoch == self.epoch.number && self.participant.is_in_epoch();
        let Some(from) = self.membership.member_of(message.from).filter(|_| is_current) else {
            effects.output.stale_messages += 1;
            return;
        };
        let Epoch { executor, replan, diagnosis, .. } = &mut self.epoch;
        let context =
            &mut SendContext { membership: &self.membership, epoch: message.epoch, effects };
        match message.kind {
            MessageKind::Data(kind) => {
                executor.handle_data((from, kind, message.body), &mut context.for_data())
            }
            MessageKind::Splits { number } => executor.handle_splits(from, number, &message.body),
            MessageKind::Carried { number, signature } => {
                self.handle_carried((number, from), (signature, message.body), effects)
            }
            MessageKind::CommitMessage(it) => {
                self.participant.handle_commit_message(from, message.epoch, it)
            }
            MessageKind::Answer { .. } => {
                diagnosis.probe.handle_answer(from, message.kind, &message.body, context)
            }
            MessageKind::Excuse { rank, version } => {
                diagnosis.excuses.handle(rank, version, &message.body, context)
            }
            MessageKind::AskExcuse(rank) => diagnosis.excuses.handle_question(from, rank, context),
            MessageKind::Replan(round) => {
                let (next, tree) = (executor.next_unplanned(), self.participant.tree());
                replan.handle(from, round, message.body, next, tree, context);
            }
            MessageKind::Workload(workload) => replan.handle_workload(from, workload, context),
            MessageKind::Ask { number, signature, overdue } => {
                context.effects.overdue = overdue.or(context.effects.overdue);
                let Message { kind, ref body, .. } = message;
                let has_called =
                    diagnosis.probe.handle_question(from, kind, body, executor, context);
                if has_called
                    && executor.get(number).is_some_and(|call| call.digest.signature != signature)
                {
                    self.dispute(number, from, effects);
                }
            }
            MessageKind::Entry(..)
            | MessageKind::Election
            | MessageKind::Canvass
            | MessageKind::Ping(_)
            | MessageKind::Pong(_)
            | MessageKind::AskWait(_)
            | MessageKind::AnswerWait
            | MessageKind::Stream(_) => {}
        }
        self.follow_outcome(effects);
    }

    pub fn advance(&mut self, budget: &mut Budget, self_test: &SelfTest, effects: &mut Effects) {
        let turn_bytes = budget.work_bytes;
        self.offer_arbiter(effects);
        self.plan(budget, effects);
        loop {
            let context = &mut SendContext {
                membership: &self.membership,
                epoch: self.epoch.number,
                effects,
            };
            self.epoch.executor.dealer.work(budget, &mut context.for_data());
            if !self.plan(budget, effects) {
                break;
            }
        }
        let epoch = self.epoch.number;
        self.epoch.executor.compare_splits(&mut SendContext {
            membership: &self.membership,
            epoch,
            effects,
        });
        while let Some(progress) = self.epoch.executor.poll_progress() {
            match progress {
                CallProgress::SizeMismatch(number, with) => self.dispute(number, with, effects),
                CallProgress::Held(number, digest) => {
                    effects.report(Event::Held {
                        group: self.membership.id,
                        seq: self.epoch.seq(number),
                    });
                    self.hold(number, digest);
                }
            }
        }
        self.follow_outcome(effects);

        let Epoch { executor, termination, .. } = &mut self.epoch;
        termination.deadline = executor.pressing().map(|it| it.pace()).or(termination.deadline);
        let (deadline, slots) =
            (termination.deadline.unwrap_or(self_test.deadline()), self.slots());
        let context =
            &mut SendContext { membership: &self.membership, epoch: self.epoch.number, effects };
        let Epoch { executor, diagnosis, .. } = &mut self.epoch;
        diagnosis.advance(deadline, slots, executor, self_test, context);
        diagnosis.probe.advance(executor, context);
        self.give_warning(effects);
        self.give_excuse(effects);
        self.ask_for_excuse(effects);
        self.terminate(effects);
        self.follow_outcome(effects);
        self.bypass(effects);
        self.expire_joiners(effects);
        self.advance_transfers(turn_bytes, effects);
        self.copy_to_callers(turn_bytes, effects);
    }

    /// Results and messages have a queue each, so that a long message delays no collective.
    pub fn copy_to_callers(&mut self, bytes: usize, effects: &mut Effects) {
        self.copy_out.work(bytes, self.membership.id, effects);
        self.point_to_point.copy_to_callers(bytes, self.membership.id, effects);
    }

    pub fn next_wake(&self) -> Time {
        if self.is_copying_out() {
            return Time::ZERO;
        }
        let Epoch { diagnosis, executor, .. } = &self.epoch;
        let diagnose = diagnosis.next_wake(executor, self.slots(), &self.membership);
        let settle = match self.calm_until() < diagnose {
            true => self.terminate_at().min(self.bypass_at()).min(diagnose),
            false => diagnose,
        };
        self.joiners
            .iter()
            .map(Joiner::next_wake)
            .fold(settle.min(self.point_to_point.next_wake()), Time::min)
    }

    pub fn awaited_pieces(&self) -> usize {
        self.epoch.executor.awaited_pieces()
    }

    /// Whether a committed result or a message is only partly in its caller's buffer.
    pub fn is_copying_out(&self) -> bool {
        !self.copy_out.is_empty() || self.point_to_point.is_copying_out()
    }

    /// The requests that [are](Self::is_copying_out).
    pub fn copying_out(&self) -> impl Iterator<Item = crate::Ticket> {
        self.copy_out.tickets().chain(self.point_to_point.copying_out())
    }

    pub fn has_sent_all(&self) -> bool {
        self.point_to_point.has_sent_all()
    }

    /// Whether nothing is under way, even with no deadline.
    pub fn is_idle(&self) -> bool {
        self.next_wake() == Time::NEVER
            && self.joiners.is_empty()
            && self.epoch.executor.pending().next().is_none()
            && self.point_to_point.is_idle()
    }

    pub fn ranks(&self) -> impl Iterator<Item = Rank> {
        (0..self.membership.size()).map(|member| self.membership.rank_of(member))
    }

    /// All but the [awaited peer](Self::awaited_peer), which takes the driver's word.
    pub fn snapshot(&self) -> GroupSnapshot {
        let executor = &self.epoch.executor;
        let oldest = executor.pending().next();
        GroupSnapshot {
            group: self.membership.id,
            epoch: self.epoch.number,
            joined: self.is_whole(),
            voted: self.participant.has_cast_ballot(),
            called: self.epoch.seq(executor.next_number()),
            committed: self.epoch.seq(oldest.map_or(executor.next_number(), |(number, _)| number)),
            step: self.last_step,
            waiting_since: oldest.map(|(_, call)| call.called_at),
            awaited_peer: None,
        }
    }

    /// Plans the calls that are due for it, and says whether there were any.
    fn plan(&mut self, budget: &mut Budget, effects: &mut Effects) -> bool {
        let context =
            &mut SendContext { membership: &self.membership, epoch: self.epoch.number, effects };
        let Epoch { executor, replan, first_seq, .. } = &mut self.epoch;
        if self.membership.me == 0 && self.participant.member_state() == MemberState::Joined {
            replan.propose(&self.degraded, executor, self.participant.tree(), context);
        }
        let mut has_planned = executor.dealer.is_planning() && budget.work_bytes > 0;
        let mut shares = Vec::new();
        if has_planned {
            // The call counts as started, so no re-plan applies to it.
            shares = executor.plan(
                replan.planner(&context.effects.orders),
                budget,
                &mut context.for_data(),
            );
        }
        while executor.wants_plan()
            && !self.participant.has_quit()
            && let Some(news) = replan.move_to(executor.next_unplanned())
        {
            let seq = *first_seq + executor.next_unplanned() - 1;
            if let Some(busy) = news.busy {
                let servers = busy.into_iter().filter_map(|it| self.membership.job_server(it));
                let (group, servers) = (self.membership.id, servers.collect());
                context.effects.report(Event::Spared { group, seq, servers });
            }
            if let Some(degraded) = news.degraded {
                let renumbered = |it: DegradedServer| {
                    Some(DegradedServer { server: self.membership.job_server(it.server)?, ..it })
                };
                let degraded = degraded.into_iter().filter_map(renumbered).collect();
                context.effects.report(Event::Replanned {
                    group: self.membership.id,
                    seq,
                    degraded,
                });
            }
            shares.extend(executor.plan(
                replan.planner(&context.effects.orders),
                budget,
                &mut context.for_data(),
            ));
            has_planned = true;
        }
        self.deal(shares, effects);
        has_planned
    }

    fn hold(&mut self, number: u64, digest: CallDigest) {
        match self.epoch.executor.get(number).is_some_and(|it| it.call.needs_every_input()) {
            true => self.participant.hold(number, digest),
            false => self.participant.hold_once_made(number, digest),
        }
    }

    fn dispute(&mut self, number: u64, with: Member, effects: &mut Effects) {
        if !self.epoch.diagnosis.has_mismatch() {
            self.freeze(
                FaultReport::Disagrees { number, with: self.membership.rank_of(with) },
                effects,
            );
        }
    }

    fn follow_outcome(&mut self, effects: &mut Effects) {
        while let Some(output) = self.participant.poll() {
            match output {
                Output::Send(to, epoch, commit_message) => {
                    SendContext { membership: &self.membership, epoch, effects }
                        .say(to, MessageKind::CommitMessage(commit_message));
                }
                Output::Committed(count) => self.finish_calls(count, effects),
                Output::Joined { start, is_first } => self.finish_joining(start, is_first, effects),
                Output::Disagrees(number, with) => self.dispute(number, with, effects),
                Output::Dropped(member_state) => self.fail_requests(member_state, effects),
                Output::Void => self.freeze(FaultReport::Withdrew, effects),
                Output::Ended(record) => self.begin_next_epoch(record, effects),
            }
        }
    }

    /// The calls below `count` have committed.
    fn finish_calls(&mut self, count: u64, effects: &mut Effects) {
        let mut was_carried = false;
        while let Some((number, call)) =
            self.epoch.executor.pop_below(count, &mut effects.output.garbage)
        {
            was_carried = call.carried.is_some();
            self.epoch.diagnosis.probe.free_since = Some(effects.now);
            self.epoch.diagnosis.probe.last_called_at = call.called_at;
            if let Some(senders) = call.not_finite() {
                let (group, place) = (self.membership.id, call.place);
                effects.report(Event::NotFinite { group, place, senders });
            }
            let (membership, epoch) = (&self.membership, self.epoch.number);
            self.epoch.replan.count_call(&call, &mut SendContext { membership, epoch, effects });
            self.copy_out.push(self.epoch.seq(number), call, effects);
        }
        if was_carried {
            self.tell_bystander(count, effects);
        }
        self.start_carried(effects);
    }

    fn begin_next_epoch(&mut self, record: Record, effects: &mut Effects) {
        let mut next = Epoch::new(&self.resources, &self.membership, &self.participant);
        next.termination.deadline = self.epoch.termination.deadline;
        let Epoch { executor, .. } = std::mem::replace(&mut self.epoch, next);
        executor.discard(&mut effects.output.garbage);
        self.fence.settle(record);
        if record.limit > 0 {
            self.doubts.joined_in = Some(record.epoch);
        }
        if record.committed > 1 {
            self.used_in = Some(record.epoch);
        }
        let close = self.causes.close_of(record.epoch);
        let cause = close.map_or(Cause::Deadline, |it| it.cause.clone());
        let limit = close.map_or(record.limit, |it| it.evidence.limit.min(record.limit));
        let (group, committed) = (self.membership.id, self.epoch.first_seq);
        // These are no faults, and need fail no call. Nor is a join that is begun again since rosters differed.
        let is_repeat = cause == Cause::Deadline && limit == 0;
        if !is_repeat && !matches!(cause, Cause::Resync(_) | Cause::Withdrew(_)) {
            effects.report(Event::Failed { group, epoch: record.epoch, committed, cause });
        }
        // These come before the others' votes, or the root might commit a join that those have left.
        let postponed = std::mem::take(&mut self.postponed_entries);
        self.read_again(postponed, effects);
        self.pursue_joins(effects);
        for message in std::mem::take(&mut self.premature) {
            self.handle_message(message, effects);
        }
        let premature = std::mem::take(&mut self.premature_entries);
        self.read_again(premature, effects);
    }
}
