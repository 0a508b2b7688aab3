//! A rank that may have been left out does not hand its state to the winners' replacements unwarned.

use graywire_engine::{Error, GroupId, Request};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::{DEADLINE, Job};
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

/// Most of a subgroup, which is a minority of the job, shrinks it unnoticed and is replaced. It returns the third
/// member's next join.
fn outlive_a_subgroup(is_seen: bool, is_forgotten: bool) -> Result<(), Error> {
    let (mut job, ranks) = (Job::new(7, 1), [1, 2, 3]);
    let open = |job: &mut Job| -> GroupId {
        let now = job.now;
        ranks.map(|rank| job.engine(rank).open(now, "some", &ranks).unwrap())[0]
    };
    let origin = open(&mut job);
    job.join(origin, &ranks);
    cut_apart(&mut job, &[1, 2], &[3]);
    job.lagging.extend([0, 3, 4, 5, 6].map(|rank| (rank, 100 * DEADLINE)));
    let request = || Request::Shrink { origin, ranks: vec![1, 2] };
    for ticket in [1, 2].map(|rank| job.submit(rank, origin, request())) {
        job.wait(ticket).result.unwrap();
    }
    if is_forgotten {
        job.wipe_store();
    }
    job.lagging.clear();
    replace(&mut job, &[1, 2], is_seen);
    open(&mut job);
    let [.., join] = ranks.map(|rank| job.submit(rank, origin, Request::ResyncAt(0)));
    job.wait(join).result.map(drop)
}

#[test]
fn a_subgroups_member_is_told_if_there_is_any_sign_of_a_shrink() {
    assert_eq!(outlive_a_subgroup(true, true), Err(Error::Outlived));
    assert_eq!(outlive_a_subgroup(false, false), Err(Error::Outlived));
}

#[test]
#[should_panic(expected = "it goes on")]
fn known_issue_a_store_that_forgets_may_leave_no_sign_of_a_subgroups_first_shrink() {
    assert!(outlive_a_subgroup(false, true).is_err(), "it goes on");
}
