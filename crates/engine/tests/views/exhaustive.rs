//! Every interleaving of a few processes, within a budget of each kind of event.
//!
//! A check of elections has every message, and no calls. A check of calls runs each election in one
//! step, which one process may miss, and of whose result each process then hears at any time or never. The random runs have both at once.

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::protocol::view::{Group, Process, WORLD};
use crate::protocol::{Body, Message};
use crate::world::{Action, Bug, STORE, Setup, World};

/// How many more times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub asks: u8,
    pub ticks: u8,
    pub starts: u8,
    pub kills: u8,
    /// Of exits that one process sees.
    pub exits: u8,
    pub new_starts: u8,
    /// Of calls by one process.
    pub votes: u8,
    pub give_ups: u8,
}

impl Budget {
    fn spend(&mut self, action: &Action) {
        *match action {
            Action::Ask(..) => &mut self.asks,
            Action::Tick(_) => &mut self.ticks,
            Action::Start(_) => &mut self.starts,
            Action::Kill(_) => &mut self.kills,
            Action::SeeExit(..) => &mut self.exits,
            Action::StartAnew => &mut self.new_starts,
            Action::Vote(..) => &mut self.votes,
            Action::GiveUp(..) => &mut self.give_ups,
            _ => return,
        } -= 1;
    }
}

#[derive(Clone)]
pub struct Check {
    pub setup: Setup,
    pub budget: Budget,
    /// The sets of ranks that may be asked for, each as bits.
    pub sides: Vec<u32>,
    /// The first communicator in which anything is asked for or called.
    pub first_group: Group,
    /// Whether every state must also be able to [finish](World::finish).
    pub finishes: bool,
    /// Whether a message may be delivered again.
    pub repeats: bool,
}

impl Check {
    pub fn new(setup: Setup, budget: Budget) -> Self {
        Self {
            sides: (1..1 << setup.ranks).collect(),
            setup,
            budget,
            first_group: WORLD,
            finishes: false,
            repeats: false,
        }
    }

    pub fn with_sides(self, sides: &[u32]) -> Self {
        Self { sides: sides.to_vec(), ..self }
    }

    pub fn repeating(self) -> Self {
        Self { repeats: true, ..self }
    }

    pub fn finishing(self) -> Self {
        Self { finishes: true, ..self }
    }

    /// Passes if nothing is ever violated, and the last view that the budget allows is reached.
    pub fn assert_holds(self) {
        let threads = std::thread::available_parallelism().map_or(1, |it| it.get().min(4));
        let checker = self.checker().threads(threads).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    pub fn assert_finds(mut self, bug: Bug, violation: &str) {
        self.setup.bug = Some(bug);
        let checker = self.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        let path = checker.discovery("safe").expect("the bug was not found");
        assert_eq!(path.last_state().0.violation, Some(violation));
    }

    fn has_calls(&self) -> bool {
        self.budget.votes > 0
    }

    fn asks(&self, world: &World, asker: Process, steps: &mut Vec<Step>) {
        for (group, side) in (self.first_group..world.groups().end)
            .flat_map(|it| self.sides.iter().map(move |side| (it, side)))
        {
            let Some(view) = world.running[&asker].node.view() else { return };
            let ranks = world.origin(group).iter().filter(|&it| side >> it & 1 == 1);
            let process_of = |&rank| match group == WORLD && rank != asker.rank {
                true => Some(world.latest[&rank]),
                false => view.holder(rank),
            };
            steps.push(Step::Do(Action::Ask(asker, group, ranks.filter_map(process_of).collect())));
        }
    }
}

/// News only carries a view, as the store may at any time, and a refusal only raises a later ballot.
fn is_left_out(message: &Message) -> bool {
    matches!(message.body, Body::News | Body::Share(_) | Body::Receipt(_) | Body::Refused(_))
}

/// One that would now change nothing never will.
fn is_spent(world: &World, message: &Message) -> bool {
    world.running.get(&message.to).is_none_or(|running| {
        let mut node = running.node.clone();
        node.handle_message(message.clone());
        node.poll_messages().iter().all(is_left_out) && node == running.node
    })
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Do(Action),
    /// Every message is delivered, as are those that it leads to, but for any to this process.
    Elect(Option<Process>),
}

impl Model for Check {
    type State = (World, Budget);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![(World::new(self.setup.clone()), self.budget)]
    }

    fn actions(&self, (world, left): &Self::State, steps: &mut Vec<Step>) {
        if self.has_calls() && !world.network.is_empty() {
            steps.extend(world.running.keys().copied().map(Some).chain([None]).map(Step::Elect));
        }
        let mut offer = |budget: u8, action| steps.extend((budget > 0).then_some(Step::Do(action)));
        offer(left.new_starts, Action::StartAnew);
        world.latest.keys().for_each(|&it| offer(left.starts, Action::Start(it)));
        let singly = u8::from(!self.has_calls());
        world.network.iter().for_each(|it| offer(singly, Action::Deliver(it.clone())));
        world.epochs.keys().for_each(|&it| offer(1, Action::Commit(it)));
        for (&process, running) in &world.running {
            offer(left.kills, Action::Kill(process));
            let own = running.node.view().map(|it| it.id);
            let later = world.views.keys().filter(|&&it| Some(it) > own && process.rank != STORE);
            later.for_each(|&it| offer(1, Action::Look(process, it)));
        }
        for process in world.ranks() {
            let silent = world
                .ranks()
                .filter(|&it| it != process && world.has(Bug::SilenceIsTakenForAnExit));
            for gone in world.ended.keys().copied().chain(silent) {
                offer(left.exits, Action::SeeExit(process, gone, true));
                offer(left.exits, Action::SeeExit(process, gone, false));
            }
            for group in self.first_group..world.groups().end {
                if world.running[&process].node.is_asking(group) {
                    offer(left.ticks, Action::Tick(process));
                }
                offer(self.budget.votes, Action::Agree(process, group));
                offer(left.votes, Action::Vote(process, group));
                if world.caller(process, group).is_in_call {
                    offer(1, Action::Settle(process, group));
                    offer(left.give_ups, Action::GiveUp(process, group));
                }
            }
        }
        world.ranks().filter(|_| left.asks > 0).for_each(|it| self.asks(world, it, steps));
    }

    fn next_state(&self, state: &Self::State, step: Step) -> Option<Self::State> {
        let (mut world, mut left) = state.clone();
        match step {
            Step::Elect(deaf) => world.drain(|it| is_left_out(it) || Some(it.to) == deaf),
            Step::Do(action) => {
                left.spend(&action);
                match &action {
                    // Each copy of an ask would begin a ballot, as a tick does, and those have a budget.
                    Action::Deliver(it) if !self.repeats || matches!(it.body, Body::Ask(_)) => {
                        world.network.remove(it);
                    }
                    Action::Tick(_) if self.has_calls() => world.network.clear(),
                    _ => {}
                }
                world.apply(action)?;
            }
        }
        let mut network = std::mem::take(&mut world.network);
        network.retain(|it| !is_left_out(it) && !is_spent(&world, it));
        world.network = network;
        (world != state.0).then_some((world, left))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, state: &Self::State| state.0.violation.is_none()),
            Property::always("finishes", |check: &Self, state: &Self::State| {
                !check.finishes || state.0.clone().finish().is_ok()
            }),
            Property::sometimes(
                "all that is asked is chosen",
                |check: &Self, (world, _): &Self::State| {
                    world.views.len() > usize::from(check.budget.asks)
                },
            ),
        ]
    }
}
