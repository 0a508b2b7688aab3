//! Gives the sessions their sockets and a clock, in turns that any thread may take.

mod greeter;
mod greetings;
mod lifelines;
mod pools;
mod proposals;
mod reports;
pub mod thread;
mod verdicts;

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use graywire_engine::{NicLoad, Snapshot};
use graywire_net::interface::{self, Interface};
use graywire_net::pci::{self, Place};
use graywire_net::shared::FarEnd;
use graywire_os::error::During;
use graywire_os::fork::ProcessLocal;
use graywire_os::ports;
use graywire_os::tuning::{SEND_RETRY, SWEEP_INTERVAL};
use graywire_rdma::rendezvous::{Output, PeerId};
use graywire_shm::heap::SharedHeap;
use graywire_watch::CarrierMonitor;
use graywire_wire::{Key, Time, VerdictSource};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use rustc_hash::FxHashMap;

use super::commands::{Command, Commands, DriverState, Reads, Role};
use super::connection::{LINGER, Message};
use super::handshake::{Greeting, Handle};
use super::lending::Rendezvous;
use super::links::Links;
use super::session::Session;
use crate::driver::{DriverInbox, DriverInput, log};
use crate::event_loop::Turn;
use crate::flight::Recorder;
use crate::machine::Guest;
use crate::{Error, Settings, fresh_key, now};
use greeter::{Greeter, Rounds};
use lifelines::Lifelines;
use pools::Pool;
use proposals::Proposal;
use verdicts::Standing;

/// What the poller calls its descriptors.
const GREETINGS: u64 = 0;
const COMMANDS: u64 = 1;
const ADDRESSES: u64 = 2;
const NEWS: u64 = 3;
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
    /// Since when it has had input to acknowledge, if it has nothing else to send.
    heard_at: Option<Time>,
}

pub(super) struct Driver {
    settings: Settings,
    interfaces: Vec<Interface>,
    /// Where each is in the PCI tree.
    places: Vec<Place>,
    /// All of the machine's addresses, as of the last notice of a change. A look at them is slow.
    here: Vec<Interface>,
    key: Key,
    heap: SharedHeap,
    state: Arc<ProcessLocal<DriverState>>,
    poller: Epoll,
    /// In the order of the interfaces, but for those that have never had an address.
    greeters: Vec<Greeter>,
    /// The one that they all have.
    port: u16,
    lifelines: Lifelines,
    lifelines_at: Time,
    pools: FxHashMap<usize, Pool>,
    lent: Rendezvous,
    /// How many sessions have been proposed or answered, and how many turns there have been.
    sessions: PeerId,
    turns: usize,
    proposals: FxHashMap<u64, Proposal>,
    peers: FxHashMap<PeerId, Peer>,
    /// Each of those by this side's token.
    numbers: FxHashMap<u64, PeerId>,
    carrier: Option<CarrierMonitor>,
    machine: Option<Guest>,
    /// Where those two and the agent leave their news.
    news: Arc<DriverInbox>,
    inbox: mpsc::Receiver<Command>,
    /// When a turn is next due if no input comes, and when the heap is next swept.
    wake: Time,
    sweep_at: Time,
    links: Links,
    /// By the index of the interface.
    verdicts: BTreeMap<(usize, VerdictSource), Standing>,
    recorder: Recorder,
    /// The counters of the sessions that have ended.
    retired: Snapshot,
    /// The callers that wait for delivery, and from when each waits only for completed sends.
    flushes: Vec<(mpsc::Sender<()>, Time)>,
}

/// Also returns the handle by which it is found.
pub(super) fn open(
    settings: &Settings,
    interfaces: Vec<Interface>,
    (heap, lent): (SharedHeap, Rendezvous),
    commands: &Commands,
    inbox: mpsc::Receiver<Command>,
    recorder: Recorder,
) -> Result<(Driver, Handle), Error> {
    let addresses = interfaces.iter().map(|it| it.address);
    let addresses = Vec::from_iter(addresses.filter(|it| !it.is_unspecified()));
    let bind = |address| Greeter::bind(address, &interfaces);
    let (greeters, port) =
        ports::bind_all(&addresses, settings.ports.as_ref(), bind).during("listening for peers")?;
    commands.shared.addresses.lock().clone_from(&addresses);
    let handle = Handle::new(fresh_key()?, port, addresses);
    let news = Arc::new(DriverInbox::new().during("making an eventfd")?);
    let mut driver = Driver {
        settings: settings.clone(),
        key: handle.key(settings.key),
        heap,
        state: commands.shared.clone(),
        poller: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).during("setting up epoll")?,
        greeters,
        port,
        lifelines: Lifelines::new().during("setting up epoll")?,
        lifelines_at: Time::ZERO,
        pools: FxHashMap::default(),
        lent,
        sessions: 0,
        turns: 0,
        proposals: FxHashMap::default(),
        peers: FxHashMap::default(),
        numbers: FxHashMap::default(),
        here: Vec::new(),
        carrier: CarrierMonitor::of(&interfaces),
        machine: Guest::join(&interfaces, news.clone()).during("joining the machine's ranks")?,
        news,
        inbox,
        wake: Time::ZERO,
        sweep_at: now(),
        links: Links::new(interfaces.len()),
        verdicts: BTreeMap::new(),
        recorder,
        retired: Snapshot {
            nics: vec![NicLoad::default(); interfaces.len()],
            ..Snapshot::default()
        },
        flushes: Vec::new(),
        places: interfaces.iter().map(|it| Place::of(pci::CLASSES.as_ref(), &it.name)).collect(),
        interfaces,
    };
    for greeter in &driver.greeters {
        driver.watch_greeter(greeter).during("setting up epoll")?;
    }
    let sources = [(driver.lifelines.as_fd(), GREETINGS), (driver.state.eventfd.as_fd(), COMMANDS)]
        .into_iter()
        .chain([(driver.news.eventfd.as_fd(), NEWS)])
        .chain(driver.carrier.iter().map(|it| (it.as_fd(), ADDRESSES)));
    for (source, token) in sources {
        driver.watch(source, token).during("setting up epoll")?;
    }
    // An address may have changed before there were notices of that.
    driver.read_addresses();
    driver.read_machine();
    Ok((driver, handle))
}

impl Driver {
    /// All the input that it `reads`, and then all output. Acknowledgements may wait for `ack_delay`.
    fn turn(&mut self, reads: Reads, ack_delay: Duration) -> Turn {
        // Timers run by a time before which all that arrived has been read.
        let (began, mut events) = (now(), [EpollEvent::empty(); 64]);
        let ready = match reads {
            Reads::All => self.poller.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0),
            Reads::Nics => 0,
        };
        events[..ready].iter().for_each(|event| self.read(began, event.data()));
        let mut had_input = self.read_news() || ready > 0;
        while let Ok(command) = self.inbox.try_recv() {
            self.obey(command);
            had_input = true;
        }
        // Sessions' timers wait for a turn that has read the sockets.
        let due_by = if reads == Reads::All { began } else { Time::ZERO };
        had_input |= self.receive(began, due_by);
        if had_input || due_by >= self.wake {
            if due_by >= self.links.wake {
                self.review_links(began);
            }
            if due_by >= self.sweep_at && self.heap.sweep() {
                self.sweep_at = now() + SWEEP_INTERVAL;
            }
            let wake = self
                .transmit((began, due_by), ack_delay)
                .min(self.lent.next_wake())
                .min(self.greet())
                .min(self.review_lifelines(began));
            if had_input {
                self.links.stir(began);
            }
            self.wake = wake.min(self.sweep_at).min(self.links.wake);
        }
        Turn::ended(began, had_input, self.wake, Duration::ZERO)
    }

    /// Says until when the thread may sleep, if all further input will make a descriptor readable.
    fn announce_sleep(&mut self) -> Option<Time> {
        self.close_idle_pools();
        self.lent.nics().all(|nic| nic.may_sleep()).then_some(())?;
        self.state.is_asleep.swap(true, SeqCst);
        let Ok(command) = self.inbox.try_recv() else { return Some(self.wake) };
        self.obey(command);
        self.wake = Time::ZERO;
        None
    }

    /// Reads the descriptors that the poller knows by this `token`.
    fn read(&mut self, began: Time, token: u64) {
        match token {
            GREETINGS => {
                self.read_greetings();
                if self.carrier.as_mut().is_some_and(|it| it.await_like(&self.interfaces)) {
                    self.read_addresses();
                }
            }
            COMMANDS => drop(io::Read::read(&mut &self.state.eventfd, &mut [0; 8])),
            NEWS => drop(io::Read::read(&mut &*self.news.eventfd, &mut [0; 8])),
            ADDRESSES => self.read_addresses(),
            token => self.read_socket(began, token),
        }
    }

    fn watch(&self, source: BorrowedFd<'_>, token: u64) -> io::Result<()> {
        Ok(self.poller.add(source, EpollEvent::new(EpollFlags::EPOLLIN, token))?)
    }

    /// Has each session that is due a turn, and then the NICs, act on their input. Says whether the
    /// NICs had any, or have left something to send.
    fn receive(&mut self, began: Time, due_by: Time) -> bool {
        for peer in self.peers.values_mut().filter(|it| it.wake <= due_by) {
            peer.session.receive(began, &self.state.listeners, &mut self.lent);
        }
        let mut had_events = self.lent.service(now());
        while let Some((number, output)) = self.lent.poll_output() {
            let Some(peer) = self.peers.get_mut(&number) else { continue };
            let session = &mut peer.session;
            match output {
                Output::Note(note, body) => session.send(now(), (0, 0), Message::Note(note), body),
                Output::Stall(rail) => self.links.suspect(rail),
                Output::Trouble(rail, cause) => log::write_no_rdma(
                    &self.interfaces[rail].name,
                    &session.route.peer,
                    &cause.to_string(),
                ),
            }
            peer.hasten();
            had_events = true;
        }
        had_events
    }

    /// Has those sessions send, and returns when the next turn is due.
    fn transmit(&mut self, (began, due_by): (Time, Time), ack_delay: Duration) -> Time {
        let due = self.peers.iter().filter(|(_, it)| it.wake <= due_by);
        let mut due = Vec::from_iter(due.map(|(&number, _)| number));
        // The first may fill the sockets, so each must be first in its turn.
        self.turns = self.turns.wrapping_add(1);
        let first = self.turns % due.len().max(1);
        due.rotate_left(first);
        let siblings = (self.peers.len() + self.proposals.len()) as u32;
        for number in due {
            let Some(peer) = self.peers.get_mut(&number) else { continue };
            let Some(pool) = self.pools.get_mut(&peer.pool) else { continue };
            if let Some(due_at) = peer.heard_at.map(|it| it + ack_delay).filter(|&it| it > began) {
                peer.wake = due_at;
                continue;
            }
            peer.heard_at = None;
            let (session, sockets) = (&mut peer.session, &mut pool.sockets);
            let (was_blocked, at) = (sockets.is_blocked(), now());
            session.set_siblings(siblings);
            session.advance(began);
            peer.wake = match sockets.transmit(&peer.far, session, at) {
                true => at,
                false if was_blocked || sockets.is_blocked() => at + SEND_RETRY,
                false => session.next_wake(),
            };
            if session.has_ended(began) {
                session.close_all(at, &mut self.lent);
                self.retired.count(&session.counters());
                self.numbers.remove(&peer.greeting.token);
                self.peers.remove(&number);
            }
        }
        let sessions = || self.peers.values().map(|it| &it.session);
        self.flushes.retain(|&(_, until)| {
            sessions().any(|it| !it.is_flushed() && (began < until || it.owes_completed_sends()))
        });
        let flushes = self.flushes.iter().map(|it| it.1).filter(|&it| it > began);
        self.peers.values().map(|it| it.wake).chain(flushes).min().unwrap_or(Time::NEVER)
    }

    fn read_addresses(&mut self) {
        self.carrier.iter_mut().for_each(|it| it.serve(&self.news));
        self.here = interface::all();
        self.read_news();
    }

    /// Says whether there was any.
    fn read_news(&mut self) -> bool {
        let mut had_news = false;
        while let Some(news) = self.news.pop() {
            match news {
                DriverInput::Agent(index, fault, _) => self.handle_agent(index, fault),
                DriverInput::Machine(index, news) => self.handle_machine(index, *news),
                DriverInput::Carrier(index, false) => self.links.handle_carrier_loss(index),
                DriverInput::Renumbered(index, ip) => self.renumber(index, ip),
                _ => {}
            }
            had_news = true;
        }
        had_news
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
            Command::Lend(connection, number, loan, role) => {
                // Its transfers have been withdrawn, and a new one would hold the session's lanes for good.
                let is_open = !connection.is_closed.load(Relaxed);
                let Some(route) = connection.route.get().filter(|_| is_open) else { return };
                let transfer = (connection.name().1, number);
                match role {
                    Role::Sink(it) => self.lent.receive(route.session, transfer, loan, it),
                    Role::Source => self.lent.send(route.session, transfer, loan),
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
            Command::WriteOff => {
                self.peers.values_mut().for_each(|it| it.session.has_eager_pieces = false);
            }
            Command::Flush { is_leaving, done } => {
                self.lent.confirm();
                for peer in self.peers.values_mut() {
                    if is_leaving {
                        // The caller may wait no longer than `LINGER`, and the goodbye must be out by then.
                        peer.session.leave(now() + LINGER * 3 / 4);
                    }
                    peer.hasten();
                }
                self.flushes.push((done, now() + LINGER));
            }
        }
    }
}

impl Peer {
    fn hasten(&mut self) {
        (self.wake, self.heard_at) = (Time::ZERO, None);
    }

    /// Learns that frames have come. Those that a sender gets may let it send more.
    fn handle_input(&mut self, now: Time) {
        let is_receiver = self.secret.is_none();
        self.heard_at = self.heard_at.or((is_receiver && self.wake > now).then_some(now));
        (self.wake, self.session.unheard) = (Time::ZERO, None);
    }
}
