//! How many calls a rank had made in each communicator when it was last told that one had failed. Its neighbours read
//! that in its header, and remember it once it has exited.
//!
//! It is a direct-mapped cache, so a communicator may displace another. Each entry is one word, which no kill can tear.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use graywire_engine::GroupId;
use graywire_wire::Rank;
use rustc_hash::FxHashMap;

pub const SLOTS: usize = 256;
const COUNT_BITS: u32 = 40;

pub type Table = [AtomicU64; SLOTS];

/// The most that has been read in each neighbour's table, by slot and tag.
#[derive(Default)]
pub struct Remembered(FxHashMap<(usize, u64), FxHashMap<Rank, u64>>);

pub fn publish(table: &Table, group: GroupId, calls: u64) {
    let (slot, tag) = key(group);
    table[slot].store(tag << COUNT_BITS | calls.min((1 << COUNT_BITS) - 1), SeqCst);
}

impl Remembered {
    /// Comes before a neighbour's table goes out of reach.
    pub fn keep(&mut self, rank: Rank, table: &Table) {
        (0..SLOTS).for_each(|slot| self.read(rank, table, slot));
    }

    /// Each neighbour's most for this communicator, here or in these `tables`.
    pub fn most<'a>(
        &mut self,
        group: GroupId,
        tables: impl Iterator<Item = (Rank, &'a Table)>,
    ) -> Vec<(Rank, u64)> {
        tables.for_each(|(rank, table)| self.read(rank, table, key(group).0));
        self.0.get(&key(group)).into_iter().flatten().map(|(&rank, &most)| (rank, most)).collect()
    }

    fn read(&mut self, rank: Rank, table: &Table, slot: usize) {
        let word = table[slot].load(SeqCst);
        if word != 0 {
            let most =
                self.0.entry((slot, word >> COUNT_BITS)).or_default().entry(rank).or_default();
            *most = (word & ((1 << COUNT_BITS) - 1)).max(*most);
        }
    }
}

/// Ids are digests, but for their last bit.
fn key(GroupId(id): GroupId) -> (usize, u64) {
    ((id >> 1) as usize % SLOTS, id >> COUNT_BITS)
}
