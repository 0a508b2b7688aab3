//! No healthy rank is fenced because others keep a slower pace, or because the store is silent.

use std::time::Duration;

use graywire_engine::{Error, GroupId, Request, Ticket, settling_margin};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::counting::WORLD;
use crate::harness::{DEADLINE, Job, buffers, call};
use crate::meshes::open;

const LONG: Duration = Duration::from_secs(60);
const SHORT: Duration = Duration::from_millis(300);
const LAYOUTS: [(u32, u32); 7] = [(1, 3), (2, 1), (2, 2), (3, 2), (4, 1), (9, 1), (36, 2)];

fn sum(job: &mut Job, rank: Rank, group: GroupId, size: usize, within: Duration) -> (Rank, Ticket) {
    let request =
        Request::Collective(call(Collective::AllReduce, size), buffers(&vec![1; size], size));
    let now = job.now;
    (rank, job.engine(rank).submit(now, group, request, within))
}

/// A job whose last call had a long deadline, and whose store has since fallen silent.
fn storeless(servers: u32, nics: u32) -> Job {
    let mut job = Job::new(servers, nics);
    let tickets = Vec::from_iter((0..servers * nics).map(|it| sum(&mut job, it, WORLD, 1, LONG)));
    tickets.into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
    job.store_is_down = true;
    let now = job.now;
    job.ranks().into_iter().for_each(|rank| job.engine(rank).handle_store_silence(Some(now)));
    job
}

/// Each layout, with its first rank, its last and two between.
fn callers() -> impl Iterator<Item = (u32, u32, Rank)> {
    LAYOUTS.into_iter().flat_map(|(servers, nics)| {
        let size = servers * nics;
        [0, 1, size / 2, size - 1].map(|rank| (servers, nics, rank))
    })
}

#[track_caller]
fn assert_fails(job: &mut Job, ticket: (Rank, Ticket)) {
    let (result, size) = (job.wait(ticket).result, job.ranks().len());
    assert!(matches!(result, Err(Error::Failed { .. })), "rank {} of {size}: {result:?}", ticket.0);
}

#[test]
fn idle_deciders_keep_the_pace_of_a_short_call() {
    for (servers, nics, rank) in callers() {
        let job = &mut storeless(servers, nics);
        let ticket = sum(job, rank, WORLD, 1, SHORT);
        assert_fails(job, ticket);
    }
}

#[test]
fn and_so_do_those_of_a_subgroup_that_has_had_no_call() {
    for rank in [1, 2] {
        let job = &mut storeless(4, 1);
        let group = open(job, &[1, 2]);
        let ticket = sum(job, rank, group, 1, SHORT);
        assert_fails(job, ticket);
    }
}

#[test]
fn and_those_that_gave_the_same_call_a_long_deadline() {
    for (servers, nics, rank) in callers().filter(|it| it.0 > 2) {
        let (job, size) = (&mut storeless(servers, nics), servers * nics);
        let lost = (rank + nics) % size;
        job.set_paused(lost, true);
        let start = |it| sum(job, it, WORLD, 1, if it == rank { SHORT } else { LONG });
        let tickets = Vec::from_iter((0..size).filter(|&it| it != lost).map(start));
        tickets.into_iter().for_each(|it| assert_fails(job, it));
    }
}

/// The deciders would wait for more members to describe their calls.
#[test]
fn short_calls_that_differ_fail_though_no_decider_has_made_one() {
    for late_ms in [0, 100, 200] {
        let job = &mut storeless(4, 2);
        let first = sum(job, 4, WORLD, 1, SHORT);
        job.run_for(Duration::from_millis(late_ms));
        let second = sum(job, 5, WORLD, 2, SHORT);
        [first, second].into_iter().for_each(|it| assert_fails(job, it));
    }
}

/// Each answer is a little slow, so none has come when a fifth of the margin is over.
#[test]
fn a_store_that_has_long_been_silent_takes_nothing_from_the_margin() {
    let job = &mut storeless(3, 2);
    [0, 1].into_iter().for_each(|rank| job.power_off(rank));
    let tickets = Vec::from_iter((2..6).map(|rank| job.all_reduce(rank, 1)));
    job.run_for(DEADLINE - Duration::from_millis(400));
    job.deaf.insert(3);
    job.muted.insert((2, 3));
    job.run_for(Duration::from_millis(220));
    (job.deaf, job.muted) = Default::default();
    tickets.into_iter().for_each(|it| assert_fails(job, it));
}

/// A deadline of 1 s has a margin of 250 ms, and half of that deadline would have 125.
#[test]
fn a_deadline_that_is_brought_forward_keeps_its_margin() {
    let job = &mut Job::new(3, 1);
    [1, 2].into_iter().for_each(|rank| job.set_paused(rank, true));
    job.lagging.insert(0, Duration::from_millis(70));
    let ticket = sum(job, 0, WORLD, 1, DEADLINE / 2);
    job.engine(0).bring_forward(|_| Some(DEADLINE / 4));
    assert_fails(job, ticket);
}

#[test]
fn the_default_deadline_leaves_time_for_deciders_that_stall_for_seconds() {
    let (job, deadline) = (&mut storeless(3, 1), Duration::from_secs(300));
    let ticket = sum(job, 0, WORLD, 1, deadline);
    job.run_for(deadline - settling_margin(deadline) - SHORT);
    for is_paused in [true, false] {
        [1, 2].into_iter().for_each(|rank| job.set_paused(rank, is_paused));
        job.run_for(Duration::from_secs(5));
    }
    assert_fails(job, ticket);
}
