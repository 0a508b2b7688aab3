//! A thread that meets this rank's peers and notices when they exit.
//!
//! An exit is certain, unlike silence, so it need not wait for a deadline. The kernel reports one by
//! closing the process's sockets: [`neighbours`] holds one to each rank of this server, and
//! [`lifeline`] one to another server, in case this whole server goes at once. None of it is on a
//! step's path, so none of it is in the engine's loop.

mod carrier;
pub mod lifeline;
pub mod neighbours;
mod signing;

use std::fs::File;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use crate::driver::{Inbox, new_bell};
use crate::join::Process;
use crate::shm::peers::ring;
pub use carrier::Carrier;
use lifeline::Lifelines;
use neighbours::Neighbours;

enum Order {
    Meet(Process, SocketAddr),
    Stop { goodbye: bool },
}

/// The thread's handle. Dropping it closes every socket, which peers take for this rank's exit.
pub struct Watch {
    orders: mpsc::Sender<Order>,
    bell: Arc<File>,
    thread: Option<JoinHandle<()>>,
    goodbye: bool,
}

/// What the thread looks after.
pub struct Watched {
    pub neighbours: Neighbours,
    pub lifelines: Lifelines,
    pub carrier: Option<Carrier>,
}

impl Watch {
    pub fn start(watched: Watched, inbox: Arc<Inbox>) -> io::Result<Self> {
        let (orders, received) = mpsc::channel();
        let bell = Arc::new(new_bell()?);
        let heard = bell.clone();
        let thread = std::thread::Builder::new().name("graywire-watch".into());
        let thread = thread.spawn(move || watched.run(&received, &heard, &inbox))?;
        Ok(Self { orders, bell, thread: Some(thread), goodbye: false })
    }

    /// Tells the thread of a process, and where that takes lifelines.
    pub fn meet(&self, process: Process, lifeline: SocketAddr) {
        self.order(Order::Meet(process, lifeline));
    }

    /// Makes this rank's exit a clean one.
    pub fn say_goodbye(&mut self) {
        self.goodbye = true;
    }

    fn order(&self, order: Order) {
        if self.orders.send(order).is_ok() {
            ring(&self.bell);
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.order(Order::Stop { goodbye: self.goodbye });
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Watched {
    fn run(mut self, orders: &mpsc::Receiver<Order>, mut bell: &File, inbox: &Inbox) {
        self.neighbours.greet_all();
        loop {
            let ready = self.wait(bell);
            let is_ready = |socket: &dyn AsFd| ready.contains(&socket.as_fd().as_raw_fd());
            self.neighbours.serve(&is_ready, inbox);
            self.lifelines.serve(&is_ready, inbox);
            if let Some(carrier) = self.carrier.as_mut().filter(|carrier| is_ready(carrier)) {
                carrier.serve(inbox);
            }
            let _ = bell.read(&mut [0; 8]);
            for order in orders.try_iter() {
                match order {
                    Order::Meet(process, address) => {
                        self.neighbours.greet(process);
                        self.lifelines.meet(process, address);
                    }
                    Order::Stop { goodbye: true } => return self.lifelines.say_goodbye(),
                    Order::Stop { goodbye: false } => return,
                }
            }
        }
    }

    fn wait(&self, bell: &File) -> Vec<RawFd> {
        let others = [bell.as_fd()].into_iter().chain(self.carrier.as_ref().map(AsFd::as_fd));
        let sockets = others.chain(self.neighbours.sockets()).chain(self.lifelines.sockets());
        let mut polled: Vec<_> =
            sockets.map(|socket| PollFd::new(socket, PollFlags::POLLIN)).collect();
        let timeout = self.lifelines.patience().and_then(|span| span.try_into().ok());
        // An interrupted poll finds nothing ready, and is repeated.
        let _ = poll(&mut polled, timeout.unwrap_or(PollTimeout::NONE));
        let ready = polled.iter().filter(|socket| socket.any().unwrap_or(true));
        ready.map(|socket| socket.as_fd().as_raw_fd()).collect()
    }
}
