//! What the layers above count on, tried on the `tcp` provider. These skip themselves without libfabric.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use graywire_ofi::{Endpoint, MAX_BYTES, QUEUE_BYTES};
use graywire_transport::PrivateHeap;
use socket2::{Domain, Socket, Type};

const ANY_PORT: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

fn open<const N: usize>() -> Option<[Endpoint; N]> {
    match Endpoint::open("tcp", ANY_PORT) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        _ => Some([(); N].map(|()| Endpoint::open("tcp", ANY_PORT).unwrap())),
    }
}

fn turn(endpoint: &mut Endpoint) -> Vec<Vec<u8>> {
    let mut arrived = Vec::new();
    while endpoint.receive(&PrivateHeap, |block, bytes| arrived.push(block.freeze(bytes).to_vec()))
    {
    }
    endpoint.flush();
    arrived
}

/// What `to` receives, up to and including `last`.
fn until(from: &mut Endpoint, to: &mut Endpoint, last: &[u8]) -> Vec<Vec<u8>> {
    let (began, mut arrived) = (Instant::now(), Vec::new());
    while !arrived.iter().any(|it| it == last) {
        assert!(began.elapsed() < Duration::from_secs(30), "only {} arrived", arrived.len());
        turn(from);
        arrived.extend(turn(to));
    }
    arrived
}

#[test]
fn datagrams_of_every_size_arrive_whole_and_once() {
    let Some([mut from, mut to]) = open() else { return };
    for bytes in (0..=16).flat_map(|bits| [(1 << bits) - 1, 1 << bits]).skip(1) {
        let datagram = Vec::from_iter((0..bytes).map(|at| (at * 7 + bytes) as u8));
        from.send(to.address().unwrap(), datagram.clone());
        assert!(until(&mut from, &mut to, &datagram) == [datagram], "{bytes} bytes");
    }
}

#[test]
fn peers_that_never_answer_hold_up_no_other() {
    let Some([mut from, mut to, mut stopped]) = open() else { return };
    from.send(stopped.address().unwrap(), vec![1]);
    until(&mut from, &mut stopped, &[1]);
    let mute = TcpListener::bind(ANY_PORT).unwrap();
    // It refuses connections, and keeps the port from the other tests.
    let closed = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    closed.bind(&ANY_PORT.into()).unwrap();
    let gone = closed.local_addr().unwrap().as_socket().unwrap();
    for peer in [stopped.address().unwrap(), mute.local_addr().unwrap(), gone].repeat(500) {
        from.send(peer, vec![2; MAX_BYTES]);
        turn(&mut from);
    }
    from.send(to.address().unwrap(), vec![3]);
    assert_eq!(until(&mut from, &mut to, &[3]), [[3]]);
}

#[test]
fn what_does_not_fit_a_peers_queue_is_dropped() {
    let Some([mut from, mut to]) = open() else { return };
    let fitting = QUEUE_BYTES / MAX_BYTES;
    (0..2 * fitting).for_each(|at| from.send(to.address().unwrap(), vec![at as u8; MAX_BYTES]));
    let mut arrived = until(&mut from, &mut to, &[fitting as u8 - 1; MAX_BYTES]);
    turn(&mut from);
    from.send(to.address().unwrap(), vec![u8::MAX; MAX_BYTES]);
    arrived.extend(until(&mut from, &mut to, &[u8::MAX; MAX_BYTES]));
    assert_eq!(arrived.len(), fitting + 1);
}

#[test]
#[allow(unsafe_code)]
fn an_arrival_ends_a_sleep() {
    let Some([mut from, mut to]) = open() else { return };
    from.send(to.address().unwrap(), vec![1]);
    until(&mut from, &mut to, &[1]);
    while !(turn(&mut to).is_empty() && to.may_sleep()) {}
    let mut wait = libc::pollfd { fd: to.as_fd().as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: there is one descriptor, and it is open.
    let mut is_readable = |ms| unsafe { libc::poll(&raw mut wait, 1, ms) } == 1;
    assert!(!is_readable(0));
    from.send(to.address().unwrap(), vec![2]);
    turn(&mut from);
    assert!(is_readable(30_000));
}

#[test]
fn a_provider_that_is_missing_is_named() {
    if open::<0>().is_some() {
        let error = Endpoint::open("none-such", ANY_PORT).err().unwrap();
        assert!(error.to_string().contains("none-such"), "{error}");
    }
}

/// A path to `to` that goes dead once it has carried so many bytes. Its thread then ends.
fn dying_path(to: SocketAddr, bytes: u64) -> (SocketAddr, JoinHandle<TcpStream>) {
    let listener = TcpListener::bind(ANY_PORT).unwrap();
    let address = listener.local_addr().unwrap();
    let carry = move || {
        let (near, mut far) = (listener.accept().unwrap().0, TcpStream::connect(to).unwrap());
        let [mut back, mut forth] = [&far, &near].map(|it| it.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut back, &mut forth));
        assert_eq!(std::io::copy(&mut near.take(bytes), &mut far).unwrap(), bytes);
        far
    };
    (address, std::thread::spawn(carry))
}

/// Sixteen of them once took every buffer, and one was enough to crash the close.
#[test]
fn datagrams_that_never_end_hold_up_no_other() {
    let Some([mut from, mut to]) = open() else { return };
    let (mut held, bytes) = (Vec::new(), to.whole_bytes());
    for mut peer in open::<24>().unwrap() {
        let (address, path) = dying_path(to.address().unwrap(), bytes as u64 / 2);
        peer.send(address, vec![2; bytes]);
        let began = Instant::now();
        while !path.is_finished() {
            assert!(began.elapsed() < Duration::from_secs(30), "{} peers stop it", held.len());
            drop([turn(&mut peer), turn(&mut to)]);
        }
        to.send(peer.address().unwrap(), vec![1]);
        held.push((peer, path.join().unwrap()));
    }
    turn(&mut to);
    from.send(to.address().unwrap(), vec![3]);
    until(&mut from, &mut to, &[3]);
}

#[test]
fn an_endpoint_that_requires_a_secret_takes_connections_only_from_its_holders() {
    let Some([mut from, mut to, mut other]) = open() else { return };
    for (endpoint, secret) in [(&mut from, 1), (&mut to, 2), (&mut other, 2)] {
        assert!(endpoint.require([secret; 16]).unwrap());
    }
    to.require([1; 16]).unwrap();
    let address = to.address().unwrap();
    let refusal = TcpStream::connect_timeout(&address, Duration::from_millis(200)).unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::TimedOut);
    from.send(address, vec![1]);
    until(&mut from, &mut to, &[1]);
    other.send(address, vec![0]);
    for number in 0..1000_u16 {
        turn(&mut other);
        from.send(address, number.to_le_bytes().into());
        assert_eq!(until(&mut from, &mut to, &number.to_le_bytes()), [number.to_le_bytes()]);
    }
}

#[test]
fn a_stranger_who_takes_a_dead_peers_port_is_not_spoken_to() {
    let Some([mut from]) = open() else { return };
    from.require([1; 16]).unwrap();
    let stranger = TcpListener::bind(ANY_PORT).unwrap();
    stranger.set_nonblocking(true).unwrap();
    let began = Instant::now();
    while began.elapsed() < Duration::from_millis(2500) {
        from.send(stranger.local_addr().unwrap(), vec![1]);
        turn(&mut from);
        assert!(stranger.accept().is_err(), "a stranger was spoken to");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn signed_endpoints_of_many_threads_reach_one_peer_over_either_family() {
    for any in [ANY_PORT, (std::net::Ipv6Addr::LOCALHOST, 0).into()] {
        let Ok(mut to) = Endpoint::open("tcp", any) else { continue };
        assert!(to.require([1; 16]).unwrap());
        let (address, is_done) = (to.address().unwrap(), &AtomicBool::new(false));
        let refusal = TcpStream::connect_timeout(&address, Duration::from_millis(200)).unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::TimedOut);
        let (began, mut heard) = (Instant::now(), BTreeSet::new());
        std::thread::scope(|scope| {
            for number in 0..6 {
                scope.spawn(move || {
                    let mut from = Endpoint::open("tcp", any).unwrap();
                    assert!(from.require([1; 16]).unwrap());
                    while !is_done.load(Relaxed) {
                        from.send(address, vec![number]);
                        turn(&mut from);
                        std::thread::sleep(Duration::from_millis(1));
                    }
                });
            }
            while heard.len() < 6 && began.elapsed() < Duration::from_secs(60) {
                heard.extend(turn(&mut to));
            }
            is_done.store(true, Relaxed);
        });
        assert_eq!(heard.len(), 6);
    }
}
