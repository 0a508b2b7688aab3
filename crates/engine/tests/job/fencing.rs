//! A caller that was fenced goes on only once it has been told how its calls ended.

use graywire_engine::{Cause, Error, FencedCall, Request};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add, assert_fails, assert_in_step};
use crate::harness::{Job, buffers, call};

#[track_caller]
fn assert_fenced(job: &mut Job, rank: Rank) {
    let ticket = add(job, rank, WORLD, 1);
    assert!(matches!(job.wait(ticket).result, Err(Error::Fenced { .. })));
}

/// Rank 1 has given up on two calls. It had voted for the first, which is OK on rank 0, and the second has failed.
fn one_committed_and_one_failed() -> Job {
    let mut job = Job::new(1, 2);
    let first = [0, 1].map(|rank| add(&mut job, rank, WORLD, 1));
    while job.events.iter().all(|it| !matches!(it, (1, graywire_engine::Event::Held { .. }))) {
        job.run_for(MOMENT / 1000);
    }
    let (second, now) = (add(&mut job, 1, WORLD, 1), job.now);
    job.engine(1).abandon(now, WORLD);
    for ticket in [first[1], second] {
        assert!(matches!(job.wait(ticket).result, Err(Error::Fenced { .. })));
    }
    assert!(matches!(job.engine(1).acknowledge(WORLD), Err(Error::Fenced { .. })));
    assert_eq!(job.wait(first[0]).output, [2]);
    assert_fails(&mut job, 0, WORLD);
    job.join(WORLD, &[0, 1]);
    job
}

fn ended(place: u64, committed: bool) -> FencedCall {
    FencedCall { place, step: place, committed: Some(committed) }
}

#[test]
fn recovery_says_how_each_fenced_call_ended() {
    let mut job = one_committed_and_one_failed();
    assert_eq!(job.engine(1).acknowledge(WORLD), Ok(vec![ended(0, true), ended(1, false)]));
    assert_in_step(&mut job, WORLD);
}

#[test]
fn calls_are_counted_and_fenced_until_that_is_acknowledged() {
    let mut job = one_committed_and_one_failed();
    assert_fenced(&mut job, 1);
    assert!(
        matches!(assert_fails(&mut job, 0, WORLD), Cause::Unacknowledged(who) if who.rank == 1)
    );
    job.join(WORLD, &[0, 1]);
    assert_eq!(job.engine(1).acknowledge(WORLD).unwrap()[2..], [ended(2, false)]);
    assert_in_step(&mut job, WORLD);
}

#[test]
fn a_resync_needs_no_acknowledgement() {
    let mut job = one_committed_and_one_failed();
    for ticket in [0, 1].map(|rank| job.submit(rank, WORLD, Request::Resync)) {
        job.wait(ticket).result.unwrap();
    }
    assert_in_step(&mut job, WORLD);
}

#[test]
fn a_call_that_is_refused_only_by_the_engine_is_counted_and_fails_on_every_rank() {
    let mut job = Job::new(2, 1);
    let invalid = Request::Collective(call(Collective::AllReduce, 1), buffers(&[1], 2));
    let mut tickets = vec![job.submit(1, WORLD, invalid)];
    tickets.extend([1, 0, 0].map(|rank| add(&mut job, rank, WORLD, 1)));
    for (ticket, place) in tickets.into_iter().zip([0, 1, 0, 1]) {
        let error = job.wait(ticket).result.unwrap_err();
        assert!(
            matches!(&error, Error::Failed { step, cause: Cause::Invalid(who, _), .. } if (*step, who.rank) == (place, 1)),
            "{error:?}"
        );
    }
    job.join(WORLD, &[0, 1]);
    assert_in_step(&mut job, WORLD);
}
