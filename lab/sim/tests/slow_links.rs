//! Direct mode where the links are the limit: how much of their rate a step gets.

use graywire_engine::Event;
use graywire_scenario::{Options, Scenario};

/// The last step's milliseconds, and the servers that any plan spared. Eight servers sum 12 MB a step.
fn run() -> (f64, Vec<u32>) {
    let file = "[fabric]\nswitches = \"plain\"\nsubnets = \"rail\"\nshared_nics = true\nservers = 8\n\
         nics = 2\nservers_per_leaf = 8\nspines = 1\nnic_rate = \"120Mbit\"\nframe_bytes = 8900\n\
         link_delay = \"750us\"\nqueue_frames = 500\n\
         [job]\nsteps = 6\ncompute = \"1ms\"\ndeadline = \"60s\"\ndetection = \"off\"\n\
         buckets = [\"2 x bf16[3000000]\"]\n";
    let scenario = Scenario::parse(file, &Options::default()).unwrap();
    let run = graywire_sim::run(&scenario).unwrap();
    let report = graywire_judge::Report::new(&scenario, &run, &run);
    assert!(report.finished && report.promises.exact && report.promises.agreed, "{report}");
    let plans = run.observations.iter().filter_map(|it| match &it.event {
        Event::Replanned { degraded, .. } => Some(degraded.iter().map(|it| it.server)),
        _ => None,
    });
    let mut spared = Vec::from_iter(plans.flatten());
    spared.sort_unstable();
    spared.dedup();
    (report.steps[5].comm_ms, spared)
}

/// Its bytes take 820 ms, and steps take from 870 to 1,010.
#[test]
fn like_servers_keep_their_links_busy_and_none_is_spared() {
    let (ms, spared) = run();
    assert!(ms < 820.0 / 0.75 && spared.is_empty(), "{ms} ms, {spared:?}");
}
