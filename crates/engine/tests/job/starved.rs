//! Large jobs on busy machines, whose ranks raise their alarms at different times.

use std::time::Duration;

use graywire_engine::{Cause, Detection, Error};
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job};
use crate::nics;

/// A job that has lost one of its servers of two ranks, and the ranks that are left.
fn lose(mut job: Job, server: u32) -> (Job, Vec<Rank>) {
    let (lost, survivors): (Vec<_>, _) = job.ranks().into_iter().partition(|it| it / 2 == server);
    lost.into_iter().for_each(|rank| job.power_off(rank));
    (job, survivors)
}

/// The one cause of the failure of all these calls.
#[track_caller]
fn cause_of(results: impl Iterator<Item = Error>) -> Cause {
    let mut results = Vec::from_iter(results);
    results.dedup();
    let [Error::Failed { cause, .. }] = &results[..] else { panic!("{results:?}") };
    cause.clone()
}

/// Rank 71 has no neighbour on the lost server, and nobody who has can hear of its round of reports.
#[test]
fn the_server_with_the_root_and_the_store_is_named_at_one_ranks_early_alarm() {
    let (mut job, survivors) = lose(Job::new(36, 2), 0);
    job.store_is_down = true;
    job.engine(71).handle_settling_delay(DEADLINE / 3);
    let tickets = Vec::from_iter(survivors.into_iter().map(|rank| job.all_reduce(rank, 1)));
    let cause = cause_of(tickets.into_iter().map(|it| job.wait(it).result.unwrap_err()));
    assert!(matches!(cause, Cause::Silent(who) if who.server == 0), "{cause}");
}

/// Loses server 7. Each rank runs for 2 ms at a time, and then waits for up to `most_ms`, or now and
/// then five times as long. Its log lags and its margin grows in proportion.
fn starve(seed: u64, most_ms: u64, store_is_down: bool) -> Cause {
    let (mut job, survivors) = lose(Job::new(36, 2), 7);
    let mut rng = fastrand::Rng::with_seed(seed);
    job.store_is_down = store_is_down;
    let tickets = Vec::from_iter(survivors.iter().map(|&rank| {
        let silent_since = store_is_down.then_some(job.now);
        job.engine(rank).handle_store_silence(silent_since);
        job.lagging.insert(rank, Duration::from_millis(rng.u64(0..=4 * most_ms)));
        let delay = Duration::from_millis(rng.u64(2 * most_ms..=20 * most_ms));
        job.engine(rank).handle_settling_delay(delay);
        job.all_reduce(rank, 1)
    }));
    let mut runs_at = vec![0; survivors.len()];
    for ms in (0..DEADLINE.as_millis() as u64).step_by(2) {
        for (&rank, at) in survivors.iter().zip(&mut runs_at) {
            job.set_paused(rank, *at > ms);
            if *at <= ms {
                *at = ms + rng.u64(0..=most_ms) * if rng.u8(..40) == 0 { 5 } else { 1 };
            }
        }
        job.run_for(Duration::from_millis(2));
    }
    survivors.iter().for_each(|&rank| job.set_paused(rank, false));
    cause_of(tickets.into_iter().map(|it| job.wait(it).result.unwrap_err()))
}

#[test]
fn starved_ranks_name_a_lost_server_with_the_store_or_without() {
    for (seed, store_is_down) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let cause = starve(seed, 40, store_is_down);
        assert!(matches!(cause, Cause::Silent(who) if who.server == 7), "seed {seed}: {cause}");
    }
}

/// Their own pauses are then as long as the lost server's silence has been.
#[test]
fn ranks_that_are_too_starved_for_that_still_give_one_cause() {
    (24..40).for_each(|seed| _ = starve(seed, 80, false));
}

#[test]
fn slow_answers_do_not_keep_a_waiting_rank_awake() {
    let (mut job, survivors) = lose(nics::job(36, 2, 2, Detection::Off), 7);
    job.reading_time.extend(survivors.iter().map(|&it| (it, Duration::from_millis(10))));
    survivors.iter().for_each(|&rank| _ = job.all_reduce(rank, 1));
    job.run_for(DEADLINE / 8);
    (job.turns, job.frames_to) = Default::default();
    job.run_for(DEADLINE / 4);
    let [turns, frames] = [job.turns, job.frames_to].map(|it| it.into_values().sum::<usize>());
    assert!(turns < 3 * frames, "{turns} turns for {frames} frames");
}

/// A rank that is waiting for its core at the alarm is as silent as the lost server.
#[test]
#[should_panic = "a healthy rank was named"]
fn known_issue_ranks_that_are_too_starved_may_name_a_healthy_one() {
    for (seed, store_is_down) in (80..400).flat_map(|seed| [(seed, false), (seed, true)]) {
        let named = starve(seed, 80, store_is_down).culprit();
        assert!(named.is_none_or(|it| it.server == 7), "a healthy rank was named");
    }
}
