//! A job's processes, its store and its network, and everything that can happen to them.
//!
//! A message stays in the network until it is taken out, and may be delivered at any time, or
//! again. So loss, delay, a partition and a pause are all steps that are not taken. The store is a
//! directory that may show any view ever chosen, or none, and a process that may be an arbiter.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use graywire_wire::Rank;

use crate::callers::{Caller, Epoch, EpochId};
use crate::protocol::view::{Change, Group, Process, View, ViewId, WORLD};
use crate::protocol::{Body, Message, Node};

/// The rank of the store's processes.
pub const STORE: Rank = Rank::MAX;

/// Departures from the protocol, or from what it asks of drivers and callers, that must be caught.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bug {
    ReplacementVotesAsItsPredecessor,
    RestartedArbiterKeepsItsName,
    PromiseHidesItsVote,
    ExitHidesItsVote,
    SilenceIsTakenForAnExit,
    AskerGoesOnCalling,
    NewViewFailsOpenCalls,
    UnknownOutcomeIsNotTold,
    ReturningRankKeepsItsState,
    StepsAreNotCompared,
    NewStartIsNotTold,
    /// A new start needs only its new processes' own predecessors to have ended.
    WordCoversOnlyPredecessors,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Setup {
    pub ranks: u32,
    pub per_server: u32,
    /// Whether the store is a single process, and so can be an arbiter.
    pub has_arbiter: bool,
    /// The ranks of each communicator, the whole job's first.
    pub origins: Vec<Vec<Rank>>,
    pub bug: Option<Bug>,
}

impl Setup {
    pub fn new(servers: u32, per_server: u32) -> Self {
        let ranks = servers * per_server;
        Self {
            ranks,
            per_server,
            has_arbiter: false,
            origins: vec![(0..ranks).collect()],
            bug: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Running {
    pub node: Node,
    pub callers: Vec<Caller>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// For these members of a communicator.
    Ask(Process, Group, Vec<Process>),
    Tick(Process),
    Deliver(Message),
    /// The store shows a process this view.
    Look(Process, ViewId),
    /// A process starts empty, whether or not the rank's last one still runs.
    Start(Rank),
    Kill(Process),
    /// The first sees the second's exit, with its last vote or without.
    SeeExit(Process, Process, bool),
    /// The job starts anew with the latest process of every rank, on the word that no other runs.
    StartAnew,
    Agree(Process, Group),
    Vote(Process, Group),
    Commit(EpochId),
    Settle(Process, Group),
    GiveUp(Process, Group),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub setup: Arc<Setup>,
    pub running: BTreeMap<Process, Running>,
    /// The last that was started for each rank, and for the store.
    pub latest: BTreeMap<Rank, Process>,
    /// Each with its last vote.
    pub ended: BTreeMap<Process, ViewId>,
    pub network: BTreeSet<Message>,
    /// Every view that any process has taken.
    pub views: BTreeMap<ViewId, Arc<View>>,
    pub epochs: BTreeMap<EpochId, Epoch>,
    /// The step after the last that each history has committed, by the epoch in which it began.
    pub histories: BTreeMap<EpochId, u32>,
    pub violation: Option<&'static str>,
}

impl World {
    /// A job that has started, and whose callers have agreed on step 0.
    pub fn new(setup: Setup) -> Self {
        let (running, latest, ended, network, views, epochs, histories, violation) =
            Default::default();
        let setup = Arc::new(setup);
        let mut world =
            Self { setup, running, latest, ended, network, views, epochs, histories, violation };
        let store = world.setup.has_arbiter.then_some(STORE);
        (0..world.setup.ranks).chain(store).for_each(|it| _ = world.start(it));
        world.start_anew();
        for group in world.groups() {
            world.agree(world.latest[&world.origin(group)[0]], group);
        }
        world
    }

    pub fn has(&self, bug: Bug) -> bool {
        self.setup.bug == Some(bug)
    }

    pub fn violate(&mut self, what: &'static str) {
        self.violation.get_or_insert(what);
    }

    pub fn groups(&self) -> std::ops::Range<Group> {
        WORLD..self.setup.origins.len() as Group
    }

    pub fn origin(&self, group: Group) -> &[Rank] {
        &self.setup.origins[group as usize]
    }

    /// The running processes, but for the store's.
    pub fn ranks(&self) -> impl Iterator<Item = Process> {
        self.running.keys().copied().filter(|it| it.rank != STORE)
    }

    /// `None` if it cannot happen now.
    pub fn apply(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Ask(process, group, members) => {
                let (origin, arbiter) =
                    (self.origin(group).to_vec(), self.latest.get(&STORE).copied());
                self.run(process, |it| it.ask(Change { group, origin, members, arbiter }))?
                    .then_some(())?
            }
            Action::Tick(process) => self.run(process, Node::handle_tick)?,
            Action::Deliver(mut message) => {
                if let Body::Promise(_, vote) = &mut message.body {
                    vote.take_if(|_| self.has(Bug::PromiseHidesItsVote));
                }
                self.run(message.to, |it| it.handle_message(message))?
            }
            Action::Look(process, id) => {
                let view = self.views.get(&id)?.clone();
                self.run(process, |it| it.handle_view(&view))?
            }
            Action::Start(rank) => self.start(rank)?,
            Action::Kill(process) => {
                let last_vote = self.running.remove(&process)?.node.last_vote();
                self.ended.insert(process, last_vote);
            }
            Action::SeeExit(observer, process, shows_vote) => {
                let last_vote = match self.running.get(&process) {
                    Some(it) => {
                        self.has(Bug::SilenceIsTakenForAnExit).then(|| it.node.last_vote())?
                    }
                    None if self.has(Bug::ExitHidesItsVote) => ViewId::default(),
                    None => self.ended[&process],
                };
                self.run(observer, |it| it.handle_exit(process, shows_vote.then_some(last_vote)))?
            }
            Action::StartAnew => self.start_anew()?,
            Action::Agree(process, group) => self.agree(process, group)?,
            Action::Vote(process, group) => self.vote(process, group)?,
            Action::Commit(epoch) => self.commit(epoch)?,
            Action::Settle(process, group) => self.settle(process, group)?,
            Action::GiveUp(process, group) => self.give_up(process, group)?,
        }
        if self.has_two_jobs() {
            self.violate("two jobs are live");
        }
        Some(())
    }

    /// Delivers all messages in turn, and those that they lead to, but for those that are `lost`.
    pub fn drain(&mut self, mut is_lost: impl FnMut(&Message) -> bool) {
        while !self.network.is_empty() {
            for message in std::mem::take(&mut self.network).into_iter().filter(|it| !is_lost(it)) {
                self.apply(Action::Deliver(message));
            }
        }
    }

    fn run<T>(&mut self, process: Process, act: impl FnOnce(&mut Node) -> T) -> Option<T> {
        let node = &mut self.running.get_mut(&process)?.node;
        let result = act(node);
        self.network.extend(node.poll_messages());
        if let Some(view) = node.view()
            && self.views.entry(view.id).or_insert_with(|| view.clone()) != view
        {
            self.violate("two views have one number");
        }
        Some(result)
    }

    fn start(&mut self, rank: Rank) -> Option<()> {
        let id = (self.running.len() + self.ended.len()) as u32;
        let mut process = Process { id, rank, server: rank / self.setup.per_server };
        let reuses_name = match rank {
            STORE => self.has(Bug::RestartedArbiterKeepsItsName),
            _ => self.has(Bug::ReplacementVotesAsItsPredecessor),
        };
        if let Some(&last) = self.latest.get(&rank).filter(|_| reuses_name) {
            self.ended.remove(&last);
            process = last;
        }
        let callers = vec![Caller::default(); self.setup.origins.len()];
        self.running.insert(process, Running { node: Node::new(process), callers });
        self.latest.insert(rank, process);
        Some(())
    }

    /// A start needs every rank at once, so it is one step here. Survivors keep their state.
    fn start_anew(&mut self) -> Option<()> {
        let chosen = |rank| match self.has(Bug::WordCoversOnlyPredecessors) {
            true => self.ranks().find(|it| it.rank == rank),
            false => Some(self.latest[&rank]).filter(|it| self.running.contains_key(it)),
        };
        let members = Option::<Vec<_>>::from_iter((0..self.setup.ranks).map(chosen))?;
        let is_new = |it: &Process| self.running[it].node.view().is_none();
        let has_word = match self.has(Bug::WordCoversOnlyPredecessors) {
            true => members.iter().any(is_new),
            false => self.ranks().count() == members.len(),
        };
        has_word.then_some(())?;
        let start = self.views.last_key_value().map_or(0, |it| it.0.start) + 1;
        let view = Arc::new(View::first(start, &members, self.latest.get(&STORE).copied()));
        for member in members {
            self.run(member, |it| it.handle_view(&view));
            if !self.has(Bug::NewStartIsNotTold) {
                self.running.get_mut(&member)?.callers.iter_mut().for_each(Caller::warn);
            }
        }
        Some(())
    }
}
