//! What errors stand for when they are heard late or never, and when they have been answered.

use graywire_engine::*;

use crate::counting::{MOMENT, WORLD, add};
use crate::harness::{DEADLINE, Job};
use crate::heard::{ALL, fail, give, open, receive, replace, run, send};
use crate::shrinks::{assert_sums, move_step, resync, shrink};

/// A job that has failed, though no caller has heard that.
fn failed_unheard() -> Job {
    let mut job = Job::adjusted(3, 1, |job| job.hears_late = true);
    fail(&mut job, &[0, 1]);
    fail(&mut job, &[2]);
    job
}

#[test]
fn no_send_takes_the_place_of_one_that_was_refused_unheard() {
    let mut job = failed_unheard();
    run(&mut job, 0, WORLD, send(1, 5)).unwrap_err();
    job.join(WORLD, &ALL);
    run(&mut job, 0, WORLD, send(1, 6)).unwrap_err();
    resync(&mut job, WORLD, &ALL);
    run(&mut job, 0, WORLD, send(1, 5)).unwrap();
    assert_eq!(run(&mut job, 1, WORLD, receive()), Ok(vec![5]));
}

#[test]
fn nor_after_a_shrink() {
    let mut job = failed_unheard();
    run(&mut job, 0, WORLD, send(2, 5)).unwrap_err();
    let pair = shrink(&mut job, WORLD, &[0, 2]).unwrap();
    run(&mut job, 0, pair, send(1, 6)).unwrap_err();
}

#[test]
fn nor_does_a_receive() {
    let mut job = failed_unheard();
    run(&mut job, 1, WORLD, receive()).unwrap_err();
    job.join(WORLD, &ALL);
    run(&mut job, 0, WORLD, send(1, 5)).unwrap();
    run(&mut job, 1, WORLD, receive()).unwrap_err();
}

#[test]
fn a_flush_fails_for_a_refused_send_until_its_caller_knows() {
    let mut job = failed_unheard();
    let refused = job.submit(0, WORLD, send(1, 5));
    let (error, now) = (job.wait(refused).result.unwrap_err(), job.now);
    assert_eq!(job.engine(0).delivery(now, now), Delivery::Failed(1));
    job.engine(0).handle_heard(Heard::of(WORLD, Some(refused.1), &error));
    assert_eq!(job.engine(0).delivery(now, now), Delivery::Complete);
}

#[test]
fn a_call_that_has_failed_unheard_is_still_there_to_abandon() {
    let mut job = failed_unheard();
    job.join(WORLD, &ALL);
    assert!(job.engine(0).has_requests(WORLD));
    assert_sums(&mut job, WORLD, &ALL);
    assert!(!job.engine(0).has_requests(WORLD));
}

#[test]
fn a_subgroup_is_not_taken_for_the_one_communicator_of_an_earlier_error() {
    let mut job = Job::new(3, 1);
    job.engine(0).handle_heard(Heard::in_group(WORLD));
    let pair = open(&mut job, WORLD, &[0, 1]);
    let [sum, _] = [0, 1].map(|rank| add(&mut job, rank, pair, 1));
    job.wait(sum).result.unwrap_err();
}

#[test]
fn an_error_from_before_a_message_lets_no_reopening_discard_it() {
    let mut job = Job::new(3, 1);
    fail(&mut job, &[0, 1]);
    fail(&mut job, &[2]);
    job.join(WORLD, &ALL);
    let pair = open(&mut job, WORLD, &[0, 1]);
    run(&mut job, 0, pair, send(1, 4)).unwrap();
    run(&mut job, 0, pair, send(1, 5)).unwrap();
    run(&mut job, 1, pair, receive()).unwrap();
    resync(&mut job, WORLD, &ALL);
    open(&mut job, WORLD, &[0, 1]);
    run(&mut job, 0, pair, send(1, 6)).unwrap_err();
}

#[test]
fn the_jobs_resync_gives_up_messages_that_were_lost_elsewhere() {
    for is_shrunk in [false, true] {
        let mut job = Job::new(3, 1);
        let pair = match is_shrunk {
            true => shrink(&mut job, WORLD, &[0, 1]).unwrap(),
            false => open(&mut job, WORLD, &[0, 1]),
        };
        job.set_paused(1, true);
        run(&mut job, 0, pair, send(1, 5)).unwrap();
        replace(&mut job, 1);
        let later = job.now + DEADLINE;
        assert_eq!(job.engine(0).delivery(later, later), Delivery::Failed(1));
        resync(&mut job, WORLD, &ALL);
        assert_eq!(job.engine(0).delivery(later, later), Delivery::Complete);
    }
}

#[test]
fn resyncs_that_follow_no_error_end_no_receive_in_a_subgroup() {
    let mut job = Job::new(3, 1);
    let pair = open(&mut job, WORLD, &[0, 1]);
    let posted = job.submit(1, pair, receive());
    (0..2).for_each(|_| resync(&mut job, WORLD, &ALL));
    job.run_for(DEADLINE / 2);
    assert!(!job.has_ended(posted));
}

#[test]
fn a_message_that_is_only_overdue_is_still_owed_where_the_subgroup_goes_on() {
    let mut job = Job::retrying_in_place(4, 1);
    let pair = open(&mut job, WORLD, &[2, 3]);
    job.cut.insert((2, 3));
    run(&mut job, 2, pair, send(1, 5)).unwrap();
    let now = job.now;
    job.engine(2).limit(pair, None, now);
    resync(&mut job, WORLD, &[0, 1, 2, 3]);
    assert_eq!(job.engine(2).delivery(now, now), Delivery::Failed(3));
}

#[test]
fn a_refused_send_that_is_repeated_in_place_fails_no_flush() {
    let mut job =
        Job::adjusted(3, 1, |it| (it.hears_late, it.config.retry_in_place) = (true, true));
    fail(&mut job, &[0, 1]);
    fail(&mut job, &[2]);
    run(&mut job, 0, WORLD, send(1, 5)).unwrap_err();
    job.join(WORLD, &ALL);
    run(&mut job, 0, WORLD, send(1, 5)).unwrap();
    job.run_for(MOMENT);
    let now = job.now;
    assert_eq!(job.engine(0).delivery(now, now), Delivery::Complete);
}

/// Rank 0 has gone on alone from step 10 to 50, and all have just given that step.
fn regrown() -> Job {
    let mut job = Job::new(3, 1);
    shrink(&mut job, WORLD, &[0]).unwrap();
    assert!(give(&mut job, [50, 10, 10])[2].is_err());
    assert!(give(&mut job, [50; 3])[2].is_ok());
    job
}

#[test]
fn those_that_shrink_away_the_last_holder_of_the_state_are_warned_once() {
    let mut job = regrown();
    job.kill(0);
    job.run_for(MOMENT);
    assert_eq!(shrink(&mut job, WORLD, &[1, 2]), Err(Error::Outlived));
    shrink(&mut job, WORLD, &[1, 2]).unwrap();
}

#[test]
fn a_call_that_a_rank_makes_alone_brings_it_no_state() {
    let mut job = regrown();
    let lone = open(&mut job, WORLD, &[2]);
    assert_sums(&mut job, lone, &[2]);
    replace(&mut job, 0);
    assert_eq!(give(&mut job, [0, 50, 50])[2], Err(Error::Outlived));
}

#[test]
fn a_step_from_before_its_own_is_not_taken_for_a_ranks_old_state() {
    let mut job = regrown();
    assert_sums(&mut job, WORLD, &ALL);
    replace(&mut job, 0);
    assert!(matches!(give(&mut job, [0, 3, 3])[2], Err(Error::StepMismatch { .. })));
}

#[test]
#[should_panic(expected = "Outlived")]
fn known_issue_a_step_that_comes_round_again_is_taken_for_it() {
    let mut job = regrown();
    assert_sums(&mut job, WORLD, &ALL);
    replace(&mut job, 0);
    assert_ne!(give(&mut job, [0, 20, 20])[2], Err(Error::Outlived));
}

#[test]
fn with_a_constant_step_no_call_passes_for_the_handover() {
    let mut job = Job::new(3, 1);
    shrink(&mut job, WORLD, &[0]).unwrap();
    resync(&mut job, WORLD, &ALL);
    assert_sums(&mut job, WORLD, &ALL);
    replace(&mut job, 0);
    assert_eq!(give(&mut job, [0; 3])[2], Err(Error::Outlived), "it was not warned");
}

#[test]
fn a_step_that_has_moved_since_shows_that_it_was_no_constant() {
    let mut job = Job::new(3, 1);
    shrink(&mut job, WORLD, &[0]).unwrap();
    resync(&mut job, WORLD, &ALL);
    assert_sums(&mut job, WORLD, &ALL);
    move_step(&mut job, WORLD, &ALL);
    replace(&mut job, 0);
    assert_eq!(give(&mut job, [0; 3])[2], Ok(()));
}

#[test]
fn a_message_that_needs_a_step_says_so_though_a_peer_has_ended_the_epoch() {
    for abandoner in [0, 1] {
        let mut job = Job::new(3, 1);
        assert!(give(&mut job, [1, 2, 2])[0].is_err());
        let now = job.now;
        job.engine(abandoner).abandon(now, WORLD);
        job.run_for(MOMENT);
        assert_eq!(run(&mut job, 0, WORLD, send(1, 5)), Err(Error::ResyncNeeded));
        assert_eq!(run(&mut job, 1, WORLD, receive()), Err(Error::ResyncNeeded));
    }
}

#[test]
#[should_panic(expected = "Outlived")]
fn known_issue_a_quorum_that_ends_unseen_is_taken_to_have_gone_on() {
    let mut job = Job::new(3, 1);
    (1..3).for_each(|rank| job.power_off(rank));
    (1..3).for_each(|rank| job.start(rank));
    job.run_for(MOMENT);
    resync(&mut job, WORLD, &ALL);
}
