//! Joins and shrinks that have all that they need do not wait, and no others succeed.

use graywire_engine::*;

use crate::counting::{MOMENT, WORLD, add};
use crate::harness::{DEADLINE, Job, like_etcd};
use crate::heard::{ALL, open, replace, run};
use crate::shrinks::{ask, assert_sums, outcome, resync, shrink};

#[test]
fn a_wait_in_a_subgroup_gives_way_to_a_member_that_waits_in_the_job() {
    for (is_replaced, retries_in_place) in [(true, false), (true, true), (false, false)] {
        let mut job = Job::adjusted(3, 1, |job| job.config.retry_in_place = retries_in_place);
        let pair = open(&mut job, WORLD, &[0, 1]);
        let waiting = job.submit(0, pair, Request::ResyncAt(0));
        if is_replaced {
            replace(&mut job, 1);
        }
        let other = job.submit(1, WORLD, Request::ResyncAt(0));
        assert_eq!(job.wait(waiting).result, Err(Error::ResyncNeeded));
        assert!(job.engine(0).must_resync(WORLD));
        resync(&mut job, WORLD, &[0, 2]);
        job.wait(other).result.unwrap();
        let now = job.now;
        job.engine(1).open(now, "some", &[0, 1]).unwrap();
        resync(&mut job, pair, &[0, 1]);
        assert_sums(&mut job, pair, &[0, 1]);
    }
}

#[test]
fn it_waits_on_for_one_that_is_only_late() {
    for is_recovering in [false, true] {
        let mut job = Job::new(3, 1);
        let (pair, now) = (open(&mut job, WORLD, &[0, 1]), job.now);
        match is_recovering {
            true => job.engine(1).abandon(now, WORLD),
            false => replace(&mut job, 2),
        }
        job.submit(if is_recovering { 1 } else { 2 }, WORLD, Request::Join);
        let waiting = job.submit(0, pair, Request::ResyncAt(0));
        job.run_for(DEADLINE * 4 / 5);
        resync(&mut job, pair, &[1]);
        job.wait(waiting).result.unwrap();
    }
}

#[test]
fn a_shrink_that_had_failed_needs_all_its_members_again_after_a_resync() {
    let mut job = Job::new(5, 1);
    (0..3).for_each(|rank| job.set_paused(rank, true));
    shrink(&mut job, WORLD, &[3, 4]).unwrap_err();
    job.run_for(2 * DEADLINE);
    (0..3).for_each(|rank| job.set_paused(rank, false));
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    run(&mut job, 3, WORLD, Request::Shrink { origin: WORLD, ranks: vec![3, 4] }).unwrap_err();
    shrink(&mut job, WORLD, &[0, 1, 2, 4]).unwrap();
}

#[test]
fn a_communicator_that_has_ended_stays_so_through_later_views() {
    let mut job = Job::new(3, 1);
    let first = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    resync(&mut job, WORLD, &ALL);
    assert_sums(&mut job, WORLD, &ALL);
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    resync(&mut job, WORLD, &ALL);
    assert_eq!(run(&mut job, 0, first, Request::ResyncAt(0)), Err(Error::LeftOut));
}

#[test]
fn a_subgroup_shrinks_without_its_own_deciders_and_keeps_its_doubts() {
    for has_doubt in [false, true] {
        let mut job = like_etcd(|| Job::new(3, 1));
        let pair = open(&mut job, WORLD, &[0, 2]);
        if has_doubt {
            add(&mut job, 0, pair, 1);
            job.run_for(MOMENT);
        }
        job.set_paused(0, true);
        job.store_is_down = true;
        if has_doubt {
            let sum = add(&mut job, 2, pair, 1);
            assert!(matches!(job.wait(sum).result, Err(Error::Fenced { .. })));
        }
        run(&mut job, 2, pair, Request::Shrink { origin: pair, ranks: vec![2] }).unwrap();
        let now = job.now;
        let lone = job.engine(2).open(now, &shrunk_name(pair, 1), &[2]).unwrap();
        if has_doubt {
            // The end of the new communicator's epoch says nothing of the old one's call.
            let sum = add(&mut job, 2, lone, 1);
            job.wait(sum).result.unwrap_err();
            job.join(lone, &[2]);
            job.engine(2).acknowledge(lone).unwrap_err();
            resync(&mut job, lone, &[2]);
        }
        assert_sums(&mut job, lone, &[2]);
    }
}

#[test]
fn a_rank_that_shrinks_while_it_is_cut_off_still_learns_how_its_call_ended() {
    let mut job = Job::new(5, 1);
    let sum = add(&mut job, 3, WORLD, 1);
    job.dead_links.insert(3);
    job.storeless.insert(3);
    job.lagging.insert(3, 10 * DEADLINE);
    job.kill(4);
    (0..3).for_each(|rank| _ = add(&mut job, rank, WORLD, 1));
    assert!(matches!(job.wait(sum).result, Err(Error::Fenced { .. })));
    let shrinks = ask(&mut job, WORLD, &[0, 1, 2, 3]);
    job.run_for(DEADLINE / 2 + MOMENT);
    job.dead_links.clear();
    job.storeless.clear();
    job.lagging.clear();
    let shrunk = outcome(&mut job, shrinks).unwrap();
    assert_eq!(job.engine(3).acknowledge(shrunk).unwrap()[0].committed, Some(false));
    assert_sums(&mut job, shrunk, &[0, 1, 2, 3]);
}

#[test]
fn an_earlier_replacement_makes_no_new_communicator_need_the_store() {
    for is_shrink in [false, true] {
        let mut job = Job::new(4, 2);
        let (all, ranks) = (job.ranks(), [2, 3, 4, 5, 6, 7]);
        for rank in [2, 4, 6] {
            replace(&mut job, rank);
            resync(&mut job, WORLD, &all);
        }
        job.run_for(MOMENT);
        job.store_is_down = true;
        let group = match is_shrink {
            true => shrink(&mut job, WORLD, &ranks).unwrap(),
            false => open(&mut job, WORLD, &ranks),
        };
        assert_sums(&mut job, group, &ranks);
    }
}

/// Those five would win a shrink of their own, if they were only cut off.
#[test]
#[should_panic(expected = "TimedOut")]
fn known_issue_most_of_a_large_job_cannot_shrink_without_most_of_its_deciders() {
    let mut job = Job::new(18, 1);
    let (silent, rest): (Vec<_>, Vec<_>) = (0..18).partition(|it| it % 2 == 0 && *it < 10);
    silent.into_iter().for_each(|rank| job.power_off(rank));
    shrink(&mut job, WORLD, &rest).unwrap();
}
