//! Members that have read different logs, or know more of an epoch than its close says.

use std::time::Duration;

use graywire_engine::{Done, Error, GroupId, Request};

use crate::failures::{assert_all_fail, assert_recovers, start_all_but};
use crate::harness::{DEADLINE, Job};
use crate::settling::{empty_broadcast, silent};

const MOMENT: Duration = Duration::from_millis(20);

/// The second process knows nothing of the first one's vote, and must not take it back.
#[test]
fn an_incarnation_that_is_taken_twice_decides_no_call_again() {
    // With an arbiter, rank 0 could not be OK before rank 1 had answered.
    let mut job = Job::adjusted(2, 1, |job| job.store_instance = None);
    job.kill(0);
    job.start(0);
    job.run_for(DEADLINE / 4);
    assert_recovers(&mut job);
    let root = empty_broadcast(&mut job, 0);
    job.run_for(MOMENT);
    job.cut.insert((0, 1));
    let voter = empty_broadcast(&mut job, 1);
    assert_eq!(job.wait(root).result, Ok(Done::Finished));

    job.set_paused(1, true);
    job.kill(0);
    let forgotten = job.wipe_store();
    job.start_with_the_last_incarnation(0);
    job.run_for(MOMENT);
    job.write(forgotten);
    job.submit(0, GroupId::WORLD, Request::Join);
    job.run_for(DEADLINE);
    job.set_paused(1, false);
    let result = job.wait(voter).result;
    assert!(matches!(result, Err(Error::Fenced { .. })), "{result:?}");
}

#[test]
fn a_process_that_reads_of_another_with_its_incarnation_makes_way() {
    let mut job = Job::new(2, 1);
    job.kill(0);
    job.start(0);
    job.run_for(MOMENT);
    job.start_with_the_last_incarnation(0);
    let join = job.submit(0, GroupId::WORLD, Request::Join);
    assert_eq!(job.wait(join).result, Err(Error::Superseded));
    job.start(0);
    job.run_for(DEADLINE / 4);
    assert_recovers(&mut job);
}

/// Rank 3 closes the epoch without knowing that the call committed, since all three deciders are lost.
#[test]
fn the_count_of_committed_calls_is_the_most_that_any_member_knows() {
    let mut job = Job::new(5, 1);
    job.deaf.insert(3);
    let tickets = [0, 1, 2, 3, 4].map(|rank| empty_broadcast(&mut job, rank));
    assert_eq!(job.wait(tickets[1]).result, Ok(Done::Finished));
    job.set_paused(1, true);
    [0, 2, 4].into_iter().for_each(|rank| job.start(rank));
    assert!(matches!(job.wait(tickets[3]).result, Err(Error::Fenced { .. })));

    job.deaf.clear();
    job.set_paused(1, false);
    job.run_for(MOMENT);
    let next = empty_broadcast(&mut job, 1);
    let result = job.wait(next).result;
    assert!(matches!(result, Err(Error::Failed { committed: 1, .. })), "{result:?}");
    crate::shrinks::assert_outlived(&mut job, GroupId::WORLD, &[1, 3]);
    for ticket in [0, 1, 2, 3, 4].map(|rank| job.submit(rank, GroupId::WORLD, Request::ResyncAt(0)))
    {
        let result = job.wait(ticket).result;
        assert!(matches!(result, Ok(Done::Joined { committed: 1, .. })), "{result:?}");
    }
}

/// Rank 2 decides nothing, and is told of the close by ranks that are gone before the store is back.
#[test]
fn a_close_that_missed_the_store_is_written_by_whoever_is_left() {
    let mut job = Job::new(4, 1);
    job.store_is_down = true;
    let tickets = start_all_but(&mut job, &[0]);
    job.kill(0);
    assert_all_fail(&mut job, tickets, "step 0 failed: rank 0 (server 0) exited");
    job.store_is_down = false;
    [0, 1, 3].into_iter().for_each(|rank| job.start(rank));
    job.run_for(DEADLINE / 4);
    assert_recovers(&mut job);
}

/// Rank 0 reads that both were replaced in the second epoch, and rank 1 that only it was.
#[test]
fn an_epoch_that_has_lost_all_its_members_ends_for_those_who_read_otherwise() {
    let mut job = Job::new(2, 1);
    let call = job.all_reduce(0, 1);
    assert!(job.wait(call).result.is_err());
    job.join(GroupId::WORLD, &[0, 1]);
    let now = job.now;
    job.engine(1).abandon(now, GroupId::WORLD);
    job.start(0);
    job.run_for(Duration::from_millis(1));
    job.set_paused(1, true);
    job.run_for(MOMENT);
    let mut entries = job.wipe_store();
    entries.sort_by_key(|entry| !entry.key.starts_with("replaced"));
    job.write(entries);
    job.start(1);
    job.run_for(DEADLINE / 4);
    assert_recovers(&mut job);
}

/// The store could close the epoch for rank 4, and is too slow for the deciders, who have heard of another reason first.
#[test]
fn all_give_one_cause_though_the_store_is_slow_for_some() {
    let mut job = Job::new(6, 1);
    job.lagging.extend([0, 2, 5].map(|decider| (decider, DEADLINE / 4)));
    let tickets = [2, 4].map(|rank| job.all_reduce(rank, 1));
    job.kill(3);
    job.run_for(Duration::from_millis(1));
    let now = job.now;
    job.engine(0).abandon(now, GroupId::WORLD);
    let [one, other] = tickets.map(|ticket| job.wait(ticket).result.unwrap_err());
    assert!(matches!([&one, &other], [Error::Failed { .. }, Error::Failed { .. }]));
    assert_eq!(one, other, "two causes");
}

/// Rank 3 has read the close when the store loses it, and the rest have a fresher reason by the time that they close.
#[test]
fn or_forgets_the_close() {
    let mut job = Job::new(6, 1);
    job.set_paused(4, true);
    let tickets = start_all_but(&mut job, &[4]);
    while !job.has_ended(tickets[3]) {
        let lag = if job.has_logged("close") { MOMENT } else { Duration::ZERO };
        job.lagging.extend([0, 1, 2, 5].map(|rank| (rank, lag)));
        job.run_for(Duration::from_micros(500));
    }
    job.wipe_store();
    job.kill(1);
    let tickets = tickets.into_iter().filter(|&(rank, _)| rank != 1).collect();
    assert_all_fail(&mut job, tickets, &silent(4));
}

/// One side has two deciders and the other has the store. Each would see the same if the other were dead.
#[test]
#[should_panic(expected = "two causes")]
fn known_issue_both_sides_of_a_cut_give_one_cause() {
    let mut job = Job::new(4, 1);
    let pairs = [0, 2].into_iter().flat_map(|near| [1, 3].map(|far| (near, far)));
    job.cut.extend(pairs.flat_map(|(near, far)| [(near, far), (far, near)]));
    job.storeless.extend([1, 3]);
    job.lagging.extend([1, 3].map(|rank| (rank, 2 * DEADLINE)));
    let tickets = start_all_but(&mut job, &[]);
    let [one, other] = [tickets[0], tickets[1]].map(|ticket| job.wait(ticket).result.unwrap_err());
    assert!(matches!([&one, &other], [Error::Failed { .. }, Error::Failed { .. }]));
    assert_eq!(one, other, "two causes");
}

/// The first server has two deciders, and hears the second and the store, which do not hear it.
#[test]
fn both_sides_of_a_cut_give_one_cause_if_the_deciders_are_only_unheard() {
    let mut job = Job::new(2, 2);
    job.cut.extend([(0, 2), (0, 3), (1, 2), (1, 3)]);
    job.storeless.extend([0, 1]);
    let tickets = start_all_but(&mut job, &[]);
    job.run_for(DEADLINE / 2);
    let now = job.now;
    job.engine(1).abandon(now, GroupId::WORLD);
    let [one, other] = [tickets[0], tickets[2]].map(|ticket| job.wait(ticket).result.unwrap_err());
    assert!(matches!([&one, &other], [Error::Failed { .. }, Error::Failed { .. }]));
    assert_eq!(one, other, "two causes");
}

/// Nothing else gives the store back what it has lost.
#[test]
fn evidence_that_a_restarted_store_has_lost_is_written_again() {
    let mut job = Job::new(2, 1);
    job.deaf.extend([0, 1]);
    let ticket = job.all_reduce(1, 1);
    while !job.has_logged(&format!("{:x}", u64::MAX)) {
        job.run_for(Duration::from_micros(500));
    }
    job.wipe_store();
    let result = job.wait(ticket).result;
    assert!(matches!(result, Err(Error::Failed { .. })), "{result:?}");
}

/// Only its writer had read it.
#[test]
fn and_so_is_a_report() {
    let mut job = Job::new(4, 1);
    job.lagging.extend([0, 1, 3].map(|decider| (decider, MOMENT)));
    let ticket = job.all_reduce(2, 1);
    while !job.has_logged("false/2") {
        job.run_for(Duration::from_micros(500));
    }
    job.run_for(MOMENT / 2);
    job.wipe_store();
    job.lagging.clear();
    let message = "step 0 failed: rank 0 (server 0) had not made the call by the deadline";
    assert_all_fail(&mut job, vec![ticket], message);
}
