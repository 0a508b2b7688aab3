//! Entries of the log that only some ranks need.

use std::ops::RangeInclusive;

use graywire_wire::{Audience, Rank};

use crate::backend::StoreEntry;
use crate::seal::LOG;

/// The ranks for which a connection reads.
pub type Readers = RangeInclusive<Rank>;
pub const EVERYONE: Readers = 0..=Rank::MAX;

/// Whether any of the `readers` needs `entry`.
pub fn concerns(entry: &StoreEntry, readers: &Readers) -> bool {
    entry.key.strip_prefix(LOG).and_then(Audience::in_name).is_none_or(|it| it.meets(readers))
}
