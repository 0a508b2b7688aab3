//! Replacements do not bring back a shrunk job that their predecessors have left, and do bring back any other.

use graywire_engine::{Done, Error, GroupId, Request, shrunk_name};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::{assert_outlived, assert_sums, cut_apart, move_step, resync, shrink};

/// The `new` processes ask for the shrunk job of these `ranks`, and the rest recover it. It returns what those are told.
fn recover(
    job: &mut Job,
    group: GroupId,
    ranks: &[Rank],
    new: &[Rank],
) -> Vec<Result<Done, Error>> {
    let request = || Request::Shrink { origin: WORLD, ranks: ranks.to_vec() };
    new.iter().for_each(|&rank| _ = job.submit(rank, WORLD, request()));
    let old = ranks.iter().filter(|it| !new.contains(it));
    let recoveries = Vec::from_iter(old.map(|&it| job.submit(it, group, Request::Join)));
    recoveries.into_iter().map(|it| job.wait(it).result).collect()
}

/// Callers that have been warned try again, and the shrunk job still does not come back. They
/// time out if they know of no later view, since an exit may yet show that there is none.
#[track_caller]
pub fn assert_stays_ended(job: &mut Job, group: GroupId, ranks: &[Rank], new: &[Rank]) {
    job.run_for(DEADLINE);
    for _ in 0..2 {
        let results = recover(job, group, ranks, new);
        assert!(results.iter().all(Result::is_err), "{results:?}");
        job.run_for(DEADLINE);
    }
}

/// The ranks that they leave out have voted for them, and are never told the result.
#[test]
fn not_if_the_winners_were_a_minority_of_it() {
    for (winners, is_seen) in [(&[0, 1][..], true), (&[3, 4], true), (&[2], true), (&[2], false)] {
        let (mut job, ranks) = (Job::new(6, 1), [0, 1, 2, 3, 4]);
        let first = shrink(&mut job, WORLD, &ranks).unwrap();
        job.run_for(MOMENT);
        job.store_is_down = true;
        let second = shrink(&mut job, first, winners).unwrap();
        assert_sums(&mut job, second, winners);
        for &rank in winners {
            if is_seen { job.kill_in_sight_of_all(rank) } else { job.power_off(rank) }
        }
        job.store_is_down = false;
        winners.iter().for_each(|&rank| job.start(rank));
        job.run_for(MOMENT);
        let results = recover(&mut job, first, &ranks, winners);
        assert!(results.iter().all(|it| *it == Err(Error::Outlived)), "{results:?}");
        assert_stays_ended(&mut job, first, &ranks, winners);
        assert_outlived(&mut job, WORLD, &[5]);
        resync(&mut job, WORLD, &[0, 1, 2, 3, 4, 5]);
    }
}

#[test]
fn nor_if_their_exits_are_seen_after_the_replacements_have_come() {
    let mut job = Job::adjusted(4, 1, |job| job.replaces_blindly = true);
    let first = shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
    job.run_for(MOMENT);
    cut_apart(&mut job, &[0, 1], &[2, 3]);
    job.store_is_down = true;
    shrink(&mut job, first, &[0, 1]).unwrap();
    (0..2).for_each(|rank| job.power_off(rank));
    let votes = [0, 1].map(|rank| job.last_votes[&rank]);
    job.store_is_down = false;
    job.cut.clear();
    (0..2).for_each(|rank| job.start(rank));
    job.run_for(MOMENT);
    let waiting = job.submit(2, first, Request::Join);
    job.run_for(MOMENT);
    let now = job.now;
    for (rank, votes) in (0..).zip(votes) {
        job.engine(2).handle_exit_with(now, (rank, 0), false, Some(votes));
    }
    assert_eq!(job.wait(waiting).result, Err(Error::Outlived));
    assert_stays_ended(&mut job, first, &[0, 1, 2], &[0, 1]);
}

#[test]
fn nor_if_one_voter_has_ended_unseen() {
    let (mut job, ranks) = (Job::new(6, 1), [0, 1, 2, 3, 4]);
    let first = shrink(&mut job, WORLD, &ranks).unwrap();
    job.run_for(MOMENT);
    cut_apart(&mut job, &[0, 1, 2], &[3, 4, 5]);
    job.store_is_down = true;
    shrink(&mut job, first, &[0, 2]).unwrap();
    job.power_off(1);
    [0, 2].into_iter().for_each(|rank| job.kill_in_sight_of_all(rank));
    job.store_is_down = false;
    job.cut.clear();
    (0..3).for_each(|rank| job.start(rank));
    job.run_for(MOMENT);
    assert_eq!(recover(&mut job, first, &ranks, &[0, 1, 2]), [const { Err(Error::Outlived) }; 2]);
    assert_stays_ended(&mut job, first, &ranks, &[0, 1, 2]);
}

/// A rank outside that runs may be in a view that the lost deciders have chosen.
#[test]
fn a_caller_that_was_warned_goes_back_to_it_only_if_no_rank_outside_runs() {
    for is_outsider_replaced in [false, true] {
        let (mut job, ranks) = (Job::new(4, 1), [0, 1, 2]);
        job.config.predecessors_stopped = true;
        job.kill_in_sight_of_all(3);
        let first = shrink(&mut job, WORLD, &ranks).unwrap();
        if is_outsider_replaced {
            job.start(3);
        }
        job.run_for(MOMENT);
        cut_apart(&mut job, &[0, 1], &[2]);
        job.store_is_down = true;
        shrink(&mut job, first, &[0, 1]).unwrap();
        (0..2).for_each(|rank| job.power_off(rank));
        job.store_is_down = false;
        job.cut.clear();
        (0..2).for_each(|rank| job.start(rank));
        job.run_for(MOMENT);
        assert_eq!(recover(&mut job, first, &ranks, &[0, 1]), [Err(Error::Outlived)]);
        if is_outsider_replaced {
            assert_stays_ended(&mut job, first, &ranks, &[0, 1]);
            continue;
        }
        let (now, name) = (job.now, shrunk_name(WORLD, 1));
        (0..2).for_each(|rank| assert_eq!(job.engine(rank).open(now, &name, &ranks), Ok(first)));
        let recovery = job.submit(2, first, Request::Join);
        job.wait(recovery).result.unwrap();
        job.run_for(MOMENT);
        resync(&mut job, first, &ranks);
        assert_sums(&mut job, first, &ranks);
    }
}

/// Rank 1 wins unknown to the others, and comes back to them.
#[test]
fn a_claim_that_the_job_has_outgrown_keeps_no_replacement_out() {
    let (mut job, ranks) = (Job::new(4, 1), [0, 1, 2]);
    let first = shrink(&mut job, WORLD, &ranks).unwrap();
    job.run_for(MOMENT);
    job.store_is_down = true;
    shrink(&mut job, first, &[1]).unwrap();
    job.store_is_down = false;
    resync(&mut job, first, &ranks);
    assert_sums(&mut job, first, &ranks);
    move_step(&mut job, first, &ranks);
    job.kill_in_sight_of_all(1);
    job.start(1);
    job.run_for(MOMENT);
    assert!(recover(&mut job, first, &ranks, &[1]).iter().all(Result::is_ok));
}

/// Opens a subgroup of all ranks and shrinks it so many times, by one rank each.
fn shrunk_subgroup(job: &mut Job, name: &str, times: u32) -> GroupId {
    let (mut ranks, now) = (job.ranks(), job.now);
    let opened = ranks.iter().map(|&it| job.engine(it).open(now, name, &ranks).unwrap());
    let origin = Vec::from_iter(opened)[0];
    job.join(origin, &ranks);
    (1..=times).fold(origin, |mut group, generation| {
        ranks.pop();
        let request = || Request::Shrink { origin, ranks: ranks.clone() };
        for ticket in Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, request()))) {
            job.wait(ticket).result.unwrap();
            let (now, name) = (job.now, shrunk_name(origin, generation));
            group = job.engine(ticket.0).open(now, &name, &ranks).unwrap();
        }
        group
    })
}

#[test]
fn a_subgroup_shrinks_once_it_has_grown_whole_with_the_replacements_of_winners_that_ended_unseen() {
    let mut job = Job::new(2, 1);
    shrunk_subgroup(&mut job, "pair", 1);
    job.power_off(0);
    job.start(0);
    let now = job.now;
    let [origin, _] = [0, 1].map(|rank| job.engine(rank).open(now, "pair", &[0, 1]).unwrap());
    job.run_for(MOMENT);
    job.admit(WORLD, &[0, 1]);
    assert_outlived(&mut job, origin, &[1]);
    resync(&mut job, origin, &[0, 1]);
    let ticket = job.submit(1, origin, Request::Shrink { origin, ranks: vec![1] });
    assert_eq!(job.wait(ticket).result, Ok(Done::Shrunk { generation: 3 }));
}

/// A quorum of the last subgroup is replaced, after others have each shrunk once more than it.
fn is_left_out_for_other_subgroups(others: usize) -> bool {
    let mut job = Job::new(5, 1);
    (0..others).for_each(|it| _ = shrunk_subgroup(&mut job, &it.to_string(), 2));
    let group = shrunk_subgroup(&mut job, "last", 1);
    job.run_for(MOMENT);
    (0..2).for_each(|rank| job.kill_in_sight_of_all(rank));
    (0..2).for_each(|rank| job.start(rank));
    job.run_for(MOMENT);
    let recovery = job.submit(2, group, Request::Join);
    matches!(job.wait(recovery).result, Err(Error::LeftOut | Error::Outlived))
}

#[test]
fn votes_in_other_subgroups_end_no_shrunk_one() {
    assert!(![1, 7, 8].into_iter().any(is_left_out_for_other_subgroups));
}
