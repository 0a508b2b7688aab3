//! A model check of the shipped outcome protocol.
//!
//! Every interleaving of these is explored: members finish overlapping collectives in any order, commit
//! messages are delayed, reordered or never delivered, each process reads the log at its own pace, writes
//! reach the log late or never, any process freezes, polls, closes or gives up at any moment, members
//! rejoin and retry, an epoch goes on after a close, and a rank is taken over while its old process runs
//! on. A crash or a pause is a process that takes no further step, which the interleavings already include.
//!
//! Callers are of two kinds. Some resync and make all their calls on joining. The others call, rejoin and
//! abandon at any moment, whatever they have been told, and are judged by how many calls each has made.

mod callers;
mod checks;

use std::collections::BTreeSet;

use graywire_engine::outcome::{
    Admission, CallDigest, CommitMessage, Fact, LastVote, MemberState, Output, Participant, Tree,
};
use graywire_plan::{Layout, Member};
use stateright::{Checker, Model, Property};

use callers::{Caller, Calls};

#[derive(Clone)]
struct Protocol {
    layout: Layout,
    /// Overlapping collectives in each epoch.
    calls: u64,
    /// Whether each caller instead makes that many in all, each at any moment.
    unruly: bool,
    /// Epochs in which members join and make calls.
    epochs: u32,
    /// How many times in all a process may freeze its vote.
    freezes: u8,
    /// How many waves of a vote poll there may be in all.
    waves: u8,
    /// Whether one rank may be taken over.
    takeover: bool,
    /// Whether a process may freeze for the sake of its oldest call only, so that the epoch may go on.
    resumes: bool,
    bug: Option<Bug>,
}

/// Departures from the protocol that the check must catch.
#[derive(Clone, Copy, PartialEq)]
enum Bug {
    FreezesLessThanItVoted,
    GivingUpMeansFailed,
    NewcomerIsNotAnnounced,
    AnswersLessThanItVoted,
    CloseForgetsTheVotePoll,
    JoinForgetsTheCounts,
    OutOfStepMeansFailed,
    VoteCountsForALaterClose,
    AnswerCountsForALaterClose,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    member: Member,
    participant: Participant,
    read: usize,
    /// A write that the store has not taken yet.
    writing: Option<Fact>,
    /// The epoch that it has joined, and the numbers of its calls that are still open.
    joined: Option<(u32, std::ops::Range<u64>)>,
    held: BTreeSet<(u32, u64)>,
    caller: Caller,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    processes: Vec<Process>,
    log: Vec<Fact>,
    /// Sender, receiver, epoch and commit message, in one fixed order so that equal states look equal.
    network: Vec<(Member, Member, u32, CommitMessage)>,
    freezes: u8,
    waves: u8,
    /// The epochs whose closer gave up waiting for an answer. In a real job that takes a timeout.
    closed_in_haste: BTreeSet<u32>,
    /// The epochs whose record has something that a member lacked on reading it.
    left_behind: BTreeSet<u32>,
    ok: BTreeSet<(u32, u64)>,
    failed: BTreeSet<(u32, u64)>,
    ok_without_result: bool,
    calls: Calls,
    has_resumed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call,
    Hold(u64),
    Receive(usize),
    Read,
    Write,
    /// With the number below which calls are due.
    Freeze(u64),
    VotePoll,
    GiveUp,
    Close,
    Rejoin,
    BeTakenOver,
}

impl Protocol {
    fn process(&self, member: Member, incarnation: u32) -> Process {
        let tree = Tree::new(&self.layout, member);
        let mut participant = Participant::new(member, incarnation, self.layout.size(), tree);
        participant.join();
        let writing = (incarnation > 0).then_some(Fact::Replaced { member, incarnation });
        let (held, caller) = (BTreeSet::new(), Caller::new(member, incarnation));
        Process { member, participant, read: 0, writing, joined: None, held, caller }
    }

    fn steps(&self, state: &State, process: &Process) -> Vec<Step> {
        let (participant, ledger) = (&process.participant, process.participant.ledger());
        let may_write =
            process.writing.is_none() && participant.is_in_epoch() && ledger.epoch() < self.epochs;
        let mut steps = Vec::new();
        if let Some((epoch, open)) = &process.joined {
            steps.extend(
                open.clone()
                    .filter(|&number| !process.held.contains(&(*epoch, number)))
                    .map(Step::Hold),
            );
        }
        let is_ours = |&(_, to, epoch, _): &(Member, Member, u32, CommitMessage)| {
            to == process.member && epoch <= ledger.epoch()
        };
        steps.extend(
            (0..state.network.len()).filter(|&at| is_ours(&state.network[at])).map(Step::Receive),
        );
        let closes_this_epoch = |fact: &Fact| matches!(*fact, Fact::Closed { epoch, floor, .. } if (epoch, floor) == (ledger.epoch(), ledger.floor()));
        let may_freeze = may_write && !participant.is_frozen() && state.freezes < self.freezes;
        let oldest = process.joined.as_ref().map_or(0, |(_, open)| open.start);
        let has_dropped =
            matches!(participant.member_state(), MemberState::Failed | MemberState::Fenced);
        let may_call = self.unruly && participant.member_state() != MemberState::New;
        let optional = [
            (Step::Call, may_call && process.writing.is_none() && process.caller.made < self.calls),
            (Step::Read, process.read < state.log.len()),
            (Step::Write, process.writing.is_some()),
            (Step::Freeze(u64::MAX), may_freeze),
            (Step::Freeze(oldest + 1), may_freeze && self.resumes),
            (Step::VotePoll, may_write && ledger.may_fence() && state.waves < self.waves),
            (Step::GiveUp, participant.is_frozen() && (process.joined.is_some() || may_call)),
            (
                Step::Close,
                may_write
                    && ledger.lowest_vote().is_some()
                    && !state.log.iter().any(closes_this_epoch),
            ),
            (Step::Rejoin, has_dropped && ledger.epoch() < self.epochs),
            (
                Step::BeTakenOver,
                self.takeover && state.processes.len() == self.layout.size() as usize,
            ),
        ];
        steps.extend(optional.into_iter().filter_map(|(step, possible)| possible.then_some(step)));
        steps
    }

    fn take(&self, state: &mut State, index: usize, step: Step) {
        let process = &mut state.processes[index];
        let (member, epoch) = (process.member, process.participant.ledger().epoch());
        let floor = process.participant.ledger().floor();
        match step {
            Step::Call => self.call(state, index),
            Step::Hold(number) => {
                process.held.insert((epoch, number));
                process.participant.hold(number, CallDigest::default());
            }
            Step::Receive(at) => {
                let (from, _, epoch, mut commit_message) = state.network.remove(at);
                match (self.bug, &mut commit_message) {
                    (Some(Bug::AnswersLessThanItVoted), CommitMessage::Last { count, .. }) => {
                        *count = count.saturating_sub(1)
                    }
                    (
                        Some(Bug::AnswerCountsForALaterClose),
                        CommitMessage::Last { floor: old, .. },
                    ) => *old = floor,
                    _ => {}
                }
                process.participant.handle_commit_message(from, epoch, commit_message);
            }
            Step::Read => {
                let is_fenced = |it: &Participant| it.member_state() == MemberState::Fenced;
                let was_fenced = is_fenced(&process.participant);
                let mut fact = state.log[process.read];
                if let (Some(Bug::VoteCountsForALaterClose), Fact::Frozen { floor: old, .. }) =
                    (self.bug, &mut fact)
                {
                    *old = floor;
                }
                process.participant.handle_fact(fact);
                process.read += 1;
                if is_fenced(&process.participant) && !was_fenced {
                    state.left_behind.insert(epoch);
                }
            }
            Step::Write => state.log.extend(process.writing.take()),
            Step::Freeze(due) => {
                state.freezes += 1;
                let shortfall = u64::from(self.bug == Some(Bug::FreezesLessThanItVoted));
                let vote = process
                    .participant
                    .freeze(due)
                    .map(|vote| LastVote { count: vote.count.saturating_sub(shortfall), ..vote });
                process.writing = vote.map(|vote| Fact::Frozen { epoch, floor, vote });
            }
            Step::VotePoll => {
                state.waves += 1;
                process.participant.vote_poll(&self.layout);
            }
            Step::GiveUp => process.participant.fence(),
            // A close that is written late is the same as one that is decided late.
            Step::Close => {
                if process.participant.may_leave_behind(&self.layout) {
                    state.closed_in_haste.insert(epoch);
                }
                let remembers = self.bug != Some(Bug::CloseForgetsTheVotePoll);
                let polled = process.participant.polled().filter(|_| remembers);
                state.log.push(Fact::Closed { epoch, floor, polled });
            }
            Step::Rejoin => process.participant.join(),
            Step::BeTakenOver => {
                let incarnation = u32::from(self.bug != Some(Bug::NewcomerIsNotAnnounced));
                state.processes.push(self.process(member, incarnation));
            }
        }
    }

    fn call(&self, state: &mut State, index: usize) {
        let process = &mut state.processes[index];
        let epoch = process.participant.ledger().epoch();
        let nth = process.caller.count();
        let admission = process.participant.call();
        if process.participant.member_state() == MemberState::Joined {
            let (_, open) = process.joined.get_or_insert((epoch, 1..1));
            state.calls.admit(process.caller, (epoch, open.end));
            open.end += 1;
        }
        match admission {
            Admission::Refused if process.participant.member_state() == MemberState::Failed => {
                state.calls.failed.insert(nth);
            }
            Admission::Admitted | Admission::Refused => {}
            Admission::OutOfStep => {
                let vote = process.participant.freeze(u64::MAX);
                let floor = process.participant.ledger().floor();
                process.writing = vote.map(|vote| Fact::Frozen { epoch, floor, vote });
                let is_failed = self.bug == Some(Bug::OutOfStepMeansFailed)
                    && process.participant.member_state() != MemberState::Fenced;
                state.calls.failed.extend(is_failed.then_some(nth));
            }
        }
    }

    fn follow_outputs(&self, state: &mut State) {
        for process in &mut state.processes {
            while let Some(output) = process.participant.poll() {
                match output {
                    Output::Send(to, epoch, commit_message) if epoch < self.epochs => {
                        state.network.push((process.member, to, epoch, commit_message));
                    }
                    Output::Joined if !self.unruly => {
                        process.participant.resync();
                        process.joined =
                            Some((process.participant.ledger().epoch(), 1..self.calls + 1))
                    }
                    Output::Joined if self.bug == Some(Bug::JoinForgetsTheCounts) => {
                        process.participant.resync();
                    }
                    Output::Committed(count) => {
                        while let Some((epoch, open)) = &mut process.joined
                            && open.start < count
                        {
                            state.calls.ok.extend(process.caller.nth_of(open.start, open));
                            state.ok.insert((*epoch, open.start));
                            state.ok_without_result |=
                                !process.held.contains(&(*epoch, open.start));
                            open.start += 1;
                        }
                    }
                    Output::Dropped(member_state) => {
                        let failed = member_state == MemberState::Failed
                            || self.bug == Some(Bug::GivingUpMeansFailed);
                        if let Some((epoch, open)) = process.joined.take().filter(|_| failed) {
                            let nth_of = |number| process.caller.nth_of(number, &open);
                            state.calls.failed.extend(open.clone().filter_map(nth_of));
                            state.failed.extend(open.map(|number| (epoch, number)));
                        }
                        process.held.clear();
                    }
                    Output::Resumed => state.has_resumed = true,
                    Output::Send(..)
                    | Output::Joined
                    | Output::Disagrees(..)
                    | Output::Ended(_) => {}
                }
            }
        }
        state.network.sort_by_key(|&(from, to, epoch, commit_message)| match commit_message {
            CommitMessage::Vote(number, _) | CommitMessage::Commit(number) => {
                (from, to, epoch, 0, number)
            }
            CommitMessage::Join(calls) | CommitMessage::Start(calls) => (from, to, epoch, 2, calls),
            CommitMessage::VotePoll { floor } => (from, to, epoch, 1, floor),
            CommitMessage::Last { floor, count } => (from, to, epoch, 3 + floor, count),
        });
    }

    /// The names of the properties that do not hold.
    fn check(self) -> Vec<&'static str> {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
        let checker = self.checker().threads(threads).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        let properties = checker.model().properties().into_iter();
        let is_broken = |property: &Property<Self>| {
            checker.discovery(property.name).is_some()
                == (property.expectation == stateright::Expectation::Always)
        };
        properties.filter(is_broken).map(|property| property.name).collect()
    }
}

impl Model for Protocol {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let processes = (0..self.layout.size()).map(|member| self.process(member, 0)).collect();
        let mut state = State { processes, ..State::default() };
        self.follow_outputs(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, process) in state.processes.iter().enumerate() {
            actions.extend(self.steps(state, process).into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut state = state.clone();
        self.take(&mut state, index, step);
        self.follow_outputs(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREED, |_, state| state.ok.is_disjoint(&state.failed)),
            Property::<Self>::always(PAIRED, |_, state| state.calls.are_paired()),
            // A rank's second process begins its own count.
            Property::<Self>::always(NTH_AGREED, |model, state| {
                model.takeover || state.calls.ok.is_disjoint(&state.calls.failed)
            }),
            Property::<Self>::always("OK only with the result", |_, state| {
                !state.ok_without_result
            }),
            Property::<Self>::always("closing early fences nobody", |_, state| {
                let mut participants = state.processes.iter().map(|process| &process.participant);
                !participants.any(|each| {
                    each.ledger().is_decided() && each.is_in_epoch() && each.has_lower_vote()
                })
            }),
            Property::<Self>::always(HEARD, |_, state| {
                state.left_behind.is_subset(&state.closed_in_haste)
            }),
            Property::<Self>::sometimes("a vote poll saves a member", |model, state| {
                let lowest = |fact: &Fact| match *fact {
                    Fact::Frozen { vote, .. } => Some(vote.count),
                    _ => None,
                };
                let logged = state.log.iter().filter_map(lowest).min();
                let is_lower = |fact: &Fact| matches!(*fact, Fact::Closed { polled: heard @ Some(_), .. } if heard < logged);
                model.waves == 0
                    || state.closed_in_haste.is_empty() && state.log.iter().any(is_lower)
            }),
            Property::<Self>::sometimes("the last call commits", |model, state| {
                let last = if model.unruly { 1 } else { model.calls };
                state.ok.contains(&(model.epochs - 1, last))
            }),
            Property::<Self>::sometimes(
                "a call fails in an epoch that had gone on",
                |model, state| !model.resumes || state.has_resumed && !state.failed.is_empty(),
            ),
            Property::<Self>::sometimes("a call fails", |_, state| !state.failed.is_empty()),
        ]
    }
}

const AGREED: &str = "never both OK and failed";
const PAIRED: &str = "each caller's n-th call runs with the others' n-th";
const NTH_AGREED: &str = "no caller's n-th call is OK while another's has failed";
const HEARD: &str = "only a member that did not answer is left behind the record";
