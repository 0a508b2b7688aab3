//! Nor is a cable called free while a container may send by it, whether or not that can be seen.

use crate::cables::{QUIET, containers, is_drained_and_free, is_left_by_all_but, step_in};
use crate::machine::{Machine, can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site};

/// Runs a command where it sees no process but its own.
const BLIND: &str = "unshare --pid --mount-proc --kill-child";
const DOUBT: &str = "is not known to be free";

/// Gives this order until it says that it cannot know. It must never succeed.
#[track_caller]
fn is_in_doubt(machine: &Machine, link: &str) {
    eventually(DOUBT, || {
        let (status, text) = machine.attempt(&format!("$GRAYWIRE drain {link}"));
        assert_ne!(status, 0, "{text}");
        text.contains(DOUBT)
    });
}

/// A VLAN and an ipvlan have it too, but not every kernel has those.
#[test]
fn an_interface_that_has_its_nics_own_address_holds_that_cable() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let _wide = site.step(1, QUIET);
    let containers = [1, 2].map(|host| {
        let container = Machine::new();
        site.hosts[host].shell(&format!(
            "ip link add link nic1 name sub1 netns {} type macvlan mode passthru",
            container.path()
        ));
        container.shell(&format!("ip link set sub1 up; ip address add 10.9.1.{host}/24 dev sub1"));
        container
    });
    let _guest = step_in(&site, &containers, "sub1");
    is_left_by_all_but(&site, "guest");
}

#[test]
fn a_container_whose_host_forwards_for_it_holds_the_hosts_cables() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let _wide = site.step(1, QUIET);
    let containers = [1, 2].map(|host| {
        let (container, other) = (Machine::new(), 3 - host);
        site.hosts[host].connect("pod", &container, "eth0");
        site.hosts[host].shell(&format!(
            "echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv4/conf/pod/proxy_arp
             ip route add 10.9.1.{host} dev pod; ip route add 10.9.1.{other} via 10.2.0.{}",
            other + 1
        ));
        container.shell(&format!("ip address add 10.9.1.{host}/24 dev eth0"));
        container
    });
    let guest = step_in(&site, &containers, "eth0");
    is_left_by_all_but(&site, "guest");
    drop(guest);
    is_drained_and_free(&site);
}

#[test]
fn a_job_that_sees_no_container_does_not_call_a_cable_free_that_is_lent_to_one() {
    if !can_run(&["unshare"]) {
        return;
    }
    let site = Site::new(3, 2);
    let _wide = site.step(1, &format!("{QUIET} {BLIND}"));
    let _containers = containers(&site, &[1]);
    site.drain(0, "s2.n0");
    eventually("it is undrained", || site.hosts[0].attempt("$GRAYWIRE undrain s2.n0").0 == 0);
    is_in_doubt(&site.hosts[0], "s1.n1");
    site.status_with(0, "or may be, from job (unseen)");
}

#[test]
fn nor_does_a_container_that_cannot_see_its_host() {
    if !can_run(&["unshare"]) {
        return;
    }
    let site = Site::new(3, 2);
    let containers = containers(&site, &[0, 1]);
    let job = format!("WORLD_SIZE=2 MASTER_ADDR=10.9.1.1 GRAYWIRE_INTERFACES=sub0,sub1 {QUIET}");
    let _guest = [0, 1].map(|rank| {
        site.launch_on(&containers[rank], &format!("RANK={rank} {job} {BLIND}"), STEP_FOR_EVER)
    });
    eventually("it steps", || containers[0].attempt("$GRAYWIRE status").1.contains(" at step"));
    is_in_doubt(&containers[0], "s0.n1");
}
