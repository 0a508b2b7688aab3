//! Who is named, and who is fenced, when faults are partial or follow each other.

use std::ops::Range;
use std::time::Duration;

use graywire_engine::{Error, GroupId, Request, Ticket, settling_margin};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::failures::{assert_all_fail, start_all_but};
use crate::harness::{DEADLINE, Ended, Job, buffers, call, on_both_paths};

pub fn silent(rank: Rank) -> String {
    format!("step 0 failed: rank {rank} (server {rank}) stopped answering")
}

#[test]
fn a_rank_that_can_send_but_not_hear_is_named_and_not_the_one_it_accuses() {
    for (servers, deaf, hears_store) in [(2, 0, false), (2, 1, false), (3, 2, false), (3, 2, true)]
    {
        let mut job = Job::new(servers, 1);
        job.deaf.insert(deaf);
        job.lagging.extend((!hears_store).then_some((deaf, 2 * DEADLINE)));
        job.all_reduce(deaf, 1000);
        job.run_for(Duration::from_millis(20));
        let tickets = start_all_but(&mut job, &[deaf]);
        assert_all_fail(&mut job, tickets, &silent(deaf));
    }
}

#[test]
fn a_rank_that_is_back_just_too_late_is_named() {
    on_both_paths(|| {
        for has_called in [false, true] {
            let mut job = Job::new(3, 1);
            let tickets = start_all_but(&mut job, &[1]);
            if has_called {
                job.all_reduce(1, 1000);
            }
            job.set_paused(1, true);
            job.run_for(DEADLINE - settling_margin(DEADLINE) - Duration::from_micros(150));
            job.set_paused(1, false);
            if !has_called {
                job.all_reduce(1, 1000);
            }
            assert_all_fail(&mut job, tickets, &silent(1));
        }
    });
}

#[test]
fn a_long_pause_that_is_over_is_named_before_a_short_one_at_the_end() {
    let mut job = Job::new(3, 2);
    job.set_paused(1, true);
    let tickets = start_all_but(&mut job, &[1]);
    job.run_for(DEADLINE * 7 / 10);
    job.set_paused(0, true);
    job.set_paused(1, false);
    job.all_reduce(1, 1000);
    let others = tickets.into_iter().filter(|&(rank, _)| rank != 0).collect();
    assert_all_fail(&mut job, others, "step 0 failed: rank 1 (server 0) stopped answering");
}

/// Its server's first rank hears the root, and the root hears that rank, so the progress probe finds nothing.
#[test]
fn a_dead_nic_that_no_question_crosses_is_named() {
    // With dynamic striping the step would go round it, and finish.
    let mut job =
        Job::adjusted(3, 2, |job| job.config.policy.striping = graywire_engine::Striping::Static);
    job.deaf.insert(3);
    let tickets = job.ranks().into_iter().map(|rank| job.all_reduce(rank, 100_000)).collect();
    assert_all_fail(&mut job, tickets, "step 0 failed: rank 3 (server 1) stopped answering");
}

#[test]
fn with_dynamic_striping_the_step_goes_round_that_nic() {
    let mut job = Job::new(3, 2);
    job.deaf.insert(3);
    crate::rails::step(&mut job);
}

/// It moves nothing, so each member votes for it at once.
pub fn empty_broadcast(job: &mut Job, rank: Rank) -> (Rank, Ticket) {
    let request = Request::Collective(call(Collective::Broadcast(0), 0), buffers(&[], 0));
    job.submit(rank, GroupId::WORLD, request)
}

/// Every rank votes for a call, and rank 3 is paused before it has passed on the commit to rank 4.
#[test]
fn a_timeout_that_fails_no_call_does_not_fail_the_next() {
    let mut job = Job::new(2, 3);
    let tickets = [0, 1, 3, 4, 5].map(|rank| empty_broadcast(&mut job, rank));
    job.run_for(Duration::from_millis(1));
    job.set_paused(3, true);
    let last = empty_broadcast(&mut job, 2);
    for ticket in [last, tickets[3]] {
        job.wait(ticket).result.unwrap();
    }
    assert!(job.appends > 0, "rank 4 must have had to ask");
    job.set_paused(3, false);
    job.wait(tickets[2]).result.unwrap();
    for ticket in start_all_but(&mut job, &[]) {
        assert_eq!(job.wait(ticket).result, Ok(graywire_engine::Done::Finished));
    }
}

/// The root dies when all but the `idle` have voted, and the last of those must not be fenced for it.
fn assert_not_left_behind(mut job: Job, idle: &[Rank]) {
    for rank in job.ranks().into_iter().filter(|rank| !idle.contains(rank)) {
        empty_broadcast(&mut job, rank);
    }
    job.run_for(Duration::from_millis(10));
    job.kill(0);
    job.run_for(DEADLINE);
    assert_was_not_fenced(job, idle[idle.len() - 1]);
}

fn assert_was_not_fenced(mut job: Job, rank: Rank) {
    let ticket = empty_broadcast(&mut job, rank);
    let result = job.wait(ticket).result;
    assert!(matches!(result, Err(Error::Failed { .. })), "{result:?}");
}

#[test]
fn a_segment_lost_on_the_way_from_the_store_fences_nobody() {
    let mut job = Job::new(3, 1);
    job.lagging.insert(2, Duration::from_millis(220));
    assert_not_left_behind(job, &[2]);
}

#[test]
fn a_parent_speaks_for_a_child_that_is_slow_to() {
    let mut job = Job::new(2, 2);
    job.lagging.insert(3, DEADLINE / 3);
    assert_not_left_behind(job, &[3]);
}

#[test]
fn a_whole_server_that_is_slow_to_hear_from_the_store_is_not_left_behind() {
    let mut job = Job::new(3, 2);
    job.lagging.extend([4, 5].map(|rank| (rank, DEADLINE / 3)));
    assert_not_left_behind(job, &[4, 5]);
}

#[test]
fn nor_is_a_slow_child_of_a_parent_that_is_paused() {
    let mut job = Job::new(3, 2);
    job.set_paused(4, true);
    job.lagging.insert(5, DEADLINE / 3);
    assert_not_left_behind(job, &[4, 5]);
}

#[test]
fn nor_is_a_slow_rank_when_the_closer_oversleeps() {
    let mut job = Job::new(3, 1);
    job.lagging.insert(2, DEADLINE / 3);
    empty_broadcast(&mut job, 1);
    job.run_for(Duration::from_millis(10));
    job.kill(0);
    // Long enough for rank 1 to read its own vote, and not to ask anyone.
    job.run_for(Duration::from_millis(12));
    job.set_paused(1, true);
    job.run_for(Duration::from_millis(300));
    job.set_paused(1, false);
    job.run_for(DEADLINE);
    assert_was_not_fenced(job, 2);
}

#[test]
fn nor_is_a_rank_whose_peers_are_in_more_of_a_hurry() {
    for is_heard_over_the_fabric in [true, false] {
        let mut job = Job::new(8, 1);
        job.set_paused(0, true);
        job.dead_links.extend((!is_heard_over_the_fabric).then_some(7));
        for rank in 1..7 {
            let request = Request::Collective(call(Collective::Broadcast(0), 0), buffers(&[], 0));
            let now = job.now;
            job.engine(rank).submit(now, GroupId::WORLD, request, Duration::from_millis(100));
        }
        job.run_for(DEADLINE);
        assert_was_not_fenced(job, 7);
    }
}

#[test]
fn an_idle_server_of_a_large_job_keeps_pace_with_the_rest() {
    let mut job = Job::new(32, 64);
    let tickets: Vec<_> = (0..2048).map(|rank| empty_broadcast(&mut job, rank)).collect();
    job.wait(tickets[2047]).result.unwrap();
    assert_not_left_behind(job, &Vec::from_iter(1984..2048));
}

#[test]
fn the_last_of_a_job_to_be_replaced_is_not_fenced_for_its_predecessor() {
    let mut job = Job::new(2, 1);
    for ticket in start_all_but(&mut job, &[]) {
        job.wait(ticket).result.unwrap();
    }
    job.kill(0);
    // Long enough for rank 1 to freeze its vote, and not to close.
    job.run_for(Duration::from_millis(8));
    job.kill(1);
    job.start(0);
    job.start(1);
    job.join(GroupId::WORLD, &[0, 1]);
}

#[test]
fn a_store_that_is_slow_for_everyone_fences_nobody() {
    let mut job = Job::new(3, 2);
    job.lagging.extend((0..6).map(|rank| (rank, Duration::from_millis(100))));
    let tickets = start_all_but(&mut job, &[0]);
    job.set_paused(0, true);
    assert_all_fail(&mut job, tickets, &silent(0));
}

/// How long before its deadline a rank is fenced whose only peer is paused, and whose store is down.
fn slack_of_a_fence(queued_for: Duration, store_silent_after: Option<Duration>) -> Duration {
    let mut job = Job::new(2, 1);
    job.store_is_down = true;
    job.set_paused(1, true);
    let called_at = job.now;
    job.run_for(queued_for);
    let (now, request) =
        (job.now, Request::Collective(call(Collective::Barrier, 0), buffers(&[], 0)));
    let ticket = job.engine(0).submit_queued(now, called_at, GroupId::WORLD, request, DEADLINE);
    job.engine(0).handle_store_silence(store_silent_after.map(|after| called_at + after));
    let ended = job.wait((0, ticket));
    assert_eq!(ended.result, Err(Error::Fenced { step: 0 }));
    called_at + DEADLINE - ended.at
}

#[test]
fn a_deadline_runs_from_the_call_however_long_that_waited_for_the_engine() {
    assert_eq!(slack_of_a_fence(DEADLINE / 2, None).as_millis(), 25);
}

#[test]
fn a_rank_gives_up_no_sooner_because_the_store_has_long_been_silent() {
    let slack = |ms| slack_of_a_fence(Duration::ZERO, Some(Duration::from_millis(ms))).as_millis();
    assert_eq!([slack(0), slack(1400), slack(1750)], [25; 3]);
}

/// A long deadline makes for long slots, and in a crowd the usual grace is then about a second.
#[test]
fn a_crowd_is_told_in_time_of_a_root_that_exits_in_the_midst_of_a_commit() {
    assert_crowd_is_told_in_time(64, 0..64, 0..0);
    assert_crowd_is_told_in_time(1, 0..1, 320..384);
}

#[test]
fn and_of_any_exit_though_its_first_members_are_silent() {
    for silent in [128, 512, 1536] {
        assert_crowd_is_told_in_time(0, 2047..2048, 0..silent);
    }
}

/// The ranks from `first_caller` on make two calls, unless they are to be paused.
#[track_caller]
fn assert_crowd_is_told_in_time(first_caller: Rank, killed: Range<Rank>, paused: Range<Rank>) {
    let mut job = Job::new(32, 64);
    let (now, deadline) = (job.now, Duration::from_secs(300));
    let mut start = |rank| {
        let calls = [Collective::Broadcast(0), Collective::Barrier];
        let requests = calls.map(|it| Request::Collective(call(it, 0), buffers(&[], 0)));
        (rank, requests.map(|it| job.engine(rank).submit(now, GroupId::WORLD, it, deadline))[1])
    };
    let callers = (first_caller..2048).filter(|it| !paused.contains(it));
    let tickets: Vec<_> = callers.map(&mut start).filter(|it| !killed.contains(&it.0)).collect();
    job.run_for(Duration::from_millis(10));
    paused.for_each(|rank| job.set_paused(rank, true));
    killed.for_each(|rank| job.kill(rank));
    let killed_at = job.now;
    for ticket in tickets {
        let Ended { at, result, .. } = job.wait(ticket);
        assert!(matches!(result, Err(Error::Failed { .. })), "{result:?}");
        assert!(at - killed_at < Duration::from_millis(500), "{:?}", at - killed_at);
    }
}

#[test]
fn a_short_deadline_does_not_keep_an_idle_rank_awake() {
    let mut job = Job::new(2, 1);
    for deadline in [Duration::from_secs(300), Duration::from_millis(30)] {
        let now = job.now;
        let tickets = [0, 1].map(|rank| {
            let barrier = Request::Collective(call(Collective::Barrier, 0), buffers(&[], 0));
            (rank, job.engine(rank).submit(now, GroupId::WORLD, barrier, deadline))
        });
        tickets.into_iter().for_each(|ticket| assert!(job.wait(ticket).result.is_ok()));
    }
    job.run_for(Duration::from_secs(1));
    let now = job.now;
    assert!(job.engine(0).next_wake() - now > Duration::from_millis(10));
}

#[test]
fn a_paused_relay_is_named_and_not_the_rank_whose_messages_it_had() {
    let mut job = Job::new(3, 2);
    let now = job.now;
    job.engine(4).drain(now, 4, true, 1);
    job.run_for(Duration::from_millis(50));
    let tickets = job.ranks().into_iter().map(|rank| job.all_reduce(rank, 100_000));
    let tickets = Vec::from_iter(tickets.filter(|&(rank, _)| rank != 5));
    job.set_paused(5, true);
    assert_all_fail(&mut job, tickets, "step 0 failed: rank 5 (server 2) stopped answering");
}

/// Its NIC has been unreachable for longer than it has waited for this call, but only because nobody else runs.
#[test]
fn the_one_rank_that_runs_does_not_name_itself() {
    let mut job = Job::new(3, 1);
    let now = job.now;
    let pair = [0, 1].map(|rank| job.engine(rank).open(now, "pair", &[1, 0]).unwrap())[0];
    job.join(pair, &[0, 1]);
    job.set_paused(0, true);
    job.set_paused(2, true);
    job.all_reduce(1, 1000);
    job.run_for(DEADLINE * 3 / 5);
    let barrier = Request::Collective(call(Collective::Barrier, 0), buffers(&[], 0));
    let ticket = job.submit(1, pair, barrier);
    assert_all_fail(&mut job, vec![ticket], &silent(0));
}

/// Nobody answers its NIC, and nobody writes to the store when that is back.
#[test]
fn nor_does_one_that_had_lost_the_store_too() {
    let mut job = Job::new(3, 1);
    job.lagging.insert(1, DEADLINE);
    job.set_paused(0, true);
    job.set_paused(2, true);
    let ticket = job.all_reduce(1, 1000);
    job.run_for(DEADLINE - settling_margin(DEADLINE) / 2);
    job.lagging.clear();
    let Err(Error::Failed { cause, .. }) = job.wait(ticket).result else { panic!() };
    assert_ne!(cause.culprit().map(|it| it.rank), Some(1), "{cause}");
}
