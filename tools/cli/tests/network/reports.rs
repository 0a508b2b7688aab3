//! What `status` and `metrics` say when a store, a machine or a whole job is lost.

use std::time::Duration;

use graywire::{Communicator, Settings};
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::machine::{can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site, together};
use crate::{assert_says, kill_link};

const STORE: &str = "10.0.0.1:7000";

#[test]
fn the_store_is_found_round_the_masters_dead_link() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _job = site.step(1, "MASTER_ADDR=10.1.0.1");
    site.filter(&kill_link("h0-nic0"));
    eventually("all is found", || {
        let status = site.json(1, "");
        status["answering"] == 3 && status["store_trouble"].is_null()
    });
}

#[test]
fn a_job_that_has_gone_is_not_found_and_a_lost_store_is_no_ranks_fault() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 1);
    let store = site.launch(1, [0], "", &format!("store --listen {STORE} --log log"));
    let ask = || {
        let status = site.launch(1, [1], "", &format!("status --store {STORE}"));
        crate::site::ends(status).remove(0)
    };
    let job = site.step(1, &format!("GRAYWIRE_STORE={STORE}"));
    let slip =
        site.launch(1, [0], &format!("GRAYWIRE_STORE={STORE} GRAYWIRE_LAUNCH=slip"), STEP_FOR_EVER);
    eventually("the latest launch is shown", || ask().1.contains("STARTING"));
    drop(slip);
    eventually("and then the one that runs", || ask().1.contains("HEALTHY"));
    drop(job);
    let (status, text) = ask();
    assert_ne!(status, 0, "{text}");

    let _job = site.step(1, &format!("GRAYWIRE_STORE={STORE} GRAYWIRE_LAUNCH=next"));
    drop(store);
    eventually("only the store is blamed", || {
        let text = site.hosts[0].attempt("$GRAYWIRE metrics").1;
        text.contains("graywire_store_up 0") && !text.contains("rank_trouble")
    });
}

#[test]
fn a_jobs_series_outlast_a_second_job_and_the_pause_of_its_only_rank_here() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let job = site.step(1, "GRAYWIRE_JOB=one GRAYWIRE_DETECTION=off");
    let exporter = site.hosts[0].start("$GRAYWIRE metrics --listen 127.0.0.1:9465 >&2");
    exporter.says("serving");
    let shows = |parts: &[&str]| {
        eventually(parts[0], || {
            site.hosts[0].metrics().lines().any(|line| parts.iter().all(|it| line.contains(it)))
        });
    };
    shows(&[r#"graywire_ranks{job_name="one"} 2"#]);

    // Its rank prefers the other NIC.
    site.hosts[0].shell("$GRAYWIRE drain s1.n1");
    shows(&["nic_reroutes_total", r#"link="s1.n1""#, "} 1"]);
    shows(&["nic_reroutes_total", r#"link="s1.n0""#, "} 0"]);
    shows(&["nic_sent_bytes_total", r#"link="s1.n1""#]);

    let namesake = "GRAYWIRE_JOB=one GRAYWIRE_LAUNCH=later WORLD_SIZE=3";
    let _second = site.launch(1, [0], namesake, STEP_FOR_EVER);
    shows(&[r#"graywire_ranks{job_name="one#2"} 3"#]);
    job[0].signal(Signal::SIGSTOP);
    shows(&[r#"rank_trouble{rank="0""#, r#"state="silent",job_name="one"}"#]);
    let text = site.hosts[0].shell("$GRAYWIRE metrics --all");
    assert_says(&text, r#"graywire_job_unasked{reason="silent""#);
}

#[test]
fn a_rank_answers_after_all_its_nics_have_new_addresses() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "");
    for (nic, subnet) in [("nic0", 1), ("nic1", 2)] {
        site.hosts[1].shell(&format!(
            "ip address flush dev {nic}; ip address add 10.{subnet}.0.20/24 dev {nic}"
        ));
    }
    for host in [0, 1] {
        site.status_with(host, "2 of 2 ranks answer");
    }
}

/// Rank 1 of the outer job waits in the inner one, which has no process on host 0.
#[test]
#[should_panic = "known issue"]
fn known_issue_a_rank_that_waits_in_an_unseen_job_is_called_late() {
    assert!(can_run(&[]), "known issue, not run");
    let site = Site::new(3, 1);
    let _outer_first = site.launch(1, [0], "WORLD_SIZE=2", STEP_FOR_EVER);
    let _outer = site.start_here(1, site.settings(1, 2), Communicator::init);
    let key = Some(graywire::fresh_key().unwrap());
    let inner = |rank: u32| {
        let settings = Settings { master: "10.0.0.2".into(), key, ..site.settings(rank, 2) };
        site.start_here(rank as usize + 1, settings, Communicator::init)
    };
    let (waits, last) = together(|| inner(0), || inner(1));
    let mut status = Value::Null;
    let (waited, ()) = together(
        || waits.barrier(),
        || {
            std::thread::sleep(Duration::from_millis(500));
            eventually("the outer job has long waited", || {
                status = site.json(0, "");
                status["answering"] == 2 && status["waiting_ms"].as_u64() > Some(1000)
            });
            last.barrier().unwrap();
        },
    );
    waited.unwrap();
    assert!(status["late"][0]["rank"] != 1, "known issue: {status}");
}
