//! An outcome rests on what members have done and promised: not on a member's absence, nor on the store.

use std::time::Duration;

use graywire_engine::{Cause, Done, Error, GroupId, Request, Ticket};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::failures::{assert_all_fail, assert_recovers, start_all_but};
use crate::harness::{DEADLINE, Job, buffers, call, on_both_paths};
use crate::settling::{empty_broadcast, silent};

const MOMENT: Duration = Duration::from_millis(5);

fn start(job: &mut Job, rank: Rank, collective: Collective) -> (Rank, Ticket) {
    let request = Request::Collective(call(collective, 1), buffers(&[7], 0));
    job.submit(rank, GroupId::WORLD, request)
}

#[test]
fn a_reduce_or_gather_fails_if_its_root_never_makes_it() {
    for collective in [Collective::Reduce(0), Collective::Gather(0)] {
        for (servers, nics, is_killed) in
            [(2, 1, false), (2, 1, true), (3, 1, false), (3, 1, true), (2, 2, true), (1, 3, false)]
        {
            let mut job = Job::new(servers, nics);
            job.set_paused(0, true);
            let senders = 1..servers * nics;
            let tickets = senders.map(|rank| start(&mut job, rank, collective.clone())).collect();
            job.run_for(MOMENT);
            if is_killed {
                job.kill(0);
            }
            let how = if is_killed { "exited" } else { "stopped answering" };
            assert_all_fail(&mut job, tickets, &format!("step 0 failed: rank 0 (server 0) {how}"));
        }
    }
}

#[test]
fn broadcasts_from_two_roots_fail_though_the_first_member_is_away() {
    on_both_paths(|| {
        let mut job = Job::new(3, 1);
        job.set_paused(0, true);
        for ticket in [1, 2].map(|rank| start(&mut job, rank, Collective::Broadcast(rank))) {
            let result = job.wait(ticket).result;
            assert!(matches!(result, Err(Error::Failed { cause: Cause::Mismatch { .. }, .. })));
        }
    });
}

#[test]
fn a_root_that_missed_a_call_whose_result_the_rest_had_is_told_that_it_failed() {
    let mut job = Job::new(3, 1);
    job.set_paused(0, true);
    let tickets = [1, 2].map(|rank| empty_broadcast(&mut job, rank));
    assert_all_fail(&mut job, tickets.into(), &silent(0));
    job.set_paused(0, false);
    let own = empty_broadcast(&mut job, 0);
    assert_all_fail(&mut job, vec![own], &silent(0));
    assert_recovers(&mut job);
}

/// Rank 1 votes for a call and is paused. The last rank never makes it, and rank 0 is told that it failed.
fn fail_behind_a_voters_back(ranks: u32) -> (Job, (Rank, Ticket)) {
    let mut job = Job::new(ranks, 1);
    let voter = empty_broadcast(&mut job, 1);
    let own = empty_broadcast(&mut job, 0);
    job.cut.extend((ranks == 2).then_some((1, 0)));
    job.run_for(MOMENT);
    job.set_paused(1, true);
    if ranks > 2 {
        job.kill(ranks - 1);
    }
    assert!(matches!(job.wait(own).result, Err(Error::Failed { .. })));
    (job, voter)
}

#[test]
fn a_store_that_forgets_a_close_does_not_decide_the_call_again() {
    let (mut job, voter) = fail_behind_a_voters_back(3);
    let forgotten = job.wipe_store();
    job.set_paused(1, false);
    assert_all_fail(&mut job, vec![voter], "step 0 failed: rank 2 (server 2) exited");
    job.write(forgotten);
    job.start(2);
    assert_recovers(&mut job);
}

/// Nobody is left who knows, and the same could be seen had the call succeeded on rank 0.
#[test]
fn nor_if_the_rank_that_was_told_has_died_with_it() {
    for ranks in [2, 3] {
        let (mut job, voter) = fail_behind_a_voters_back(ranks);
        job.wipe_store();
        job.kill(0);
        job.set_paused(1, false);
        let result = job.wait(voter).result;
        assert!(matches!(result, Err(Error::Fenced { .. } | Error::Failed { .. })), "{result:?}");
    }
}

#[test]
fn a_replacement_that_finds_an_empty_store_spoils_no_outcome_and_joins_once_it_is_refilled() {
    let mut job = Job::new(3, 1);
    for _ in 0..2 {
        job.kill(1);
        job.start(1);
        job.run_for(DEADLINE / 4);
        assert_recovers(&mut job);
    }
    let forgotten = job.wipe_store();
    job.kill(2);
    job.start(2);
    job.run_for(DEADLINE / 4);
    job.write(forgotten);
    job.run_for(DEADLINE / 4);
    let tickets = [0, 1, 2].map(|rank| job.submit(rank, GroupId::WORLD, Request::ResyncAt(0)));
    tickets.into_iter().for_each(|ticket| assert!(job.wait(ticket).result.is_ok()));
    for ticket in start_all_but(&mut job, &[]) {
        assert_eq!(job.wait(ticket).output[0], 3);
    }
}

/// Whichever one server is lost, at whichever moment of a commit, the rest agree and none is fenced.
#[test]
fn no_loss_of_one_server_in_mid_commit_leaves_a_call_in_doubt() {
    for (lost, hops) in (0..4).flat_map(|server| (0..9).map(move |hops| (server, hops))) {
        let mut job = Job::new(4, 2);
        job.store_is_down = lost == 0;
        let mut tickets = Vec::from_iter((0..8).map(|rank| empty_broadcast(&mut job, rank)));
        job.run_for(Duration::from_micros(100) * hops);
        tickets.drain(2 * lost..2 * lost + 2).for_each(|(rank, _)| job.set_paused(rank, true));
        let results = Vec::from_iter(tickets.into_iter().map(|ticket| job.wait(ticket).result));
        assert!(results.iter().all(|it| *it == results[0]), "{results:?}");
        assert!(
            matches!(results[0], Ok(Done::Finished) | Err(Error::Failed { .. })),
            "{results:?}"
        );
    }
}

#[test]
fn the_loss_of_the_first_server_with_the_store_fails_the_step_on_all_the_rest() {
    for (servers, nics, is_noticed) in [(3, 1, false), (3, 1, true), (4, 2, false), (40, 2, true)] {
        let mut job = Job::new(servers, nics);
        let (lost, began) = (Vec::from_iter(0..nics), job.now);
        job.store_is_down = true;
        for rank in job.ranks() {
            job.engine(rank).handle_store_silence(Some(began));
        }
        lost.iter().for_each(|&rank| job.set_paused(rank, true));
        if is_noticed {
            job.kill(0);
        }
        let tickets = start_all_but(&mut job, &lost);
        let how = if is_noticed { "exited" } else { "stopped answering" };
        assert_all_fail(&mut job, tickets, &format!("step 0 failed: rank 0 (server 0) {how}"));
        assert!(!is_noticed || job.now - began < Duration::from_millis(500));
    }
}

#[test]
fn a_store_that_is_down_or_slow_fences_nobody_and_holds_up_no_recovery() {
    for (late, delay_ms) in [(0, None), (4, None), (2, Some(300)), (5, Some(50))] {
        let mut job = Job::new(3, 2);
        job.store_is_down = delay_ms.is_none();
        job.lagging.extend((0..6).filter_map(|it| Some((it, Duration::from_millis(delay_ms?)))));
        let mut tickets = start_all_but(&mut job, &[late]);
        job.run_for(DEADLINE);
        tickets.push(job.all_reduce(late, 1000));
        let who = format!("rank {late} (server {})", late / 2);
        let message = format!("step 0 failed: {who} had not made the call by the deadline");
        assert_all_fail(&mut job, tickets, &message);
        assert_recovers(&mut job);
    }
}

#[test]
fn nor_does_the_pause_of_any_one_rank_of_two_servers_with_the_store() {
    for paused in 0..4 {
        let mut job = Job::new(2, 2);
        job.store_is_down = true;
        job.set_paused(paused, true);
        let tickets = start_all_but(&mut job, &[paused]);
        let who = format!("rank {paused} (server {})", paused / 2);
        assert_all_fail(&mut job, tickets, &format!("step 0 failed: {who} stopped answering"));
    }
}

#[test]
fn a_rank_that_reaches_its_peers_and_not_the_store_is_told_by_them() {
    for deaf in 0..5 {
        let mut job = Job::new(6, 1);
        job.lagging.insert(deaf, 100 * DEADLINE);
        job.set_paused(5, true);
        let tickets = start_all_but(&mut job, &[5]);
        assert_all_fail(&mut job, tickets, &silent(5));
        job.set_paused(5, false);
        job.all_reduce(5, 1000);
        job.run_for(MOMENT);
        assert_recovers(&mut job);
    }
}

/// Every rank votes for a call, and the `lost` are killed just after the `survivor` has.
fn assert_nobody_is_fenced_for(mut job: Job, lost: &[Rank], survivor: Rank) {
    let others = job.ranks().into_iter().filter(|&rank| rank != survivor);
    others.for_each(|rank| _ = empty_broadcast(&mut job, rank));
    job.run_for(MOMENT);
    let ticket = empty_broadcast(&mut job, survivor);
    job.run_for(Duration::from_micros(50));
    lost.iter().for_each(|&rank| job.kill(rank));
    let result = job.wait(ticket).result;
    assert!(!matches!(result, Err(Error::Fenced { .. })), "a healthy rank was fenced");
}

#[test]
fn the_loss_of_two_deciders_of_seven_servers_fences_nobody() {
    assert_nobody_is_fenced_for(Job::new(7, 1), &[0, 3], 1);
}

#[test]
fn the_loss_of_the_first_of_two_ranks_or_servers_fences_nobody() {
    assert_nobody_is_fenced_for(Job::new(2, 1), &[0], 1);
    assert_nobody_is_fenced_for(Job::new(2, 2), &[0, 1], 3);
}

#[test]
#[should_panic(expected = "a healthy rank was fenced")]
fn known_issue_the_loss_of_the_first_of_two_ranks_fences_nobody_with_etcd() {
    assert_nobody_is_fenced_for(Job::adjusted(2, 1, |job| job.store_instance = None), &[0], 1);
}

#[test]
#[should_panic(expected = "a healthy rank was fenced")]
fn known_issue_the_loss_of_one_of_two_servers_with_the_store_fences_nobody() {
    let mut job = Job::new(2, 2);
    job.store_is_down = true;
    [0, 1].into_iter().for_each(|rank| job.set_paused(rank, true));
    let ticket = job.all_reduce(2, 1000);
    let result = job.wait(ticket).result;
    assert!(!matches!(result, Err(Error::Fenced { .. })), "a healthy rank was fenced");
}
