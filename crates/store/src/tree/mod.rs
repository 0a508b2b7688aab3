//! Puts the store of a large job behind a tree of its ranks.
//!
//! ```text
//! store  <-  32 heads, one for each section of the ranks  <-  a gateway on each server  <-  ranks
//! ```
//!
//! No rank is appointed. Whoever finds a post vacant, or its holder silent, takes it. So nobody
//! waits for a rank that has yet to start, and a takeover is the same as a start. Nothing depends
//! on a post's having only one holder: two merely cost another connection.

mod door;
mod patience;
mod seat;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use graywire_wire::{Key, Rank};
use tokio::time::sleep;

use crate::audience::Readers;
use crate::backend::Backend;
use crate::backoff::jittered;
use crate::dial::Dialer;
use crate::route::{Link, Route};
pub use door::Doors;
pub use seat::{Listen, Seats};

/// The ranks of a job no larger than this all connect to the store. No section is smaller.
pub const MOST_DIRECT: u32 = 64;
const MOST_SECTIONS: u32 = 32;
/// A gateway serves its server's ranks among this many in a row, and reads for all of those.
const BLOCK: u32 = 16;
/// The least that a relay is given to answer before its post is taken.
const PATIENCE: Duration = Duration::from_millis(500);

/// What a rank needs in order to take part in the tree.
#[derive(Clone)]
pub struct Branch {
    /// One of [`clients`](crate::Access::clients).
    pub rank: Rank,
    /// The same for the ranks of one server.
    pub server: u64,
    /// Called only if the rank is to relay for other servers.
    pub listen: Listen,
}

/// What the client's thread makes a [`Tree`] of.
pub struct Plan {
    pub branch: Branch,
    pub size: u32,
    /// The launch's.
    pub key: Key,
    /// The store's address. It keeps apart jobs that share even their key and launch.
    pub store: String,
    /// Is told whether the connection is to the store itself.
    pub is_head: Arc<AtomicBool>,
}

pub struct Tree {
    key: Key,
    pub own: Readers,
    block: Readers,
    section: Readers,
    pub doors: Doors,
    pub seats: Seats,
    /// Whether this process has refused the store that it last reached. The others may not.
    has_resigned: Cell<bool>,
    is_head: Arc<AtomicBool>,
}

impl Tree {
    pub fn new(Plan { branch, size, key, store, is_head }: Plan) -> Self {
        let Branch { rank, server, listen } = branch;
        let around = |span: u32| rank - rank % span..=(rank - rank % span).saturating_add(span - 1);
        let block = around(BLOCK);
        let section = around(size.div_ceil(MOST_SECTIONS).next_multiple_of(BLOCK).max(MOST_DIRECT));
        Self {
            key,
            own: rank..=rank,
            doors: Doors::new(key, &format!("{server} {} {store}", block.start())),
            seats: Seats::new(key, &section, listen),
            block,
            section,
            has_resigned: Cell::new(false),
            is_head,
        }
    }

    /// Finds a way to the store, taking any post on it that needs a holder.
    pub async fn climb<B: Backend>(&self, dialer: &Dialer<B>) -> Route<B> {
        let may_serve = !self.has_resigned.get();
        if let Some(gateway) = self.doors.find(may_serve, 2 * dialer.patience(PATIENCE)).await {
            gateway.narrow(self.own.clone());
            return Route::private(Link::Relay(gateway));
        }
        let mut patience = PATIENCE;
        let (link, readers) = loop {
            patience = dialer.patience(patience);
            let store = match self.seats.recall(patience).await {
                // A head that runs is left to search, or a silent store would hear from every server.
                Some(head) => tokio::select! {
                    biased;
                    answer = head.ping() => match answer {
                        Ok(_) => break (Link::Relay(head), &self.block),
                        Err(_) => dialer.dial().await,
                    },
                    store = dialer.dial_seldom() => store,
                },
                None => dialer.dial().await,
            };
            patience = dialer.patience(patience);
            match self.seats.find(&store, may_serve, &mut patience).await {
                Ok(Some(head)) => break (Link::Relay(head), &self.block),
                Ok(None) => break (Link::Store(store), &self.section),
                Err(error) => dialer.trouble.replace(Some(error.to_string())),
            };
            sleep(jittered(dialer.patience(Duration::ZERO))).await;
        };
        Route::shared(link, readers.clone(), self.key)
    }

    pub fn handle_route<B>(&self, route: &Route<B>) {
        self.is_head.store(matches!(*route.link, Link::Store(_)), Relaxed);
    }

    /// A process that does not trust the store gives up its posts, and takes none until it does.
    pub fn handle_trust(&self, is_trusted: bool) {
        self.has_resigned.set(!is_trusted);
        if !is_trusted {
            self.doors.post.send_replace(None);
            self.seats.post.send_replace(None);
        }
    }
}
