//! Three servers or more, or ranks of one, of which a minority is lost in the midst of a commit.

use std::time::Duration;

use graywire_engine::outcome::Tree;
use graywire_engine::{Done, Error, Ticket};
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job};
use crate::settling::empty_broadcast;

const HOP: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Exit,
    Silence,
    SilenceWithTheStore,
}

/// Loses these ranks so many `hops` into a call, of which rank 0's messages reach only the `told` from then on.
/// The rest must agree, with each other and with any that had returned.
fn lose(mut job: Job, lost: &[Rank], how: Loss, hops: u32, told: Option<Rank>) {
    let ranks = job.ranks();
    let mut tickets = Vec::from_iter(ranks.iter().map(|&rank| empty_broadcast(&mut job, rank)));
    job.run_for(HOP * hops);
    if let Some(told) = told {
        job.cut.extend(ranks.iter().filter(|&&it| it != told).map(|&it| (0, it)));
        job.run_for(4 * HOP);
    }
    job.store_is_down = how == Loss::SilenceWithTheStore;
    for &rank in lost {
        if how == Loss::Exit { job.kill(rank) } else { job.set_paused(rank, true) }
    }
    tickets.retain(|&ticket| !lost.contains(&ticket.0) || job.has_ended(ticket));
    agree(job, tickets, &format!("{how:?} of {lost:?} after {hops} hops"));
}

fn agree(mut job: Job, tickets: Vec<(Rank, Ticket)>, case: &str) {
    let results = Vec::from_iter(tickets.into_iter().map(|ticket| job.wait(ticket).result));
    let case = format!("{case}: {results:?}");
    let is_fenced = |it| matches!(it, &Err(Error::Fenced { .. }));
    assert!(!results.iter().any(is_fenced), "a healthy rank was fenced by the {case}");
    assert!(results.iter().all(|it| *it == results[0]), "{case}");
    assert!(matches!(results[0], Ok(Done::Finished) | Err(Error::Failed { .. })), "{case}");
}

fn lose_at_any_moment(servers: u32, nics: u32, lost: &[Rank]) {
    for how in [Loss::Exit, Loss::Silence, Loss::SilenceWithTheStore] {
        (0..7).for_each(|hops| lose(Job::new(servers, nics), lost, how, hops, None));
    }
}

fn deciders(servers: u32) -> Vec<Rank> {
    Tree::new(Job::new(servers, 1).config.layout(), 0).deciders().collect()
}

#[test]
fn no_loss_of_two_ranks_leaves_a_call_in_doubt() {
    for (servers, nics) in [(5, 1), (1, 5), (5, 2)] {
        let ranks = servers * nics;
        for lost in (0..ranks).flat_map(|one| (one + 1..ranks).map(move |other| [one, other])) {
            lose_at_any_moment(servers, nics, &lost);
        }
    }
}

#[test]
fn nor_does_that_of_any_minority_of_the_deciders() {
    for servers in [7, 9, 40] {
        let deciders = deciders(servers);
        for lost in deciders.windows(deciders.len() / 2).step_by(2) {
            lose_at_any_moment(servers, 1, lost);
        }
    }
}

/// That witness may outlive the root, or be lost with it.
#[test]
fn nor_does_a_proposal_that_has_reached_one_witness() {
    for (told, other) in (1..5).flat_map(|told| (1..5).map(move |other| (told, other))) {
        for how in [Loss::Exit, Loss::Silence, Loss::SilenceWithTheStore] {
            lose(Job::new(5, 1), &[0, other], how, 0, Some(told));
        }
    }
}

/// One witness is lost unseen, and the other has given up on the proposal when that comes after all.
#[test]
fn nor_does_a_late_proposal_beside_the_loss_of_one_witness() {
    for (servers, nics, late, lost) in [(3, 1, 1, 2), (3, 1, 2, 1), (4, 1, 1, 3), (1, 3, 1, 2)] {
        for hops in 0..5 {
            let mut job = Job::new(servers, nics);
            let ranks = job.ranks();
            let mut tickets = Vec::from_iter(ranks.iter().map(|&it| empty_broadcast(&mut job, it)));
            job.run_for(HOP * hops);
            job.power_off(lost);
            job.cut.insert((0, late));
            job.muted.insert((0, late));
            job.run_for(2 * HOP);
            job.set_paused(0, true);
            job.run_for(DEADLINE * 9 / 10);
            job.set_paused(0, false);
            job.cut.clear();
            job.muted.clear();
            tickets.remove(lost as usize);
            agree(job, tickets, &format!("loss of {lost} of {ranks:?} after {hops} hops"));
        }
    }
}

#[test]
#[should_panic(expected = "a healthy rank was fenced")]
fn known_issue_the_loss_of_five_deciders_of_forty_servers_fences_nobody() {
    (0..7).for_each(|hops| lose(Job::new(40, 1), &deciders(40)[..5], Loss::Exit, hops, None));
}

#[test]
#[should_panic(expected = "a healthy rank was fenced")]
fn known_issue_the_loss_of_two_deciders_of_four_servers_fences_nobody() {
    (0..7).for_each(|hops| lose(Job::new(4, 2), &[0, 2], Loss::Exit, hops, None));
}
