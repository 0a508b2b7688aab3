//! What the judge says of whole simulated runs that it once flattered.

use std::path::Path;

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};

fn load(name: &str, set: &[&str]) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"));
    let set = set.iter().map(|&it| it.to_owned()).collect();
    Scenario::load(&path, &Options { set, ..Options::default() }).unwrap()
}

fn demo(set: &[&str]) -> Report {
    let short = ["job.steps=6", "event.0.at=step 2 + 20ms"];
    graywire_sim::report(&load("demo", &[&short, set].concat())).unwrap()
}

/// The words of the printed line that begins with `start`.
fn line(report: &Report, start: &str) -> String {
    let text = report.to_string();
    let line = text.lines().find(|line| line.starts_with(start)).unwrap_or_default();
    Vec::from_iter(line.split_whitespace()).join(" ")
}

#[test]
fn a_faint_loss_elsewhere_does_not_excuse_one_backup_nic() {
    let faint = ["event.1.target=s0.n0", "event.1.kind=loss", "event.1.rate=0.00002"];
    let report = demo(&[&faint[..], &["event.1.at=step 1", "job.detour=backup"]].concat());
    assert!(!report.held() && line(&report, "P3").contains("beside another fault"), "{report}");
}

#[test]
fn a_job_that_lost_a_servers_only_link_is_beyond_the_promise() {
    let report = demo(&["fabric.nics=1", "event.0.target=s2.n0", "event.0.rate=1.0"]);
    assert!(!report.finished && report.held(), "{report}");
    assert!(line(&report, "P3").starts_with("P3 rerouted beyond the promise"), "{report}");
}

#[test]
fn a_faults_first_loss_is_its_own_and_precedes_its_verdict() {
    let earlier = ["event.1.target=s2.n1", "event.1.kind=loss", "event.1.at=step 0"];
    let report = demo(&[&earlier[..], &["event.1.rate=1.0", "event.1.for=1ms"]].concat());
    assert!(line(&report, "fault").contains("first loss"), "{report}");
    for fault in &report.faults {
        let first_ms = fault.first_loss_ms.expect("a frame was lost");
        assert!(first_ms < fault.detected_ms.unwrap_or(1.0), "{report}");
    }
}

#[test]
fn a_twin_that_waits_for_processors_is_no_evidence_for_a_ratio() {
    let third = |name| {
        let scenario = load(name, &["job.steps=5", "event.0.at=step 2 + 20ms"]);
        let report = graywire_sim::report(&graywire_sim::timed_model(&scenario)).unwrap();
        (line(&report, "P3"), line(&report, "The twin was bound by processors"))
    };
    let (ruling, warning) = third("gray-link");
    assert!(ruling.starts_with("P3 rerouted UNSURE") && !warning.is_empty(), "{ruling}");
    let (ruling, warning) = third("link-bound");
    assert!(ruling.starts_with("P3 rerouted held") && warning.is_empty(), "{ruling}");
}

fn report(text: &str) -> Report {
    graywire_sim::report(&Scenario::parse(text, &Options::default()).unwrap()).unwrap()
}

#[test]
fn a_link_that_loses_under_load_is_gray_once_it_is_loaded() {
    let fault = r#"event=[{at="step 1",target="s1.n1",kind="loss-under-load",rate=0.05}]"#;
    let report = graywire_sim::report(&load("demo", &["job.steps=4", "job.detection=off", fault]));
    assert!(line(&report.unwrap(), "P3").contains("BROKEN s1.n1 was never routed around"));
}

#[test]
fn a_leaf_with_no_clean_uplink_must_be_left_for_the_other_rails() {
    let report = report(
        r#"fabric = { servers = 4, nics = 2, servers_per_leaf = 2, spines = 1 }
        job = { steps = 3, buckets = ["f32[65536]"], detection = "off" }
        event = [{ target = "leaf1-spine0", kind = "loss", rate = 0.01 }]"#,
    );
    assert!(line(&report, "P3").contains("BROKEN leaf1-spine0 was never"), "{report}");
}

#[test]
fn a_step_too_small_for_every_rail_is_no_reroute() {
    let report = report(
        r#"fabric = { servers = 48, nics = 2, servers_per_leaf = 48, spines = 1, link_delay = "10us" }
        job = { steps = 2, compute = "10ms", buckets = ["i32[32768]"] }"#,
    );
    assert_eq!(report.false_reroutes, 0, "{report}");
}

/// With detection off, so that no link is ever left.
fn third_ruling(events: &[&str]) -> String {
    let events = events.iter().map(|it| format!(r#"{{ target = "s1.n1", kind = "loss", {it} }}"#));
    let report = report(&format!(
        r#"fabric = {{ servers = 2, nics = 2, servers_per_leaf = 2, spines = 1 }}
        job = {{ steps = 3, buckets = ["f32[1024]"], detection = "off" }}
        event = [{}]"#,
        Vec::from_iter(events).join(", ")
    ));
    line(&report, "P3")
}

#[test]
fn short_faults_that_follow_each_other_are_one_long_one() {
    let first = r#"at = "10ms", for = "150ms", rate = 0.01"#;
    for (at, is_broken) in [("100ms", true), ("161ms", true), ("200ms", false)] {
        let ruling = third_ruling(&[first, &format!(r#"at = "{at}", for = "150ms", rate = 0.02"#)]);
        assert_eq!(ruling.contains("never routed around"), is_broken, "{ruling}");
    }
}

#[test]
fn a_mild_loss_that_ends_does_not_end_the_sum_of_two_others() {
    let ruling = third_ruling(&[
        r#"at = "10ms", for = "50ms", rate = 0.001"#,
        r#"at = "20ms", rate = 0.003"#,
        r#"at = "30ms", rate = 0.003"#,
    ]);
    assert!(ruling.contains("never routed around"), "{ruling}");
}

#[test]
fn a_slow_link_that_the_job_left_is_still_a_path_to_move_to() {
    let report = report(
        r#"fabric = { servers = 3, nics = 2, servers_per_leaf = 3, spines = 1, link_delay = "100us" }
        job = { steps = 6, buckets = ["f32[262144]"] }
        event = [{ target = "s1.n0", kind = "slow", fraction = 0.1 }, { at = "500ms", target = "s1.n1", kind = "loss", rate = 0.05 }]"#,
    );
    assert!(line(&report, "P3").contains("s1.n1 left in"), "{report}");
}

#[test]
fn a_link_that_returns_between_two_flaps_is_timed_from_the_second() {
    let report = report(
        r#"fabric = { servers = 2, nics = 2, servers_per_leaf = 2, spines = 1, nic_rate = "50Mbit" }
        job = { steps = 20, buckets = ["f32[4096]"] }
        event = [{ at = "1s", for = "2600ms", target = "s1.n1", kind = "down", pattern = ["300ms", "2s"] }]"#,
    );
    assert_eq!(report.reroutes.len(), 2, "{report}");
    assert!(line(&report, "P3").contains("left in"), "{report}");
}
