//! Who is named when ranks wait for messages, as the stages of a pipeline do.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_engine::{Cause, Error, Event, FailedRank, GroupId, Request, Ticket};
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers};
use crate::meshes::{PACE, REACTIONS, Reaction, SEVEN, cause, open, start, step};

const SIX: FailedRank = FailedRank { rank: 6, server: 3 };

fn receive(from: Option<u32>) -> Request {
    Request::Receive { from, tag: 0, buffers: buffers(&[], 1) }
}

fn deliver(to: u32) -> Request {
    Request::Deliver { to, tag: 0, buffers: buffers(&[1], 0) }
}

/// Two pipelines of four stages on four servers. A step passes a message forward and one back, and
/// ends in an all-reduce of each stage's two replicas.
struct Pipelines {
    job: Job,
    /// Each rank's stage, its pipeline, and its replicas' communicator.
    places: BTreeMap<Rank, (u32, [GroupId; 2])>,
    /// Those that are still making calls, each with how many it has made and the open one.
    callers: BTreeMap<Rank, (usize, Option<(Rank, Ticket)>)>,
    causes: BTreeMap<Rank, Cause>,
}

impl Pipelines {
    fn new(pipelines: [[Rank; 4]; 2]) -> Self {
        let (mut job, mut places) = (Job::new(4, 2), BTreeMap::new());
        let ids = pipelines.map(|it| open(&mut job, &it));
        for stage in 0..4 {
            let ranks = pipelines.map(|it| it[stage]);
            let replicas = open(&mut job, &ranks);
            places.extend((0..2).map(|it| (ranks[it], (stage as u32, [ids[it], replicas]))));
        }
        let callers = (0..8).map(|it| (it, (0, None))).collect();
        Self { job, places, callers, causes: BTreeMap::new() }
    }

    fn call(&mut self, rank: Rank, made: usize) -> (Rank, Ticket) {
        let (stage, [pipeline, replicas]) = self.places[&rank];
        let (before, after) = (stage.checked_sub(1), Some(stage + 1).filter(|&it| it < 4));
        let from = |peer| receive(Some(peer));
        let all = [before.map(from), after.map(deliver), after.map(from), before.map(deliver)];
        let transfers = Vec::from_iter(all.into_iter().flatten());
        let place = made % (transfers.len() + 1);
        match transfers.into_iter().nth(place) {
            Some(request) => self.job.submit(rank, pipeline, request),
            None => start(&mut self.job, rank, replicas),
        }
    }

    fn turn(&mut self, reaction: Reaction) {
        for (rank, (made, open)) in self.callers.clone() {
            if open.is_some_and(|it| !self.job.has_ended(it)) {
                continue;
            }
            let Some(Err(error)) = open.map(|it| self.job.wait(it).result) else {
                let ticket = self.call(rank, made);
                self.callers.insert(rank, (made + 1, Some(ticket)));
                continue;
            };
            let told = self
                .job
                .events
                .iter()
                .rfind(|it| it.0 == rank && matches!(it.1, Event::TimedOut { .. }));
            let cause = match (error, told) {
                (Error::Failed { cause, .. }, _) => cause,
                (Error::TimedOut(_), Some((_, Event::TimedOut { cause }))) => cause.clone(),
                (other, _) => panic!("rank {rank}: {other}"),
            };
            self.causes.insert(rank, cause);
            self.callers.remove(&rank);
            reaction.make(&mut self.job, rank, &self.places[&rank].1);
        }
        self.job.run_for(PACE);
    }
}

/// Strikes rank 7 as the last stage and as an inner one, at each place in a step, for callers of
/// every kind. Each survivor's error, or the event of its timeout, must give the right cause.
fn strike(fault: impl Fn(&mut Job), stopped: &[Rank], is_right: impl Fn(&Cause) -> bool) {
    let layouts = [[[0, 2, 4, 6], [1, 3, 5, 7]], [[0, 1, 2, 3], [4, 7, 6, 5]]];
    for (layout, reaction) in layouts.into_iter().flat_map(|it| REACTIONS.map(|how| (it, how))) {
        for turns in (14..26).step_by(2) {
            let mut job = Pipelines::new(layout);
            (0..turns).for_each(|_| job.turn(reaction));
            job.callers.retain(|rank, _| !stopped.contains(rank));
            fault(&mut job.job);
            while !job.callers.is_empty() {
                job.turn(reaction);
            }
            let causes = job.causes;
            assert_eq!(causes.len(), 8 - stopped.len());
            assert!(causes.values().all(&is_right), "{layout:?} {reaction:?} {turns} {causes:?}");
        }
    }
}

#[test]
fn every_stage_names_the_rank_that_was_killed() {
    strike(|job| job.kill(7), &[7], |it| *it == Cause::Exited(SEVEN));
}

#[test]
fn every_stage_names_the_rank_that_was_paused() {
    strike(|job| job.set_paused(7, true), &[7], |it| *it == Cause::Silent(SEVEN));
}

#[test]
fn every_stage_names_the_rank_that_is_late() {
    strike(|_| {}, &[7], |it| *it == Cause::Late(SEVEN));
}

#[test]
fn every_stage_names_the_server_that_lost_power() {
    let is_right = |it: &Cause| it.culprit().is_some_and(|it| it.server == 3);
    strike(|job| [6, 7].into_iter().for_each(|it| job.power_off(it)), &[6, 7], is_right);
}

#[test]
fn every_stage_names_the_server_whose_links_are_dead() {
    let is_right = |it: &Cause| it.culprit().is_some_and(|it| it.server == 3);
    strike(|job| job.dead_links.extend([6, 7]), &[], is_right);
}

/// Rank 6 has a pipeline with rank 7, and is a replica of rank 4.
fn stage() -> (Job, [GroupId; 2]) {
    let mut job = Job::new(4, 2);
    let groups = [[6, 7], [4, 6]].map(|it| open(&mut job, &it));
    (job, groups)
}

/// As PyTorch's `irecv` is, until it is waited for.
#[test]
fn a_receive_that_is_only_posted_excuses_nobody_until_it_is_waited_for() {
    for (is_awaited, late) in [(false, SIX), (true, SEVEN)] {
        let (mut job, [stages, replicas]) = stage();
        let now = job.now;
        let ticket = job.engine(6).submit(now, stages, receive(Some(1)), Duration::MAX);
        job.run_for(DEADLINE);
        if is_awaited {
            job.engine(6).limit(stages, Some(ticket), now + 3 * DEADLINE);
        }
        assert_eq!(cause(&mut job, 4, replicas), Cause::Late(late));
    }
}

#[test]
fn a_short_wait_for_a_message_does_not_excuse_a_late_rank() {
    let (mut job, [stages, replicas]) = stage();
    let ticket = start(&mut job, 4, replicas);
    job.submit(6, stages, receive(Some(1)));
    job.run_for(DEADLINE / 3);
    job.submit(7, stages, deliver(0));
    let result = job.wait(ticket).result;
    assert!(matches!(result, Err(Error::Failed { cause: Cause::Late(SIX), .. })), "{result:?}");
}

/// No one wait is long. Those that are too short to ask about name nobody.
#[test]
fn many_waits_for_a_slow_stage_add_up() {
    for (parts, expected) in [(100, Cause::Waiting), (2, Cause::Late(SEVEN))] {
        let (mut job, [stages, replicas]) = stage();
        let ticket = start(&mut job, 4, replicas);
        while !job.has_ended(ticket) {
            job.submit(6, stages, receive(Some(1)));
            job.run_for(DEADLINE / parts);
            job.submit(7, stages, deliver(0));
            job.run_for(DEADLINE / parts / 4);
        }
        let Err(Error::Failed { cause, .. }) = job.wait(ticket).result else { panic!() };
        assert_eq!(cause, expected);
    }
}

#[test]
fn nobody_is_named_for_a_receive_from_anyone_or_for_a_circle_of_receives() {
    for from in [None, Some(1)] {
        let (mut job, [stages, replicas]) = stage();
        job.submit(6, stages, receive(from));
        job.submit(7, stages, receive(Some(0)));
        assert_eq!(cause(&mut job, 4, replicas), Cause::Waiting);
    }
}

/// With no third server, only the silent rank's neighbour can show at which end the fault is.
#[test]
fn of_two_servers_one_is_named_only_if_it_can_be_reached() {
    let three = FailedRank { rank: 3, server: 1 };
    for (is_cut_off, expected) in [(false, Cause::Silent(three)), (true, Cause::Waiting)] {
        let mut job = Job::new(2, 2);
        let [stages, replicas] = [[1, 3], [0, 1]].map(|it| open(&mut job, &it));
        match is_cut_off {
            true => job.dead_links.extend([0, 1]),
            false => job.set_paused(3, true),
        }
        job.submit(1, stages, receive(Some(1)));
        assert_eq!(cause(&mut job, 0, replicas), expected);
    }
}

/// A launcher ends the dead rank's neighbour while that one is computing, and has had no error.
#[test]
fn a_stage_that_its_launcher_ends_passes_on_a_failure_that_it_has_not_met() {
    let (mut job, [stages, replicas]) = stage();
    let ticket = job.submit(7, stages, deliver(0));
    job.wait(ticket).result.unwrap();
    job.kill(7);
    job.run_for(DEADLINE / 20);
    job.kill(6);
    assert_eq!(cause(&mut job, 4, replicas), Cause::Exited(SEVEN));
}

#[test]
fn a_stage_that_has_gone_on_with_messages_alone_is_named_for_its_own_death() {
    let (mut job, [stages, replicas]) = stage();
    step(&mut job, stages, &[6, 7]);
    job.kill(7);
    job.run_for(DEADLINE + DEADLINE / 4);
    let ticket = job.submit(6, replicas, receive(Some(0)));
    job.submit(4, replicas, deliver(1));
    job.wait(ticket).result.unwrap();
    job.run_for(PACE);
    job.kill(6);
    assert_eq!(cause(&mut job, 4, replicas), Cause::Exited(SIX));
}
