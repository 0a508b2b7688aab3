//! Three to nine deciders make overlapping calls, whose proposals reach only some of them. While those are being settled,
//! members are cut off one way or both, paused, killed and replaced, and go between stores that have forgotten.

use std::collections::BTreeSet;
use std::ops::Range;

use graywire_engine::Event;
use graywire_engine::outcome::Tree;
use graywire_wire::Rank;

use crate::arbiter_fuzz::{HOP, Trial};
use crate::harness::{DEADLINE, on_both_paths};

struct Siege {
    trial: Trial,
    /// The members that anything may happen to. Only the store fails the rest.
    victims: Vec<Rank>,
    root: Rank,
}

impl Siege {
    fn new(seed: u64, spares_most: bool) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let shapes = [(3, 1), (4, 1), (3, 2), (5, 1), (6, 2), (7, 1), (9, 1), (20, 1)];
        let (servers, nics) = match rng.u32(..8) {
            0 => (1, rng.u32(3..=8)),
            1..4 => (5, 1),
            _ => rng.choice(shapes).unwrap(),
        };
        let mut members = Vec::from_iter(0..servers * nics);
        if rng.bool() {
            rng.shuffle(&mut members);
            members.truncate(rng.usize(members.len().min(9)..=members.len()));
        }
        let mut trial = Trial::of((servers, nics, &members), rng);
        let tree = Tree::new(&trial.job.config.layout().subset(&members), 0);
        let deciders = Vec::from_iter(tree.deciders().map(|it| members[it as usize]));
        let (root, mut victims) = (members[0], members);
        if spares_most {
            let from = usize::from(trial.rng.bool());
            trial.rng.shuffle(&mut victims[from..]);
            let server = |rank: Rank| if servers == 1 { rank } else { rank / nics };
            let spared = victims.iter().rev().filter(|it| deciders.contains(it));
            let spared =
                BTreeSet::from_iter(spared.take(deciders.len() / 2 + 1).map(|&it| server(it)));
            let seats = BTreeSet::from_iter(deciders.iter().map(|&it| server(it)));
            victims.retain(|&it| {
                !spared.contains(&server(it))
                    && (seats.contains(&server(it)) || server(it) % 2 == 0)
            });
        }
        Self { trial, victims, root }
    }

    /// Loses or passes all that one rank's side sends to another's. A side is a server, unless there is only one.
    fn set_cut(&mut self, from: Rank, to: Rank, is_cut: bool) {
        let job = &mut self.trial.job;
        let layout = job.config.layout().clone();
        let side = |rank| layout.members_of(layout.server_of(rank));
        if layout.servers() == 1 {
            _ = if is_cut { job.muted.insert((from, to)) } else { job.muted.remove(&(from, to)) };
            return;
        }
        for pair in side(from).iter().flat_map(|&a| side(to).iter().map(move |&b| (a, b))) {
            _ = if is_cut { job.cut.insert(pair) } else { job.cut.remove(&pair) };
        }
    }

    /// Cuts each way to and from this rank, so many times in eight, and mends the rest.
    fn isolate(&mut self, rank: Rank, odds: u32) {
        for other in self.trial.members.clone() {
            for (from, to) in [(rank, other), (other, rank)] {
                let is_cut = self.trial.rng.u32(..8) < odds;
                self.set_cut(from, to, is_cut);
            }
        }
    }

    fn act(&mut self) {
        let trial = &mut self.trial;
        let victim = *trial.rng.choice(&self.victims).unwrap();
        let anyone = *trial.rng.choice(&trial.members).unwrap();
        let (is_so, store) = (trial.rng.bool(), trial.rng.usize(..trial.stores.len()));
        if !trial.clients.contains_key(&victim) || !trial.clients.contains_key(&anyone) {
            return;
        }
        match trial.rng.u32(..200) {
            0 if is_so => trial.kill(victim),
            1 if is_so && !trial.paused.contains(&victim) => {
                let now = trial.job.now;
                trial.job.engine(victim).abandon(now, trial.group)
            }
            2..10 => {
                let mut disk = trial.stores[store].clone();
                disk.retain(|_| is_so && trial.rng.bool());
                trial.stores.push(disk);
            }
            10..30 => {
                let is_paused = is_so && trial.rng.bool();
                trial.job.set_paused(victim, is_paused);
                _ = if is_paused {
                    trial.paused.insert(victim)
                } else {
                    trial.paused.remove(&victim)
                };
            }
            30..40 => self.isolate(victim, if is_so { 8 } else { 6 }),
            40..80 => trial.connect(anyone, store),
            80..140 => trial.clients.get_mut(&anyone).unwrap().is_deaf = is_so,
            _ => trial.clients.get_mut(&anyone).unwrap().is_mute = is_so,
        }
    }

    /// Makes some calls, and cuts the victims off in their midst, the root as it proposes.
    fn begin(&mut self) {
        let calls = self.trial.rng.usize(1..=3);
        for _ in 0..calls {
            self.trial.members.clone().into_iter().for_each(|rank| self.trial.call(rank));
            (0..self.trial.rng.u32(..3)).for_each(|_| self.trial.run_for(HOP));
        }
        let results = self.trial.members.len() * self.trial.rng.usize(1..=calls);
        let is_held = |it: &&(Rank, Event)| matches!(it.1, Event::Held { .. });
        while self.trial.job.events.iter().filter(is_held).count() < results {
            self.trial.run_for(HOP);
        }
        let odds = self.trial.rng.u32(5..=8);
        for to in self.trial.members.clone() {
            let is_cut = self.trial.rng.u32(..8) < odds;
            self.set_cut(self.root, to, is_cut);
        }
        (0..self.trial.rng.u32(1..5)).for_each(|_| self.trial.run_for(HOP));
        for victim in self.victims.clone() {
            self.isolate(victim, 8);
            let store = self.trial.rng.usize(..self.trial.stores.len());
            self.trial.connect(victim, store);
        }
    }

    /// Gives the latest round that was written of.
    fn run(&mut self) -> u8 {
        self.trial.job.events.clear();
        self.trial.stores.push(Vec::new());
        self.begin();
        self.trial.run_for(DEADLINE * 87 / 100);
        let pace = self.trial.rng.choice([1, 3, 10]).unwrap();
        let mended_at = self.trial.rng.u32(..40);
        for tick in 0..130 {
            if tick == mended_at && !self.victims.contains(&self.root) {
                self.trial
                    .members
                    .clone()
                    .into_iter()
                    .for_each(|to| self.set_cut(self.root, to, false));
            }
            (0..self.trial.rng.u32(..=pace)).for_each(|_| self.act());
            self.trial.run_for(DEADLINE / 1000);
        }
        let spared = self.trial.fenced.iter().find(|it| !self.victims.contains(it));
        assert_eq!(spared, None, "a healthy rank was fenced");
        let entries = self.trial.stores.iter().flatten();
        let evidence = entries.filter_map(|it| it.key.split_once("/known/"));
        evidence.map(|it| it.1.split('/').nth(7).unwrap().parse().unwrap()).max().unwrap_or(0)
    }
}

/// In how many trials a round to fail a call was opposed.
fn contests(seeds: Range<u64>, spares_most: bool) -> usize {
    let seeds = seeds.inspect(|seed| println!("seed {seed}"));
    seeds.filter(|&seed| Siege::new(seed, spares_most).run() > 1).count()
}

#[test]
fn no_outcome_is_split() {
    on_both_paths(|| {
        let contests = contests(0..200, false);
        assert!(contests > 15, "only {contests} calls were contested");
    });
}

#[test]
fn nobody_who_reaches_most_deciders_is_fenced() {
    on_both_paths(|| {
        contests(0..200, true);
    });
}

/// Besieges three deciders again and again, and says how often an epoch went on.
fn series(seeds: Range<u64>) -> usize {
    let sieges = seeds.map(|seed| (seed, Siege::new(seed, seed % 2 == 0)));
    let sieges = sieges.filter(|(_, it)| {
        Tree::new(&it.trial.job.config.layout().subset(&it.trial.members), 0).pair().is_some()
    });
    let repeat = |(seed, mut siege): (u64, Siege)| {
        println!("seed {seed}");
        let goes_on = |_: &u32| {
            siege.run();
            siege.trial.recover()
        };
        (0..4).filter(goes_on).count()
    };
    sieges.map(repeat).sum()
}

#[test]
fn nor_is_one_split_in_later_epochs() {
    on_both_paths(|| {
        assert!(series(0..200) > 0);
    });
}

/// The third decider is lost and the store fails, after the other two have each nominated a cause.
#[test]
fn two_deciders_that_stand_by_different_causes_fence_nobody() {
    on_both_paths(|| {
        for seed in [10_642, 501_584] {
            series(seed..seed + 1);
        }
    });
}

#[test]
#[ignore = "takes minutes"]
fn nor_in_many_more_trials() {
    on_both_paths(|| {
        assert!(contests(200..5000, false) + contests(200..5000, true) > 500);
    });
}
