//! A restarted job uses the numbers of epochs that its predecessors had closed without the store.

use std::time::Duration;

use graywire_engine::{Append, Cause, GroupId, Request};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add, assert_fails, assert_in_step};
use crate::failures::assert_recovers;
use crate::harness::{DEADLINE, Job, buffers};

fn resync(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    for ticket in
        Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, Request::ResyncAt(0))))
    {
        job.wait(ticket).result.unwrap();
    }
}

fn open_pair(job: &mut Job) -> GroupId {
    let now = job.now;
    let [pair, _] = [0, 1].map(|rank| job.engine(rank).open(now, "pair", &[0, 1]).unwrap());
    job.admit(pair, &[0, 1]);
    pair
}

fn restart(job: &mut Job, ranks: &[Rank]) {
    job.store_is_down = false;
    ranks.iter().for_each(|&rank| job.start(rank));
    job.run_for(MOMENT);
}

/// Ranks 0 and 1 are replaced just after rank 0 has done its `last`, which rank 2 then forwards to the new rank 1.
fn with_a_late_forwarder(last: impl FnOnce(&mut Job, GroupId)) -> (Job, GroupId) {
    let mut job = Job::new(3, 1);
    let pair = open_pair(&mut job);
    job.store_is_down = true;
    resync(&mut job, pair, &[0, 1]);
    job.cut.extend([(0, 1), (1, 0)]);
    assert_in_step(&mut job, pair);
    job.run_for(MOMENT);
    job.set_paused(2, true);
    last(&mut job, pair);
    job.run_for(MOMENT);
    job.cut.clear();
    restart(&mut job, &[0, 1]);
    open_pair(&mut job);
    job.set_paused(2, false);
    job.run_for(MOMENT);
    (job, pair)
}

#[test]
fn a_predecessors_piece_is_in_no_sum() {
    let (mut job, pair) = with_a_late_forwarder(|job, pair| _ = add(job, 0, pair, 1000));
    assert_in_step(&mut job, pair);
    assert_in_step(&mut job, pair);
}

#[test]
fn a_predecessors_message_is_not_received() {
    let send = |job: &mut Job, pair, value| {
        job.submit(0, pair, Request::Send { to: 1, tag: 0, buffers: buffers(&[value], 0) });
    };
    let (mut job, pair) = with_a_late_forwarder(|job, pair| send(job, pair, 1000));
    send(&mut job, pair, 1);
    let request = Request::Receive { from: Some(0), tag: 0, buffers: buffers(&[], 1) };
    let receive = job.submit(1, pair, request);
    assert_eq!(job.wait(receive).output, [1]);
}

/// Three ranks that have been through several epochs of which the store knows nothing.
fn ahead_of_the_store() -> Job {
    let mut job = Job::new(3, 1);
    job.store_is_down = true;
    (0..3).for_each(|_| resync(&mut job, WORLD, &[0, 1, 2]));
    job
}

#[test]
fn the_former_jobs_late_entries_fail_no_call_and_mislead_no_replacement() {
    let mut job = ahead_of_the_store();
    restart(&mut job, &[0, 1, 2]);
    assert_recovers(&mut job);
    let early = [0, 1].map(|rank| add(&mut job, rank, WORLD, 1));
    let late = std::mem::take(&mut job.lost_appends);
    job.write(late.into_iter().map(|it| it.1));
    job.run_for(MOMENT);
    for ticket in [add(&mut job, 2, WORLD, 1), early[0], early[1]] {
        let ended = job.wait(ticket);
        assert_eq!(ended.output, [3], "{:?}", ended.result);
    }
    job.kill(2);
    restart(&mut job, &[2]);
    job.run_for(DEADLINE / 4);
    assert_recovers(&mut job);
}

/// The store loses its log once rank 0 has read it, and is given the old closes again only after the announcements.
#[test]
fn members_that_read_the_former_jobs_closes_before_and_after_the_restart_come_together() {
    let mut job = ahead_of_the_store();
    let closes = Vec::from_iter(job.lost_appends.drain(..).map(|it| it.1));
    [1, 2].into_iter().for_each(|rank| job.power_off(rank));
    job.write(closes.clone());
    restart(&mut job, &[0]);
    job.set_paused(0, true);
    let announcement = job.wipe_store().into_iter().filter(|it| it.key.starts_with("replaced"));
    job.write(announcement);
    restart(&mut job, &[1, 2]);
    job.write(closes);
    job.set_paused(0, false);
    job.run_for(MOMENT);
    assert_recovers(&mut job);
}

/// A driver keeps such a store from its engine only if the machines' clocks show that the dropped history came first.
#[test]
#[should_panic(expected = "Superseded")]
fn known_issue_a_backup_of_a_dropped_history_supersedes_healthy_ranks() {
    let [mut dropped, mut job] = [1, 2].map(|moments| {
        let mut job = Job::new(2, 1);
        job.run_for(moments * MOMENT);
        restart(&mut job, &[0, 1]);
        assert_recovers(&mut job);
        job
    });
    let lost = job.wipe_store();
    job.write(dropped.wipe_store().into_iter().chain(lost));
    job.run_for(MOMENT);
    assert_recovers(&mut job);
}

/// What ranks 1 and 3, of four, have yet to write after they were cut off together and tried again and again to resync.
fn closes_of_a_rack() -> Vec<Append> {
    let mut rack = Job::new(4, 1);
    rack.store_is_down = true;
    [0, 2].into_iter().for_each(|rank| rack.power_off(rank));
    for _ in 0..6 {
        for ticket in [1, 3].map(|rank| rack.submit(rank, WORLD, Request::ResyncAt(0))) {
            assert!(rack.wait(ticket).result.is_err());
        }
    }
    rack.lost_appends.into_iter().map(|it| it.1).collect()
}

fn job_that_outlives_a_rack() -> Job {
    let mut job = Job::new(4, 1);
    restart(&mut job, &[1, 3]);
    assert_recovers(&mut job);
    job.write(closes_of_a_rack());
    job.run_for(MOMENT);
    for ticket in [0, 1, 2, 3].map(|rank| add(&mut job, rank, WORLD, 1)) {
        job.wait(ticket).result.expect("a healthy step fails");
    }
    job
}

#[test]
fn the_late_closes_of_a_replaced_rack_do_not_disturb_the_job() {
    let mut job = job_that_outlives_a_rack();
    resync(&mut job, WORLD, &[0, 1, 2, 3]);
    assert_recovers(&mut job);
}

#[test]
fn nor_do_they_give_the_next_failure_its_cause_or_mislead_a_replacement() {
    for victim in 0..4 {
        let mut job = job_that_outlives_a_rack();
        job.kill(victim);
        for rank in (0..4).filter(|&it| it != victim) {
            let cause = assert_fails(&mut job, rank, WORLD);
            assert!(matches!(cause, Cause::Exited(it) if it.rank == victim), "{cause:?}");
        }
        restart(&mut job, &[victim]);
        assert_recovers(&mut job);
    }
}

/// Some members have heard of the join when they read the closes, and others have not.
#[test]
fn nor_do_they_keep_members_apart_if_they_come_during_a_join() {
    let closes = closes_of_a_rack();
    let counts = || (2..=closes.len()).step_by(2);
    for (micros, count) in (1650..2100).step_by(100).flat_map(|it| counts().map(move |n| (it, n))) {
        let mut job = Job::new(4, 1);
        restart(&mut job, &[1, 3]);
        job.run_for(DEADLINE / 4);
        job.write(closes[..count].to_vec());
        job.run_for(Duration::from_micros(micros));
        let joins = [0, 1, 2, 3].map(|rank| job.submit(rank, WORLD, Request::Join));
        job.run_for(DEADLINE / 4);
        assert!(joins.iter().all(|&it| job.has_ended(it)), "{count} entries, after {micros} us");
        assert_recovers(&mut job);
    }
}
