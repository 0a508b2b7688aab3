//! Runs workers: one on a thread of its own, and any *guests* in the turns of another's thread.
//!
//! All of a job's ranks have as many workers, since each talks only to the same worker of other
//! ranks. A rank that has fewer cores than that runs several on one thread, which costs less than
//! threads that take turns at a core. See `journal/unequal-servers.md`.

use std::net::{IpAddr, SocketAddr};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use graywire_engine::{Order, Worker};
use graywire_os::Process;
use graywire_shm::peers::Link;
use graywire_watch::Monitor;
use graywire_wire::{Rank, Time};
use parking_lot::Mutex;

use super::inbox::{DriverInbox, DriverInput};
use super::seats::Seats;
use super::sleep::Poller;
use super::thread_io::ThreadIo;
use crate::event_loop::{Driven, Turn};
use crate::now;

/// For how long small calls may keep a thread from its guests' sockets. Each look takes two system calls.
const LONGEST_NEGLECT: Duration = Duration::from_millis(1);

pub enum Letter {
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

/// One worker, with all that it is plugged into.
pub struct Hand {
    worker: Worker,
    pub io: ThreadIo,
    mail: Receiver<Letter>,
    pub inbox: Arc<DriverInbox>,
    /// When the last turn asked for the next.
    wake: Time,
    has_stopped: bool,
}

/// The workers that a thread runs after each of its own turns. Their input ends its sleep too.
#[derive(Default)]
pub struct Guests {
    pub hands: Vec<Hand>,
    /// Until when they need no turn, unless there is large work.
    rest_until: Time,
}

/// A worker's own thread.
pub struct Host {
    /// Among the rank's threads.
    pub number: usize,
    pub seats: Seats,
    pub hand: Hand,
    pub guests: Guests,
    pub poller: Poller,
}

impl Driven for Host {
    type End = ();

    fn turn(&mut self, is_polling: bool) -> ControlFlow<(), Turn> {
        let Self { hand, guests, .. } = self;
        let Some(had_mail) = hand.read_mail() else { return ControlFlow::Break(()) };
        self.seats.seat_worker(self.number, &hand.io.peers, || hand.worker.is_busy());
        ControlFlow::Continue(guests.follow(hand.turn(had_mail, is_polling), is_polling, true))
    }

    fn is_awaited(&self) -> Option<bool> {
        Some(self.seats.is_caller_waiting())
    }

    fn sleep(&mut self, wake: Time) -> ControlFlow<()> {
        if self.hand.io.announce_sleep() && self.guests.announce_sleep() {
            self.poller.set_alarm_by(wake);
            self.poller.sleep();
        }
        ControlFlow::Continue(())
    }
}

impl Guests {
    /// Gives each a turn after the thread's `own`, and returns what has come of them all.
    pub fn follow(&mut self, own: Turn, is_polling: bool, has_large_work: bool) -> Turn {
        let may_rest = !has_large_work && own.at < self.rest_until;
        if !may_rest {
            self.rest_until = own.at + LONGEST_NEGLECT;
        }
        self.hands.iter_mut().fold(own, |all, hand| {
            // A guest stops with its thread, which has the same news.
            all.and(match hand.read_mail() {
                Some(false) if may_rest && own.at < hand.wake => Turn::idle(own.at, hand.wake),
                Some(had_mail) => hand.turn(had_mail, is_polling && has_large_work),
                None => Turn::idle(own.at, Time::NEVER),
            })
        })
    }

    /// See [`ThreadIo::announce_sleep`]. The next turn then looks at them all.
    pub fn announce_sleep(&mut self) -> bool {
        self.rest_until = Time::ZERO;
        self.hands.iter_mut().all(|it| it.io.announce_sleep())
    }
}

impl Hand {
    pub fn new(
        worker: Worker,
        io: ThreadIo,
        mail: Receiver<Letter>,
        inbox: Arc<DriverInbox>,
    ) -> Self {
        Self { worker, io, mail, inbox, wake: Time::ZERO, has_stopped: false }
    }

    fn turn(&mut self, had_mail: bool, is_polling: bool) -> Turn {
        let began = now();
        let Self { worker, io, .. } = self;
        if is_polling {
            io.announce_polling();
        }
        io.peers.announce_waking();
        let (at, had_frames) = io.sockets.receive(worker, Time::NEVER);
        let had_input = had_mail || had_frames || io.peers.has_work();
        if !had_input && at < self.wake {
            return Turn::idle(at, self.wake);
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
        turn
    }

    /// Says whether there was any, or gives `None` once the driver has stopped.
    fn read_mail(&mut self) -> Option<bool> {
        let mut had_mail = false;
        while !self.has_stopped {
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
                    self.has_stopped = true;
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
                Err(TryRecvError::Disconnected) => self.has_stopped = true,
            }
            had_mail = true;
        }
        None
    }
}
