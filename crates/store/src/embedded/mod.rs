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

pub use channel::{ChannelReader, ChannelWriter};
pub use connection::{Caller, EmbeddedConnection};
pub use listener::{Host, Listener, Post, PostSlot};
pub use server::{Options, Server};
pub use service::Census;
pub use table::Table;

use crate::audience::Readers;
use crate::backend::{Batch, Cursor, Purpose, Status, StoreEntry};

/// A client that is only looking first cancels this number. A new kind of request would shut it out of an older job's store.
const VISIT: u64 = u64::MAX;

/// Every request travels with a number of the client's choosing, which its replies repeat.
#[derive(Serialize, Deserialize)]
pub enum WireRequest {
    Ping,
    TagOf(String),
    Put(StoreEntry, Purpose),
    Watch {
        prefix: String,
        after: Cursor,
    },
    /// Ends the watch that has this number.
    Cancel,
    PutAll(Vec<StoreEntry>, Purpose),
    /// It has no reply.
    Narrow(Readers),
}

#[derive(Serialize, Deserialize)]
pub enum WireReply {
    Pong(Status),
    Tag(Option<u64>),
    Stored(Bytes),
    /// Part of a watch's batch. The last part says whether it is from the start, where it reaches,
    /// and which instance of the store it comes from, or 0 for none.
    Entries {
        entries: Vec<StoreEntry>,
        end: Option<(bool, Cursor, u64)>,
    },
    StoredAll,
}

impl WireReply {
    pub fn parts_of(batch: Batch) -> impl Iterator<Item = Self> {
        let Batch { entries, is_from_start, reached, instance } = batch;
        let (mut end, mut sent) =
            (Some((is_from_start, reached, instance.map_or(0, u64::from))), 0);
        std::iter::from_fn(move || {
            let part = end.map(|_| one_message(&entries[sent..]).to_vec())?;
            sent += part.len();
            Some(Self::Entries { entries: part, end: end.take_if(|_| sent == entries.len()) })
        })
    }
}

/// As many of the first `entries` as fill a message.
fn one_message(entries: &[StoreEntry]) -> &[StoreEntry] {
    let mut bytes = 0;
    let is_last = |entry: &StoreEntry| {
        bytes += entry.key.len() + entry.value.len();
        bytes >= channel::FULL_BYTES
    };
    entries.split_inclusive(is_last).next().unwrap_or_default()
}

pub fn random() -> std::io::Result<[u8; 16]> {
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
