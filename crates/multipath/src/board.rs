//! Path statistics that the ranks of a server publish in shared memory, so that each can compare its
//! paths with the others'.
//!
//! Every rank writes only its own 64-bit words, and reads the others' without a lock. What it reads may
//! be stale or torn from its neighbours, and so is used only to choose paths.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use graywire_topology::NicId;
use graywire_wire::{Rank, Time};

/// How many words each rank publishes.
pub const BOARD_WORDS: usize = 4 + PATH_WORDS + 2 * SERVER_WORDS;
/// In a larger job, far NICs share words.
const PATH_WORDS: usize = 4096;
/// And far servers share these, of which each [`Topic`] has as many.
const SERVER_WORDS: usize = 256;
const IN_FLIGHT: usize = 0;
const HEARTBEAT: usize = 1;
const LATEST: usize = 2;
const PEAK_RATE: usize = 3;

/// A topic's time is in ticks of this length.
const TICK_NS: u64 = 1 << 16;
const MOST_TICKS_AHEAD: u64 = 1 << 14;
const VALUE_MASK: u32 = (1 << 24) - 1;

/// Memory that all the ranks of a server can read: [`BOARD_WORDS`] words for each, which start as zero.
pub trait Board: Send + Sync {
    /// Sets one of this rank's words.
    fn publish(&self, index: usize, word: u64);

    /// One of `peer`'s words, or zero if they cannot be read.
    fn word_of(&self, peer: Rank, index: usize) -> u64;
}

/// A board that one rank keeps to itself.
pub struct PrivateBoard(Rank, Box<[AtomicU64]>);

impl PrivateBoard {
    /// That of this rank.
    pub fn new(rank: Rank) -> Self {
        Self(rank, (0..BOARD_WORDS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Board for PrivateBoard {
    fn publish(&self, index: usize, word: u64) {
        self.1[index].store(word, Relaxed);
    }

    fn word_of(&self, peer: Rank, index: usize) -> u64 {
        if peer == self.0 { self.1[index].load(Relaxed) } else { 0 }
    }
}

/// How a path from one of this server's NICs to a far NIC has been doing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct PathReport {
    /// How long a message usually takes from being queued to being acknowledged; zero if that is not known.
    pub delivery_time: Duration,
    /// The part of what is sent on it that has been sent before.
    pub repeats: f32,
    /// Whether it has lost some of its share.
    pub is_slow: bool,
    /// Whether it has lost so much that it carries only duplicates, or most of its near NIC's paths have.
    pub is_backup: bool,
    /// Whether it has let a retransmission timeout pass.
    pub is_silent: bool,
    /// Whether it has been silent for long, and most other rails have not.
    pub is_stalled: bool,
}

/// What a rank publishes of its searches for a far server: a time, and 24 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Topic {
    Turn,
    Answer,
}

impl dyn Board {
    pub(crate) fn publish_on(&self, now: Time, topic: Topic, server: u32, value: u32) {
        let (index, tag) = server_place(topic, server);
        let rest = u32::from(tag) << 24 | value & VALUE_MASK;
        self.publish(index, (now.0 / TICK_NS) << 32 | u64::from(rest));
    }

    /// When `peer` last published on `topic` for `server`, and what.
    pub(crate) fn word_on(
        &self,
        now: Time,
        peer: Rank,
        topic: Topic,
        server: u32,
    ) -> Option<(Time, u32)> {
        let (index, tag) = server_place(topic, server);
        let word =
            Some(self.word_of(peer, index)).filter(|&it| it != 0 && (it >> 24) as u8 == tag)?;
        // The ticks wrap, and a peer may have read the clock a moment after this rank.
        let latest = now.0 / TICK_NS + MOST_TICKS_AHEAD;
        let age = (latest as u32).wrapping_sub((word >> 32) as u32);
        Some((Time(latest.checked_sub(age.into())? * TICK_NS), word as u32 & VALUE_MASK))
    }

    pub(crate) fn publish_in_flight(&self, bytes: usize) {
        self.publish(IN_FLIGHT, bytes as u64);
    }

    pub(crate) fn in_flight_of(&self, peer: Rank) -> usize {
        self.word_of(peer, IN_FLIGHT) as usize
    }

    pub(crate) fn publish_peak_rate(&self, bytes_per_s: f32) {
        self.publish(PEAK_RATE, bytes_per_s as u64);
    }

    /// The most bytes a second that any of `peer`'s NICs has lately delivered.
    pub(crate) fn peak_rate_of(&self, peer: Rank) -> f32 {
        self.word_of(peer, PEAK_RATE) as f32
    }

    pub(crate) fn publish_heartbeat(&self, now: Time) {
        self.publish(HEARTBEAT, now.0);
    }

    /// When `peer` last looked after the messages that it is sending.
    pub(crate) fn heartbeat_of(&self, peer: Rank) -> Time {
        Time(self.word_of(peer, HEARTBEAT))
    }

    pub(crate) fn publish_latest(&self, delivery_time: Duration) {
        self.publish(LATEST, delivery_time.as_nanos() as u64);
    }

    /// How long `peer`'s last few messages took, on any of its paths that keep up.
    pub(crate) fn latest_of(&self, peer: Rank) -> Duration {
        Duration::from_nanos(self.word_of(peer, LATEST))
    }

    pub(crate) fn publish_report(&self, far: NicId, report: PathReport) {
        let PathReport { delivery_time, repeats, is_slow, is_backup, is_silent, is_stalled } =
            report;
        let flags = u64::from(is_slow)
            | u64::from(is_silent) << 1
            | u64::from(is_stalled) << 2
            | u64::from(is_backup) << 3;
        let word =
            (delivery_time.as_nanos() as u64) << 16 | ((repeats * 255.0) as u64) << 8 | flags;
        self.publish(path_index(far), word);
    }

    pub(crate) fn report_of(&self, peer: Rank, far: NicId) -> PathReport {
        let word = self.word_of(peer, path_index(far));
        PathReport {
            delivery_time: Duration::from_nanos(word >> 16),
            repeats: f32::from((word >> 8) as u8) / 255.0,
            is_slow: word & 1 != 0,
            is_backup: word & 8 != 0,
            is_silent: word & 2 != 0,
            is_stalled: word & 4 != 0,
        }
    }
}

fn path_index(far: NicId) -> usize {
    4 + far as usize % PATH_WORDS
}

/// The index of a word, and the tag that tells apart the servers which share it.
fn server_place(topic: Topic, server: u32) -> (usize, u8) {
    let (tag, place) = (server as usize / SERVER_WORDS, server as usize % SERVER_WORDS);
    (4 + PATH_WORDS + 2 * place + topic as usize, tag as u8)
}
