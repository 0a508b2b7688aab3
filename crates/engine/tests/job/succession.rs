//! One job at most goes on, though the processes that chose it exit or are replaced.

use std::time::Duration;

use graywire_engine::{Done, Error, GroupId, Request, Votes};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::{
    assert_lacks_a_member, assert_outlived, assert_sums, cut_apart, move_step,
    regrow_without_telling, resync, shrink,
};

/// Kills a member of the shrunk job, and says whether its replacement gets in.
fn replace(job: &mut Job, rank: Rank, group: GroupId, ranks: &[Rank]) -> bool {
    job.kill(rank);
    job.start(rank);
    job.run_for(MOMENT);
    let others = ranks.iter().filter(|&&it| it != rank);
    let recoveries = Vec::from_iter(others.map(|&it| job.submit(it, group, Request::Join)));
    let entry = job.submit(rank, WORLD, Request::Shrink { origin: WORLD, ranks: ranks.to_vec() });
    recoveries.into_iter().for_each(|it| _ = job.wait(it));
    let Ok(Done::Shrunk { generation }) = job.wait(entry).result else { return false };
    let (now, name) = (job.now, graywire_engine::shrunk_name(WORLD, generation));
    assert_eq!(job.engine(rank).open(now, &name, ranks), Ok(group));
    job.give_step(group, ranks);
    // It stands for the broadcast of the state.
    assert_sums(job, group, ranks);
    true
}

/// Ranks 0 and 1 have shrunk rank 2 away, and it has heard nothing.
fn job_without_a_silent_rank() -> (Job, GroupId) {
    let mut job = Job::new(3, 1);
    job.set_paused(2, true);
    cut_apart(&mut job, &[0, 1], &[2]);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    (job, group)
}

/// Rank 2 sees that the first processes of the others have exited, and nothing of their votes. It finds the store
/// empty, and shrinks.
fn does_the_silent_rank_win(job: &mut Job) -> bool {
    job.run_for(MOMENT);
    job.wipe_store();
    job.set_paused(2, false);
    let now = job.now;
    (0..2).for_each(|rank| {
        job.engine(2).handle_exit_with(now, (rank, 0), false, Some(Votes::default()))
    });
    shrink(job, WORLD, &[2]).is_ok()
}

#[test]
fn replacements_alone_do_not_go_on_beside_a_rank_that_saw_only_exits() {
    for shrinks_again in [false, true] {
        let (mut job, group) = job_without_a_silent_rank();
        job.hides_votes = true;
        assert!(replace(&mut job, 0, group, &[0, 1]));
        let goes_on = if shrinks_again {
            job.kill(1);
            shrink(&mut job, group, &[0]).is_ok()
        } else {
            replace(&mut job, 1, group, &[0, 1])
        };
        assert!(!(does_the_silent_rank_win(&mut job) && goes_on), "both go on");
    }
}

#[test]
fn replacements_alone_go_on_once_the_ranks_that_were_left_out_have_answered() {
    let (mut job, group) = job_without_a_silent_rank();
    assert!(replace(&mut job, 0, group, &[0, 1]));
    move_step(&mut job, group, &[0, 1]);
    job.cut.clear();
    job.set_paused(2, false);
    assert!(replace(&mut job, 1, group, &[0, 1]));
    move_step(&mut job, group, &[0, 1]);
    assert_sums(&mut job, group, &[0, 1]);
    job.kill(0);
    let smaller = shrink(&mut job, group, &[1]).unwrap();
    assert_sums(&mut job, smaller, &[1]);
}

#[test]
#[should_panic(expected = "the job stops")]
fn known_issue_a_shrunk_job_ends_with_its_last_founder_while_a_rank_outside_is_silent() {
    let (mut job, group) = job_without_a_silent_rank();
    assert!(replace(&mut job, 0, group, &[0, 1]));
    assert!(replace(&mut job, 1, group, &[0, 1]), "the job stops");
}

#[test]
fn it_goes_on_once_the_silent_rank_has_been_replaced() {
    let (mut job, group) = job_without_a_silent_rank();
    assert!(replace(&mut job, 0, group, &[0, 1]));
    assert!(!replace(&mut job, 1, group, &[0, 1]));
    job.cut.clear();
    job.start(2);
    assert!(replace(&mut job, 1, group, &[0, 1]));
    assert_sums(&mut job, group, &[0, 1]);
}

/// Rank 2 wakes to the exits of all the processes that it knows, and to an empty store. One copy of the job follows the
/// winners' replacements, and the other that rank and the processes that are started for it.
#[test]
fn replacements_alone_do_not_go_on_beside_a_rank_that_grows_whole_without_them() {
    let (mut job, group) = job_without_a_silent_rank();
    let goes_on = (0..2).all(|rank| replace(&mut job, rank, group, &[0, 1]));

    let (mut job, _) = job_without_a_silent_rank();
    (0..2).for_each(|rank| job.kill_in_sight_of_all(rank));
    job.wipe_store();
    job.cut.clear();
    job.set_paused(2, false);
    (0..2).for_each(|rank| job.start(rank));
    assert_outlived(&mut job, WORLD, &[2]);
    resync(&mut job, WORLD, &[0, 1, 2]);
    assert_sums(&mut job, WORLD, &[0, 1, 2]);
    assert!(!goes_on, "both go on");
}

#[test]
fn replacements_alone_take_another_along_while_the_rank_that_they_leave_out_is_silent() {
    let (mut job, ranks) = (Job::new(6, 1), [0, 1, 2, 3, 4]);
    job.kill_in_sight_of_all(5);
    let first = shrink(&mut job, WORLD, &ranks).unwrap();
    assert!((0..3).all(|rank| replace(&mut job, rank, first, &ranks)));
    job.set_paused(4, true);
    job.kill_in_sight_of_all(3);
    job.start(3);
    job.run_for(MOMENT);
    let second = shrink(&mut job, WORLD, &ranks[..4]).unwrap();
    job.give_step(second, &ranks[..4]);
    assert_sums(&mut job, second, &ranks[..4]);
}

/// All who chose ranks 3 and 4 exit. Rank 4 then votes for rank 2, and only after that reads of its own win.
#[test]
fn a_win_that_is_read_after_its_voters_have_exited_makes_no_second_job() {
    let mut contests = 0;
    for cut_after in (0..8).map(|it| Duration::from_micros(100 * it)) {
        let mut job = Job::new(5, 1);
        job.hides_votes = true;
        cut_apart(&mut job, &[2], &[0, 1, 3, 4]);
        let request = || Request::Shrink { origin: WORLD, ranks: vec![3, 4] };
        let first = job.submit(4, WORLD, request());
        job.run_for(MOMENT);
        job.lagging.extend([2, 4].map(|rank| (rank, 100 * DEADLINE)));
        job.submit(3, WORLD, request());
        job.run_for(cut_after);
        job.dead_links.insert(4);
        job.run_for(MOMENT / 5);
        for rank in [0, 1, 3] {
            job.kill(rank);
            [2, 4].into_iter().for_each(|it| job.show_exit(rank, it, false));
        }
        let late = job.wipe_store().into_iter().find(|it| it.key.contains("view"));
        let Some(late) = late else { continue };
        job.cut.clear();
        job.dead_links.clear();
        job.lagging.remove(&2);
        let second = shrink(&mut job, WORLD, &[2]);
        let now = job.now;
        job.engine(4).handle_entry(now, &late.value);
        job.lagging.clear();
        job.wait(first);
        contests += u32::from(second.is_ok());
        assert!(second.is_err() || shrink(&mut job, WORLD, &[4]).is_err(), "both go on");
    }
    assert!(contests > 0);
}

/// Rank 3 retires its communicator as it votes, and is replaced. Rank 4 has heard of neither the regrowth nor the vote.
#[test]
fn a_member_that_may_have_missed_the_regrowth_lets_no_replacement_in() {
    let mut job = Job::new(5, 1);
    let first = shrink(&mut job, WORLD, &[3, 4]).unwrap();
    regrow_without_telling(&mut job, &[4], &[0, 1, 2, 3]);
    let old_disk = job.wipe_store();
    job.write(old_disk.clone());
    job.set_paused(4, true);
    cut_apart(&mut job, &[4], &[0, 1, 2]);
    (0..4).for_each(|rank| job.set_paused(rank, false));
    shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
    job.run_for(MOMENT);
    (0..3).for_each(|rank| job.set_paused(rank, true));
    job.set_paused(3, true);
    job.wipe_store();
    job.write(old_disk);
    job.set_paused(4, false);
    assert!(!replace(&mut job, 3, first, &[3, 4]), "both go on");
}

#[test]
fn a_regrowth_that_is_known_to_have_failed_keeps_no_replacement_out() {
    let (mut job, group) = job_without_a_silent_rank();
    for ticket in [0, 1].map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0))) {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    for _ in 0..2 {
        assert!(replace(&mut job, 0, group, &[0, 1]));
    }
}

#[test]
fn a_rank_that_was_left_out_does_not_go_on_once_every_witness_and_the_store_are_lost() {
    for (shows_votes, is_replaced) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut job, _) = job_without_a_silent_rank();
        (0..2).for_each(|rank| job.power_off(rank));
        job.wipe_store();
        job.cut.clear();
        job.set_paused(2, false);
        for rank in 0..2 {
            let now = job.now;
            match shows_votes {
                true => job.show_exit(rank, 2, false),
                false => job.engine(2).handle_exit(now, rank, 0, false),
            }
            if is_replaced {
                job.start(rank);
            }
        }
        assert!(shrink(&mut job, WORLD, &[2]).is_err(), "it goes on in its turn");
    }
}

/// Two of a shrunk job's three ranks are cut off, end, and are replaced. It returns the third's recovery.
fn recover_with_replacements(has_shrunk_again: bool, shows_votes: bool) -> Result<Done, Error> {
    let mut job = Job::new(4, 1);
    let first = shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
    job.run_for(MOMENT);
    cut_apart(&mut job, &[0, 1], &[2, 3]);
    job.store_is_down = true;
    if has_shrunk_again {
        let second = shrink(&mut job, first, &[0, 1]).unwrap();
        assert_sums(&mut job, second, &[0, 1]);
    }
    for rank in 0..2 {
        if shows_votes { job.kill_in_sight_of_all(rank) } else { job.power_off(rank) }
    }
    job.store_is_down = false;
    job.cut.clear();
    (0..2).for_each(|rank| job.start(rank));
    job.run_for(MOMENT);
    let request = || Request::Shrink { origin: WORLD, ranks: vec![0, 1, 2] };
    let entries = [0, 1].map(|rank| job.submit(rank, WORLD, request()));
    let recovery = job.submit(2, first, Request::Join);
    let result = job.wait(recovery).result;
    entries.into_iter().for_each(|it| _ = job.wait(it));
    if result.is_err() {
        crate::forsaken::assert_stays_ended(&mut job, first, &[0, 1, 2], &[0, 1]);
        assert_outlived(&mut job, WORLD, &[3]);
    }
    resync(&mut job, WORLD, &[0, 1, 2, 3]);
    result
}

#[test]
fn nor_do_the_winners_replacements_bring_back_the_shrunk_job_that_it_is_in() {
    assert_eq!(recover_with_replacements(true, true), Err(Error::Outlived));
    recover_with_replacements(false, true).unwrap();
}

/// The third rank has the same input whether or not they have shrunk again.
#[test]
fn nor_if_nobody_has_seen_the_winners_votes() {
    for has_shrunk_again in [true, false] {
        assert_eq!(recover_with_replacements(has_shrunk_again, false), Err(Error::Outlived));
    }
}

#[test]
fn a_rank_outlives_voters_whose_choice_it_knows_and_a_few_whose_votes_it_does_not() {
    let mut job = Job::new(6, 1);
    let first = shrink(&mut job, WORLD, &[0, 1, 2, 3, 4]).unwrap();
    let now = job.now;
    for rank in 0..2 {
        job.power_off(rank);
        job.engine(4).handle_exit(now, rank, 0, false);
    }
    (2..4).for_each(|rank| job.kill_in_sight_of_all(rank));
    let second = shrink(&mut job, first, &[4]).unwrap();
    assert_sums(&mut job, second, &[4]);
}

/// Rank 0 cannot tell this from a run in which its server lost power just after the disk was copied.
#[test]
fn a_shrunk_job_of_new_processes_does_not_believe_an_old_disk() {
    let mut job = Job::new(3, 1);
    (1..3).for_each(|rank| job.kill_in_sight_of_all(rank));
    shrink(&mut job, WORLD, &[0]).unwrap();
    job.run_for(MOMENT);
    let old_disk = job.wipe_store();
    job.write(old_disk.clone());
    (1..3).for_each(|rank| job.start(rank));
    resync(&mut job, WORLD, &[0, 1, 2]);
    assert_sums(&mut job, WORLD, &[0, 1, 2]);
    job.power_off(0);
    shrink(&mut job, WORLD, &[1, 2]).unwrap();
    (1..3).for_each(|rank| job.set_paused(rank, true));
    job.wipe_store();
    job.write(old_disk);
    job.start(0);
    assert_lacks_a_member(shrink(&mut job, WORLD, &[0]));
}

#[test]
#[should_panic(expected = "TimedOut")]
fn known_issue_the_second_of_two_servers_cannot_leave_out_a_first_that_is_silent() {
    let mut job = Job::new(2, 1);
    job.set_paused(0, true);
    shrink(&mut job, WORLD, &[1]).unwrap();
}

/// The store has lost the first shrink, so the replacements vote for its generation again.
#[test]
fn a_rank_that_was_left_out_does_not_take_new_votes_for_those_of_its_own_shrink() {
    let mut job = Job::new(3, 1);
    (0..2).for_each(|rank| job.kill_in_sight_of_all(rank));
    shrink(&mut job, WORLD, &[2]).unwrap();
    job.run_for(MOMENT);
    let kept = job.wipe_store().into_iter().filter(|it| !it.key.contains("view"));
    job.write(kept);
    (0..2).for_each(|rank| job.start(rank));
    resync(&mut job, WORLD, &[0, 1, 2]);
    assert_sums(&mut job, WORLD, &[0, 1, 2]);
    cut_apart(&mut job, &[0, 1], &[2]);
    job.store_is_down = true;
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    (0..2).for_each(|rank| job.kill_in_sight_of_all(rank));
    job.store_is_down = false;
    assert!(shrink(&mut job, WORLD, &[2]).is_err(), "it goes on in its turn");
}
