//! What the engine and each of its workers are plugged into: a socket on each NIC, rings to the
//! same thread of each neighbour, and a heap.

use std::io;
use std::net::{IpAddr, SocketAddr};

use graywire_engine::Packet;
use graywire_net::SocketSet;
use graywire_os::tuning::{SEND_RETRY, SWEEP_INTERVAL};
use graywire_shm::heap::SharedHeap;
use graywire_shm::peers::Peers;
use graywire_wire::{Rank, Time};

use super::sleep::SocketInterest;
use crate::now;

/// One thread's. The order of the fields is the order in which they stop.
pub struct ThreadIo {
    pub sockets: SocketSet,
    interest: SocketInterest,
    pub peers: Peers,
    pub heap: SharedHeap,
    sweep_at: Time,
}

impl ThreadIo {
    pub fn new(
        sockets: SocketSet,
        interest: SocketInterest,
        peers: Peers,
        heap: SharedHeap,
    ) -> Self {
        Self { sockets, interest, peers, heap, sweep_at: now() + SWEEP_INTERVAL }
    }

    /// Gives the neighbours all the packets that `poll` has for them.
    pub fn send_local(&mut self, poll: impl FnMut() -> Option<(Rank, Packet)>) {
        std::iter::from_fn(poll).for_each(|(rank, packet)| self.peers.send(rank, packet));
        self.peers.flush();
    }

    /// Gives some unused memory back, and says whether there is more to give.
    pub fn tidy(&mut self, now: Time) -> bool {
        if now >= self.sweep_at && self.heap.sweep() {
            self.sweep_at = now + SWEEP_INTERVAL;
        }
        self.heap.trim()
    }

    /// When the next turn is due if no input comes. `timers` gives the state machine's wish.
    pub fn next_wake(&self, now: Time, has_work: bool, timers: impl FnOnce() -> Time) -> Time {
        if self.sockets.is_blocked() {
            // The state machine would ask for a turn at once, for frames that cannot be taken.
            now + SEND_RETRY
        } else if has_work {
            now
        } else {
            timers().min(self.sweep_at)
        }
    }

    /// Spares senders the cost of waking this thread, until its next sleep.
    pub fn announce_polling(&mut self) {
        self.interest.close(&self.sockets);
    }

    /// Has all further input wake the thread, and says whether it is safe to sleep.
    pub fn announce_sleep(&mut self) -> bool {
        self.interest.open(&self.sockets) && self.sockets.may_sleep() && self.peers.announce_sleep()
    }

    /// Moves the socket of this `index` to its interface's new address, and returns where it listens.
    pub fn rebind(&mut self, index: usize, ip: IpAddr) -> io::Result<SocketAddr> {
        self.interest.close(&self.sockets);
        self.sockets.rebind(index, ip)
    }
}
