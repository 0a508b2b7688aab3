//! The embedded store's entries, in order and by name, with a hash chain over them.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use graywire_wire::Key;

use crate::backend::{Cursor, StoreEntry};

/// Every entry, whether or not clients have been told of it yet.
pub struct Table {
    key: Key,
    pub entries: Vec<StoreEntry>,
    /// For each count of entries, from none, a hash of those entries.
    chain: Vec<u64>,
    places: BTreeMap<String, usize>,
}

impl Table {
    pub fn new(key: Key, entries: Vec<StoreEntry>) -> Self {
        let mut table = Self { key, entries: Vec::new(), chain: vec![0], places: BTreeMap::new() };
        for entry in entries {
            table.put(entry);
        }
        table
    }

    /// Adds `entry` unless its key is taken, and returns the place of the one that stands.
    pub fn put(&mut self, entry: StoreEntry) -> usize {
        *self.places.entry(entry.key.clone()).or_insert_with(|| {
            let before =
                [self.chain[self.entries.len()], entry.key.len() as u64].map(u64::to_le_bytes);
            let parts = [before.as_flattened(), entry.key.as_bytes(), &entry.value];
            self.chain.push(self.key.tag("store chain", &parts));
            self.entries.push(entry);
            self.entries.len() - 1
        })
    }

    pub fn get(&self, key: &str) -> Option<&StoreEntry> {
        self.places.get(key).map(|&place| &self.entries[place])
    }

    /// The cursor that lies after `count` entries.
    pub fn cursor(&self, count: usize) -> Cursor {
        Cursor { position: count as u64, chain: self.chain[count] }
    }

    /// How many entries lie before `cursor`, if it belongs to this history.
    pub fn count_before(&self, cursor: Cursor) -> Option<usize> {
        let count = usize::try_from(cursor.position).ok()?;
        (self.chain.get(count) == Some(&cursor.chain)).then_some(count)
    }

    /// The places in `span` whose keys begin with `prefix`, in order.
    pub fn find(&self, prefix: &str, span: Range<usize>) -> Vec<usize> {
        // The index wins unless the prefix has more entries than the span, which trying it shows.
        let from = self.places.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let mut under =
            from.take_while(|(key, _)| key.starts_with(prefix)).map(|(_, &place)| place);
        let mut places: Vec<_> = under.by_ref().take(span.len()).collect();
        if under.next().is_some() {
            return span.filter(|&place| self.entries[place].key.starts_with(prefix)).collect();
        }
        places.retain(|place| span.contains(place));
        places.sort_unstable();
        places
    }
}
