//! Ranks that drive several NICs each.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Detection, Done, Engine, Event, Interfaces, NicMap, Request, Ticket};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::harness::{Job, buffers, call};
use crate::rails::step;

const N: usize = 2_000_000;

/// Every rank has opened all of its server's `nics`, and each rail is a subnet of its own.
pub fn job(servers: u32, ranks: u32, nics: usize, detection: Detection) -> Job {
    Job::adjusted(servers, ranks, |job| {
        let opened = |rank| Interfaces {
            names: (0..nics).collect(),
            preferred: (rank % ranks) as usize % nics,
        };
        let interfaces: Vec<_> = (0..servers * ranks).map(opened).collect();
        job.config.map = Arc::new(NicMap::new(Arc::clone(job.config.layout()), &interfaces));
        job.config.policy.detection = detection;
        (job.config.network.cross_rail, job.rails_are_separate) = (false, true);
    })
}

fn bytes_relayed(job: &mut Job) -> u64 {
    job.ranks().into_iter().map(|rank| job.engine(rank).snapshot().bytes_relayed).sum()
}

#[test]
fn a_lone_rank_uses_its_nics_evenly() {
    let mut job = job(4, 1, 2, Detection::Host);
    job.payload_frames.clear();
    step(&mut job);
    let frames = Vec::from_iter(job.payload_frames.values().copied());
    let (least, most) = (frames.iter().min().unwrap(), frames.iter().max().unwrap());
    assert!(frames.len() == 8 && 10 * least > 7 * most, "{frames:?}");
}

#[test]
fn a_lone_rank_survives_the_loss_of_either_nic_in_mid_step_with_no_verdict() {
    for dead in [2, 3] {
        let mut job = job(2, 1, 2, Detection::Off);
        let began = job.now;
        let tickets = [0, 1].map(|rank| job.all_reduce(rank, N));
        job.run_for(Duration::from_micros(300));
        job.dead_links.insert(dead);
        for ticket in tickets {
            let ended = job.wait(ticket);
            assert!(ended.result == Ok(Done::Finished) && ended.output == vec![1; N]);
        }
        assert!(job.now - began < Duration::from_millis(30), "{:?}", job.now - began);
        assert!(step(&mut job) < Duration::from_millis(5));
    }
}

#[test]
fn a_paused_rank_takes_no_nic_from_its_neighbours() {
    let (mut job, members) = (job(2, 2, 2, Detection::Host), [0, 2]);
    let now = job.now;
    let [group, _] = members.map(|rank| job.engine(rank).open(now, "first", &members).unwrap());
    job.join(group, &members);
    // The only rail that is left belongs to ranks that do not run.
    [1, 3].into_iter().for_each(|rank| job.set_paused(rank, true));
    job.dead_links.insert(0);
    let sum = || Request::Collective(call(Collective::AllReduce, N), buffers(&vec![1; N], N));
    for ticket in members.map(|rank| job.submit(rank, group, sum())) {
        assert!(job.wait(ticket).output == vec![2; N]);
    }
    assert_eq!(bytes_relayed(&mut job), 0);
}

/// Starts a sum between the first two of four servers, which have each lost a different rail.
fn sum_with_no_rail_in_common(ranks: u32) -> (Job, [(Rank, Ticket); 2]) {
    let (mut job, members) = (job(4, ranks, 2, Detection::Host), [0, ranks]);
    let now = job.now;
    let [group, _] = members.map(|rank| job.engine(rank).open(now, "pair", &members).unwrap());
    job.join(group, &members);
    job.dead_links.extend([0, 3]);
    job.run_for(Duration::from_millis(500));
    let sum = || Request::Collective(call(Collective::AllReduce, N), buffers(&vec![1; N], N));
    let tickets = members.map(|rank| job.submit(rank, group, sum()));
    (job, tickets)
}

#[test]
fn two_servers_with_no_rail_in_common_go_through_a_third() {
    for ranks in [1, 2] {
        let (mut job, tickets) = sum_with_no_rail_in_common(ranks);
        let began = job.now;
        for ticket in tickets {
            assert!(job.wait(ticket).output == vec![2; N]);
        }
        assert!(job.now - began < Duration::from_millis(50), "{:?}", job.now - began);
        assert!(bytes_relayed(&mut job) >= 8 * N as u64);
    }
}

#[test]
fn a_forwarder_that_stops_is_passed_over() {
    for after_us in (0..3000).step_by(150) {
        let (mut job, tickets) = sum_with_no_rail_in_common(1);
        job.run_for(Duration::from_micros(after_us));
        job.set_paused(2, true);
        for ticket in tickets {
            assert!(job.wait(ticket).output == vec![2; N], "{after_us}");
        }
    }
}

#[test]
fn a_third_server_forwards_by_a_link_that_is_out_if_no_other_can() {
    let mut job = job(3, 1, 2, Detection::Off);
    let now = job.now;
    for link in [0, 3, 5] {
        job.engine(2).drain(now, link, true, 1);
    }
    job.run_for(Duration::from_millis(100));
    job.dead_links.extend([0, 3]);
    step(&mut job);
    assert!(step(&mut job) < Duration::from_millis(50));
}

#[test]
fn a_lost_nic_changes_the_plan_only_if_the_links_may_be_the_limit() {
    let replans = [Engine::reserve_workers, Engine::presume_fast_links].map(|start| {
        let mut job = job(3, 1, 4, Detection::Off);
        (0..3).for_each(|rank| start(job.engine(rank)));
        let now = job.now;
        job.engine(1).drain(now, 5, true, 1);
        job.run_for(Duration::from_millis(100));
        for ticket in [0, 1, 2].map(|rank| job.all_reduce(rank, N)) {
            assert!(job.wait(ticket).output == vec![3; N]);
        }
        job.events.iter().any(|it| matches!(it.1, Event::Replanned { .. }))
    });
    assert_eq!(replans, [true, false]);
}
