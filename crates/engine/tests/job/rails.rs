//! Which links a job uses, seen only from its calls and its frames.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Detection, Done, Event, GroupId, NicMap, Request};
use graywire_plan::{Collective, Layout};
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers, call};

const N: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rails {
    OneSubnet,
    /// A subnet each, so the ranks cannot tell that a router joins them.
    Routed,
    Separate,
}

fn job(servers: u32, nics: u32, rails: Rails) -> Job {
    Job::adjusted(servers, nics, |job| {
        job.config.policy.detection = Detection::Host;
        job.config.network.cross_rail = rails == Rails::OneSubnet;
        job.rails_are_separate = rails == Rails::Separate;
    })
}

/// Runs one all-reduce, checks it, and returns how long it took.
#[track_caller]
pub fn step(job: &mut Job) -> Duration {
    let (ranks, began) = (job.ranks(), job.now);
    let tickets: Vec<_> = ranks.iter().map(|&rank| job.all_reduce(rank, N)).collect();
    for ticket in tickets {
        let ended = job.wait(ticket);
        assert_eq!(ended.result, Ok(Done::Finished));
        assert!(ended.output == vec![ranks.iter().sum::<u32>() as i32; N]);
    }
    job.now - began
}

/// Whether `link`'s own rank has left it.
fn is_left(job: &Job, link: Rank) -> bool {
    let said = |(rank, event): &(Rank, Event)| match *event {
        Event::Excluded { link: it } if it == link && *rank == link => Some(true),
        Event::Restored { link: it } if it == link && *rank == link => Some(false),
        _ => None,
    };
    job.events.iter().rev().find_map(said) == Some(true)
}

/// Makes `link` fail for the third time, so that it now works but stays out for longer than any deadline.
fn hold_out(job: &mut Job, link: Rank) {
    for relapse in 0..3 {
        for _ in 0..100 {
            if is_left(job, link) {
                job.run_for(Duration::from_millis(100));
            }
        }
        assert!(!is_left(job, link), "link {link} is still out before fault {relapse}");
        job.dead_links.insert(link);
        job.run_for(Duration::from_millis(500));
        job.dead_links.remove(&link);
    }
    job.run_for(Duration::from_millis(100));
    assert!(is_left(job, link));
}

#[test]
fn two_servers_whose_only_common_rail_is_serving_a_hold_down_use_it() {
    for (held, dead) in [(0, 3), (5, 0), (6, 15)] {
        let mut job = job(8, 2, Rails::Separate);
        hold_out(&mut job, held);
        job.dead_links.insert(dead);
        step(&mut job);
        assert!(step(&mut job) < DEADLINE / 20);
        assert!(is_left(&job, held) && is_left(&job, dead));
    }
}

#[test]
fn they_follow_whichever_of_the_two_links_works() {
    let mut job = job(4, 2, Rails::Separate);
    hold_out(&mut job, 0);
    hold_out(&mut job, 3);
    for dead in [0, 3, 0] {
        job.dead_links = [dead].into();
        step(&mut job);
        assert!(is_left(&job, 0) && is_left(&job, 3));
    }
}

#[test]
fn a_server_whose_other_link_dies_uses_the_one_that_is_serving_a_hold_down() {
    for rails in [Rails::OneSubnet, Rails::Routed, Rails::Separate] {
        let mut job = job(4, 2, rails);
        hold_out(&mut job, 2);
        job.dead_links.insert(3);
        step(&mut job);
        assert!(step(&mut job) < DEADLINE / 20, "{rails:?}");
    }
}

#[test]
fn rails_that_reach_each_other_need_no_link_that_is_out() {
    for rails in [Rails::OneSubnet, Rails::Routed] {
        let mut job = job(4, 2, rails);
        hold_out(&mut job, 0);
        job.dead_links.insert(3);
        job.run_for(Duration::from_millis(300));
        if rails == Rails::Routed {
            // Until a frame has passed between them, the rails may be separate.
            assert!(step(&mut job) < DEADLINE / 20);
        }
        job.payload_frames.clear();
        assert!(step(&mut job) < DEADLINE / 20, "{rails:?}");
        assert_eq!([0, 3].map(|link| job.payload_frames.get(&link)), [None; 2], "{rails:?}");

        job.dead_links.insert(0);
        assert!(step(&mut job) < DEADLINE / 20, "{rails:?}");
    }
}

#[test]
fn servers_with_unequal_numbers_of_nics_keep_to_the_rails_that_they_share() {
    let mut job = Job::adjusted(2, 3, |job| {
        let layout = Layout::new([0, 0, 0, 1, 1, 2].map(|server| (server, 0)));
        job.config.map = Arc::new(NicMap::one_each(Arc::new(layout)));
        (job.config.network.cross_rail, job.rails_are_separate) = (false, true);
    });
    step(&mut job);
}

#[test]
fn a_restarted_rank_sends_nothing_into_a_link_that_the_job_has_left() {
    // Alone, with its whole server, and when it reads the log later than the rest.
    for (victims, lag_ms) in [(&[1][..], 0), (&[1], 20), (&[0, 1], 0), (&[0, 1], 20)] {
        let mut job = job(4, 2, Rails::OneSubnet);
        let now = job.now;
        for link in [3, 5, 7] {
            job.engine(link).drain(now, link, true, 1);
        }
        job.run_for(Duration::from_millis(500));
        victims.iter().for_each(|&rank| job.kill(rank));
        job.run_for(Duration::from_millis(500));
        job.payload_frames.clear();
        for &rank in victims {
            job.lagging.insert(rank, Duration::from_millis(lag_ms));
            job.start(rank);
        }
        job.admit(GroupId::WORLD, &job.ranks());
        assert!(step(&mut job) < DEADLINE / 20, "{victims:?}, {lag_ms}");
        let sent = [3, 5, 7].map(|link| job.payload_frames.get(&link));
        assert_eq!(sent, [None; 3], "{victims:?}, {lag_ms}");
    }
}

#[test]
fn nor_does_it_when_its_communicator_is_ready_before_most_of_the_job_has_heard_of_it() {
    let (mut job, members) = (job(4, 2, Rails::OneSubnet), [0, 1, 2, 3]);
    let now = job.now;
    job.engine(3).drain(now, 3, true, 1);
    job.run_for(Duration::from_millis(500));
    [0, 1].into_iter().for_each(|rank| job.kill(rank));
    job.run_for(Duration::from_millis(500));
    job.payload_frames.clear();
    job.lagging.extend((4..8).map(|rank| (rank, Duration::from_millis(50))));
    [0, 1].into_iter().for_each(|rank| job.start(rank));
    let now = job.now;
    let [group, ..] = members.map(|rank| job.engine(rank).open(now, "half", &members).unwrap());
    job.run_for(Duration::from_millis(5));
    job.admit(group, &members);
    let sum = || Request::Collective(call(Collective::AllReduce, N), buffers(&[1; N], N));
    for ticket in members.map(|rank| job.submit(rank, group, sum())) {
        assert!(job.wait(ticket).output == [4; N]);
    }
    assert_eq!(job.payload_frames.get(&3), None);
}
