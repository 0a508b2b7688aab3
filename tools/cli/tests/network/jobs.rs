//! The jobs and ranks of a machine share one detector, its verdicts and their drains.

use std::io::Read;

use nix::sys::signal::Signal;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::machine::{Process, can_run, eventually};
use crate::site::{STEP_FOR_EVER, Site};
use crate::{assert_says, kill_link};

/// Starts a job of one rank on each of `hosts`, and waits for it to step. The last host must be in
/// no other job yet.
fn step_on(site: &Site, hosts: &[usize], port: u16) -> Vec<Process> {
    let (size, master) = (hosts.len(), hosts[0] + 1);
    let job = format!("WORLD_SIZE={size} MASTER_ADDR=10.0.0.{master} MASTER_PORT={port}");
    let start =
        |(rank, &host)| site.launch(1, [host], &format!("RANK={rank} {job}"), STEP_FOR_EVER);
    let ranks = hosts.iter().enumerate().flat_map(start).collect();
    site.status_with(hosts[size - 1], "HEALTHY at step");
    ranks
}

#[test]
fn a_job_that_has_nobody_to_probe_learns_of_a_dead_link_from_another() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(4, 2);
    let (_large, small) = (step_on(&site, &[0, 1, 2], 20_000), step_on(&site, &[1, 3], 20_010));
    small[1].signal(Signal::SIGSTOP);
    site.filter(&kill_link("h1-nic1"));
    small[0].says("link=s0.n1 judge=host state=silent");
    site.switch.shell("nft flush ruleset");
    small[0].says("link=s0.n1 judge=host state=fit");
}

#[test]
fn another_rank_watches_the_link_of_one_that_is_paused() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let job = site.step(2, "");
    job[3].signal(Signal::SIGSTOP);
    site.filter(&kill_link("h1-nic1"));
    job[2].says("link=s1.n1 judge=host state=silent");
    job[3].signal(Signal::SIGCONT);
    site.switch.shell("nft flush ruleset");
    job[2].says("link=s1.n1 judge=host state=fit");
}

/// The link is mended in between, so the second job cannot have found the fault by itself.
#[test]
fn a_job_that_starts_again_keeps_the_verdict_and_ends_its_hold_down() {
    if !can_run(&["nft"]) {
        return;
    }
    let site = Site::new(3, 2);
    let job = site.step(1, "TMPDIR=.");
    site.filter(&kill_link("h1-nic1"));
    eventually("it is kept", || site.hosts[1].attempt("grep silent */link-*.json").0 == 0);
    drop(job);
    site.switch.shell("nft flush ruleset");
    let job = site.launch(1, 0..3, "TMPDIR=. MASTER_PORT=20000", STEP_FOR_EVER);
    job[1].says("link=s1.n1 judge=host state=silent");
    job[1].says("link=s1.n1 judge=host state=fit");
}

#[test]
fn a_drain_outlasts_its_job_and_so_does_its_end() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(3, 2);
    let is_kept = || site.hosts[1].attempt("grep drained */link-*.json").0 == 0;
    let job = site.step(1, "TMPDIR=.");
    site.hosts[0].shell("$GRAYWIRE drain s1.n1");
    eventually("it is kept", is_kept);
    drop(job);
    let job = site.launch(1, 0..3, "TMPDIR=. MASTER_PORT=20000", STEP_FOR_EVER);
    assert_says(&site.status_with(2, "drained"), "s1.n1");
    site.hosts[2].shell("$GRAYWIRE undrain s1.n1");
    eventually("it is dropped", || !is_kept());
    drop(job);
}

#[test]
fn another_user_is_not_let_in() {
    if !can_run(&[]) {
        return;
    }
    let site = Site::new(2, 2);
    let _job = site.step(1, "");
    let name = site.hosts[1].shell("grep -om1 'graywire-links/.*' /proc/net/unix");
    let is_greeted = || {
        let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None).unwrap();
        socket.connect(&SockAddr::unix(format!("\0{}", name.trim())).unwrap()).unwrap();
        (&socket).read(&mut [0; 64]).unwrap() > 0
    };
    assert!(site.hosts[1].within(is_greeted) && !site.hosts[1].as_nobody(is_greeted));
}
