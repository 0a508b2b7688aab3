//! The thread that gives the sessions their sockets and a clock.

mod greeter;
mod greetings;
mod lifelines;
mod pools;

use std::io;
use std::net::IpAddr;
use std::ops::ControlFlow::{self, Continue};
use std::os::fd::{AsFd, BorrowedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use graywire_net::interface::Interface;
use graywire_net::pci::{self, Place};
use graywire_net::shared::FarEnd;
use graywire_os::error::During;
use graywire_os::fork::ProcessLocal;
use graywire_os::ports;
use graywire_os::tuning::{SEND_RETRY, SWEEP_INTERVAL};
use graywire_rdma::rendezvous::{Output, PeerId};
use graywire_shm::heap::SharedHeap;
use graywire_sum::with_default_floats;
use graywire_watch::{Agent, CarrierMonitor};
use graywire_wire::{Key, LinkFault, Time};
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use rustc_hash::FxHashMap;

use super::commands::{Command, Commands, DriverState};
use super::connection::{LINGER, Message};
use super::handshake::{Greeting, Handle};
use super::session::Session;
use super::{Rendezvous, status};
use crate::driver::{DriverInbox, DriverInput, log};
use crate::event_loop::{self, Driven, Polling, Turn};
use crate::{Error, Settings, fresh_key, now};
use greeter::{Greeter, Rounds};
use greetings::Proposal;
use lifelines::Lifelines;
use pools::Pool;

/// What the poller calls its descriptors.
const GREETINGS: u64 = 0;
const COMMANDS: u64 = 1;
const ADDRESSES: u64 = 2;
const NICS: u64 = 3;
const FIRST_SOCKET: u64 = 4;

struct Peer {
    session: Session,
    pool: usize,
    far: FarEnd,
    /// What each side has last said of itself, and the key of those greetings.
    greeting: Greeting,
    other: Greeting,
    key: Key,
    /// The repeats of this side's, if its sockets have moved and the other has yet to say so.
    announcing: Option<Rounds>,
    /// The other process's, if this one is the sender.
    secret: Option<[u8; 16]>,
    wake: Time,
}

struct Driver {
    settings: Settings,
    interfaces: Vec<Interface>,
    /// Where each is in the PCI tree.
    places: Vec<Place>,
    key: Key,
    heap: SharedHeap,
    state: Arc<ProcessLocal<DriverState>>,
    poller: Epoll,
    /// In the order of the interfaces, but for those that have never had an address.
    greeters: Vec<Greeter>,
    /// The one that they all have.
    port: u16,
    lifelines: Lifelines,
    pools: FxHashMap<usize, Pool>,
    lent: Rendezvous,
    /// How many sessions have been proposed or answered, and how many turns there have been.
    sessions: PeerId,
    turns: usize,
    proposals: FxHashMap<u64, Proposal>,
    peers: FxHashMap<PeerId, Peer>,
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
    (heap, lent): (SharedHeap, Rendezvous),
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
    let mut driver = Driver {
        settings: settings.clone(),
        key: handle.key(settings.key),
        heap,
        state: commands.shared.clone(),
        poller: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).during("setting up epoll")?,
        greeters,
        port,
        lifelines: Lifelines::new().during("setting up epoll")?,
        pools: FxHashMap::default(),
        lent,
        sessions: 0,
        turns: 0,
        proposals: FxHashMap::default(),
        peers: FxHashMap::default(),
        agent: Agent::of(&interfaces),
        carrier: CarrierMonitor::of(&interfaces),
        news: DriverInbox::new().during("making an eventfd")?,
        verdicts: FxHashMap::default(),
        flushes: Vec::new(),
        places: interfaces.iter().map(|it| Place::of(pci::CLASSES.as_ref(), &it.name)).collect(),
        interfaces,
    };
    for greeter in &driver.greeters {
        driver.watch_greeter(greeter).during("setting up epoll")?;
    }
    let sources = [(driver.lifelines.as_fd(), GREETINGS), (driver.state.eventfd.as_fd(), COMMANDS)]
        .into_iter()
        .chain(driver.carrier.iter().map(|it| (it.as_fd(), ADDRESSES)));
    for (source, token) in sources {
        driver.watch(source, token).during("setting up epoll")?;
    }
    for nic in driver.lent.nics() {
        driver
            .poller
            .add(&*nic, EpollEvent::new(EpollFlags::EPOLLIN, NICS))
            .during("setting up epoll")?;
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

/// The driver, with what only its loop needs.
struct Thread<'a> {
    driver: Driver,
    inbox: &'a mpsc::Receiver<Command>,
    events: [EpollEvent; 64],
    sweep_at: Time,
    agent_at: Time,
}

impl Driven for Thread<'_> {
    type End = ();

    fn turn(&mut self, _: bool) -> ControlFlow<(), Turn> {
        // Timers run by a time before which all that arrived has been read.
        let (began, driver) = (now(), &mut self.driver);
        let ready = driver.poller.wait(&mut self.events, EpollTimeout::ZERO).unwrap_or(0);
        self.events[..ready].iter().for_each(|event| driver.read(event.data()));
        if let Some(agent) = driver.agent.as_mut().filter(|_| now() >= self.agent_at) {
            agent.serve(&driver.news);
            driver.read_news();
            // A thread that never sleeps hears the agent this often.
            self.agent_at = now() + Duration::from_millis(5);
        }
        let had_commands = self.inbox.try_iter().map(|command| driver.obey(command)).count() > 0;
        let had_input = driver.receive(began) || had_commands;
        let wake = driver.transmit(began).min(driver.lent.next_wake()).min(driver.greet());
        if now() >= self.sweep_at && driver.heap.sweep() {
            self.sweep_at = now() + SWEEP_INTERVAL;
        }
        Continue(Turn::ended(began, had_input, wake.min(self.sweep_at), Duration::ZERO))
    }

    fn sleep(&mut self, wake: Time) -> ControlFlow<()> {
        let driver = &mut self.driver;
        driver.close_idle_pools();
        if driver.lent.nics().all(|nic| nic.may_sleep()) {
            driver.state.is_asleep.swap(true, SeqCst);
            match self.inbox.try_recv() {
                Ok(command) => driver.obey(command),
                Err(_) if driver.sleep(wake) => self.agent_at = Time::ZERO,
                Err(_) => {}
            }
            driver.state.is_asleep.store(false, Relaxed);
        }
        Continue(())
    }
}

impl Driver {
    fn run(mut self, inbox: &mpsc::Receiver<Command>) {
        // An address may have changed before there were notices of that.
        self.read_addresses();
        let (events, sweep_at, agent_at) = ([EpollEvent::empty(); 64], now(), Time::ZERO);
        let thread = &mut Thread { driver: self, inbox, events, sweep_at, agent_at };
        event_loop::run(thread, &mut Polling::of_plugin());
    }

    /// Reads the descriptors that the poller knows by this `token`.
    fn read(&mut self, token: u64) {
        match token {
            GREETINGS => {
                self.read_greetings();
                if self.carrier.as_mut().is_some_and(|it| it.await_like(&self.interfaces)) {
                    self.read_addresses();
                }
            }
            COMMANDS => drop(io::Read::read(&mut &self.state.eventfd, &mut [0; 8])),
            ADDRESSES => self.read_addresses(),
            NICS => {}
            token => self.read_socket(token),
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

    /// Has each session that is due a turn, and then the NICs, act on their input. Says whether the
    /// NICs had any.
    fn receive(&mut self, began: Time) -> bool {
        for peer in self.peers.values_mut().filter(|it| it.wake <= began) {
            peer.session.receive(began, &self.state.listeners, &mut self.lent);
        }
        let had_events = self.lent.service(now());
        while let Some((number, output)) = self.lent.poll_output() {
            let Some(peer) = self.peers.get_mut(&number) else { continue };
            let session = &mut peer.session;
            match output {
                Output::Note(note, body) => session.send(now(), (0, 0), Message::Note(note), body),
                Output::Trouble(rail, cause) => log::write_no_rdma(
                    &session.rails[rail].name,
                    &session.route.peer,
                    &cause.to_string(),
                ),
            }
            peer.hasten();
        }
        had_events
    }

    /// Has those sessions send, and returns when the next turn is due.
    fn transmit(&mut self, began: Time) -> Time {
        let due = self.peers.iter().filter(|(_, it)| it.wake <= began);
        let mut due = Vec::from_iter(due.map(|(&number, _)| number));
        // The first may fill the sockets, so each must be first in its turn.
        self.turns = self.turns.wrapping_add(1);
        let first = self.turns % due.len().max(1);
        due.rotate_left(first);
        for number in due {
            let Some(peer) = self.peers.get_mut(&number) else { continue };
            let Some(pool) = self.pools.get_mut(&peer.pool) else { continue };
            let (session, sockets) = (&mut peer.session, &mut pool.sockets);
            let (was_blocked, at) = (sockets.is_blocked(), now());
            session.advance(began);
            peer.wake = match sockets.transmit(&peer.far, session, at) {
                true => at,
                false if was_blocked || sockets.is_blocked() => at + SEND_RETRY,
                false => session.next_wake(),
            };
            if session.has_ended(began) {
                session.close_all(at, &mut self.lent);
                self.peers.remove(&number);
                self.lifelines.detach(number);
            }
        }
        if !self.flushes.is_empty() && self.peers.values().all(|it| it.session.is_flushed()) {
            self.flushes.clear();
        }
        self.peers.values().map(|it| it.wake).min().unwrap_or(Time::NEVER)
    }

    fn read_addresses(&mut self) {
        self.carrier.iter_mut().for_each(|it| it.serve(&self.news));
        self.read_news();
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

    /// Moves the greeter, the sessions' sockets and later queue pairs on the interface of this `index` to its new address.
    fn renumber(&mut self, index: usize, ip: IpAddr) {
        self.interfaces[index].address = ip;
        if let Some(nic) = self.lent.nics().nth(index) {
            nic.renumber(ip);
        }
        // If its port is taken at that address, the other NICs must do.
        let _ = self.move_greeter(index);
        self.move_sockets(index);
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Connect(target, connection) => {
                let is_wanted = |it: &Peer| {
                    it.secret.map(|secret| it.greeting.session(secret)) == Some(target.session())
                };
                let mut peers = self.peers.values_mut();
                if let Some(peer) = peers.find(|it| is_wanted(it) && it.session.is_open()) {
                    peer.session.open(now(), connection);
                    return peer.hasten();
                }
                match self.propose(target) {
                    Ok(proposal) => {
                        drop(proposal.connections.insert(connection.name(), connection))
                    }
                    Err(error) => drop(connection.refusal.set(format!("opening sockets: {error}"))),
                }
            }
            Command::Lend(connection, number, loan, announcement) => {
                // Its transfers have been withdrawn, and a new one would hold the session's lanes for good.
                let is_open = !connection.is_closed.load(Relaxed);
                let Some(route) = connection.route.get().filter(|_| is_open) else { return };
                let transfer = (connection.name().1, number);
                match announcement {
                    Some(it) => self.lent.receive(route.session, transfer, loan, it),
                    None => self.lent.send(route.session, transfer, loan),
                }
            }
            Command::Send(connection, message, body) => match connection.route.get() {
                Some(route) => {
                    if matches!(message, Message::Close(_)) {
                        self.lent.withdraw(now(), route.session, connection.name().1);
                    }
                    if let Some(peer) = self.peers.get_mut(&route.session) {
                        peer.session.send(now(), connection.name(), message, body);
                        peer.hasten();
                    }
                }
                None if matches!(message, Message::Close(_)) => {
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
                let mut snapshot = status::snapshot(sessions, self.interfaces.len());
                snapshot.transport = [snapshot.transport, self.lent.counters()].into_iter().sum();
                let _ = answer.send(snapshot);
            }
        }
    }
}

impl Peer {
    fn hasten(&mut self) {
        self.wake = Time::ZERO;
    }
}
