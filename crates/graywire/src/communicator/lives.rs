//! Remembers, for each job that this process has joined, whether its caller was left with an error.
//!
//! A job whose ranks have all joined anew is taken to be at its first call. But a caller that answers
//! an error by joining again may mean to retry, beside a restarted script that begins at its first step.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, PoisonError};

use graywire_wire::Rank;

use crate::{Communicator, Error, Settings};

/// Tells apart the ranks of jobs that share a launch, but not a key or a meeting place.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Seat {
    key: Option<[u8; 16]>,
    store: Option<String>,
    port: u16,
    rank: Rank,
}

/// For each launch and seat, the latest driver's [`has_failed`](crate::driver::Driver::has_failed).
type Lives = BTreeMap<(Option<String>, Seat), Arc<AtomicBool>>;

static LIVES: Mutex<Lives> = Mutex::new(BTreeMap::new());

impl Seat {
    /// Takes the settings as they were given, since a start may choose another key or store.
    pub fn new(settings: &Settings) -> Self {
        let &Settings { key, ref store, master_port: port, rank, .. } = settings;
        Self { key: key.map(|it| it.0), store: store.clone(), port, rank }
    }

    /// Notes a new driver's flag, and returns the last one's.
    pub fn follows_an_error(self, launch: Option<String>, has_failed: &Arc<AtomicBool>) -> bool {
        let mut lives = LIVES.lock().unwrap_or_else(PoisonError::into_inner);
        lives.retain(|_, it| Arc::strong_count(it) > 1 || it.load(SeqCst));
        let last = lives.insert((launch, self), Arc::clone(has_failed));
        last.is_some_and(|it| it.load(SeqCst))
    }
}

/// For bindings that give each job a launch of their own making, and so must remember by themselves.
impl Communicator {
    /// Whether this process's last collective in the job, or a later message, ended in an error.
    pub fn is_left_with_an_error(&self) -> bool {
        self.driver().has_failed().load(SeqCst)
    }

    /// Says, before the first join, that the caller may mean to retry a call of an earlier job.
    /// No collective then runs until all members have given their step.
    pub fn follow_an_error(&self) -> Result<(), Error> {
        self.driver().has_failed().store(true, SeqCst);
        self.driver().command(|engine, _| engine.set_adrift())
    }
}
