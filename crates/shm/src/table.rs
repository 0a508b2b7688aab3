//! A small hash table in a rank's heap, which that rank writes and its neighbours read.
//!
//! Each key has one bucket, and an entry never moves. So a reader needs no lock, provided that
//! something else keeps the key's entry from being removed meanwhile.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use super::heap::{HEADER_BYTES, SharedHeap};
use super::mapping::Mapping;

/// The 131,072 entries are for as many pieces, which is 7 GiB.
const BUCKET_BITS: u32 = 14;
const BUCKET_WORDS: usize = 2 * 8;
const TABLE_BYTES: usize = (8 * BUCKET_WORDS) << BUCKET_BITS;

/// Neither may be a key.
const FREE: u64 = 0;
const CLAIMED: u64 = 1;

/// The place of a table, which is used with the mapping of its heap.
#[derive(Clone, Copy)]
pub struct Table {
    pub offset: usize,
}

impl Table {
    /// An empty one, if the heap has room.
    pub fn reserve(heap: &SharedHeap) -> Option<Self> {
        heap.reserve(TABLE_BYTES).map(|offset| Self { offset })
    }

    /// A neighbour's, if one could lie there.
    pub fn at(mapping: &Mapping, offset: usize) -> Option<Self> {
        let is_sound = offset >= HEADER_BYTES && offset.is_multiple_of(8);
        (is_sound && mapping.covers(offset, TABLE_BYTES)).then_some(Self { offset })
    }

    /// Adds a key that is not there, unless its bucket is full. Any thread of the owner may.
    pub fn insert(self, mapping: &Mapping, key: u64, value: u64) {
        let claim =
            |it: &&[AtomicU64; 2]| it[0].compare_exchange(FREE, CLAIMED, Acquire, Relaxed).is_ok();
        if let Some(entry) = self.bucket(mapping, key).iter().find(claim) {
            entry[1].store(value, Relaxed);
            entry[0].store(key, Release);
        }
    }

    pub fn remove(self, mapping: &Mapping, key: u64) {
        self.entry(mapping, key).inspect(|entry| entry[0].store(FREE, Release));
    }

    pub fn get(self, mapping: &Mapping, key: u64) -> Option<u64> {
        let entry = self.entry(mapping, key)?;
        fence(Acquire);
        Some(entry[1].load(Relaxed))
    }

    fn entry(self, mapping: &Mapping, key: u64) -> Option<&[AtomicU64; 2]> {
        self.bucket(mapping, key).iter().find(|entry| entry[0].load(Relaxed) == key)
    }

    /// By Fibonacci hashing.
    fn bucket(self, mapping: &Mapping, key: u64) -> &[[AtomicU64; 2]] {
        let index = (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - BUCKET_BITS)) as usize;
        mapping.words::<BUCKET_WORDS>(self.offset + index * 8 * BUCKET_WORDS).as_chunks().0
    }
}

#[test]
fn a_full_table_forgets_keys_and_confuses_none() {
    let (heap, file) = SharedHeap::create(2).unwrap();
    let (table, theirs) =
        (Table::reserve(&heap).unwrap(), heap.take_window().unwrap().show(&file.into()).unwrap());
    assert!(
        Table::at(&theirs, table.offset).is_some() && Table::at(&theirs, usize::MAX - 7).is_none()
    );
    let keys = || (1..200_000).map(|block| block * 4096);
    for round in 0..2 {
        keys().for_each(|key| table.insert(heap.mapping(), key, key + round));
        let found = Vec::from_iter(keys().filter_map(|key| Some(table.get(&theirs, key)? - key)));
        assert!(found.len() == TABLE_BYTES / 16 && found.iter().all(|&it| it == round));
        keys().for_each(|key| table.remove(heap.mapping(), key));
        assert!(keys().all(|key| table.get(&theirs, key).is_none()));
    }
}
