//! Runs the engine's workers, each with its own sockets, rings and heap, on as many threads as the rank has cores for.
//!
//! The engine's driver posts to them and waits only briefly as they stop: a worker that is stuck
//! has nothing of a caller's. See `journal/workers.md`.

use std::fs::File;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use graywire_engine::Engine;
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
use graywire_wire::Rank;
use parking_lot::Mutex;

use super::hand::{Guests, Hand, Host, Letter};
use super::inbox::{DriverInbox, DriverInput};
use super::panics;
use super::seats::Seats;
use super::sleep::Poller;
use super::thread_io::ThreadIo;
use crate::event_loop::{self, Polling};
use crate::now;

struct Mailbox {
    letters: Sender<Letter>,
    bell: Arc<File>,
    is_unrung: bool,
}

/// What one worker is to be plugged into.
pub struct Outfit {
    pub sockets: SocketSet,
    pub heap: SharedHeap,
    pub peers: Peers,
    pub bell: Arc<File>,
}

/// The engine's driver's end. The threads stop when it is dropped.
pub struct Crew {
    mailboxes: Vec<Mailbox>,
    /// The workers that run on the engine's own thread.
    pub guests: Guests,
    /// Each is disconnected once its thread has closed its sockets.
    ends: Vec<Receiver<()>>,
    has_neighbours: bool,
    seats: Seats,
}

impl Crew {
    pub fn new(has_neighbours: bool) -> Self {
        let (mailboxes, guests, ends, seats) = Default::default();
        Self { mailboxes, guests, ends, has_neighbours, seats }
    }

    /// Gives `engine` these `workers`. The rank has so many `threads`, of which the first is the engine's and sleeps on
    /// `poller`. They poll for input only if the rank `may_poll`.
    pub fn start(
        &mut self,
        (engine, poller): (&mut Engine, &Poller),
        workers: Vec<Outfit>,
        gpu: Option<&Arc<GpuMemory>>,
        inbox: &Arc<DriverInbox>,
        (threads, may_poll): (usize, bool),
    ) -> io::Result<()> {
        let mut hosts: Vec<Host> = Vec::new();
        for (number, Outfit { sockets, heap, peers, bell }) in (1..).zip(workers) {
            let worker = engine.add_worker(Arc::new(heap.clone()), now());
            let mut worker =
                worker.ok_or_else(|| io::Error::other("there are too many workers"))?;
            if let Some(gpu) = gpu {
                worker.set_compute(gpu.compute(&heap)?);
            }
            let own_poller = (number < threads).then(Poller::new).transpose()?;
            let host = (number % threads).checked_sub(1).and_then(|it| hosts.get_mut(it));
            let (poller, guests) =
                host.map_or((poller, &mut self.guests), |it| (&it.poller, &mut it.guests));
            let poller = own_poller.as_ref().unwrap_or(poller);
            let interest = poller.attend(&sockets, sockets.others(), &bell)?;
            let (io, (letters, mail)) = (ThreadIo::new(sockets, interest, peers, heap), channel());
            let hand = Hand::new(worker, io, mail, inbox.clone());
            self.mailboxes.push(Mailbox { letters, bell, is_unrung: false });
            match own_poller {
                Some(poller) => {
                    let (seats, guests) = (self.seats.clone(), Guests::default());
                    hosts.push(Host { number, seats, hand, guests, poller });
                }
                None => guests.hands.push(hand),
            }
        }
        hosts.into_iter().try_for_each(|host| self.spawn(host, may_poll))
    }

    fn spawn(&mut self, mut host: Host, may_poll: bool) -> io::Result<()> {
        let mut polling = if may_poll { Polling::of_worker() } else { Polling::default() };
        let thread = std::thread::Builder::new().name(format!("graywire-{}", host.number));
        // Its poller would lose the last ring if the bell were closed first.
        let ((running, ended), bell) = (channel(), self.mailboxes[host.number - 1].bell.clone());
        thread.spawn(move || {
            let serve = || event_loop::run(&mut host, &mut polling);
            if let Err(panic) = with_default_floats(|| panics::catch(serve)) {
                // Neighbours may still be reading what the worker has lent.
                host.hand.io.heap.retire();
                let place = panic.origin.unwrap_or_default();
                let reason = format!("a worker broke down: {} at {place}", panic.message);
                host.hand.inbox.post(DriverInput::Broken(reason));
            }
            drop((host.guests, host.hand.io.sockets, bell, running));
        })?;
        self.ends.push(ended);
        Ok(())
    }

    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    pub fn has_threads(&self) -> bool {
        !self.ends.is_empty()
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
        self.guests.hands.clear();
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
        for Mailbox { letters, bell, .. } in self.mailboxes.drain(..) {
            drop(letters);
            ring(&bell);
        }
        // The process may end next, and the goodbye must go before that. Or it may want their ports for another job.
        let until = now() + RETRY;
        for ended in &self.ends {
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
