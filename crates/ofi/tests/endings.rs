//! What is left of an endpoint that has gone. This has a process to itself, since it forks.

#![allow(unsafe_code)]

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use graywire_ofi::Endpoint;
use graywire_transport::PrivateHeap;

/// One test's child must not have the other's sockets.
static TURN: Mutex<()> = Mutex::new(());

fn open(port: u16) -> std::io::Result<Endpoint> {
    let mut endpoint = Endpoint::open("tcp", SocketAddr::from(([127, 0, 17, 1], port)))?;
    endpoint.require([1; 16]).map(|_| endpoint)
}

fn pass(from: &mut Endpoint, to: &mut Endpoint, byte: u8) {
    let (began, mut has_arrived) = (Instant::now(), false);
    while !has_arrived {
        assert!(began.elapsed() < Duration::from_secs(40), "it is refused as a duplicate");
        from.send(to.address().unwrap(), vec![byte]);
        from.flush();
        from.receive(&PrivateHeap, |_, _| {});
        to.receive(&PrivateHeap, |block, _| has_arrived |= (*block).as_ref()[0] == byte);
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[test]
fn a_forked_child_keeps_neither_a_port_nor_a_connection() {
    let _turn = TURN.lock();
    let [Ok(mut from), Ok(mut to)] = [open(0), open(0)] else { return };
    pass(&mut from, &mut to, 1);
    // SAFETY: the child only waits to be killed, which the end of this thread does.
    unsafe {
        if libc::fork() == 0 {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            libc::sleep(60);
            libc::_exit(0);
        }
    }
    let port = from.address().unwrap().port();
    drop(from);
    pass(&mut open(port).unwrap(), &mut to, 2);
}

/// Both have this process's id, as a container's process and its replacement may have one id.
#[test]
fn an_endpoint_replaces_one_that_went_without_a_word() {
    let _turn = TURN.lock();
    // SAFETY: it takes no pointer. It needs root.
    if unsafe { libc::unshare(libc::CLONE_NEWNET) } != 0 {
        return;
    }
    let shell = |line| assert!(Command::new("sh").args(["-ec", line]).status().unwrap().success());
    shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries");
    let [Ok(mut from), Ok(mut to)] = [open(20000), open(20001)] else { return };
    pass(&mut from, &mut to, 1);
    shell("ip link set lo down");
    drop(from);
    shell("while ss -Htn state fin-wait-1 | grep -q .; do sleep 0.1; done; ip link set lo up");
    pass(&mut open(20000).unwrap(), &mut to, 2);
}
