//! A cable is called free only if every job on its machine has left it.

use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::machine::{Process, can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site};
use crate::{assert_says, kill_link};

/// Starts a job on hosts 1 and 2 alone, with the key of the site's other jobs.
fn step_beside(site: &Site, variables: &str) -> Vec<Process> {
    let job = format!("WORLD_SIZE=2 MASTER_ADDR=10.0.0.2 GRAYWIRE_LAUNCH=beside {variables}");
    let start =
        |rank: usize| site.launch(1, [rank + 1], &format!("RANK={rank} {job}"), STEP_FOR_EVER);
    let ranks = Vec::from_iter((0..2).flat_map(start));
    let ask = format!("$GRAYWIRE status --job {}", ranks[0].child.id());
    eventually("it steps", || site.hosts[1].attempt(&ask).1.contains(" at step"));
    ranks
}

fn sick_link(site: &Site, name: &str) -> Value {
    let status = site.json(0, "");
    let mut links = status["sick_links"].as_array().into_iter().flatten();
    links.find(|it| it["link"] == name).cloned().unwrap_or_default()
}

/// Whether this host's `nic1` sends a good part of what the host does. Probes are little.
fn nic1_carries_payload(site: &Site, host: usize) -> bool {
    let sent = || {
        let read =
            |nic| site.hosts[host].shell(&format!("awk '/{nic}:/ {{ print $10 }}' /proc/net/dev"));
        ["nic0", "nic1"].map(|nic| read(nic).trim().parse::<u64>().unwrap())
    };
    let (before, mut added) = (sent(), [0; 2]);
    eventually("the host sends", || {
        std::thread::sleep(Duration::from_millis(200));
        let now = sent();
        added = [now[0] - before[0], now[1] - before[1]];
        added[0] + added[1] > 2 << 20
    });
    added[1] * 10 > added[0]
}

#[test]
fn a_job_that_the_operators_machine_cannot_see_keeps_its_only_link() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let wide = site.step(1, "GRAYWIRE_DETECTION=off");
    let narrow = step_beside(&site, "GRAYWIRE_INTERFACES=nic1");
    eventually("both launches show", || site.json(1, "--all")["jobs"][1].is_object());
    let refusal = || {
        let (status, text) = site.hosts[0].attempt("$GRAYWIRE drain s1.n1");
        assert_ne!(status, 0, "{text}");
        text
    };
    eventually("it is refused", || refusal().contains("with no clean link"));
    narrow[0].signal(Signal::SIGSTOP);
    eventually("and while that is paused", || refusal().contains("it is stopped"));
    assert_eq!(sick_link(&site, "s1.n1"), Value::Null);

    drop(narrow);
    let both = step_beside(&site, "GRAYWIRE_DETECTION=off MASTER_PORT=20000");
    eventually("it is drained", || site.hosts[0].attempt("$GRAYWIRE drain s1.n1").0 == 0);
    assert!(!nic1_carries_payload(&site, 1));
    eventually("it is called free", || sick_link(&site, "s1.n1")["in_use"] == false);

    drop(both);
    let _narrow = step_beside(&site, "GRAYWIRE_INTERFACES=nic1 MASTER_PORT=20010");
    eventually("a later job uses it", || nic1_carries_payload(&site, 1));
    site.status_with(0, "STILL ON IT");
    wide[1].signal(Signal::SIGSTOP);
    site.status_with(0, "rank 1: silent");
    eventually("nor is it free with nobody to ask", || sick_link(&site, "s1.n1")["in_use"] == true);
}

#[test]
fn jobs_that_are_starting_or_have_one_server_bar_no_drain() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    site.hosts[1].shell("ip link set dev nic1 down; ip link set dev nic1 name odd up");
    let start = |host, variables: &str| site.launch(1, [host], variables, STEP_FOR_EVER);
    let _job = [start(0, ""), start(1, "GRAYWIRE_INTERFACES=nic0,odd")];
    let _starting = start(1, "GRAYWIRE_INTERFACES=nic0,odd GRAYWIRE_LAUNCH=starting");
    let alone = "GRAYWIRE_INTERFACES=odd GRAYWIRE_LAUNCH=alone MASTER_ADDR=10.0.0.2";
    let _alone = [0, 1].map(|rank| start(1, &format!("RANK={rank} {alone}")));
    eventually("all three show", || {
        let text = site.hosts[1].attempt("$GRAYWIRE status --all").1;
        text.starts_with("3 jobs") && text.matches(" at step").count() == 2
    });
    eventually("it is drained", || site.hosts[1].attempt("$GRAYWIRE drain $(uname -n):odd").0 == 0);
}

#[test]
fn a_drained_link_that_is_the_last_rail_is_said_to_be_in_use() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "");
    eventually("it is drained", || site.hosts[0].attempt("$GRAYWIRE drain s1.n1").0 == 0);
    site.switch.shell("ip link set dev h0-nic0 down");
    site.status_with(0, "link s0.n0 has no carrier");
    eventually("it is used again", || nic1_carries_payload(&site, 1));
    eventually("it is said to be", || sick_link(&site, "s1.n1")["in_use"] == true);
}

#[test]
fn two_drains_at_once_leave_a_rail() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "GRAYWIRE_DETECTION=off");
    for _ in 0..4 {
        let links = ["s0.n0", "s1.n1"];
        let orders = links.map(|it| format!("($GRAYWIRE drain {it} && echo confirmed {it}) &"));
        let text = site.hosts[0].shell(&format!("{} wait", orders.concat()));
        let confirmed = links.map(|it| text.contains(&format!("confirmed {it}")));
        assert_ne!(confirmed, [true; 2], "{text}");
        eventually("no other stands", || {
            links.map(|it| sick_link(&site, it)["drained"] == true) == confirmed
        });
        site.hosts[0].shell("$GRAYWIRE undrain s0.n0,s1.n1");
    }
}

#[test]
fn a_ranks_only_link_is_drained_by_its_name_when_it_is_dead() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    // All the hosts have one name.
    site.hosts[1].shell("ip link set dev nic0 down; ip link set dev nic0 name odd up");
    let start = |rank| {
        let own = if rank == 2 { "odd".into() } else { format!("nic{}", rank % 2) };
        site.launch(2, [rank], &format!("GRAYWIRE_INTERFACES={own} TMPDIR=."), STEP_FOR_EVER)
    };
    let _job = Vec::from_iter((0..6).flat_map(start));
    site.status_with(0, "HEALTHY at step");
    site.filter(&kill_link("h1-nic0"));
    site.status_with(0, "link s1.n0 carries nothing");
    eventually("it is drained", || site.hosts[0].attempt("$GRAYWIRE drain $(uname -n):odd").0 == 0);
    assert_says(&site.hosts[1].shell("cat */link-*.json"), "drained");
}
