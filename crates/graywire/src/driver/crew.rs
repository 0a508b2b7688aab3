//! Runs the engine's workers, each on a thread of its own, with its own sockets, rings and heap.
//!
//! The engine's driver posts to them and waits only briefly as they stop: a worker that is stuck
//! has nothing of a caller's. See `journal/workers.md`.

use std::fs::File;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};

use graywire_engine::{Engine, Order, Worker};
use graywire_join::Contact;
use graywire_net::SocketSet;
use graywire_os::Process;
use graywire_os::inbox::ring;
use graywire_os::tuning::RETRY;
use graywire_shm::gpu::GpuMemory;
use graywire_shm::heap::SharedHeap;
use graywire_shm::peers::{Link, Peers};
use graywire_sum::with_default_floats;
use graywire_watch::Monitor;
use graywire_wire::{Rank, Time};
use parking_lot::Mutex;

use super::inbox::{DriverInbox, DriverInput};
use super::panics;
use super::seats::Seats;
use super::sleep::{self, Poller};
use super::thread_io::ThreadIo;
use crate::event_loop::{self, Driven, Polling, Turn};
use crate::now;

enum Letter {
    Order(Order),
    /// A rank's new process has this worker's sockets here.
    Arrival(Process, Vec<SocketAddr>),
    Neighbour(Link),
    NeighbourExit(Process),
    /// The rank has stopped. Its exit shows once every worker has let go of the monitor.
    Stop(Option<Arc<Mutex<Monitor>>>),
    /// A rank's interface of this index has a new address.
    Moved(Rank, usize, IpAddr),
    /// So has this rank's.
    Renumbered(usize, IpAddr),
}

struct Mailbox {
    letters: Sender<Letter>,
    bell: Arc<File>,
    is_unrung: bool,
    /// It is disconnected once the worker has closed its sockets.
    ended: Receiver<()>,
}

/// The engine's driver's end. The threads stop when it is dropped.
pub struct Crew {
    mailboxes: Vec<Mailbox>,
    has_neighbours: bool,
    seats: Seats,
}

impl Crew {
    pub fn new(has_neighbours: bool) -> Self {
        Self { mailboxes: Vec::new(), has_neighbours, seats: Seats::default() }
    }

    /// Gives `engine` one more worker. It polls for input only if the rank `may_poll`.
    pub fn add(
        &mut self,
        engine: &mut Engine,
        (sockets, heap, gpu): (SocketSet, SharedHeap, Option<&Arc<GpuMemory>>),
        (peers, bell): (Peers, Arc<File>),
        inbox: Arc<DriverInbox>,
        may_poll: bool,
    ) -> io::Result<()> {
        let worker = engine.add_worker(Arc::new(heap.clone()), now());
        let mut worker = worker.ok_or_else(|| io::Error::other("there are too many workers"))?;
        if let Some(gpu) = gpu {
            worker.set_compute(gpu.compute(&heap)?);
        }
        let (letters, mail) = channel();
        let (poller, interest, _) = sleep::create_pollers(&sockets, sockets.others(), &bell)?;
        let mut polling = if may_poll { Polling::of_worker() } else { Polling::default() };
        let (seats, number) = (self.seats.clone(), self.mailboxes.len() + 1);
        let io = ThreadIo::new(sockets, interest, peers, heap);
        let mut hand = Hand { number, seats, worker, io, mail, inbox, poller, wake: Time::ZERO };
        let thread = std::thread::Builder::new().name(format!("graywire-{number}"));
        // Its poller would lose the last ring if the bell were closed first.
        let ((running, ended), own_bell) = (channel(), bell.clone());
        thread.spawn(move || {
            let serve = || event_loop::run(&mut hand, &mut polling);
            if let Err(panic) = with_default_floats(|| panics::catch(serve)) {
                // Neighbours may still be reading what the worker has lent.
                hand.io.heap.retire();
                let place = panic.origin.unwrap_or_default();
                let reason = format!("a worker broke down: {} at {place}", panic.message);
                hand.inbox.post(DriverInput::Broken(reason));
            }
            drop((hand.io.sockets, own_bell, running));
        })?;
        self.mailboxes.push(Mailbox { letters, bell, is_unrung: false, ended });
        Ok(())
    }

    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    pub fn is_empty(&self) -> bool {
        self.mailboxes.is_empty()
    }

    /// Passes on the engine's orders, and wakes the workers that have been sent anything.
    pub fn flush(&mut self, engine: &mut Engine) {
        self.seats.sit(0);
        while let Some((index, order)) = engine.poll_order() {
            self.mailboxes[index].post(Letter::Order(order));
        }
        for mailbox in &mut self.mailboxes {
            if std::mem::take(&mut mailbox.is_unrung) {
                ring(&mailbox.bell);
            }
        }
    }

    pub fn handle_arrival(&mut self, process: Process, contact: &Contact) {
        for (index, mailbox) in self.mailboxes.iter_mut().enumerate() {
            mailbox.post(Letter::Arrival(process, contact.worker_addresses(index)));
        }
    }

    /// Takes one link for each worker.
    pub fn connect(&mut self, links: impl Iterator<Item = Link>) {
        self.mailboxes
            .iter_mut()
            .zip(links)
            .for_each(|(it, link)| it.post(Letter::Neighbour(link)));
    }

    pub fn disconnect(&mut self, process: Process) {
        self.mailboxes.iter_mut().for_each(|it| it.post(Letter::NeighbourExit(process)));
    }

    /// Ends the threads, and drops `watch`. Neighbours then take back what they had lent, which a
    /// worker in mid-turn may be about to send on. So a worker that is stuck keeps `watch`.
    pub fn stop(mut self, watch: Monitor) {
        let watch = self.has_neighbours.then(|| Arc::new(Mutex::new(watch)));
        self.mailboxes.iter_mut().for_each(|it| it.post(Letter::Stop(watch.clone())));
    }

    pub fn handle_move(&mut self, rank: Rank, index: usize, ip: IpAddr) {
        self.mailboxes.iter_mut().for_each(|it| it.post(Letter::Moved(rank, index, ip)));
    }

    pub fn renumber(&mut self, index: usize, ip: IpAddr) {
        self.mailboxes.iter_mut().for_each(|it| it.post(Letter::Renumbered(index, ip)));
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        let dismiss = |Mailbox { letters, bell, ended, .. }| {
            drop(letters);
            ring(&bell);
            ended
        };
        // The process may end next, and the goodbye must go before that. Or it may want their ports for another job.
        let until = now() + RETRY;
        for ended in Vec::from_iter(self.mailboxes.drain(..).map(dismiss)) {
            let _ = ended.recv_timeout(until - now());
        }
    }
}

impl Mailbox {
    fn post(&mut self, letter: Letter) {
        // A worker that has gone has told the driver why.
        self.is_unrung |= self.letters.send(letter).is_ok();
    }
}

/// One worker, with all that it is plugged into.
struct Hand {
    /// Among the rank's threads.
    number: usize,
    seats: Seats,
    worker: Worker,
    io: ThreadIo,
    mail: Receiver<Letter>,
    inbox: Arc<DriverInbox>,
    poller: Poller,
    /// When the last turn asked for the next.
    wake: Time,
}

impl Driven for Hand {
    type End = ();

    fn turn(&mut self, is_polling: bool) -> ControlFlow<(), Turn> {
        let Some(had_mail) = self.read_mail() else { return ControlFlow::Break(()) };
        let began = now();
        let Self { worker, io, .. } = self;
        self.seats.seat_worker(self.number, &io.peers, || worker.is_busy());
        if is_polling {
            io.announce_polling();
        }
        io.peers.announce_waking();
        let (at, had_frames) = io.sockets.receive(worker, Time::NEVER);
        let had_input = had_mail || had_frames || io.peers.has_work();
        if !had_input && at < self.wake {
            return ControlFlow::Continue(Turn::idle(at, self.wake));
        }
        io.peers.receive(|rank, packet| worker.handle_local(at, rank, packet));
        worker.advance(at);
        io.send_local(|| worker.poll_local());
        while let Some(report) = worker.poll_report() {
            self.inbox.post(DriverInput::Report(Box::new(report)));
        }
        let has_work = io.sockets.transmit(worker, at, Time::NEVER) | io.tidy(at);
        worker.handle_work(now() - began);
        let wake = io.next_wake(at, has_work, || worker.next_wake());
        let turn = Turn::ended(at, had_input, wake, worker.coalesce_interval());
        self.wake = turn.wake;
        ControlFlow::Continue(turn)
    }

    fn is_awaited(&self) -> Option<bool> {
        Some(self.seats.is_caller_waiting())
    }

    fn sleep(&mut self, wake: Time) -> ControlFlow<()> {
        if self.io.announce_sleep() {
            self.poller.set_alarm_by(wake);
            self.poller.sleep();
        }
        ControlFlow::Continue(())
    }
}

impl Hand {
    /// Says whether there was any, or gives `None` once the driver has stopped.
    fn read_mail(&mut self) -> Option<bool> {
        let mut had_mail = false;
        loop {
            match self.mail.try_recv() {
                Ok(Letter::Order(order)) => self.worker.handle_order(now(), order),
                Ok(Letter::Arrival(process, addresses)) => {
                    self.io.peers.expect(process);
                    self.io.sockets.readdress(process.rank, &addresses);
                }
                Ok(Letter::Neighbour(link)) => self.io.peers.connect(link),
                Ok(Letter::NeighbourExit(process)) => {
                    let deliver = |rank, packet| self.worker.handle_local(now(), rank, packet);
                    self.io.peers.disconnect(process, deliver);
                }
                Ok(Letter::Stop(watch)) => {
                    drop(watch);
                    return None;
                }
                Ok(Letter::Moved(rank, index, ip)) => {
                    let old = self.io.sockets.addresses_of(rank).nth(index);
                    old.inspect(|old| {
                        self.io.sockets.readdress_one(rank, index, (ip, old.port()).into())
                    });
                }
                Ok(Letter::Renumbered(index, ip)) => {
                    // If that fails, this worker's pieces go by the other rails.
                    let _ = self.io.rebind(index, ip);
                }
                Err(TryRecvError::Empty) => return Some(had_mail),
                Err(TryRecvError::Disconnected) => return None,
            }
            had_mail = true;
        }
    }
}
