//! A join or a resync takes effect for all its members or for none, at one place in the count.

use std::time::Duration;

use graywire_engine::{Cause, Done, Error, Request};

use crate::counting::{
    MOMENT, WORLD, add, assert_fails, assert_goes_on, assert_in_step, assert_only_a_step_goes_on,
};
use crate::harness::{DEADLINE, Job};
use crate::settling::empty_broadcast;

fn failed_pair() -> Job {
    failed(Job::new(2, 1))
}

fn failed(mut job: Job) -> Job {
    let now = job.now;
    job.engine(0).abandon(now, WORLD);
    job.run_for(MOMENT);
    job
}

#[test]
fn a_resync_of_a_whole_communicator_fails_the_others_calls_until_they_resync_too() {
    let mut job = Job::new(2, 1);
    let waiting = add(&mut job, 0, WORLD, 100);
    let resync = job.submit(1, WORLD, Request::Resync);
    let error = job.wait(waiting).result;
    assert!(matches!(error, Err(Error::Failed { cause: Cause::Resync(who), .. }) if who.rank == 1));

    job.join(WORLD, &[0]);
    assert!(matches!(assert_fails(&mut job, 0, WORLD), Cause::Resync(_)));
    assert!(!job.has_ended(resync));

    let own = job.submit(0, WORLD, Request::Resync);
    assert_only_a_step_goes_on(&mut job, [own, resync]);
}

#[test]
fn a_rank_that_misses_a_joins_commit_takes_its_place_from_that_join() {
    for (is_replaced, reads_the_log) in [(false, true), (true, true), (false, false), (true, false)]
    {
        let mut job = failed_pair();
        assert!(job.engine(0).acknowledge(WORLD).is_ok());
        if is_replaced {
            job.kill(1);
            job.start(1);
        }
        let missed = job.submit(1, WORLD, Request::ResyncAt(0));
        job.run_for(MOMENT);
        job.deaf.insert(1);
        job.lagging.extend((!reads_the_log).then_some((1, 4 * MOMENT)));
        let resync = job.submit(0, WORLD, Request::ResyncAt(0));
        let joined = job.wait(resync).result.unwrap();

        // Rank 0's first call fails, and it is recovering when rank 1 hears again.
        let (first, now) = (add(&mut job, 0, WORLD, 1), job.now);
        job.engine(0).abandon(now, WORLD);
        job.wait(first).result.unwrap_err();
        let recovery = job.submit(0, WORLD, Request::Join);
        job.run_for(MOMENT);
        job.deaf.clear();

        assert_eq!(job.wait(missed).result, Ok(joined));
        let cause = assert_fails(&mut job, 1, WORLD);
        assert!(matches!(cause, Cause::Abandoned(who) if who.rank == 0), "{cause}");
        job.join(WORLD, &[1]);
        job.wait(recovery).result.unwrap();
        job.engine(0).acknowledge(WORLD).unwrap();
        assert_in_step(&mut job, WORLD);
    }
}

#[test]
fn a_rank_that_is_still_joining_is_told_of_an_exit() {
    let mut job = Job::new(3, 1);
    let now = job.now;
    let group = [0, 1, 2].map(|rank| job.engine(rank).open(now, "new", &[0, 1, 2]).unwrap())[0];
    let join = job.submit(2, group, Request::Join);
    job.run_for(MOMENT);
    job.deaf.insert(2);
    job.join(group, &[0, 1]);
    job.kill(1);
    let killed_at = job.now;
    assert!(matches!(job.wait(join).result, Ok(Done::Joined { epoch: 0, .. })));
    assert!(matches!(assert_fails(&mut job, 2, group), Cause::Exited(who) if who.rank == 1));
    assert!(job.now - killed_at < 10 * MOMENT);
}

#[test]
fn a_join_that_has_timed_out_votes_no_more() {
    for (hasty, in_place) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut job = failed(Job::adjusted(2, 1, |it| it.config.retry_in_place = in_place));
        for rank in [hasty, 1 - hasty] {
            let join = job.submit(rank, WORLD, Request::Join);
            assert_eq!(job.wait(join).result, Err(Error::TimedOut(DEADLINE)));
        }
        job.join(WORLD, &[0, 1]);
        assert_goes_on(&mut job);
    }
}

#[test]
fn a_rank_that_was_told_that_a_resync_timed_out_is_fenced_if_it_happened() {
    let mut job = failed_pair();
    let lost = job.submit(1, WORLD, Request::Resync);
    job.run_for(MOMENT);
    job.deaf.insert(1);
    job.lagging.insert(1, 2 * DEADLINE);
    let resync = job.submit(0, WORLD, Request::Resync);
    job.wait(resync).result.unwrap();
    assert_eq!(job.wait(lost).result, Err(Error::TimedOut(DEADLINE)));
    job.deaf.clear();
    job.lagging.clear();
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1]);
    assert!(matches!(job.engine(1).acknowledge(WORLD), Err(Error::Fenced { .. })));
    let refused = add(&mut job, 1, WORLD, 1);
    assert!(matches!(job.wait(refused).result, Err(Error::Fenced { .. })));
}

#[test]
fn the_calls_that_it_has_made_meanwhile_still_count() {
    for asks_again in [false, true] {
        let mut job = failed_pair();
        let lost = job.submit(1, WORLD, Request::Resync);
        job.run_for(MOMENT);
        job.deaf.insert(1);
        job.lagging.insert(1, 4 * DEADLINE);
        let resync = job.submit(0, WORLD, Request::Resync);
        job.wait(resync).result.unwrap();
        assert_eq!(job.wait(lost).result, Err(Error::TimedOut(DEADLINE)));
        let refused = add(&mut job, 1, WORLD, 1);
        job.wait(refused).result.unwrap_err();
        let again = asks_again.then(|| job.submit(1, WORLD, Request::Resync));
        job.deaf.clear();
        job.lagging.clear();
        job.run_for(MOMENT);
        assert_eq!(job.engine(1).calls(WORLD), 1, "its next call has the place of its last");

        let again = again.unwrap_or_else(|| job.submit(1, WORLD, Request::Resync));
        let own = job.submit(0, WORLD, Request::Resync);
        assert_only_a_step_goes_on(&mut job, [own, again]);
        assert_eq!([0, 1].map(|rank| job.engine(rank).calls(WORLD)), [2, 2]);
    }
}

#[test]
fn a_recovery_returns_though_a_late_commit_is_being_settled() {
    recover_beside_a_late_commit(4, [2, 1], false);
    // A decider settles it as soon as it is asked. For another rank it stays open while the log carries both ways.
    recover_beside_a_late_commit(5, [1, 3], true);
    recover_beside_a_late_commit(8, [2, 4], true);
}

fn recover_beside_a_late_commit(size: u32, [deaf, recovering]: [u32; 2], is_unheard: bool) {
    let mut job = Job::new(size, 1);
    let late = empty_broadcast(&mut job, deaf);
    job.run_for(MOMENT);
    job.deaf.insert(deaf);
    let others = (0..size).filter(|&it| it != deaf).map(|rank| empty_broadcast(&mut job, rank));
    for ticket in Vec::from_iter(others) {
        assert_eq!(job.wait(ticket).result, Ok(Done::Finished));
    }
    job.dead_links.extend(is_unheard.then_some(deaf));
    while !job.has_ended(late) {
        let began = job.now;
        job.join(WORLD, &[recovering]);
        assert!(job.now - began < DEADLINE / 2);
        job.run_for(MOMENT / 100);
    }
    job.wait(late).result.unwrap();
    job.deaf.clear();
    job.dead_links.clear();
    for ticket in Vec::from_iter((0..size).map(|rank| add(&mut job, rank, WORLD, 1))) {
        assert_eq!(job.wait(ticket).output, [size as i32]);
    }
}

#[test]
fn a_rank_that_reads_of_its_own_exit_is_superseded_and_can_be_replaced() {
    let mut job = Job::new(2, 1);
    let (waiting, now) = (add(&mut job, 1, WORLD, 1), job.now);
    job.engine(0).handle_exit(now, 1, 0, false);
    assert_eq!(job.wait(waiting).result, Err(Error::Superseded));
    let join = job.submit(1, WORLD, Request::Join);
    assert_eq!(job.wait(join).result, Err(Error::Superseded));
    job.kill(1);
    job.start(1);
    job.admit(WORLD, &[0, 1]);
    assert_in_step(&mut job, WORLD);
}

#[test]
fn a_new_subgroup_needs_no_store_after_a_replacement() {
    let mut job = Job::new(2, 1);
    job.kill(1);
    job.start(1);
    job.run_for(MOMENT);
    job.join(WORLD, &[0, 1]);
    job.store_is_down = true;
    let now = job.now;
    let [group, _] = [0, 1].map(|rank| job.engine(rank).open(now, "new", &[0, 1]).unwrap());
    job.join(group, &[0, 1]);
}

#[test]
fn a_call_before_the_first_join_shifts_no_later_one() {
    for is_joining in [false, true] {
        let mut job = Job::new(2, 1);
        let now = job.now;
        let [group, _] = [0, 1].map(|rank| job.engine(rank).open(now, "new", &[0, 1]).unwrap());
        let _join = is_joining.then(|| job.submit(0, group, Request::Join));
        add(&mut job, 0, group, 1);
        job.join(group, &[0, 1]);
        let [second, first] = [(0, 20), (1, 1)].map(|(rank, it)| add(&mut job, rank, group, it));
        assert!(job.wait(second).result.is_err() && job.wait(first).result.is_err());
        for ticket in [0, 1].map(|rank| job.submit(rank, group, Request::Resync)) {
            job.wait(ticket).result.unwrap();
        }
        assert_in_step(&mut job, group);
    }
}

#[test]
fn a_resync_that_the_others_only_recover_from_backs_off() {
    let mut job = Job::new(2, 1);
    let (resync, began) = (job.submit(1, WORLD, Request::Resync), job.now);
    let mut rounds = 0;
    while job.now - began < DEADLINE / 2 {
        assert!(matches!(assert_fails(&mut job, 0, WORLD), Cause::Resync(_)));
        job.join(WORLD, &[0]);
        rounds += 1;
    }
    assert!(rounds < 30, "{rounds}");
    let own = job.submit(0, WORLD, Request::Resync);
    assert_only_a_step_goes_on(&mut job, [own, resync]);
}

/// Their timeouts are spread evenly, so that one of them is always in its margin. Each retries at once.
#[test]
fn callers_whose_joins_time_out_in_turn_meet() {
    for (size, resyncs) in [(10, false), (10, true), (40, false)] {
        retry_in_turn(Job::new(size, 1), resyncs);
    }
}

/// Each withdrawal ends an epoch, and the next comes before the whole job has heard of that.
#[test]
fn so_do_they_if_an_epoch_is_slow_to_end() {
    for (slow, resyncs) in [(8, false), (11, false), (11, true), (12, true), (16, false)] {
        let mut job = Job::new(24, 1);
        job.lagging.insert(slow, Duration::from_millis(300));
        retry_in_turn(job, resyncs);
    }
}

#[test]
fn and_if_one_reads_the_log_late_by_over_half_their_timeout() {
    for (slow, resyncs, fifths) in [(21, true, 3), (21, false, 3), (0, true, 3), (7, true, 5)] {
        let mut job = Job::new(24, 1);
        job.lagging.insert(slow, DEADLINE * fifths / 5);
        retry_in_turn(job, resyncs);
    }
}

fn retry_in_turn(mut job: Job, resyncs: bool) {
    let size = job.ranks().len() as u32;
    job.kill(0);
    job.start(0);
    let request = || if resyncs { Request::ResyncAt(0) } else { Request::Join };
    let (began, mut joins, mut joined) = (job.now, Vec::new(), 0);
    while joined < size {
        assert!(job.now < began + 4 * DEADLINE, "{size} never met");
        let next = joins.len() as u32 + joined;
        if next < size && job.now >= began + DEADLINE * next / size {
            joins.push(job.submit(next, WORLD, request()));
        }
        job.run_for(Duration::from_millis(1));
        for join in Vec::from_iter(joins.extract_if(.., |it| job.has_ended(*it))) {
            match job.wait(join).result {
                Ok(_) => joined += 1,
                Err(_) => joins.push(job.submit(join.0, WORLD, request())),
            }
        }
    }
}
