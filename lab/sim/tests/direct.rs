//! Direct mode, on plain switches.

use std::path::Path;

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};
use graywire_sim::campaign::{self, Family};

fn report(name: &str, set: &[&str]) -> Report {
    let file = format!("../../scenarios/direct/{name}.toml");
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(file);
    let options = Options { set: set.iter().map(|&it| it.into()).collect(), ..Options::default() };
    graywire_sim::report(&Scenario::load(&path, &options).unwrap()).unwrap()
}

fn no_step_failed(report: &Report) -> bool {
    assert!(report.promises.exact && report.promises.agreed, "{report}");
    report.finished && report.steps.iter().all(|step| step.attempt == 0)
}

#[test]
fn random_faults_break_no_sum_and_no_outcome() {
    let tally = campaign::run(Family::Direct, 0..400, &|_| {});
    assert!(tally.violations.is_empty(), "{tally}");
    assert!(tally.failed > tally.seeds && tally.returns > tally.seeds, "{tally}");
}

#[test]
fn hosts_alone_leave_a_gray_link_in_time() {
    let report = report("gray-link", &["job.steps=40"]);
    assert!(no_step_failed(&report), "{report}");
    assert!(report.faults[0].rerouted_ms.is_some_and(|ms| ms < 200.0), "{report}");
    assert_eq!(report.reroutes.len(), 1, "{report}");
}

/// A detector that stopped its host's traffic to confirm a brief loss once made these miss their deadline.
#[test]
fn the_detector_fails_no_step() {
    for seed in [1492, 3803, 4159, 5478, 7636] {
        assert_eq!(campaign::run_seed(Family::Direct, seed).violations, []);
    }
}

/// The first scenario's machines have one NIC each. In the second every path loses 0.1%, and then 0.2%.
#[test]
fn light_loss_everywhere_takes_no_link_out_and_costs_little() {
    let everywhere = ["event.0.target=access", "event.0.rate=0.001", "job.steps=60"];
    let both_ways = [&everywhere[..], &["event.0.direction=both"]].concat();
    for (name, set) in [
        ("loss-everywhere", &["job.steps=30"][..]),
        ("gray-link", &everywhere),
        ("gray-link", &both_ways),
    ] {
        let [on, off] = ["job.detection=host", "job.detection=off"]
            .map(|it| report(name, &[set, &[it]].concat()));
        assert!(no_step_failed(&on) && on.reroutes.is_empty(), "{on}");
        let comm_ms = |report: &Report| report.steps.iter().map(|step| step.comm_ms).sum::<f64>();
        assert!(
            comm_ms(&on) <= 1.10 * comm_ms(&off),
            "{name}: {} against {}",
            comm_ms(&on),
            comm_ms(&off)
        );
    }
}

/// The tenant's queues let nothing else in for tens of milliseconds at a time.
#[test]
fn a_tenant_that_fills_short_queues_takes_no_link_out() {
    let text = r#"
        fabric = { switches = "plain", servers = 2, nics = 4, servers_per_leaf = 1, nic_rate = "400Mbit", queue_frames = 32 }
        job = { steps = 12, compute = "100ms", buckets = ["f32[65536]"] }
        event = [{ target = ["s0.n0", "s0.n1", "s0.n2", "s0.n3"], kind = "cross", load = 0.9, burst_time = "8ms" }]"#;
    // In each of these, a queue that was shorter than the allowance for jitter once passed for empty.
    for seed in [1, 2, 10, 18, 30] {
        let options = Options { seed: Some(seed), ..Options::default() };
        let report = graywire_sim::report(&Scenario::parse(text, &options).unwrap()).unwrap();
        assert!(report.congestion_drops > 1000 && report.reroutes.is_empty(), "{seed}: {report}");
    }
}

#[test]
fn a_link_that_is_serving_its_hold_carries_the_step_if_no_other_can() {
    let report = report("hold-then-death", &[]);
    assert!(no_step_failed(&report), "{report}");
}

/// With both links dead for good, two servers meet only by a frame that changes rails, or through a third server.
#[test]
fn only_routed_rails_reach_each_other() {
    for (subnets, is_joined) in [("one", true), ("routed", true), ("rail", false)] {
        let subnets = format!("fabric.subnets={subnets}");
        let set = [&subnets, "event.0.for=3s", "job.steps=30"];
        let among_eight = report("hold-then-death", &set);
        assert!(no_step_failed(&among_eight), "{subnets}: {among_eight}");
        let pair = ["fabric.servers=2", "event.1.target=s0.n1"];
        let alone = report("hold-then-death", &[&set[..], &pair].concat());
        assert_eq!(no_step_failed(&alone), is_joined, "{subnets}: {alone}");
    }
}

/// A rank is paused for nearly as long as the call can wait. The only NIC that it talks to once took that for an outage
/// of its own, and held its payload back until the call had failed.
#[test]
fn a_pause_on_the_only_other_server_is_no_outage() {
    assert_eq!(campaign::run_seed(Family::Direct, 2420).violations, []);
}

/// All three reflectors of the NIC's own rail are behind that uplink.
#[test]
fn a_long_rail_asks_another_before_it_takes_a_dead_uplink_for_its_own_link() {
    assert_eq!(campaign::run_seed(Family::Direct, 996).misjudged, []);
}
