//! Checks when a new job comes to use its workers, and when it re-plans for a lost link.

use graywire_engine::Event;

use super::{Family, SeedRun, large};
use crate::threading::{Start, Threading};

/// A new job of two servers of four ranks.
fn run(rate: &str, bucket_elements: usize, events: &str) -> SeedRun {
    let is_new = |it: Threading| it.start == Start::Measured && it.workers > 0;
    let seed = (0..).find(|&it| is_new(large::threading(it))).unwrap();
    let file = format!(
        "seed = {seed}\n[fabric]\nswitches = \"plain\"\nshared_nics = true\nservers = 2\n\
         nics = 4\nnic_rate = \"{rate}\"\nlink_delay = \"25us\"\nframe_bytes = 8900\n\
         socket_bytes = 8388608\n[job]\nsteps = {}\ncompute = \"1ms\"\n\
         buckets = [\"bf16[{bucket_elements}]\"]\n{events}",
        40_000_000 / bucket_elements
    );
    SeedRun::run_file(Family::Large, seed, &file).unwrap()
}

#[test]
fn a_new_job_of_shared_servers_gets_its_workers_unless_its_links_are_slow() {
    let uses_workers = |rate| run(rate, 5_000_000, "").bulk.worker_reports > 0;
    assert_eq!(["200Mbit", "1Gbit", "100Gbit"].map(uses_workers), [false, false, true]);
}

#[test]
fn calls_of_a_megabyte_show_that_as_well() {
    let uses_workers = |rate| run(rate, 500_000, "").bulk.worker_reports > 0;
    assert_eq!(["1Gbit", "100Gbit"].map(uses_workers), [false, true]);
}

#[test]
fn a_server_is_spared_for_a_lost_link_only_if_its_other_links_are_full() {
    let is_spared = |rate| {
        let events = "[[event]]\nat = \"step 3\"\ntarget = \"s1.n1\"\nkind = \"down\"\n";
        let run = run(rate, 5_000_000, events);
        let mut seen = run.recording.observations.iter().map(|it| &it.event);
        // The seed also drains a link of its own, before any has proved fast.
        let spares = |it: &Event| match it {
            Event::Replanned { degraded, .. } => {
                degraded.iter().any(|it| (it.server, it.rails_out) == (1, 0b10))
            }
            _ => false,
        };
        (run.bulk.worker_reports > 0, seen.any(spares))
    };
    assert_eq!(
        ["1Gbit", "5Gbit", "400Gbit"].map(is_spared),
        [(false, true), (true, true), (true, false)]
    );
}
