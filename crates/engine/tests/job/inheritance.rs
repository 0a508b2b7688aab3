//! The count of calls goes on through a shrink only if all members mean the same by it.

use graywire_engine::{Error, GroupId, Request};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add, assert_fails};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::{assert_sums, cut_apart, outcome, regrow_without_telling, resync, shrink};

#[track_caller]
fn assert_needs_resync(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    for ticket in Vec::from_iter(ranks.iter().map(|&rank| add(job, rank, group, 1))) {
        assert!(job.wait(ticket).result.is_err(), "different calls were added up");
    }
    resync(job, group, ranks);
    assert_sums(job, group, ranks);
}

/// Each member asks on the communicator that it takes for the job.
fn shrink_from(job: &mut Job, parents: &[(Rank, GroupId)]) -> GroupId {
    let ranks = Vec::from_iter(parents.iter().map(|it| it.0));
    let request = || Request::Shrink { origin: WORLD, ranks: ranks.clone() };
    let tickets =
        parents.iter().map(|&(rank, parent)| job.submit(rank, parent, request())).collect();
    outcome(job, tickets).unwrap()
}

#[test]
fn a_member_that_may_have_missed_a_resync_is_fenced_after_a_shrink() {
    let mut job = Job::new(5, 1);
    regrow_without_telling(&mut job, &[3, 4], &[0, 1, 2]);
    job.set_paused(1, false);
    job.set_paused(2, false);
    let group = shrink(&mut job, WORLD, &[2, 3, 4]).unwrap();
    assert_needs_resync(&mut job, group, &[2, 3, 4]);
}

#[test]
fn so_is_one_that_has_missed_the_regrowth() {
    let mut job = Job::new(5, 1);
    let first = shrink(&mut job, WORLD, &[3, 4]).unwrap();
    regrow_without_telling(&mut job, &[4], &[0, 1, 2, 3]);
    (0..4).for_each(|rank| job.set_paused(rank, false));
    let group = shrink_from(&mut job, &[(2, WORLD), (4, first)]);
    assert_needs_resync(&mut job, group, &[2, 4]);
}

#[test]
fn so_is_one_that_has_missed_the_last_shrink_and_made_calls_since() {
    let mut job = Job::new(4, 1);
    let request = || Request::Shrink { origin: WORLD, ranks: vec![0, 1, 2] };
    let missed = job.submit(1, WORLD, request());
    job.run_for(MOMENT);
    job.set_paused(1, true);
    let tickets = Vec::from([0, 2].map(|rank| job.submit(rank, WORLD, request())));
    tickets.into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
    let (now, name) = (job.now, graywire_engine::shrunk_name(WORLD, 1));
    let first = job.engine(0).open(now, &name, &[0, 1, 2]).unwrap();
    job.run_for(DEADLINE);
    job.set_paused(1, false);
    assert_eq!(job.wait(missed).result, Err(Error::TimedOut(DEADLINE)));
    job.run_for(MOMENT);
    assert_fails(&mut job, 1, WORLD);
    let group = shrink_from(&mut job, &[(0, first), (1, WORLD)]);
    assert_needs_resync(&mut job, group, &[0, 1]);
}

#[test]
fn a_recovery_that_has_timed_out_fences_nobody_after_a_shrink() {
    let mut job = Job::retrying_in_place(3, 1);
    job.set_paused(0, true);
    for rank in [1, 2] {
        assert_fails(&mut job, rank, WORLD);
    }
    for ticket in [1, 2].map(|rank| job.submit(rank, WORLD, Request::Join)) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    let group = shrink(&mut job, WORLD, &[1, 2]).unwrap();
    assert_sums(&mut job, group, &[1, 2]);
}

/// Ranks 3 and 4 join a shrunk communicator, and find no quorum for it.
fn shrink_in_vain(job: &mut Job, parent: GroupId) {
    cut_apart(job, &[3, 4], &[0, 1, 2]);
    assert_eq!(shrink(job, parent, &[3, 4]), Err(Error::TimedOut(DEADLINE)));
    job.cut.clear();
}

#[test]
fn a_shrink_that_is_tried_again_at_once_fences_nobody() {
    let mut job = Job::retrying_in_place(5, 1);
    shrink_in_vain(&mut job, WORLD);
    let group = shrink(&mut job, WORLD, &[3, 4]).unwrap();
    assert_sums(&mut job, group, &[3, 4]);
}

#[test]
fn a_shrink_that_once_timed_out_does_not_forget_a_resync_that_was_missed_since() {
    let mut job = Job::retrying_in_place(5, 1);
    shrink_in_vain(&mut job, WORLD);
    regrow_without_telling(&mut job, &[4], &[0, 1, 2, 3]);
    (0..4).for_each(|rank| job.set_paused(rank, false));
    job.run_for(DEADLINE);
    let group = shrink(&mut job, WORLD, &[3, 4]).unwrap();
    assert_needs_resync(&mut job, group, &[3, 4]);
}

/// The whole job's count is far below the one that the first try took from the shrunk job.
#[test]
fn nor_that_its_members_have_stopped_at_different_calls_of_another_communicator() {
    let mut job = Job::retrying_in_place(6, 1);
    let first = shrink(&mut job, WORLD, &[0, 1, 2, 3, 4]).unwrap();
    (0..3).for_each(|_| assert_sums(&mut job, first, &[0, 1, 2, 3, 4]));
    shrink_in_vain(&mut job, first);
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4, 5]);
    assert_fails(&mut job, 3, WORLD);
    let group = shrink(&mut job, WORLD, &[3, 4]).unwrap();
    assert_needs_resync(&mut job, group, &[3, 4]);
}

/// Ranks 0 and 1 have gone on without rank 2 for so many calls.
fn job_without_rank_2(calls: usize) -> Job {
    let mut job = Job::new(3, 1);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    (0..calls).for_each(|_| assert_sums(&mut job, group, &[0, 1]));
    job
}

#[test]
fn winners_that_have_gone_on_cannot_come_back_by_a_recovery() {
    for shrinks_again in [false, true] {
        let mut job = job_without_rank_2(2);
        job.join(WORLD, &[0, 1, 2]);
        let ranks = &[0, 1, 2][usize::from(shrinks_again)..];
        let group = if shrinks_again { shrink(&mut job, WORLD, ranks).unwrap() } else { WORLD };
        assert_needs_resync(&mut job, group, ranks);
    }
}

#[test]
fn they_can_if_they_have_made_no_call_or_give_a_step_with_replacements() {
    for calls in [0, 2] {
        let mut job = job_without_rank_2(calls);
        if calls > 0 {
            job.kill(2);
            job.start(2);
            job.run_for(MOMENT);
        }
        job.admit(WORLD, &[0, 1, 2]);
        assert_sums(&mut job, WORLD, &[0, 1, 2]);
    }
}

#[test]
fn but_not_if_they_may_have_stopped_at_different_calls() {
    let mut job = Job::new(3, 1);
    job.kill(2);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    assert_fails(&mut job, 0, group);
    job.start(2);
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1, 2]);
    assert_needs_resync(&mut job, WORLD, &[0, 1, 2]);
}

#[test]
fn nor_if_they_had_stopped_at_different_calls_before_they_resynced_the_shrunk_job() {
    let mut job = Job::new(3, 1);
    job.kill(2);
    assert_fails(&mut job, 0, WORLD);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    resync(&mut job, group, &[0, 1]);
    assert_sums(&mut job, group, &[0, 1]);
    job.start(2);
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1, 2]);
    // Rank 1 skips the call that it seems to be behind by.
    let skipped = add(&mut job, 1, WORLD, 1);
    assert!(job.wait(skipped).result.is_err());
    job.submit(1, WORLD, Request::Join);
    assert_needs_resync(&mut job, WORLD, &[0, 1, 2]);
}

#[test]
fn nor_can_they_go_back_to_a_shrunk_job_from_different_calls_of_the_whole() {
    let mut job = Job::new(3, 1);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    resync(&mut job, WORLD, &[0, 1, 2]);
    assert_fails(&mut job, 0, WORLD);
    job.join(group, &[0, 1]);
    assert_needs_resync(&mut job, group, &[0, 1]);
}

/// Rank 2 has been told that one call more has failed than the others have made, and has then been killed.
fn orphan_a_call(job: &mut Job) {
    assert_fails(job, 2, WORLD);
    job.kill(2);
}

#[test]
fn members_that_are_behind_a_dead_process_must_resync_after_a_shrink_with_its_replacement() {
    for has_asked_first in [false, true] {
        let mut job = Job::new(3, 1);
        let request = || Request::Shrink { origin: WORLD, ranks: vec![1, 2] };
        let early = has_asked_first.then(|| job.submit(1, WORLD, request()));
        job.run_for(MOMENT);
        orphan_a_call(&mut job);
        job.start(2);
        let first = early.unwrap_or_else(|| job.submit(1, WORLD, request()));
        let tickets = vec![first, job.submit(2, WORLD, request())];
        let group = outcome(&mut job, tickets).unwrap();
        assert_needs_resync(&mut job, group, &[1, 2]);
    }
}

#[test]
fn they_need_not_if_its_rank_is_shrunk_away() {
    let mut job = Job::new(3, 1);
    orphan_a_call(&mut job);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    assert_sums(&mut job, group, &[0, 1]);
}

#[test]
fn they_must_when_the_job_grows_whole_by_a_recovery() {
    let mut job = Job::new(3, 1);
    orphan_a_call(&mut job);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    assert_sums(&mut job, group, &[0, 1]);
    job.start(2);
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1, 2]);
    assert_needs_resync(&mut job, WORLD, &[0, 1, 2]);
}

#[test]
fn a_replacement_brings_no_failures_that_the_parent_had_after_the_shrink() {
    let mut job = Job::new(3, 1);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    (0..3).for_each(|_| _ = assert_fails(&mut job, 0, WORLD));
    job.kill(1);
    job.start(1);
    job.run_for(MOMENT);
    let recovery = job.submit(0, group, Request::Join);
    let entry = job.submit(1, WORLD, Request::Shrink { origin: WORLD, ranks: vec![0, 1] });
    job.wait(entry).result.unwrap();
    let (now, name) = (job.now, graywire_engine::shrunk_name(WORLD, 1));
    job.engine(1).open(now, &name, &[0, 1]).unwrap();
    job.wait(recovery).result.unwrap();
    job.give_step(group, &[0, 1]);
    assert_sums(&mut job, group, &[0, 1]);
}
