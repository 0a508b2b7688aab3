//! What is said to the embedded store or to a relay, and what it answers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::channel::FULL_BYTES;
use crate::audience::Readers;
use crate::backend::{Batch, Cursor, Purpose, Status, StoreEntry};

/// A client that is only looking first cancels this number. A new kind of request would shut it out of an older job's store.
pub const VISIT: u64 = u64::MAX;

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
pub fn one_message(entries: &[StoreEntry]) -> &[StoreEntry] {
    let mut bytes = 0;
    let is_last = |entry: &StoreEntry| {
        bytes += entry.key.len() + entry.value.len();
        bytes >= FULL_BYTES
    };
    entries.split_inclusive(is_last).next().unwrap_or_default()
}
