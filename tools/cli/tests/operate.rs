//! What an operator can see of a running job and do to it. Every check waits for a state to come
//! about, so none depends on speed.

mod common;

use std::net::TcpListener;
use std::process::Command;

use common::{Bench, Running, eventually};
use graywire::{Communicator, Op};
use serde_json::Value;

const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

/// A job that steps until it is killed, and what is known of it.
struct Watched {
    bench: Bench,
    processes: Vec<Running>,
    /// Keeps to this job, whatever else runs on the machine.
    whose: String,
}

impl Watched {
    fn emulated() -> Self {
        let bench = Bench::new(&[]);
        let mut command = bench.command("launch s.toml --set job.deadline=600s --");
        command.arg(std::env::current_exe().unwrap()).args(["--exact", "as_a_rank", "--ignored"]);
        let processes = vec![bench.start(&mut command, "log")];
        let whose = format!("--job {}", processes[0].0.id());
        Self { bench, processes, whose }.once_stepping()
    }

    /// Three servers of one rank each.
    fn direct() -> Self {
        Self::named(&format!("test{}", std::process::id()), "flights")
    }

    fn named(name: &str, flights: &str) -> Self {
        let bench = Bench::new(&[]);
        let flights = if flights == "off" { flights.into() } else { bench.path(flights) };
        let start = |rank: u32| {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args(["--exact", "as_a_rank", "--ignored"]).current_dir(bench.path("."));
            command.envs([("RANK", rank.to_string()), ("GRAYWIRE_SERVER", rank.to_string())]);
            command.envs([("WORLD_SIZE", "3"), ("GRAYWIRE_JOB", name), ("GRAYWIRE_LAUNCH", name)]);
            command.envs([("TMPDIR", bench.path("tmp")), ("GRAYWIRE_FLIGHTS", flights.clone())]);
            bench.start(&mut command, &format!("log{rank}"))
        };
        let processes = (0..3).map(start).collect();
        Self { bench, processes, whose: format!("--job {name}") }.once_stepping()
    }

    fn once_stepping(self) -> Self {
        self.until("the job steps", |status| status["step"].as_u64() > Some(0));
        self
    }

    fn ask(&self, words: &str) -> (Option<i32>, String) {
        let output = self.bench.output(&format!("{words} {}", self.whose));
        let text = [output.stdout, output.stderr].concat();
        (output.status.code(), String::from_utf8_lossy(&text).into())
    }

    fn tell(&self, words: &str) -> String {
        let (status, text) = self.ask(words);
        assert_eq!(status, Some(0), "{words}: {text}");
        text
    }

    fn until(&self, what: &str, is_so: impl Fn(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        eventually(what, || {
            status = serde_json::from_str(&self.ask("status --json").1).unwrap_or_default();
            is_so(&status)
        });
        status
    }
}

fn find<'a>(status: &'a Value, list: &str, key: &str, name: &str) -> &'a Value {
    let mut all = status[list].as_array().into_iter().flatten();
    all.find(|it| it[key] == name).unwrap_or(&Value::Null)
}

fn link<'a>(status: &'a Value, name: &str) -> &'a Value {
    find(status, "sick_links", "link", name)
}

/// Whether the list holds just this rank.
fn is_only(list: &Value, rank: u32) -> bool {
    list[0]["rank"] == rank && list[1].is_null()
}

/// Holds back while a file of its name exists.
#[test]
#[ignore = "the other tests run it as each rank"]
fn as_a_rank() {
    let Ok(world) = Communicator::from_env() else {
        return;
    };
    for step in 0.. {
        let pause = || std::thread::sleep(std::time::Duration::from_millis(20));
        pause();
        while std::fs::exists(format!("hold{}", world.rank())).unwrap() {
            pause();
        }
        let mut ones = [1_i32; 5000];
        match world.at_step(step).all_reduce(&mut ones, Op::Sum) {
            Ok(()) => assert_eq!(ones, [world.size() as i32; 5000]),
            Err(_) => _ = world.recover().and_then(|_| world.acknowledge()).unwrap(),
        }
    }
}

#[test]
fn status_names_a_link_a_switch_and_a_rank_and_a_link_can_be_drained() {
    let job = Watched::emulated();
    job.tell("fault s1.n1 loss rate=0.05 direction=down");
    let status = job.until("the link is named", |it| link(it, "s1.n1")["symptom"] == "lossy");
    let faulty = link(&status, "s1.n1");
    for (key, value) in [("server", 1), ("nic", 1), ("port", 1)] {
        assert_eq!(faulty[key], value, "{faulty}");
    }
    assert!(faulty["switch"] == "leaf1" && faulty["direction"] == "down", "{faulty}");
    assert!(
        faulty["traffic_moved_to"][0] == "s1.n0" && faulty["loss_rate"].as_f64() > Some(0.0),
        "{faulty}"
    );
    eventually("it is logged", || {
        job.bench.read("log").contains("event=verdict link=s1.n1 judge=switch state=lossy")
    });

    let (refused, why) = job.ask("drain s1.n0");
    assert!(refused == Some(2) && why.contains("no clean link"), "{why}");
    assert_eq!(job.ask("drain s9.n9").0, Some(2));
    assert!(job.tell("drain s0.n0").contains("moved to s0.n1"));
    let step = job.until("it shows", |it| link(it, "s0.n0")["drained"] == true)["step"].as_u64();
    job.until("the job goes on", |it| it["step"].as_u64() > step);
    job.tell("undrain s0.n0");
    job.until("it is back", |it| link(it, "s0.n0")["drained"] != true);

    job.tell("fault spine1 loss rate=0.2");
    job.until("the spine is named", |it| {
        find(it, "sick_switches", "switch", "spine1")["links"][3] == "leaf3-spine1"
    });
    job.tell("fault rank0 pause");
    job.until("the rank is named", |it| is_only(&it["silent"], 0) && it["health"] == "blocked");
    assert!(job.tell("status").contains("silent (stopped, hung or unreachable)"));
}

#[test]
fn one_fault_too_many_for_a_link_is_refused_and_the_job_goes_on() {
    let job = Watched::emulated();
    for _ in 0..8 {
        job.tell("fault s1.n1 delay by=10us");
    }
    let (refused, why) = job.ask("fault access delay by=10us");
    assert!(refused == Some(2) && why.contains("at most 8"), "{why}");
    job.tell("fault s0.n1 delay by=10us");
    assert!(job.tell("fault s1.n1 clear").contains("cleared 8"));
    job.tell("fault access delay by=10us");
    let step = job.until("it answers", |it| it["step"].is_u64())["step"].as_u64();
    job.until("the job goes on", |it| it["step"].as_u64() > step);
}

#[test]
fn a_direct_job_names_who_is_late_and_who_died_and_leaves_a_trace() {
    let mut job = Watched::direct();
    std::fs::write(job.bench.path("hold2"), "").unwrap();
    job.until("rank 2 is late", |it| is_only(&it["late"], 2));
    eventually("the trace shows the other two waiting", || {
        job.tell("trace -o stuck.json").contains("merged 3")
            && job.bench.read("stuck.json").matches("(unfinished)").count() == 2
    });

    std::fs::remove_dir_all(job.bench.path("flights")).unwrap();
    drop(job.processes.remove(0));
    let status =
        job.until("rank 0 has exited", |it| is_only(&it["exited"], 0) && it["failures"] == 1);
    assert_eq!(status["last_failure"]["cause"], "rank 0 (server 0) exited");
    eventually("rank 1 leaves a record", || job.bench.path("flights/rank1.0.json").exists());
    job.tell("trace flights -o failed.json");
    assert!(job.bench.read("failed.json").contains("failed: rank 0 (server 0) exited"));
    let logs = job.bench.read("log1") + &job.bench.read("log2");
    assert_eq!(logs.matches("event=failure").count(), 1, "{logs}");
}

#[test]
fn a_job_that_the_environment_names_is_the_only_one_to_be_drained_or_asked() {
    let long =
        format!("a-name-that-is-much-too-long-for-the-name-of-any-socket-{}", std::process::id());
    let job = Watched::named(&long, "off");
    let ask = |name: &str, words: &str| {
        job.bench.command(words).env("GRAYWIRE_JOB", name).output().unwrap().status.code()
    };
    for other in ["other", "another name that is too long for any socket"] {
        assert_eq!([ask(other, "status"), ask(other, "drain rank1")], [Some(2); 2]);
    }
    assert_eq!(ask(&long, "trace"), Some(0));
    assert!(!job.bench.path("off").exists(), "`GRAYWIRE_FLIGHTS=off` was taken for a directory");
}

#[test]
fn prometheus_scrapes_a_running_job_and_runs_the_dashboards_queries() {
    let job = Watched::emulated();
    job.tell("fault s2.n0 loss rate=0.05");
    let mut serve = job.bench.command(&format!("metrics --listen 127.0.0.1:0 {}", job.whose));
    let _exporter = job.bench.start(&mut serve, "exporter");
    eventually("it listens", || job.bench.read("exporter").contains("/metrics"));
    let target = job.bench.read("exporter").split('/').nth(2).unwrap().to_owned();

    let config = std::fs::read_to_string(format!("{MONITORING}/prometheus.yml")).unwrap();
    let config = config.replace("127.0.0.1:9464", &target).replace("5s", "2s");
    let config = config.replace("alerts.yml", &format!("{MONITORING}/alerts.yml"));
    std::fs::write(job.bench.path("prometheus.yml"), config).unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut prometheus = Command::new("prometheus");
    prometheus.current_dir(job.bench.path(".")).arg(format!("--web.listen-address={address}"));
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
    let _prometheus = job.bench.start(&mut prometheus, "prometheus");

    let query = |expression: &str| {
        let mut promtool = Command::new("promtool");
        let output = promtool
            .args(["query", "instant", &format!("http://{address}"), expression])
            .output()
            .unwrap();
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned())
    };
    for expression in [
        "count(rate(graywire_nic_sent_bytes_total[1m]) > 0) >= 5",
        r#"graywire_server_clean_links{server="2"} == 1"#,
        r#"graywire_switch_port_lost_out_frames_total{switch="leaf2",port="0",link="s2.n0"} > 0"#,
        r#"ALERTS{alertname="GraywireLinkSick",link="s2.n0"}"#,
    ] {
        eventually(expression, || query(expression).is_some_and(|rows| rows.contains("=>")));
    }
    let dashboard = std::fs::read_to_string(format!("{MONITORING}/grafana.json")).unwrap();
    let dashboard = dashboard.replace("$instance", &target).replace("$__rate_interval", "1m");
    for panel in serde_json::from_str::<Value>(&dashboard).unwrap()["panels"].as_array().unwrap() {
        assert!(query(panel["targets"][0]["expr"].as_str().unwrap()).is_some(), "{panel}");
    }

    std::fs::write(job.bench.path("metrics"), job.tell("metrics")).unwrap();
    let metrics = std::fs::File::open(job.bench.path("metrics")).unwrap();
    let lint = Command::new("promtool").args(["check", "metrics"]).stdin(metrics).output().unwrap();
    assert!(lint.status.success(), "{lint:?}");
}

#[test]
fn the_alert_rules_pass_their_unit_tests() {
    let mut promtool = Command::new("promtool");
    let output = promtool
        .args(["test", "rules", "alerts.test.yml"])
        .current_dir(MONITORING)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn the_page_stands_alone_and_can_be_drawn_again() {
    let bench = Bench::new(&[r#"at = "step 2", for = "400ms", target = "s1.n1", kind = "down""#]);
    bench.output("sim s.toml --set job.steps=80 --report r.json --html a.html");
    assert!(bench.output("render r.json --html b.html --svg b.svg").status.success());
    let (page, chart) = (bench.read("a.html"), bench.read("b.svg"));
    assert!(page == bench.read("b.html") && page.contains(chart.trim_end()));
    for words in ["onset: down on s1.n1", "verdict after", "rerouted after", "return of s1.n1"] {
        assert!(chart.contains(words), "{words}");
    }
    assert!(page.contains(&bench.report("r.json").evidence.quiet));
    assert!(!page.contains(" src=") && !page.contains("https:") && !page.contains("NaN"));
}

#[test]
fn faults_that_begin_together_are_paid_for_once() {
    let kill = |rank| format!(r#"at = "gap 3", target = "rank{rank}", kind = "kill""#);
    let bench = Bench::new(&[&kill(1), &kill(4)]);
    bench.output("sim s.toml --html a.html");
    assert!(bench.read("a.html").contains("<b>40 min</b>"));
}
