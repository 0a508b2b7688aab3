//! Calls so small that they need no plan.

use graywire_engine::{Cause, Error, FencedCall, Request, Ticket};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::arbiter_fuzz::HOP;
use crate::counting::{WORLD, add};
use crate::failures::assert_recovers;
use crate::harness::{DEADLINE, Job, buffers, call, like_etcd};

/// Has every rank add `value` times its number plus one, and gives the tickets with the right sum.
fn add_all(job: &mut Job, value: i32) -> (Vec<(Rank, Ticket)>, i32) {
    let ranks = job.ranks();
    let tickets = ranks.iter().map(|&rank| add(job, rank, WORLD, value * (rank as i32 + 1)));
    (tickets.collect(), ranks.iter().map(|&rank| value * (rank as i32 + 1)).sum())
}

/// A job that is in a tight loop of calls, the last of which has only just ended.
fn brisk(servers: u32, nics: u32) -> Job {
    let mut job = Job::new(servers, nics);
    for _ in 0..20 {
        add_all(&mut job, 1).0.into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
    }
    job
}

#[test]
fn a_call_takes_five_hops_among_a_few_servers_and_ten_among_hundreds() {
    for (servers, nics, hops) in
        [(2, 1, 5), (3, 1, 5), (4, 1, 5), (2, 8, 9), (9, 1, 6), (200, 1, 10)]
    {
        let mut job = brisk(servers, nics);
        let (began, (tickets, sum)) = (job.now, add_all(&mut job, 2));
        for ticket in tickets {
            let ended = job.wait(ticket);
            assert_eq!(ended.output, [sum]);
            assert!(ended.at - began < HOP * hops + HOP / 2, "{servers}: {:?}", ended.at - began);
        }
    }
}

/// The others must all have the sum of each call, or all an error and their buffers, and nobody may be fenced.
#[test]
fn whoever_is_lost_at_whatever_moment_the_rest_get_the_results_of_all_that_committed() {
    let mut sums = 0;
    for (servers, nics) in [(2, 1), (2, 2), (3, 1), (4, 1), (4, 2), (1, 6), (7, 1)] {
        for (lost, hops, exits) in (0..servers * nics).flat_map(|lost| {
            (0..10).flat_map(move |hops| [(lost, hops, false), (lost, hops, true)])
        }) {
            let mut job = brisk(servers, nics);
            let calls = [2, 3, 5].map(|value| add_all(&mut job, value));
            job.run_for(HOP * hops + HOP / 2);
            // What it has yet to send is lost with it.
            job.cut.extend(job.ranks().into_iter().map(|to| (lost, to)));
            if exits {
                job.kill(lost)
            } else {
                job.set_paused(lost, true)
            }
            for (mut tickets, sum) in calls {
                tickets.retain(|&it| it.0 != lost || job.has_ended(it));
                let ends = Vec::from_iter(tickets.into_iter().map(|it| job.wait(it)));
                let is_ok = ends[0].result.is_ok();
                sums += usize::from(is_ok);
                for ended in ends {
                    let case = format!("{servers}x{nics}, {lost} after {hops}: {:?}", ended.result);
                    assert!(matches!(ended.result, Ok(_) | Err(Error::Failed { .. })), "{case}");
                    assert_eq!(ended.result.is_ok(), is_ok, "{case}");
                    assert_eq!(ended.output, [if is_ok { sum } else { 0 }], "{case}");
                }
            }
        }
    }
    assert!(sums > 100);
}

/// Only a member that has not voted can prove that the call has failed, and none votes before all have called.
#[test]
fn nobody_is_fenced_in_a_call_that_some_member_never_made_though_most_deciders_are_lost() {
    let losses: [(_, &[Rank]); 5] =
        [(2, &[0]), (3, &[0, 1]), (4, &[0, 3]), (4, &[0, 1, 3]), (7, &[0, 1, 2, 3, 4, 5])];
    for ((servers, lost), has_root_called) in
        losses.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut job = like_etcd(|| brisk(servers, 1));
        let survivors = (0..servers).filter(|it| !lost.contains(it));
        let tickets = Vec::from_iter(survivors.map(|rank| add(&mut job, rank, WORLD, 1)));
        if has_root_called && lost.len() > 1 {
            add(&mut job, 0, WORLD, 1);
            job.run_for(10 * HOP);
        }
        lost.iter().for_each(|&rank| job.power_off(rank));
        for ticket in tickets {
            assert!(matches!(job.wait(ticket).result, Err(Error::Failed { .. })));
        }
    }
}

#[test]
fn a_broadcast_from_the_first_member_waits_for_no_parts() {
    let mut job = brisk(4, 1);
    let (began, broadcast) = (job.now, call(Collective::Broadcast(0), 1));
    let tickets = [0, 1, 2, 3].map(|rank| {
        let buffers = if rank == 0 { buffers(&[7], 0) } else { buffers(&[], 1) };
        job.submit(rank, WORLD, Request::Collective(broadcast.clone(), buffers))
    });
    for ended in tickets.map(|it| job.wait(it)).into_iter().skip(1) {
        assert!(ended.output == [7] && ended.at - began < HOP * 9 / 2);
    }
}

#[test]
fn many_calls_overlap_and_a_large_one_may_come_between() {
    for (servers, nics) in [(2, 2), (4, 1), (6, 2)] {
        let mut job = brisk(servers, nics);
        let (began, ranks) = (job.now, job.ranks());
        let sizes = (0..300).map(|it| [1, 1000, 2048, 2049][if it % 50 < 40 { 0 } else { it % 4 }]);
        let start = |elements| Vec::from_iter(ranks.iter().map(|&it| job.all_reduce(it, elements)));
        for (elements, tickets) in sizes.clone().zip(Vec::from_iter(sizes.map(start))) {
            for ticket in tickets {
                let sum = ranks.iter().sum::<u32>() as i32;
                assert!(job.wait(ticket).output == vec![sum; elements]);
            }
        }
        assert!(job.now - began < 300 * HOP, "{:?}", job.now - began);
    }
}

#[test]
fn a_call_that_is_carried_on_one_rank_and_planned_on_the_rest_fails_at_once() {
    for (odd, [its, theirs]) in (0..3).flat_map(|it| [(it, [1, 100_000]), (it, [100_000, 1])]) {
        let mut job = brisk(3, 1);
        let began = job.now;
        let tickets = [0, 1, 2].map(|it| job.all_reduce(it, if it == odd { its } else { theirs }));
        for ended in tickets.map(|it| job.wait(it)) {
            let Err(Error::Failed { cause: Cause::Mismatch { .. }, .. }) = ended.result else {
                panic!("{:?}", ended.result)
            };
            assert!(ended.at - began < DEADLINE / 4);
        }
    }
}

#[test]
fn a_caller_that_gives_up_after_its_vote_has_left_is_told_that_the_call_committed() {
    let mut job = brisk(4, 1);
    let (tickets, sum) = add_all(&mut job, 2);
    job.run_for(HOP * 9 / 2);
    let now = job.now;
    job.engine(2).abandon(now, WORLD);
    for ticket in tickets {
        let ended = job.wait(ticket);
        assert_eq!(matches!(ended.result, Err(Error::Fenced { .. })), ticket.0 == 2);
        assert_eq!(ended.output, [if ticket.0 == 2 { 0 } else { sum }], "{:?}", ended.result);
    }
    job.run_for(DEADLINE / 4);
    job.join(WORLD, &job.ranks());
    let committed = FencedCall { place: 20, step: 20, committed: Some(true) };
    assert_eq!(job.engine(2).acknowledge(WORLD), Ok(vec![committed]));
    let ranks = job.ranks();
    crate::shrinks::resync(&mut job, WORLD, &ranks);
    assert_recovers(&mut job);
}
