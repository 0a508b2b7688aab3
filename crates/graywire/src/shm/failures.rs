//! How many calls a rank had made in each communicator when it was last told that one had failed. Its neighbours read
//! that in its header, and remember it once it has exited.
//!
//! It is a direct-mapped cache, so a communicator may displace another. Each entry is one word, which no kill can tear.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use graywire_engine::GroupId;
use rustc_hash::FxHashMap;

pub const SLOTS: usize = 256;
const COUNT_BITS: u32 = 40;

pub type Table = [AtomicU64; SLOTS];

/// The most that has been read in any neighbour's table, by slot and tag.
#[derive(Default)]
pub struct Remembered(FxHashMap<(usize, u64), u64>);

pub fn publish(table: &Table, group: GroupId, calls: u64) {
    let (slot, tag) = key(group);
    table[slot].store(tag << COUNT_BITS | calls.min((1 << COUNT_BITS) - 1), SeqCst);
}

impl Remembered {
    /// Comes before a neighbour's table goes out of reach.
    pub fn keep(&mut self, table: &Table) {
        (0..SLOTS).for_each(|slot| self.read(table, slot));
    }

    /// The most for this communicator, here or in these `tables`.
    pub fn most<'a>(&mut self, group: GroupId, tables: impl Iterator<Item = &'a Table>) -> u64 {
        tables.for_each(|table| self.read(table, key(group).0));
        self.0.get(&key(group)).copied().unwrap_or(0)
    }

    fn read(&mut self, table: &Table, slot: usize) {
        let word = table[slot].load(SeqCst);
        if word != 0 {
            let most = self.0.entry((slot, word >> COUNT_BITS)).or_default();
            *most = (word & ((1 << COUNT_BITS) - 1)).max(*most);
        }
    }
}

/// Ids are digests, but for their last bit.
fn key(GroupId(id): GroupId) -> (usize, u64) {
    ((id >> 1) as usize % SLOTS, id >> COUNT_BITS)
}
