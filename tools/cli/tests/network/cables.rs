//! A cable is called free only if every job on its machine has left it.

use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::machine::{Machine, Process, can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site};
use crate::{assert_says, kill_link};

/// With no detector, nothing but a drain moves traffic.
pub const QUIET: &str = "GRAYWIRE_DETECTION=off";

/// Starts a job on hosts 1 and 2 alone, with the key of the site's other jobs.
fn step_beside(site: &Site, variables: &str) -> Vec<Process> {
    let job = format!("WORLD_SIZE=2 MASTER_ADDR=10.0.0.2 GRAYWIRE_LAUNCH=beside {variables}");
    let start =
        |rank: usize| site.launch(1, [rank + 1], &format!("RANK={rank} {job}"), STEP_FOR_EVER);
    let ranks = Vec::from_iter((0..2).flat_map(start));
    let ask = format!("env {variables} $GRAYWIRE status --job {}", ranks[0].child.id());
    eventually("it steps", || site.hosts[1].attempt(&ask).1.contains(" at step"));
    ranks
}

fn sick_link(site: &Site, name: &str) -> Value {
    let status = site.json(0, "");
    let mut links = status["sick_links"].as_array().into_iter().flatten();
    links.find(|it| it["link"] == name).cloned().unwrap_or_default()
}

/// Whether this host's `nic1` sends a good part of what the host does. Probes are little.
pub fn nic1_carries_payload(site: &Site, host: usize) -> bool {
    let sent = || [0, 1].map(|rail| site.bytes(host, rail)[1]);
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
    let wide = site.step(1, QUIET);
    let narrow = step_beside(&site, "GRAYWIRE_INTERFACES=nic1");
    eventually("both launches show", || site.json(1, "--all")["jobs"][1].is_object());
    site.refuses_to_drain("s1.n1", "with no clean link");
    narrow[0].signal(Signal::SIGSTOP);
    site.refuses_to_drain("s1.n1", "it is stopped");
    assert_eq!(sick_link(&site, "s1.n1"), Value::Null);

    drop(narrow);
    let both = step_beside(&site, "GRAYWIRE_DETECTION=off MASTER_PORT=20000");
    is_drained_and_free(&site);

    drop(both);
    let _narrow = step_beside(&site, "GRAYWIRE_INTERFACES=nic1 MASTER_PORT=20010");
    eventually("a later job uses it", || nic1_carries_payload(&site, 1));
    site.status_with(0, "STILL ON IT");
    wide[1].signal(Signal::SIGSTOP);
    site.status_with(0, "rank 1: silent");
    eventually("nor is it free with nobody to ask", || sick_link(&site, "s1.n1")["in_use"] == true);
}

/// Drains `s1.n1`, which is not confirmed. The command would wait long for that, so it is ended.
#[track_caller]
pub fn is_left_by_all_but(site: &Site, job: &str) {
    let give = || site.hosts[0].start("$GRAYWIRE drain s1.n1");
    let mut order = give();
    eventually("only that job uses it", || {
        if let Some(status) = order.child.try_wait().unwrap() {
            assert!(!status.success());
            order = give();
        }
        sick_link(site, "s1.n1")["used_by"] == json!([job])
    });
    eventually("its counter agrees", || nic1_carries_payload(site, 1));
}

#[track_caller]
pub fn is_drained_and_free(site: &Site) {
    site.drain(0, "s1.n1");
    assert!(!nic1_carries_payload(site, 1));
    eventually("it is called free", || sick_link(site, "s1.n1")["in_use"] == false);
}

#[test]
fn two_jobs_of_one_key_and_launch_are_told_apart() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let _wide = site.step(1, QUIET);
    let narrow = step_beside(&site, "GRAYWIRE_LAUNCH=test GRAYWIRE_INTERFACES=nic1");
    eventually("both show", || site.json(1, "--all")["jobs"][1].is_object());
    site.refuses_to_drain("s1.n1", "with no clean link");
    let (status, text) = site.hosts[1].attempt("$GRAYWIRE drain s1.n1");
    assert_ne!(status, 0, "{text}");
    drop(narrow);
    is_drained_and_free(&site);
}

#[test]
fn ranks_that_spell_their_store_differently_are_one_job() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = [
        site.launch(2, 0..3, QUIET, STEP_FOR_EVER),
        site.launch(2, [3], &format!("{QUIET} MASTER_ADDR=10.1.0.1"), STEP_FOR_EVER),
    ];
    site.status_with(0, "HEALTHY at step");
    eventually("one shows", || site.json(1, "--all")["jobs"].as_array().map(Vec::len) == Some(1));
    site.drain(1, "s1.n1");
    assert!(!nic1_carries_payload(&site, 1));
}

/// Gives hosts 1 and 2 a macvlan of `nic1` that is called `sub`.
fn add_macvlans(site: &Site) {
    for host in [1, 2] {
        site.hosts[host].shell(&format!(
            "ip link add link nic1 name sub up type macvlan; ip address add 10.9.0.{host}/24 dev sub"
        ));
    }
}

#[test]
fn a_macvlan_is_its_nics_cable() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    add_macvlans(&site);
    let _wide = site.step(1, QUIET);
    let narrow = step_beside(&site, "GRAYWIRE_INTERFACES=sub");
    site.refuses_to_drain("s1.n1", "with no clean link");
    drop(narrow);

    let both = "GRAYWIRE_JOB=both GRAYWIRE_INTERFACES=nic0,sub MASTER_PORT=20000";
    let _both = step_beside(&site, &format!("{QUIET} {both}"));
    is_left_by_all_but(&site, "both");
    site.drain(1, "s0.n1 --job both");
    is_drained_and_free(&site);
}

#[test]
fn another_users_job_holds_a_cable_until_that_user_drains_it() {
    if !can_run(&["setpriv"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _wide = site.step(1, QUIET);
    let stranger = site.as_other_user("");
    let theirs = step_beside(&site, &format!("{QUIET} GRAYWIRE_JOB=theirs {stranger}"));
    is_left_by_all_but(&site, "theirs");
    let their_drain = format!("env {stranger} $GRAYWIRE drain s0.n1");
    eventually("they drain it", || site.hosts[1].attempt(&their_drain).0 == 0);
    is_drained_and_free(&site);
    theirs[0].signal(Signal::SIGSTOP);
    eventually("a stopped job proves nothing", || sick_link(&site, "s1.n1")["in_use"] == true);
}

/// One on each of hosts 1 and 2, with the macvlan `subR` of each of these `rails`' NICs.
pub fn containers(site: &Site, rails: &[usize]) -> [Machine; 2] {
    [1, 2].map(|host| {
        let container = Machine::new();
        for rail in rails {
            let (name, path) = (format!("sub{rail}"), container.path());
            site.hosts[host].shell(&format!(
                "ip link add link nic{rail} name {name} netns {path} type macvlan"
            ));
            container.shell(&format!(
                "ip link set dev {name} up; ip address add 10.9.{rail}.{host}/24 dev {name}"
            ));
        }
        container
    })
}

/// Starts the job `guest` on these `interfaces`.
pub fn step_in(site: &Site, containers: &[Machine; 2], interfaces: &str) -> [Process; 2] {
    let job = format!("WORLD_SIZE=2 MASTER_ADDR=10.9.1.1 GRAYWIRE_INTERFACES={interfaces} {QUIET}");
    let ranks = [0, 1].map(|rank| {
        site.launch_on(
            &containers[rank],
            &format!("RANK={rank} GRAYWIRE_JOB=guest {job}"),
            STEP_FOR_EVER,
        )
    });
    eventually("it steps", || containers[0].attempt("$GRAYWIRE status").1.contains(" at step"));
    ranks
}

#[test]
fn a_containers_macvlan_holds_its_cable_and_no_other() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let _wide = site.step(1, QUIET);
    let containers = containers(&site, &[1]);
    let guest = step_in(&site, &containers, "sub1");
    site.drain(0, "s2.n0");
    eventually("it is undrained", || site.hosts[0].attempt("$GRAYWIRE undrain s2.n0").0 == 0);
    is_left_by_all_but(&site, "guest");
    drop(guest);
    is_drained_and_free(&site);
}

#[test]
fn a_drain_in_a_container_sees_the_hosts_job_on_its_cable_and_on_no_other() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let containers = containers(&site, &[0, 1]);
    let _guest = step_in(&site, &containers, "sub0,sub1");
    let _narrow = step_beside(&site, "GRAYWIRE_INTERFACES=nic1");
    let mut said = (0, String::new());
    eventually("it is confirmed, or refused for that job", || {
        said = containers[0].attempt("$GRAYWIRE drain s0.n1");
        said.0 == 0 || said.1.contains("runs beside")
    });
    assert_ne!(said.0, 0, "{}", said.1);
    eventually("it is undrained", || containers[0].attempt("$GRAYWIRE undrain s0.n1").0 == 0);
    eventually("the other is free", || containers[0].attempt("$GRAYWIRE drain s0.n0").0 == 0);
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
    site.drain(1, "$(uname -n):odd");
}

#[test]
fn a_drained_link_that_is_the_last_rail_is_said_to_be_in_use() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "");
    site.drain(0, "s1.n1");
    site.switch.shell("ip link set dev h0-nic0 down");
    site.status_with(0, "link s0.n0 has no carrier");
    eventually("it is used again", || nic1_carries_payload(&site, 1));
    eventually("it is said to be", || sick_link(&site, "s1.n1")["in_use"] == true);
}

#[test]
fn links_of_two_rails_are_free_if_a_third_server_joins_their_hosts() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let _job = site.step(1, "");
    site.drain(0, "s1.n1");
    site.switch.shell("ip link set dev h2-nic0 down");
    site.status_with(0, "link s2.n0 has no carrier");
    eventually("it carries no payload", || !nic1_carries_payload(&site, 1));
    eventually("it is called free", || sick_link(&site, "s1.n1")["in_use"] == false);
    site.drain(0, "s2.n0");
}

#[test]
fn two_drains_at_once_leave_a_rail() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, QUIET);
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
    for host in [0, 1] {
        site.status_with(host, "6 of 6 ranks answer");
    }
    site.drain(0, "$(uname -n):odd");
    assert_says(&site.hosts[1].shell("cat */link-*.json"), "drained");
}
