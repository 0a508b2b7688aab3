//! `graywire agent` as real processes, in network namespaces. These need root, and skip themselves without it.

mod job;
mod kept;
mod machine;
mod slurm;
mod strangers;
mod verdicts;
mod watched;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex};

use aya::programs::{SchedClassifier, TcAttachType};
use graywire::{Communicator, Event, Settings};
use graywire_agent::{Message, Submission, read_key};
use graywire_wire::{Direction, LinkFault, Symptom};
use job::Job;
use machine::{Machine, Process, can_run, eventually};
use nix::sys::signal::Signal;

/// Leaves an agent some capabilities, and the sysfs that a real machine has. Without one it would ask rtnetlink for its
/// counters, and stand still whenever another test changes a network.
macro_rules! only_with {
    ($capabilities:literal) => {
        concat!(
            "unshare -m sh -ec 'mount -t sysfs none /sys; exec \"$@\"' - setpriv --bounding-set=-all,",
            $capabilities
        )
    };
}

/// What the systemd unit leaves the agent.
const AS_UNIT: &str = only_with!("+net_raw,+net_admin,+bpf,+perfmon");

/// Whether the agent could load its programs. They need Linux 6.6 with BTF.
fn has_colours(agent: &Process) -> bool {
    agent.says("linked to");
    let is_lacking = agent.log().contains("unavailable");
    if is_lacking {
        let _ = writeln!(std::io::stderr(), "skipped a test of colours: {}", agent.log());
    }
    !is_lacking
}

fn pair() -> [Machine; 2] {
    let [a, b] = [Machine::new(), Machine::new()];
    a.connect("e0", &b, "e0");
    for (machine, host) in [(&a, 1), (&b, 2)] {
        machine.shell(&format!(
            "ip address add 10.9.0.{host}/24 dev e0; ip address add fd09::{host}/64 dev e0 nodad"
        ));
    }
    [a, b]
}

/// Sends 4 MB by TCP, and checks that it arrives.
fn transfer(from: &Machine, to: &Machine, address: &str) {
    let listener = to.within(|| TcpListener::bind((address, 0)).unwrap());
    let mut stream = from.within(|| TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let data: Vec<u8> = (0..4_000_000_u32).map(|at| (at % 251) as u8).collect();
    let (sent, mut received) = (data.clone(), Vec::new());
    let sender = std::thread::spawn(move || stream.write_all(&sent).unwrap());
    listener.accept().unwrap().0.read_to_end(&mut received).unwrap();
    sender.join().unwrap();
    assert!(received == data);
}

fn attached(machine: &Machine) -> usize {
    let count = |way| SchedClassifier::query_tcx("e0", way).unwrap().1.len();
    machine.within(|| count(TcAttachType::Ingress) + count(TcAttachType::Egress))
}

#[test]
fn colours_count_traffic_leave_it_intact_and_are_gone_with_the_agent() {
    if !can_run(&["setpriv", "nft"]) {
        return;
    }
    let [a, b] = pair();
    let [mut first, second] = [a.agent(AS_UNIT, ""), b.agent(AS_UNIT, "")];
    if !has_colours(&first) {
        return;
    }
    let is_colouring = || a.metric("colouring", "") + b.metric("colouring", "") == 2.0;
    eventually("colours", is_colouring);
    b.shell(
        "nft 'add table inet t; add chain inet t c { type filter hook input priority 0; };
         add rule inet t c ip dscp != 0 counter; add rule inet t c ip6 dscp != 0 counter'",
    );
    for address in ["10.9.0.2", "fd09::2"] {
        let counted = || a.metric("frames_total", "colours");
        let before = counted();
        eventually("the frames are counted", || {
            transfer(&a, &b, address);
            counted() - before > 5000.0
        });
    }
    assert_eq!(b.shell("nft list ruleset").matches("packets 0 ").count(), 2);
    assert_eq!((attached(&a), attached(&b)), (2, 2));

    drop(second);
    eventually("a killed agent leaves nothing", || attached(&b) == 0);
    transfer(&a, &b, "10.9.0.2");
    eventually("the neighbour is missed", || a.metric("neighbour", "") == 0.0);
    first.says("no agent answers at the other end");
    let _second = b.agent(AS_UNIT, "");
    eventually("colours again", is_colouring);
    assert!(!first.log().contains("verdict="));
    first.signal(Signal::SIGTERM);
    assert!(first.child.wait().unwrap().success());
    eventually("a stopped agent leaves nothing", || attached(&a) == 0);
}

#[test]
fn loss_is_found_with_and_without_ebpf_and_the_hook_is_told() {
    if !can_run(&["setpriv", "nft"]) {
        return;
    }
    for wrapper in [AS_UNIT, only_with!("+net_raw")] {
        let [a, wire, b] = [(); 3].map(|()| Machine::new());
        a.connect("e0", &wire, "left");
        b.connect("e7", &wire, "right");
        for (here, there) in [("left", "right"), ("right", "left")] {
            wire.shell(&format!(
                "nft 'add table netdev t; add chain netdev t {here} {{ type filter hook ingress device {here} priority 0; }};
                 add chain netdev t lose_{here}; add rule netdev t {here} jump lose_{here}; add rule netdev t {here} fwd to {there}'"
            ));
        }
        b.shell("printf '#!/bin/sh\\necho $GRAYWIRE_INTERFACE $GRAYWIRE_VERDICT $GRAYWIRE_DIRECTION >>told' >hook; chmod +x hook");
        let [first, second] = [a.agent(wrapper, ""), b.agent(AS_UNIT, "--hook ./hook")];
        first.says("linked to");
        second.says("linked to");
        assert!(wrapper == AS_UNIT || first.log().contains("eBPF is unavailable"));
        // On a busy kernel a new wire may carry nothing for seconds, and is rightly `unknown` until then.
        let told = || b.shell("touch told; cat told").replacen("e7 unknown\n", "", 1);
        eventually("it is fit", || told() == "e7 fit\n");
        b.shell("echo e7 fit >told");
        wire.shell("nft add rule netdev t lose_left numgen random mod 1000 lt 5 drop");
        first.says("interface=e0 verdict=sick symptom=lossy direction=sending");
        second.says("interface=e7 verdict=sick symptom=lossy direction=receiving");
        assert!((0.001..0.02).contains(&b.metric("link_loss_ratio", "")));
        wire.shell("nft flush chain netdev t lose_left");
        eventually("the hook", || {
            b.shell("cat told").starts_with("e7 fit\ne7 sick receiving\ne7 fit\n")
        });
        wire.shell("ip link set left down");
        first.says("symptom=no-carrier");
        wire.shell("ip link delete left");
        first.says("e0: gone");
    }
}

#[test]
fn loss_is_found_by_agents_that_have_no_sysfs() {
    if !can_run(&["setpriv", "nft"]) {
        return;
    }
    let [a, b] = [(); 2].map(|()| Machine::new());
    let wire = verdicts::cable([(&a, "e0"), (&b, "e0")]);
    let agents = [&a, &b].map(|it| it.agent("setpriv --bounding-set=-all,+net_raw", ""));
    wire.shell("nft add rule netdev t lose numgen random mod 200 0 drop");
    agents.iter().for_each(|it| it.says("symptom=lossy"));
}

#[test]
fn a_neighbour_with_another_key_is_no_neighbour() {
    if !can_run(&[]) {
        return;
    }
    let [a, b] = pair();
    b.shell("cp other key");
    let agents = [a.agent("", ""), b.agent("", "")];
    for (machine, agent) in [&a, &b].into_iter().zip(&agents) {
        agent.says("under another key");
        agent.says("no agent answers");
        assert_eq!(machine.metric("neighbour", "") + machine.metric("link_sick", ""), 0.0);
    }
    transfer(&a, &b, "10.9.0.2");
}

#[test]
fn a_submission_counts_once_and_only_under_the_key() {
    if !can_run(&["setpriv"]) {
        return;
    }
    let [a, _b] = pair();
    let agent = a.agent("setpriv --bounding-set=-all", "");
    agent.says("without CAP_NET_RAW");
    assert_eq!(a.attempt("$GRAYWIRE agent submit e0 --loss 0.01 --key-file other").0, 1);
    assert_eq!(a.attempt("$GRAYWIRE agent submit e9 --loss 0.01 --key-file key").0, 2);

    let key = read_key(&a.folder.path().join("key")).unwrap();
    let socket = a.within(|| UdpSocket::bind("127.0.0.1:0").unwrap());
    let to = SocketAddr::from(([127, 0, 0, 1], graywire_agent::DEFAULT_PORT));
    let ask = |packet: &[u8]| {
        let mut buffer = [0; 512];
        let length = socket.send_to(packet, to).and_then(|_| socket.recv(&mut buffer)).unwrap();
        Message::open(&buffer[..length], key).unwrap()
    };
    let (symptom, direction) = (Symptom::Lossy, Direction::Both);
    let fault =
        Some(LinkFault { symptom, direction, loss_ppm: 7000, delay_us: 0, hold_ms: 600_000 });
    let submission = Submission { interface: "10.9.0.1".into(), fault };
    let sealed =
        |ticket| Message::Submit { nonce: 1, ticket, submission: submission.clone() }.seal(key);
    let Message::Ticket { ticket, .. } = ask(&sealed(None)) else { panic!() };
    let packet = sealed(Some(ticket));
    for at in 0..packet.len() {
        let mut bent = packet.clone();
        bent[at] ^= 1;
        socket.send_to(&bent, to).and(socket.send_to(&packet[..at], to)).unwrap();
    }
    assert_eq!(a.metric("link_sick", ""), 0.0);
    assert_eq!(ask(&packet), Message::Receipt { nonce: 1, interface: Some("e0".into()) });
    assert_eq!(a.metric("link_loss_ratio", ""), 0.007);
    a.shell("$GRAYWIRE agent submit e0 --clear --key-file key");
    assert!(matches!(ask(&packet), Message::Ticket { .. }));
    assert_eq!(a.metric("link_sick", ""), 0.0);

    a.shell("$GRAYWIRE agent submit e0 --loss 1 --seconds 1 --key-file key");
    eventually("it lapses", || agent.log().matches("verdict=fit").count() == 2);
    std::fs::write(a.folder.path().join("metrics"), a.metrics()).unwrap();
    a.shell("if command -v promtool; then promtool check metrics <metrics; fi");
}

#[test]
fn a_job_obeys_a_verdict_for_as_long_as_its_agent_lives() {
    if !can_run(&[]) {
        return;
    }
    let [host, switch] = pair();
    host.connect("e1", &switch, "e1");
    host.shell("ip address add 10.9.1.1/24 dev e1");
    let left = [(); 2].map(|()| Arc::new(Mutex::new(Vec::new())));
    let join = |rank: usize| {
        let lookup = |name: &str| match name {
            "RANK" => Some(rank.to_string()),
            "GRAYWIRE_LAUNCH" => Some("test".into()),
            "WORLD_SIZE" => Some("2".into()),
            "MASTER_ADDR" => Some("10.9.0.1".into()),
            "GRAYWIRE_KEY" => Some("a secret for this job alone".into()),
            "MASTER_PORT" => Some("9100".into()),
            "GRAYWIRE_INTERFACES" => Some("e0,e1".into()),
            _ => None,
        };
        let world =
            host.within(|| Communicator::connect(Settings::from_lookup(lookup).unwrap()).unwrap());
        let left = Arc::clone(&left[rank]);
        world.observe(move |_, event| match *event {
            Event::Excluded { link } => left.lock().unwrap().push(link),
            Event::Restored { link } => left.lock().unwrap().retain(|&it| it != link),
            _ => {}
        });
        world
    };
    let [_first, second] = std::thread::scope(|scope| {
        [0, 1].map(|rank| scope.spawn(move || join(rank))).map(|it| it.join().unwrap())
    });
    let have_left = |links: &[u32]| left.iter().all(|it| *it.lock().unwrap() == links);

    // The agents start after the job, and the verdict is given to the one at the other end of the link.
    let (own, far) = (host.agent("", ""), switch.agent("", ""));
    far.says("e1: linked to");
    switch.shell("$GRAYWIRE agent submit e1 --loss 0.02 --seconds 600 --key-file key");
    eventually("the link is left", || have_left(&[1]));
    own.signal(Signal::SIGSTOP);
    eventually("a stopped agent's verdict lapses", || have_left(&[]));
    own.signal(Signal::SIGCONT);
    eventually("the link is left again", || have_left(&[1]));
    drop(own);
    eventually("a dead agent's verdict ends", || have_left(&[]));
    let own = host.agent("", "");
    eventually("a new agent is obeyed", || have_left(&[1]));
    drop(far);
    eventually("a dead neighbour's verdict ends", || have_left(&[]));

    host.shell("$GRAYWIRE agent submit e1 --loss 0.02 --seconds 600 --key-file key");
    eventually("the host's own agent is obeyed", || have_left(&[1]));
    drop((second, own));
    let _second = join(1);
    eventually("a new rank withdraws its predecessor's verdict", || {
        left[0].lock().unwrap().is_empty()
    });
}

#[test]
fn the_systemd_unit_is_sound() {
    if !can_run(&["systemd-analyze"]) {
        return;
    }
    let unit =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/agent/deploy/graywire-agent.service");
    let check = format!(
        "grep -qx 'CapabilityBoundingSet=CAP_NET_RAW CAP_NET_ADMIN CAP_BPF CAP_PERFMON' {unit}
         sed \"s|/usr/local/bin/graywire|$GRAYWIRE|\" {unit} >it.service; systemd-analyze verify ./it.service"
    );
    assert!(!Machine::new().shell(&check).contains("it.service"));
}
