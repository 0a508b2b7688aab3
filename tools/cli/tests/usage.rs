//! What the command says and accepts, where no fabric has to start.

mod common;

use common::Bench;

fn said(output: std::process::Output) -> (Option<i32>, String) {
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn a_simulation_takes_its_twin_from_an_earlier_one() {
    let bench = Bench::new(&[r#"at = "step 2", target = "s1.n0", kind = "down""#]);
    bench.output("sim s.toml --report first.json");
    bench.output("sim s.toml --seed 5 --twin first.json --report second.json");
    assert_eq!(bench.report("second.json").twin, bench.report("first.json").twin);
    for words in ["sim s.toml --set job.compute=21ms", "run s.toml"] {
        let (status, text) = said(bench.output(&format!("{words} --twin first.json")));
        assert!(status == Some(2) && text.contains("--twin needs"), "{text}");
    }
}

#[test]
fn the_demo_needs_no_file_and_is_the_one_in_the_checkout() {
    let bench = Bench::new(&[]);
    let (_, file) = said(bench.output("demo --print"));
    assert_eq!(file, include_str!("../../../scenarios/demo.toml"));
    bench.output("demo --sim --set job.steps=7 --report r.json");
    let report = bench.report("r.json");
    assert!(report.finished && report.faults[0].rerouted_ms.is_some(), "{report}");
}

#[test]
fn the_help_lists_the_kinds_of_fault() {
    let (_, help) = said(Bench::new(&[]).output("fault --help"));
    for line in ["  loss             rate, burst", "  partition\n", "  clear "] {
        assert!(help.contains(line), "{help}");
    }
}

#[test]
fn bad_input_is_not_described_by_rusts_types() {
    let bench = Bench::new(&[]);
    std::fs::write(bench.path("3.json"), "3").unwrap();
    for (words, expected) in [
        ("render 3.json", "not the kind of file"),
        ("trace 3.json", "not a flight record"),
        ("sim s.toml --set job.transport=3", "`selective`, found 3"),
    ] {
        let (_, text) = said(bench.output(words));
        assert!(text.contains(expected) && !text.contains("struct"), "{text}");
    }
}

#[test]
fn a_bad_variable_starts_nothing() {
    let bench = Bench::new(&[]);
    for (words, name, value) in [
        ("run s.toml", "GRAYWIRE_LOG", "debug"),
        ("launch s.toml -- true", "GRAYWIRE_INTERFACE", "lo"),
        ("run s.toml --machines 127.0.0.1 --machine 0", "GRAYWIRE_KEY", "a"),
    ] {
        let (status, text) = said(bench.command(words).env(name, value).output().unwrap());
        assert!(status == Some(2) && text.contains(name), "{text}");
    }
}

#[test]
fn the_help_lists_the_laboratorys_commands_apart() {
    let (_, help) = said(Bench::new(&[]).output("--help"));
    let (job, laboratory) = help.split_once("The laboratory:").unwrap();
    assert!(job.contains("\n  status ") && !job.contains("\n  sim "), "{help}");
    assert!(laboratory.contains("\n  sim ") && !laboratory.contains("\n  status "), "{help}");
}

/// The last name is refused, which shows that all before it were read.
#[test]
fn a_list_of_machines_may_have_a_mark_and_comments() {
    let bench = Bench::new(&[]);
    let list = "\u{feff}127.0.0.1, 127.0.0.2 # rack 1\r\n\r\n# 127.0.0.3 is away\r\n::1\r\n";
    std::fs::write(bench.path("hosts"), list).unwrap();
    std::fs::write(bench.path("key"), "\u{feff}0123456789abcdef0123456789abcdef\r\n").unwrap();
    let (_, text) = said(bench.output("run s.toml --machines @hosts --machine 0 --key-file key"));
    assert!(text.contains(r#""::1" has no IPv4 address"#), "{text}");
}
