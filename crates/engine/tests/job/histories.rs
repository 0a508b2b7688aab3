//! Ranks that have worked apart do not have one state, whatever steps they give.

use graywire_engine::*;
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add};
use crate::harness::Job;
use crate::heard::{ALL, fail, give, open, replace};
use crate::shrinks::{assert_sums, resync, shrink};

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
fn ranks_that_were_apart_copy_one_state_whatever_their_steps() {
    for (out, members) in [(0, [1, 2]), (1, [0, 2]), (2, [0, 1])] {
        for own in [10, 11, 12] {
            let mut job = repeated_by(members);
            let steps = ALL.map(|it| if it == out { own } else { 11 });
            let leader = if own > 11 { out } else { members[0] };
            assert_eq!(give(&mut job, steps), mismatch(own.min(11), own.max(11), leader));
            assert_eq!(give(&mut job, [own.max(11); 3]), ALL.map(|_| Ok(())));
            assert_sums(&mut job, WORLD, &ALL);
        }
    }
}

#[test]
fn they_copy_again_only_if_some_rank_has_had_an_error_in_that_step() {
    for erring in [None, Some(0), Some(2)] {
        for next in [[11; 3], [12; 3], [12, 11, 11]] {
            let mut job = repeated_by([1, 2]);
            assert_eq!(give(&mut job, [11; 3]), mismatch(11, 11, 1));
            assert_eq!(give(&mut job, [11; 3]), ALL.map(|_| Ok(())));
            assert_sums(&mut job, WORLD, &ALL);
            erring.into_iter().for_each(|it| job.engine(it).handle_heard(Heard::in_group(WORLD)));
            let told = give(&mut job, next).map(|it| match it {
                Err(Error::StepMismatch { highest, leader, .. }) => Some((highest, leader.min(1))),
                other => other.map(|()| None).unwrap(),
            });
            let due = if next == [12, 11, 11] {
                Some((12, 0))
            } else {
                erring.filter(|_| next[0] == 11).map(|_| (11, 1))
            };
            assert_eq!(told, [due; 3], "{erring:?} {next:?}");
        }
    }
}

#[test]
fn a_step_that_has_varied_is_no_constant_though_it_comes_round_again() {
    let mut job = repeated_by([1, 2]);
    let now = job.now;
    let pair = job.engine(1).open(now, &shrunk_name(WORLD, 1), &[1, 2]).unwrap();
    for ticket in [1, 2].map(|it| job.submit(it, pair, Request::ResyncAt(8))) {
        job.wait(ticket).result.unwrap();
    }
    assert_sums(&mut job, pair, &[1, 2]);
    assert_eq!(give(&mut job, [10; 3]), mismatch(10, 10, 1));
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
    for request in [Request::Join, Request::Resync] {
        let mut job = Job::new(3, 1);
        fail(&mut job, &[0, 1]);
        fail(&mut job, &[2]);
        assert!(!job.engine(0).must_resync(WORLD));
        let recovery = job.submit(0, WORLD, request);
        assert!(matches!(job.wait(recovery).result, Err(Error::TimedOut(_))));
        let pair = shrink(&mut job, WORLD, &[0, 1]).unwrap();
        assert!([0, 1].iter().all(|&it| job.engine(it).must_resync(pair)));
    }
}

/// FA4. Rank 0 may have skipped a step for its timeout, and rank 1 has had none.
#[test]
fn so_does_a_shrink_that_times_out() {
    let mut job = Job::new(3, 1);
    assert!(matches!(shrink_alone(&mut job), Err(Error::TimedOut(_))));
    let pair = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    for ticket in [0, 1].map(|it| add(&mut job, it, pair, 1)) {
        assert_eq!(job.wait(ticket).result, Err(Error::ResyncNeeded));
    }
    resync(&mut job, pair, &[0, 1]);
    assert_sums(&mut job, pair, &[0, 1]);
}

fn shrink_alone(job: &mut Job) -> Result<Done, Error> {
    let ticket = job.submit(0, WORLD, Request::Shrink { origin: WORLD, ranks: vec![0, 1] });
    job.wait(ticket).result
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
