//! A call that has failed only on a process which then dies, with no neighbour to read of it.

use std::time::Duration;

use graywire_engine::Error;
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add, assert_fails};
use crate::harness::Job;
use crate::shrinks::{assert_sums, cut_apart};

/// Fails a call on all, and then so many more on `rank` alone.
fn run_ahead(job: &mut Job, rank: Rank, calls: usize, disturb: impl FnOnce(&mut Job)) {
    assert_fails(job, 0, WORLD);
    (1..job.ranks().len() as Rank).for_each(|it| _ = assert_fails(job, it, WORLD));
    job.run_for(MOMENT);
    disturb(job);
    (0..calls).for_each(|_| _ = assert_fails(job, rank, WORLD));
}

fn replace(job: &mut Job, ranks: &[Rank]) {
    ranks.iter().for_each(|&rank| job.kill(rank));
    job.cut.clear();
    ranks.iter().for_each(|&rank| job.start(rank));
    job.run_for(MOMENT);
    job.join(WORLD, &job.ranks());
}

#[track_caller]
fn assert_orphans(job: &mut Job, calls: usize) {
    let ranks = job.ranks();
    for _ in 0..calls {
        for ticket in Vec::from_iter(ranks.iter().map(|&rank| add(job, rank, WORLD, 1))) {
            let result = job.wait(ticket).result;
            assert!(matches!(result, Err(Error::Failed { .. })), "a failed call is {result:?}");
        }
    }
    job.join(WORLD, &ranks);
    assert_sums(job, WORLD, &ranks);
}

#[test]
fn it_fails_on_the_others_though_its_whole_server_has_died() {
    for (servers, nics, dead) in
        [(2, 1, &[1][..]), (2, 1, &[0]), (4, 1, &[3]), (3, 2, &[2, 3]), (1, 3, &[1])]
    {
        let mut job = Job::new(servers, nics);
        run_ahead(&mut job, dead[0], 2, |_| {});
        replace(&mut job, dead);
        assert_orphans(&mut job, 2);
    }
}

#[test]
fn and_if_one_of_its_keepers_is_out_of_reach_or_two_have_exited() {
    let mut job = Job::new(4, 1);
    run_ahead(&mut job, 2, 1, |job| cut_apart(job, &[2], &[3]));
    replace(&mut job, &[2]);
    assert_orphans(&mut job, 1);

    let mut job = Job::new(5, 1);
    run_ahead(&mut job, 2, 1, |job| {
        [1, 3].into_iter().for_each(|rank| job.kill(rank));
        job.run_for(MOMENT);
    });
    [1, 3].into_iter().for_each(|rank| job.start(rank));
    replace(&mut job, &[2]);
    assert_orphans(&mut job, 1);
}

#[test]
fn and_if_it_was_cut_off_until_some_time_before_it_died() {
    let mut job = Job::new(3, 1);
    run_ahead(&mut job, 2, 100, |job| cut_apart(job, &[2], &[0, 1]));
    job.run_for(Duration::from_secs(2));
    job.cut.clear();
    job.run_for(Duration::from_secs(2));
    replace(&mut job, &[2]);
    assert_orphans(&mut job, 100);
}

#[test]
fn a_count_that_a_join_has_agreed_on_outlives_all_who_brought_it() {
    let mut job = Job::new(4, 1);
    run_ahead(&mut job, 2, 1, |_| {});
    job.join(WORLD, &job.ranks());
    replace(&mut job, &[1, 2, 3]);
    assert_orphans(&mut job, 1);
}

/// The others cannot tell this from a run in which it died before the call.
#[test]
#[should_panic = "a failed call is Ok"]
fn known_issue_a_call_that_failed_on_a_process_that_died_cut_off_succeeds() {
    let mut job = Job::new(3, 1);
    run_ahead(&mut job, 2, 1, |job| cut_apart(job, &[2], &[0, 1]));
    replace(&mut job, &[2]);
    assert_orphans(&mut job, 1);
}
