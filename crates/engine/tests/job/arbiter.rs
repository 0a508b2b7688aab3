//! Two ranks, or two servers, of which one is lost in the midst of a commit.

use std::time::Duration;

use graywire_engine::{Done, Error, GroupId, Request, Ticket};
use graywire_wire::Rank;

use crate::failures::assert_recovers;
use crate::harness::{DEADLINE, Job, like_etcd};
use crate::settling::empty_broadcast;

const HOP: Duration = Duration::from_micros(100);

/// Each shape of job, as many hops into a call as it can take, with that call's tickets.
fn commits() -> impl Iterator<Item = (Job, Vec<(Rank, Ticket)>)> {
    let moments = |shape| (0..9).map(move |hops| (shape, hops));
    [(2, 1), (1, 2), (2, 2), (2, 3)].into_iter().flat_map(moments).map(|((servers, nics), hops)| {
        let mut job = Job::new(servers, nics);
        let tickets = job.ranks().into_iter().map(|rank| empty_broadcast(&mut job, rank)).collect();
        job.run_for(HOP * hops);
        (job, tickets)
    })
}

fn side(job: &Job, which: usize) -> Vec<Rank> {
    let ranks = job.ranks();
    ranks.chunks(ranks.len() / 2).nth(which).unwrap().to_vec()
}

/// Whether each of these calls was OK, unless it was fenced. They must agree.
fn outcomes(job: &mut Job, tickets: &[(Rank, Ticket)]) -> Vec<Option<bool>> {
    let outcomes = Vec::from_iter(tickets.iter().map(|&ticket| match job.wait(ticket).result {
        Ok(Done::Finished) => Some(true),
        Err(Error::Failed { .. }) => Some(false),
        Err(Error::Fenced { .. }) => None,
        other => panic!("{other:?}"),
    }));
    assert!(!(outcomes.contains(&Some(true)) && outcomes.contains(&Some(false))), "{outcomes:?}");
    outcomes
}

#[test]
fn no_loss_of_one_side_leaves_a_call_in_doubt() {
    for (lost, is_killed) in [(0, false), (0, true), (1, false), (1, true)] {
        for (mut job, mut tickets) in commits() {
            let lost = side(&job, lost);
            for &rank in &lost {
                if is_killed { job.kill(rank) } else { job.set_paused(rank, true) }
            }
            tickets.retain(|&ticket| !lost.contains(&ticket.0) || job.has_ended(ticket));
            assert!(!outcomes(&mut job, &tickets).contains(&None));
        }
    }
}

#[test]
fn nor_does_a_cut_between_sides_that_both_reach_the_store() {
    for (mut job, tickets) in commits() {
        job.deaf.extend(job.ranks());
        job.muted.extend([(0, 1), (1, 0)].into_iter().filter(|_| tickets.len() == 2));
        assert!(!outcomes(&mut job, &tickets).contains(&None));
    }
}

/// One side has its ruling and is gone, with the store's memory, before the other asks for the opposite.
#[test]
fn a_store_that_has_been_restarted_does_not_rule_again() {
    for first in [0, 1] {
        for (mut job, mut tickets) in commits() {
            let (early, late) = (side(&job, first), side(&job, 1 - first));
            late.iter().for_each(|&rank| job.set_paused(rank, true));
            job.deaf.extend(job.ranks());
            job.muted.extend([(0, 1), (1, 0)].into_iter().filter(|_| tickets.len() == 2));
            job.run_for(DEADLINE * 19 / 20);
            tickets.retain(|&ticket| late.contains(&ticket.0) || job.has_ended(ticket));
            early.iter().for_each(|&rank| job.set_paused(rank, true));
            job.wipe_store();
            late.iter().for_each(|&rank| job.set_paused(rank, false));
            outcomes(&mut job, &tickets);
        }
    }
}

#[test]
fn a_job_that_loses_a_side_and_its_arbiter_resyncs() {
    for lost in [0, 1] {
        for (mut job, _) in commits() {
            let (lost, entries) = (side(&job, lost), job.wipe_store());
            job.write(entries);
            lost.iter().for_each(|&rank| job.kill(rank));
            job.run_for(DEADLINE / 4);
            lost.iter().for_each(|&rank| job.start(rank));
            let ranks = job.ranks().into_iter();
            for ticket in
                Vec::from_iter(ranks.map(|it| job.submit(it, GroupId::WORLD, Request::ResyncAt(0))))
            {
                job.wait(ticket).result.unwrap();
            }
            assert_recovers(&mut job);
        }
    }
}

#[test]
fn the_next_vote_names_the_new_instance() {
    let mut job = Job::new(2, 1);
    let tickets = [0, 1].map(|rank| empty_broadcast(&mut job, rank));
    outcomes(&mut job, &tickets);
    job.wipe_store();
    let tickets = [0, 1].map(|rank| empty_broadcast(&mut job, rank));
    job.run_for(HOP * 3 / 2);
    job.kill(0);
    assert_eq!(outcomes(&mut job, &tickets[1..]), [Some(false)]);
}

/// Rank 0 has its ruling on the first call from one instance. Were rank 1's next vote to name another, so would its
/// motion about the first.
#[test]
fn no_vote_names_another_instance_while_an_earlier_one_is_open() {
    let mut job = Job::new(2, 1);
    let [near, _] = [0, 0].map(|rank| empty_broadcast(&mut job, rank));
    job.run_for(10 * HOP);
    job.cut.insert((0, 1));
    let far = empty_broadcast(&mut job, 1);
    job.run_for(10 * HOP);
    job.set_paused(1, true);
    assert_eq!(job.wait(near).result, Ok(Done::Finished));
    job.set_paused(0, true);
    job.wipe_store();
    empty_broadcast(&mut job, 1);
    job.set_paused(1, false);
    assert_eq!(outcomes(&mut job, &[far]), [None]);
}

/// The first side then decides alone, so only its loss can leave the other in doubt.
#[test]
fn without_an_arbiter_no_loss_splits_a_call_and_that_of_the_second_side_fences_nobody() {
    for (lost, is_killed) in [(0, false), (0, true), (1, false), (1, true)] {
        for (mut job, mut tickets) in like_etcd(|| Vec::from_iter(commits())) {
            let side = side(&job, lost);
            for &rank in &side {
                if is_killed { job.kill(rank) } else { job.set_paused(rank, true) }
            }
            tickets.retain(|&ticket| !side.contains(&ticket.0) || job.has_ended(ticket));
            assert!(!outcomes(&mut job, &tickets).contains(&None) || lost == 0);
        }
    }
}

#[test]
fn nor_does_a_cut_if_both_reach_the_store() {
    like_etcd(nor_does_a_cut_between_sides_that_both_reach_the_store);
}

#[test]
fn nor_a_store_that_forgets_and_the_job_resyncs() {
    like_etcd(a_store_that_has_been_restarted_does_not_rule_again);
    like_etcd(a_job_that_loses_a_side_and_its_arbiter_resyncs);
}
