//! Who is named when several ranks are late, or none is by much.

use graywire_engine::{Cause, Error};

use crate::failures::{assert_all_fail, start_all_but};
use crate::harness::{DEADLINE, Job};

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
