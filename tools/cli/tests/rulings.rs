//! The text, the JSON, the page and the exit status all give the same rulings.

mod common;

use common::Bench;

#[test]
fn no_output_says_that_an_untried_promise_held() {
    let bench = Bench::new(&[]);
    let output = bench.output("sim s.toml --report r.json --html r.html");
    assert_eq!(output.status.code(), Some(0), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("\nP3 rerouted not tested "));
    assert!(bench.read("r.html").contains(">P1 held; P2, P3, P4, P5 not tested</h1>"));
    let report: serde_json::Value = serde_json::from_str(&bench.read("r.json")).unwrap();
    assert_eq!(report["rulings"]["rerouted"], "not_tested");
    assert_eq!(report["promises"]["rerouted"], true);
}

#[test]
fn passing_the_limit_beyond_the_promise_is_exit_status_1() {
    let bench = Bench::new(&[r#"at = "step 1", target = "s1.n0", kind = "down""#]);
    // One NIC of two is lost, and the one backup NIC then carries both lanes.
    let output = bench.output(
        "sim s.toml --html r.html --set fabric.servers=6 --set fabric.servers_per_leaf=6 \
         --set job.detour=backup --set job.buckets=[\"f32[1000000]\"]",
    );
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(bench.read("r.html").contains(">P3 broken; "));
}

#[test]
fn the_page_gives_each_links_loss_delay_and_share_and_says_why() {
    let bench = Bench::new(&[
        r#"at = "step 1", target = "s1.n0", kind = "loss", rate = 0.05"#,
        r#"target = "s0.n1", kind = "delay", by = "1ms""#,
    ]);
    bench.output("sim s.toml --set job.steps=40 --report r.json --html r.html");
    let report: serde_json::Value = serde_json::from_str(&bench.read("r.json")).unwrap();
    let figure = |name: &str, key: &str| {
        let link = report["links"].as_array().unwrap().iter().find(|it| it["link"] == name);
        link.unwrap()["lately"][key].as_f64().unwrap()
    };
    assert!((0.04..0.06).contains(&figure("s1.n0", "loss_rate")));
    assert_eq!([figure("s1.n0", "share"), figure("s1.n1", "loss_rate")], [0.0; 2]);
    assert!((0.9..1.1).contains(&(figure("s0.n1", "delay_ms") - figure("s2.n1", "delay_ms"))));
    assert!(bench.read("r.html").contains("<td>0%</td><td>out of service: it lost frames</td>"));
}

#[test]
fn a_campaign_whose_links_alone_missed_a_promise_has_a_status_of_its_own() {
    let bench = Bench::new(&[]);
    for seeds in ["--seeds 0..9", "--seeds 121..121", "--direct --seeds 3000213..3000213"] {
        let output = bench.output(&format!("campaign {seeds}"));
        let text = String::from_utf8_lossy(&output.stdout);
        let has_missed = !text.contains("\n0 seeds missed P3") || text.contains("misjudged");
        assert_eq!(output.status.code(), Some(if has_missed { 3 } else { 0 }), "{output:?}");
    }
}
