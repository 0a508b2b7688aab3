//! Whole jobs under faults that need more than a link's dice: load, stalls and splits.

use graywire_judge::{Report, Ruling};
use graywire_scenario::{Options, Scenario};

const SWITCH: &str = "job.detection=switch";

fn report(event: &str, setting: &str) -> Report {
    let text = format!(
        "event = [{{ at = \"step 2\", {event} }}]\n\
         [fabric]\nservers = 4\nnics = 2\nservers_per_leaf = 2\nlink_delay = \"200us\"\n\
         [job]\nsteps = 8\ncompute = \"50ms\"\ndeadline = \"500ms\"\nbuckets = [\"i32[131072]\"]"
    );
    let options = Options { set: vec![setting.into()], ..Options::default() };
    let report = graywire_sim::report(&Scenario::parse(&text, &options).unwrap());
    let report = report.unwrap();
    assert!(report.finished && report.promises.exact && report.promises.agreed, "{report}");
    report
}

#[test]
fn loss_under_load_injects_payload_and_may_be_blamed_on_its_link() {
    let report = report(r#"target = "s1.n0", kind = "loss-under-load", rate = 0.05"#, SWITCH);
    assert!(report.faults[0].frames_dropped > 0 && report.false_reroutes == 0, "{report}");
}

#[test]
fn a_stall_costs_time_and_loses_nothing() {
    let report = report(r#"target = "s1", kind = "stall", by = "30ms""#, SWITCH);
    assert!(report.steps[2].comm_ms > 30.0 && report.steps[7].comm_ms < 30.0, "{report}");
    assert_eq!((report.faults[0].frames_dropped, report.false_reroutes), (0, 0));
}

#[test]
fn a_split_fails_its_step_on_both_sides_and_the_job_then_goes_on() {
    for setting in [SWITCH, "job.detection=host", "fabric.switches=plain"] {
        let report = report(r#"target = ["s0", "s1"], kind = "split", for = "1s""#, setting);
        assert_eq!((report.steps[2].ok, report.rulings.agreed), (0, Ruling::Held), "{report}");
    }
}

/// From host to host, the 32 verdicts took 193 ms to reach everyone.
#[test]
fn a_dead_leaf_is_left_in_time_by_many_servers_on_slow_links() {
    let text = r#"
        event = [{ at = "step 0 + 50ms", target = "leaf2", kind = "kill" }]
        fabric = { servers = 96, nics = 3, servers_per_leaf = 32, nic_rate = "4Mbit", frame_bytes = 512, queue_frames = 64 }
        job = { steps = 1, compute = "50ms", buckets = ["f32[50000]"] }"#;
    let report = graywire_sim::report(&Scenario::parse(text, &Options::default()).unwrap());
    let report = report.unwrap();
    assert!(report.finished && report.held(), "{report}");
    assert!(report.faults[0].rerouted_ms.is_some_and(|ms| ms <= 200.0), "{report}");
}

/// Round trips here take over 50 ms, which once passed for silence: checks of every path then overflowed the uplinks.
#[test]
fn a_healthy_job_on_slow_links_searches_for_no_paths() {
    let text = r#"
        fabric = { servers = 32, nics = 4, servers_per_leaf = 32, spines = 1, nic_rate = "12Mbit", uplink_rate = "24Mbit", frame_bytes = 512 }
        job = { steps = 1, compute = "50ms", buckets = ["f32[200000]"] }"#;
    let report = graywire_sim::report(&Scenario::parse(text, &Options::default()).unwrap());
    assert_eq!(report.unwrap().congestion_drops, 0);
}
