//! Ranks that have worked apart do not have one state, whatever steps they give.

use graywire_engine::*;
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add};
use crate::harness::Job;
use crate::heard::{ALL, fail, give, open, replace};
use crate::shrinks::{assert_sums, shrink};

/// Step 10 has failed on `members`, who have repeated it by themselves.
fn repeated_by(members: [Rank; 2]) -> Job {
    let mut job = Job::new(3, 1);
    fail(&mut job, &members);
    let pair = shrink(&mut job, WORLD, &members).unwrap();
    for ticket in members.map(|it| job.submit(it, pair, Request::ResyncAt(10))) {
        job.wait(ticket).result.unwrap();
    }
    assert_sums(&mut job, pair, &members);
    job
}

fn mismatch(lowest: u64, highest: u64, leader: Rank) -> [Result<(), Error>; 3] {
    ALL.map(|_| Err(Error::StepMismatch { lowest, highest, leader }))
}

#[test]
fn a_rank_that_was_left_out_takes_the_members_state_whatever_its_step() {
    for (out, members) in [(0, [1, 2]), (1, [0, 2]), (2, [0, 1])] {
        for own in [10, 11, 12] {
            let mut job = repeated_by(members);
            let steps = ALL.map(|it| if it == out { own } else { 11 });
            assert_eq!(give(&mut job, steps), mismatch(own.min(11), 11, members[0]));
            assert_eq!(give(&mut job, [11; 3]), ALL.map(|_| Ok(())));
            assert_sums(&mut job, WORLD, &ALL);
        }
    }
}

#[test]
fn it_does_so_again_if_the_copy_may_have_failed_but_not_once_the_step_has_moved() {
    let mut job = repeated_by([1, 2]);
    for _ in 0..2 {
        assert_eq!(give(&mut job, [11; 3]), mismatch(11, 11, 1));
        assert_eq!(give(&mut job, [11; 3]), ALL.map(|_| Ok(())));
        assert_sums(&mut job, WORLD, &ALL);
    }
    assert_eq!(give(&mut job, [12; 3]), ALL.map(|_| Ok(())));
}

#[test]
fn a_regrowth_needs_a_step_once_the_members_have_made_a_call() {
    for has_called in [false, true] {
        let mut job = Job::new(3, 1);
        let pair = shrink(&mut job, WORLD, &[0, 1]).unwrap();
        if has_called {
            assert_sums(&mut job, pair, &[0, 1]);
        }
        for ticket in ALL.map(|it| job.submit(it, WORLD, Request::Resync)) {
            assert_eq!(job.wait(ticket).result.err(), has_called.then_some(Error::ResyncNeeded));
        }
    }
}

fn resync_with_no_step(job: &mut Job) -> [Option<Error>; 3] {
    ALL.map(|it| job.submit(it, WORLD, Request::Resync)).map(|it| job.wait(it).result.err())
}

#[test]
fn the_next_resync_after_a_mismatch_needs_a_step_since_the_copy_may_be_unfinished() {
    let mut job = Job::new(3, 1);
    assert_eq!(give(&mut job, [42, 42, 0]), mismatch(0, 42, 0));
    for needs_step in [true, false] {
        assert_eq!(give(&mut job, [42; 3]), ALL.map(|_| Ok(())));
        assert_sums(&mut job, WORLD, &ALL);
        assert_eq!(
            resync_with_no_step(&mut job),
            ALL.map(|_| needs_step.then_some(Error::ResyncNeeded))
        );
    }
}

#[test]
fn so_does_that_of_a_rank_which_has_missed_one() {
    let mut job = Job::new(3, 1);
    assert_eq!(resync_with_no_step(&mut job), [None, None, None]);
    job.engine(2).miss_resync(WORLD);
    assert_eq!(resync_with_no_step(&mut job), ALL.map(|_| Some(Error::ResyncNeeded)));
}

#[test]
fn a_recovery_that_times_out_stops_one_caller_alone_and_so_calls_for_a_step() {
    let mut job = Job::new(3, 1);
    fail(&mut job, &[0, 1]);
    fail(&mut job, &[2]);
    assert!(!job.engine(0).must_resync(WORLD));
    let recovery = job.submit(0, WORLD, Request::Join);
    assert!(matches!(job.wait(recovery).result, Err(Error::TimedOut(_))));
    job.join(WORLD, &ALL);
    assert!(ALL.iter().all(|&it| job.engine(it).must_resync(WORLD)));
}

#[test]
fn a_call_that_was_acknowledged_after_a_shrink_is_not_listed_again_after_a_regrowth() {
    let mut job = Job::retrying_in_place(3, 1);
    assert_sums(&mut job, WORLD, &ALL);
    let call = FencedCall { place: 0, step: 0, committed: Some(true) };
    job.engine(1).fence(WORLD, call);
    let pair = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    assert_eq!(job.engine(1).acknowledge(pair), Ok(vec![call]));
    job.join(WORLD, &ALL);
    assert_eq!(job.engine(1).acknowledge(WORLD), Ok(vec![]));
    assert_sums(&mut job, WORLD, &ALL);
}

#[test]
fn a_subgroup_that_all_open_again_begins_anew_though_it_had_been_retried() {
    let mut job = Job::new(3, 1);
    let pair = open(&mut job, WORLD, &[0, 1]);
    assert_sums(&mut job, WORLD, &ALL);
    assert_sums(&mut job, pair, &[0, 1]);
    for rank in [0, 1] {
        let late = add(&mut job, rank, pair, 1);
        job.wait(late).result.unwrap_err();
    }
    job.join(pair, &[0, 1]);
    assert!(job.engine(0).must_resync(pair));
    assert_eq!(give(&mut job, [1; 3]), ALL.map(|_| Ok(())));
    open(&mut job, WORLD, &[0, 1]);
    assert_sums(&mut job, pair, &[0, 1]);
}

#[test]
fn a_constant_step_still_agrees() {
    assert_eq!(give(&mut repeated_by([1, 2]), [10; 3]), ALL.map(|_| Ok(())));
}

#[test]
fn replacements_that_shrink_away_the_only_holder_of_the_state_are_warned() {
    for has_state in [false, true] {
        let mut job = Job::new(3, 1);
        [1, 2].into_iter().for_each(|it| replace(&mut job, it));
        assert_eq!(give(&mut job, [41, 0, 0]), mismatch(0, 41, 0));
        assert_eq!(give(&mut job, [41; 3]), ALL.map(|_| Ok(())));
        if has_state {
            assert_sums(&mut job, WORLD, &ALL);
        }
        job.set_paused(0, true);
        job.run_for(MOMENT);
        let pair = shrink(&mut job, WORLD, &[1, 2]);
        assert_eq!(pair.as_ref().err(), (!has_state).then_some(&Error::Outlived));
    }
}
