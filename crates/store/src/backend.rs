//! What a client needs of one connection to a store.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::ops::ControlFlow;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::Notify;

use crate::audience::Readers;

/// A key and its value, as the store sees them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreEntry {
    pub key: String,
    pub value: bytes::Bytes,
}

/// A place in the store's history. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub position: u64,
    /// A hash of everything before it, so that it is valid in no other history.
    pub chain: u64,
}

/// Entries under one prefix, in the order written.
pub struct Batch {
    pub entries: Vec<StoreEntry>,
    /// Whether they are the prefix's first, and do not follow on from what came before.
    pub is_from_start: bool,
    /// Where to resume.
    pub reached: Cursor,
    /// Names the process whose memory they come from, if the store is only one.
    pub instance: Option<NonZeroU64>,
}

/// Why an entry is written. A store that knows that it has been restarted lets refills go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    New,
    Refill,
    /// A claim to relay. Refills may have to pass through that relay, so it does not wait for them.
    Seat,
    /// A refill of the next [shelf](crate::shelf). The store itself is never told this.
    NextShelf,
}

/// What a store says of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Where else it may be reached.
    pub addresses: Vec<SocketAddr>,
    /// What is wrong with it, though it serves.
    pub trouble: Option<String>,
}

/// One connection. After any error it is thrown away, and any of its calls may be cancelled.
pub trait Backend: Sized + 'static {
    /// What outlives a connection.
    type Context: 'static;

    /// Greets the store, and succeeds only if it is able to serve.
    async fn open(
        stream: TcpStream,
        endpoint: &str,
        context: Rc<Self::Context>,
    ) -> io::Result<Self>;

    /// Wakes its waiters whenever bytes arrive, even a part of a message.
    fn arrivals(&self) -> &Notify;

    /// Lets later watches leave out the entries that concern none of these ranks.
    fn narrow(&self, _: Readers) {}

    /// Succeeds only if the store is still able to serve.
    async fn ping(&self) -> io::Result<Status>;

    /// The [tag](crate::seal::tag_of) of the value under `key`, if there is one.
    async fn tag_of(&self, key: &str) -> io::Result<Option<u64>>;

    /// Writes `entry` unless its key is taken, and returns the value that stands.
    async fn put(&self, entry: &StoreEntry, purpose: Purpose) -> io::Result<bytes::Bytes>;

    /// Puts one or more of the first of `entries`, in order, and returns how many.
    async fn put_some(&self, entries: &[StoreEntry], purpose: Purpose) -> io::Result<usize>;

    /// Gives `sink` the entries under `prefix` until it breaks. The first batch, even if empty, is all that
    /// there are already: beyond `after` if the store can vouch for what led there, and otherwise from the start.
    async fn watch(
        &self,
        prefix: &str,
        after: Cursor,
        sink: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()>;
}
