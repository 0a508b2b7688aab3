//! How near to the floor a step comes, on the fabrics and faults that once kept it far from there.

use std::path::Path;

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};

fn run(set: &str) -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/short-step.toml");
    let set = "job.steps=5 job.compute=60ms".split(' ').chain(set.split("; "));
    let options = Options { set: set.map(str::to_owned).collect(), ..Options::default() };
    let report = graywire_sim::report(&Scenario::load(&path, &options).unwrap()).unwrap();
    assert!(report.promises.exact && report.promises.agreed && report.finished, "{report}");
    assert_eq!(report.false_reroutes, 0, "{report}");
    report
}

/// The mean communication time of the last two steps, in floors.
fn floors(set: &str) -> f64 {
    let report = run(set);
    report.steps[3..].iter().map(|step| step.comm_ms).sum::<f64>() / 2.0 / report.floor_ms
}

#[test]
fn a_job_does_not_overflow_oversubscribed_uplinks() {
    let floors = floors(
        "fabric.servers=16; fabric.nics=4; fabric.wiring=packed; fabric.uplink_rate=800Mbit; \
         job.buckets=[\"4 x f32[400000]\"]",
    );
    assert!(floors < 1.5, "{floors}");
}

#[test]
fn a_healthy_job_takes_one_level_only_if_it_can_then_spare_a_spine() {
    let shape = "fabric.servers=8; fabric.nics=2; job.buckets=[\"f32[262144]\"]";
    for spines in [2, 4] {
        let with = |more: &str| floors(&format!("{shape}; fabric.spines={spines}; {more}"));
        let (auto, tree) = (with("job.schedule=auto"), with("job.schedule=tree"));
        // That is 0.95 of what two levels took with three deciders. With seven they take less, and so does one level.
        assert_eq!(auto < tree.min(1.26), spines == 4, "{auto} against {tree}");
        assert!(spines == 4 || auto >= 0.95 * tree, "{auto} against {tree}");
        let after = with("event=[{target=\"spine0\",kind=\"down\"}]");
        assert!(after < 1.1 * auto, "{after} against {auto}");
    }
}

#[test]
fn a_server_that_has_lost_a_quarter_is_not_kept_waiting() {
    let shape = "fabric.nics=4; fabric.nic_rate=100Mbit; fabric.link_delay=1ms; job.sum=ordered; \
                 job.buckets=[\"6 x f32[83333]\"]";
    let fault = "event=[{at=\"gap 0\",target=\"s1.n1\",kind=\"down\"}]";
    let cost = floors(&format!("{shape}; {fault}")) / floors(shape);
    assert!(cost < 1.14, "{cost}");
}

#[test]
fn a_short_call_on_many_groups_does_not_burden_a_few_roots() {
    let floors = floors(
        "fabric.servers=128; fabric.nics=1; fabric.servers_per_leaf=16; fabric.spines=4; \
         fabric.nic_rate=10Mbit; fabric.link_delay=1ms; job.buckets=[\"f32[32768]\"]",
    );
    assert!(floors < 1.6, "{floors}");
}
