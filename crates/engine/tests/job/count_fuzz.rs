//! Random callers sum, recover, resync and shrink among random faults. Each input says where in the count it belongs.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::*;
use graywire_plan::Collective;
use graywire_sum::Op;
use graywire_wire::Rank;

use crate::counting::WORLD;
use crate::harness::{DEADLINE, Ended, Job, buffers, call, like_etcd};
use crate::rivals::seeds;
use crate::shrinks::cut_apart;

/// The resync that a caller counts from, and how many calls it has made since.
type Place = [i32; 2];

#[derive(Clone, Debug)]
enum Act {
    /// The greatest of all inputs, and of their negatives.
    Sum(Option<Place>),
    Recover,
    Resync,
    Regrow,
    /// Goes back to an earlier communicator, by a resync or else by a recovery.
    Return(GroupId, bool),
    Shrink(Vec<Rank>),
}

struct Caller {
    origin: GroupId,
    group: GroupId,
    ranks: Vec<Rank>,
    /// The communicators that it has been shrunk from, and their ranks.
    earlier: BTreeMap<GroupId, Vec<Rank>>,
    /// A replacement has none until it has resynced.
    place: Option<Place>,
    under_way: Option<(Act, Ticket)>,
    /// A sum that it has made beside that.
    beside: Option<(Act, Ticket)>,
    /// The least that its next call's place may be in the engine's count of each communicator, until it is told of a resync.
    counted: BTreeMap<GroupId, u64>,
}

struct Run {
    job: Job,
    rng: Rng,
    /// Whether callers also return in every way, replacements make calls at once, and the store may be like etcd.
    varies: bool,
    /// Whether they also abandon requests, and make calls while they recover or shrink.
    is_hasty: bool,
    /// Whether they resume where they can, in place of a recovery.
    resumes: bool,
    /// Those of the communicator that is shrunk, in its order.
    members: Vec<Rank>,
    callers: BTreeMap<Rank, Caller>,
    lost_entries: Vec<Append>,
    /// Whether each call was OK or Failed.
    outcomes: BTreeMap<(GroupId, Place), bool>,
    /// The count of committed calls that each resync gave.
    commits: BTreeMap<(GroupId, u32), u64>,
    story: Vec<String>,
}

impl Run {
    fn new(seed: u64, varies: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let job = Job::adjusted(rng.u32(2..=5), rng.u32(1..=3) / 3 + 1, |job| {
            job.store_instance.take_if(|_| varies && rng.bool());
        });
        let mut members = job.ranks();
        if members.len() > 2 && rng.bool() {
            rng.shuffle(&mut members);
            members.pop();
        }
        let (callers, lost_entries, outcomes, commits) = Default::default();
        let story = vec![format!("seed {seed}: {members:?}")];
        let mut run = Self {
            job,
            rng,
            varies,
            is_hasty: false,
            resumes: false,
            members,
            callers,
            lost_entries,
            outcomes,
            commits,
            story,
        };
        run.members.clone().into_iter().for_each(|rank| run.enter(rank, Some([0, 0])));
        run.job.join(run.callers[&run.members[0]].origin, &run.members);
        run
    }

    fn enter(&mut self, rank: Rank, place: Option<Place>) {
        let (now, ranks) = (self.job.now, self.members.clone());
        let origin = match ranks == self.job.ranks() {
            true => WORLD,
            false => self.job.engine(rank).open(now, "some", &ranks).unwrap(),
        };
        let earlier = BTreeMap::from([(origin, ranks.clone())]);
        self.callers.insert(
            rank,
            Caller {
                origin,
                group: origin,
                ranks,
                earlier,
                place,
                under_way: None,
                beside: None,
                counted: BTreeMap::new(),
            },
        );
    }

    fn note(&mut self, what: String) {
        self.story.push(format!("{:?} {what}", self.job.now));
    }

    #[track_caller]
    fn check(&self, holds: bool, what: &str) {
        assert!(holds, "{what}\n{}", self.story.join("\n"));
    }

    /// Has a rank begin something, if it is free. The place of a sum is its own.
    fn start(&mut self, rank: Rank, mut act: Act) {
        let Some(caller) = self.callers.get_mut(&rank).filter(|it| it.under_way.is_none()) else {
            return;
        };
        let (origin, group) = (caller.origin, caller.group);
        let (group, request) = match &mut act {
            Act::Sum(place) => {
                *place = caller.place;
                match &mut caller.place {
                    Some(next) => next[1] += 1,
                    None if self.varies => {}
                    None => return,
                }
                let call = Call { op: Op::Max, ..call(Collective::AllReduce, 4) };
                (group, Request::Collective(call, buffers(&input(*place), 4)))
            }
            Act::Return(group, _) if !caller.earlier.contains_key(group) => return,
            Act::Return(group, true) => (*group, Request::ResyncAt(0)),
            Act::Return(group, false) => (*group, Request::Join),
            Act::Recover if self.resumes && self.job.engine(rank).resume(group) => {
                return self.note(format!("{rank} resumes"));
            }
            Act::Recover => (group, Request::Join),
            Act::Resync => (group, Request::ResyncAt(0)),
            Act::Regrow => (origin, Request::ResyncAt(0)),
            Act::Shrink(ranks) => (group, Request::Shrink { origin, ranks: ranks.clone() }),
        };
        let (now, deadline) = (self.job.now, DEADLINE / [1, 1, 1, 10][self.rng.usize(..4)]);
        let engine = self.job.engine(rank);
        let ticket = engine.submit(now, group, request, deadline);
        caller.under_way = Some((act.clone(), ticket));
        let calls = engine.calls(group);
        if matches!(act, Act::Sum(Some(_))) && calls > 0 {
            let last = caller.counted.insert(group, calls);
            self.check(last < Some(calls), "two calls had one place");
        }
        self.note(format!("{rank} begins {act:?} in {:x}", group.0));
    }

    fn end(&mut self, rank: Rank, act: Act, Ended { result, output, .. }: Ended) {
        self.note(format!("  {rank} ends {act:?}: {result:?}"));
        let (now, engine) = (self.job.now, self.job.engine(rank));
        let Some(caller) = self.callers.get_mut(&rank) else { return };
        let act = if let Act::Regrow = act { Act::Return(caller.origin, true) } else { act };
        if let (Act::Return(group, _), Ok(_)) = (&act, &result) {
            (caller.group, caller.ranks) = (*group, caller.earlier[group].clone());
        }
        match (act, result) {
            (_, Err(Error::Superseded)) => {
                self.callers.remove(&rank);
                self.job.kill(rank);
            }
            (Act::Sum(None), Ok(_)) => {
                self.check(output == input(None), "a replacement's call was added to another's")
            }
            (Act::Sum(Some(place)), result @ (Ok(_) | Err(Error::Failed { .. }))) => {
                let is_ok = result.is_ok();
                let first = *self.outcomes.entry((caller.group, place)).or_insert(is_ok);
                self.check(!is_ok || output == input(Some(place)), "different calls were added up");
                self.check(first == is_ok, "a call had two outcomes");
            }
            (Act::Recover | Act::Return(_, false), Ok(_)) => _ = engine.acknowledge(caller.group),
            (Act::Resync | Act::Return(_, true), Ok(Done::Joined { epoch, committed })) => {
                caller.counted.remove(&caller.group);
                caller.place = Some([(caller.group.0 >> 48 << 10) as i32 + epoch as i32, 0]);
                let first = *self.commits.entry((caller.group, epoch)).or_insert(committed);
                self.check(first == committed, "the counts of committed calls differ");
            }
            (Act::Shrink(ranks), Ok(Done::Shrunk { generation })) => {
                let name = shrunk_name(caller.origin, generation);
                caller.earlier.insert(caller.group, caller.ranks.clone());
                (caller.group, caller.ranks) = (engine.open(now, &name, &ranks).unwrap(), ranks);
                _ = engine.acknowledge(caller.group);
            }
            _ => {}
        }
    }

    fn run_for(&mut self, span: Duration) {
        self.job.run_for(span);
        for rank in Vec::from_iter(self.callers.keys().copied()) {
            let Some(Caller { beside, under_way, .. }) = self.callers.get_mut(&rank) else {
                continue;
            };
            let has_ended = |it: &mut (Act, Ticket)| self.job.has_ended((rank, it.1));
            let ends = [beside, under_way].map(|it| it.take_if(has_ended));
            for (act, ticket) in ends.into_iter().flatten() {
                let ended = self.job.wait((rank, ticket));
                self.end(rank, act, ended);
            }
        }
    }

    /// The members of somebody's communicator all do the same, or nearly all.
    fn act(&mut self) {
        let one = self.members[self.rng.usize(..self.members.len())];
        let mut ranks = self.callers.get(&one).map_or(Vec::new(), |it| it.ranks.clone());
        let act = match self.rng.u32(0..if self.varies { 24 } else { 16 }) {
            0..=5 | 19.. => Act::Sum(None),
            choice @ 16..=18 => {
                let earlier =
                    self.callers.get(&one).map(|it| it.earlier.clone()).unwrap_or_default();
                let Some((group, members)) = self.rng.choice(earlier) else { return };
                ranks = members;
                Act::Return(group, choice == 16)
            }
            6..=8 => Act::Recover,
            9..=10 => Act::Resync,
            11..=12 => {
                ranks = self.members.clone();
                Act::Regrow
            }
            choice => {
                if self.rng.u32(..4) == 0 {
                    ranks = self.members.clone();
                }
                ranks.retain(|_| choice == 13 || self.rng.u32(..4) > 0);
                Act::Shrink(ranks.clone())
            }
        };
        if self.rng.u32(..4) == 0 {
            return self.miss(&ranks, &act);
        }
        let is_ragged = self.rng.u32(..5) == 0;
        for rank in ranks {
            if !is_ragged || self.rng.bool() {
                self.start(rank, act.clone());
            }
        }
    }

    /// Some begin first, and do not hear how it ends. The rest may then be paused until those have given up.
    fn miss(&mut self, ranks: &[Rank], act: &Act) {
        let (some, rest): (Vec<_>, Vec<_>) = ranks.iter().partition(|_| self.rng.u32(..3) == 0);
        some.iter().for_each(|&rank| self.start(rank, act.clone()));
        self.run_for(DEADLINE / 100);
        let cut = self.job.cut.clone();
        self.job.cut.extend(rest.iter().flat_map(|&a| some.iter().map(move |&b| (a, b))));
        rest.iter().for_each(|&rank| self.start(rank, act.clone()));
        self.run_for(DEADLINE / 100);
        let mut paused = if self.rng.bool() { rest } else { some.clone() };
        paused.retain(|it| self.callers.contains_key(it));
        self.note(format!("{some:?} miss that, and {paused:?} are paused"));
        paused.iter().for_each(|&rank| self.job.set_paused(rank, true));
        self.job.run_for(DEADLINE);
        paused.iter().for_each(|&rank| self.job.set_paused(rank, false));
        self.job.cut = cut;
    }

    /// Some callers abandon what they wait for, or make a call beside it.
    fn hurry(&mut self) {
        for rank in Vec::from_iter(self.callers.keys().copied()) {
            let Some(Caller { group, under_way, beside: None, .. }) = self.callers.get_mut(&rank)
            else {
                continue;
            };
            let group = *group;
            match (under_way.clone(), self.rng.u32(..5)) {
                (Some((act, _)), 0) => {
                    let (now, origin) = (self.job.now, self.callers[&rank].origin);
                    let id = match act {
                        Act::Return(id, _) => id,
                        Act::Regrow => origin,
                        _ => group,
                    };
                    self.job.engine(rank).abandon(now, id);
                    self.note(format!("{rank} abandons that"));
                }
                (Some((Act::Recover | Act::Shrink(_) | Act::Return(_, false), _)), 1) => {
                    let join = under_way.take();
                    self.start(rank, Act::Sum(None));
                    let caller = self.callers.get_mut(&rank).unwrap();
                    caller.beside = std::mem::replace(&mut caller.under_way, join);
                }
                _ => {}
            }
        }
    }

    fn disturb(&mut self) {
        let (all, one) = (self.job.ranks(), self.members[self.rng.usize(..self.members.len())]);
        let what = match self.rng.u32(0..16) {
            0..=1 => {
                self.job.deaf.insert(one);
                self.job.lagging.insert(one, 100 * DEADLINE);
                format!("{one} hears nothing")
            }
            2 => {
                let (some, rest): (Vec<_>, Vec<_>) = all.iter().partition(|_| self.rng.bool());
                cut_apart(&mut self.job, &some, &rest);
                format!("cut {some:?}")
            }
            3 => {
                self.job.lagging = all.iter().map(|&it| (it, 100 * DEADLINE)).collect();
                "the store is away".into()
            }
            4 => {
                let mut kept = self.job.wipe_store();
                self.lost_entries.extend(kept.split_off(self.rng.usize(..=kept.len())));
                self.job.write(kept);
                "the store goes back".into()
            }
            5 | 7 if self.callers.remove(&one).is_some() => {
                self.job.kill(one);
                format!("kill {one}")
            }
            6 if !self.callers.contains_key(&one) => {
                // The store is as far behind as it can be, so the new process takes the last one's number.
                let last = format!("replaced/{one}/");
                let log = self.job.wipe_store();
                let place = log.iter().rposition(|it| it.key.starts_with(&last));
                self.job.write(log[..place.unwrap_or(log.len())].to_vec());
                self.lost_entries.extend(log);
                // Once processes share an incarnation, only the launcher can say that they have all ended.
                self.job.config.predecessors_stopped |= place.is_some();
                match place.is_some() {
                    true => self.job.start_with_the_last_incarnation(one),
                    false => self.job.start(one),
                }
                self.enter(one, None);
                format!("replace {one}, with the last number: {}", place.is_some())
            }
            _ => return self.heal(),
        };
        self.note(what);
    }

    fn heal(&mut self) {
        self.note("heal".into());
        self.job.deaf.clear();
        self.job.cut.clear();
        self.job.lagging.clear();
        // As in a merge of the store's branches, an entry whose name has been taken gets another.
        let log = self.job.wipe_store();
        let mut lost = std::mem::take(&mut self.lost_entries);
        lost.retain(|it| !log.contains(it));
        for entry in lost.iter_mut().filter(|it| log.iter().any(|other| other.key == it.key)) {
            entry.key = format!("~{:?}", entry.value);
        }
        self.job.write(log.into_iter().chain(lost));
        for rank in self.members.clone() {
            if !self.callers.contains_key(&rank) {
                self.job.start(rank);
                self.enter(rank, None);
            }
        }
    }

    /// Whatever has happened, the job can grow whole.
    fn finish(&mut self) {
        for _ in 0..3 {
            self.heal();
            self.run_for(2 * DEADLINE);
            // Those that have been superseded find out.
            self.members.clone().into_iter().for_each(|rank| self.start(rank, Act::Regrow));
            self.run_for(DEADLINE);
        }
        for act in [Act::Regrow, Act::Sum(None)] {
            self.members.clone().into_iter().for_each(|rank| self.start(rank, act.clone()));
            self.run_for(DEADLINE);
        }
        let Caller { origin, place, .. } = self.callers[&self.members[0]];
        let last = place.and_then(|[resync, _]| self.outcomes.get(&(origin, [resync, 0])));
        self.check(last == Some(&true), "the job is stuck");
    }
}

fn input(place: Option<Place>) -> [i32; 4] {
    place.map_or([i32::MIN; 4], |[resync, calls]| [resync, calls, -resync, -calls])
}

fn run(seed: u64, varies: bool) -> usize {
    play(Run::new(seed, varies))
}

fn play(mut run: Run) -> usize {
    for _ in 0..60 {
        run.act();
        if run.is_hasty && run.rng.u32(..4) == 0 {
            let span = Duration::from_micros(run.rng.u64(1..4000) >> run.rng.u32(..5));
            run.run_for(span);
            run.hurry();
        }
        if run.rng.u32(..3) == 0 {
            let span = Duration::from_micros(run.rng.u64(..8000) >> run.rng.u32(..6));
            run.run_for(span);
            run.disturb();
        }
        let span = [DEADLINE / 100, DEADLINE / 9, DEADLINE][run.rng.usize(..3)];
        run.run_for(span);
    }
    run.finish();
    run.outcomes.values().filter(|&&it| it).count()
}

#[test]
fn no_caller_has_its_call_added_to_a_different_one() {
    // These once added up different calls after a shrink.
    let sums: usize =
        [24, 93, 166, 429, 974, 8541].into_iter().chain(seeds()).map(|it| run(it, false)).sum();
    assert!(sums > 2 * seeds().count(), "only {sums} were OK");
}

#[test]
fn nor_has_one_that_returns_to_an_earlier_communicator() {
    // These once added up different calls.
    let sums: usize = [10_018, 11_088, 12_697, 13_773, 13_874, 33_103]
        .into_iter()
        .chain(seeds())
        .map(|it| run(it, true))
        .sum();
    assert!(sums > seeds().count(), "only {sums} were OK");
}

#[test]
fn nor_has_one_that_abandons_its_joins_or_makes_calls_beside_them() {
    let sums: usize = seeds().map(|it| play(Run { is_hasty: true, ..Run::new(it, true) })).sum();
    assert!(sums > seeds().count() / 2, "only {sums} were OK");
}

#[test]
fn nor_has_one_that_resumes_in_place_of_a_recovery() {
    let sums: usize = seeds().map(|it| play(Run { resumes: true, ..Run::new(it, true) })).sum();
    assert!(sums > seeds().count() / 2, "only {sums} were OK");
}

#[test]
fn nor_without_an_arbiter() {
    assert!(like_etcd(|| (100..120).map(|it| run(it, false)).sum::<usize>()) > 40);
}

#[test]
fn a_call_that_failed_on_a_dead_process_succeeds_nowhere() {
    // In these three, such a call once succeeded.
    for seed in [104, 1247, 1499] {
        run(seed, true);
    }
}
