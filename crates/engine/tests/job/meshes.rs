//! Who is named in communicators that the faulty rank is not in, as on a mesh of 2 x 2 x 2 ranks.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_engine::{Cause, Error, Event, FailedRank, GroupId, Request, Ticket};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers, call, planned};

pub const SEVEN: FailedRank = FailedRank { rank: 7, server: 3 };
/// How long a caller takes between two calls, and to act on an error.
pub const PACE: Duration = Duration::from_millis(10);

/// What a caller does about an error.
#[derive(Clone, Copy, Debug)]
pub enum Reaction {
    Abandon,
    Close,
    Crash,
    Nothing,
}

pub const REACTIONS: [Reaction; 4] =
    [Reaction::Abandon, Reaction::Close, Reaction::Crash, Reaction::Nothing];

impl Reaction {
    pub fn make(self, job: &mut Job, rank: Rank, groups: &[GroupId]) {
        let now = job.now;
        match self {
            Self::Abandon => {
                let groups = groups.iter().chain([&GroupId::WORLD]);
                groups.for_each(|&it| job.engine(rank).abandon(now, it));
            }
            Self::Close => job.close(rank),
            Self::Crash => job.kill(rank),
            Self::Nothing => {}
        }
    }
}

/// Callers that each make a call in each of their communicators in turn, until one fails.
struct Mesh {
    job: Job,
    groups: BTreeMap<Rank, Vec<GroupId>>,
    /// Those that are still making calls, each with how many it has made and the open one.
    callers: BTreeMap<Rank, (usize, Option<(Rank, Ticket)>)>,
    errors: BTreeMap<Rank, Error>,
}

pub fn open(job: &mut Job, ranks: &[Rank]) -> GroupId {
    let now = job.now;
    let ids = Vec::from_iter(ranks.iter().map(|&it| job.engine(it).open(now, "", ranks).unwrap()));
    job.join(ids[0], ranks);
    ids[0]
}

pub fn start(job: &mut Job, rank: Rank, group: GroupId) -> (Rank, Ticket) {
    job.submit(rank, group, Request::Collective(call(Collective::AllReduce, 1), buffers(&[1], 1)))
}

pub fn step(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    for ticket in Vec::from_iter(ranks.iter().map(|&it| start(job, it, group))) {
        job.wait(ticket).result.unwrap();
    }
}

pub fn cause(job: &mut Job, rank: Rank, group: GroupId) -> Cause {
    let ticket = start(job, rank, group);
    match job.wait(ticket).result {
        Err(Error::Failed { cause, .. }) => cause,
        other => panic!("{other:?}"),
    }
}

impl Mesh {
    /// Two ranks a server. The `shape` begins with the innermost dimension, and each step ends in
    /// a call of the whole job if it `uses_world`.
    fn new(shape: &[u32], uses_world: bool) -> Self {
        let size = shape.iter().product::<u32>();
        let (mut job, mut groups) = (Job::new(size / 2, 2), BTreeMap::<_, Vec<_>>::new());
        let mut stride = 1;
        for &length in shape {
            for first in (0..size).filter(|it| it / stride % length == 0) {
                let ranks = Vec::from_iter((0..length).map(|it| first + it * stride));
                let id = open(&mut job, &ranks);
                ranks.iter().for_each(|&it| groups.entry(it).or_default().push(id));
            }
            stride *= length;
        }
        groups.values_mut().for_each(|it| it.extend(uses_world.then_some(GroupId::WORLD)));
        let callers = (0..size).map(|it| (it, (0, None))).collect();
        Self { job, groups, callers, errors: BTreeMap::new() }
    }

    fn run(&mut self, turns: u32, reaction: Reaction) {
        for _ in 0..turns {
            for (rank, (made, open)) in self.callers.clone() {
                if open.is_some_and(|it| !self.job.has_ended(it)) {
                    continue;
                }
                if let Some(Err(error)) = open.map(|it| self.job.wait(it).result) {
                    self.callers.remove(&rank);
                    self.errors.insert(rank, error);
                    reaction.make(&mut self.job, rank, &self.groups[&rank]);
                    continue;
                }
                let group = self.groups[&rank][made % self.groups[&rank].len()];
                self.callers.insert(rank, (made + 1, Some(start(&mut self.job, rank, group))));
            }
            self.job.run_for(PACE);
        }
    }

    /// Runs until every caller has had an error, and returns their causes.
    fn causes(mut self, reaction: Reaction) -> BTreeMap<Rank, Cause> {
        while !self.callers.is_empty() {
            self.run(1, reaction);
        }
        let causes = self.errors.into_iter().map(|(rank, error)| match error {
            Error::Failed { cause, .. } => (rank, cause),
            other => panic!("rank {rank}: {other}"),
        });
        causes.collect()
    }
}

/// Strikes at each place in a step, for callers of every kind, and checks the survivors' causes.
fn strike(fault: impl Fn(&mut Job), stopped: &[Rank], is_right: impl Fn(&Cause) -> bool) {
    for (reaction, uses_world) in REACTIONS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for turns in 8..12 {
            let mut mesh = Mesh::new(&[2, 2, 2], uses_world);
            mesh.run(turns, reaction);
            mesh.callers.retain(|rank, _| !stopped.contains(rank));
            fault(&mut mesh.job);
            let causes = mesh.causes(reaction);
            assert_eq!(causes.len(), 8 - stopped.len());
            assert!(causes.values().all(&is_right), "{reaction:?} {uses_world} {turns} {causes:?}");
        }
    }
}

#[test]
fn every_survivor_names_the_rank_that_was_killed() {
    strike(|job| job.kill(7), &[7], |it| *it == Cause::Exited(SEVEN));
}

#[test]
fn every_survivor_names_the_rank_that_was_paused() {
    strike(|job| job.set_paused(7, true), &[7], |it| *it == Cause::Silent(SEVEN));
}

#[test]
fn every_survivor_names_the_rank_that_is_late() {
    strike(|_| {}, &[7], |it| *it == Cause::Late(SEVEN));
}

#[test]
fn every_survivor_names_the_server_that_lost_power() {
    let is_right = |it: &Cause| it.culprit().is_some_and(|it| it.server == 3);
    strike(|job| [6, 7].into_iter().for_each(|it| job.power_off(it)), &[6, 7], is_right);
}

/// Its own ranks still reach the store, and find every other server silent.
#[test]
fn every_rank_names_the_server_whose_links_are_dead() {
    let is_right = |it: &Cause| it.culprit().is_some_and(|it| it.server == 3);
    strike(|job| job.dead_links.extend([6, 7]), &[], is_right);
}

/// Most members of the larger communicators are no neighbours of the one that they wait for.
#[test]
fn a_wait_is_followed_through_a_large_communicator() {
    let late = FailedRank { rank: 39, server: 19 };
    let mut mesh = Mesh::new(&[20, 2], false);
    mesh.run(5, Reaction::Abandon);
    mesh.callers.remove(&late.rank);
    let causes = mesh.causes(Reaction::Abandon);
    assert!(causes.values().all(|it| *it == Cause::Late(late)), "{causes:?}");
}

/// A launcher ends the dead rank's neighbour while that one is computing, and has had no error.
#[test]
fn a_rank_that_its_launcher_ends_passes_on_a_failure_that_it_has_not_met() {
    let mut job = Job::new(4, 2);
    let [inner, outer] = [[6, 7], [4, 6]].map(|it| open(&mut job, &it));
    step(&mut job, inner, &[6, 7]);
    job.kill(7);
    job.run_for(DEADLINE / 20);
    step(&mut job, outer, &[4, 6]);
    job.kill(6);
    assert_eq!(cause(&mut job, 4, outer), Cause::Exited(SEVEN));
}

#[test]
fn a_second_fault_has_its_own_name_once_the_first_is_over_or_if_it_was_of_no_concern() {
    let recover = |job: &mut Job, inner| {
        job.start(7);
        let now = job.now;
        job.engine(7).open(now, "", &[6, 7]).unwrap();
        job.run_for(DEADLINE / 20);
        job.admit(inner, &[6, 7]);
    };
    for how in ["recovered", "went on", "had finished", "never shared"] {
        let mut job = Job::new(4, 2);
        let [inner, outer] = [[6, 7], [4, 6]].map(|it| open(&mut job, &it));
        if how != "never shared" {
            step(&mut job, inner, &[6, 7]);
        }
        if how == "had finished" {
            job.close(7)
        } else {
            job.kill(7)
        }
        job.run_for(DEADLINE / 4);
        match how {
            "recovered" => recover(&mut job, inner),
            "went on" => job.run_for(DEADLINE),
            _ => {}
        }
        step(&mut job, outer, &[4, 6]);
        job.run_for(PACE);
        job.kill(6);
        let six = FailedRank { rank: 6, server: 3 };
        assert_eq!(cause(&mut job, 4, outer), Cause::Exited(six), "{how}");
    }
}

/// It waited for rank 7 for a little while, and has been idle for much longer.
#[test]
fn a_short_wait_elsewhere_does_not_excuse_a_late_rank() {
    let mut job = Job::new(4, 2);
    let [inner, outer] = [[6, 7], [4, 6]].map(|it| open(&mut job, &it));
    let ticket = start(&mut job, 4, outer);
    start(&mut job, 6, inner);
    job.run_for(DEADLINE / 3);
    start(&mut job, 7, inner);
    let error = job.wait(ticket).result.unwrap_err().to_string();
    assert_eq!(error, "step 0 failed: rank 6 (server 3) had not made the call by the deadline");
}

#[test]
fn ranks_that_wait_for_each_other_are_each_named_where_they_are_missing() {
    let mut job = Job::new(2, 2);
    let [first, second] = [[0, 2], [2, 0]].map(|it| open(&mut job, &it));
    for (ticket, missing) in [(start(&mut job, 0, first), 2), (start(&mut job, 2, second), 0)] {
        let result = job.wait(ticket).result;
        assert!(
            matches!(result, Err(Error::Failed { cause: Cause::Late(it), .. }) if it.rank == missing),
            "{result:?}"
        );
    }
}

#[test]
fn a_replan_names_a_server_by_the_jobs_number() {
    let mut job = planned(|| Job::new(4, 2));
    let (ranks, now) = ([2, 3, 6, 7], job.now);
    let group = open(&mut job, &ranks);
    job.engine(7).drain(now, 7, true, 1);
    job.run_for(DEADLINE / 4);
    step(&mut job, group, &ranks);
    let servers = job.events.iter().flat_map(|(_, event)| match event {
        Event::Replanned { degraded, .. } => degraded.iter().map(|it| it.server).collect(),
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(servers), [3; 4]);
}

/// As in a pipeline, rank 6 waits for a message.
#[test]
fn a_wait_for_a_message_is_followed() {
    let mut job = Job::new(4, 2);
    let [stages, replicas] = [[6, 7], [4, 6]].map(|it| open(&mut job, &it));
    job.set_paused(7, true);
    job.submit(6, stages, Request::Receive { from: Some(1), tag: 0, buffers: buffers(&[], 1) });
    let cause = cause(&mut job, 4, replicas);
    assert_eq!(cause.culprit(), Some(SEVEN), "a healthy rank was named");
}
