//! The one place where the engine's parts leave their output.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use graywire_datapath::{Loan, Message, Orders, Output};
use graywire_wire::{Rank, Time};

use crate::answer::Answer;
use crate::entry::LogEntry;
use crate::first_cause::FirstCause;
use crate::message::MessageKind;
use crate::outcome::Instance;
use crate::probes::Probes;
use crate::returns::{Return, Returns};
use crate::{Buffers, Completion, Done, Error, Event, GroupId, Ticket};

/// What the engine's parts have produced, and the engine has yet to pass on.
#[derive(Default)]
pub(crate) struct Effects {
    /// The latest time that the driver gave.
    pub now: Time,
    /// When this rank last found that it had not been running.
    pub woke_at: Option<Time>,
    /// Since when the store has not answered, as the driver last reported.
    pub store_silent_since: Option<Time>,
    /// By how much the driver expects waits for a core to lengthen the settling of an outcome.
    pub settling_delay: Duration,
    /// How long before its deadline the driver needs the outcome of the next collective.
    pub shortening: Duration,
    /// How long this rank's peers have lately taken to answer it.
    pub round_trip: Duration,
    /// The instance of the store that entries now come from, if it is one process.
    pub store_instance: Option<Instance>,
    /// Whether every call but a barrier is planned, however small it is.
    pub plans_small_calls: bool,
    /// The ranks with which no communicator may be joined for now.
    pub barred: BTreeSet<Rank>,
    /// The subgroups that may not be joined for now, each with the ranks that may be going on as it.
    pub rivalled: BTreeMap<GroupId, Vec<Rank>>,
    /// For the collective that is being submitted: a digest of the errors from before the last resync
    /// that its caller has heard since. It matches only the calls of those who have heard the same.
    pub preface: Option<u64>,
    /// The open resyncs that are second tries after a mismatch, each with whether it is an
    /// [echo](crate::views::Standing::has_echo).
    pub repeats: BTreeMap<Ticket, bool>,
    /// The communicators whose joins wait for the messages of those that they would end.
    pub delivering: BTreeSet<GroupId>,
    /// The ranks that have no link in service, and depend on others of their servers.
    pub unlinked: BTreeSet<Rank>,
    /// That of this thread's data path, which the engine's own messages join.
    pub output: Output,
    pub entries: VecDeque<LogEntry>,
    /// The joins that have just committed, whose callers have yet to be told.
    pub answers: Vec<Answer>,
    pub completions: VecDeque<Completion>,
    pub returns: Returns,
    pub orders: Orders,
    /// Messages that came by way of workers.
    pub handed_in: VecDeque<Message>,
    pub events: VecDeque<(Time, Event)>,
    pub first_cause: FirstCause,
    pub probes: Probes,
    /// The deadline of a call that is overdue, here or at a neighbour.
    pub overdue: Option<Duration>,
    /// Who had long owed an acknowledgement, when a call was last overdue.
    pub unacknowledged: Option<Rank>,
    /// The same, with when that was, if no rank of a third server had.
    pub sole_debtor: Option<(Rank, Time)>,
    /// How long the driver has waited for a core with requests open, in all.
    pub core_waits: Duration,
    /// How long its turns have taken that had input or work.
    pub work_time: Duration,
}

impl Effects {
    pub fn report(&mut self, event: Event) {
        self.first_cause.observe(&event);
        self.events.push_back((self.now, event));
    }

    /// Sends a message that is about the links or the ranks, and belongs to no communicator.
    pub fn send_control(&mut self, to: Rank, kind: MessageKind, body: Bytes) {
        self.output.messages.push_back(kind.message(to, (GroupId::WORLD, 0), body));
    }

    /// Ends a request whose buffers have been lent, as soon as nothing touches them.
    pub fn give_back(
        &mut self,
        group: GroupId,
        ticket: Ticket,
        result: Result<Done, Error>,
        buffers: Loan,
    ) {
        self.first_cause.observe_result(self.now, &result);
        self.completions.extend(self.returns.add(Return { group, ticket, result, buffers }));
    }

    pub fn complete(
        &mut self,
        ticket: Ticket,
        result: Result<Done, Error>,
        buffers: Option<Box<dyn Buffers>>,
    ) {
        self.first_cause.observe_result(self.now, &result);
        self.completions.extend(self.returns.pass(Completion { ticket, result, buffers }));
    }
}
