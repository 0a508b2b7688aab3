//! The embedded store: one process, one file, and a small protocol of its own.

mod channel;
mod connection;
mod disk;
mod journal;
mod listener;
mod server;
mod service;
mod table;

use std::num::NonZeroU64;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use connection::{Caller, EmbeddedConnection};
pub use server::{Options, Server};
pub use service::Census;

use crate::backend::{Cursor, Purpose, Status, StoreEntry};

/// A client that is only looking first cancels this number. A new kind of request would shut it out of an older job's store.
const VISIT: u64 = u64::MAX;

/// Every request travels with a number of the client's choosing, which its replies repeat.
#[derive(Serialize, Deserialize)]
enum WireRequest {
    Ping,
    TagOf(String),
    Put(StoreEntry, Purpose),
    Watch {
        prefix: String,
        after: Cursor,
    },
    /// Ends the watch that has this number.
    Cancel,
}

#[derive(Serialize, Deserialize)]
enum WireReply {
    Pong(Status),
    Tag(Option<u64>),
    Stored(Bytes),
    /// Part of a watch's batch. The last part says whether it is from the start, where it reaches, and which instance sends it.
    Entries {
        entries: Vec<StoreEntry>,
        end: Option<(bool, Cursor, NonZeroU64)>,
    },
}

fn random() -> std::io::Result<[u8; 16]> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}

/// Names a server for as long as it runs, and so has forgotten nothing.
fn new_instance() -> std::io::Result<NonZeroU64> {
    Ok(NonZeroU64::MIN | getrandom::u64()?)
}

fn invalid(what: &str) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, what)
}
