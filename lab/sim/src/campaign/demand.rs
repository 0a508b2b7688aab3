//! Checks when a new job comes to use its workers.

use super::{Family, SeedRun, large};
use crate::threading::{Start, Threading};

#[test]
fn a_new_job_of_shared_servers_gets_its_workers_unless_its_links_are_slow() {
    let is_new = |it: Threading| it.start == Start::Measured && it.workers > 0;
    let seed = (0..).find(|&it| is_new(large::threading(it))).unwrap();
    let uses_workers = |rate: &str| {
        let file = format!(
            "seed = {seed}\n[fabric]\nswitches = \"plain\"\nshared_nics = true\nservers = 2\n\
             nics = 4\nnic_rate = \"{rate}\"\nlink_delay = \"25us\"\nframe_bytes = 8900\n\
             socket_bytes = 8388608\n[job]\nsteps = 8\ncompute = \"1ms\"\nbuckets = [\"bf16[5000000]\"]\n"
        );
        SeedRun::run_file(Family::Large, seed, &file).unwrap().bulk.worker_reports > 0
    };
    assert_eq!(["200Mbit", "1Gbit", "100Gbit"].map(uses_workers), [false, false, true]);
}
