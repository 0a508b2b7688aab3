//! The sockets that sessions share. Their number does not grow with the peers.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;

use graywire_net::Carriers;
use graywire_net::interface::Interface;
use graywire_net::shared::SharedSockets;
use graywire_net::socket::DatagramSocket;
use graywire_os::tuning::UNSENT_BYTES;
use graywire_wire::Time;

use super::{Driver, FIRST_SOCKET};

/// A socket on each interface, for all sessions whose datagrams are marked and routed alike.
pub(super) struct Pool {
    pub class: u8,
    /// Whether its peers are on this machine, so that its datagrams cross no link.
    pub is_local: bool,
    pub sockets: SharedSockets,
    pub addresses: Vec<SocketAddr>,
    pub datagram_bytes: usize,
    pub queue_bytes: usize,
}

impl Driver {
    /// The name of the pool for a peer that has these `addresses`, which is opened if need be.
    pub(super) fn pool_for(&mut self, class: u8, addresses: &[IpAddr]) -> io::Result<usize> {
        // Datagrams for this machine must be free to loop back.
        let is_local = self.here.iter().any(|it| addresses.contains(&it.address));
        let pool = usize::from(class) << 1 | usize::from(is_local);
        if self.pools.contains_key(&pool) {
            return Ok(pool);
        }
        let (own, mut addresses) = (self.interfaces.iter().map(|it| it.address), Vec::new());
        let sockets = DatagramSocket::bind_each(own, self.settings.ports.as_ref())?;
        let (mut datagram_bytes, mut queue_bytes) = (usize::MAX, u32::MAX as usize);
        for (index, (Interface { name, .. }, socket)) in
            self.interfaces.iter().zip(&sockets).enumerate()
        {
            socket.limit_unsent(UNSENT_BYTES)?;
            socket.mark(class);
            socket.leave_by((self.interfaces.len() > 1 && !is_local).then_some(name));
            // An interface that has gone is a dead rail, and keeps its place.
            let mtus = socket.mtu_of(name).into_iter().chain(self.settings.mtu);
            let mtu = mtus.min().unwrap_or(usize::MAX);
            datagram_bytes =
                datagram_bytes.min(graywire_net::datagram_bytes(mtu, socket.address()?));
            queue_bytes = queue_bytes.min(socket.queue_bytes()?);
            self.watch(socket.as_fd(), self.token_of(pool, index))?;
            addresses.push(socket.address()?);
        }
        let sockets = SharedSockets::new(sockets, datagram_bytes, &self.heap);
        self.pools.insert(
            pool,
            Pool { class, is_local, sockets, addresses, datagram_bytes, queue_bytes },
        );
        Ok(pool)
    }

    /// Closes the pools that nothing uses. A range's ports are kept, since they might not be free again.
    pub(super) fn close_idle_pools(&mut self) {
        let (peers, proposals) = (self.peers.values(), self.proposals.values());
        let used = peers.map(|it| it.pool).chain(proposals.map(|it| it.pool));
        let is_idle = |name: &usize, _: &mut Pool| {
            self.settings.ports.is_none() && used.clone().all(|it| it != *name)
        };
        for (_, pool) in self.pools.extract_if(is_idle) {
            // A forked child may hold the sockets open, and they would then stay in the poller.
            for index in 0..self.interfaces.len() {
                let _ = self.poller.delete(pool.sockets.socket(index));
            }
        }
    }

    /// Gives the sessions what has come to the socket that the poller knows by this `token`.
    pub(super) fn read_socket(&mut self, now: Time, token: u64) {
        let (place, rails) = ((token - FIRST_SOCKET) as usize, self.interfaces.len());
        let Some(pool) = self.pools.get_mut(&(place / rails)) else { return };
        let has_overflowed = pool.sockets.receive(place % rails, |arrival| {
            if let Some(peer) = self.peers.get_mut(&arrival.number) {
                arrival.give_to(peer.session.carrier(place % rails));
                peer.handle_input(now);
            }
        });
        if has_overflowed && !pool.is_local {
            self.links.handle_overflow(now, place % rails);
        }
    }

    /// Moves the sockets on the interface of this `index` to its new address, and tells the peers.
    pub(super) fn move_sockets(&mut self, index: usize) {
        let mut pools = std::mem::take(&mut self.pools);
        for (&at, pool) in &mut pools {
            let _ = self.poller.delete(pool.sockets.socket(index));
            if let Ok(address) = pool.sockets.rebind(index, self.interfaces[index].address) {
                pool.addresses[index] = address;
                for peer in self.peers.values_mut().filter(|it| it.pool == at) {
                    peer.announce(&pool.addresses);
                }
            }
            let _ = self.watch(pool.sockets.socket(index).as_fd(), self.token_of(at, index));
        }
        self.pools = pools;
    }

    fn token_of(&self, pool: usize, index: usize) -> u64 {
        FIRST_SOCKET + (pool * self.interfaces.len() + index) as u64
    }
}
