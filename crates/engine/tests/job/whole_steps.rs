//! Loops that repeat or skip a whole step, of processes that have had no error in a subgroup.

use graywire_engine::*;
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers, call};

const WORLD: GroupId = GroupId::WORLD;

/// Three ranks, and a subgroup of the first two.
fn job_with_a_pair() -> (Job, GroupId) {
    let mut job = Job::new(3, 1);
    let now = job.now;
    let [pair, _] = [0, 1].map(|it| job.engine(it).open_within(now, WORLD, "pair", &[0, 1]));
    let pair = pair.unwrap();
    job.join(pair, &[0, 1]);
    (job, pair)
}

fn send(job: &mut Job, pair: GroupId, step: i32) -> Result<Done, Error> {
    let ticket = job.submit(0, pair, Request::Send { to: 1, tag: 0, buffers: buffers(&[step], 0) });
    job.wait(ticket).result
}

fn receive(job: &mut Job, pair: GroupId) -> Result<i32, Error> {
    let request = Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], 1) };
    let ticket = job.submit(1, pair, request);
    value(job, ticket)
}

fn add(job: &mut Job, rank: Rank, group: GroupId, term: i32) -> (Rank, Ticket) {
    let request = Request::Collective(call(Collective::AllReduce, 1), buffers(&[term], 1));
    job.submit(rank, group, request)
}

fn value(job: &mut Job, ticket: (Rank, Ticket)) -> Result<i32, Error> {
    let ended = job.wait(ticket);
    ended.result.map(|_| ended.output[0])
}

/// Rank 2 is late for it.
fn fail_the_jobs_sum(job: &mut Job) {
    for ticket in [0, 1].map(|rank| add(job, rank, WORLD, 0)) {
        value(job, ticket).unwrap_err();
    }
}

/// Every rank sees between its calls that the job has failed, and gives its step to the job alone.
fn resync_the_job(job: &mut Job, step: u64) {
    let now = job.now;
    job.engine(2).abandon(now, WORLD);
    job.run_for(DEADLINE / 10);
    for ticket in [0, 1, 2].map(|rank| job.submit(rank, WORLD, Request::ResyncAt(step))) {
        job.wait(ticket).result.unwrap();
    }
}

#[test]
fn a_skipped_first_step_leaves_no_message_for_the_second() {
    let (mut job, pair) = job_with_a_pair();
    send(&mut job, pair, 1).unwrap();
    fail_the_jobs_sum(&mut job);
    assert_ne!(receive(&mut job, pair), Ok(1), "step 2 got the message of step 1");
}

#[test]
fn a_skipped_first_step_leaves_no_sum_for_the_second() {
    let (mut job, pair) = job_with_a_pair();
    let sums = [0, 1].map(|rank| add(&mut job, rank, WORLD, 0));
    job.run_for(DEADLINE / 2);
    add(&mut job, 0, pair, 1);
    sums.into_iter().for_each(|it| _ = value(&mut job, it).unwrap_err());
    let second = add(&mut job, 1, pair, 10);
    assert_ne!(value(&mut job, second), Ok(11), "steps 1 and 2 were added up");
}

#[test]
fn a_resync_of_the_job_leaves_no_message_in_a_subgroup() {
    let (mut job, pair) = job_with_a_pair();
    send(&mut job, pair, 4).unwrap();
    assert_eq!(receive(&mut job, pair), Ok(4));
    // The sender is a step ahead, and the job goes on from the highest step.
    send(&mut job, pair, 5).unwrap();
    resync_the_job(&mut job, 6);
    let _ = send(&mut job, pair, 6);
    assert_ne!(receive(&mut job, pair), Ok(5), "step 6 got the message of step 5");
}

#[test]
fn nor_does_a_skipped_first_step_leave_a_message_in_the_job_itself() {
    let mut job = Job::new(3, 1);
    send(&mut job, WORLD, 1).unwrap();
    fail_the_jobs_sum(&mut job);
    assert_ne!(receive(&mut job, WORLD), Ok(1), "step 2 got the message of step 1");
}
