//! `graywire run`, from the file to the report.

mod common;

use common::{Bench, eventually};

#[test]
fn too_many_events_on_one_link_are_bad_input_to_both_drivers() {
    let bench = Bench::new(&[r#"target = "s0.n0", kind = "delay", background = true"#; 9]);
    for command in ["sim s.toml", "run s.toml"] {
        let output = bench.output(command);
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("at most 8 events"));
    }
}

#[test]
fn bad_input_is_named_and_starts_nothing() {
    let bench = Bench::new(&[r#"target = "s9.n0", kind = "down""#]);
    let cases = [
        ("run s.toml", "line 2: event.0.target"),
        ("sim s.toml", "line 2: event.0.target"),
        ("launch s.toml -- touch started", "line 2: event.0.target"),
        ("run s.toml --set fabric.nic_rate=0", "fabric.nic_rate"),
        ("run s.toml --set event=[] --report nowhere/r.json", "--report"),
        ("run s.toml --set event=[] --history s.toml", "--history"),
        ("run s.toml --set event=[] --store etcd://127.0.0.1:port", "--store"),
        ("run s.toml --set event.0.target=s0 --set event.0.pattern=['500us']", "at least 1ms"),
        ("sim s.toml --set event.0.target=s0 --set event.0.pattern=['1ns']", "at least 100"),
        ("perf -b 8 -e 8 --root 4", "root"),
        ("run absent.toml", "absent.toml"),
        ("fault s0 down --job none", "no such fabric"),
    ];
    for (words, expected) in cases {
        let output = bench.output(words);
        assert_eq!(output.status.code(), Some(2), "{words}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
    assert!(!bench.path("started").exists());
}

#[test]
fn a_dead_link_is_left_and_the_twin_and_history_serve_again() {
    let bench = Bench::new(&[r#"at = "step 2", target = "s1.n0", kind = "loss", rate = 1"#]);
    let report = bench.run("--history h");
    let fault = &report.faults[0];
    assert!(report.finished && report.steps.iter().all(|step| step.ok == 6), "{report}");
    assert!(fault.frames_dropped > 0 && fault.rerouted_ms.is_some(), "{report}");
    assert_eq!(report.switch_bytes_max, 32_768);
    assert!(bench.output("check h").status.success());

    std::fs::rename(bench.path("r.json"), bench.path("first.json")).unwrap();
    assert_eq!(bench.run("--seed 5 --twin first.json").twin, report.twin);
    let other = bench.output("run s.toml --set job.compute=21ms --twin first.json");
    assert_eq!(other.status.code(), Some(2));
}

#[test]
fn a_sweep_includes_both_ends_and_resumes_without_repeating_a_seed() {
    let bench = Bench::new(&[r#"at = "step 2", target = "s1.n0", kind = "down""#]);
    let sweep = |options: &str| {
        bench.output(&format!("sweep s.toml --sim --json s.json --resume {options}"));
        serde_json::from_str::<graywire_study::Sweep>(&bench.read("s.json")).unwrap().0
    };
    let first = sweep("--seeds 2..3");
    let all = sweep("--seeds 1..4 --jobs 2 --twin-steps 3 --set job.compute=50ms");
    assert_eq!(Vec::from_iter(all.iter().map(|trial| trial.seed)), [1, 2, 3, 4]);
    assert_eq!(all[1..3], first);
    let real = bench.output("sweep s.toml --json s.json --resume --seeds 1");
    assert_eq!(real.status.code(), Some(2), "virtual and real times were mixed");
}

#[test]
fn a_comparison_fails_on_a_wrong_answer_and_not_on_a_slow_one() {
    let bench = Bench::new(&[]);
    let compare =
        || bench.output("compare s.toml --sim --only storm --seeds 1 --resume --set job.steps=16");
    assert!(compare().status.success());
    let results = bench.read("comparison/results.json");
    assert!(results.contains("never routed around"), "{results}");
    let doctored = results.replacen(r#""is_wrong":false"#, r#""is_wrong":true"#, 1);
    std::fs::write(bench.path("comparison/results.json"), doctored).unwrap();
    assert_eq!(compare().status.code(), Some(1));
    assert!(bench.read("comparison/README.md").contains("WRONG"));
}

#[test]
fn ranks_log_only_when_asked() {
    let bench = Bench::new(&[r#"at = "step 2", target = "s1.n0", kind = "down""#]);
    let stderr = |style| {
        let output = bench.command("run s.toml").env("GRAYWIRE_LOG", style).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    let quiet = stderr("");
    assert!(quiet.contains("s1.n0 leaves service"), "{quiet}");
    assert!(!quiet.contains("event="), "{quiet}");
    assert!(stderr("text").contains("event=verdict"));
}

#[test]
fn the_job_outlives_every_kind_of_process_event() {
    let bench = Bench::new(&[
        r#"at = "return 1", for = "100ms", target = "rank0", kind = "kill""#,
        r#"at = "step 1", for = "300ms", target = ["store", "spine0"], kind = "kill""#,
        r#"at = "gap 3 + 1ms", for = "200ms", target = ["s1", "leaf0", "store"], kind = "pause""#,
        r#"at = "gap 4", for = "2500ms", target = "s2", kind = "partition""#,
    ]);
    let report = bench.run("");
    assert!(report.finished && report.faults.len() == 4, "{report}");
    let causes = Vec::from_iter(report.steps.iter().filter_map(|step| step.cause.as_deref()));
    assert!(causes[0].contains("rank 0"), "{report}");
    assert!(
        report.steps.iter().any(|step| (step.step, step.failed, step.fenced) == (4, 4, 2)),
        "{report}"
    );
}

#[test]
fn a_job_that_cannot_go_on_ends_and_pays_for_a_reload() {
    let report = Bench::new(&[r#"at = "gap 3", target = "rank4", kind = "kill""#]).run("");
    assert!(!report.finished && report.faults[0].seconds_lost >= 2400.0, "{report}");
}

#[test]
fn a_job_that_stands_still_with_no_event_fails() {
    let output = Bench::new(&[]).output("sim s.toml --set fabric.link_delay=2s");
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("stood still"), "{output:?}");
}

#[test]
fn a_store_that_dies_unbidden_fails_the_run() {
    let bench = Bench::new(&[]);
    let run = bench.start(&mut bench.command("run s.toml --set job.steps=100000"), "log");
    let is_run_as = |id: u32, role: &str| {
        std::fs::read_to_string(format!("/proc/{id}/cmdline")).is_ok_and(|it| it.contains(role))
    };
    let find = |role| bench.processes().into_iter().find(|it| is_run_as(it.id, role));
    eventually("the ranks start", || find("internal\0worker").is_some());
    let store = find("internal\0store").unwrap().id.to_string();
    assert!(std::process::Command::new("kill").args(["-KILL", &store]).status().unwrap().success());
    assert_eq!(run.status(), Some(1));
    assert!(bench.read("log").contains("the store exited unbidden"), "{}", bench.read("log"));
}

#[test]
fn an_operator_can_strike_and_clear() {
    let bench = Bench::new(&[r#"at = "gap 2", target = "rank1", kind = "pause", for = "1h""#]);
    let run = bench
        .start(&mut bench.command("run s.toml --set job.deadline=100s --report r.json"), "log");
    eventually("the pause begins", || bench.read("log").contains("pause on rank1 begins"));
    assert_eq!(bench.output("fault s1.n1 loss rate=2").status.code(), Some(2));
    assert!(bench.output("fault s1.n1 down").status.success());
    eventually("the link is left", || bench.read("log").contains("s1.n1 leaves service"));
    assert!(bench.output("fault rank1 clear").status.success());
    run.status();
    let report = bench.report("r.json");
    assert!(report.finished && report.faults[1].target == "s1.n1", "{report}");
}

#[test]
fn machines_share_a_run_and_one_may_be_lost() {
    let bench = Bench::new(&[r#"at = "gap 2", target = "rank1", kind = "pause", for = "1h""#]);
    let port = 11_000 + std::process::id() % 100 * 32;
    let start = |machine: u32, key: &str| {
        let words = format!(
            "run s.toml --set job.deadline=100s --report r{machine}.json --port {port} \
             --machines 127.0.0.1,127.0.0.2,127.0.0.3 --machine {machine}"
        );
        bench.start(bench.command(&words).env("GRAYWIRE_KEY", key), &format!("log{machine}"))
    };
    let (third, first) =
        (start(2, "the machines' own secret"), start(0, "the machines' own secret"));
    assert_eq!(start(1, "a stranger's guess").status(), Some(2));
    let second = start(1, "the machines' own secret");
    eventually("the pause begins", || bench.read("log0").contains("pause on rank1 begins"));
    drop(third);
    eventually("the loss is seen", || bench.read("log0").contains("machine 2 is lost"));
    let third = start(2, "the machines' own secret");
    assert!(bench.output(&format!("fault rank1 clear --job {}", second.0.id())).status.success());
    let statuses = [first, second, third].map(common::Running::status);
    let report = bench.report("r2.json");
    assert_eq!(statuses, [Some(i32::from(!report.held())); 3]);
    assert_eq!(report, bench.report("r0.json"));
    assert!(report.finished && report.faults[1].target == "machine2", "{report}");
}
