//! Starts sessions: proposes them to other processes, and answers theirs. Tells of moved sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;

use graywire_net::pci::Distance;
use graywire_net::shared::FarEnd;
use graywire_net::{Destination, interface};
use graywire_rdma::rendezvous::PeerConfig;
use graywire_wire::{Key, Time};
use nix::sys::epoll::{EpollEvent, EpollFlags};

use super::greeter::{Greeter, Rounds};
use super::{Driver, GREETINGS, Peer};
use crate::connections::connection::Connections;
use crate::connections::handshake::{Greeting, Handle, Near, RECEIVER, SENDER, Target, Terms};
use crate::connections::session::Session;
use crate::{fresh_key, now};

/// A session that has been proposed and not yet answered.
pub(super) struct Proposal {
    handle: Handle,
    greeting: Greeting,
    pub pool: usize,
    pub connections: Connections,
    rounds: Rounds,
    /// The peer's addresses that have not said that its port is closed. A firewall may say so of one rail.
    hopes: Vec<IpAddr>,
}

impl Driver {
    /// The proposal to the target's process in its class and by its rail, which is made if there is none.
    pub(super) fn propose(&mut self, target: Target) -> io::Result<&mut Proposal> {
        let session_of = |it: &Proposal| it.greeting.session(it.handle.secret);
        let known = self.proposals.iter().find(|(_, it)| session_of(it) == target.session());
        let Target { handle, class } = target;
        let token = match known {
            Some((&token, _)) => token,
            None => {
                let token = fresh_key().map_err(io::Error::other)?.tag("token", &[]) << 1
                    | u64::from(SENDER);
                let pool = self.pool_for(class, &handle.addresses)?;
                let greeting = self.greeting(token, pool, handle.near);
                let (connections, rounds) = (Connections::default(), Rounds::default());
                let hopes = handle.addresses.clone();
                let proposal = Proposal { handle, greeting, pool, connections, rounds, hopes };
                self.proposals.insert(token, proposal);
                token
            }
        };
        self.proposals.get_mut(&token).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Repeats the proposals and the news of moves, and returns when that is next due.
    pub(super) fn greet(&mut self) -> Time {
        self.proposals.retain(|_, proposal| {
            let Proposal { handle, greeting, connections, .. } = proposal;
            if proposal.rounds.span() > self.settings.deadline {
                let refusal = format!(
                    "none of {:?} has answered on UDP port {} within the deadline; is GRAYWIRE_KEY the same there?",
                    handle.addresses, handle.port
                );
                connections.drain().for_each(|(_, it)| drop(it.refusal.set(refusal.clone())));
            } else if proposal.hopes.is_empty() {
                let refusal = format!(
                    "{:?} say that UDP port {} is closed: the peer has exited, or a firewall rejects it",
                    handle.addresses, handle.port
                );
                connections.drain().for_each(|(_, it)| drop(it.refusal.set(refusal.clone())));
            } else if now() >= proposal.rounds.due_at {
                let datagram = greeting.seal(handle.key(self.settings.key));
                proposal.rounds.send(&self.greeters, &datagram, &handle.addresses, handle.port);
            }
            !connections.is_empty()
        });
        let mut due_at =
            self.proposals.values().map(|it| it.rounds.due_at).fold(Time::NEVER, Time::min);
        for Peer { announcing, greeting, other, key, .. } in self.peers.values_mut() {
            let Some(rounds) = announcing else { continue };
            if now() >= rounds.due_at {
                let addresses = other.nics.iter().map(SocketAddr::ip);
                let addresses = Vec::from_iter(addresses.filter(|it| !it.is_unspecified()));
                rounds.send(&self.greeters, &greeting.seal(*key), &addresses, other.port);
            }
            due_at = due_at.min(rounds.due_at);
        }
        due_at
    }

    pub(super) fn read_greetings(&mut self) {
        let mut datagram = [0; 2048];
        for index in 0..self.greeters.len() {
            if let Some((by, length)) = self.greeters[index].read_refusal(&mut datagram) {
                self.handle_refusal(by, &datagram[..length]);
            }
            if let Ok((length, from)) = self.greeters[index].socket.recv_from(&mut datagram) {
                self.handle_greeting(index, from, &datagram[..length]);
            }
            self.lifelines.accept(&self.greeters[index].listener);
        }
        for number in self.lifelines.poll() {
            if let Some(peer) = self.peers.get_mut(&number) {
                peer.session.doubt(now());
                peer.hasten();
            }
        }
    }

    pub(super) fn watch_greeter(&self, greeter: &Greeter) -> io::Result<()> {
        // A lifeline that cannot be accepted, for want of a descriptor, must not keep the thread awake.
        let arrivals = EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, GREETINGS);
        self.poller.add(&greeter.listener, arrivals)?;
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

    /// It must quote the greeting's tag, which only someone on the path has seen.
    fn handle_refusal(&mut self, by: IpAddr, quoted: &[u8]) {
        for Proposal { handle, greeting, hopes, .. } in self.proposals.values_mut() {
            if quoted.len() >= size_of::<u64>()
                && greeting.seal(handle.key(self.settings.key)).starts_with(quoted)
            {
                hopes.retain(|&it| it != by);
            }
        }
    }

    fn handle_greeting(&mut self, index: usize, from: SocketAddr, datagram: &[u8]) -> Option<()> {
        let session_of =
            |token: u64| self.peers.iter().find(|(_, it)| it.greeting.token == token ^ 1);
        let key_of = |token: u64| match token & 1 == u64::from(RECEIVER) {
            true => (self.proposals.get(&(token ^ 1)).map(|it| it.handle.key(self.settings.key)))
                .or_else(|| Some(session_of(token)?.1.key)),
            false => Some(self.key),
        };
        let other = Greeting::open(datagram, key_of)?;
        let (token, key) = (other.token ^ 1, key_of(other.token)?);
        let peer = if let Some((&number, _)) = session_of(other.token) {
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
        let (number, to) = (peer.greeting.number, (from.ip(), other.port).into());
        let answer = peer.handle_greeting(other);
        self.lifelines.attach(number, self.greeters[index].index, to);
        self.greeters[index].send(&answer?, from, &interface::all());
        Some(())
    }

    /// Nobody knows which listener the peer wants, and none of them can be served.
    fn refuse_listeners(&self, error: &io::Error) {
        for (_, listener) in self.state.listeners.lock().drain() {
            listener.refusal.get_or_init(|| format!("opening sockets: {error}"));
        }
    }

    fn greeting(&mut self, token: u64, pool: usize, near: Near) -> Greeting {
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
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;
    use crate::Settings;
    use crate::connections::Node;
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
