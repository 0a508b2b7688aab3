//! P3 in direct mode with its defaults, and the cases in which it is known to break.

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};

const SMALL: &str = r#"servers = 4, nics = 3, nic_rate = "100Mbit", queue_frames = 280"#;
const GRAY: &str =
    r#"at = "1500ms", target = "s1.n1", kind = "loss", rate = 0.005, direction = "down""#;

fn report(seed: u64, fabric: &str, job: &str, events: &[&str]) -> Report {
    let events = Vec::from_iter(events.iter().map(|it| format!("{{ {it} }}"))).join(", ");
    let plain = r#"switches = "plain", subnets = "rail", link_delay = "50us", frame_bytes = 1400"#;
    let text = format!("fabric = {{ {plain}, {fabric} }}\njob = {{ {job} }}\nevent = [{events}]");
    let options = Options { seed: Some(seed), ..Options::default() };
    let report = graywire_sim::report(&Scenario::parse(&text, &options).unwrap()).unwrap();
    assert!(report.finished && report.promises.exact && report.promises.agreed, "{report}");
    report
}

/// Holds the last of `events` to the 200 ms, on several seeds.
fn assert_in_time(job: &str, events: &[&str]) {
    for seed in 1..=6 {
        let report = report(seed, SMALL, job, events);
        let took_ms = report.faults.last().unwrap().rerouted_ms;
        assert!(took_ms.is_some_and(|ms| ms <= 200.0), "late on seed {seed}: {report}");
    }
}

#[test]
fn an_idle_link_is_left_in_time() {
    assert_in_time(r#"steps = 2, compute = "1s", buckets = ["f32[1024]"]"#, &[GRAY]);
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_job_that_never_pauses_is_late() {
    assert_in_time(r#"steps = 16, compute = "0ms", buckets = ["2 x f32[262144]"]"#, &[GRAY]);
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_link_that_another_tenant_fills_is_late() {
    let tenant = r#"target = "s1.n1", kind = "cross", load = 1.2, direction = "down""#;
    assert_in_time(r#"steps = 25, compute = "60ms", buckets = ["f32[32768]"]"#, &[tenant, GRAY]);
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_gray_link_among_links_that_all_lose_a_little_is_late() {
    let noise = r#"target = "access", kind = "loss", rate = 0.001"#;
    assert_in_time(r#"steps = 25, compute = "60ms", buckets = ["f32[32768]"]"#, &[noise, GRAY]);
}

#[test]
#[should_panic(expected = "never left")]
fn known_issue_a_gray_spine_is_never_left() {
    let fabric = r#"servers = 8, nics = 2, servers_per_leaf = 4, spines = 2, nic_rate = "10Gbit""#;
    let spine = r#"at = "100ms", target = "spine0", kind = "loss", rate = 0.01"#;
    let job = r#"steps = 10, compute = "50ms", buckets = ["f32[262144]"]"#;
    let report = report(1, fabric, job, &[spine]);
    assert!(report.faults[0].rerouted_ms.is_some(), "never left: {report}");
}
