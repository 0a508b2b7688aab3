use std::time::Duration;

use graywire_engine::{Cause, Done, Error, Event, GroupId, Request, Ticket, settling_margin};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers, call};

const N: usize = 1000;

pub fn start_all_but(job: &mut Job, absent: &[Rank]) -> Vec<(Rank, Ticket)> {
    let ranks = job.ranks().into_iter().filter(|rank| !absent.contains(rank));
    ranks.map(|rank| job.all_reduce(rank, N)).collect()
}

#[track_caller]
pub fn assert_all_fail(job: &mut Job, tickets: Vec<(Rank, Ticket)>, message: &str) {
    for ticket in tickets {
        let ended = job.wait(ticket);
        assert_eq!(ended.result.unwrap_err().to_string(), message, "at rank {}", ticket.0);
        assert!(ended.output.iter().all(|&element| element == 0), "a failed call wrote its output");
    }
}

#[track_caller]
pub fn assert_recovers(job: &mut Job) {
    let ranks = job.ranks();
    job.admit(GroupId::WORLD, &ranks);
    for &rank in &ranks {
        job.engine(rank).acknowledge(GroupId::WORLD).unwrap();
    }
    for ticket in start_all_but(job, &[]) {
        assert!(job.wait(ticket).output == vec![ranks.iter().sum::<u32>() as i32; N]);
    }
}

#[test]
fn an_exit_fails_the_step_at_once_and_a_replacement_resumes_it() {
    for victim in [0, 4] {
        let mut job = Job::new(3, 3);
        let (tickets, killed_at) = (start_all_but(&mut job, &[victim]), job.now);
        job.kill(victim);
        let message = format!("step 0 failed: rank {victim} (server {}) exited", victim / 3);
        assert_all_fail(&mut job, tickets, &message);
        assert!(job.now - killed_at < Duration::from_millis(50));
        job.start(victim);
        assert_recovers(&mut job);
    }
}

#[test]
fn a_cut_between_servers_that_exchange_no_votes_names_both() {
    for (a, b) in [(1, 2), (1, 3), (2, 3)] {
        let mut job = Job::new(4, 1);
        // No one server reaches both. The pairs that are cut to that end find their forwarders beforehand.
        let cut = |job: &mut Job, x, y| job.cut.extend([(x, y), (y, x)]);
        for (x, y) in [(a, 6 - a - b), (b, 0)] {
            cut(&mut job, x, y);
            for (from, to) in [(x, y), (y, x)] {
                job.submit(
                    from,
                    GroupId::WORLD,
                    Request::Send { to, tag: 0, buffers: buffers(&[1], 0) },
                );
                let receive =
                    Request::Receive { from: Some(from), tag: 0, buffers: buffers(&[], 1) };
                let receive = job.submit(to, GroupId::WORLD, receive);
                assert_eq!(job.wait(receive).output, [1]);
            }
        }
        cut(&mut job, a, b);
        let tickets = Vec::from_iter((0..4).map(|rank| job.all_reduce(rank, 100 * N)));
        for ticket in tickets {
            let error = job.wait(ticket).result.unwrap_err();
            let Error::Failed { cause: Cause::Partitioned(x, y), .. } = error else {
                panic!("{error}")
            };
            assert_eq!((x.rank.min(y.rank), x.rank.max(y.rank)), (a, b));
        }
    }
}

/// The other two cuts are silences too until their pairs have found forwarders, and a rank may be held up for a moment.
#[test]
fn shorter_troubles_beside_that_cut_single_out_neither_end() {
    for (first, held_up) in (0..4).flat_map(|first| [None, Some(1), Some(2)].map(|it| (first, it)))
    {
        let (mut job, deadline) = (Job::new(4, 1), 2 * DEADLINE);
        let all_reduce = |job: &mut Job, rank| {
            let (now, buffers) = (job.now, buffers(&[1; 1 << 14], 1 << 14));
            let request = Request::Collective(call(Collective::AllReduce, 1 << 14), buffers);
            (rank, job.engine(rank).submit(now, GroupId::WORLD, request, deadline))
        };
        let ticket = all_reduce(&mut job, first);
        job.run_for(Duration::from_millis(1));
        job.cut.extend([(1, 2), (1, 3), (0, 2)].into_iter().flat_map(|(a, b)| [(a, b), (b, a)]));
        (0..4).filter(|&it| it != first).for_each(|rank| _ = all_reduce(&mut job, rank));
        job.run_for(deadline / 2);
        held_up.into_iter().for_each(|rank| job.set_paused(rank, true));
        job.run_for(deadline / 12);
        held_up.into_iter().for_each(|rank| job.set_paused(rank, false));
        let error = job.wait(ticket).result.unwrap_err();
        let Error::Failed { cause: Cause::Partitioned(x, y), .. } = error else {
            panic!("{error}, with {first} first and {held_up:?} held up")
        };
        assert_eq!((x.rank.min(y.rank), x.rank.max(y.rank)), (1, 2));
    }
}

#[test]
fn a_root_that_dies_having_told_only_some_leaves_the_step_ok_everywhere() {
    let mut job = Job::new(2, 3);
    job.muted.insert((0, 1));
    // It moves no piece, so the commit is all that rank 1 misses.
    let empty = || Request::Collective(call(Collective::Broadcast(0), 0), buffers(&[], 0));
    let tickets: Vec<_> = (0..6).map(|rank| job.submit(rank, GroupId::WORLD, empty())).collect();
    assert_eq!(job.wait(tickets[5]).result, Ok(Done::Finished));
    job.kill(0);
    assert_eq!(job.wait(tickets[1]).result, Ok(Done::Finished));
}

#[test]
fn a_straggler_fails_nothing_inside_the_deadline_and_is_named_beyond_it() {
    let mut job = Job::new(3, 3);
    let mut tickets = start_all_but(&mut job, &[5]);
    job.run_for(DEADLINE - settling_margin(DEADLINE) - Duration::from_millis(10));
    tickets.push(job.all_reduce(5, N));
    tickets.into_iter().for_each(|ticket| assert_eq!(job.wait(ticket).result, Ok(Done::Finished)));

    let mut tickets = start_all_but(&mut job, &[5]);
    job.run_for(DEADLINE);
    tickets.push(job.all_reduce(5, N));
    assert_all_fail(
        &mut job,
        tickets,
        "step 1 failed: rank 5 (server 1) had not made the call by the deadline",
    );
    assert_recovers(&mut job);
}

#[test]
#[should_panic(expected = "it came before the deadline")]
fn known_issue_a_straggler_in_the_margin_fails_the_step() {
    let mut job = Job::new(3, 3);
    let tickets = start_all_but(&mut job, &[5]);
    job.run_for(DEADLINE - settling_margin(DEADLINE) / 2);
    job.all_reduce(5, N);
    assert_eq!(job.wait(tickets[0]).result, Ok(Done::Finished), "it came before the deadline");
}

/// CK1. The margin was promised to be 2 s at most.
#[test]
#[should_panic(expected = "it came 3 s before the deadline")]
fn known_issue_the_default_deadlines_margin_is_over_two_seconds() {
    let (job, deadline) = (&mut Job::new(2, 1), Duration::from_secs(300));
    let start = |job: &mut Job, rank| {
        let request = Request::Collective(call(Collective::AllReduce, 1), buffers(&[1], 1));
        let now = job.now;
        (rank, job.engine(rank).submit(now, GroupId::WORLD, request, deadline))
    };
    let ticket = start(job, 0);
    job.run_for(deadline - Duration::from_secs(3));
    start(job, 1);
    assert_eq!(job.wait(ticket).result, Ok(Done::Finished), "it came 3 s before the deadline");
}

#[test]
fn a_rank_paused_past_the_deadline_is_named() {
    for victim in [0, 3, 5] {
        let mut job = Job::new(3, 3);
        let mut tickets = start_all_but(&mut job, &[]);
        let own = tickets.remove(victim as usize);
        job.set_paused(victim, true);
        let message =
            format!("step 0 failed: rank {victim} (server {}) stopped answering", victim / 3);
        assert_all_fail(&mut job, tickets, &message);
        job.set_paused(victim, false);
        assert_all_fail(&mut job, vec![own], &message);
        assert_recovers(&mut job);
    }
}

#[test]
fn a_root_that_hears_no_other_server_names_itself() {
    let mut job = Job::new(3, 1);
    job.dead_links.insert(0);
    let mut tickets = vec![job.all_reduce(0, N)];
    job.run_for(DEADLINE);
    tickets.extend(start_all_but(&mut job, &[0]));
    assert_all_fail(&mut job, tickets, "step 0 failed: rank 0 (server 0) stopped answering");
}

#[test]
fn the_odd_one_out_is_named_long_before_the_deadline() {
    for (odd, elements) in [(0, 0), (4, N + 1), (8, 1_000_000)] {
        let mut job = Job::new(3, 3);
        let (mut tickets, began) = (start_all_but(&mut job, &[odd]), job.now);
        tickets.push(job.all_reduce(odd, elements));
        let message = format!(
            "step 0 failed: rank {odd} (server {}) called all-reduce of i32[{elements}] (exact sum), \
             but rank {} (server 0) called all-reduce of i32[{N}] (exact sum)",
            odd / 3,
            u32::from(odd == 0),
        );
        assert_all_fail(&mut job, tickets, &message);
        assert!(job.now - began < DEADLINE / 4);
        assert_recovers(&mut job);
    }
}

#[test]
fn splits_that_do_not_fit_never_commit() {
    let mut job = Job::new(2, 1);
    let splits = [(vec![0, 0], vec![0, 0]), (vec![1, 0], vec![0, 0])];
    let tickets = (0..).zip(splits).map(|(rank, (send, receive))| {
        let buffers = buffers(&[1][..send[0]], 0);
        let request = Request::Collective(call(Collective::AllToAll { send, receive }, 0), buffers);
        job.submit(rank, GroupId::WORLD, request)
    });
    for ticket in tickets.collect::<Vec<_>>() {
        assert!(matches!(job.wait(ticket).result, Err(Error::Failed { step: 0, .. })));
    }
}

#[test]
fn a_rank_that_gives_up_is_fenced_and_the_rest_fail() {
    let mut job = Job::new(2, 2);
    let mut tickets = start_all_but(&mut job, &[1]);
    let now = job.now;
    job.engine(3).abandon(now, GroupId::WORLD);
    assert_eq!(job.wait(tickets.remove(2)).result, Err(Error::Fenced { step: 0 }));
    assert_all_fail(&mut job, tickets, "step 0 failed: rank 3 (server 1) abandoned the step");
    let late = vec![job.all_reduce(1, N)];
    assert_all_fail(&mut job, late, "step 0 failed: rank 3 (server 1) abandoned the step");
    assert_recovers(&mut job);
}

#[test]
fn a_result_that_is_being_copied_out_is_finished_before_giving_up() {
    let (mut job, elements) = (Job::new(1, 2), 2 << 20);
    let ticket = job.all_reduce(0, elements);
    job.all_reduce(1, elements);
    while job.engine(0).snapshot().groups[0].committed == 0 {
        job.run_for(Duration::from_micros(1));
    }
    let now = job.now;
    let engine = job.engine(0);
    assert!(!engine.is_drained());
    engine.abandon(now, GroupId::WORLD);
    let ended = engine.poll_completion().unwrap();
    assert_eq!((ended.ticket, ended.result), (ticket.1, Ok(Done::Finished)));
    assert!(ended.buffers.unwrap().output() == 1_i32.to_le_bytes().repeat(elements));
}

#[test]
fn input_that_was_handed_back_is_never_reduced() {
    for gives_up in [false, true] {
        let mut job = Job::new(1, 2);
        job.store_is_down = true;
        job.run_for(Duration::from_millis(1));
        job.all_reduce(1, 100 * N);
        job.run_for(Duration::from_millis(1));
        job.set_paused(1, true);
        job.all_reduce(0, 100 * N);
        job.run_for(Duration::from_millis(1));
        if gives_up {
            let now = job.now;
            job.engine(0).abandon(now, GroupId::WORLD);
        }
        job.set_paused(1, false);
        job.run_for(Duration::from_millis(10));
        let holds = job.events.iter().any(|seen| matches!(seen, (1, Event::Held { .. })));
        assert_eq!(holds, !gives_up);
    }
}

#[test]
fn survivors_can_go_on_as_a_smaller_communicator() {
    let (mut job, survivors) = (Job::new(3, 2), [2, 3, 4, 5]);
    job.kill(0);
    job.kill(1);
    let now = job.now;
    let groups = survivors.map(|rank| job.engine(rank).open(now, "shrunk", &survivors).unwrap());
    job.join(groups[0], &survivors);
}

#[test]
fn four_thousand_ranks_settle_a_silent_root_in_a_few_writes() {
    let mut job = Job::new(512, 8);
    let (tickets, began) = (start_all_but(&mut job, &[0]), job.now);
    job.set_paused(0, true);
    let last = tickets[tickets.len() - 1];
    let ended = job.wait(last);
    assert_eq!(
        ended.result.unwrap_err().to_string(),
        "step 0 failed: rank 0 (server 0) stopped answering"
    );
    println!("{} appends, {:?}", job.appends, ended.at - began);
    assert!(job.appends < 100, "{} writes", job.appends);
}
