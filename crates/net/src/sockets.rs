//! All of a rank's sockets.
//!
//! The preferred one is read in every turn. The others are often idle, so they wait in an epoll set, and cost one
//! system call a turn between them.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use graywire_engine::NicMap;
use graywire_os::now;
use graywire_os::tuning::HURRIED_BYTES;
use graywire_shm::heap::SharedHeap;
use graywire_wire::{Rank, Time};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};

use super::allowance::ReadAllowance;
use super::ofi::OfiNic;
use super::socket::DatagramSocket;
use super::source_ports::SourcePorts;
use super::{Carriers, Destination, NicConfig, UdpNic};

pub struct SocketSet {
    map: Arc<NicMap>,
    rank: Rank,
    route: Destination,
    /// In the order of the rank's endpoints.
    nics: Vec<UdpNic>,
    /// If there are any, they take the sockets' places.
    ofi_nics: Vec<OfiNic>,
    preferred: usize,
    others: Epoll,
    ready: Vec<EpollEvent>,
}

impl SocketSet {
    /// `wiring` is that of the preferred endpoint.
    pub fn new(
        sockets: Vec<DatagramSocket>,
        map: Arc<NicMap>,
        route: Destination,
        wiring: NicConfig,
        heap: &SharedHeap,
    ) -> std::io::Result<Self> {
        let rank = map.rank_of(wiring.endpoint);
        let endpoints = map.endpoints_of(rank);
        let others = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let (mut nics, mut preferred) = (Vec::new(), 0);
        for (index, (socket, &endpoint)) in sockets.into_iter().zip(endpoints).enumerate() {
            match endpoint == wiring.endpoint {
                true => preferred = index,
                false => others.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, index as u64))?,
            }
            nics.push(UdpNic::new(socket, &route, NicConfig { endpoint, ..wiring }, heap.clone()));
        }
        let (ofi_nics, ready) = Default::default();
        let mut set = Self { map, rank, route, nics, ofi_nics, preferred, others, ready };
        (0..set.nics.len()).try_for_each(|index| set.open_lanes(index))?;
        Ok(set)
    }

    /// Gives the NIC of this `index` its lanes, if it is one that the rank uses while all is well.
    fn open_lanes(&mut self, index: usize) -> std::io::Result<()> {
        let nic = self.map.nic_of(self.map.endpoints_of(self.rank)[index]);
        let is_home = !self.has_leaf() && self.map.homes_of(self.rank).contains(&nic);
        for lane in &self.nics[index].lanes {
            let _ = self.others.delete(lane);
        }
        self.nics[index].open_lanes(is_home.then(|| &**self.map.ranks()));
        for (lane, socket) in (1..).zip(&self.nics[index].lanes) {
            self.others
                .add(socket, EpollEvent::new(EpollFlags::EPOLLIN, lane << 32 | index as u64))?;
        }
        let sockets: usize = self.nics.iter().map(|it| 1 + it.lanes.len()).sum();
        self.ready.resize(sockets - 1, EpollEvent::empty());
        Ok(())
    }

    /// Sends by these `endpoints`, one for each socket, unless there are none.
    pub fn with_ofi(
        mut self,
        endpoints: Vec<graywire_ofi::Endpoint>,
        wiring: NicConfig,
        heap: &SharedHeap,
    ) -> std::io::Result<Self> {
        for (index, endpoint) in (0..).zip(endpoints) {
            self.others.add(&endpoint, EpollEvent::new(EpollFlags::EPOLLIN, index))?;
            self.ofi_nics.push(OfiNic::new(endpoint, wiring, heap.clone()));
        }
        Ok(self)
    }

    /// Lets each frame leave from the port that stands for its path, wherever plain switches may be on the way.
    pub fn vary_source_ports(&mut self) {
        let is_direct = !self.has_leaf();
        for nic in self.nics.iter_mut().filter(|_| is_direct) {
            if let Some(address) = nic.socket.address().ok().filter(|it| !it.ip().is_loopback()) {
                nic.source_ports = SourcePorts::on(address.ip());
            }
        }
    }

    /// Uses the further source ports of `other`, which is another thread's.
    pub fn share_source_ports(&mut self, other: &Self) {
        for (nic, other) in self.nics.iter_mut().zip(&other.nics) {
            nic.source_ports = other.source_ports.clone();
        }
    }

    /// Whether all further input will make a descriptor readable.
    pub fn may_sleep(&mut self) -> bool {
        self.ofi_nics.iter_mut().all(|nic| nic.endpoint.may_sleep())
    }

    /// What becomes readable when any socket but the preferred one does.
    pub fn others(&self) -> BorrowedFd<'_> {
        self.others.0.as_fd()
    }

    /// Where `rank` listens, in direct mode.
    pub fn addresses_of(&self, rank: Rank) -> impl Iterator<Item = SocketAddr> {
        self.map.endpoints_of(rank).iter().filter_map(|&endpoint| match &self.route {
            Destination::Direct(addresses) => addresses.get(endpoint as usize).copied(),
            Destination::Leaf(..) => None,
        })
    }

    /// Learns where a rank's new process listens.
    pub fn readdress(&mut self, rank: Rank, news: &[SocketAddr]) {
        for (index, &address) in news.iter().enumerate() {
            self.readdress_one(rank, index, address);
        }
    }

    /// Learns where a rank listens on its interface of this `index`.
    pub fn readdress_one(&mut self, rank: Rank, index: usize, address: SocketAddr) {
        if rank < self.map.ranks().size()
            && let Some(&endpoint) = self.map.endpoints_of(rank).get(index)
        {
            self.route.readdress(endpoint, address);
        }
    }

    /// Moves the socket of this `index` to its interface's new address, and returns where it listens. If it is the
    /// preferred one, it must be in no poller.
    pub fn rebind(&mut self, index: usize, ip: IpAddr) -> std::io::Result<SocketAddr> {
        let nic = &mut self.nics[index];
        if !nic.socket.covers(ip) {
            let socket = nic.socket.moved_to(ip)?;
            if index != self.preferred {
                self.others.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, index as u64))?;
                let _ = self.others.delete(&nic.socket);
            }
            nic.socket = socket;
            nic.source_ports.move_to(ip);
            self.open_lanes(index)?;
        }
        Ok((ip, self.nics[index].socket.address()?.port()).into())
    }

    /// Puts `endpoint` in the place of libfabric's of this `index`, and returns where it listens.
    pub fn replace_ofi(
        &mut self,
        index: usize,
        endpoint: graywire_ofi::Endpoint,
    ) -> std::io::Result<SocketAddr> {
        let address = endpoint.address()?;
        self.others.add(&endpoint, EpollEvent::new(EpollFlags::EPOLLIN, index as u64))?;
        let old = std::mem::replace(&mut self.ofi_nics[index].endpoint, endpoint);
        let _ = self.others.delete(&old);
        Ok(address)
    }

    /// Gives the engine what the sockets hold, and says whether there was anything. Also returns a time by
    /// which timers may run, as `UdpNic::receive` does.
    ///
    /// Each socket has its share of the time, so that a flood on one leaves the others heard. From `hurry_at` on there
    /// is little.
    pub fn receive(&mut self, engine: &mut impl Carriers, hurry_at: Time) -> (Time, bool) {
        let allowance = |shares: usize| ReadAllowance { shares: shares as u32, hurry_at };
        let mut read = |index: usize, lane: usize, shares| {
            self.nics[index].receive(&self.route, engine.carrier(index), lane, allowance(shares))
        };
        let (time, mut any) = read(self.preferred, 0, 1 + usize::from(!self.ready.is_empty()));
        if !self.ready.is_empty() {
            let count = self.others.wait(&mut self.ready, EpollTimeout::ZERO).unwrap_or(0);
            for event in &self.ready[..count] {
                any |=
                    read(event.data() as u32 as usize, (event.data() >> 32) as usize, 2 * count).1;
            }
        }
        let allowance = allowance(self.ofi_nics.len());
        for (index, nic) in self.ofi_nics.iter_mut().enumerate() {
            any |= nic.receive(engine.carrier(index), allowance);
        }
        (time, any)
    }

    /// Sends one batch of frames by each socket, and says whether the engine has more. From `hurry_at` on the batches
    /// are small.
    pub fn transmit(&mut self, engine: &mut impl Carriers, at: Time, hurry_at: Time) -> bool {
        let most_bytes = || if now() < hurry_at { usize::MAX } else { HURRIED_BYTES };
        if !self.ofi_nics.is_empty() {
            let each = self.ofi_nics.iter_mut().enumerate();
            return each.fold(false, |more, (index, nic)| {
                nic.transmit(&self.route, engine, index, at, most_bytes()) | more
            });
        }
        let each = self.nics.iter_mut().enumerate();
        each.fold(false, |more, (index, nic)| {
            nic.transmit(&self.route, engine, index, at, most_bytes()) | more
        })
    }

    /// Whether frames are waiting for room in the kernel.
    pub fn is_blocked(&self) -> bool {
        self.nics.iter().any(UdpNic::is_blocked)
    }

    /// Whether frames go by way of an emulated leaf.
    pub fn has_leaf(&self) -> bool {
        matches!(self.route, Destination::Leaf(..))
    }
}

/// The preferred socket.
impl AsFd for SocketSet {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.nics[self.preferred].socket.as_fd()
    }
}

/// A replacement was handed another NIC, to which this one has no route.
#[test]
#[should_panic = "known issue"]
fn known_issue_a_ranks_only_nic_stays_pinned_though_it_no_longer_leads_to_its_rail() {
    let layout = graywire_plan::Layout::uniform(2, 2, 2);
    let map = Arc::new(NicMap::one_each(Arc::new(layout)));
    let near = SocketAddr::from(([127, 0, 0, 1], 0));
    let socket = DatagramSocket::bind(near).unwrap();
    socket.leave_by(Some("lo"));
    let key = graywire_wire::Key([0; 16]);
    let wiring =
        NicConfig { key, endpoint: 1, incarnation: 0, datagram_bytes: 1472, frame_bytes: 1400 };
    let (heap, _file) = SharedHeap::create(1).unwrap();
    let route = Destination::Direct(vec![near; 4]);
    let mut set = SocketSet::new(vec![socket], map, route, wiring, &heap).unwrap();
    // Nothing is sent to this address.
    set.readdress(3, &[([192, 0, 2, 1], 1).into()]);
    assert_eq!(set.nics[0].socket.interface(), None, "known issue");
}
