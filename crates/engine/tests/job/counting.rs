//! Each caller's n-th call runs with the others' n-th, whatever it does after an error.

use std::time::Duration;

use graywire_engine::{Cause, Error, GroupId, Request, Ticket};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers, call};

pub const WORLD: GroupId = GroupId::WORLD;
pub const MOMENT: Duration = Duration::from_millis(50);

pub fn add(job: &mut Job, rank: Rank, group: GroupId, value: i32) -> (Rank, Ticket) {
    let request = Request::Collective(call(Collective::AllReduce, 1), buffers(&[value], 1));
    job.submit(rank, group, request)
}

#[track_caller]
pub fn assert_fails(job: &mut Job, rank: Rank, group: GroupId) -> Cause {
    let ticket = add(job, rank, group, 1);
    match job.wait(ticket).result {
        Err(Error::Failed { cause, .. }) => cause,
        other => panic!("{other:?}"),
    }
}

/// Both of these requests are refused, and the ranks go on once they have given a step.
#[track_caller]
pub fn assert_only_a_step_goes_on(job: &mut Job, requests: [(Rank, Ticket); 2]) {
    for ticket in requests {
        assert_eq!(job.wait(ticket).result, Err(Error::ResyncNeeded));
    }
    let [first, second] = [0, 1].map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0)));
    assert_eq!(job.wait(first).result.unwrap(), job.wait(second).result.unwrap());
    assert_in_step(job, WORLD);
}

/// Two ranks go on at once if they retry in place, and otherwise only with a step.
#[track_caller]
pub fn assert_goes_on(job: &mut Job) {
    if job.config.retry_in_place {
        return assert_in_step(job, WORLD);
    }
    let refused = [0, 1].map(|rank| add(job, rank, WORLD, 1));
    assert_only_a_step_goes_on(job, refused);
}

#[track_caller]
pub fn assert_in_step(job: &mut Job, group: GroupId) {
    for ticket in [0, 1].map(|rank| add(job, rank, group, 10)) {
        assert_eq!(job.wait(ticket).output, [20]);
    }
}

/// Two ranks whose epoch has ended, with three calls made by rank 0 and one by rank 1.
fn three_calls_and_one() -> Job {
    let mut job = Job::new(2, 1);
    let mut tickets = vec![add(&mut job, 0, WORLD, 1), add(&mut job, 0, WORLD, 1)];
    tickets.push(add(&mut job, 0, WORLD, 1));
    job.run_for(DEADLINE);
    tickets.into_iter().for_each(|ticket| assert!(job.wait(ticket).result.is_err()));
    assert_fails(&mut job, 1, WORLD);
    job
}

/// Rank 1 votes for a join, and hears nothing until rank 0 has made a call and seen it fail.
fn miss_an_epoch(job: &mut Job, group: GroupId) {
    let join = job.submit(1, group, Request::Join);
    job.run_for(MOMENT);
    job.set_paused(1, true);
    job.deaf.insert(1);
    job.join(group, &[0]);
    assert_fails(job, 0, group);
    job.set_paused(1, false);
    job.run_for(MOMENT);
    job.deaf.clear();
    job.wait(join).result.unwrap();
    job.join(group, &[0, 1]);
}

#[test]
fn a_call_that_failed_in_an_epoch_which_a_rank_missed_fails_there_too() {
    let mut job = Job::new(2, 1);
    let now = job.now;
    job.engine(0).abandon(now, WORLD);
    job.run_for(MOMENT);
    miss_an_epoch(&mut job, WORLD);
    assert_eq!(assert_fails(&mut job, 1, WORLD).culprit().map(|who| who.rank), Some(1));
    job.join(WORLD, &[1]);
    assert_in_step(&mut job, WORLD);
}

#[test]
fn a_replacement_counts_from_the_start_in_a_communicator_that_is_new() {
    let mut job = Job::new(2, 1);
    job.kill(1);
    job.start(1);
    job.run_for(MOMENT);
    job.admit(WORLD, &[0, 1]);
    let now = job.now;
    let [group, _] =
        [0, 1].map(|rank| job.engine(rank).open_within(now, WORLD, "new", &[0, 1]).unwrap());
    job.run_for(MOMENT);
    miss_an_epoch(&mut job, group);
    assert_fails(&mut job, 1, group);
    job.join(group, &[1]);
    assert_in_step(&mut job, group);
}

#[test]
fn a_rank_that_is_behind_catches_up_by_failing_and_troubles_nobody() {
    let mut job = three_calls_and_one();
    job.join(WORLD, &[0, 1]);
    let appends = job.appends;
    for _ in 0..2 {
        assert_fails(&mut job, 1, WORLD);
        job.join(WORLD, &[1]);
    }
    assert_in_step(&mut job, WORLD);
    assert_eq!(job.appends, appends);
}

#[test]
fn batches_that_are_retried_out_of_step_fail_until_all_resync() {
    let mut job = three_calls_and_one();
    job.join(WORLD, &[0, 1]);
    let [ahead, behind] = [0, 1].map(|rank| [1, 2, 3].map(|it| add(&mut job, rank, WORLD, it)));
    for ticket in ahead {
        let error = job.wait(ticket).result.unwrap_err();
        assert!(
            matches!(error, Error::Failed { cause: Cause::OutOfStep(who), .. } if who.rank == 1)
        );
    }
    let results = behind.map(|ticket| job.wait(ticket).result.unwrap_err());
    assert!(
        matches!(
            results,
            [
                Error::Failed { step: 1, cause: Cause::Late(_), .. },
                Error::Failed { step: 2, cause: Cause::Late(_), .. },
                Error::Failed { step: 3, cause: Cause::OutOfStep(_), .. },
            ]
        ),
        "{results:?}"
    );

    job.run_for(MOMENT);
    let resyncs = [0, 1].map(|rank| job.submit(rank, WORLD, Request::Resync));
    assert_only_a_step_goes_on(&mut job, resyncs);
}

#[test]
fn by_default_a_call_after_a_join_that_timed_out_counts_too_and_all_need_a_step() {
    let mut job = Job::new(2, 1);
    let now = job.now;
    job.engine(0).abandon(now, WORLD);
    job.run_for(MOMENT);
    let join = job.submit(1, WORLD, Request::Join);
    assert_eq!(job.wait(join).result, Err(Error::TimedOut(DEADLINE)));
    assert_fails(&mut job, 1, WORLD);
    assert_eq!(job.engine(1).calls(WORLD), 1);
    job.join(WORLD, &[0, 1]);
    assert_goes_on(&mut job);
}

#[test]
fn a_call_after_a_join_that_timed_out_counts() {
    let mut job = Job::retrying_in_place(2, 1);
    let now = job.now;
    job.engine(0).abandon(now, WORLD);
    job.run_for(MOMENT);
    let join = job.submit(1, WORLD, Request::Join);
    assert_eq!(job.wait(join).result, Err(Error::TimedOut(DEADLINE)));
    assert_fails(&mut job, 1, WORLD);
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1]);
    assert_fails(&mut job, 0, WORLD);
    job.join(WORLD, &[0]);
    assert_in_step(&mut job, WORLD);
}

#[test]
fn the_same_call_fails_with_the_same_step_number_on_a_rank_that_is_behind() {
    let mut job = three_calls_and_one();
    job.join(WORLD, &[0, 1]);
    for expected in [1, 2] {
        let ticket = add(&mut job, 1, WORLD, 1);
        let result = job.wait(ticket).result;
        assert!(
            matches!(result, Err(Error::Failed { step, .. }) if step == expected),
            "{result:?}"
        );
        job.join(WORLD, &[1]);
    }
    assert_in_step(&mut job, WORLD);
    let steps = [0, 1].map(|rank| job.engine(rank).snapshot().groups[0].step);
    assert_eq!(steps, [Some(3); 2]);
}

#[test]
fn so_it_does_when_that_rank_is_behind_by_two_joins() {
    let step_of = |job: &mut Job, ticket| match job.wait(ticket).result {
        Err(Error::Failed { step, .. }) => step,
        other => panic!("{other:?}"),
    };
    let mut job = three_calls_and_one();
    job.join(WORLD, &[0, 1]);
    let fourth = add(&mut job, 0, WORLD, 1);
    assert_eq!(step_of(&mut job, fourth), 3);
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1]);
    for expected in [1, 2, 3] {
        let ticket = add(&mut job, 1, WORLD, 1);
        assert_eq!(step_of(&mut job, ticket), expected);
        job.join(WORLD, &[1]);
    }
    assert_in_step(&mut job, WORLD);
}

#[test]
fn a_call_has_one_error_however_many_epochs_ended_before_a_rank_made_it() {
    let fail = |job: &mut Job, rank| {
        let ticket = add(job, rank, WORLD, 1);
        job.wait(ticket).result.unwrap_err()
    };
    let mut job = Job::new(3, 1);
    let mut ahead = Vec::new();
    for quitter in [1, 2] {
        let now = job.now;
        job.engine(quitter).abandon(now, WORLD);
        job.run_for(MOMENT);
        ahead.extend([fail(&mut job, 0), fail(&mut job, 0)]);
        job.join(WORLD, &[0, 1, 2]);
    }
    for (place, (error, quitter)) in (0..).zip(ahead.iter().zip([1, 1, 2, 2])) {
        let Error::Failed { step, cause: Cause::Abandoned(who), .. } = *error else { panic!() };
        assert_eq!((step, who.rank), (place, quitter));
        assert_eq!(fail(&mut job, 1), *error);
    }
}
