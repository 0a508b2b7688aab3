//! Verdicts stay true when agents, ranks and interfaces come and go, and whatever other hosts send.

use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use graywire::control::{self, Question};
use nix::sys::signal::Signal;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use socket2::{Domain, SockAddr, SockFilter, Socket, Type};

use crate::machine::{Machine, can_run, eventually};
use crate::{AS_UNIT, Job, has_colours, pair};

/// Joins two interfaces by a machine that loses what its chain `netdev t lose` drops.
pub fn cable(ends: [(&Machine, &str); 2]) -> Machine {
    let wire = Machine::new();
    for ((machine, name), side) in ends.into_iter().zip(["left", "right"]) {
        machine.connect(name, &wire, side);
    }
    for (here, there) in [("left", "right"), ("right", "left")] {
        wire.shell(&format!(
            "nft 'add table netdev t; add chain netdev t {here} {{ type filter hook ingress device {here} priority 0; }};
             add chain netdev t lose; add rule netdev t {here} jump lose; add rule netdev t {here} fwd to {there}'"
        ));
    }
    wire
}

/// Sends a frame out of `e0` about 2,000 times a second, for as long as `work` takes.
fn while_sending(machine: &Machine, frame: &[u8], work: impl FnOnce()) {
    let is_done = AtomicBool::new(false);
    let send = || {
        let mut interfaces =
            nix::ifaddrs::getifaddrs().unwrap().filter(|it| it.interface_name == "e0");
        let to = interfaces.find_map(|it| it.address?.as_link_addr().copied()).unwrap();
        let socket = Socket::new(Domain::PACKET, Type::RAW, None).unwrap();
        while !is_done.load(Relaxed) {
            let (number, flags) =
                (std::os::fd::AsRawFd::as_raw_fd(&socket), nix::sys::socket::MsgFlags::empty());
            let _ = nix::sys::socket::sendto(number, frame, &to, flags);
            std::thread::sleep(Duration::from_micros(400));
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| machine.within(send));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        is_done.store(true, Relaxed);
        outcome.unwrap();
    });
}

fn broadcast(rest: &[u8]) -> Vec<u8> {
    [&[0xff; 6], &[2, 0, 0, 0, 0, 1][..], rest, &[0; 60]].concat()
}

/// Waits until the agent has run for so many more rounds.
fn rounds(machine: &Machine, count: f64) {
    let before = machine.metric("rounds_total", "");
    eventually("more rounds", || machine.metric("rounds_total", "") > before + count);
}

#[test]
fn a_dead_link_is_never_called_fit_until_it_works() {
    if !can_run(&["nft"]) {
        return;
    }
    // Neither has an IP address, so they can talk only by their other link.
    let [a, b] = [(); 2].map(|()| Machine::new());
    a.connect("e0", &b, "e0");
    let wire = cable([(&a, "e1"), (&b, "e1")]);
    a.shell("printf '#!/bin/sh\\n[ $GRAYWIRE_INTERFACE = e0 ] || echo $GRAYWIRE_VERDICT >>told' >hook; chmod +x hook");
    let (near, far) = (a.agent("", "--hook ./hook"), b.agent("", ""));
    let told = || a.shell("touch told; uniq told | paste -s");
    eventually("it is fit", || told().ends_with("fit\n"));
    far.says("e1: linked to");
    wire.shell("nft add rule netdev t lose drop");
    let is_sick = |machine: &Machine| machine.metric("link_sick", "e1") == 1.0;
    eventually("it is sick", || is_sick(&a) && is_sick(&b) && told().ends_with("sick\n"));
    a.shell(">told");

    drop(near);
    eventually("the far end is alone", || b.metric("neighbour", "") == 0.0);
    a.shell("rm -rf silent");
    let _near = a.agent("", "--hook ./hook");
    eventually("a new agent is told", || told().ends_with("sick\n"));
    far.signal(Signal::SIGSTOP);
    std::thread::sleep(Duration::from_millis(2500));
    assert!(is_sick(&a), "it was forgotten while the far agent stood still");
    far.signal(Signal::SIGCONT);
    rounds(&b, 250.0);
    assert!(is_sick(&a) && is_sick(&b) && !told().contains("fit"), "{}", told());

    wire.shell("nft flush chain netdev t lose");
    eventually("it is fit again", || told().ends_with("fit\n"));
    wire.shell("ip link delete left");
    eventually("it is gone", || told().ends_with("gone\n"));
}

#[test]
fn a_dead_link_stays_condemned_when_both_its_agents_are_killed() {
    if !can_run(&["nft"]) {
        return;
    }
    let [a, b] = [(); 2].map(|()| Machine::new());
    a.connect("e0", &b, "e0");
    let wire = cable([(&a, "e1"), (&b, "e1")]);
    let start = || [&a, &b].map(|it| it.agent("", ""));
    let are_sick = || [&a, &b].map(|it| it.metric("link_sick", "e1") == 1.0);
    let are_kept = || [&a, &b].map(|it| it.attempt("ls silent/e1-*").0 == 0);
    let agents = start();
    agents.iter().for_each(|it| it.says("e1: linked to"));
    wire.shell("nft add rule netdev t lose drop");
    eventually("it is silent", || are_sick() == [true; 2] && are_kept() == [true; 2]);
    drop(agents);
    let _agents = start();
    rounds(&a, 200.0);
    assert_eq!(are_sick(), [true; 2]);
    a.shell("$GRAYWIRE agent submit e1 --clear --key-file key");
    eventually("an operator has ended it", || !are_sick()[0] && !are_kept()[0]);
    wire.shell("nft flush chain netdev t lose");
    eventually("it is forgotten", || are_sick() == [false; 2] && are_kept() == [false; 2]);
}

#[test]
fn a_lost_carrier_outlasts_a_restart_of_the_agent() {
    if !can_run(&[]) {
        return;
    }
    let [a, b] = [(); 2].map(|()| Machine::new());
    a.connect("e0", &b, "e0");
    a.connect("e1", &b, "e1");
    let is_kept = || a.attempt("ls silent/e1-*").0 == 0;
    let (agent, _far) = (a.agent("", ""), b.agent("", ""));
    agent.says("e1: linked to");
    rounds(&a, 20.0);
    b.shell("ip link set e1 down");
    eventually("it is kept", is_kept);
    drop(agent);
    let _agent = a.agent("", "");
    eventually("it is still sick", || a.metric("link_sick", "e1") == 1.0);
    b.shell("ip link set e1 up");
    eventually("it is forgotten", || a.metric("link_sick", "e1") == 0.0 && !is_kept());

    b.shell("ip link set e1 down");
    eventually("it is kept again", is_kept);
    a.shell("$GRAYWIRE agent submit e1 --clear --key-file key");
    eventually("an operator has ended it", || !is_kept());
}

/// To hold the kernel's lock would stall every other test, so here rtnetlink's answers are dropped instead.
#[test]
fn an_idle_link_is_judged_while_rtnetlink_does_not_answer() {
    if !can_run(&["nft", "unshare"]) {
        return;
    }
    let [a, b] = [(); 2].map(|()| Machine::new());
    let wire = cable([(&a, "e0"), (&b, "e0")]);
    let agents = [a.agent(AS_UNIT, ""), b.agent("", "")];
    for agent in &agents {
        agent.says("linked to");
        let pid = Pid::from_child(&agent.child);
        let process = pidfd_open(pid, PidfdFlags::empty()).unwrap();
        let copies =
            (3..100).filter_map(|it| pidfd_getfd(&process, it, PidfdGetfdFlags::empty()).ok());
        let is_netlink =
            |it: &Socket| it.domain().is_ok_and(|it| it == Domain::from(nix::libc::AF_NETLINK));
        let sockets = Vec::from_iter(copies.map(Socket::from).filter(is_netlink));
        assert!(!sockets.is_empty());
        sockets.iter().for_each(|it| it.attach_filter(&[SockFilter::new(6, 0, 0, 0)]).unwrap());
    }
    wire.shell("nft add rule netdev t lose numgen random mod 200 0 drop");
    agents[0].says("symptom=lossy");
}

#[test]
fn tagged_traffic_with_a_colour_s_dscp_is_not_taken_for_lost() {
    if !can_run(&[]) {
        return;
    }
    // A bridge takes the tag out of the frame, and leaves it to the next interface to put it back.
    let [stranger, switch, host] = [(); 3].map(|()| Machine::new());
    stranger.connect("e0", &switch, "port");
    host.connect("e0", &switch, "e0");
    switch.shell("ip link add name br0 up type bridge; ip link set port master br0; ip link set e0 master br0");
    let agents = [switch.agent("", ""), host.agent("", "")];
    if !has_colours(&agents[0]) {
        return;
    }
    eventually("colours", || switch.metric("colouring", "") == 1.0);
    let lost = || {
        switch.metric("lost_frames_total", "colours")
            - switch.metric("late_frames_total", "colours")
    };
    let tagged = broadcast(&[0x81, 0, 0, 5, 8, 0, 0x45, 5 << 2, 0, 60]);
    while_sending(&stranger, &tagged, || rounds(&switch, 200.0));
    assert!(lost() < 100.0 && !agents[0].log().contains("evidence=colours"), "{} lost", lost());
}

#[test]
fn broadcasts_neither_excuse_rounds_nor_pass_for_probes() {
    if !can_run(&[]) {
        return;
    }
    let [a, b] = pair();
    let _agents = [a.agent("", ""), b.agent("", "")];
    for protocol in [[0x88, 0x99], [0x88, 0xb6]] {
        let counts =
            || [a.metric("excused_rounds_total", ""), a.metric("late_frames_total", "probes")];
        rounds(&a, 10.0);
        let before = counts();
        while_sending(&a, &broadcast(&protocol), || rounds(&a, 200.0));
        let [excused, late] = [0, 1].map(|at| counts()[at] - before[at]);
        assert!(excused < 50.0 && late < 1000.0, "{excused} excused, {late} late");
    }
}

#[test]
fn a_paused_agent_stops_altering_frames() {
    if !can_run(&["nft"]) {
        return;
    }
    let [a, b] = pair();
    let agents = [a.agent("", ""), b.agent("", "")];
    if !has_colours(&agents[0]) {
        return;
    }
    eventually("colours", || a.metric("colouring", "") + b.metric("colouring", "") == 2.0);
    agents[0].signal(Signal::SIGSTOP);
    eventually("it is forgotten", || b.metric("neighbour", "") == 0.0);
    for (from, to, address, dscp) in [(&a, &b, "10.9.0.2:9", 0), (&b, &a, "10.9.0.1:9", 5)] {
        let _sink = to.within(|| UdpSocket::bind(address).unwrap());
        to.shell(&format!(
            "nft 'add table ip t; add chain ip t c {{ type filter hook input priority 0; }};
             add rule ip t c udp dport 9 ip dscp {dscp} counter'"
        ));
        let socket = from.within(|| Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap());
        socket.set_tos_v4(dscp << 2).unwrap();
        eventually("a frame arrives as it was sent", || {
            let _ = socket
                .send_to(&[], &SockAddr::from(address.parse::<std::net::SocketAddr>().unwrap()));
            !to.shell("nft list ruleset").contains("packets 0 ")
        });
    }
}

#[test]
fn another_rank_speaks_for_a_link_whose_owner_has_left() {
    if !can_run(&[]) {
        return;
    }
    let [host, _switch] = Job::network();
    let (agent, mut job) = (host.agent("", ""), Job::start(&host));
    let is_condemned = |job: &Job| {
        let faulty = job.ranks[0].snapshot().unwrap().faulty;
        faulty.iter().any(|(it, _)| it.link == 1 && it.judge == graywire_wire::VerdictSource::Agent)
    };
    let condemn =
        || host.shell("$GRAYWIRE agent submit e1 --loss 0.02 --seconds 600 --key-file key");
    condemn();
    eventually("the link is condemned", || is_condemned(&job));
    job.ranks.pop();
    drop(agent);
    eventually("the verdict ends with its agent", || !is_condemned(&job));
    let _agent = host.agent("", "");
    condemn();
    eventually("a new verdict is passed on", || is_condemned(&job));
}

#[test]
fn an_order_from_a_clock_that_is_behind_is_obeyed() {
    if !can_run(&[]) {
        return;
    }
    let [host, _switch] = Job::network();
    let job = Job::start(&host);
    let operator = host.within(|| control::Job::find(None).unwrap());
    for (rank, drained, version) in [(0, true, u64::MAX / 2), (1, false, 2), (0, true, 1)] {
        let (whom, order) =
            ([operator.ranks[&rank]], Question::Drain { link: 1, drained, version });
        host.within(|| operator.ask::<()>(&whom, order, Duration::from_secs(60)).unwrap());
        eventually("it is obeyed", || job.has_left(if drained { &[1] } else { &[] }));
    }
    job.ranks[1].drain(1, false).unwrap();
    eventually("a rank's own order is obeyed", || job.has_left(&[]));
}
