//! Runs the engine's workers, each on a thread of its own, with its own sockets and heap.
//!
//! The engine's driver posts to them and never waits for them, even to stop: a worker that is stuck
//! has nothing of a caller's. See `journal/workers.md`.

use std::fs::File;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::Duration;

use graywire_engine::{Engine, Order, Worker};
use graywire_sum::with_default_floats;
use graywire_wire::{Rank, Time};

use super::inbox::{DriverInbox, DriverInput, new_eventfd};
use super::panics;
use super::polling::Polling;
use super::seats::Seats;
use super::sleep::{self, Poller, SocketInterest};
use crate::join::Contact;
use crate::net::SocketSet;
use crate::now;
use crate::shm::heap::SharedHeap;
use crate::shm::peers::ring;
use crate::tuning::{SEND_RETRY, SWEEP_INTERVAL};

/// The longest that a worker polls: longer than the gaps between a share's pieces, and
/// than the commit that follows them.
const SPIN: Duration = Duration::from_micros(400);

enum Letter {
    Order(Order),
    /// A rank's new process has this worker's sockets here.
    Arrival(Rank, Vec<SocketAddr>),
    /// A rank's interface of this index has a new address.
    Moved(Rank, usize, IpAddr),
    /// So has this rank's.
    Renumbered(usize, IpAddr),
}

struct Mailbox {
    letters: Sender<Letter>,
    bell: File,
    is_unrung: bool,
}

/// The engine's driver's end. The threads stop when it is dropped.
#[derive(Default)]
pub struct Crew {
    mailboxes: Vec<Mailbox>,
    seats: Seats,
}

impl Crew {
    /// Gives `engine` one more worker. It polls for input only if the rank `may_poll`.
    pub fn add(
        &mut self,
        engine: &mut Engine,
        (sockets, heap): (SocketSet, SharedHeap),
        inbox: Arc<DriverInbox>,
        may_poll: bool,
    ) -> io::Result<()> {
        let worker = engine.add_worker(Arc::new(heap.clone()), now());
        let worker = worker.ok_or_else(|| io::Error::other("there are too many workers"))?;
        let (bell, (letters, mail)) = (new_eventfd()?, channel());
        let (poller, interest, _) = sleep::create_pollers(&sockets, sockets.others(), &bell)?;
        let spin = if may_poll { SPIN } else { Duration::ZERO };
        let (seats, number) = (self.seats.clone(), self.mailboxes.len() + 1);
        let mut hand =
            Hand { number, seats, worker, sockets, heap, mail, inbox, poller, interest, spin };
        let thread = std::thread::Builder::new().name(format!("graywire-{number}"));
        thread.spawn(move || {
            if let Err(panic) = with_default_floats(|| panics::catch(|| hand.serve())) {
                let place = panic.origin.unwrap_or_default();
                let reason = format!("a worker broke down: {} at {place}", panic.message);
                hand.inbox.post(DriverInput::Broken(reason));
            }
        })?;
        self.mailboxes.push(Mailbox { letters, bell, is_unrung: false });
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

    pub fn handle_arrival(&mut self, rank: Rank, contact: &Contact) {
        for (index, mailbox) in self.mailboxes.iter_mut().enumerate() {
            mailbox.post(Letter::Arrival(rank, contact.worker_addresses(index)));
        }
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
            let began = now();
            let (at, had_frames) = self.sockets.receive(&mut self.worker, Time::NEVER);
            if had_mail || had_frames || at >= wake {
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
            } else if time < wake && self.interest.open(&self.sockets) {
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
                Ok(Letter::Arrival(rank, addresses)) => self.sockets.readdress(rank, &addresses),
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
        self.worker.advance(at);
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
