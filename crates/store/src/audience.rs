//! Entries of the log that only some ranks need.

use std::ops::RangeInclusive;

use graywire_wire::{Audience, Rank};

/// What the keys of the log begin with.
pub const LOG: &str = "log/";

/// The ranks for which a connection reads.
pub type Readers = RangeInclusive<Rank>;
pub const EVERYONE: Readers = 0..=Rank::MAX;

/// Whether any of the `readers` needs the entry under `key`.
pub fn concerns(key: &str, readers: &Readers) -> bool {
    key.strip_prefix(LOG).and_then(Audience::in_name).is_none_or(|it| it.meets(readers))
}
