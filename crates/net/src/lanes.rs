//! More receive buffers behind one port, by `SO_REUSEPORT`, where the kernel allows a socket only a small one.
//!
//! A stock kernel's buffer holds three pieces, and all of a NIC's senders would have to share those. So a NIC
//! may have several sockets, its *lanes*, and the kernel chooses one by a datagram's source. A sender keeps to
//! one lane, so its frames stay in order. The transport shares out each lane by itself.
//! See `journal/network-cost.md`.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use graywire_plan::Layout;
use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit};

use super::socket::DatagramSocket;

/// With so much, a buffer gives each of a rank's usual peers room for several pieces.
const AMPLE_BYTES: usize = 2 << 20;
/// How many lanes a NIC may have. Hosts whose addresses are evenly spaced spread evenly over a prime number.
const COUNTS: [usize; 4] = [3, 5, 7, 13];

/// A sum has one sender on each server, and three that chance has put in one lane can still send trains.
const FEW_SERVERS: u32 = 4;

/// How many lanes of `queue_bytes` a NIC needs in a job of these `ranks`.
pub fn count(queue_bytes: usize, ranks: &Layout) -> usize {
    let sources = if goes_by_port(ranks) { ranks.size() } else { ranks.servers() } as usize;
    if queue_bytes >= AMPLE_BYTES || ranks.servers() == 1 || sources <= 2 {
        return 1;
    }
    COUNTS.into_iter().find(|&it| it >= sources).unwrap_or(COUNTS[COUNTS.len() - 1])
}

/// Whether to leave the choice to the kernel's hash, which tells a server's ranks apart too, as an all-to-all needs.
fn goes_by_port(ranks: &Layout) -> bool {
    ranks.servers() <= FEW_SERVERS && ranks.size() > ranks.servers()
}

/// The sockets that `first` needs beside it. If they cannot be had all is well, only slower.
pub(crate) fn open(first: &DatagramSocket, ranks: &Layout) -> Vec<DatagramSocket> {
    let count = first.queue_bytes().map_or(1, |it| count(it, ranks));
    if count == 1 || !first.is_bound() {
        return Vec::new();
    }
    let open = |_| first.on_same_port().ok().filter(leaves_room);
    let others: Option<Vec<_>> = (1..count).map(open).collect();
    others.filter(|_| goes_by_port(ranks) || steer(first, count).is_ok()).unwrap_or_default()
}

/// Whether three quarters of `ulimit -n` are left for the program. A new descriptor has the lowest free number.
fn leaves_room(socket: &DatagramSocket) -> bool {
    let number = socket.as_fd().as_raw_fd() as u64;
    getrlimit(Resource::RLIMIT_NOFILE).is_ok_and(|(limit, _)| number < limit / 4)
}

/// Has the kernel choose among `count` lanes by the last 32 bits of the source address. Classic BPF needs no privilege.
fn steer(first: &DatagramSocket, count: usize) -> io::Result<()> {
    let step = |code: u32, k: u32| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let source_at = if first.address()?.is_ipv4() { 12 } else { 20 };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, (libc::SKF_NET_OFF + source_at) as u32),
        step(libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, count as u32),
        step(libc::BPF_RET | libc::BPF_A, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the program and its steps outlive the call, and are as long as they are said to be.
    let result = unsafe {
        libc::setsockopt(
            first.as_fd().as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_ATTACH_REUSEPORT_CBPF,
            (&raw const program).cast(),
            size_of_val(&program) as _,
        )
    };
    Ok(Errno::result(result).map(drop)?)
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv6Addr, UdpSocket};

    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
    use nix::sys::socket::{MsgFlags, recv, setsockopt, sockopt};

    use super::*;

    fn stock_lanes(ip: IpAddr, ranks: Layout) -> Option<Vec<DatagramSocket>> {
        let first = DatagramSocket::bind((ip, 0).into()).ok()?;
        setsockopt(&first, sockopt::RcvBuf, &212_992).unwrap();
        let mut lanes = open(&first, &ranks);
        lanes.insert(0, first);
        Some(lanes)
    }

    /// The lane that gets a datagram from a new port of this address.
    fn lane_of(lanes: &[DatagramSocket], ip: IpAddr) -> usize {
        UdpSocket::bind((ip, 0)).unwrap().send_to(&[1], lanes[0].address().unwrap()).unwrap();
        let mut all =
            Vec::from_iter(lanes.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)));
        assert_eq!(poll(&mut all, PollTimeout::from(30_000_u16)), Ok(1));
        let has_it =
            |it: &DatagramSocket| recv(it.as_fd().as_raw_fd(), &mut [0], MsgFlags::empty()).is_ok();
        lanes.iter().position(has_it).unwrap()
    }

    #[test]
    fn the_ranks_of_one_server_spread_over_the_lanes_if_servers_are_few() {
        for (servers, is_spread) in [(2, true), (8, false)] {
            let ranks = Layout::uniform(servers, 8, servers);
            let lanes = stock_lanes([127, 0, 0, 1].into(), ranks).unwrap();
            let mut found = Vec::from_iter((0..50).map(|_| lane_of(&lanes, [127, 0, 0, 2].into())));
            found.dedup();
            assert_eq!(found.len() > 1, is_spread);
        }
    }

    #[test]
    fn each_sender_keeps_to_a_lane_of_its_own_and_nobody_else_can_have_the_port() {
        let lanes = stock_lanes([127, 0, 0, 1].into(), Layout::uniform(4, 1, 4)).unwrap();
        let found = || [2, 3, 4, 5, 6].map(|last| lane_of(&lanes, [127, 0, 0, last].into()));
        let mut first = found();
        assert!((0..10).all(|_| found() == first));
        first.sort_unstable();
        assert_eq!(first, [0, 1, 2, 3, 4]);
        assert!(DatagramSocket::bind_freely(lanes[0].address().unwrap()).is_err());
        if let Some(lanes) = stock_lanes(Ipv6Addr::LOCALHOST.into(), Layout::uniform(4, 1, 4)) {
            assert!((0..10).all(|_| lane_of(&lanes, Ipv6Addr::LOCALHOST.into()) == 1));
        }
    }
}
