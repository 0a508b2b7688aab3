//! Jobs of more than nine ranks, in which only some choose the next view.

use graywire_engine::{Error, Event, Request};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::{DEADLINE, Job};
use crate::meshes::open;
use crate::shrinks::{ask, assert_outlived, assert_sums, cut_apart, resync, shrink};

/// Those of 18 servers with one rank each.
const DECIDERS: [Rank; 9] = [0, 2, 4, 6, 8, 10, 12, 14, 16];

fn all_but(job: &Job, ranks: &[Rank]) -> Vec<Rank> {
    job.ranks().into_iter().filter(|it| !ranks.contains(it)).collect()
}

#[test]
fn the_side_with_most_deciders_wins_though_it_is_the_smaller() {
    let mut job = Job::new(18, 1);
    let (few, many) = (&DECIDERS[4..], all_but(&job, &DECIDERS[4..]));
    cut_apart(&mut job, few, &many);
    assert_eq!(shrink(&mut job, WORLD, &many), Err(Error::TimedOut(DEADLINE)));
    let group = shrink(&mut job, WORLD, few).unwrap();
    assert_sums(&mut job, group, few);
    assert_eq!(shrink(&mut job, WORLD, &many), Err(Error::LeftOut));
}

#[test]
fn most_deciders_are_replaced_only_on_the_launchers_word_and_the_rest_are_warned() {
    for (lost, is_quorum) in [(&DECIDERS[..4], false), (&DECIDERS[4..], true)] {
        let mut job = Job::adjusted(18, 1, |job| job.replaces_blindly = true);
        lost.iter().for_each(|&rank| job.start(rank));
        job.run_for(MOMENT);
        assert_eq!(job.engine(1).barred().is_empty(), !is_quorum);
        if is_quorum {
            job.config.predecessors_stopped = true;
            lost.iter().for_each(|&rank| job.start(rank));
            let rest = all_but(&job, lost);
            assert_outlived(&mut job, WORLD, &rest);
        }
        let all = job.ranks();
        resync(&mut job, WORLD, &all);
        assert_sums(&mut job, WORLD, &all);
    }
}

#[test]
fn once_every_decider_has_exited_the_rest_shrink_only_together() {
    let mut job = Job::new(18, 1);
    DECIDERS.into_iter().for_each(|rank| job.kill_in_sight_of_all(rank));
    let rest = all_but(&job, &DECIDERS);
    assert_eq!(shrink(&mut job, WORLD, &rest[1..]), Err(Error::TimedOut(DEADLINE)));
    let group = shrink(&mut job, WORLD, &rest).unwrap();
    resync(&mut job, group, &rest);
    assert_sums(&mut job, group, &rest);
    shrink(&mut job, group, &rest[1..]).unwrap();
}

#[test]
fn but_not_if_the_deciders_had_gone_on_without_them() {
    let mut job = Job::new(18, 1);
    let rest = all_but(&job, &DECIDERS);
    cut_apart(&mut job, &DECIDERS, &rest);
    rest.iter().for_each(|&rank| job.set_paused(rank, true));
    shrink(&mut job, WORLD, &DECIDERS).unwrap();
    DECIDERS.into_iter().for_each(|rank| job.kill_in_sight_of_all(rank));
    job.wipe_store();
    rest.iter().for_each(|&rank| job.set_paused(rank, false));
    assert_eq!(shrink(&mut job, WORLD, &rest), Err(Error::TimedOut(DEADLINE)));
}

#[test]
fn the_subgroups_of_a_mesh_all_shrink_at_once() {
    for store_is_down in [false, true] {
        let mut job = Job::new(6, 8);
        let columns = Vec::from_iter((0..8).map(|first| Vec::from_iter((first..48).step_by(8))));
        let origins = Vec::from_iter(columns.iter().map(|it| open(&mut job, it)));
        (40..48).for_each(|rank| job.power_off(rank));
        job.store_is_down = store_is_down;
        let (began, mut tickets) = (job.now, Vec::new());
        for (column, origin) in columns.iter().zip(origins) {
            let request = || Request::Shrink { origin, ranks: column[..5].to_vec() };
            tickets.extend(column[..5].iter().map(|&rank| job.submit(rank, origin, request())));
        }
        tickets.into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
        assert!(job.now - began < DEADLINE / 2, "{:?}", job.now - began);
    }
}

#[test]
fn a_large_job_shrinks_to_a_few_ranks_without_asking_all() {
    let mut job = Job::new(40, 8);
    (32..320).for_each(|rank| job.set_paused(rank, rank % 8 < 7));
    job.frames_to.clear();
    for ticket in ask(&mut job, WORLD, &[8, 9, 16]) {
        job.wait(ticket).result.unwrap();
    }
    assert!(job.frames_to[&8] < 200, "it was sent {} frames", job.frames_to[&8]);
}

#[test]
fn the_ranks_of_a_server_that_restart_in_turn_end_one_epoch_of_a_large_job() {
    let mut job = Job::new(10, 8);
    (24..32).for_each(|rank| job.kill(rank));
    job.run_for(DEADLINE);
    let before = job.engine(0).snapshot().groups[0].epoch;
    for rank in 24..32 {
        job.start(rank);
        job.run_for(MOMENT);
    }
    job.join(WORLD, &job.ranks());
    assert!(job.events.contains(&(0, Event::Joined { group: WORLD, epoch: before + 1 })));
}

/// No member of the subgroup decides, and none hears that its shrink has been chosen.
#[test]
fn a_shrink_that_has_timed_out_holds_up_a_recovery_until_the_deciders_answer() {
    let (mut job, ranks) = (Job::new(18, 1), [1, 3, 5]);
    let origin = open(&mut job, &ranks);
    let others = all_but(&job, &ranks);
    job.cut.extend(others.iter().flat_map(|&from| ranks.map(|to| (from, to))));
    job.storeless.extend(others);
    let request = || Request::Shrink { origin, ranks: vec![1, 3] };
    for ticket in [1, 3].map(|rank| job.submit(rank, origin, request())) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    for is_cut in [true, false] {
        for ticket in ranks.map(|rank| job.submit(rank, origin, Request::ResyncAt(0))) {
            assert_eq!(job.wait(ticket).result.is_err(), is_cut);
        }
        job.cut.clear();
    }
    assert_sums(&mut job, origin, &ranks);
}
