//! What a connection's end shares with the thread, and what the two ends say to each other.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use graywire_rdma::rendezvous::{Note, PeerId};
use graywire_wire::{Direction, Key, Symptom};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// How long a process that is leaving waits for its last messages to be acknowledged, and goes on acknowledging.
pub const LINGER: Duration = Duration::from_secs(1);
pub const INHERITED: &str = "it belongs to the process that this one was forked from";
/// How many pieces may be unread: about 7 MiB, where NCCL has 4 MiB in flight by default.
pub const WINDOW_PIECES: u64 = 128;

/// A message's header, which follows its connection's name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Message {
    KeepAlive,
    Open,
    Piece {
        number: u64,
        part: Part,
    },
    /// It concerns lent messages, and no one connection.
    Note(Note),
    /// So many pieces have been read.
    Read(u64),
    /// The same, since it may overtake that, and no more will be. From a sender, it takes effect
    /// once so many have come.
    Close(u64),
    /// The session ends.
    Goodbye,
    /// The peer is to send so many probes by this rail.
    Probe {
        rail: u8,
        frames: u32,
    },
    /// This rail has been silent through so many of the peer's answers by others. If only the way to
    /// the peer is dead, nothing else shows it that.
    Missed {
        rail: u8,
        misses: u32,
    },
    /// This rail is faulty, as the peer would see it, and either end may be to blame.
    Blame {
        rail: u8,
        symptom: Symptom,
        direction: Direction,
        loss_ppm: u32,
    },
}

/// What the body of a piece is.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Part {
    /// Some of a message, and the rest of one.
    Inner,
    Last,
    /// The description of a whole message that has been lent.
    Announcement,
    /// A whole message, whose sender does not wait to hear that it has been read.
    Eager,
}

/// A listener's number, and its sender's. A handle may be used twice, and only the first sender to be heard gets the
/// listener. One that has no sender yet has 0.
pub(super) type Name = (u64, u32);
pub(super) type Connections = FxHashMap<Name, Arc<Connection>>;

#[derive(Default)]
pub(super) struct Connection {
    listener: u64,
    pub sender: AtomicU32,
    /// Set once the other end has been found.
    pub route: OnceLock<Route>,
    /// Why it never will be, or why it has gone with no goodbye.
    pub refusal: OnceLock<String>,
    /// How many pieces the receiver is known to have read.
    pub read: AtomicU64,
    /// Whether the other end has gone.
    pub is_closed: AtomicBool,
    /// How many pieces a sender that has closed had called done. They are still on their way.
    pub owed: AtomicU64,
    /// Each unread piece.
    pub arrived: Mutex<BTreeMap<u64, (Bytes, Part)>>,
}

/// What a connection knows of its session.
#[derive(Clone)]
pub(super) struct Route {
    pub session: PeerId,
    /// The key of lent messages' tags, unless the fabric is trusted.
    pub key: Option<Key>,
    /// Whether every message that is lent goes by early grants, and none in pieces.
    pub grants_early: bool,
    pub piece_bytes: usize,
    pub peer: Arc<str>,
    /// Whether the peer has been silent for the whole deadline. That ends if it answers.
    pub is_unreachable: Arc<AtomicBool>,
}

impl Connection {
    pub fn new((listener, sender): Name) -> Arc<Self> {
        Arc::new(Self { listener, sender: sender.into(), ..Self::default() })
    }

    pub fn name(&self) -> Name {
        (self.listener, self.sender.load(Relaxed))
    }

    pub fn handle_piece(&self, number: u64, body: Bytes, part: Part) {
        if number.wrapping_sub(self.read.load(Relaxed)) < WINDOW_PIECES {
            self.arrived.lock().insert(number, (body, part));
        }
    }
}
