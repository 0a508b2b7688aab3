//! Idle TCP connections to ranks of other servers, whose closing tells of an exit. There is one on each rail,
//! so the news comes by any that works. This dials and accepts them; each then has its [`handshake`](super::handshake).

mod resets;
mod sockets;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc;
use std::time::Duration;

use graywire_engine::Votes;
use graywire_os::fork::Unshared;
use graywire_os::inbox::Inbox;
use graywire_os::{Process, now};
use graywire_wire::{Key, Rank, Time};

use self::resets::Reset;
use self::sockets::Target;
pub use self::sockets::{connect, listen};
use super::handshake::{Connection, ConnectionStage, Credentials, ORPHAN_LIFE};
use super::shortage::Shortage;
use super::signing::has_backlog;
use crate::Sighting;

/// How many callers may be waiting to prove themselves; beyond that the oldest is turned away.
const MAX_STRANGERS: usize = 64;
/// How many unsigned connections a process may have made to one address. It needs a second to go round a backlog.
const MAX_UNSIGNED: usize = 4;
/// Longer than a kernel delays an acknowledgement.
const BACKLOG_PATIENCE: Duration = Duration::from_millis(250);
/// How long a process whose kernel has reset a connection has to make another. An exit must be told within 500 ms.
const RESET_GRACE: Duration = Duration::from_millis(200);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(ORPHAN_LIFE.as_secs() / 60);

pub struct LivenessConnections {
    credentials: Credentials,
    trusts_network: bool,
    /// In the order of the rails.
    listeners: Vec<Unshared<TcpListener>>,
    shortage: Shortage,
    connections: Vec<Connection>,
    /// The latest process of each rank that this one watches, and the earlier ones that may yet be seen to exit.
    watched: BTreeMap<Process, Vec<Target>>,
    /// When to look for connections whose last status has not arrived.
    review_at: Option<Time>,
    /// When to [renew](Connection::renew) them all.
    renew_at: Time,
    resets: BTreeMap<Process, Reset>,
    reset_grace: Duration,
    /// Each is dropped once a connection to its rank is established, or a dial on every rail has failed.
    waiters: Vec<(Rank, mpsc::Sender<()>)>,
}

impl LivenessConnections {
    pub fn new(key: Key, own: Process, listeners: Vec<Unshared<TcpListener>>) -> Self {
        let (shortage, connections, watched, waiters) = Default::default();
        Self {
            credentials: Credentials { key, own, votes: Votes::default() },
            trusts_network: false,
            listeners,
            shortage,
            connections,
            watched,
            review_at: None,
            renew_at: now() + RENEWAL_INTERVAL,
            resets: BTreeMap::new(),
            reset_grace: RESET_GRACE,
            waiters,
        }
    }

    /// Whether a close is to count though anyone who reads the traffic could have forged it.
    pub fn trusting(mut self, trusts_network: bool) -> Self {
        self.trusts_network = trusts_network;
        self
    }

    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let listeners = self.listeners.iter().filter(|_| !self.shortage.lasts());
        let connections = self.connections.iter().map(|connection| connection.socket.as_fd());
        connections.chain(listeners.map(|listener| listener.as_fd()))
    }

    /// How long `serve` can wait if no socket is ready.
    pub fn patience(&self) -> Option<Duration> {
        let targets = self.watched.values().flatten();
        let dial_at = targets.map(|target| target.dial_at).filter(|&at| at != Time::NEVER).min();
        let dial = dial_at
            .into_iter()
            .chain(self.review_at)
            .chain(self.connections.iter().any(Connection::needs_renewing).then_some(self.renew_at))
            .chain(
                self.resets.iter().filter_map(|(&peer, it)| it.counts_at(peer, &self.connections)),
            )
            .min()
            .map(|at| at - now() + Duration::from_millis(1));
        dial.into_iter().chain(self.shortage.patience()).min()
    }

    /// Dials `process`, in place of its rank's earlier ones, at those of these addresses that are new.
    pub fn watch(&mut self, process: Process, addresses: &[SocketAddr]) {
        let mut known = self.watched.remove(&process).unwrap_or_default().into_iter();
        let target = |&address| {
            known.next().filter(|it| it.address == address).unwrap_or(Target::new(address))
        };
        self.watched.insert(process, addresses.iter().map(target).collect());
        self.dial();
    }

    /// Listens and dials at a rail's new address.
    pub fn renumber(&mut self, rail: usize, ip: IpAddr) {
        let port = self.listeners.get(rail).and_then(|it| it.local_addr().ok()).map(|it| it.port());
        let opened = port.and_then(|port| listen(&[ip], Some(&(port..=port))).ok());
        if let Some(listener) = opened.and_then(|(mut listeners, _)| listeners.pop()) {
            self.listeners[rail] = listener;
        }
        for targets in self.watched.values_mut() {
            let is_any = targets.len() != self.listeners.len();
            let moved = targets.iter_mut().enumerate().filter(|it| is_any || it.0 == rail);
            moved.for_each(|(_, it)| *it = Target::new(it.address));
        }
        self.dial();
    }

    /// Drops `waiter` once `rank`'s exit would be seen, or there is no use in waiting for that.
    pub fn notify(&mut self, rank: Rank, waiter: mpsc::Sender<()>) {
        self.waiters.push((rank, waiter));
        self.release_waiters();
    }

    pub fn serve(
        &mut self,
        is_ready: &dyn Fn(&dyn AsFd) -> bool,
        inbox: &Inbox<impl From<Sighting>>,
    ) {
        let mut ended = Vec::new();
        for mut connection in std::mem::take(&mut self.connections) {
            let (had_will, was_established) = (connection.has_will(), connection.peer().is_some());
            let result = if is_ready(&connection.socket) {
                connection.hear(self.credentials)
            } else {
                Ok(())
            };
            if connection.has_will() && !had_will {
                self.make_room_for(&connection);
                // It may replace one that a stranger has reset at the other end, which only a write would show.
                let unsigned = self.connections.iter_mut().filter(|it| it.has_will());
                unsigned.for_each(|it| it.update(self.credentials, false));
            }
            if let Some(peer) = connection.peer().filter(|_| !was_established) {
                self.resets.remove(&peer);
                self.discard_moved(&connection);
            }
            match result {
                Ok(()) => self.connections.push(connection),
                Err(error) => ended.push((connection, error.kind())),
            }
        }
        for (connection, how) in ended {
            self.hung_up(&connection, how, inbox);
        }
        self.report_resets(inbox);
        self.shortage = Shortage::default();
        for index in 0..self.listeners.len() {
            for _ in 0..MAX_STRANGERS {
                let Some((socket, _)) = self.shortage.check(self.listeners[index].accept()) else {
                    break;
                };
                self.challenge(socket);
            }
        }
        if self.review_at.take_if(|at| *at <= now()).is_some() {
            self.bypass_backlogs();
        }
        if self.renew_at <= now() {
            self.connections.iter_mut().for_each(|it| it.renew(now()));
            self.renew_at = now() + RENEWAL_INTERVAL;
        }
        self.dial();
        let count = self.connections.len();
        self.connections.iter_mut().for_each(|it| it.share_keepalives(count));
        self.release_waiters();
    }

    pub fn publish(&mut self, votes: Votes) {
        (self.credentials.votes, self.review_at) = (votes, Some(now() + BACKLOG_PATIENCE));
        self.connections.iter_mut().for_each(|it| it.update(self.credentials, false));
    }

    pub fn say_goodbye(&mut self) {
        self.connections.iter_mut().for_each(|it| it.update(self.credentials, true));
    }

    fn hung_up(
        &mut self,
        connection: &Connection,
        how: ErrorKind,
        inbox: &Inbox<impl From<Sighting>>,
    ) {
        let exit =
            connection.exit(how).filter(|_| self.trusts_network || connection.is_end_genuine());
        if let Some((peer, exit)) = exit {
            if connection.is_whole(how) {
                self.resets.remove(&peer);
                return inbox.post(Sighting::Exit(peer, exit));
            }
            self.handle_reset(peer, exit, inbox);
        }
        let Some((peer, rail)) = connection.target else { return };
        self.check_reset(peer, connection, how);
        if !self.is_surplus(connection)
            && let Some(targets) = self.watched.get_mut(&peer)
        {
            match exit.is_some() || how == ErrorKind::ConnectionAborted {
                true => targets[rail].dial_at = Time::ZERO,
                false => targets[rail].dial_later(),
            }
        }
    }

    /// Drops the connections whose place the `newest` has taken, since one end has a new address.
    fn discard_moved(&mut self, newest: &Connection) {
        let ends = |it: &Connection| {
            [it.socket.local_addr(), it.socket.peer_addr()].map(|it| it.ok().map(|it| it.ip()))
        };
        let is_listening =
            |ip| self.listeners.iter().any(|it| it.local_addr().ok().map(|it| it.ip()) == ip);
        let new = ends(newest);
        let has_moved = |it: &mut Connection| {
            (it.peer(), it.target) == (newest.peer(), newest.target) && {
                let old = ends(it);
                // One that was accepted at another address that is still in use is of another rail.
                old != new && (it.target.is_some() || old[0] == new[0] || !is_listening(old[0]))
            }
        };
        self.connections.extract_if(.., has_moved).for_each(Connection::discard);
    }

    /// Whether the listener may have dropped it to [make room](Self::make_room_for), and would only drop another.
    fn is_surplus(&self, ended: &Connection) -> bool {
        let is_alike = |it: &&Connection| it.target == ended.target && it.has_will();
        ended.has_will() && self.connections.iter().filter(is_alike).count() >= MAX_UNSIGNED - 1
    }

    /// A status that has met a cut is repeated ever more rarely, and a FIN would wait behind it long after the cut has
    /// healed. So this dials those targets again, until a new connection or the old one gets through.
    fn bypass_backlogs(&mut self) {
        for (process, targets) in &mut self.watched {
            for (rail, target) in targets.iter_mut().enumerate() {
                let is_own = |it: &Connection| it.target == Some((*process, rail));
                let is_dialling =
                    |it: &Connection| matches!(it.stage, ConnectionStage::Dialling(_));
                let mut made =
                    self.connections.iter().filter(|it| is_own(it) && !is_dialling(it)).peekable();
                if made.peek().is_some() && made.all(|it| has_backlog(&it.socket)) {
                    self.connections.retain(|it| !(is_own(it) && is_dialling(it)));
                    (target.dial_at, self.review_at) = (Time::ZERO, Some(now() + BACKLOG_PATIENCE));
                }
            }
        }
    }

    /// Dials the targets that are due.
    fn dial(&mut self) {
        self.forget_predecessors();
        for (process, targets) in &mut self.watched {
            let has_rails = self.listeners.len() > 1 && self.listeners.len() == targets.len();
            for (rail, target) in targets.iter_mut().enumerate().filter(|it| it.1.dial_at <= now())
            {
                target.dial_at = Time::NEVER;
                // Where rails share a subnet, only the source address keeps a connection to its own.
                let from = has_rails.then(|| self.listeners[rail].local_addr().ok()).flatten();
                match connect(from.map(|it| it.ip()), target.address) {
                    Ok(socket) => {
                        self.connections.push(Connection::dialled(socket, *process, rail))
                    }
                    Err(_) => target.dial_later(),
                }
            }
        }
    }

    /// Stops dialling a process that has been replaced, once nothing is left that could show its exit.
    fn forget_predecessors(&mut self) {
        let pairs = self.watched.keys().zip(self.watched.keys().skip(1));
        let replaced = pairs.filter(|(it, next)| it.rank == next.rank).map(|it| *it.0);
        for process in Vec::from_iter(replaced) {
            let is_connected = self.connections.iter().any(|it| it.peer() == Some(process));
            if !is_connected && !self.resets.contains_key(&process) {
                self.watched.remove(&process);
            }
        }
    }

    fn release_waiters(&mut self) {
        self.waiters.retain(|(rank, _)| {
            let latest = self.watched.iter().rfind(|it| it.0.rank == *rank);
            let Some((process, targets)) = latest else { return true };
            // To exit with a status unread would reset the connection.
            let is_established = |it: &Connection| matches!(it.stage, ConnectionStage::Established { peer, status } if peer == *process && status.votes.is_some());
            !self.connections.iter().any(is_established) && !targets.iter().all(Target::has_failed)
        });
    }

    /// Whoever relays a dialler's handshakes can keep the listener's ends open, each with its executor, while the dialler
    /// gives its own up and tries again. So the oldest is dropped, which unless the network is trusted is no exit.
    fn make_room_for(&mut self, newest: &Connection) {
        let origin = newest.unsigned_origin().filter(|_| !self.trusts_network);
        let is_alike = |it: &Connection| origin.is_some() && it.unsigned_origin() == origin;
        if self.connections.iter().filter(|it| is_alike(it)).count() >= MAX_UNSIGNED
            && let Some(oldest) = self.connections.iter().position(is_alike)
        {
            self.connections.remove(oldest);
        }
    }

    fn challenge(&mut self, socket: TcpStream) {
        let is_stranger =
            |connection: &Connection| matches!(connection.stage, ConnectionStage::Challenging(_));
        if self.connections.iter().filter(|connection| is_stranger(connection)).count()
            >= MAX_STRANGERS
            && let Some(oldest) = self.connections.iter().position(is_stranger)
        {
            self.connections.remove(oldest);
        }
        self.connections.extend(Connection::accepted(socket, self.credentials));
    }
}

impl Drop for LivenessConnections {
    fn drop(&mut self) {
        self.connections.drain(..).for_each(Connection::close_for_good);
    }
}

#[cfg(test)]
mod tests;
