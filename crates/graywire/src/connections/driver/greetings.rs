//! Starts sessions: proposes them to other processes, and answers theirs.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use graywire_wire::{Key, Time};

use super::greeter::Greeter;
use super::{Driver, GREETINGS, Peer};
use crate::connections::connection::Connections;
use crate::connections::handshake::{Greeting, Handle, RECEIVER, SENDER, Target, Terms};
use crate::connections::session::Session;
use crate::net::interface::{self, Interface};
use crate::net::socket::DatagramSocket;
use crate::net::{self, Destination, NicConfig, SocketSet};
use crate::tuning::UNSENT_BYTES;
use crate::{fresh_key, now, ports};

pub(super) const GREETING_INTERVAL: Duration = Duration::from_millis(50);

/// A session that has been proposed and not yet answered.
pub(super) struct Proposal {
    handle: Handle,
    greeting: Greeting,
    sockets: Vec<DatagramSocket>,
    pub connections: Connections,
    greet_at: Time,
    /// Greetings are counted, not timed, so that a pause of this process is no failure.
    greetings: u32,
    /// The peer's addresses that have not said that its port is closed. A firewall may say so of one rail.
    hopes: Vec<IpAddr>,
}

impl Driver {
    /// The proposal to the target's process in its class, which is made if there is none.
    pub(super) fn propose(&mut self, target: Target) -> io::Result<&mut Proposal> {
        let session_of = |it: &Proposal| (it.handle.secret, it.greeting.traffic_class);
        let known = self.proposals.iter().find(|(_, it)| session_of(it) == target.session());
        let Target { handle, class } = target;
        let token = match known {
            Some((&token, _)) => token,
            None => {
                let token = fresh_key().map_err(io::Error::other)?.tag("token", &[]) << 1
                    | u64::from(SENDER);
                let (sockets, greeting) = self.open_sockets(token, class)?;
                let (connections, greet_at) = (Connections::default(), now());
                let hopes = handle.addresses.clone();
                let proposal = Proposal {
                    handle,
                    greeting,
                    sockets,
                    connections,
                    greet_at,
                    greetings: 0,
                    hopes,
                };
                self.proposals.insert(token, proposal);
                token
            }
        };
        self.proposals.get_mut(&token).ok_or(io::ErrorKind::NotFound.into())
    }

    /// Repeats the proposals, by every NIC, and returns when that is next due.
    pub(super) fn greet(&mut self) -> Time {
        self.proposals.retain(|_, proposal| {
            let Proposal { handle, greeting, connections, .. } = proposal;
            if GREETING_INTERVAL * proposal.greetings > self.settings.deadline {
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
            } else if now() >= proposal.greet_at {
                let (datagram, here) = (greeting.seal(handle.key(self.settings.key)), interface::all());
                for (rail, greeter) in self.greeters.iter().enumerate() {
                    // Every other round keeps to the rails, and the rest try each way across them in turn.
                    let round = proposal.greetings as usize;
                    let to = handle.addresses[(rail + round % 2 * (round / 2)) % handle.addresses.len()];
                    greeter.send(&datagram, (to, handle.port).into(), &here);
                }
                (proposal.greet_at, proposal.greetings) = (now() + GREETING_INTERVAL, proposal.greetings + 1);
            }
            !connections.is_empty()
        });
        self.proposals.values().map(|it| it.greet_at).min().unwrap_or(Time::NEVER)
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
        }
    }

    /// Listens at the present address of the interface of this `index`, and has later handles say so.
    pub(super) fn move_greeter(&mut self, index: usize) -> io::Result<()> {
        let address = (self.interfaces[index].address, self.port).into();
        let (greeter, _) = Greeter::bind(address, &self.interfaces)?;
        self.watch(greeter.socket.as_fd(), GREETINGS)?;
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
        let key_of = |token: u64| match token & 1 == u64::from(RECEIVER) {
            true => Some(self.proposals.get(&(token ^ 1))?.handle.key(self.settings.key)),
            false => Some(self.key),
        };
        let other = Greeting::open(datagram, key_of)?;
        let (token, key) = (other.token ^ 1, key_of(other.token)?);
        if let Some(Proposal { handle, greeting, sockets, connections, .. }) =
            self.proposals.remove(&token)
        {
            match self.add_peer(sockets, greeting, &other, key) {
                Ok(peer) => {
                    peer.secret = Some(handle.secret);
                    connections.into_values().for_each(|it| peer.session.open(now(), it));
                }
                Err(error) => {
                    connections.values().for_each(|it| drop(it.refusal.set(error.to_string())))
                }
            }
            return Some(());
        }
        if !self.peers.contains_key(&token) {
            let added = (self.open_sockets(token, other.traffic_class))
                .and_then(|(sockets, own)| self.add_peer(sockets, own, &other, key).map(drop));
            // The peer greets again, and by then a port may be free.
            let may_wait = |error: &io::Error| {
                error.kind() == io::ErrorKind::AddrInUse && self.may_free_ports()
            };
            if let Some(error) = added.err().filter(|error| !may_wait(error)) {
                // Nobody knows which listener the peer wants, and none of them can be served.
                let refusal = format!("opening sockets: {error}");
                self.state
                    .listeners
                    .lock()
                    .drain()
                    .for_each(|(_, it)| drop(it.refusal.set(refusal.clone())));
            }
        }
        let answer = self.peers.get(&token)?.greeting.seal(key);
        self.greeters[index].send(&answer, from, &interface::all());
        Some(())
    }

    fn open_sockets(
        &self,
        token: u64,
        traffic_class: u8,
    ) -> io::Result<(Vec<DatagramSocket>, Greeting)> {
        let (mut sockets, mut nics) = (Vec::new(), Vec::new());
        let (mut datagram_bytes, mut queue_bytes) = (usize::MAX, u32::MAX as usize);
        for Interface { name, address, .. } in &self.interfaces {
            let socket = ports::bind_one(
                *address,
                self.settings.ports.as_ref(),
                DatagramSocket::bind_freely,
            )?;
            socket.limit_unsent(UNSENT_BYTES)?;
            socket.mark(traffic_class);
            // An interface that has gone is a dead rail, and keeps its place.
            let mtu = socket
                .mtu_of(name)
                .ok()
                .into_iter()
                .chain(self.settings.mtu)
                .min()
                .unwrap_or(usize::MAX);
            datagram_bytes = datagram_bytes.min(net::datagram_bytes(mtu, socket.address()?));
            queue_bytes = queue_bytes.min(socket.queue_bytes()?);
            nics.push(socket.address()?);
            sockets.push(socket);
        }
        let greeting = Greeting {
            token,
            nics,
            prefix_bits: self.interfaces.iter().map(|it| it.prefix_bits).max().unwrap_or(0),
            datagram_bytes: datagram_bytes as u16,
            queue_bytes: queue_bytes as u32,
            policy: self.settings.policy_for(true),
            traffic_class,
        };
        Ok((sockets, greeting))
    }

    fn add_peer(
        &mut self,
        sockets: Vec<DatagramSocket>,
        greeting: Greeting,
        other: &Greeting,
        key: Key,
    ) -> io::Result<&mut Peer> {
        let (token, terms) = (greeting.token, Terms::agree(&greeting, other, key));
        // Traffic to this machine must be free to loop back.
        if sockets.len() > 1
            && !interface::all()
                .iter()
                .any(|it| other.nics.iter().any(|nic| nic.ip() == it.address))
        {
            sockets
                .iter()
                .zip(&self.interfaces)
                .for_each(|(socket, interface)| socket.leave_by(Some(&interface.name)));
        }
        let (names, heap) =
            (self.interfaces.iter().map(|it| it.name.clone()), Arc::new(self.heap.clone()));
        let mut session = Session::new((token, &terms), names, self.settings.deadline, heap, now());
        for (&index, &(fault, version)) in &self.verdicts {
            session.handle_agent(now(), index, fault, version);
        }
        let Terms { config, datagram_bytes, addresses } = terms;
        let (key, endpoint, frame_bytes) =
            (config.key, session.rails[0].nic, config.network.frame_bytes);
        let wiring = NicConfig { key, endpoint, incarnation: 0, datagram_bytes, frame_bytes };
        let sockets = SocketSet::new(
            sockets,
            config.map,
            Destination::Direct(addresses),
            wiring,
            &self.heap,
        )?;
        self.watch(sockets.as_fd(), token)?;
        self.watch(sockets.others(), token)?;
        let peer = Peer { session, sockets, greeting, secret: None, wake: Time::ZERO };
        Ok(self.peers.entry(token).or_insert(peer))
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::Settings;
    use crate::connections::Node;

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
