//! Reads greetings: answers other processes' proposals, starts sessions, and follows moved sockets.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;

use graywire_net::pci::Distance;
use graywire_net::shared::FarEnd;
use graywire_net::{Destination, interface};
use graywire_rdma::rendezvous::PeerConfig;
use graywire_wire::{Key, Time};
use nix::sys::epoll::{EpollEvent, EpollFlags};

use super::greeter::{Greeter, Rounds};
use super::lifelines::{REVIEW_INTERVAL, Way};
use super::proposals::Proposal;
use super::{Driver, GREETINGS, Peer};
use crate::connections::handshake::{Greeting, Near, RECEIVER, Terms};
use crate::connections::session::Session;
use crate::now;

/// How many datagrams one turn reads from a greeter at most, so that a flood leaves time for payload.
const READS_A_TURN: usize = 256;
/// A lifeline that cannot be accepted, for want of a descriptor, must not keep the thread awake.
const ARRIVALS: EpollFlags = EpollFlags::EPOLLIN.union(EpollFlags::EPOLLET);

impl Driver {
    pub(super) fn read_greetings(&mut self) {
        let mut datagram = [0; 2048];
        for index in 0..self.greeters.len() {
            for _ in 0..READS_A_TURN {
                let read = self.greeters[index].socket.recv_from(&mut datagram);
                if let Ok((length, from)) = read {
                    self.handle_greeting(index, from, &datagram[..length]);
                } else if let Some((by, length)) = self.greeters[index].read_refusal(&mut datagram)
                {
                    self.handle_refusal(by, &datagram[..length]);
                } else {
                    break;
                }
            }
            self.accept_lifelines(index);
        }
        for token in self.lifelines.poll() {
            if let Some(peer) = self.numbers.get(&token).and_then(|it| self.peers.get_mut(it)) {
                peer.session.doubt(now());
                peer.hasten();
            }
        }
    }

    fn accept_lifelines(&mut self, index: usize) {
        let key_of = |token: u64| match self.proposals.get(&(token ^ 1)) {
            Some(proposal) => Some(proposal.handle.key(self.settings.key)),
            None => Some(self.peers.get(self.numbers.get(&(token ^ 1))?)?.key),
        };
        let listener = &self.greeters[index].listener;
        if self.lifelines.accept(listener, key_of) {
            // The poller then tells of those that are left.
            let _ = self.poller.modify(listener, &mut EpollEvent::new(ARRIVALS, GREETINGS));
        }
    }

    /// Moves lifelines to rails that work, and returns when that is next due.
    pub(super) fn review_lifelines(&mut self, now: Time) -> Time {
        if now >= self.lifelines_at {
            self.lifelines_at = now + REVIEW_INTERVAL;
            self.lifelines
                .retain(|it| self.numbers.contains_key(&it) || self.proposals.contains_key(&it));
            for Peer { session, greeting, other, key, .. } in self.peers.values() {
                let ends = greeting.nics.iter().zip(&other.nics).enumerate();
                let ways = ends.filter(|&(rail, _)| session.has_working_rail(rail)).map(
                    |(_, (own, far))| Way { from: own.ip(), to: (far.ip(), other.port).into() },
                );
                let ways =
                    ways.filter(|it| !it.from.is_unspecified() && !it.to.ip().is_unspecified());
                self.lifelines.review(now, (greeting.token, *key), ways.collect());
            }
        }
        if self.lifelines.is_idle() { Time::NEVER } else { self.lifelines_at }
    }

    pub(super) fn watch_greeter(&self, greeter: &Greeter) -> io::Result<()> {
        self.poller.add(&greeter.listener, EpollEvent::new(ARRIVALS, GREETINGS))?;
        self.watch(greeter.socket.as_fd(), GREETINGS)
    }

    /// Listens at the present address of the interface of this `index`, and has later handles say so.
    pub(super) fn move_greeter(&mut self, index: usize) -> io::Result<()> {
        let address = (self.interfaces[index].address, self.port).into();
        let (greeter, _) = Greeter::bind(address, &self.interfaces)?;
        self.watch_greeter(&greeter)?;
        for old in self.greeters.extract_if(.., |it| it.index == index) {
            let _ = self.poller.delete(old.socket.as_fd());
        }
        self.greeters.insert(self.greeters.partition_point(|it| it.index < index), greeter);
        *self.state.addresses.lock() = self.greeters.iter().map(|it| it.address).collect();
        Ok(())
    }

    /// The key of what the side that has this `token` says.
    fn key_of(&self, token: u64) -> Option<Key> {
        match token & 1 == u64::from(RECEIVER) {
            true => (self.proposals.get(&(token ^ 1)).map(|it| it.handle.key(self.settings.key)))
                .or_else(|| Some(self.peers.get(self.numbers.get(&(token ^ 1))?)?.key)),
            false => Some(self.key),
        }
    }

    fn handle_greeting(&mut self, index: usize, from: SocketAddr, datagram: &[u8]) -> Option<()> {
        let other = Greeting::open(datagram, |token| self.key_of(token))?;
        let (token, key) = (other.token ^ 1, self.key_of(other.token)?);
        let peer = if let Some(&number) = self.numbers.get(&token) {
            self.peers.get_mut(&number)?
        } else if let Some(Proposal { handle, greeting, pool, connections, .. }) =
            self.proposals.remove(&token)
        {
            let peer = self.add_peer(pool, greeting, &other, key);
            peer.secret = Some(handle.secret);
            connections.into_values().for_each(|it| peer.session.open(now(), it));
            peer
        } else if other.moves == 0 && other.answers.is_none() {
            let addresses = Vec::from_iter(other.nics.iter().map(SocketAddr::ip));
            let pool = self.pool_for(other.traffic_class, &addresses);
            let pool = pool.inspect_err(|error| self.refuse_listeners(error)).ok()?;
            let greeting = self.greeting(token, pool, other.near);
            self.add_peer(pool, greeting, &other, key)
        } else {
            return None;
        };
        let to = (from.ip(), other.port).into();
        let answer = peer.handle_greeting(other);
        self.lifelines.attach(now(), (token, key), Way { from: self.greeters[index].address, to });
        self.greeters[index].send(&answer?, from, &self.here);
        Some(())
    }

    /// Nobody knows which listener the peer wants, and none of them can be served.
    fn refuse_listeners(&self, error: &io::Error) {
        for (_, listener) in self.state.listeners.lock().drain() {
            listener.refusal.get_or_init(|| format!("opening sockets: {error}"));
        }
    }

    pub(super) fn greeting(&mut self, token: u64, pool: usize, near: Near) -> Greeting {
        self.sessions = self.sessions.wrapping_add(1);
        let pool = &self.pools[&pool];
        Greeting {
            token,
            number: self.sessions,
            nics: pool.addresses.clone(),
            moves: 0,
            answers: None,
            port: self.port,
            prefix_bits: self.interfaces.iter().map(|it| it.prefix_bits).max().unwrap_or(0),
            datagram_bytes: pool.datagram_bytes as u16,
            queue_bytes: pool.queue_bytes as u32,
            policy: self.settings.policy_for(true),
            traffic_class: pool.class,
            near,
        }
    }

    /// The `near` rail, those on its PCIe switch, and those on its processor.
    fn nearest_rails(&self, near: usize) -> [u64; 3] {
        let at = |distance| {
            let rails = self.places.iter().enumerate().filter(|&(rail, _)| rail != near);
            let rails = rails.filter(|(_, it)| it.distance(&self.places[near]) == distance);
            rails.map(|(rail, _)| 1 << rail).sum()
        };
        [1 << near, at(Distance::SameSwitch), at(Distance::SameProcessor)]
    }

    fn add_peer(
        &mut self,
        pool: usize,
        greeting: Greeting,
        other: &Greeting,
        key: Key,
    ) -> &mut Peer {
        interface::follow_peer(&mut self.interfaces, &self.settings, &other.nics);
        let (number, terms) = (greeting.number, Terms::agree(&greeting, other, key));
        self.numbers.insert(greeting.token, number);
        let heap = Arc::new(self.heap.clone());
        let mut session = Session::new((number, &terms), self.settings.deadline, heap, now());
        self.verdicts.values().for_each(|it| session.handle_verdict(now(), it.verdict));
        let (rails, class) = (other.nics.len(), greeting.traffic_class);
        let nearest = terms.near.map(|it| self.nearest_rails(it)).unwrap_or_default();
        let (tags, grants_early) = (session.route.key, terms.grants_early);
        self.lent.add_peer(number, PeerConfig { rails, key: tags, grants_early, class, nearest });
        let (route, datagram_bytes) = (Destination::Direct(terms.addresses), terms.datagram_bytes);
        let far = FarEnd { route, number: other.number, datagram_bytes };
        let (other, (announcing, secret, wake, heard_at)) = (other.clone(), Default::default());
        let mut peer =
            Peer { session, pool, far, greeting, other, key, announcing, secret, wake, heard_at };
        // They may have moved since the session was proposed.
        peer.announce(&self.pools[&pool].addresses);
        self.peers.entry(number).or_insert(peer)
    }
}

impl Peer {
    /// Begins to tell the peer where this side's sockets are, if that has changed.
    pub(super) fn announce(&mut self, addresses: &[SocketAddr]) {
        if self.greeting.nics != addresses {
            self.greeting.nics = addresses.into();
            self.greeting.moves += 1;
            self.announcing = Some(Rounds::default());
        }
    }

    /// Takes a greeting of this session's, and returns the answer if it asks for one.
    fn handle_greeting(&mut self, other: Greeting) -> Option<Vec<u8>> {
        self.announcing.take_if(|_| other.answers == Some(self.greeting.moves));
        let answer = other.answers.is_none().then(|| {
            Greeting { answers: Some(other.moves), ..self.greeting.clone() }.seal(self.key)
        });
        if other.moves > self.other.moves {
            for (&endpoint, &address) in self.session.far_endpoints().iter().zip(&other.nics) {
                self.far.route.readdress(endpoint, address);
            }
            self.other = other;
        }
        answer
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, UdpSocket};
    use std::time::Duration;

    use super::*;
    use crate::Settings;
    use crate::connections::Node;
    use crate::connections::handshake::Handle;
    use graywire_os::ports;

    /// Connects to a peer whose port is closed on the first so many of its two addresses, and silent on any other.
    fn refusal(closed: usize, deadline: Duration) -> String {
        let addresses = ["127.0.0.1", "127.0.0.2"].map(|it| it.parse::<IpAddr>().unwrap());
        let bind = |address| {
            let socket = UdpSocket::bind(address)?;
            socket.local_addr().map(|it| (socket, it.port()))
        };
        let (sockets, port) = ports::bind_all(&addresses, None, bind).unwrap();
        // One that is connected elsewhere holds its port, which is closed to everybody else.
        sockets.iter().take(closed).for_each(|it| it.connect("127.0.0.1:9").unwrap());
        let interfaces = addresses.iter().map(IpAddr::to_string).collect();
        let node = Node::start(&Settings { interfaces, deadline, ..Settings::new(0, 1) }).unwrap();
        let handle = Handle::new(Key([1; 16]), port, addresses.into()).encode();
        let sender = node.connect(&handle).unwrap();
        loop {
            match sender.is_open() {
                Ok(_) => std::thread::sleep(Duration::from_millis(1)),
                Err(error) => return error.to_string(),
            }
        }
    }

    #[test]
    fn a_peer_that_has_exited_before_it_is_greeted_is_noticed_before_the_deadline() {
        assert!(refusal(2, Duration::from_secs(20)).contains("has exited"));
    }

    #[test]
    fn one_rail_that_rejects_a_greeting_is_no_exit() {
        assert!(refusal(1, Duration::from_millis(300)).contains("within the deadline"));
    }
}
