//! No one link sets the job's pace, and the scheduler costs nothing while all is well.

use std::path::Path;

use graywire_judge::Report;
use graywire_scenario::{Options, Scenario};

fn run(set: &[&str]) -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/short-step.toml");
    let quick = ["job.steps=24", "job.compute=40ms"];
    let set = quick.iter().chain(set).map(|&it| it.to_owned()).collect();
    let scenario = Scenario::load(&path, &Options { set, ..Options::default() }).unwrap();
    let report = graywire_sim::report(&scenario).unwrap();
    assert!(report.promises.exact && report.promises.agreed && report.finished, "{report}");
    assert_eq!(report.false_reroutes, 0, "{report}");
    report
}

/// The mean communication time of the run's last third.
fn late_ms(report: &Report) -> f64 {
    let late = &report.steps[report.steps.len() * 2 / 3..];
    late.iter().map(|step| step.comm_ms).sum::<f64>() / late.len() as f64
}

#[test]
fn a_late_busy_or_dead_link_costs_about_its_own_bandwidth_with_no_verdict() {
    let healthy = late_ms(&run(&[]));
    for fault in [
        r#"at="gap 3",kind="delay",by="20ms""#,
        r#"at="gap 3",kind="delay",by="100ms""#,
        r#"kind="cross",load=0.9"#,
        r#"at="gap 3",kind="loss",rate=1.0"#,
    ] {
        let report = run(&["job.detection=off", &format!(r#"event=[{{target="s2.n1",{fault}}}]"#)]);
        let cost = late_ms(&report) / healthy;
        assert!(cost < 1.16, "{fault}: {cost}");
    }
}

#[test]
fn a_link_that_dies_in_mid_step_costs_that_step_a_few_round_trips() {
    let report = run(&[r#"event=[{at="step 6 + 3ms",target="s2.n1",kind="loss",rate=1.0}]"#]);
    let extra_ms = report.steps[6].comm_ms - report.twin.comm_ms_p50;
    assert!(extra_ms < 20.0, "{extra_ms}");
}

#[test]
fn a_link_that_mends_gets_its_share_back() {
    let fault = r#"event=[{at="gap 3",for="300ms",target="s2.n1",kind="delay",by="20ms"}]"#;
    let report = run(&["job.detection=off", "job.steps=45", fault]);
    assert!(late_ms(&report) < 1.02 * report.twin.comm_ms_p50, "{report}");
}

/// With one other rail for a standard, chance alone once moved load, and made a step 1.6 times as long.
#[test]
fn with_two_healthy_rails_nothing_moves() {
    let shape = ["fabric.nics=2", "job.steps=4", r#"job.buckets=["8 x f32[500000]"]"#];
    let [dynamic, fixed] = ["dynamic", "static"]
        .map(|it| late_ms(&run(&[&shape[..], &[&format!("job.striping={it}")]].concat())));
    assert!(dynamic < 1.01 * fixed, "{dynamic} against {fixed}");
}

#[test]
fn steps_are_as_quick_as_before_once_a_partition_has_healed() {
    let fault = r#"event=[{at="step 3 + 4ms",for="700ms",target="s2",kind="partition"}]"#;
    let report = run(&["job.detection=off", "job.steps=9", fault]);
    assert!(late_ms(&report) < 1.02 * report.twin.comm_ms_p50, "{report}");
}

/// The run's cost over that of the same with no detection, and how often a link was left.
fn against_no_detection(set: &[&str]) -> (f64, usize) {
    let (report, off) = (run(set), run(&[set, &["job.detection=off"]].concat()));
    (late_ms(&report) / late_ms(&off), report.reroutes.len())
}

#[test]
fn a_link_that_stalls_now_and_then_is_kept_if_it_is_one_of_two() {
    let fault = r#"event=[{target="s2.n1",kind="stall",by="20ms",every="190ms"}]"#;
    let (cost, removals) = against_no_detection(&["fabric.nics=2", "job.steps=36", fault]);
    assert!(cost < 1.1 && removals == 0, "{cost}, {removals}");
}

#[test]
fn detection_costs_little_when_all_links_are_slow() {
    let fault = r#"event=[{at="gap 2",target="access",kind="slow",fraction=0.2}]"#;
    let (cost, _) = against_no_detection(&["fabric.nics=4", "job.steps=12", fault]);
    assert!(cost < 1.1, "{cost}");
}

#[test]
fn a_late_link_that_the_scheduler_avoids_is_left_until_it_mends() {
    let fault = r#"event=[{at="gap 1",for="1200ms",target="s2.n1",kind="delay",by="20ms"}]"#;
    let report = run(&["fabric.nics=4", "job.steps=60", fault]);
    assert!(matches!(&report.reroutes[..], [it] if it.returned_at_ms.is_some()), "{report}");
    assert!(late_ms(&report) < 1.02 * report.twin.comm_ms_p50, "{report}");
}

/// Every rail once carried its own copy of each message that had waited, which took three steps' time.
#[test]
fn the_step_that_a_partition_holds_up_ends_soon_after_it() {
    let fault = r#"event=[{at="step 1 + 4ms",for="700ms",target="s2",kind="partition"}]"#;
    let report = run(&["job.detection=off", "job.steps=3", fault]);
    // A silent path is probed every 20 ms.
    assert!(report.steps[1].comm_ms < 700.0 + 20.0 + 2.0 * report.twin.comm_ms_p50, "{report}");
}

/// Its second step used to wait for twice the 200 ms that its first messages had taken.
#[test]
fn no_step_waits_for_a_link_that_is_100_ms_late() {
    let fault = r#"event=[{at="gap 3",target="s2.n1",kind="delay",by="100ms"}]"#;
    let report = run(&["job.detection=off", "job.compute=200ms", "job.steps=7", fault]);
    assert!(report.steps.iter().all(|step| step.comm_ms < 70.0), "{report}");
}

/// A small call uses one rail, so there was once nothing to compare that with, and it took 20 times as long.
#[test]
fn small_calls_and_their_votes_leave_a_late_link() {
    for (servers, target) in [(2, "s1.n0"), (8, "s0.n0"), (8, "s5.n0")] {
        let shape = format!("fabric.servers={servers}");
        let fault = format!(r#"event=[{{at="gap 3",target="{target}",kind="delay",by="20ms"}}]"#);
        let small = ["fabric.nics=2", "fabric.switches=plain", r#"job.buckets=["i32[1024]"]"#];
        let report = run(&[&small[..], &[&shape, &fault]].concat());
        assert!(late_ms(&report) < 1.5 * report.twin.comm_ms_p50, "{target}: {report}");
    }
}

/// Between their two servers each was the other's standard, and both kept their shares.
#[test]
fn two_late_links_on_different_rails_do_not_hide_each_other() {
    let cost = |fault: &str| {
        let event = format!(r#"event=[{{at="gap 3",target=["s1.n1","s5.n2"],{fault}}}]"#);
        let shape = ["fabric.servers=8", "fabric.servers_per_leaf=8", "fabric.nics=4"];
        let job = ["job.detection=off", r#"job.buckets=["i32[262144]"]"#, &event];
        late_ms(&run(&[&shape[..], &job].concat()))
    };
    let (late, dead) = (cost(r#"kind="delay",by="5ms""#), cost(r#"kind="loss",rate=1.0"#));
    assert!(late < 1.1 * dead, "{late} against {dead}");
}
