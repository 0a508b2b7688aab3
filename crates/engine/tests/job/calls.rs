use std::time::Duration;

use graywire_engine::{Done, Error, Event, GroupId, Request};
use graywire_plan::Collective;

use crate::harness::{Job, buffers, call};

const N: usize = 70_001;

fn input(member: usize, elements: usize) -> Vec<i32> {
    (0..elements).map(|at| (member * 1_000_003 + at) as i32).collect()
}

fn sum(size: usize, elements: usize) -> Vec<i32> {
    (0..size)
        .map(|member| input(member, elements))
        .fold(vec![0; elements], |sum, next| sum.iter().zip(next).map(|(a, b)| a + b).collect())
}

/// How many elements `member` gives, and what it must get.
fn expectation(collective: &Collective, member: usize, size: usize) -> (usize, Vec<i32>) {
    let is = |root: &u32| *root as usize == member;
    let everyone = || (0..size).flat_map(|each| input(each, N)).collect();
    let share = |whole: Vec<i32>| whole[member * N..][..N].to_vec();
    match collective {
        Collective::Barrier => (0, vec![]),
        Collective::AllReduce => (N, sum(size, N)),
        Collective::Reduce(root) => (N, if is(root) { sum(size, N) } else { vec![] }),
        Collective::Broadcast(root) if is(root) => (N, vec![]),
        Collective::Broadcast(root) => (0, input(*root as usize, N)),
        Collective::AllGather => (N, everyone()),
        Collective::ReduceScatter => (size * N, share(sum(size, size * N))),
        Collective::Gather(root) => (N, if is(root) { everyone() } else { vec![] }),
        Collective::Scatter(root) => (size * N, share(input(*root as usize, size * N))),
        Collective::AllToAll { .. } => {
            (size * N, (0..size).flat_map(|each| share(input(each, size * N))).collect())
        }
    }
}

/// Starts every kind of collective at once, and checks them all.
fn run_all_collectives(job: &mut Job, group: GroupId, ranks: &[u32]) {
    use Collective::*;
    let (size, root) = (ranks.len(), ranks.len() as u32 - 1);
    let all_to_all = AllToAll { send: vec![N; size], receive: vec![N; size] };
    let kinds = [
        AllReduce,
        Barrier,
        Reduce(root),
        Broadcast(root),
        AllGather,
        ReduceScatter,
        Gather(root),
        Scatter(root),
        all_to_all,
    ];
    let mut expected = Vec::new();
    for kind in kinds {
        for (member, &rank) in ranks.iter().enumerate() {
            let (given, wanted) = expectation(&kind, member, size);
            let request = Request::Collective(
                call(kind.clone(), N),
                buffers(&input(member, given), wanted.len()),
            );
            expected.push((job.submit(rank, group, request), kind.clone(), wanted));
        }
    }
    for (ticket, kind, wanted) in expected {
        let ended = job.wait(ticket);
        assert_eq!(ended.result, Ok(Done::Finished), "{kind:?}");
        assert!(ended.output == wanted, "{kind:?} is wrong at rank {}", ticket.0);
    }
}

#[test]
fn every_collective_overlaps_with_the_others_and_leaves_the_store_alone() {
    for (servers, nics) in [(1, 1), (1, 3), (3, 1), (3, 3)] {
        let mut job = Job::new(servers, nics);
        let ranks = job.ranks();
        run_all_collectives(&mut job, GroupId::WORLD, &ranks);
        assert_eq!(job.appends, 0);
    }
}

#[test]
fn a_subgroup_relays_through_ranks_that_are_not_in_it() {
    let (mut job, ranks) = (Job::new(3, 3), [7, 1, 3, 4]);
    let now = job.now;
    let groups = ranks.map(|rank| job.engine(rank).open(now, "some", &ranks).unwrap());
    job.join(groups[0], &ranks);
    job.dead_links.insert(7);
    job.engine(0).drain(now, 7, true, 1);
    run_all_collectives(&mut job, groups[0], &ranks);
    assert!(
        job.engine(6).snapshot().bytes_relayed > 0 && job.engine(8).snapshot().bytes_relayed > 0
    );
}

#[test]
fn a_subgroup_outlasts_the_pause_of_a_rank_that_only_relays_for_it() {
    for paused in [6, 0] {
        let (mut job, ranks) = (Job::new(3, 3), [7, 1, 3, 4]);
        let now = job.now;
        let groups = ranks.map(|rank| job.engine(rank).open(now, "some", &ranks).unwrap());
        job.engine(0).drain(now, 7, true, 1);
        job.join(groups[0], &ranks);
        job.set_paused(paused, true);
        run_all_collectives(&mut job, groups[0], &ranks);
    }
}

#[test]
fn a_link_that_dies_mid_step_is_left_and_all_ranks_change_plan_together() {
    let mut job = Job::new(3, 3);
    job.dead_links.insert(4);
    let tickets: Vec<_> =
        job.ranks().into_iter().map(|rank| job.all_reduce(rank, 20 * N)).collect();
    job.run_for(Duration::from_millis(5));
    let now = job.now;
    job.engine(8).drain(now, 4, true, 1);
    job.run_for(Duration::from_millis(5));
    let later: Vec<_> = job.ranks().into_iter().map(|rank| job.all_reduce(rank, 20 * N)).collect();
    for ticket in tickets.into_iter().chain(later) {
        assert!(job.wait(ticket).output == vec![36; 20 * N]);
    }
    let replans =
        job.events.iter().filter(|(_, event)| matches!(event, Event::Replanned { seq: 1, .. }));
    assert_eq!(replans.count(), 9);
}

#[test]
fn messages_match_by_tag_and_keep_their_order() {
    let mut job = Job::new(2, 2);
    for (tag, data) in [(1, input(0, 3 * N)), (2, vec![]), (1, vec![5])] {
        job.submit(0, GroupId::WORLD, Request::Send { to: 3, tag, buffers: buffers(&data, 0) });
    }
    for (from, tag, data) in [(Some(0), 2, vec![]), (None, 1, input(0, 3 * N)), (None, 1, vec![5])]
    {
        let ticket = job.submit(
            3,
            GroupId::WORLD,
            Request::Receive { from, tag, buffers: buffers(&[], data.len()) },
        );
        let ended = job.wait(ticket);
        assert_eq!(ended.result, Ok(Done::Received(0)));
        assert!(ended.output == data);
    }
    let ticket = job.submit(
        3,
        GroupId::WORLD,
        Request::Receive { from: None, tag: 1, buffers: buffers(&[], 1) },
    );
    assert!(matches!(job.wait(ticket).result, Err(Error::TimedOut(_))));
}

#[test]
fn a_call_that_does_not_fit_its_buffers_is_refused() {
    for collective in [Collective::AllGather, Collective::Broadcast(2)] {
        assert!(call(collective, 1).check(&mut *buffers(&[1], 1), 0, 2).is_err());
    }
}

#[test]
fn a_sender_waits_for_a_receiver_that_is_far_behind() {
    const ELEMENTS: usize = 8 << 20;
    let mut job = Job::retrying_in_place(1, 2);
    let send = |job: &mut Job, tag| {
        let buffers = buffers(&vec![7; ELEMENTS], 0);
        job.submit(0, GroupId::WORLD, Request::Send { to: 1, tag, buffers })
    };
    for _ in 0..8 {
        let ticket = send(&mut job, 0);
        assert_eq!(job.wait(ticket).result, Ok(Done::Finished));
    }
    // This breaks its stream, so it has one of its own.
    let ticket = send(&mut job, 1);
    assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(crate::harness::DEADLINE)));

    let waiting = send(&mut job, 0);
    for _ in 0..9 {
        let receive = Request::Receive { from: None, tag: 0, buffers: buffers(&[], ELEMENTS) };
        let ticket = job.submit(1, GroupId::WORLD, receive);
        assert_eq!(job.wait(ticket).output[ELEMENTS - 1], 7);
    }
    assert_eq!(job.wait(waiting).result, Ok(Done::Finished));
}
