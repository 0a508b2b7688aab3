//! Callers that shrink, recover and regrow at random, among faults of every kind, end with one job at most.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use graywire_engine::{Append, Done, GroupId, Request, Ticket, shrunk_name};
use graywire_wire::Rank;

use crate::counting::{WORLD, add};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::cut_apart;

/// A communicator and its ranks.
type Team = (GroupId, Vec<Rank>);

struct Callers {
    job: Job,
    rng: fastrand::Rng,
    /// What each running process takes for the job.
    teams: BTreeMap<Rank, Option<Team>>,
    /// Each one's request, with what it will take for the job if that succeeds.
    waiting: BTreeMap<Rank, (Ticket, Team)>,
    /// A bit for each rank. Faults and shrinks often follow the same line.
    sides: u32,
    /// A copy of the store's disk.
    backup: Vec<Append>,
    story: Vec<String>,
}

impl Callers {
    fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let job = Job::new(rng.u32(2..=7), 1);
        let teams = job.ranks().into_iter().map(|it| (it, Some((WORLD, job.ranks())))).collect();
        let (waiting, backup, story) = Default::default();
        Self { job, sides: rng.u32(..), rng, teams, waiting, backup, story }
    }

    fn note(&mut self, what: String) {
        self.story.push(format!("{:?} {what}", self.job.now));
    }

    fn ask(&mut self, team: &Team, request: impl Fn() -> Request) {
        for &rank in &team.1 {
            if self.teams.contains_key(&rank) && !self.waiting.contains_key(&rank) {
                let (_, ticket) = self.job.submit(rank, team.0, request());
                self.waiting.insert(rank, (ticket, team.clone()));
            }
        }
    }

    fn act(&mut self) {
        let all = self.job.ranks();
        if self.rng.u32(..5) == 0 {
            self.sides = self.rng.u32(..);
        }
        let (some, rest): (Vec<Rank>, Vec<Rank>) =
            all.iter().partition(|&it| self.sides >> it & 1 == 1);
        let one = all[self.rng.usize(..all.len())];
        let what = match self.rng.u32(0..26) {
            0..=2 => {
                let is_one_way = self.rng.bool();
                for (a, b) in some.iter().flat_map(|&a| rest.iter().map(move |&b| (a, b))) {
                    self.job.cut.extend([(a, b), if is_one_way { (a, b) } else { (b, a) }]);
                }
                format!("cut {some:?} from {rest:?}, one way: {is_one_way}")
            }
            3..=5 => {
                self.job.cut.clear();
                self.job.lagging.clear();
                "heal".into()
            }
            6 => format!("forget {}", self.job.wipe_store().len()),
            7 => {
                self.job.lagging = all.iter().map(|&it| (it, 1000 * DEADLINE)).collect();
                "the store is away".into()
            }
            8 => {
                self.job.lagging = some.iter().map(|&it| (it, DEADLINE)).collect();
                format!("lag {some:?}")
            }
            9..=10 if self.teams.remove(&one).is_some() => {
                self.waiting.remove(&one);
                self.job.kill(one);
                format!("kill {one}")
            }
            9..=13 => {
                let gone =
                    Vec::from_iter(all.into_iter().filter(|it| !self.teams.contains_key(it)));
                for &rank in &gone {
                    self.job.start(rank);
                    self.teams.insert(rank, None);
                }
                format!("replace {gone:?}")
            }
            14..=17 => {
                self.ask(&(WORLD, all), || Request::Resync);
                let span = Duration::from_micros(self.rng.u64(..8000) >> self.rng.u32(..6));
                self.run_for(span);
                let is_cut = self.rng.u32(..3) == 0;
                if is_cut {
                    cut_apart(&mut self.job, &some, &rest);
                }
                self.run_for(DEADLINE);
                format!("regrew, cut {some:?}: {is_cut}")
            }
            18..=19 => {
                let Some(Some(team)) = self.teams.get(&one).cloned() else { return };
                self.recover(&team);
                format!("recover {:?}", team.1)
            }
            _ => {
                let mut sides = vec![some, rest];
                if let Some(Some(team)) = self.teams.get(&one)
                    && self.rng.bool()
                {
                    let (a, b) = team.1.iter().partition(|_| self.rng.bool());
                    let c = all.iter().copied().filter(|it| !team.1.contains(it)).collect();
                    sides = vec![a, b, c];
                }
                let what = format!("shrink to {sides:?}");
                for ranks in sides {
                    let request = || Request::Shrink { origin: WORLD, ranks: ranks.clone() };
                    self.ask(&(WORLD, ranks.clone()), request);
                }
                what
            }
        };
        self.note(what);
    }

    /// The faults that take a shrink's witnesses away.
    fn churn(&mut self) {
        let all = self.job.ranks();
        let one = all[self.rng.usize(..all.len())];
        let what = match self.rng.u32(0..8) {
            0 => {
                self.backup = self.job.wipe_store();
                self.job.write(self.backup.clone());
                "back up".into()
            }
            1 => {
                self.job.wipe_store();
                self.job.write(self.backup.clone());
                "restore".into()
            }
            2 => {
                self.job.store_is_down = self.rng.bool();
                format!("writes are lost: {}", self.job.store_is_down)
            }
            _ => {
                let Some(team) = self.teams.remove(&one) else { return };
                self.waiting.remove(&one);
                self.job.kill_in_sight_of_all(one);
                let Some(team) = team.filter(|it| it.0 != WORLD) else {
                    return self.note(format!("kill {one}, which all see"));
                };
                self.job.start(one);
                self.teams.insert(one, None);
                self.run_for(DEADLINE / 40);
                self.recover(&team);
                self.run_for(DEADLINE / 4);
                format!("replaced {one} in {:?}", team.1)
            }
        };
        self.note(what);
    }

    fn recover(&mut self, team: &Team) {
        for &rank in &team.1 {
            match self.teams.get(&rank) {
                _ if self.waiting.contains_key(&rank) => {}
                Some(Some(own)) if own == team => {
                    let (_, ticket) = self.job.submit(rank, team.0, Request::Resync);
                    self.waiting.insert(rank, (ticket, team.clone()));
                }
                Some(None) if team.0 != WORLD => {
                    let request = Request::Shrink { origin: WORLD, ranks: team.1.clone() };
                    let (_, ticket) = self.job.submit(rank, WORLD, request);
                    self.waiting.insert(rank, (ticket, team.clone()));
                }
                _ => {}
            }
        }
    }

    fn run_for(&mut self, span: Duration) {
        self.job.run_for(span);
        let ended = self.waiting.extract_if(.., |&rank, it| self.job.has_ended((rank, it.0)));
        for (rank, (ticket, (mut id, ranks))) in Vec::from_iter(ended) {
            let result = self.job.wait((rank, ticket)).result;
            self.note(format!("  {rank} in {ranks:?}: {result:?}"));
            if let Ok(Done::Shrunk { generation }) = result {
                let (now, name) = (self.job.now, shrunk_name(WORLD, generation));
                id = self.job.engine(rank).open(now, &name, &ranks).unwrap();
            }
            if result.is_ok() {
                self.teams.insert(rank, Some((id, ranks)));
            }
        }
    }

    /// The communicators that all their members take for the job, and in which a sum succeeds.
    fn jobs(&mut self) -> Vec<Team> {
        let teams = BTreeSet::from_iter(self.teams.values().flatten().cloned());
        let mut jobs = Vec::new();
        for team @ (id, ranks) in &teams {
            if ranks.iter().all(|it| self.teams.get(it).is_some_and(|it| it.as_ref() == Some(team)))
            {
                let job = &mut self.job;
                if *id != WORLD {
                    let joins = Vec::from_iter(
                        ranks.iter().map(|&it| job.submit(it, *id, Request::Resync)),
                    );
                    joins.into_iter().for_each(|it| _ = job.wait(it));
                }
                let sums = Vec::from_iter(ranks.iter().map(|&it| add(job, it, *id, 1)));
                if sums.into_iter().filter(|&it| job.wait(it).result.is_ok()).count() > 0 {
                    jobs.push(team.clone());
                }
            }
        }
        jobs
    }
}

fn run(seed: u64, churns: bool) {
    let mut callers = Callers::new(seed);
    for _ in 0..40 {
        match churns && callers.rng.u32(..3) == 0 {
            true => callers.churn(),
            false => callers.act(),
        }
        let powers = if callers.rng.bool() { 6..12 } else { 12..23 };
        let span = Duration::from_micros(1 << callers.rng.u32(powers));
        callers.run_for(span);
        let shrunk = callers.teams.values().flatten().filter(|it| it.0 != WORLD);
        if BTreeSet::from_iter(shrunk).len() > 1 || callers.rng.u32(..4) == 0 {
            if !callers.waiting.is_empty() {
                callers.run_for(DEADLINE);
            }
            let jobs = callers.jobs();
            callers.note(format!("sums in {jobs:?}"));
            assert!(jobs.len() < 2, "seed {seed}:\n{}", callers.story.join("\n"));
        }
    }
}

fn seeds() -> Range<u64> {
    0..std::env::var("SEEDS").map_or(20, |it| it.parse().unwrap())
}

#[test]
fn callers_never_go_on_as_two_jobs() {
    // These four once ended with two.
    [46, 115, 153, 600_165].into_iter().chain(seeds()).for_each(|seed| run(seed, false));
}

#[test]
fn nor_do_they_while_the_winners_are_replaced_and_the_store_goes_back() {
    seeds().for_each(|seed| run(seed, true));
}
