//! A rank that may have been left out does not hand its state to the winners' replacements unwarned.

use graywire_engine::{Error, GroupId, Request};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::Job;
use crate::shrinks::{assert_outlived, assert_sums, cut_apart, resync, shrink};

fn replace(job: &mut Job, ranks: &[Rank], is_seen: bool) {
    for &rank in ranks {
        if is_seen { job.kill_in_sight_of_all(rank) } else { job.power_off(rank) }
    }
    job.store_is_down = false;
    job.cut.clear();
    ranks.iter().for_each(|&rank| job.start(rank));
    job.run_for(MOMENT);
}

#[test]
fn it_is_told_once_whatever_it_has_seen_and_whether_or_not_it_is_already_waiting() {
    for case in 0..16 {
        let [is_seen, is_logged, is_cut, is_waiting] = [0, 1, 2, 3].map(|it| case >> it & 1 == 1);
        let mut job = Job::new(3, 1);
        job.config.predecessors_stopped = true;
        if is_cut {
            cut_apart(&mut job, &[0, 1], &[2]);
        }
        job.store_is_down = !is_logged;
        let winner = shrink(&mut job, WORLD, &[0, 1]).unwrap();
        assert_sums(&mut job, winner, &[0, 1]);
        let waiting = is_waiting.then(|| job.submit(2, WORLD, Request::ResyncAt(0)));
        replace(&mut job, &[0, 1], is_seen);
        let join = waiting.unwrap_or_else(|| job.submit(2, WORLD, Request::Join));
        assert_eq!(job.wait(join).result, Err(Error::Outlived), "{case}");
        resync(&mut job, WORLD, &[0, 1, 2]);
        assert_sums(&mut job, WORLD, &[0, 1, 2]);
    }
}

#[test]
fn it_is_not_told_if_the_exits_show_no_votes_or_a_winner_is_left() {
    let mut job = Job::new(3, 1);
    replace(&mut job, &[0, 1], true);
    resync(&mut job, WORLD, &[0, 1, 2]);
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    replace(&mut job, &[0], true);
    resync(&mut job, WORLD, &[0, 1, 2]);
}

#[test]
fn the_second_of_two_servers_is_told_only_if_the_store_may_have_forgotten() {
    for has_shrunk in [false, true] {
        let mut job = Job::new(2, 1);
        replace(&mut job, &[0], false);
        resync(&mut job, WORLD, &[0, 1]);
        cut_apart(&mut job, &[0], &[1]);
        job.set_paused(1, true);
        if has_shrunk {
            shrink(&mut job, WORLD, &[0]).unwrap();
        }
        job.power_off(0);
        job.wipe_store();
        job.set_paused(1, false);
        replace(&mut job, &[0], false);
        assert_outlived(&mut job, WORLD, &[1]);
    }
}

const SOME: [Rank; 3] = [1, 2, 3];

fn open(job: &mut Job) -> GroupId {
    let now = job.now;
    SOME.map(|rank| job.engine(rank).open(now, "some", &SOME).unwrap())[0]
}

/// Most of a subgroup, which is a minority of the job, asks to shrink it while the store is away and
/// these ranks are cut off. It says whether that has succeeded.
fn shrinks_unnoticed(job: &mut Job, origin: GroupId, cut_off: &[Rank]) -> bool {
    cut_apart(job, &[1, 2], cut_off);
    job.store_is_down = true;
    let request = || Request::Shrink { origin, ranks: vec![1, 2] };
    let tickets = [1, 2].map(|rank| job.submit(rank, origin, request()));
    tickets.map(|it| job.wait(it).result.is_ok()) == [true; 2]
}

fn job_with_a_subgroup() -> (Job, GroupId) {
    let mut job = Job::new(7, 1);
    job.store_instance = None;
    let origin = open(&mut job);
    job.join(origin, &SOME);
    (job, origin)
}

/// The third member's next resync, once the other two have been replaced unseen.
fn outlive(job: &mut Job, origin: GroupId) -> Result<(), Error> {
    replace(job, &[1, 2], false);
    job.join(WORLD, &job.ranks());
    open(job);
    let [.., join] = SOME.map(|rank| job.submit(rank, origin, Request::ResyncAt(7)));
    job.wait(join).result.map(drop)
}

#[test]
fn a_subgroups_member_is_told_though_the_store_never_had_its_first_shrink() {
    let (mut job, origin) = job_with_a_subgroup();
    assert!(shrinks_unnoticed(&mut job, origin, &[3, 5, 6]));
    assert_eq!(outlive(&mut job, origin), Err(Error::Outlived));
}

#[test]
fn so_it_is_if_all_that_chose_it_are_replaced_at_once() {
    let (mut job, origin) = job_with_a_subgroup();
    assert!(shrinks_unnoticed(&mut job, origin, &[3, 5, 6]));
    (1..3).for_each(|rank| job.power_off(rank));
    replace(&mut job, &[0, 4], true);
    replace(&mut job, &[1, 2], false);
    assert_outlived(&mut job, origin, &[3]);
    assert_outlived(&mut job, WORLD, &[3, 5, 6]);
}

#[test]
fn a_subgroups_first_shrink_waits_for_a_quorum_of_the_job() {
    let (mut job, origin) = job_with_a_subgroup();
    assert!(!shrinks_unnoticed(&mut job, origin, &[3, 4, 5, 6]));
}

#[test]
fn no_subgroups_member_is_told_in_a_job_that_shrinks_none() {
    let (mut job, origin) = job_with_a_subgroup();
    assert_eq!(outlive(&mut job, origin), Ok(()));
}
