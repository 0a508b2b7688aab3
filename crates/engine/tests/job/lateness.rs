//! Who is named when several ranks are late, or none is by much.

use std::time::Duration;

use graywire_engine::{Cause, Error, GroupId, Request};
use graywire_plan::Collective;

use crate::failures::{assert_all_fail, start_all_but};
use crate::harness::{DEADLINE, Job, buffers, call};

/// Rank 1 sees only the root, which is late, and only the root sees rank 2, which is later.
#[test]
fn of_two_late_ranks_the_later_is_named() {
    let mut job = Job::new(3, 1);
    let first = job.all_reduce(1, 1000);
    job.run_for(DEADLINE * 5 / 8);
    let second = job.all_reduce(0, 1000);
    let message = "step 0 failed: rank 2 (server 2) had not made the call by the deadline";
    assert_all_fail(&mut job, vec![first, second], message);
}

/// Only the root could see rank 2, and it has not made the call either.
#[test]
fn a_rank_that_has_stopped_is_found_behind_one_that_is_late() {
    let mut job = Job::new(3, 1);
    job.set_paused(2, true);
    let tickets = start_all_but(&mut job, &[0, 2]);
    assert_all_fail(&mut job, tickets, "step 0 failed: rank 2 (server 2) stopped answering");
}

/// The deadline of each runs from the moment that it was queued.
#[test]
fn a_rank_that_queues_more_calls_than_fit_a_deadline_has_nobody_named() {
    let mut job = Job::new(3, 1);
    let queued = [1; 6].map(|rank| job.all_reduce(rank, 1000));
    for _ in 0..5 {
        job.run_for(DEADLINE / 5);
        start_all_but(&mut job, &[1]);
    }
    let result = job.wait(queued[5]).result;
    assert!(matches!(result, Err(Error::Failed { cause: Cause::Deadline, .. })), "{result:?}");
}

/// Steps have committed since the stall, so it has cost this one nothing, though it is less than a deadline ago.
#[test]
fn a_stall_that_was_over_before_the_step_began_is_not_named() {
    let deadline = DEADLINE / 2;
    let start = |job: &mut Job, is_called: &dyn Fn(&u32) -> bool| {
        let (now, ranks) = (job.now, job.ranks().into_iter().filter(is_called));
        Vec::from_iter(ranks.map(|rank| {
            let request = Request::Collective(call(Collective::AllReduce, 1), buffers(&[1], 1));
            (rank, job.engine(rank).submit(now, GroupId::WORLD, request, deadline))
        }))
    };
    for (gap, nics) in [0, 1, 4, 7].into_iter().flat_map(|gap| [(gap, 1), (gap, 2)]) {
        let mut job = Job::new(4, nics);
        let (stalled, late) = (2 * nics, nics);
        let first = start(&mut job, &|_| true);
        job.set_paused(stalled, true);
        job.run_for(deadline * 5 / 8);
        job.set_paused(stalled, false);
        first.into_iter().for_each(|ticket| assert!(job.wait(ticket).result.is_ok()));
        job.run_for(deadline * gap / 16);
        for ticket in start(&mut job, &|_| true) {
            assert!(job.wait(ticket).result.is_ok());
        }
        let tickets = start(&mut job, &|&rank| rank != late);
        let message =
            format!("step 2 failed: rank {late} (server 1) had not made the call by the deadline");
        assert_all_fail(&mut job, tickets, &message);
    }
}

/// Calls commit in order and an epoch ends for all of them at once, so the later call's alarm ends the earlier too.
#[test]
#[should_panic = "the earlier call failed"]
fn known_issue_a_later_calls_short_deadline_fails_an_earlier_call() {
    let mut job = Job::new(3, 1);
    let earlier = start_all_but(&mut job, &[2]);
    let (now, barrier) = (job.now, call(Collective::Barrier, 0));
    let later = Request::Collective(barrier, buffers(&[], 0));
    job.engine(0).submit(now, GroupId::WORLD, later, DEADLINE / 8);
    job.run_for(DEADLINE / 4);
    job.all_reduce(2, 1000);
    assert!(job.wait(earlier[0]).result.is_ok(), "the earlier call failed");
}

/// Rank 0 has halved its deadline. Rank 2 is paused for `pause`, and rank 1 reads too slowly for half a deadline.
fn fail_at_half_the_deadline(pause: Duration, message: &str) {
    let mut job = Job::new(3, 1);
    job.reading_time.insert(1, Duration::from_millis(1));
    let tickets = Vec::from_iter((0..3).map(|rank| job.all_reduce(rank, 2_000_000)));
    job.engine(0).bring_forward(|_| Some(DEADLINE / 2));
    job.set_paused(2, true);
    job.run_for(pause);
    job.set_paused(2, false);
    assert_all_fail(&mut job, tickets[..2].to_vec(), message);
}

#[test]
fn a_shortened_deadline_is_blamed_before_a_pause_that_is_over() {
    let message = "step 0 failed: rank 0 (server 0) ended the step 1s early, to allow for its waits for a core or \
        for answers, or for copying results out, and every rank is running; give the job more cores or a longer deadline";
    fail_at_half_the_deadline(DEADLINE / 4, message);
}

#[test]
fn but_not_before_one_that_goes_on() {
    fail_at_half_the_deadline(DEADLINE / 2, "step 0 failed: rank 2 (server 2) stopped answering");
}

/// The deadline stays, and the alarm comes 750 ms sooner.
#[test]
fn a_margin_that_has_grown_is_blamed_as_a_shortened_deadline_is() {
    let mut job = Job::new(3, 1);
    job.reading_time.insert(1, Duration::from_millis(1));
    job.engine(0).handle_settling_delay(DEADLINE);
    let tickets = Vec::from_iter((0..3).map(|rank| job.all_reduce(rank, 2_000_000)));
    let result = job.wait(tickets[0]).result;
    let Err(Error::Failed { cause: Cause::Shortened(who, by), .. }) = result else {
        panic!("{result:?}")
    };
    assert_eq!((who.rank, by.as_millis()), (0, 750));
}
