//! A model check of the shipped outcome protocol.
//!
//! Every interleaving of these is explored: members finish overlapping collectives in any order, whether or
//! not others have made them, commit messages are delayed, reordered or never delivered, each process reads the
//! log at its own pace, writes reach the log late or never, the log loses any suffix and may be given it back,
//! evidence reaches any process in any order or never, any process freezes, refuses, closes or gives up at any
//! moment, a witness turns to an arbiter that may be restarted, members rejoin and retry, and a rank is taken over while its old process runs on. A crash or a pause
//! is a process that takes no further step, which the interleavings already include.
//!
//! Callers are of two kinds. Some resync and make all their calls on joining. The others call, rejoin and
//! abandon at any moment, whatever they have been told, and are judged by how many calls each has made. They may
//! also resync, and withdraw from a join as if it had timed out.

mod callers;
mod checks;
mod majority;
mod pruning;

use std::collections::BTreeSet;

use graywire_engine::outcome::{
    Admission, CallDigest, CommitMessage, Evidence, Fact, Instance, MemberState, Output,
    Participant, Ruling, Tree,
};
use graywire_engine::views::Standing;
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
    /// Whether those callers also resync and withdraw.
    rejoins: bool,
    /// Epochs in which members join and make calls.
    epochs: u32,
    /// How many times in all a process may freeze its vote, or tell what it knows.
    freezes: u8,
    /// Whether the log may lose a suffix, once.
    forgets: bool,
    /// Whether one rank may be taken over.
    takeover: bool,
    /// Whether a process may ask for the outcome of its oldest call only, so that the epoch may go on, and
    /// whether evidence is exchanged to settle a call that is in doubt.
    asks: bool,
    /// Whether the store is offered for an arbiter, and how many times in all a process may change its mind on that.
    arbiter: Option<u8>,
    /// Whether all members decide by a majority, and if so the last round that is explored. They then begin with
    /// all but the root having voted, and tell all that they learn.
    rounds: Option<u8>,
    bug: Option<Bug>,
}

/// Departures from the protocol that the check must catch.
#[derive(Clone, Copy, PartialEq)]
enum Bug {
    FreezesLessThanItVoted,
    GivingUpMeansFailed,
    NewcomerIsNotAnnounced,
    JoinForgetsTheCounts,
    OneResyncsAlone,
    CloseCommitsWhatWasVoted,
    OneRefusalIsEnough,
    AnyInstanceMayRule,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Process {
    member: Member,
    participant: Participant,
    read: usize,
    /// A write that the store has not taken yet.
    writing: Option<Fact>,
    /// Whether it has written or read evidence of the present epoch, as it does before any close.
    has_evidence: bool,
    /// The roster as of its last step, and so that of any call which ends in this one.
    roster: u64,
    /// Whether it has frozen its vote of its own accord, as it does before giving up.
    has_frozen: bool,
    /// The epoch that it has joined, and the numbers of its calls that are still open.
    joined: Option<(u32, std::ops::Range<u64>)>,
    held: BTreeSet<(u32, u64)>,
    caller: Caller,
    /// Whether its caller is waiting for a resync, and whether one has happened after it gave up, which fences it.
    resyncs: bool,
    is_lost: bool,
    /// The instance of the store that it offers.
    offered: Option<Instance>,
    /// The first epoch whose join it voted for, and those whose joins it has been told of.
    first_vote: Option<u32>,
    joins: BTreeSet<u32>,
    /// Whether it has left the last epoch, and its caller makes no more calls.
    is_done: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    processes: Vec<Process>,
    log: Vec<Fact>,
    /// The evidence that has been written of each epoch. It may go round the log, so it is given no place there.
    told: BTreeSet<(u32, Evidence)>,
    /// Sender, receiver, epoch and commit message, in one fixed order so that equal states look equal.
    network: Vec<(Member, Member, u32, CommitMessage)>,
    freezes: u8,
    offers: u8,
    /// What the log has lost and not been given back, once it has lost anything.
    forgotten: Option<Vec<Fact>>,
    /// Each epoch and number, with the members that have had its result.
    holders: BTreeSet<(u32, u64, Member)>,
    ok: BTreeSet<(u32, u64)>,
    failed: BTreeSet<(u32, u64)>,
    ok_without_result: bool,
    ok_without_a_member: bool,
    has_skipped_a_join: bool,
    calls: Calls,
}

impl Process {
    /// Whether this evidence is of its present epoch, and could make any difference to it.
    fn lacks(&self, &(about, evidence): &(u32, Evidence)) -> bool {
        let known = self.participant.evidence();
        about == self.participant.ledger().epoch()
            && (!self.has_evidence || known.merge(evidence) != known)
    }
}

impl State {
    /// The store forgets only when it is restarted.
    fn instance(&self) -> Instance {
        Instance::MIN.saturating_add(self.forgotten.is_some().into())
    }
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
    Refuse,
    Move,
    /// Offers the store's present instance, or none if it has been offering that.
    Offer,
    /// Writes what it knows.
    Tell,
    /// Reads this one of the pieces of evidence that have been told.
    Hear(usize),
    GiveUp,
    Close,
    Rejoin,
    Resync,
    Withdraw,
    BeTakenOver,
    /// The log is cut to this length.
    Forget(usize),
    Refill,
}

impl Protocol {
    fn process(&self, member: Member, incarnation: u32) -> Process {
        let tree = Tree::new(&self.layout, member);
        let mut participant =
            Participant::new(member, incarnation, self.layout.size(), tree.into());
        self.join(&mut participant);
        let offered = self.arbiter.map(|_| Instance::MIN);
        participant.offer_arbiter(offered);
        let announcement = Fact::Replaced { member, incarnation, started: Default::default() };
        let writing = (incarnation > 0).then_some(announcement);
        let (held, caller) = (BTreeSet::new(), Caller::new(member, incarnation));
        Process {
            member,
            participant,
            read: 0,
            writing,
            has_evidence: false,
            roster: 0,
            has_frozen: false,
            joined: None,
            held,
            caller,
            resyncs: false,
            is_lost: false,
            offered,
            first_vote: None,
            joins: BTreeSet::new(),
            is_done: false,
        }
    }

    fn join(&self, participant: &mut Participant) {
        if self.unruly && self.bug != Some(Bug::JoinForgetsTheCounts) {
            participant.join(Standing::default());
        } else {
            // If the epoch has to end first, that is for another step to do.
            let _ = participant.resync(Some(0), Standing::default());
        }
    }

    fn steps(&self, state: &State, process: &Process) -> Vec<Step> {
        let (participant, ledger) = (&process.participant, process.participant.ledger());
        let may_write =
            process.writing.is_none() && participant.is_in_epoch() && ledger.epoch() < self.epochs;
        let mut steps = Vec::new();
        if let Some((epoch, open)) = process.joined.as_ref().filter(|_| !participant.has_quit()) {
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
        let closes_this_epoch =
            |fact: &Fact| matches!(*fact, Fact::Closed(epoch, _) if epoch == ledger.epoch());
        let may_act = may_write && state.freezes < self.freezes;
        // A restart uses up a freeze, so a resync that follows it has one more.
        let has_restarted = state.processes.len() > self.layout.size() as usize;
        let may_resync = may_write && state.freezes < self.freezes + u8::from(has_restarted);
        let may_freeze = may_act && !(participant.has_quit() && process.has_evidence);
        let known = participant.evidence();
        let told = state.told.iter().enumerate();
        steps.extend(told.filter(|(_, it)| process.lacks(it)).map(|(at, _)| Step::Hear(at)));
        let is_first = std::ptr::eq(process, &state.processes[0]);
        if is_first && self.forgets && state.forgotten.is_none() {
            steps.extend((0..state.log.len()).map(Step::Forget));
        }
        let oldest = process.joined.as_ref().map_or(0, |(_, open)| open.start);
        let has_dropped =
            matches!(participant.member_state(), MemberState::Failed | MemberState::Fenced);
        let may_call =
            self.unruly && participant.member_state() != MemberState::New && !process.is_lost;
        let is_joining = participant.has_voted_to_join() && participant.present_start().is_none();
        let is_witness = participant.tree().witnesses.contains(&process.member);
        let optional = [
            (Step::Call, may_call && process.writing.is_none() && process.caller.made < self.calls),
            (Step::Read, process.read < state.log.len()),
            (Step::Write, process.writing.is_some()),
            (Step::Freeze(u64::MAX), may_freeze),
            (Step::Freeze(oldest + 1), may_freeze && self.asks && known.due <= oldest),
            (Step::Refuse, may_write && self.asks && participant.may_refuse()),
            (Step::Move, may_write && participant.motion().is_some()),
            (Step::Offer, is_witness && !process.is_done && self.arbiter > Some(state.offers)),
            (Step::Tell, may_act && self.asks && self.rounds.is_none() && !known.is_settled()),
            (
                Step::GiveUp,
                participant.has_quit()
                    && process.has_frozen
                    && (process.joined.is_some() || may_call),
            ),
            (
                Step::Close,
                may_write
                    && process.has_evidence
                    && known.is_troubled()
                    && known.limit > 0
                    && !state.log.iter().any(closes_this_epoch),
            ),
            (Step::Refill, is_first && state.forgotten.as_ref().is_some_and(|it| !it.is_empty())),
            (Step::Rejoin, has_dropped && !process.resyncs && ledger.epoch() < self.epochs),
            (Step::Resync, self.rejoins && may_resync && may_call && !process.resyncs),
            (Step::Withdraw, self.rejoins && may_act && is_joining && !participant.has_quit()),
            (
                Step::BeTakenOver,
                self.takeover && state.processes.len() == self.layout.size() as usize,
            ),
        ];
        steps.extend(optional.into_iter().filter_map(|(step, possible)| possible.then_some(step)));
        steps
    }

    fn take(&self, state: &mut State, index: usize, step: Step) {
        let instance = state.instance();
        let process = &mut state.processes[index];
        let (member, epoch) = (process.member, process.participant.ledger().epoch());
        match step {
            Step::Call => self.call(state, index),
            Step::Hold(number) => {
                process.held.insert((epoch, number));
                state.holders.insert((epoch, number, member));
                process.participant.hold(number, CallDigest::default());
            }
            Step::Receive(at) => {
                let (from, _, epoch, mut commit_message) = state.network.remove(at);
                if let CommitMessage::Start(start) = &mut commit_message
                    && self.bug == Some(Bug::OneResyncsAlone)
                    && process.resyncs
                {
                    start.resynced_in = Some(start.epoch);
                }
                process.participant.handle_commit_message(from, epoch, commit_message);
            }
            Step::Read => {
                let mut fact = state.log[process.read];
                // Only evidence that a join will never commit is in the log.
                if let Fact::Known(about, it) = fact {
                    fact = Fact::Closed(about, it);
                }
                if let Fact::Moved(_, motion) = &mut fact {
                    motion
                        .arbiter
                        .take_if(|it| *it != instance && self.bug != Some(Bug::AnyInstanceMayRule));
                }
                process.participant.handle_fact(fact);
                process.read += 1;
            }
            Step::Hear(at) => {
                let &(about, evidence) = state.told.iter().nth(at).unwrap();
                process.has_evidence = true;
                process.participant.handle_fact(Fact::Known(about, evidence));
            }
            Step::Write => state.log.extend(process.writing.take()),
            Step::Freeze(due) => {
                state.freezes += 1;
                let shortfall = u64::from(self.bug == Some(Bug::FreezesLessThanItVoted));
                process.participant.freeze(due);
                process.has_frozen = true;
                let mut known = process.participant.evidence();
                known.limit = known.limit.saturating_sub(shortfall);
                process.writing = Some(Fact::Known(epoch, known));
            }
            Step::Refuse => {
                process.participant.refuse();
                let mut known = process.participant.evidence();
                if self.bug == Some(Bug::OneRefusalIsEnough) {
                    known.refused = [known.first_open(); 2];
                }
                process.writing = Some(Fact::Known(epoch, known));
            }
            Step::Move => {
                process.writing =
                    process.participant.make_motion().map(|it| Fact::Moved(epoch, it));
            }
            Step::Offer => {
                state.offers += 1;
                process.offered = Some(instance).filter(|&it| process.offered != Some(it));
                process.participant.offer_arbiter(process.offered);
            }
            Step::Tell => {
                state.freezes += 1;
                process.writing = Some(Fact::Known(epoch, process.participant.evidence()));
            }
            Step::GiveUp => process.participant.fence(),
            // A close that is written late is the same as one that is decided late.
            Step::Close => {
                let mut known = process.participant.evidence();
                if self.bug == Some(Bug::CloseCommitsWhatWasVoted) {
                    known.committed = known.limit;
                }
                state.log.push(Fact::Closed(epoch, known));
            }
            Step::Forget(length) => {
                state.forgotten = Some(state.log.split_off(length));
                state.processes.iter_mut().for_each(|it| it.read = it.read.min(length));
            }
            Step::Refill => state.log.append(state.forgotten.as_mut().unwrap()),
            Step::Rejoin => self.join(&mut process.participant),
            Step::Resync | Step::Withdraw => {
                process.resyncs = step == Step::Resync;
                let participant = &mut process.participant;
                if if process.resyncs {
                    participant.resync(Some(0), Standing::default())
                } else {
                    participant.withdraw()
                } {
                    self.take(state, index, Step::Freeze(u64::MAX));
                }
            }
            Step::BeTakenOver => {
                let incarnation = u32::from(self.bug != Some(Bug::NewcomerIsNotAnnounced));
                state.processes.push(self.process(member, incarnation));
            }
        }
    }

    fn replaceable(&self, process: &Process) -> Option<Member> {
        (self.takeover && process.caller.is_first()).then_some(process.member)
    }

    fn call(&self, state: &mut State, index: usize) {
        let process = &mut state.processes[index];
        let epoch = process.participant.ledger().epoch();
        let (nth, by) = (process.caller.count(), self.replaceable(process));
        let admission = process.participant.call();
        let is_joined = process.participant.member_state() == MemberState::Joined;
        if is_joined && admission != Admission::Unagreed {
            let (_, open) = process.joined.get_or_insert((epoch, 1..1));
            state.calls.admit(process.caller, (epoch, open.end));
            open.end += 1;
        }
        match admission {
            Admission::Refused if process.participant.member_state() == MemberState::Failed => {
                state.calls.failed.insert((nth, by));
            }
            Admission::Admitted | Admission::Refused | Admission::Unagreed => {}
            Admission::OutOfStep => {
                let known = process.participant.freeze(u64::MAX);
                process.has_frozen = true;
                process.writing = known.map(|it| Fact::Known(epoch, it));
            }
        }
    }

    fn follow_outputs(&self, state: &mut State) {
        // What only a process that has been taken over knows may be lost.
        let members = Vec::from_iter(state.processes.iter().map(|it| it.member));
        let survivors = state
            .processes
            .iter()
            .filter(|it| members.iter().filter(|&&member| member == it.member).count() == 1);
        let known = BTreeSet::from_iter(survivors.flat_map(|it| it.joins.clone()));
        for process in &mut state.processes {
            let epoch = process.participant.ledger().epoch();
            let has_voted = self.rejoins && process.participant.has_voted_to_join();
            process.first_vote = process.first_vote.or(has_voted.then_some(epoch));
            process.has_evidence |= matches!(process.writing, Some(Fact::Known(epoch, _)) if epoch == process.participant.ledger().epoch());
            let is_loose = |it: &mut Fact| matches!(it, Fact::Known(_, it) if it.limit > 0);
            if let Some(Fact::Known(about, evidence)) = process.writing.take_if(is_loose) {
                state.told.insert((about, evidence));
            }
            let known_now = process.participant.evidence();
            // A decider tells of its every answer in a round.
            if self.rounds.is_some() && known_now.due > 0 || known_now.round.promised != 0 {
                state.told.insert((epoch, known_now));
            }
            let has_restarted = process.roster != 0;
            process.roster = process.participant.ledger().roster();
            while let Some(output) = process.participant.poll() {
                match output {
                    Output::Send(to, epoch, commit_message) if epoch < self.epochs => {
                        state.network.push((process.member, to, epoch, commit_message));
                    }
                    Output::Joined { start, .. } if !self.unruly => {
                        let is_joined = process.participant.member_state() == MemberState::Joined;
                        process.joined = is_joined.then_some((start.epoch, 1..self.calls + 1));
                    }
                    Output::Joined { start, is_first } if self.rejoins => {
                        let mut earlier = known.range(process.first_vote.unwrap_or(0)..start.epoch);
                        state.has_skipped_a_join |= earlier.any(|it| !process.joins.contains(it));
                        process.joins.insert(start.epoch);
                        if start.is_resync() && std::mem::take(&mut process.resyncs) {
                            process.caller.resync(start.epoch);
                        } else if start.is_resync() {
                            process.is_lost = !is_first;
                        } else if process.resyncs {
                            let _ = process.participant.resync(Some(0), Standing::default());
                        }
                    }
                    Output::Committed(count) => {
                        while let Some((epoch, open)) = &mut process.joined
                            && open.start < count
                        {
                            let nth = process.caller.nth_of(open.start, open);
                            state.calls.ok.extend(nth.map(|it| (it, has_restarted)));
                            state.ok.insert((*epoch, open.start));
                            state.ok_without_result |=
                                !process.held.contains(&(*epoch, open.start));
                            state.ok_without_a_member |= (0..self.layout.size())
                                .any(|it| !state.holders.contains(&(*epoch, open.start, it)));
                            open.start += 1;
                        }
                    }
                    Output::Dropped(member_state) => {
                        let failed = member_state == MemberState::Failed
                            || self.bug == Some(Bug::GivingUpMeansFailed);
                        if let Some((epoch, open)) = process.joined.take().filter(|_| failed) {
                            let nth_of = |number| process.caller.nth_of(number, &open);
                            let by = self.replaceable(process);
                            state
                                .calls
                                .failed
                                .extend(open.clone().filter_map(nth_of).map(|it| (it, by)));
                            state.failed.extend(open.map(|number| (epoch, number)));
                        }
                        process.held.clear();
                    }
                    Output::Ended(_) => {
                        (process.has_evidence, process.has_frozen) = (false, false);
                        if process.resyncs {
                            let _ = process.participant.resync(Some(0), Standing::default());
                        }
                    }
                    // It freezes at once, as the engine does. Another step writes that, however late.
                    Output::Void => _ = process.participant.freeze(u64::MAX),
                    Output::Send(..) | Output::Joined { .. } | Output::Disagrees(..) => {}
                }
            }
        }
        state.network.sort();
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
        // The join has no part in settling a call.
        while let Some(&(_, to, ..)) = state.network.first().filter(|_| self.asks) {
            self.take(&mut state, to as usize, Step::Receive(0));
            self.follow_outputs(&mut state);
        }
        if self.rounds.is_some() {
            self.vote_all_but_the_root(&mut state);
        }
        vec![state]
    }

    fn within_boundary(&self, state: &State) -> bool {
        let mut rounds = state.processes.iter().map(|it| it.participant.evidence().round.index);
        rounds.all(|it| it <= self.rounds.unwrap_or(2))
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
        self.prune(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AGREED, |_, state| state.ok.is_disjoint(&state.failed)),
            Property::<Self>::always(CONSISTENT, |model, state| {
                model.rounds.is_none() || state.is_consistent()
            }),
            Property::<Self>::sometimes("a round is opposed twice", |model, state| {
                let is_third = |it: &Process| it.participant.evidence().round.index == 3;
                model.rounds.is_none() || state.processes.iter().any(is_third)
            }),
            Property::<Self>::always(PAIRED, |_, state| state.calls.are_paired()),
            Property::<Self>::always(NTH_AGREED, |model, state| {
                let second = state.processes.get(model.layout.size() as usize);
                state.calls.are_agreed(second.map(|it| it.member))
            }),
            Property::<Self>::always(
                "no member is told of a join before an earlier one",
                |_, state| !state.has_skipped_a_join,
            ),
            Property::<Self>::sometimes("a call is OK after a resync", |model, state| {
                !model.rejoins || state.calls.ok.iter().any(|&((era, _), _)| era > 0)
            }),
            Property::<Self>::always("OK only with the result", |_, state| {
                !state.ok_without_result
            }),
            Property::<Self>::always(MADE_BY_ALL, |_, state| !state.ok_without_a_member),
            Property::<Self>::sometimes(
                "the witnesses settle a call between them",
                |model, state| {
                    // Nobody has frozen below a call that has been proposed.
                    let known = |at: usize| state.processes[at].participant.evidence();
                    !model.asks
                        || model.layout.size() < 3
                        || (0..3).any(|at| known(at).refused == [1, 1])
                        || known(0).proposed > 1 && known(1).limit == 1
                },
            ),
            Property::<Self>::sometimes("the arbiter is asked both ways", |model, state| {
                let moves = |it: &Process| match it.writing {
                    Some(Fact::Moved(_, motion)) => Some(matches!(motion.ruling, Ruling::Fail(_))),
                    _ => None,
                };
                let rulings = BTreeSet::from_iter(state.processes.iter().filter_map(moves));
                model.arbiter.is_none() || rulings.len() == 2
            }),
            Property::<Self>::sometimes("the last call commits", |model, state| {
                let last = if model.unruly { 1 } else { model.calls };
                state.ok.contains(&(model.epochs - 1, last))
            }),
            Property::<Self>::sometimes("an epoch goes on after a timeout", |model, state| {
                let goes_on = |it: Evidence| it.due > 0 && it.committed > it.due;
                !model.asks
                    || model.calls < 2
                    || state.processes.iter().any(|it| goes_on(it.participant.evidence()))
            }),
            Property::<Self>::sometimes("a call fails", |_, state| !state.failed.is_empty()),
        ]
    }
}

const AGREED: &str = "never both OK and failed";
const CONSISTENT: &str = "nobody knows a call to have committed that another knows never will";
const PAIRED: &str = "each caller's n-th call runs with the others' n-th";
const NTH_AGREED: &str = "no caller's n-th call is OK while another's has failed";
const MADE_BY_ALL: &str = "OK only if every member has made the call, and has its result";
