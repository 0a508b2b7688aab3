//! Replacements that have never read of the job's earlier shrinks win one of their own, and keep the job.

use graywire_engine::GroupId;

use crate::counting::{MOMENT, WORLD};
use crate::harness::Job;
use crate::shrinks::{assert_sums, cut_apart, resync, shrink};

/// Ranks 0 to 2 are new, and the store has lost so many shrinks. Ranks 0 and 1 have won one that 3 and 4 know nothing of.
fn job_with_a_late_winner(lost_shrinks: u32) -> (Job, GroupId) {
    let (mut job, all) = (Job::new(5, 1), [0, 1, 2, 3, 4]);
    for _ in 0..lost_shrinks {
        shrink(&mut job, WORLD, &[2, 3, 4]).unwrap();
        resync(&mut job, WORLD, &all);
        assert_sums(&mut job, WORLD, &all);
    }
    (0..3).for_each(|rank| job.kill_in_sight_of_all(rank));
    job.run_for(MOMENT);
    let kept = job.wipe_store().into_iter().filter(|it| !it.key.contains("view"));
    job.write(kept);
    (0..3).for_each(|rank| job.start(rank));
    resync(&mut job, WORLD, &all);
    assert_sums(&mut job, WORLD, &all);
    cut_apart(&mut job, &[0, 1], &[3, 4]);
    job.store_is_down = true;
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    assert_sums(&mut job, group, &[0, 1]);
    (job, group)
}

#[test]
fn their_voter_makes_no_second_winner_however_many_shrinks_were_lost() {
    for lost_shrinks in 1..=3 {
        let (mut job, _) = job_with_a_late_winner(lost_shrinks);
        job.set_paused(0, true);
        job.set_paused(1, true);
        assert!(shrink(&mut job, WORLD, &[3, 4]).is_err(), "both won, after {lost_shrinks}");
    }
}

#[test]
fn nor_do_they_give_way_to_ranks_that_have_an_older_state() {
    for lost_shrinks in 1..=3 {
        let (mut job, group) = job_with_a_late_winner(lost_shrinks);
        job.cut.clear();
        job.store_is_down = false;
        assert!(shrink(&mut job, WORLD, &[3, 4]).is_err(), "old state, after {lost_shrinks}");
        assert_sums(&mut job, group, &[0, 1]);

        resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        assert_sums(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        let group = shrink(&mut job, WORLD, &[0, 3]).unwrap();
        assert_sums(&mut job, group, &[0, 3]);
    }
}
