//! Runs the engine's workers, each on a thread of its own, with its own sockets, rings and heap.
//!
//! The engine's driver posts to them and waits only briefly as they stop: a worker that is stuck
//! has nothing of a caller's. See `journal/workers.md`.

use std::fs::File;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::Duration;

use graywire_engine::{Engine, Order, Worker};
use graywire_join::Contact;
use graywire_net::SocketSet;
use graywire_os::Process;
use graywire_os::inbox::ring;
use graywire_os::tuning::{RETRY, SEND_RETRY, SWEEP_INTERVAL};
use graywire_shm::gpu::GpuMemory;
use graywire_shm::heap::SharedHeap;
use graywire_shm::peers::{Link, Peers};
use graywire_sum::with_default_floats;
use graywire_watch::Monitor;
use graywire_wire::{Rank, Time};
use parking_lot::Mutex;

use super::inbox::{DriverInbox, DriverInput};
use super::panics;
use super::polling::Polling;
use super::seats::Seats;
use super::sleep::{self, Poller, SocketInterest};
use crate::now;

/// The longest that a worker polls: longer than the gaps between a share's pieces, and
/// than the commit that follows them.
const SPIN: Duration = Duration::from_micros(400);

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
        let spin = if may_poll { SPIN } else { Duration::ZERO };
        let (seats, number) = (self.seats.clone(), self.mailboxes.len() + 1);
        let mut hand = Hand {
            number,
            seats,
            worker,
            sockets,
            peers,
            heap,
            mail,
            inbox,
            poller,
            interest,
            spin,
        };
        let thread = std::thread::Builder::new().name(format!("graywire-{number}"));
        // Its poller would lose the last ring if the bell were closed first.
        let ((running, ended), own_bell) = (channel(), bell.clone());
        thread.spawn(move || {
            if let Err(panic) = with_default_floats(|| panics::catch(|| hand.serve())) {
                // Neighbours may still be reading what the worker has lent.
                hand.heap.retire();
                let place = panic.origin.unwrap_or_default();
                let reason = format!("a worker broke down: {} at {place}", panic.message);
                hand.inbox.post(DriverInput::Broken(reason));
            }
            drop((hand.sockets, own_bell, running));
        })?;
        self.mailboxes.push(Mailbox { letters, bell, is_unrung: false, ended });
        Ok(())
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
    sockets: SocketSet,
    peers: Peers,
    heap: SharedHeap,
    mail: Receiver<Letter>,
    inbox: Arc<DriverInbox>,
    poller: Poller,
    interest: SocketInterest,
    spin: Duration,
}

impl Hand {
    fn serve(&mut self) {
        let (mut wake, mut sweep_at, mut polling) =
            (Time::ZERO, Time::ZERO, Polling::new(self.spin));
        while let Some(had_mail) = self.read_mail() {
            if self.seats.sit(self.number) && self.worker.is_busy() {
                // A worker that cannot move is only slower.
                let _ = self.seats.move_away();
            }
            self.peers.announce_waking();
            let began = now();
            let (at, had_frames) = self.sockets.receive(&mut self.worker, Time::NEVER);
            if had_mail || had_frames || self.peers.has_work() || at >= wake {
                wake = self.turn(at, &mut sweep_at);
                let interval = self.worker.coalesce_interval();
                if wake > at && !interval.is_zero() {
                    // The link is the limit, so no poll would end a share any sooner.
                    std::thread::sleep(wake.min(at + interval) - now());
                    polling = Polling::new(self.spin);
                    continue;
                }
                polling.handle_work(began, now());
            }
            let time = now();
            if time < polling.until() {
                self.interest.close(&self.sockets);
                if time < wake && !had_frames {
                    std::thread::yield_now();
                }
            } else if time < wake
                && self.interest.open(&self.sockets)
                && self.peers.announce_sleep()
            {
                self.poller.set_alarm_by(wake);
                self.poller.sleep();
            }
        }
    }

    /// Says whether there was any, or gives `None` once the driver has stopped.
    fn read_mail(&mut self) -> Option<bool> {
        let mut had_mail = false;
        loop {
            match self.mail.try_recv() {
                Ok(Letter::Order(order)) => self.worker.handle_order(now(), order),
                Ok(Letter::Arrival(process, addresses)) => {
                    self.peers.expect(process);
                    self.sockets.readdress(process.rank, &addresses);
                }
                Ok(Letter::Neighbour(link)) => self.peers.connect(link),
                Ok(Letter::NeighbourExit(process)) => {
                    let deliver = |rank, packet| self.worker.handle_local(now(), rank, packet);
                    self.peers.disconnect(process, deliver);
                }
                Ok(Letter::Stop(watch)) => {
                    drop(watch);
                    return None;
                }
                Ok(Letter::Moved(rank, index, ip)) => {
                    let old = self.sockets.addresses_of(rank).nth(index);
                    old.inspect(|old| {
                        self.sockets.readdress_one(rank, index, (ip, old.port()).into())
                    });
                }
                Ok(Letter::Renumbered(index, ip)) => {
                    self.interest.close(&self.sockets);
                    // If that fails, this worker's pieces go by the other rails.
                    let _ = self.sockets.rebind(index, ip);
                }
                Err(TryRecvError::Empty) => return Some(had_mail),
                Err(TryRecvError::Disconnected) => return None,
            }
            had_mail = true;
        }
    }

    /// A bounded amount of work, then all output. Returns when the next is due if no input comes.
    fn turn(&mut self, at: Time, sweep_at: &mut Time) -> Time {
        self.peers.receive(|rank, packet| self.worker.handle_local(at, rank, packet));
        self.worker.advance(at);
        while let Some((rank, packet)) = self.worker.poll_local() {
            self.peers.send(rank, packet);
        }
        self.peers.flush();
        while let Some(report) = self.worker.poll_report() {
            self.inbox.post(DriverInput::Report(Box::new(report)));
        }
        let has_frames = self.sockets.transmit(&mut self.worker, at, Time::NEVER);
        if at >= *sweep_at && self.heap.sweep() {
            *sweep_at = at + SWEEP_INTERVAL;
        }
        match (self.sockets.is_blocked(), self.heap.trim() || has_frames) {
            (true, _) => at + SEND_RETRY,
            (false, true) => at,
            (false, false) => self.worker.next_wake().min(*sweep_at),
        }
    }
}
