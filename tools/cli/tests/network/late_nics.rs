//! NICs that are not ready when a process starts, and ports and descriptors that are scarce.

use std::time::Duration;

use graywire::Striping;
use nix::sys::signal::Signal;

use crate::kill_link;
use crate::machine::{can_run, eventually};
use crate::nics::{connect, nodes, pass, watch_for_payload};
use crate::site::{STEP_FOR_EVER, Site};

/// Each rail gets a subnet of its own.
fn add_ipv6(site: &Site) {
    for (number, host) in (1..).zip(&site.hosts) {
        for rail in 0..2 {
            host.shell(&format!(
                "echo 0 > /proc/sys/net/ipv6/conf/nic{rail}/disable_ipv6
                 ip address add fd00:{rail}::{number}/64 dev nic{rail} nodad"
            ));
        }
    }
}

/// The second host's first NIC has no address of IPv4.
fn site_with_a_late_nic(is_dual_stack: bool) -> Site {
    let site = Site::new(2, 2);
    for host in &site.hosts {
        host.shell("echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore");
    }
    if is_dual_stack {
        add_ipv6(&site);
    }
    site.hosts[1].shell("ip -4 address flush dev nic0");
    site
}

fn a_job_takes_the_late_nic(is_dual_stack: bool, variables: &str) {
    let site = site_with_a_late_nic(is_dual_stack);
    let _job = site.launch(1, 0..2, variables, STEP_FOR_EVER);
    eventually("the job steps", watch_for_payload(&site, 1));
    site.hosts[1].shell("ip address add 10.1.0.2/24 dev nic0");
    site.filter(&kill_link("h1-nic1"));
    eventually("it carries payload", watch_for_payload(&site, 0));
}

fn a_connection_takes_the_late_nic(is_dual_stack: bool) {
    let site = site_with_a_late_nic(is_dual_stack);
    let nodes = nodes(&site, |it| graywire::Settings { ports: Some(20000..=20001), ..it });
    let mut ends = connect(&nodes);
    site.hosts[1].shell("ip address add 10.1.0.2/24 dev nic0");
    site.filter(&kill_link("h1-nic1"));
    pass(&mut ends);
}

#[test]
fn in_a_job_a_nic_with_no_address_needs_no_further_port() {
    if can_run(&["nft"]) {
        a_job_takes_the_late_nic(false, "GRAYWIRE_PORTS=20000-20002 GRAYWIRE_WORKERS=2");
    }
}

#[test]
fn under_libfabric_a_nic_with_no_address_needs_no_further_port() {
    if can_run(&["nft", "fi_info"]) {
        a_job_takes_the_late_nic(false, "GRAYWIRE_PORTS=20000-20001 GRAYWIRE_LIBFABRIC=tcp");
    }
}

#[test]
fn in_the_plugin_a_nic_with_no_address_needs_no_further_port() {
    if can_run(&["nft"]) {
        a_connection_takes_the_late_nic(false);
    }
}

#[test]
fn a_job_uses_a_dual_stack_nic_once_it_has_ipv4() {
    if can_run(&["nft"]) {
        a_job_takes_the_late_nic(true, "");
    }
}

#[test]
fn a_connection_uses_a_dual_stack_nic_once_it_has_ipv4() {
    if can_run(&["nft"]) {
        a_connection_takes_the_late_nic(true);
    }
}

#[test]
fn and_also_if_its_other_nic_has_died_first() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = site_with_a_late_nic(true);
    let nodes = nodes(&site, |it| it);
    let mut ends = connect(&nodes);
    std::thread::sleep(Duration::from_millis(1500));
    site.filter(&kill_link("h1-nic1"));
    site.hosts[1].shell("ip address add 10.1.0.2/24 dev nic0");
    pass(&mut ends);
}

#[test]
fn a_connection_leaves_a_dead_nic_under_static_striping() {
    for nic in (0..2).filter(|_| can_run(&["nft"])) {
        let site = Site::new(2, 2);
        let nodes = nodes(&site, |mut it| {
            it.policy.striping = Striping::Static;
            it
        });
        let mut ends = connect(&nodes);
        site.filter(&kill_link(&format!("h1-nic{nic}")));
        (0..10).for_each(|_| pass(&mut ends));
    }
}

#[test]
fn a_job_leaves_a_dead_nic_under_static_striping_with_no_detector() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "GRAYWIRE_STRIPING=static GRAYWIRE_DETECTION=off");
    site.filter(&kill_link("h1-nic0"));
    eventually("the other carries payload", watch_for_payload(&site, 1));
}

#[test]
fn a_paused_peer_costs_a_rank_15_ports_a_nic_at_most() {
    if !can_run(&["ss"]) {
        return;
    }
    let site = Site::new(2, 2);
    // Workers take part only where the processor is the limit.
    for host in &site.hosts {
        host.shell("for nic in nic0 nic1; do ip link set $nic gso_max_segs 64; done");
    }
    let job =
        site.launch(1, 0..2, "GRAYWIRE_WORKERS=4", "perf all-reduce -b 16M -e 16M -n 1000000");
    let ports = || site.hosts[0].shell("ss -Huan").lines().count();
    for _ in 0..6 {
        (0..10).for_each(|_| eventually("the job steps", watch_for_payload(&site, 0)));
        job[1].signal(Signal::SIGSTOP);
        std::thread::sleep(Duration::from_millis(700));
        job[1].signal(Signal::SIGCONT);
    }
    // On each NIC the threads and the operator also have their own.
    assert!(ports() <= 2 * (15 + 8), "{} are open", ports());
}

#[test]
fn on_ipv6_a_link_that_cannot_send_is_left() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    add_ipv6(&site);
    for host in &site.hosts {
        host.shell("ip -4 address flush dev nic0; ip -4 address flush dev nic1");
    }
    let _job = site.step(1, "");
    site.filter("iifname \"h1-nic0\" meta l4proto udp drop");
    site.status_with(0, "link s1.n0 carries nothing");
}

/// The first rail has only IPv6, and the second has IPv4 too.
fn site_with_a_rail_of_each_family(is_late: bool) -> Site {
    let site = site_with_a_late_nic(true);
    site.hosts[0].shell("ip -4 address flush dev nic0");
    if is_late {
        site.hosts[1].shell("ip address delete fd00::2/64 dev nic0");
    }
    site
}

#[test]
fn a_nic_keeps_to_the_ipv6_of_its_rail_though_it_gets_ipv4_too() {
    for is_late in [false, true].into_iter().filter(|_| can_run(&["nft"])) {
        let site = site_with_a_rail_of_each_family(is_late);
        let _job = site.launch(1, 0..2, "", STEP_FOR_EVER);
        eventually("the job steps", watch_for_payload(&site, 1));
        let nodes = nodes(&site, |it| it);
        let mut ends = connect(&nodes);
        site.hosts[1].shell("ip address add 10.1.0.2/24 dev nic0");
        site.hosts[1].shell("ip address replace fd00::2/64 dev nic0 nodad");
        site.filter(&kill_link("h1-nic1"));
        eventually("it carries payload", watch_for_payload(&site, 0));
        pass(&mut ends);
    }
}

#[test]
fn the_plugin_tells_of_a_new_address_though_its_other_nic_has_just_died() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = site_with_a_late_nic(false);
    let nodes = nodes(&site, |it| it);
    let mut ends = connect(&nodes);
    site.filter(&kill_link("h1-nic1"));
    site.hosts[1].shell("ip address add 10.1.0.2/24 dev nic0");
    pass(&mut ends);
}
