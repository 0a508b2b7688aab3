//! What a job, `status` and `doctor` say of a broken network, as real processes in network namespaces.
//! These need root, and skip themselves without it.

mod cables;
mod containers;
mod doctor;
mod drains;
mod jobs;
mod late_nics;
#[allow(dead_code)]
#[path = "../agent/machine.rs"]
mod machine;
mod nccl;
mod nics;
mod reports;
mod routed;
mod site;
mod store;
mod stored;
mod strangers;
mod users;

use machine::can_run;
use site::{STEP_FOR_EVER, Site, ends};

fn kill_link(name: &str) -> String {
    format!("iifname \"{name}\" drop; oifname \"{name}\" drop")
}

#[track_caller]
fn assert_says(text: &str, words: &str) {
    assert!(text.contains(words), "no {words:?} in: {text}");
}

#[test]
fn status_reaches_every_rank_round_a_dead_nic() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _job = site.step(2, "");
    site.filter(&kill_link("h1-nic1"));
    for host in [0, 1] {
        site.status_with(host, "link s1.n1 carries nothing");
        assert_says(&site.status_with(host, "6 of 6 ranks answer"), "is DEGRADED");
    }
}

#[test]
fn an_exit_is_noticed_though_the_first_rail_is_dead() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let mut job = site.step(1, "");
    // Each host dials one other on each rail, and is dialled by one.
    let lines = || {
        site.hosts[1].shell("grep -c '0[12]0A:.... 0[0-9]000[12]0A:.... 01 ' /proc/net/tcp || true")
    };
    let until = std::time::Instant::now() + std::time::Duration::from_secs(5);
    while lines().trim() != "4" && std::time::Instant::now() < until {}
    site.filter(&kill_link("h1-nic0"));
    drop(job.remove(1));
    // The deadline of five minutes is far beyond the test's patience.
    ends(job).iter().for_each(|(_, text)| assert_says(text, "rank 1 (server 1) exited"));
}

#[test]
fn a_rank_that_steps_but_cannot_be_asked_blocks_nothing() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 1);
    let _job = site.step(1, "GRAYWIRE_PORTS=20000-20019");
    // Only the operator sends from a port outside the range.
    site.filter("oifname \"h1-nic0\" udp sport != 20000-20019 drop");
    assert_says(&site.status_with(0, "rank 1: stepping, but cannot be reached"), "is DEGRADED");
}

#[test]
fn a_job_goes_round_a_spine_that_drops_what_one_port_sends() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 1);
    // The first of this host's ports to send a large datagram is the one that hashes to the dead spine.
    site.switch.shell(
        "nft 'add table bridge faults; add set bridge faults dead { typeof udp sport; size 1; flags dynamic; }'",
    );
    site.filter(
        "iifname \"h1-nic0\" udp length > 1000 add @dead { udp sport }; iifname \"h1-nic0\" udp sport @dead drop",
    );
    let job = site.launch(1, 0..3, "", "perf all-reduce -b 64K -e 64K");
    ends(job).iter().for_each(|(status, text)| assert_eq!(*status, 0, "{text}"));
    assert_says(&site.switch.shell("nft list set bridge faults dead"), "elements");
}

#[test]
fn with_one_nic_no_traffic_is_said_to_move() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(4, 1);
    let _job = site.step(2, "");
    site.filter(&kill_link("h1-nic0"));
    let status = site.status_with(0, "BLOCKED");
    assert!(!status.contains("moved to") && !status.contains("other rails"), "{status}");
}

#[test]
fn a_job_needs_only_its_range_of_ports() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    site.filter(
        "ip saddr 10.0.0.0/24 accept; udp dport != 20000-20003 drop; \
         tcp sport != 20000-20003 tcp dport != 20000-20003 drop",
    );
    for command in ["perf all-reduce -b 64K -e 64K", "doctor"] {
        let job = site.launch(2, 0..6, "GRAYWIRE_PORTS=20000-20003", command);
        ends(job).iter().for_each(|(status, text)| assert_eq!(*status, 0, "{text}"));
    }
    let job = site.launch(2, [0], "GRAYWIRE_PORTS=20000-20000", STEP_FOR_EVER);
    assert_says(&ends(job)[0].1, "no port of GRAYWIRE_PORTS=20000-20000 is free");
}

#[test]
fn blocked_udp_is_named() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    site.filter("oifname \"h1-nic*\" meta l4proto udp drop");
    let others = site.launch(1, [0, 2], "", STEP_FOR_EVER);
    let blocked = ends(site.launch(1, [1], "GRAYWIRE_JOIN_TIMEOUT=4", STEP_FOR_EVER));
    assert_says(
        &blocked[0].1,
        "rank 0 reached the store, but has acknowledged no UDP datagram sent to 10.1.0.1:",
    );
    assert_says(&blocked[0].1, "graywire doctor");
    drop(others);
}

#[test]
fn a_missing_rank_is_named_by_all_the_others() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(4, 1);
    // One gives up before rank 0 does, and one after.
    let launch = |(rank, seconds)| {
        site.launch(1, [rank], &format!("GRAYWIRE_JOIN_TIMEOUT={seconds}"), STEP_FOR_EVER)
    };
    for (_, text) in ends([(0, 4), (1, 3), (3, 6)].into_iter().flat_map(launch).collect()) {
        assert_says(&text, "rank 2 of 4 did not arrive");
        assert!(!text.contains("the store did not answer"), "{text}");
    }
}

#[test]
fn a_missing_master_is_named() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 1);
    let alone = ends(site.launch(1, [1], "GRAYWIRE_JOIN_TIMEOUT=8", STEP_FOR_EVER));
    assert_says(&alone[0].1, "either rank 0 has not started, or TCP to 10.0.0.1:29501 is blocked");
}

#[test]
fn a_cut_between_two_machines_names_both() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(4, 1);
    let job = site.step(1, "GRAYWIRE_DEADLINE=4");
    // No vote passes between hosts 1 and 2. No host reaches them both, so every other pair has a forwarder but they have none.
    let cut = |(a, b)| {
        format!("ip saddr {{ 10.1.0.{a}, 10.1.0.{b} }} ip daddr {{ 10.1.0.{a}, 10.1.0.{b} }} drop")
    };
    site.filter(&[(2, 3), (2, 4), (1, 3)].map(cut).join("; "));
    for (_, text) in ends(job) {
        ["rank 1 (server 1)", "lost touch with", "rank 2 (server 2)"]
            .iter()
            .for_each(|it| assert_says(&text, it));
    }
}

#[test]
fn libfabric_needs_no_udp_and_goes_round_a_dead_nic_until_it_is_back() {
    if !can_run(&["nft", "fi_info"]) {
        return;
    }
    let site = Site::new(3, 2);
    let perf = "perf all-reduce -b 4M -e 4M -n 3";
    let variables = "GRAYWIRE_LIBFABRIC=tcp";
    site.filter("meta l4proto udp drop");
    for (status, text) in ends(site.launch(2, 0..6, variables, perf)) {
        assert_eq!(status, 0, "{text}");
    }
    site.switch.shell("nft flush ruleset");
    let _job = site.step(2, variables);
    site.filter(&kill_link("h1-nic1"));
    site.status_with(0, "link s1.n1 carries nothing");
    assert_says(&site.status_with(0, "6 of 6 ranks answer"), "is DEGRADED");
    site.switch.shell("nft flush ruleset");
    site.status_with(0, "HEALTHY at step");
}
