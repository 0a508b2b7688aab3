//! Results cross slow links compressed, and fast ones as they are.

use graywire_scenario::{Options, Scenario};

/// How long the last step takes, over the time that its bytes would need uncompressed. Each server has
/// one rank, so that no piece is a partial sum.
fn over_plain_bytes(mbits: u32, dtype: &str, element_bytes: u32) -> f64 {
    let elements = 8_000_000 / element_bytes;
    let file = format!(
        "[fabric]\nswitches = \"plain\"\nservers = 4\nnics = 1\nservers_per_leaf = 4\nspines = 1\n\
         nic_rate = \"{mbits}Mbit\"\nframe_bytes = 8900\nlink_delay = \"20us\"\nqueue_frames = 500\n\
         [job]\nsteps = 4\ncompute = \"1ms\"\ndeadline = \"60s\"\ndetection = \"off\"\n\
         buckets = [\"2 x {dtype}[{elements}]\"]\n"
    );
    let scenario = Scenario::parse(&file, &Options::default()).unwrap();
    let run = graywire_sim::run(&scenario).unwrap();
    let report = graywire_judge::Report::new(&scenario, &run, &run);
    assert!(report.finished && report.promises.exact && report.promises.agreed, "{report}");
    report.steps[3].comm_ms / (1.5 * 16.0 * 8000.0 / f64::from(mbits))
}

#[test]
fn floats_cross_a_slow_link_sooner_than_their_bytes_could() {
    let ratio = over_plain_bytes(500, "bf16", 2);
    assert!(ratio < 0.85, "{ratio}");
}

#[test]
fn a_fast_link_and_integers_are_spared_the_work() {
    let ratios = [over_plain_bytes(10_000, "bf16", 2), over_plain_bytes(500, "i32", 4)];
    assert!(ratios.iter().all(|&it| it >= 1.0), "{ratios:?}");
}
