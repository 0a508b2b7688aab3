//! A regrowth that a shrunk job's members were not told of gives nobody the right to go on without them.

use graywire_engine::{Error, GroupId, Request};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::{
    ask, assert_sums, move_step, regrow_to_without_telling, regrow_without_telling, resync, shrink,
};

const WINNERS: [Rank; 2] = [3, 4];
const REST: [Rank; 3] = [0, 1, 2];

/// The rest are left paused.
fn job_whose_winners_missed_the_regrowth() -> (Job, GroupId) {
    let mut job = Job::new(5, 1);
    let group = shrink(&mut job, WORLD, &WINNERS).unwrap();
    assert_sums(&mut job, group, &WINNERS);
    regrow_without_telling(&mut job, &WINNERS, &REST);
    (job, group)
}

fn resume(job: &mut Job, ranks: &[Rank]) {
    ranks.iter().for_each(|&rank| job.set_paused(rank, false));
}

#[track_caller]
fn assert_cannot_go_on(job: &mut Job, parent: GroupId, ranks: &[Rank]) {
    for ticket in ask(job, parent, ranks) {
        assert!(job.wait(ticket).result.is_err(), "{ranks:?} go on from an old state");
    }
}

#[test]
fn the_rest_cannot_shrink_away_winners_that_missed_the_regrowth() {
    for has_summed in [false, true] {
        let (mut job, group) = job_whose_winners_missed_the_regrowth();
        if has_summed {
            assert_sums(&mut job, group, &WINNERS);
        }
        resume(&mut job, &REST);
        assert_cannot_go_on(&mut job, WORLD, &REST);

        // A regrowth that all are told of does give the right.
        resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        shrink(&mut job, WORLD, &REST).unwrap();
    }
}

#[test]
fn nor_can_they_once_the_winners_have_missed_two() {
    let (mut job, group) = job_whose_winners_missed_the_regrowth();
    assert_sums(&mut job, group, &WINNERS);
    resume(&mut job, &REST);
    job.run_for(DEADLINE);
    regrow_without_telling(&mut job, &WINNERS, &REST);
    resume(&mut job, &REST);
    assert_cannot_go_on(&mut job, WORLD, &REST);
}

#[test]
fn nor_once_the_winners_have_exited() {
    for is_replaced in [false, true] {
        let (mut job, group) = job_whose_winners_missed_the_regrowth();
        assert_sums(&mut job, group, &WINNERS);
        WINNERS.into_iter().for_each(|rank| job.kill_in_sight_of_all(rank));
        resume(&mut job, &REST);
        WINNERS.into_iter().filter(|_| is_replaced).for_each(|rank| job.start(rank));
        assert_cannot_go_on(&mut job, WORLD, &REST);
    }
}

#[test]
fn nor_if_they_exit_while_they_wait() {
    let mut job = Job::new(5, 1);
    let group = shrink(&mut job, WORLD, &WINNERS).unwrap();
    WINNERS.into_iter().for_each(|rank| _ = job.submit(rank, WORLD, Request::ResyncAt(0)));
    assert_sums(&mut job, group, &WINNERS);
    job.run_for(MOMENT);
    WINNERS.into_iter().for_each(|rank| job.set_paused(rank, true));
    for ticket in REST.map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0))) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    WINNERS.into_iter().for_each(|rank| job.kill_in_sight_of_all(rank));
    assert_cannot_go_on(&mut job, WORLD, &REST);
}

#[test]
fn nor_can_the_rest_of_a_job_that_was_itself_shrunk() {
    for have_exited in [false, true] {
        let mut job = Job::new(6, 1);
        let first = shrink(&mut job, WORLD, &[0, 1, 2, 3, 4]).unwrap();
        let second = shrink(&mut job, first, &WINNERS).unwrap();
        regrow_to_without_telling(&mut job, first, &WINNERS, &REST);
        assert_sums(&mut job, second, &WINNERS);
        WINNERS.into_iter().filter(|_| have_exited).for_each(|it| job.kill_in_sight_of_all(it));
        resume(&mut job, &REST);
        assert_cannot_go_on(&mut job, first, &REST);
    }
}

#[test]
fn nor_does_a_winners_replacement_vote_the_last_of_them_away() {
    let mut job = Job::new(5, 1);
    shrink(&mut job, WORLD, &WINNERS).unwrap();
    job.kill_in_sight_of_all(3);
    job.start(3);
    job.run_for(MOMENT);
    regrow_without_telling(&mut job, &[4], &[0, 1, 2, 3]);
    resume(&mut job, &[0, 1, 2, 3]);
    assert_cannot_go_on(&mut job, WORLD, &[0, 1, 2, 3]);
}

#[test]
fn nor_does_it_survive_the_last_of_them_if_that_dies_untold() {
    let mut job = Job::new(5, 1);
    shrink(&mut job, WORLD, &WINNERS).unwrap();
    job.kill_in_sight_of_all(3);
    job.start(3);
    job.run_for(MOMENT);
    regrow_without_telling(&mut job, &[4], &[0, 1, 2, 3]);
    job.kill_in_sight_of_all(4);
    resume(&mut job, &[0, 1, 2, 3]);
    assert_cannot_go_on(&mut job, WORLD, &[0, 1, 2, 3]);

    job.start(4);
    crate::shrinks::assert_outlived(&mut job, WORLD, &REST);
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    assert_sums(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    shrink(&mut job, WORLD, &REST).unwrap();
}

#[test]
fn a_regrowth_that_is_known_to_have_failed_leaves_no_vote() {
    let mut job = Job::new(4, 1);
    let first = shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
    let second = shrink(&mut job, first, &[1, 2]).unwrap();
    for ticket in [1, 2].map(|rank| job.submit(rank, first, Request::ResyncAt(0))) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    resync(&mut job, second, &[1, 2]);
    assert_sums(&mut job, second, &[1, 2]);
    job.kill_in_sight_of_all(1);
    shrink(&mut job, second, &[2]).unwrap();
}

#[test]
fn any_of_the_winners_may_take_the_replacements_of_the_rest_along() {
    for ranks in [&[3, 4][..], &[4], &[0, 1, 2, 4]] {
        let (mut job, group) = job_whose_winners_missed_the_regrowth();
        assert_sums(&mut job, group, &WINNERS);
        resume(&mut job, &REST);
        assert_cannot_go_on(&mut job, WORLD, &REST);
        REST.into_iter().for_each(|rank| job.start(rank));
        let next = shrink(&mut job, WORLD, ranks).unwrap();
        resync(&mut job, next, ranks);
        assert_sums(&mut job, next, ranks);
    }
}

#[test]
fn one_winner_takes_the_rest_back_only_with_a_quorum_of_the_winners() {
    let mut job = Job::new(6, 1);
    shrink(&mut job, WORLD, &[3, 4, 5]).unwrap();
    regrow_without_telling(&mut job, &[4, 5], &[0, 1, 2, 3]);
    resume(&mut job, &[0, 1, 2]);
    assert_cannot_go_on(&mut job, WORLD, &[0, 1, 2]);
    resume(&mut job, &[3]);
    job.run_for(DEADLINE);
    regrow_without_telling(&mut job, &[5], &[0, 1, 2, 3, 4]);
    resume(&mut job, &[0, 1, 2, 3, 4]);
    shrink(&mut job, WORLD, &[0, 3]).unwrap();
}

/// Rank 3 is half of the winners, so its choice waits for the log, and it gives up meanwhile.
#[test]
fn a_regrowth_that_is_chosen_after_the_winners_have_given_up_gives_no_right() {
    let mut job = Job::new(5, 1);
    let group = shrink(&mut job, WORLD, &WINNERS).unwrap();
    job.run_for(MOMENT);
    let missed = WINNERS.map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0)));
    job.run_for(MOMENT);
    job.set_paused(4, true);
    job.lagging.extend(WINNERS.map(|rank| (rank, DEADLINE)));
    let rest = REST.map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0)));
    job.run_for(MOMENT / 2);
    assert!(job.has_logged("view/1/1"));
    let now = job.now;
    WINNERS.into_iter().for_each(|rank| job.engine(rank).abandon(now, WORLD));
    job.lagging.clear();
    job.set_paused(4, false);
    assert!(missed.into_iter().chain(rest).all(|it| job.wait(it).result.is_err()));
    assert_cannot_go_on(&mut job, WORLD, &REST);
    resync(&mut job, group, &WINNERS);
    assert_sums(&mut job, group, &WINNERS);
}

#[test]
fn a_regrowth_that_timed_out_does_not_count_against_a_later_one() {
    let mut job = Job::new(5, 1);
    shrink(&mut job, WORLD, &WINNERS).unwrap();
    job.set_paused(0, true);
    for ticket in WINNERS.map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0))) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    job.set_paused(0, false);
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    job.run_for(MOMENT);
    WINNERS.into_iter().for_each(|rank| job.kill_in_sight_of_all(rank));
    shrink(&mut job, WORLD, &REST).unwrap();
}

#[test]
fn nor_does_one_of_a_job_that_was_itself_shrunk() {
    let mut job = Job::new(5, 1);
    let first = shrink(&mut job, WORLD, &[0, 1, 2, 3]).unwrap();
    shrink(&mut job, first, &[1, 2, 3]).unwrap();
    job.set_paused(0, true);
    for ticket in [1, 2, 3].map(|rank| job.submit(rank, first, Request::ResyncAt(0))) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    job.set_paused(0, false);
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    assert_sums(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    (1..4).for_each(|rank| job.kill_in_sight_of_all(rank));
    shrink(&mut job, WORLD, &[0, 4]).unwrap();
}

#[test]
fn a_replaced_winners_try_at_a_regrowth_lapses_once_the_whole_job_has_made_a_call() {
    let mut job = Job::new(7, 1);
    let first = shrink(&mut job, WORLD, &[0, 1, 2, 3, 4, 5]).unwrap();
    shrink(&mut job, first, &[1, 2, 3, 4, 5]).unwrap();
    job.set_paused(0, true);
    for ticket in [1, 2, 3, 4, 5].map(|rank| job.submit(rank, first, Request::ResyncAt(0))) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    (1..5).for_each(|rank| job.kill_in_sight_of_all(rank));
    job.set_paused(0, false);
    (1..5).for_each(|rank| job.start(rank));
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4, 5, 6]);
    assert_sums(&mut job, WORLD, &[0, 1, 2, 3, 4, 5, 6]);
    (0..5).for_each(|rank| job.kill_in_sight_of_all(rank));
    shrink(&mut job, WORLD, &[5, 6]).expect("the survivors cannot shrink");
}

/// Rank 0's replacement has read of no shrink, and so joins a communicator of the first winner's name for its own.
#[test]
fn a_replacement_that_reads_late_of_a_winner_does_not_reopen_it_after_a_regrowth() {
    for ranks in [&[0][..], &[0, 1]] {
        let mut job = Job::new(5, 1);
        shrink(&mut job, WORLD, ranks).unwrap();
        resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        assert_sums(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        move_step(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        ranks.iter().for_each(|&rank| job.kill(rank));
        job.run_for(MOMENT);
        let (lost, kept): (Vec<_>, Vec<_>) =
            job.wipe_store().into_iter().partition(|it| it.key.contains("view"));
        job.write(kept);
        ranks.iter().for_each(|&rank| job.start(rank));
        assert!(shrink(&mut job, WORLD, ranks).is_err());
        job.write(lost);
        job.run_for(MOMENT);
        assert!(shrink(&mut job, WORLD, ranks).is_err(), "both go on");
        assert!(shrink(&mut job, WORLD, &[0]).is_err(), "both go on");
        shrink(&mut job, WORLD, &[2, 3, 4]).unwrap();
    }
}

/// Rank 4 has not heard of the regrowth, and the rest may be leaving both winners out.
#[test]
fn a_winner_that_has_asked_for_a_regrowth_makes_no_call_in_the_shrunk_job() {
    let mut job = Job::new(5, 1);
    let group = shrink(&mut job, WORLD, &WINNERS).unwrap();
    regrow_without_telling(&mut job, &[4], &[0, 1, 2, 3]);
    resume(&mut job, &[3]);
    for ticket in WINNERS.map(|rank| crate::counting::add(&mut job, rank, group, 1)) {
        assert!(job.wait(ticket).result.is_err(), "both go on");
    }
}

#[test]
fn a_winner_that_is_cut_off_does_not_win_again_by_its_old_join() {
    for has_regrown in [true, false] {
        let mut job = Job::new(4, 1);
        let first = shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
        assert_sums(&mut job, first, &[0, 1, 2]);
        let missed = has_regrown.then(|| job.submit(2, WORLD, Request::ResyncAt(0)));
        job.run_for(MOMENT);
        job.storeless.insert(2);
        job.lagging.insert(2, 4 * DEADLINE);
        job.cut.extend([0, 1, 3].into_iter().flat_map(|it| [(it, 2), (2, it)]));
        if let Some(ticket) = missed {
            resync(&mut job, WORLD, &[0, 1, 3]);
            assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
        }
        let second = shrink(&mut job, WORLD, &[0, 1]).unwrap();
        assert_sums(&mut job, second, &[0, 1]);

        let stale = || Request::Shrink { origin: WORLD, ranks: vec![0, 1, 2] };
        let ticket = job.submit(2, WORLD, stale());
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
        job.cut.clear();
        job.storeless.clear();
        job.run_for(4 * DEADLINE);
        let ticket = job.submit(2, WORLD, stale());
        assert_eq!(job.wait(ticket).result, Err(Error::LeftOut));
        assert_sums(&mut job, second, &[0, 1]);
    }
}
