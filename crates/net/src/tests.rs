use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Config, Network, NicMap};
use nix::sys::socket::{setsockopt, sockopt};

use super::*;

#[path = "../../graywire/tests/skipping/mod.rs"]
mod skipping;

const WIRING: NicConfig = NicConfig {
    key: Key([1; 16]),
    endpoint: 0,
    incarnation: 0,
    datagram_bytes: 1400,
    frame_bytes: 1024,
};

struct Alone;

impl graywire_engine::Neighbours for Alone {}

impl graywire_engine::Board for Alone {
    fn publish(&self, _: usize, _: u64) {}
    fn word_of(&self, _: Rank, _: usize) -> u64 {
        0
    }
}

/// The first rank of so many `servers`, and its socket.
fn first_rank(servers: u32) -> (Engine, Arc<NicMap>, SharedHeap, DatagramSocket) {
    let (heap, _file) = SharedHeap::create(1).unwrap();
    let layout = Layout::uniform(servers, 1, servers);
    let map = Arc::new(NicMap::one_each(Arc::new(layout)));
    let network = Network {
        fabric: None,
        rate: None,
        link_delay: Duration::from_micros(25),
        frame_bytes: 1024,
        queue_bytes: 1 << 20,
        cross_rail: true,
        uplinks: Default::default(),
        has_wires: false,
        scale: Default::default(),
    };
    let config = Config::first(0, map.clone(), WIRING.key, Default::default(), network);
    let engine = Engine::new(config, Arc::new(heap.clone()), Arc::new(Alone), now());
    (engine, map, heap, DatagramSocket::bind(([127, 0, 0, 1], 0).into()).unwrap())
}

#[test]
fn a_socket_is_left_unread_once_its_time_is_up() {
    let (mut engine, _, heap, socket) = first_rank(2);
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    (0..50).for_each(|_| _ = stranger.send_to(&[0], socket.address().unwrap()).unwrap());
    let route = Destination::Direct(Vec::new());
    let no_time = ReadAllowance { shares: u32::MAX, hurry_at: Time::ZERO };
    UdpNic::new(socket, &route, WIRING, heap).receive(&route, engine.carrier(0), 0, no_time);
    assert!(engine.carrier(0).frames_invalid < 25);
}

/// Five senders each send half of what a stock socket holds, before any is read. The engine counts each datagram as invalid.
#[test]
fn a_stock_kernels_lanes_hold_more_than_one_socket_and_all_are_read() {
    let (mut engine, map, heap, socket) = first_rank(5);
    setsockopt(&socket, sockopt::RcvBuf, &212_992).unwrap();
    let (mut address, route) = (socket.address().unwrap(), Destination::Direct(Vec::new()));
    let mut set = SocketSet::new(vec![socket], map, route, WIRING, &heap).unwrap();
    for expected in [400, 800] {
        for last in 10..15 {
            let sender = UdpSocket::bind(SocketAddr::from(([127, 0, 0, last], 0))).unwrap();
            (0..80).for_each(|_| _ = sender.send_to(&[0; 1400], address).unwrap());
        }
        let until = now() + Duration::from_secs(30);
        while engine.carrier(0).frames_invalid < expected && now() < until {
            set.receive(&mut engine, Time::NEVER);
        }
        assert_eq!(engine.carrier(0).frames_invalid, expected);
        address = set.rebind(0, [127, 0, 0, 2].into()).unwrap();
    }
}

#[test]
fn a_threads_sockets_have_one_port_where_they_can() {
    let addresses = [1, 2, 3, 3].map(|it| [127, 9, 9, it].into());
    let sockets = DatagramSocket::bind_each(addresses.into_iter(), None).unwrap();
    let ports = Vec::from_iter(sockets.iter().map(|it| it.address().unwrap().port()));
    assert!(ports[..3] == [ports[0]; 3] && ports[3] != ports[0], "{ports:?}");
}

fn ip(script: &str) -> bool {
    let command = format!("ip -batch - <<END\n{script}\nEND");
    std::process::Command::new("sh").args(["-c", &command]).status().unwrap().success()
}

fn bytes_read() -> usize {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.split_whitespace().nth(1).unwrap().parse().unwrap()
}

#[test]
fn a_neighbour_is_looked_up_without_reading_all_the_others() {
    if nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).is_err() {
        return skipping::skip("there is no network of its own");
    }
    assert!(ip("link add name near up type veth peer name far\nlink set dev far up"));
    assert!(ip("address add 10.0.0.1/24 dev near"));
    let known = |it: u32| std::net::Ipv4Addr::from(0x0a01_0000 + it);
    let entry = |it| format!("neigh add {} lladdr 02:00:00:00:00:01 dev near\n", known(it));
    assert!(ip(&String::from_iter((1..=1000).map(entry))));
    let socket = DatagramSocket::bind(([10, 0, 0, 1], 0).into()).unwrap();
    socket.leave_by(Some("near"));

    // No route leads to any of these, so each is admitted only if ARP has found it.
    let (mut neighbours, before) = (Neighbours::default(), bytes_read());
    let mut admits = |it| neighbours.admit(now(), &socket, (known(it), 9).into(), false);
    assert_eq!([1, 1000, 1001].map(&mut admits), [true, true, false]);
    assert!(bytes_read() - before < 1000);
    assert_eq!(
        [1, 1001, 1002].map(|it| socket.arp_entry(known(it))),
        [Some(true), Some(false), None]
    );
}
