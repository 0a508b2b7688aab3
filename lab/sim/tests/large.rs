//! The campaign's family of large calls, which runs workers and trains as the library does.

use graywire_sim::Bulk;
use graywire_sim::campaign::{self, Family};

#[test]
fn workers_and_trains_break_no_promise() {
    let tally = campaign::run(Family::Large, 0..200, &|_| {});
    assert!(tally.violations.is_empty() && tally.failed > tally.seeds, "{tally}");
    // Calls that stayed with the engine, or went frame by frame, would show nothing new.
    let Bulk { worker_reports, worker_trains, engine_trains } = tally.bulk;
    assert!(worker_reports.min(worker_trains).min(engine_trains) > 30 * tally.seeds, "{tally}");
}

#[test]
fn servers_of_eight_deal_their_calls_and_tell_the_same_story_every_time() {
    let has_shape = |&seed: &u64| {
        let file = campaign::scenario(Family::Large, seed);
        // A stock kernel's sockets keep windows too small for most trains.
        file.contains("servers = 2\nnics = 8\n")
            && file.contains("socket_bytes = 8388608")
            && !file.contains("workers: 0")
    };
    let seed = (0..).find(has_shape).unwrap();
    let [first, second] = [seed; 2].map(|it| campaign::run_seed(Family::Large, it));
    assert!(first.bulk.worker_reports >= 16 && first.bulk.worker_trains > 0, "{first}");
    assert_eq!(first, second);
}

/// SM1. One of rank 0's workers is paused for longer than the deadline.
#[test]
fn a_stuck_worker_is_not_put_down_to_the_network() {
    assert_eq!(campaign::run_seed(Family::Large, 798).misjudged, []);
}
