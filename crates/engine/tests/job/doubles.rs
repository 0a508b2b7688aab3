//! Replacements do not go on beside processes that may only be cut off.
//!
//! A job here holds one process for each rank, so the old ones lose power. The rest cannot tell that from a cut.

use graywire_engine::{Done, Error, GroupId, NicMap, Request, Votes};
use graywire_plan::Layout;
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::{assert_outlived, assert_sums, cut_apart, shrink};

fn replace_unseen(job: &mut Job, ranks: &[Rank]) {
    job.replaces_blindly = true;
    ranks.iter().for_each(|&rank| job.power_off(rank));
    ranks.iter().for_each(|&rank| job.start(rank));
    job.run_for(MOMENT);
}

fn ask(job: &mut Job, group: GroupId, ranks: &[Rank]) -> Vec<Result<Done, Error>> {
    let tickets =
        Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, Request::ResyncAt(0))));
    tickets.into_iter().map(|it| job.wait(it).result).collect()
}

fn resyncs(job: &mut Job, group: GroupId, ranks: &[Rank]) -> bool {
    ask(job, group, ranks).iter().any(Result::is_ok)
}

/// Callers that are told once of a job that may have gone on try again, so only a bar stops them.
fn grows_whole(job: &mut Job) -> bool {
    let first = ask(job, WORLD, &job.ranks());
    first.iter().any(Result::is_ok)
        || first.contains(&Err(Error::Outlived)) && resyncs(job, WORLD, &job.ranks())
}

#[test]
fn most_of_a_job_does_not_go_on_beside_its_replacements() {
    let mut cut_off = Job::new(3, 1);
    cut_off.set_paused(0, true);
    cut_off.store_is_down = true;
    shrink(&mut cut_off, WORLD, &[1, 2]).unwrap();

    let mut job = Job::new(3, 1);
    replace_unseen(&mut job, &[1, 2]);
    assert!(!grows_whole(&mut job), "both go on");
    for ranks in [&[0][..], &[0, 1]] {
        assert_eq!(shrink(&mut job, WORLD, ranks), Err(Error::TimedOut(DEADLINE)));
    }

    // Nor do the successors of those replacements, whose exits are seen.
    (1..3).for_each(|rank| job.kill_in_sight_of_all(rank));
    (1..3).for_each(|rank| job.start(rank));
    assert!(!grows_whole(&mut job), "both go on");
}

#[test]
fn nor_does_a_whole_job_or_half_of_it() {
    for ranks in [&[0, 1, 2, 3][..], &[0, 3]] {
        let mut job = Job::new(4, 1);
        replace_unseen(&mut job, ranks);
        assert!(!grows_whole(&mut job), "both go on");
    }
}

#[test]
fn nor_a_shrunk_job_that_is_less_than_half() {
    for is_logged in [true, false] {
        let mut job = Job::new(5, 1);
        job.store_is_down = !is_logged;
        shrink(&mut job, WORLD, &[3, 4]).unwrap();
        job.store_is_down = false;
        replace_unseen(&mut job, &[3, 4]);
        assert!(!grows_whole(&mut job), "both go on");
        assert!(shrink(&mut job, WORLD, &[3, 4]).is_err(), "both go on");
    }
}

#[test]
fn nor_one_rank_that_others_may_have_chosen_before_they_exited() {
    for has_shrunk in [true, false] {
        let mut job = Job::new(3, 1);
        job.set_paused(0, true);
        cut_apart(&mut job, &[0], &[1, 2]);
        job.store_is_down = true;
        if has_shrunk {
            shrink(&mut job, WORLD, &[2]).unwrap();
        }
        job.power_off(1);
        job.power_off(2);
        job.show_exit(1, 0, false);
        job.store_is_down = false;
        job.cut.clear();
        job.set_paused(0, false);
        replace_unseen(&mut job, &[1, 2]);
        assert_eq!(grows_whole(&mut job), !has_shrunk);
    }
}

#[test]
fn a_join_that_is_barred_goes_on_as_soon_as_an_exit_is_seen() {
    let mut job = Job::new(3, 1);
    replace_unseen(&mut job, &[1, 2]);
    assert_outlived(&mut job, WORLD, &[0]);
    let joins = [0, 1, 2].map(|rank| job.submit(rank, WORLD, Request::ResyncAt(0)));
    job.run_for(DEADLINE / 2);
    let now = job.now;
    job.engine(0).handle_exit_with(now, (2, 0), false, Some(Votes::default()));
    joins.into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
}

#[test]
fn so_it_does_on_the_word_of_the_launcher() {
    let mut job = Job::new(3, 1);
    replace_unseen(&mut job, &[1, 2]);
    job.replaces_blindly = false;
    (1..3).for_each(|rank| job.start(rank));
    assert_outlived(&mut job, WORLD, &[0]);
    assert!(grows_whole(&mut job));
}

/// The store has gone back, and gives two short-lived processes the incarnations of those that are cut off.
#[test]
fn the_end_of_one_process_is_not_taken_for_that_of_another_with_its_incarnation() {
    for (is_exit_seen, has_word) in [(true, false), (false, false), (true, true)] {
        let mut job = Job::new(3, 1);
        job.run_for(MOMENT);
        (1..3).for_each(|rank| job.kill_in_sight_of_all(rank));
        (1..3).for_each(|rank| job.start(rank));
        assert!(grows_whole(&mut job));
        job.run_for(MOMENT);
        (1..3).for_each(|rank| job.power_off(rank));
        let forgotten = job.wipe_store();
        (1..3).for_each(|rank| job.start_with_the_last_incarnation(rank));
        job.run_for(MOMENT);
        job.write(forgotten);
        // Otherwise their successors see for themselves that they have ended.
        for rank in 1..3 {
            if is_exit_seen { job.kill_in_sight_of_all(rank) } else { job.power_off(rank) }
        }
        (job.replaces_blindly, job.config.predecessors_stopped) = (is_exit_seen, has_word);
        (1..3).for_each(|rank| job.start(rank));
        job.run_for(MOMENT);
        assert_eq!(grows_whole(&mut job), has_word, "both go on, or neither");
    }
}

/// Those two are refused before they announce themselves, and their successors find their claims.
#[test]
fn nor_is_the_end_of_one_that_had_only_claimed_it() {
    for is_announced in [true, false] {
        let mut job = Job::new(3, 1);
        (1..3).for_each(|rank| job.kill_in_sight_of_all(rank));
        (1..3).for_each(|rank| job.start(rank));
        if is_announced {
            assert!(grows_whole(&mut job));
        }
        (1..3).for_each(|rank| job.power_off(rank));
        job.config.unannounced = vec![1];
        (1..3).for_each(|rank| job.start(rank));
        job.run_for(MOMENT);
        assert_eq!(grows_whole(&mut job), !is_announced, "both go on, or neither");
    }
}

#[test]
fn a_process_that_reads_of_its_successor_says_that_it_has_ended() {
    let mut other = Job::new(2, 1);
    replace_unseen(&mut other, &[1]);
    let mut job = Job::new(2, 1);
    job.write(other.wipe_store().into_iter().filter(|it| it.key.starts_with("replaced")));
    job.run_for(MOMENT);
    assert!(job.has_logged("exited/1/0"));
}

#[test]
fn any_minority_can_be_replaced_unseen_again_and_again() {
    let cases: [(u32, u32, &[&[Rank]]); 2] =
        [(2, 2, &[&[2, 3]]), (5, 1, &[&[0, 1], &[2, 3], &[0, 4]])];
    for (servers, nics, losses) in cases {
        let mut job = Job::new(servers, nics);
        for ranks in losses.repeat(2) {
            replace_unseen(&mut job, ranks);
            let all = job.ranks();
            assert!(resyncs(&mut job, WORLD, &all), "{ranks:?}");
            assert_sums(&mut job, WORLD, &all);
        }
    }
}

/// It may have seen their exits, and gone on alone.
#[test]
fn one_server_whose_loss_has_ended_the_rest_is_replaced_only_once_it_is_known_to_have_ended() {
    for has_shrunk in [false, true] {
        let mut job = Job::new(3, 1);
        job.store_is_down = true;
        if has_shrunk {
            shrink(&mut job, WORLD, &[2]).unwrap();
        }
        job.store_is_down = false;
        job.power_off(2);
        job.kill_in_sight_of_all(1);
        job.run_for(MOMENT);
        job.power_off(0);
        (0..2).for_each(|rank| job.start(rank));
        replace_unseen(&mut job, &[2]);
        assert!(!grows_whole(&mut job), "both go on");
        job.config.predecessors_stopped = true;
        job.start(2);
        assert!(grows_whole(&mut job));
    }
}

#[test]
fn the_ranks_that_a_shrink_has_left_out_can_be_replaced_unseen() {
    let mut job = Job::new(5, 1);
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    replace_unseen(&mut job, &[2, 3, 4]);
    assert!(grows_whole(&mut job));
}

/// The first server is the whole job, or can shrink to itself. It is cut off, and another takes its place.
#[test]
fn one_server_does_not_go_on_beside_its_replacements() {
    let mut cut_off = Job::new(2, 2);
    (2..4).for_each(|rank| cut_off.set_paused(rank, true));
    shrink(&mut cut_off, WORLD, &[0, 1]).unwrap();

    for servers in [1, 2] {
        let mut job = Job::new(servers, 2);
        for _ in 0..2 {
            job.config.predecessors_stopped = false;
            replace_unseen(&mut job, &[0, 1]);
            assert!(!grows_whole(&mut job), "both go on");
            assert!(job.engine(0).barred().iter().eq(&[0, 1]));
            job.config.predecessors_stopped = true;
            replace_unseen(&mut job, &[0, 1]);
            assert!(grows_whole(&mut job));
            let all = job.ranks();
            assert_sums(&mut job, WORLD, &all);
        }
    }
}

/// It cannot end the epoch that it leaves, which takes the store or a second server.
#[test]
fn most_of_a_job_shrinks_without_the_store_though_it_is_one_server() {
    let mut job = Job::adjusted(1, 3, |job| {
        let layout = Layout::with_unknown_leaves([0, 1, 1].into_iter());
        job.config.map = NicMap::one_each(layout.into()).into();
    });
    job.set_paused(0, true);
    job.store_is_down = true;
    shrink(&mut job, WORLD, &[1, 2]).unwrap();
}
