//! Errors count from when a caller hears them, and callers that have had them find each other again.

use graywire_engine::*;
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add};
use crate::harness::{DEADLINE, Job, buffers};
use crate::shrinks::{assert_sums, resync, shrink};

pub const ALL: [Rank; 3] = [0, 1, 2];

pub fn open(job: &mut Job, parent: GroupId, ranks: &[Rank]) -> GroupId {
    let now = job.now;
    let open = |&rank| job.engine(rank).open_within(now, parent, "some", ranks).unwrap();
    let group = Vec::from_iter(ranks.iter().map(open))[0];
    job.join(group, ranks);
    group
}

pub fn run(job: &mut Job, rank: Rank, group: GroupId, request: Request) -> Result<Vec<i32>, Error> {
    let ticket = job.submit(rank, group, request);
    let ended = job.wait(ticket);
    ended.result.map(|_| ended.output)
}

pub fn send(to: u32, value: i32) -> Request {
    Request::Send { to, tag: 0, buffers: buffers(&[value], 0) }
}

pub fn receive() -> Request {
    Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], 1) }
}

pub fn fail(job: &mut Job, ranks: &[Rank]) {
    for ticket in Vec::from_iter(ranks.iter().map(|&rank| add(job, rank, WORLD, 0))) {
        job.wait(ticket).result.unwrap_err();
    }
}

pub fn give(job: &mut Job, steps: [u64; 3]) -> [Result<(), Error>; 3] {
    let tickets = ALL.map(|it| job.submit(it, WORLD, Request::ResyncAt(steps[it as usize])));
    tickets.map(|it| job.wait(it).result.map(drop))
}

pub fn replace(job: &mut Job, rank: Rank) {
    job.kill_in_sight_of_all(rank);
    job.start(rank);
    job.run_for(MOMENT);
}

#[test]
fn a_shrink_answers_the_error_before_it() {
    let mut job = Job::new(3, 1);
    job.kill(2);
    fail(&mut job, &[0, 1]);
    let two = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    run(&mut job, 0, two, send(1, 7)).unwrap();
    assert_eq!(run(&mut job, 1, two, receive()), Ok(vec![7]));
}

#[test]
fn steps_of_messages_or_of_a_subgroup_fence_those_that_go_back() {
    for has_messages in [false, true] {
        let mut job = Job::new(3, 1);
        let two = shrink(&mut job, WORLD, &[0, 1]).unwrap();
        if has_messages {
            run(&mut job, 0, two, send(1, 7)).unwrap();
            run(&mut job, 1, two, receive()).unwrap();
        } else {
            let pair = open(&mut job, two, &[0, 1]);
            assert_sums(&mut job, pair, &[0, 1]);
        }
        job.join(WORLD, &ALL);
        let [first, ..] = ALL.map(|rank| add(&mut job, rank, WORLD, 1));
        assert!(matches!(job.wait(first).result, Err(Error::Fenced { .. })));
    }
}

#[test]
fn that_fence_stops_messages_and_subgroups_too() {
    for has_messages in [false, true] {
        let mut job = Job::new(3, 1);
        let two = shrink(&mut job, WORLD, &[0, 1]).unwrap();
        assert_sums(&mut job, two, &[0, 1]);
        job.join(WORLD, &ALL);
        let ticket = if has_messages {
            job.submit(0, WORLD, send(2, 50))
        } else {
            let column = open(&mut job, WORLD, &[0, 2]);
            [0, 2].map(|rank| add(&mut job, rank, column, 1))[1]
        };
        assert!(job.wait(ticket).result.is_err());
    }
}

#[test]
fn no_receive_takes_the_message_of_one_that_was_refused_until_the_caller_knows() {
    let mut job = Job::adjusted(3, 1, |job| job.hears_late = true);
    run(&mut job, 0, WORLD, send(1, 7)).unwrap();
    job.run_for(MOMENT);
    let long = Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], 2) };
    let (_, ticket) = job.submit(1, WORLD, long);
    let error = run(&mut job, 1, WORLD, receive()).unwrap_err();
    job.engine(1).handle_heard(Heard::of(WORLD, Some(ticket), &error));
    assert_eq!(run(&mut job, 1, WORLD, receive()), Ok(vec![7]));
}

#[test]
fn a_lone_member_needs_a_step_only_if_it_has_messages() {
    let mut job = Job::new(3, 1);
    let [ring, quiet] = [0, 1].map(|rank| open(&mut job, WORLD, &[rank]));
    run(&mut job, 0, ring, send(0, 5)).unwrap();
    fail(&mut job, &[0, 1]);
    assert!(job.engine(0).must_resync(ring) && !job.engine(1).must_resync(quiet));
    run(&mut job, 0, ring, Request::Resync).unwrap();
    run(&mut job, 0, ring, send(0, 6)).unwrap();
    assert_eq!(run(&mut job, 0, ring, receive()), Ok(vec![6]));
}

#[test]
fn a_subgroup_that_all_open_again_after_a_resync_begins_anew() {
    let mut job = Job::new(3, 1);
    let pair = open(&mut job, WORLD, &[0, 1]);
    run(&mut job, 0, pair, send(1, 5)).unwrap();
    (0..2).for_each(|rank| job.engine(rank).release(pair));
    fail(&mut job, &[0, 1]);
    resync(&mut job, WORLD, &ALL);
    open(&mut job, WORLD, &[0, 1]);
    run(&mut job, 0, pair, send(1, 6)).unwrap();
    assert_eq!(run(&mut job, 1, pair, receive()), Ok(vec![6]));
    assert_sums(&mut job, pair, &[0, 1]);
}

#[test]
fn it_does_not_while_a_member_goes_on_with_the_one_that_it_has() {
    let mut job = Job::new(3, 1);
    let pair = open(&mut job, WORLD, &[0, 1]);
    resync(&mut job, WORLD, &ALL);
    let now = job.now;
    job.engine(0).open_within(now, WORLD, "some", &[0, 1]).unwrap();
    let opening = job.submit(0, pair, Request::Join);
    job.run_for(MOMENT);
    job.join(pair, &[1]);
    job.wait(opening).result.unwrap();
    assert!((0..2).all(|rank| job.engine(rank).must_resync(pair)));
}

#[test]
fn a_resync_of_the_job_ends_a_peers_wait_in_a_subgroup() {
    let mut job = Job::new(3, 1);
    let (pair, began) = (open(&mut job, WORLD, &[0, 1]), job.now);
    let sum = add(&mut job, 0, pair, 1);
    job.engine(1).handle_heard(Heard::in_group(WORLD));
    job.submit(1, WORLD, Request::ResyncAt(0));
    let ended = job.wait(sum);
    assert!(ended.result.is_err() && ended.at - began < DEADLINE / 4);
}

#[test]
fn one_that_follows_no_error_lets_the_subgroups_calls_end() {
    let mut job = Job::new(3, 1);
    let pair = open(&mut job, WORLD, &[0, 1]);
    add(&mut job, 0, pair, 1);
    job.submit(0, WORLD, Request::ResyncAt(0));
    job.run_for(MOMENT);
    let late = add(&mut job, 1, pair, 1);
    job.wait(late).result.unwrap();
}

#[test]
fn with_no_error_a_subgroup_that_is_opened_again_discards_no_message() {
    let mut job = Job::new(3, 1);
    let pair = open(&mut job, WORLD, &[0, 1]);
    run(&mut job, 0, pair, send(1, 5)).unwrap();
    resync(&mut job, WORLD, &ALL);
    open(&mut job, WORLD, &[0, 1]);
    run(&mut job, 0, pair, send(1, 6)).unwrap_err();
}

#[test]
fn a_peer_does_not_run_ahead_on_a_message_whose_sender_then_hears_an_old_error() {
    let mut job = Job::adjusted(3, 1, |job| job.hears_late = true);
    let old = add(&mut job, 0, WORLD, 0);
    let error = job.wait(old).result.unwrap_err();
    resync(&mut job, WORLD, &ALL);
    let waiting = job.submit(1, WORLD, receive());
    run(&mut job, 0, WORLD, send(1, 5)).unwrap();
    job.engine(0).handle_heard(Heard::of(WORLD, Some(old.1), &error));
    job.submit(0, WORLD, Request::ResyncAt(0));
    job.wait(waiting).result.unwrap_err();
}

#[test]
fn ranks_that_catch_up_out_of_phase_fall_into_one() {
    fall_into_phase(0, 2);
}

#[test]
fn so_they_do_if_only_the_new_process_is_behind() {
    fall_into_phase(50, 0);
}

fn fall_into_phase(step: u64, leader: u32) {
    let mut job = Job::new(3, 1);
    let mismatch = Error::StepMismatch { lowest: 0, highest: 50, leader };
    assert_eq!(give(&mut job, [step, 0, 50])[0], Err(mismatch.clone()));
    // The others repeat the highest step, beside a new process that gives its first.
    replace(&mut job, 1);
    let first = job.submit(1, WORLD, Request::ResyncAt(0));
    for ticket in [0, 2].map(|rank| job.submit(rank, WORLD, Request::ResyncAt(50))) {
        assert!(matches!(job.wait(ticket).result, Err(Error::StepMismatch { .. })));
    }
    let [a, b] =
        [(0, step), (2, 50)].map(|(rank, it)| job.submit(rank, WORLD, Request::ResyncAt(it)));
    for ticket in [first, a, b] {
        assert_eq!(job.wait(ticket).result, Err(mismatch.clone()));
    }
    assert_eq!(give(&mut job, [50; 3]), [Ok(()), Ok(()), Ok(())]);
}

#[test]
fn a_leader_that_keeps_its_step_holds_nobody_back() {
    let mut job = Job::new(3, 1);
    for lowest in [3, 4] {
        let mismatch = Error::StepMismatch { lowest, highest: 5, leader: 0 };
        assert_eq!(give(&mut job, [5, 5, lowest])[2], Err(mismatch));
    }
}

#[test]
fn every_join_warns_of_lost_steps_until_a_caller_has_heard() {
    let mut job = Job::adjusted(3, 1, |job| job.hears_late = true);
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    (0..2).for_each(|rank| replace(&mut job, rank));
    for _ in 0..2 {
        assert_eq!(run(&mut job, 2, WORLD, Request::Join), Err(Error::Outlived));
    }
    job.engine(2).handle_heard(Heard::of(WORLD, None, &Error::Outlived));
    resync(&mut job, WORLD, &ALL);
}

#[test]
fn a_communicator_that_has_ended_does_not_use_up_that_warning() {
    let mut job = Job::new(3, 1);
    let ended = shrink(&mut job, WORLD, &[1, 2]).unwrap();
    resync(&mut job, WORLD, &ALL);
    assert_sums(&mut job, WORLD, &ALL);
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    (0..2).for_each(|rank| replace(&mut job, rank));
    assert_eq!(run(&mut job, 2, ended, Request::Join), Err(Error::LeftOut));
    assert_eq!(run(&mut job, 2, WORLD, Request::Join), Err(Error::Outlived));
}

#[test]
fn a_rank_that_has_come_back_is_warned_unless_it_has_taken_the_state() {
    for (has_called, step, is_warned) in [(false, 10, true), (true, 10, true), (true, 50, false)] {
        let mut job = Job::new(3, 1);
        shrink(&mut job, WORLD, &[0, 1]).unwrap();
        replace(&mut job, 1);
        assert!(give(&mut job, [50, 0, 10])[2].is_err());
        assert!(give(&mut job, [50; 3])[2].is_ok());
        if has_called {
            assert_sums(&mut job, WORLD, &ALL);
        }
        replace(&mut job, 0);
        let [.., end] = give(&mut job, [0, 0, step]);
        assert_eq!(end == Err(Error::Outlived), is_warned, "{end:?}");
    }
}

#[test]
fn so_is_a_replacement_whose_shrunk_job_loses_its_state() {
    let mut job = Job::new(3, 1);
    let two = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    replace(&mut job, 1);
    job.submit(0, two, Request::Join);
    run(&mut job, 1, WORLD, Request::Shrink { origin: WORLD, ranks: vec![0, 1] }).unwrap();
    replace(&mut job, 0);
    assert_eq!(run(&mut job, 1, WORLD, Request::ResyncAt(0)), Err(Error::Outlived));
}

#[test]
fn a_resync_of_a_shrunk_job_discards_the_messages_to_those_that_are_out() {
    let mut job = Job::new(3, 1);
    job.power_off(2);
    run(&mut job, 0, WORLD, send(2, 5)).unwrap();
    fail(&mut job, &[0, 1]);
    let two = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    let later = job.now + DEADLINE;
    assert_eq!(job.engine(0).delivery(later, later), Delivery::Failed(2));
    resync(&mut job, two, &[0, 1]);
    assert_eq!(job.engine(0).delivery(later, later), Delivery::Complete);
}
