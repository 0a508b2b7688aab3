//! The thread that gives the sessions their sockets and a clock.

mod greeter;
mod greetings;

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use graywire_sum::with_default_floats;
use graywire_wire::{Key, LinkFault, Time};
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use rustc_hash::FxHashMap;

use super::commands::{Command, Commands, DriverState};
use super::connection::{Connection, LINGER, Message};
use super::handshake::{Greeting, Handle, Target};
use super::session::Session;
use super::status;
use crate::driver::{DriverInbox, DriverInput};
use crate::error::During;
use crate::fork::ProcessLocal;
use crate::net::SocketSet;
use crate::net::interface::Interface;
use crate::shm::heap::SharedHeap;
use crate::tuning::{SEND_RETRY, SWEEP_INTERVAL};
use crate::watch::{Agent, CarrierMonitor};
use crate::{Error, Settings, fresh_key, now, ports};
use greeter::Greeter;
use greetings::{GREETING_INTERVAL, Proposal};

/// How long the thread polls after its last input, which spares the next small message a wake-up.
const SPIN: Duration = Duration::from_micros(200);
/// What the poller calls the descriptors that are no session's. A session's token is random.
const GREETINGS: u64 = 0;
const COMMANDS: u64 = 1;
const ADDRESSES: u64 = 2;

struct Peer {
    session: Session,
    sockets: SocketSet,
    /// This side's, which is sent again if the other's comes again.
    greeting: Greeting,
    /// The other process's, if this one is the sender.
    secret: Option<[u8; 16]>,
    wake: Time,
}

struct Driver {
    settings: Settings,
    interfaces: Vec<Interface>,
    key: Key,
    heap: SharedHeap,
    state: Arc<ProcessLocal<DriverState>>,
    poller: Epoll,
    /// In the order of the interfaces, but for those that have never had an address.
    greeters: Vec<Greeter>,
    /// The one that they all have.
    port: u16,
    /// Connections that wait for a session to end and free its ports.
    deferred: Vec<(Target, Arc<Connection>)>,
    /// When a session last ended.
    ended_at: Time,
    proposals: FxHashMap<u64, Proposal>,
    peers: FxHashMap<u64, Peer>,
    agent: Option<Agent>,
    carrier: Option<CarrierMonitor>,
    /// Where those two leave their news.
    news: DriverInbox,
    /// The agent's latest verdict on each interface, for sessions that start later.
    verdicts: FxHashMap<usize, (Option<LinkFault>, u64)>,
    flushes: Vec<mpsc::Sender<()>>,
}

/// Starts the thread, and returns the handle by which it is found.
pub(super) fn start(
    settings: &Settings,
    interfaces: Vec<Interface>,
    heap: SharedHeap,
    commands: &Commands,
    inbox: mpsc::Receiver<Command>,
) -> Result<Handle, Error> {
    let addresses = interfaces.iter().map(|it| it.address);
    let addresses = Vec::from_iter(addresses.filter(|it| !it.is_unspecified()));
    let bind = |address| Greeter::bind(address, &interfaces);
    let (greeters, port) =
        ports::bind_all(&addresses, settings.ports.as_ref(), bind).during("listening for peers")?;
    commands.shared.addresses.lock().clone_from(&addresses);
    let handle = Handle::new(fresh_key()?, port, addresses);
    let driver = Driver {
        settings: settings.clone(),
        key: handle.key(settings.key),
        heap,
        state: commands.shared.clone(),
        poller: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).during("setting up epoll")?,
        greeters,
        port,
        deferred: Vec::new(),
        ended_at: Time::ZERO,
        proposals: FxHashMap::default(),
        peers: FxHashMap::default(),
        agent: Agent::of(&interfaces),
        carrier: CarrierMonitor::of(&interfaces),
        news: DriverInbox::new().during("making an eventfd")?,
        verdicts: FxHashMap::default(),
        flushes: Vec::new(),
        interfaces,
    };
    let sources = (driver.greeters.iter().map(|it| (it.socket.as_fd(), GREETINGS)))
        .chain([(driver.state.eventfd.as_fd(), COMMANDS)])
        .chain(driver.carrier.iter().map(|it| (it.as_fd(), ADDRESSES)));
    for (source, token) in sources {
        driver.watch(source, token).during("setting up epoll")?;
    }
    // The job must not fail for want of a temporary folder.
    let control = status::serve(settings, &driver.interfaces, commands.clone()).ok();
    let state = commands.shared.clone();
    let run = move || {
        let _ = catch_unwind(AssertUnwindSafe(|| with_default_floats(|| driver.run(&inbox))));
        state.has_stopped.store(true, Relaxed);
        drop(control);
    };
    std::thread::Builder::new().name("graywire".into()).spawn(run).during("starting a thread")?;
    Ok(handle)
}

impl Driver {
    fn run(mut self, inbox: &mpsc::Receiver<Command>) {
        let (mut busy_at, mut sweep_at, mut agent_at) = (now(), now(), Time::ZERO);
        let mut events = [EpollEvent::empty(); 64];
        loop {
            let ready = self.poller.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
            for event in &events[..ready] {
                match event.data() {
                    GREETINGS => self.read_greetings(),
                    COMMANDS => drop(io::Read::read(&mut &self.state.eventfd, &mut [0; 8])),
                    ADDRESSES => {
                        self.carrier.iter_mut().for_each(|it| it.serve(&self.news));
                        self.read_news();
                    }
                    token => self.peers.get_mut(&token).into_iter().for_each(Peer::hasten),
                }
            }
            if let Some(agent) = self.agent.as_mut().filter(|_| now() >= agent_at) {
                agent.serve(&self.news);
                self.read_news();
                // A thread that never sleeps hears the agent this often.
                agent_at = now() + Duration::from_millis(5);
            }
            if inbox.try_iter().map(|command| self.obey(command)).count() > 0 {
                busy_at = now();
            }
            let wake = self.advance().min(self.retry_deferred()).min(self.greet()).min(sweep_at);
            if now() >= sweep_at && self.heap.sweep() {
                sweep_at = now() + SWEEP_INTERVAL;
            }
            if wake <= now() {
                continue;
            }
            if now() - busy_at < SPIN {
                std::thread::yield_now();
                continue;
            }
            self.state.is_asleep.swap(true, SeqCst);
            match inbox.try_recv() {
                Ok(command) => self.obey(command),
                Err(_) if self.sleep(wake) => agent_at = Time::ZERO,
                Err(_) => {}
            }
            self.state.is_asleep.store(false, Relaxed);
        }
    }

    /// Says whether the agent has spoken.
    fn sleep(&self, until: Time) -> bool {
        let (agent, span) = (self.agent.as_ref(), until - now());
        let span = agent.and_then(Agent::patience).map_or(span, |it| it.min(span));
        let sources = [self.poller.0.as_fd()].into_iter().chain(agent.and_then(Agent::socket));
        let mut sources = Vec::from_iter(sources.map(|it| PollFd::new(it, PollFlags::POLLIN)));
        let _ = ppoll(&mut sources, Some(span.into()), None);
        sources.get(1).is_some_and(|it| it.any() != Some(false))
    }

    fn watch(&self, source: BorrowedFd<'_>, token: u64) -> io::Result<()> {
        Ok(self.poller.add(source, EpollEvent::new(EpollFlags::EPOLLIN, token))?)
    }

    /// Gives a turn to each session that is due one, and returns when the next is.
    fn advance(&mut self) -> Time {
        let (start, mut wake) = (now(), Time::NEVER);
        self.peers.retain(|_, peer| {
            let Peer { session, sockets, .. } = peer;
            if peer.wake <= start {
                let (at, _) = sockets.receive(session, Time::NEVER);
                session.advance(at, &self.state.listeners);
                if let Some((rank, addresses)) = session.peer_addresses.take() {
                    sockets.readdress(rank, &addresses);
                }
                peer.wake = match sockets.transmit(session, at, Time::NEVER) {
                    true => at,
                    false if sockets.is_blocked() => at + SEND_RETRY,
                    false => session.next_wake(),
                };
                if session.has_ended(at) {
                    // A forked child may hold the sockets open, and they would then stay in the poller.
                    let _ = [sockets.as_fd(), sockets.others()].map(|it| self.poller.delete(it));
                    session.close_all();
                    self.ended_at = at;
                    return false;
                }
            }
            wake = wake.min(peer.wake);
            true
        });
        if !self.flushes.is_empty() && self.peers.values().all(|it| it.session.is_flushed()) {
            self.flushes.clear();
        }
        wake
    }

    /// Whether some session is of no more use, and so will end by itself, or has just ended. A child that is being
    /// spawned holds its ports for a moment longer.
    fn may_free_ports(&self) -> bool {
        now() < self.ended_at + LINGER || self.peers.values().any(|it| !it.session.is_in_use())
    }

    /// Returns when that is next due.
    fn retry_deferred(&mut self) -> Time {
        if self.deferred.is_empty() {
            return Time::NEVER;
        }
        for (target, connection) in std::mem::take(&mut self.deferred) {
            self.obey(Command::Connect(target, connection));
        }
        now() + GREETING_INTERVAL
    }

    fn read_news(&mut self) {
        while let Some(news) = self.news.pop() {
            match news {
                DriverInput::Agent(index, fault, version) => {
                    self.verdicts.insert(index, (fault, version));
                    for peer in self.peers.values_mut() {
                        peer.session.handle_agent(now(), index, fault, version);
                        peer.hasten();
                    }
                }
                DriverInput::Renumbered(index, ip) => self.renumber(index, ip),
                _ => {}
            }
        }
    }

    /// Moves the greeter and every session's socket on the interface of this `index` to its new address.
    fn renumber(&mut self, index: usize, ip: IpAddr) {
        self.interfaces[index].address = ip;
        // If its port is taken at that address, the other NICs must do.
        let _ = self.move_greeter(index);
        for (&token, peer) in &mut self.peers {
            let _ = self.poller.delete(&peer.sockets);
            if let Ok(address) = peer.sockets.rebind(index, ip) {
                peer.greeting.nics[index] = address;
                peer.session.announce_move(now(), &peer.greeting.nics);
            }
            let _ = self.poller.add(&peer.sockets, EpollEvent::new(EpollFlags::EPOLLIN, token));
            peer.hasten();
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Connect(target, connection) => {
                let is_wanted = |it: &Peer| {
                    it.secret.map(|secret| (secret, it.greeting.traffic_class))
                        == Some(target.session())
                };
                let mut peers = self.peers.values_mut();
                if let Some(peer) = peers.find(|it| is_wanted(it) && it.session.is_open()) {
                    peer.session.open(now(), connection);
                    return peer.hasten();
                }
                let may_wait = self.may_free_ports();
                match self.propose(target.clone()) {
                    Ok(proposal) => {
                        drop(proposal.connections.insert(connection.name(), connection))
                    }
                    Err(error) if may_wait && error.kind() == io::ErrorKind::AddrInUse => {
                        self.deferred.push((target, connection))
                    }
                    Err(error) => drop(connection.refusal.set(format!("opening sockets: {error}"))),
                }
            }
            Command::Send(connection, message, body) => match connection.route.get() {
                Some(route) => {
                    if let Some(peer) = self.peers.get_mut(&route.session) {
                        peer.session.send(now(), connection.name(), message, body);
                        peer.hasten();
                    }
                }
                None if matches!(message, Message::Close(_)) => {
                    self.deferred.retain(|(_, it)| !Arc::ptr_eq(it, &connection));
                    let proposed = self.proposals.values_mut().map(|it| &mut it.connections);
                    for waiting in proposed.chain([&mut *self.state.listeners.lock()]) {
                        waiting.retain(|_, it| !Arc::ptr_eq(it, &connection));
                    }
                }
                None => {}
            },
            Command::Flush(is_leaving, done) => {
                for peer in self.peers.values_mut() {
                    if is_leaving {
                        // The caller waits no longer than `LINGER`, and the goodbye must be out by then.
                        peer.session.leave(now() + LINGER * 3 / 4);
                    }
                    peer.hasten();
                }
                self.flushes.push(done);
            }
            Command::Inspect(answer) => {
                let sessions = self.peers.values().map(|it| &it.session);
                let _ = answer.send(status::snapshot(sessions, self.interfaces.len()));
            }
        }
    }
}

impl Peer {
    fn hasten(&mut self) {
        self.wake = Time::ZERO;
    }
}
