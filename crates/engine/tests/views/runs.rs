//! Seeded random runs of larger jobs, with every kind of event at once. A seed also draws the job
//! and the rates of its faults.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fastrand::Rng;

use crate::progress::Ending;
use crate::protocol::view::{Process, WORLD};
use crate::world::{Action, Bug, Setup, World};

const STEPS: usize = 600;

struct Run {
    world: World,
    rng: Rng,
    /// One message in so many is lost, and one is kept to come again.
    mishaps: u32,
    /// The servers on one side of a cut, as bits, and whether messages still cross it one way.
    cut: (u64, bool),
    paused: BTreeSet<Process>,
}

/// What the runs came to, which shows that they were not idle.
#[derive(Debug, Default)]
pub struct Tally {
    pub views: usize,
    pub commits: u32,
    pub endings: BTreeMap<Ending, u32>,
}

pub fn run_all(seeds: Range<u64>, bug: Option<Bug>) -> Result<Tally, (u64, &'static str)> {
    let mut tally = Tally::default();
    for seed in seeds {
        let mut run = Run::new(seed, bug);
        let rates = [4, 4, 4, 3, 3, 3, 3, 1].map(|most| run.rng.u32(..=most));
        (0..STEPS).for_each(|_| _ = run.step(rates));
        tally.views += run.world.views.len();
        tally.commits += run.world.epochs.values().map(|it| it.committed).sum::<u32>();
        let ending = run.world.violation.map_or_else(|| run.world.finish(), Err);
        *tally.endings.entry(ending.map_err(|it| (seed, it))?).or_default() += 1;
    }
    Ok(tally)
}

impl Run {
    fn new(seed: u64, bug: Option<Bug>) -> Self {
        let mut rng = Rng::with_seed(seed);
        let servers = [1, 2, 2, 2, 3, 3, 4, 5, 7, 12][rng.usize(..10)];
        let per_server = [1, 1, 2, 5][rng.usize(..if servers > 3 { 3 } else { 4 })];
        let mut setup =
            Setup { has_arbiter: rng.u32(..3) > 0, bug, ..Setup::new(servers, per_server) };
        for _ in 0..rng.u32(..3) {
            let ranks = Vec::from_iter((0..setup.ranks).filter(|_| rng.bool()));
            setup.origins.extend(Some(ranks).filter(|it| !it.is_empty()));
        }
        let mishaps = [4, 16, 1000][rng.usize(..3)];
        Self { world: World::new(setup), rng, mishaps, cut: (0, false), paused: BTreeSet::new() }
    }

    fn step(
        &mut self,
        [asks, more_asks, calls, kills, starts, cuts, pauses, anew]: [u32; 8],
    ) -> Option<()> {
        let awake = self.world.running.keys().filter(|it| !self.paused.contains(it));
        let process = self.rng.choice(Vec::from_iter(awake.copied()));
        let group = if self.rng.bool() { WORLD } else { self.rng.u64(self.world.groups()) };
        let weights =
            [50, 1 + asks + more_asks, 6, 3, 6 * calls, kills, 2 * starts, 4, cuts, pauses, anew];
        let mut draw = self.rng.u32(..weights.iter().sum::<u32>());
        let kind =
            weights.iter().position(|&it| draw.checked_sub(it).map(|it| draw = it).is_none())?;
        let action = match kind {
            0 => {
                return (0..self.rng.u32(1..=self.world.setup.ranks.min(9)))
                    .try_for_each(|_| self.deliver());
            }
            1 => Action::Ask(process?, group, self.draw_members(process?, group)?),
            2 => Action::Tick(process?),
            3 => Action::Look(process?, *self.rng.choice(self.world.views.keys().rev().take(4))?),
            4 => return self.call(process?, group),
            5 if self.rng.bool() => Action::Kill(process?),
            5 => Action::Start(process?.rank),
            6 => {
                let gone =
                    self.world.latest.values().filter(|it| !self.world.running.contains_key(it));
                Action::Start(self.rng.choice(Vec::from_iter(gone))?.rank)
            }
            7 => return self.see_exits(process?),
            8 => {
                self.cut = (self.rng.u64(..) * u64::from(self.rng.bool()), self.rng.bool());
                return None;
            }
            9 => {
                self.paused.retain(|_| self.rng.bool());
                self.paused.extend(process.filter(|_| self.rng.bool()));
                return None;
            }
            _ if self.rng.u32(..4) == 0 => Action::StartAnew,
            _ => return None,
        };
        self.world.apply(action)
    }

    fn side_of(&self, process: Process) -> u64 {
        self.cut.0 >> (process.server % 64) & 1
    }

    /// What is held up by a cut or a pause comes late.
    fn deliver(&mut self) -> Option<()> {
        let message = self.rng.choice(&self.world.network)?.clone();
        let (from, to) = (self.side_of(message.from), self.side_of(message.to));
        let is_held = from > to || from < to && !self.cut.1 || self.paused.contains(&message.to);
        if self.rng.u32(..if is_held { 4 } else { 1 }) == 0 && self.rng.u32(..self.mishaps) > 0 {
            self.world.network.remove(&message);
        }
        if !is_held && self.rng.u32(..self.mishaps) > 0 {
            self.world.apply(Action::Deliver(message));
        }
        Some(())
    }

    /// The whole communicator, the asker's side of the cut, those that run, or any.
    fn draw_members(&mut self, asker: Process, group: u64) -> Option<Vec<Process>> {
        let view = self.world.running[&asker].node.view()?.clone();
        let (kind, mut members) = (self.rng.u32(..4), Vec::new());
        for &rank in self.world.origin(group) {
            let is_new = group == WORLD && rank != asker.rank && self.rng.u32(..8) > 0;
            let member = if is_new { self.world.latest[&rank] } else { view.holder(rank)? };
            let is_wanted = match kind {
                0 => true,
                1 => self.side_of(member) == self.side_of(asker),
                2 => self.world.running.contains_key(&member),
                _ => self.rng.bool(),
            };
            members.extend((is_wanted || member == asker).then_some(member));
        }
        Some(members)
    }

    /// Most of the members of this process's communicator take their next step in it.
    fn call(&mut self, process: Process, group: u64) -> Option<()> {
        let view = self.world.running[&process].node.view()?.clone();
        let epoch = view.place(group, self.world.origin(group), process)?.epoch;
        let members = view.members(group, self.world.origin(group));
        let (stage, is_ragged) = (self.rng.u32(..8), self.rng.u32(..3) == 0);
        self.world.apply(Action::Agree(process, group));
        if stage > 2 {
            self.world.apply(Action::Commit((group, epoch)));
        }
        for member in members {
            let is_awake =
                self.world.running.contains_key(&member) && !self.paused.contains(&member);
            if is_awake && !(is_ragged && self.rng.bool()) {
                self.world.apply(match stage {
                    0..=3 => Action::Vote(member, group),
                    4..=6 => Action::Settle(member, group),
                    _ => Action::GiveUp(member, group),
                });
            }
        }
        let late = *self.rng.choice(self.world.epochs.keys())?;
        self.world.apply(Action::Commit(late))
    }

    fn see_exits(&mut self, observer: Process) -> Option<()> {
        let is_silent = |it: &Process| self.side_of(*it) != self.side_of(observer);
        let silent = self.world.ranks().filter(is_silent);
        for process in Vec::from_iter(self.world.ended.keys().copied().chain(silent)) {
            self.world.apply(Action::SeeExit(observer, process, self.rng.u32(..4) > 0));
        }
        Some(())
    }
}
