//! What the other threads hand to the one that judges the switches.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use graywire_gnmi::{Event, Leaf, Topic};

use crate::message::Account;

/// Beyond so many, the switches' streams have to wait.
const BACKLOG: usize = 4096;

pub enum Input {
    Switch(usize, Topic, Event),
    /// For the port at this place.
    Recount(usize, Vec<Leaf>),
    Account(Account),
    Addresses(String, Vec<SocketAddr>),
    Scrape(mpsc::Sender<String>),
}

/// The way to the thread. Each input is stamped as it is posted.
#[derive(Clone)]
pub struct Inputs {
    pub start: Instant,
    queue: mpsc::SyncSender<(Duration, Input)>,
}

impl Inputs {
    pub fn new() -> (Self, mpsc::Receiver<(Duration, Input)>) {
        let (queue, waiting) = mpsc::sync_channel(BACKLOG);
        (Self { start: Instant::now(), queue }, waiting)
    }

    pub fn post(&self, input: Input) {
        let _ = self.queue.send((self.start.elapsed(), input));
    }

    /// Waits for the switches' metrics.
    pub fn scrape(&self) -> String {
        let (answer, text) = mpsc::channel();
        self.post(Input::Scrape(answer));
        text.recv().unwrap_or_default()
    }
}
