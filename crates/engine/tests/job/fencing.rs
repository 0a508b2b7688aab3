//! A caller that was fenced goes on only once it has been told how its calls ended.

use graywire_engine::{Cause, Error, Event, FencedCall, Request};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::counting::{
    MOMENT, WORLD, add, assert_fails, assert_in_step, assert_only_a_step_goes_on,
};
use crate::harness::{Job, buffers, call, on_both_paths};

#[track_caller]
fn assert_fenced(job: &mut Job, rank: Rank) {
    let ticket = add(job, rank, WORLD, 1);
    assert!(matches!(job.wait(ticket).result, Err(Error::Fenced { .. })));
}

/// Rank 1 has given up on two calls. It had voted for the first, which is OK on rank 0, and the second has failed.
fn one_committed_and_one_failed() -> Job {
    split(Job::new(1, 2))
}

fn split(mut job: Job) -> Job {
    let first = [0, 1].map(|rank| add(&mut job, rank, WORLD, 1));
    while job.events.iter().all(|it| !matches!(it, (1, Event::Held { .. }))) {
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
    on_both_paths(|| {
        let mut job = split(Job::retrying_in_place(1, 2));
        assert_eq!(job.engine(1).acknowledge(WORLD), Ok(vec![ended(0, true), ended(1, false)]));
        assert_in_step(&mut job, WORLD);
    });
}

#[test]
fn after_a_fenced_call_that_committed_no_call_runs_until_all_give_a_step() {
    on_both_paths(|| {
        let mut job = one_committed_and_one_failed();
        assert_eq!(job.engine(1).acknowledge(WORLD), Ok(vec![ended(0, true), ended(1, false)]));
        assert!(job.engine(1).must_resync(WORLD));
        for ticket in [0, 1].map(|rank| add(&mut job, rank, WORLD, 1)) {
            assert!(matches!(job.wait(ticket).result, Err(Error::Failed { .. })));
        }
        job.join(WORLD, &[0, 1]);
        let retries = [0, 1].map(|rank| add(&mut job, rank, WORLD, 1));
        assert_only_a_step_goes_on(&mut job, retries);
    });
}

#[test]
fn calls_are_counted_and_fenced_until_that_is_acknowledged() {
    on_both_paths(|| {
        for in_place in [false, true] {
            let mut job = split(Job::adjusted(1, 2, |it| it.config.retry_in_place = in_place));
            assert_fenced(&mut job, 1);
            assert!(
                matches!(assert_fails(&mut job, 0, WORLD), Cause::Unacknowledged(who) if who.rank == 1)
            );
            job.join(WORLD, &[0, 1]);
            assert_eq!(job.engine(1).acknowledge(WORLD).unwrap()[2..], [ended(2, false)]);
            assert_eq!(job.engine(1).must_resync(WORLD), !in_place);
            if !in_place {
                assert_eq!(resync(&mut job, || Request::ResyncAt(0)), [Ok(()), Ok(())]);
            }
            assert_in_step(&mut job, WORLD);
        }
    });
}

fn resync(job: &mut Job, request: fn() -> Request) -> [Result<(), Error>; 2] {
    [0, 1].map(|rank| job.submit(rank, WORLD, request())).map(|it| job.wait(it).result.map(drop))
}

const NEEDS_STEP: [Result<(), Error>; 2] = [const { Err(Error::ResyncNeeded) }; 2];

#[test]
fn a_resync_needs_no_acknowledgement_but_a_step_if_a_fenced_call_committed() {
    on_both_paths(|| {
        let mut job = one_committed_and_one_failed();
        assert_eq!(resync(&mut job, || Request::Resync), NEEDS_STEP);
        assert_eq!(resync(&mut job, || Request::ResyncAt(0)), [Ok(()), Ok(())]);
        assert_in_step(&mut job, WORLD);

        let mut job = one_committed_and_one_failed();
        job.engine(1).acknowledge(WORLD).unwrap();
        assert_eq!(resync(&mut job, || Request::Resync), NEEDS_STEP);

        let mut job = split(Job::retrying_in_place(1, 2));
        job.engine(1).acknowledge(WORLD).unwrap();
        assert_eq!(resync(&mut job, || Request::Resync), [Ok(()), Ok(())]);
        assert_in_step(&mut job, WORLD);
    });
}

#[test]
fn one_that_is_asked_for_at_once_waits_to_know_whether_the_call_committed() {
    on_both_paths(|| {
        for commits in [false, true] {
            let mut job = Job::new(1, 2);
            let others = commits.then(|| add(&mut job, 0, WORLD, 1));
            add(&mut job, 1, WORLD, 1);
            while commits && job.events.iter().all(|it| !matches!(it, (1, Event::Held { .. }))) {
                job.run_for(MOMENT / 1000);
            }
            let now = job.now;
            job.engine(1).abandon(now, WORLD);
            let fenced = job.submit(1, WORLD, Request::Resync);
            others.into_iter().for_each(|it| assert_eq!(job.wait(it).output, [2]));
            let resyncs = [job.submit(0, WORLD, Request::Resync), fenced];
            let ends = resyncs.map(|it| job.wait(it).result.map(drop));
            assert_eq!(ends, if commits { NEEDS_STEP } else { [Ok(()), Ok(())] });
        }
    });
}

#[test]
fn it_needs_a_step_too_if_any_member_has_used_messages_or_another_communicator() {
    for is_message in [false, true] {
        let mut job = Job::new(1, 2);
        let now = job.now;
        let own = job.engine(1).open(now, "own", &[1]).unwrap();
        job.join(own, &[1]);
        let used = match is_message {
            true => {
                job.submit(1, WORLD, Request::Send { to: 0, tag: 0, buffers: buffers(&[1], 0) })
            }
            false => add(&mut job, 1, own, 1),
        };
        job.wait(used).result.unwrap();
        assert_eq!(resync(&mut job, || Request::Resync), NEEDS_STEP);
        assert_eq!(resync(&mut job, || Request::ResyncAt(0)), [Ok(()), Ok(())]);
        assert_in_step(&mut job, WORLD);
        assert_eq!(resync(&mut job, || Request::Resync), [Ok(()), Ok(())]);
    }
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
