//! What every member of a large communicator may have to say at once, and no rank may hear from all.

use graywire_engine::{Cause, Error, FailedRank, GroupId, Request};
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job};
use crate::meshes::{PACE, REACTIONS, cause, open, start, step};
use crate::shrinks::{assert_sums, cut_apart, shrink};

const SERVERS: u32 = 40;
const SIZE: u32 = 8 * SERVERS;
const VICTIM: FailedRank = FailedRank { rank: 171, server: 21 };

fn all_but(rank: Rank) -> Vec<Rank> {
    (0..SIZE).filter(|&it| it != rank).collect()
}

/// No rank may have been sent as many as `most` frames.
#[track_caller]
fn assert_no_rank_is_busy(job: &mut Job, most: u32) {
    let frames = std::mem::take(&mut job.frames_to).into_iter();
    let busiest = frames.filter(|it| it.0 / 8 != VICTIM.server).max_by_key(|it| it.1).unwrap();
    assert!(busiest.1 < most as usize, "rank {} was sent {} frames", busiest.0, busiest.1);
}

/// All have had an error in one communicator, and then one of them ends another that lacks the victim.
#[test]
fn the_excuse_of_one_among_many_is_found() {
    for reaction in &REACTIONS[..3] {
        let (mut job, survivors) = (Job::new(SERVERS, 8), all_but(VICTIM.rank));
        let [first, second] = [&all_but(1), &survivors].map(|ranks| open(&mut job, ranks));
        step(&mut job, first, &all_but(1));
        job.frames_to.clear();
        job.kill(VICTIM.rank);
        job.run_for(30 * PACE);
        assert_no_rank_is_busy(&mut job, SIZE / 2);
        reaction.make(&mut job, 77, &[second]);
        assert_eq!(cause(&mut job, 200, second), Cause::Exited(VICTIM), "{reaction:?}");
    }
}

/// The victim's name has to cross the tree of the first communicator to reach the late rank.
#[test]
fn a_rank_that_waits_in_a_large_communicator_is_excused_in_another() {
    let mut job = Job::new(SERVERS, 8);
    let pair = open(&mut job, &[1, 319]);
    let large = open(&mut job, &all_but(1));
    job.set_paused(VICTIM.rank, true);
    for rank in all_but(1).into_iter().filter(|&it| it != VICTIM.rank) {
        start(&mut job, rank, large);
    }
    assert_eq!(cause(&mut job, 1, pair), Cause::Silent(VICTIM));
}

#[test]
fn the_heaviest_of_many_stalls_is_named_without_the_store() {
    let (mut job, survivors) = (Job::new(SERVERS, 8), all_but(VICTIM.rank));
    job.store_is_down = true;
    let tickets = Vec::from_iter(survivors.iter().map(|&rank| job.all_reduce(rank, 1)));
    (0..SIZE).for_each(|rank| job.set_paused(rank, true));
    job.run_for(DEADLINE / 4);
    survivors.iter().for_each(|&rank| job.set_paused(rank, false));
    job.run_for(DEADLINE / 2);
    job.frames_to.clear();
    for ticket in tickets {
        let result = job.wait(ticket).result;
        assert!(
            matches!(result, Err(Error::Failed { cause: Cause::Silent(VICTIM), .. })),
            "{result:?}"
        );
    }
    assert_no_rank_is_busy(&mut job, 2 * SIZE);
}

#[test]
fn a_recovery_that_times_out_everywhere_is_written_to_the_log_by_few() {
    let mut job = Job::new(SERVERS, 8);
    job.kill(VICTIM.rank);
    job.run_for(DEADLINE);
    let before = job.appends;
    let join = |rank| job.submit(rank, GroupId::WORLD, Request::Join);
    for ticket in Vec::from_iter(all_but(VICTIM.rank).into_iter().map(join)) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    assert!(job.appends - before < 32, "it took {} entries", job.appends - before);
}

#[test]
fn a_minority_shrinks_with_the_votes_of_those_that_it_leaves_out() {
    let (mut job, ranks) = (Job::new(SERVERS, 8), Vec::from_iter(200..SIZE));
    job.frames_to.clear();
    let group = shrink(&mut job, GroupId::WORLD, &ranks).unwrap();
    assert_no_rank_is_busy(&mut job, 2 * SIZE);
    assert_sums(&mut job, group, &ranks);
}

/// The first half needs every one of its own votes, and the second has no more.
#[test]
fn only_one_half_of_a_large_job_shrinks() {
    let mut job = Job::new(18, 8);
    let [first, second] = [0..72, 72..144].map(Vec::from_iter);
    cut_apart(&mut job, &first, &second);
    assert_eq!(shrink(&mut job, GroupId::WORLD, &second), Err(Error::TimedOut(DEADLINE)));
    let group = shrink(&mut job, GroupId::WORLD, &first).unwrap();
    assert_sums(&mut job, group, &first);
    assert_eq!(shrink(&mut job, GroupId::WORLD, &second), Err(Error::LeftOut));
}

#[test]
fn a_replacement_asks_few_members_of_a_large_shrunk_job() {
    let (mut job, ranks) = (Job::new(SERVERS, 8), all_but(VICTIM.rank));
    job.kill(VICTIM.rank);
    shrink(&mut job, GroupId::WORLD, &ranks).unwrap();
    job.kill(77);
    job.start(77);
    job.run_for(DEADLINE / 2);
    job.frames_to.clear();
    shrink(&mut job, GroupId::WORLD, &ranks).unwrap();
    assert!(job.frames_to[&77] < 200, "it was sent {} frames", job.frames_to[&77]);
}

#[test]
fn a_subgroups_first_shrink_warns_a_large_job_through_relays() {
    let mut job = Job::new(SERVERS, 8);
    let origin = open(&mut job, &[3, 11, 19]);
    job.frames_to.clear();
    let request = || Request::Shrink { origin, ranks: vec![3, 11] };
    for ticket in [3, 11].map(|rank| job.submit(rank, origin, request())) {
        job.wait(ticket).result.unwrap();
    }
    assert!(job.frames_to[&3].max(job.frames_to[&11]) < 200, "{:?}", job.frames_to);
}
