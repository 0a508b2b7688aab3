//! Callers that shrink, recover and regrow at random, among faults of every kind, end with one job at most.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use graywire_engine::{Append, Done, Error, Event, GroupId, Request, Ticket, shrunk_name};
use graywire_wire::Rank;

use crate::counting::{WORLD, add};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::cut_apart;

/// From this seed on, jobs have more ranks than deciders, or shrink a subgroup and resync the whole
/// job before each regrowth, as real callers do.
const WIDE: u64 = 3 << 32;

/// A communicator and its ranks.
type Team = (GroupId, Vec<Rank>);

struct Callers {
    job: Job,
    /// The communicator that is shrunk.
    origin: GroupId,
    resyncs_job: bool,
    rng: fastrand::Rng,
    /// What each running process takes for the job.
    teams: BTreeMap<Rank, Option<Team>>,
    /// Each one's request, with what it will take for the job if that succeeds.
    waiting: BTreeMap<Rank, (Ticket, Team)>,
    /// A bit for each rank. Faults and shrinks often follow the same line.
    sides: u32,
    /// A copy of the store's disk.
    backup: Vec<Append>,
    /// How many sums have succeeded, and the last of them whose result each process has, unless it is new.
    sums: u32,
    states: BTreeMap<Rank, u32>,
    /// The processes that have been told, since their last sum, that the job may have gone on without them.
    warned: BTreeSet<Rank>,
    /// The epochs in which the origin has been joined.
    whole_in: BTreeSet<u32>,
    /// Whether all have been asked to grow whole since the last of those.
    is_regrowing: bool,
    /// The ranks that made the last sum.
    last_job: Vec<Rank>,
    /// Those of them whose part in the last regrowth has yet to time out, and the states that it has excused.
    regrowth: Option<(BTreeSet<Rank>, BTreeMap<Rank, u32>)>,
    story: Vec<String>,
}

impl Callers {
    /// If it `varies`, servers may have two ranks, the store may be like etcd, and replacements may know nothing.
    /// Every third seed then shrinks a subgroup.
    fn new(seed: u64, varies: bool) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let servers = rng.u32(2..=7);
        let nics = if varies && servers < 4 { rng.u32(1..=2) } else { 1 };
        let is_wide = seed >= WIDE && seed % 3 < 2;
        let shapes = [(2, 5), (3, 4), (5, 2), (11, 1)];
        let (servers, nics) = if is_wide { shapes[rng.usize(..4)] } else { (servers, nics) };
        let mut job = Job::adjusted(servers, nics, |job| {
            job.store_instance.take_if(|_| varies && rng.bool());
            job.replaces_blindly = varies && rng.bool();
        });
        let mut origin = WORLD;
        if varies && seed % 3 == 2 {
            job.ranks().into_iter().for_each(|rank| origin = open_subgroup(&mut job, rank));
            job.join(origin, &job.ranks());
        }
        let states = job.ranks().into_iter().map(|it| (it, 0)).collect();
        let teams = job.ranks().into_iter().map(|it| (it, Some((origin, job.ranks())))).collect();
        let (waiting, backup, warned, whole_in, last_job, story) = Default::default();
        Self {
            job,
            origin,
            resyncs_job: seed >= WIDE && origin != WORLD,
            sides: rng.u32(..),
            rng,
            teams,
            waiting,
            backup,
            sums: 0,
            states,
            warned,
            whole_in,
            is_regrowing: false,
            last_job,
            regrowth: None,
            story,
        }
    }

    fn start(&mut self, rank: Rank) {
        self.job.start(rank);
        self.warned.remove(&rank);
        if self.origin != WORLD {
            open_subgroup(&mut self.job, rank);
        }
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
        let origin = self.origin;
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
                    self.start(rank);
                    self.teams.insert(rank, None);
                    self.states.remove(&rank);
                }
                format!("replace {gone:?}")
            }
            14..=17 => {
                self.resync_job();
                self.is_regrowing |= self.teams.len() == all.len();
                self.ask(&(origin, all), || Request::ResyncAt(0));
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
                    let request = || Request::Shrink { origin, ranks: ranks.clone() };
                    self.ask(&(origin, ranks.clone()), request);
                }
                what
            }
        };
        self.note(what);
    }

    fn resync_job(&mut self) {
        let ranks = self.teams.keys().filter(|_| self.resyncs_job);
        let resyncs = ranks.map(|&it| self.job.submit(it, WORLD, Request::ResyncAt(0)));
        for ticket in Vec::from_iter(resyncs) {
            if self.job.wait(ticket).result == Err(Error::Outlived) {
                self.warned.insert(ticket.0);
            }
        }
    }

    /// The faults that take a shrink's witnesses away.
    fn churn(&mut self) {
        let origin = self.origin;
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
                let Some(team) = team.filter(|it| it.0 != origin) else {
                    return self.note(format!("kill {one}, which all see"));
                };
                self.start(one);
                self.teams.insert(one, None);
                self.states.remove(&one);
                self.run_for(DEADLINE / 40);
                self.recover(&team);
                self.run_for(DEADLINE / 4);
                format!("replaced {one} in {:?}", team.1)
            }
        };
        self.note(what);
    }

    /// One side shrinks behind a cut and works, and then exits. The other side never reads of that, and shrinks too.
    fn outlive(&mut self) {
        let origin = self.origin;
        let (some, rest): (Vec<Rank>, Vec<Rank>) =
            self.teams.keys().partition(|&it| self.sides >> it & 1 == 1);
        cut_apart(&mut self.job, &some, &rest);
        self.job.store_is_down = true;
        self.note(format!("{some:?} shrink unnoticed"));
        self.ask(&(origin, some.clone()), || Request::Shrink { origin, ranks: some.clone() });
        self.run_for(DEADLINE);
        self.jobs();
        for &rank in &some {
            self.teams.remove(&rank);
            self.waiting.remove(&rank);
            self.job.kill_in_sight_of_all(rank);
        }
        self.job.cut.clear();
        self.job.store_is_down = false;
        self.ask(&(origin, rest.clone()), || Request::Shrink { origin, ranks: rest.clone() });
        self.run_for(DEADLINE);
        self.jobs();
    }

    fn recover(&mut self, team: &Team) {
        let origin = self.origin;
        for &rank in &team.1 {
            match self.teams.get(&rank) {
                _ if self.waiting.contains_key(&rank) => {}
                Some(Some(own)) if own == team => {
                    let (_, ticket) = self.job.submit(rank, team.0, Request::ResyncAt(0));
                    self.waiting.insert(rank, (ticket, team.clone()));
                }
                Some(None) if team.0 != origin => {
                    let request = Request::Shrink { origin, ranks: team.1.clone() };
                    let (_, ticket) = self.job.submit(rank, origin, request);
                    self.waiting.insert(rank, (ticket, team.clone()));
                }
                _ => {}
            }
        }
    }

    fn run_for(&mut self, span: Duration) {
        let origin = self.origin;
        self.job.run_for(span);
        self.follow_regrowths();
        let ended = self.waiting.extract_if(.., |&rank, it| self.job.has_ended((rank, it.0)));
        for (rank, (ticket, (mut id, ranks))) in Vec::from_iter(ended) {
            let result = self.job.wait((rank, ticket)).result;
            self.note(format!("  {rank} in {ranks:?}: {result:?}"));
            self.follow_timeouts(rank, result.is_err());
            if matches!(result, Err(Error::LeftOut | Error::Outlived)) {
                self.warned.insert(rank);
            }
            if let Ok(Done::Shrunk { generation }) = result {
                let (now, name) = (self.job.now, shrunk_name(origin, generation));
                id = self.job.engine(rank).open(now, &name, &ranks).unwrap();
            }
            if result.is_ok() {
                self.teams.insert(rank, Some((id, ranks)));
            }
        }
    }

    /// A job that has grown whole goes on from whichever state its callers choose, of those that there were by then.
    /// If the newest has been lost, some caller must have been warned.
    fn follow_regrowths(&mut self) {
        for (_, event) in std::mem::take(&mut self.job.events) {
            if let Event::Joined { group, epoch } = event
                && group == self.origin
                && self.whole_in.insert(epoch)
                && std::mem::take(&mut self.is_regrowing)
            {
                let is_lost = self.states.values().max().is_some_and(|&it| it < self.sums);
                let is_told = self.states.keys().any(|it| self.warned.contains(it));
                assert!(!is_lost || is_told, "sums are lost unsaid:\n{}", self.story.join("\n"));
                let is_in_job = |rank| {
                    self.states.get(rank) == Some(&self.sums)
                        && self.teams.get(rank).is_some_and(|team| {
                            team.as_ref().is_some_and(|it| it.0 != group && it.1 == self.last_job)
                        })
                };
                let is_shrunk = !self.last_job.is_empty() && self.last_job.iter().all(is_in_job);
                let job = is_shrunk.then(|| self.last_job.clone());
                let states = self.job.ranks().into_iter().map(|it| (it, self.sums)).collect();
                let excused = std::mem::replace(&mut self.states, states);
                self.regrowth = job.map(|it| (BTreeSet::from_iter(it), excused));
            }
        }
    }

    /// A regrowth excuses nothing if all members of the shrunk job are told that it has failed.
    fn follow_timeouts(&mut self, rank: Rank, has_failed: bool) {
        let Some((mut rest, excused)) = self.regrowth.take() else { return };
        if !rest.remove(&rank) || has_failed && self.states.contains_key(&rank) {
            if !rest.is_empty() {
                self.regrowth = Some((rest, excused));
                return;
            }
            for (rank, state) in self.states.iter_mut().filter(|it| !self.last_job.contains(it.0)) {
                *state = excused.get(rank).copied().unwrap_or(*state);
            }
        }
    }

    /// Tries to go on as it is, as the whole job, and as each of these sets of ranks.
    fn go_on(&mut self, plans: &[Vec<Rank>]) -> Option<Vec<Rank>> {
        let origin = self.origin;
        // The first resync may be refused, only to warn its caller.
        for (turn, plan) in [None, None].into_iter().chain(plans.iter().map(Some)).enumerate() {
            if let Some((_, ranks)) = self.jobs().pop() {
                return Some(ranks);
            }
            if turn == 1 && self.warned.is_empty() {
                continue;
            }
            match plan.cloned() {
                Some(ranks) => self.ask(&(origin, ranks.clone()), || Request::Shrink {
                    origin,
                    ranks: ranks.clone(),
                }),
                None => self.ask(&(origin, self.job.ranks()), || Request::ResyncAt(0)),
            }
            self.run_for(DEADLINE);
        }
        self.jobs().pop().map(|it| it.1)
    }

    /// The communicators that all their members take for the job, and in which a sum succeeds.
    fn jobs(&mut self) -> Vec<Team> {
        let origin = self.origin;
        let teams = BTreeSet::from_iter(self.teams.values().flatten().cloned());
        let mut jobs = Vec::new();
        for team @ (id, ranks) in &teams {
            if ranks.iter().all(|it| self.teams.get(it).is_some_and(|it| it.as_ref() == Some(team)))
            {
                let job = &mut self.job;
                if *id != origin {
                    let joins = Vec::from_iter(
                        ranks.iter().map(|&it| job.submit(it, *id, Request::ResyncAt(0))),
                    );
                    joins.into_iter().for_each(|it| _ = job.wait(it));
                }
                let sums = Vec::from_iter(ranks.iter().map(|&it| add(job, it, *id, 1)));
                if sums.into_iter().filter(|&it| job.wait(it).result.is_ok()).count() > 0 {
                    jobs.push(team.clone());
                    self.follow_regrowths();
                    let state = ranks.iter().filter_map(|it| self.states.get(it)).max();
                    let is_stale = state.is_some_and(|&it| it < self.sums);
                    assert!(
                        !is_stale,
                        "{ranks:?} go on from an old state:\n{}",
                        self.story.join("\n")
                    );
                    (self.sums, self.last_job) = (self.sums + 1, ranks.clone());
                    self.regrowth = None;
                    self.warned.retain(|it| !ranks.contains(it));
                    self.states.extend(ranks.iter().map(|&it| (it, self.sums)));
                }
            }
        }
        jobs
    }
}

fn open_subgroup(job: &mut Job, rank: Rank) -> GroupId {
    let (now, all) = (job.now, job.ranks());
    job.engine(rank).open(now, "some", &all).unwrap()
}

fn run(seed: u64, steps: u32, churns: bool, varies: bool) -> Callers {
    let mut callers = Callers::new(seed, varies);
    callers.note(format!("seed {seed}"));
    for _ in 0..steps {
        match churns && callers.rng.u32(..3) == 0 {
            true if varies && callers.rng.u32(..6) == 0 => callers.outlive(),
            true => callers.churn(),
            false => callers.act(),
        }
        let powers = if callers.rng.bool() { 6..12 } else { 12..23 };
        let span = Duration::from_micros(1 << callers.rng.u32(powers));
        callers.run_for(span);
        let shrunk = callers.teams.values().flatten().filter(|it| it.0 != callers.origin);
        if BTreeSet::from_iter(shrunk).len() > 1 || callers.rng.u32(..4) == 0 {
            if !callers.waiting.is_empty() {
                callers.run_for(DEADLINE);
            }
            let jobs = callers.jobs();
            callers.note(format!("sums in {jobs:?}"));
            assert!(jobs.len() < 2, "{}", callers.story.join("\n"));
        }
    }
    callers
}

/// Runs a seed twice, and then cuts some ranks off. One copy follows those, and the other their replacements and the rest.
/// Each has a store. It says whether the old processes have gone on.
fn run_both_sides(seed: u64) -> bool {
    let [mut old, mut new] = [(); 2].map(|()| run(seed, seed as u32 % 16, true, true));
    let (all, layout) = (old.job.ranks(), old.job.config.layout().clone());
    let running = Vec::from_iter(old.teams.keys().copied());
    // A process that has joined nothing has no vote, though a shrink may take it along.
    let voters = Vec::from_iter(running.iter().copied().filter(|it| old.teams[it].is_some()));
    let (lost, rest): (Vec<_>, Vec<_>) = running.iter().partition(|&it| old.sides >> it & 1 == 1);
    for &rank in &rest {
        old.teams.remove(&rank);
        old.waiting.remove(&rank);
        old.job.power_off(rank);
    }
    for &rank in &lost {
        new.teams.remove(&rank);
        new.waiting.remove(&rank);
        new.job.power_off(rank);
    }
    new.job.replaces_blindly = true;
    for &rank in all.iter().filter(|it| !rest.contains(it)) {
        new.job.start(rank);
        new.teams.insert(rank, None);
    }
    let teams =
        BTreeSet::from_iter(old.teams.values().chain(new.teams.values()).flatten().cloned());
    let plans = teams.into_iter().map(|it| it.1).chain([lost.clone(), rest]);
    let plans = Vec::from_iter(plans);
    let [old_job, new_job] = [&mut old, &mut new].map(|side| {
        side.note(format!("{lost:?} are cut off, and replaced"));
        side.job.cut.clear();
        side.job.lagging.clear();
        side.job.store_is_down = false;
        side.run_for(DEADLINE);
        side.states.clear();
        side.go_on(&plans)
    });
    let servers = BTreeSet::from_iter(
        old_job.iter().flatten().filter(|it| voters.contains(it)).map(|&it| layout.server_of(it)),
    );
    let story = [old.story, new.story].concat().join("\n");
    assert!(servers.is_empty() || new_job.is_none(), "{old_job:?} and {new_job:?} go on:\n{story}");
    servers.len() > 1
}

pub fn seeds() -> Range<u64> {
    let read = |name| std::env::var(name).map(|it| it.parse().unwrap());
    read("FIRST_SEED").unwrap_or(0)..read("SEEDS").unwrap_or(20)
}

#[test]
fn callers_never_go_on_as_two_jobs() {
    // These once ended with two, or with an old state.
    [46, 115, 153, 2885, 600_165, 894_163]
        .into_iter()
        .chain(seeds())
        .for_each(|it| _ = run(it, 40, false, false));
}

#[test]
fn nor_do_they_while_the_winners_are_replaced_and_the_store_goes_back() {
    seeds().for_each(|seed| _ = run(seed, 40, true, false));
}

#[test]
fn nor_with_other_servers_and_stores() {
    // In these, replacements once brought back a shrunk job that their predecessors had left. In the last, one dated
    // its claim before the winner's that it followed.
    [993, 201_923, 804_524, 895_997]
        .into_iter()
        .chain(seeds())
        .for_each(|seed| _ = run(seed, 40, true, true));
}

#[test]
fn nor_if_only_some_ranks_decide() {
    for seed in seeds().step_by(2).map(|it| WIDE + it) {
        run(seed, 30, true, true);
        _ = seed % 3 < 2 && run_both_sides(seed);
    }
}

#[test]
fn nor_do_several_servers_go_on_beside_their_replacements() {
    assert!(seeds().filter(|&seed| seed % 3 < 2 && run_both_sides(seed)).count() > 0);
}
