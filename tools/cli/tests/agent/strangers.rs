//! Other users of an agent's machine, and whoever can reach its ports.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use socket2::{Domain, SockAddr, Socket, Type};

use crate::machine::{Machine, can_run, eventually};
use crate::verdicts::cable;
use crate::{Job, pair};

fn agent_s_socket() -> (Socket, SockAddr) {
    let name = format!("\0{}", graywire_wire::AGENT_SOCKET);
    (Socket::new(Domain::UNIX, Type::SEQPACKET, None).unwrap(), SockAddr::unix(name).unwrap())
}

#[test]
fn no_client_holds_up_the_metrics_or_is_given_more_than_a_little() {
    if !can_run(&["prlimit"]) {
        return;
    }
    let [a, _b] = pair();
    let _agent = a.agent("prlimit --nofile=128:128", "");
    let dial = || a.within(|| TcpStream::connect("127.0.0.1:9465").unwrap());
    let mut endless = dial();
    assert!((0..64).any(|_| endless.write_all(&[b'A'; 1 << 20]).is_err()));
    let idle = Vec::from_iter((0..120).map(|_| dial()));
    let mut unfinished = dial();
    unfinished.write_all(b"GET /metrics HTTP/1.1\r\nContent-Length: 100000\r\n\r\n").unwrap();
    a.shell("$GRAYWIRE agent submit e0 --loss 0.01 --key-file key");
    assert_eq!(a.metric("link_sick", ""), 1.0);
    idle[0].set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!((&idle[0]).read(&mut [0]).unwrap(), 0);
}

#[test]
fn another_user_s_connections_crowd_out_no_job() {
    if !can_run(&[]) {
        return;
    }
    let [host, _switch] = Job::network();
    let agent = host.agent("", "");
    let subscribe = |_| {
        let (socket, address) = agent_s_socket();
        socket.connect(&address).map(|()| socket).unwrap()
    };
    let _held = host.as_nobody(|| Vec::from_iter((0..512).map(subscribe)));
    eventually("it is full", || host.metric("subscribers", "") == 512.0);
    let job = Job::start(&host);
    host.shell("$GRAYWIRE agent submit e1 --loss 0.02 --key-file key");
    eventually("the link is left", || job.has_left(&[1]));
    agent.says("user 65534's");
}

#[test]
fn another_user_who_has_its_name_and_ports_keeps_no_agent_from_serving() {
    if !can_run(&[]) {
        return;
    }
    let [host, switch] = Job::network();
    let held = host.as_nobody(|| {
        let (socket, address) = agent_s_socket();
        socket.bind(&address).unwrap();
        let udp = UdpSocket::bind(("0.0.0.0", graywire_agent::DEFAULT_PORT)).unwrap();
        (socket, udp, TcpListener::bind("127.0.0.1:9465").unwrap())
    });
    let own = host.start("$GRAYWIRE agent 'e*' --key-file key --metrics 127.0.0.1:9465");
    let (job, far) = (Job::start(&host), switch.agent("", ""));
    far.says("e1: linked to");
    switch.shell("$GRAYWIRE agent submit e1 --loss 0.02 --key-file key");
    eventually("the link is left", || job.has_left(&[1]));
    drop(held);
    own.says("serving");
    own.says("listening on 0.0.0.0");
    host.shell("$GRAYWIRE agent submit e0 --clear --key-file key");
    assert!(
        host.attempt("$GRAYWIRE agent e0 --key-file key").1.contains("is another agent running?")
    );
}

#[test]
fn another_user_who_may_write_its_state_condemns_no_link_and_empties_no_file() {
    if !can_run(&["nft"]) {
        return;
    }
    let [a, b] = [(); 2].map(|()| Machine::new());
    a.connect("e0", &b, "e0");
    let wire = cable([(&a, "e1"), (&b, "e1")]);
    let (near, far) = (a.agent("", ""), b.agent("", ""));
    near.says("e1: linked to");
    wire.shell("nft add rule netdev t lose drop");
    eventually("it is kept", || a.attempt("ls silent/e1-*").0 == 0);
    drop((near, far));
    wire.shell("nft flush chain netdev t lose");
    let path = a.shell("chown 65534 silent; ls silent/e1-*");
    let near = a.agent("", "");
    assert_eq!(a.metric("link_sick", ""), 0.0);

    a.shell(&format!("ln -sf ../other {path}"));
    let _far = b.agent("", "");
    near.says("e1: linked to");
    wire.shell("nft add rule netdev t lose drop");
    near.says("cannot keep a verdict");
    a.shell("test -s other");
}

#[test]
#[should_panic = "known issue"]
fn known_issue_any_host_with_the_key_can_take_anothers_link_out() {
    assert!(can_run(&[]), "known issue, not run");
    let [victim, other] = crate::pair();
    let switch = crate::machine::Machine::new();
    victim.connect("e1", &switch, "e1");
    let _agent = victim.agent("", "");
    other.attempt("$GRAYWIRE agent submit e1 --loss 1 --to 10.9.0.1 --key-file key");
    assert!(victim.metric("link_sick", "") == 0.0, "known issue: it was obeyed");
}
