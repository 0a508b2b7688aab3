//! What subscribers are told of the links that an agent is judging.

use std::io::Read;

use graywire_wire::{AGENT_REQUEST, AGENT_SOCKET};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::Job;
use crate::machine::{Machine, can_run, eventually};

fn subscribe(machine: &Machine) -> Socket {
    let socket = machine.within(|| Socket::new(Domain::UNIX, Type::SEQPACKET, None).unwrap());
    socket.connect(&SockAddr::unix(format!("\0{AGENT_SOCKET}")).unwrap()).unwrap();
    socket.set_nonblocking(true).map(|()| socket).unwrap()
}

fn next(mut socket: &Socket) -> Option<String> {
    let mut packet = [0; 512];
    let length = socket.read(&mut packet).ok()?;
    Some(String::from_utf8_lossy(&packet[..length]).into())
}

#[track_caller]
fn is_told(socket: &Socket, packet: &str) {
    eventually(packet, || std::iter::from_fn(|| next(socket)).take(64).any(|it| it == packet));
}

#[test]
fn only_a_subscriber_that_asks_is_told_which_links_are_watched() {
    if !can_run(&[]) {
        return;
    }
    let [host, switch] = Job::network();
    let _own = host.agent("", "");
    let [asker, old] = [(); 2].map(|()| subscribe(&host));
    asker.send(AGENT_REQUEST).unwrap();
    let far = switch.start("$GRAYWIRE agent e1 --key-file key --state .");
    // It is repeated.
    (0..2).for_each(|_| is_told(&asker, r#"[{},["e1"]]"#));
    drop(far);
    is_told(&asker, "[{},[]]");
    let packets = Vec::from_iter(std::iter::from_fn(|| next(&old)).take(64));
    assert!(!packets.is_empty() && packets.iter().all(|it| it.starts_with('{')), "{packets:?}");
}
