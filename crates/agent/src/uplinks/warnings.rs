//! The destinations that a router reaches only by faulty links, as it tells its neighbours.
//!
//! Each query carries one [`Page`] of the list: what has changed, and otherwise each in turn.
//! A page replaces all that its reader knew of
//! a range of destinations, so pages may be lost, repeated or taken from lists of different ages.

use std::net::IpAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::linux::routes::Destination;

const PAGE_ENTRIES: usize = 32;
/// So 128 neighbours can take 32 MiB. The destinations beyond it go without a warning.
const MAX_ENTRIES: usize = 1 << 15;
const ALL_PPM: u32 = 1_000_000;

/// How much a way loses, in steps of a factor of four, so that like faults are not told apart by chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Harm(pub u8);

impl Harm {
    pub const NONE: Self = Self(0);
    /// An agent on the way has fallen silent, so the way may be sound or dead.
    pub const UNKNOWN: Self = Self(u8::MAX - 1);
    pub const DEAD: Self = Self(u8::MAX);

    pub fn of(loss_ppm: Option<u32>) -> Self {
        match loss_ppm {
            None => Self::NONE,
            Some(ALL_PPM..) => Self::DEAD,
            Some(ppm) => Self(1 + ppm.max(1).ilog(4) as u8),
        }
    }
}
/// The part of an entry that holds its [`Harm`]. The rest is a hash of its destination.
const HARM_BITS: u64 = 0xff;

/// Entries, in order. Copies share them, and compare at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Warnings(Option<Arc<Vec<u64>>>);

/// All of a router's warnings whose entries are in a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    first: u64,
    last: u64,
    /// Zero where there is none.
    entries: [u64; PAGE_ENTRIES],
}

impl Warnings {
    pub fn new(harms: impl IntoIterator<Item = (Destination, Harm)>) -> Self {
        Self::of(harms.into_iter().map(|(to, harm)| key(to) | u64::from(harm.0)).collect())
    }

    fn of(mut entries: Vec<u64>) -> Self {
        entries.sort_unstable();
        entries.dedup_by_key(|it| *it | HARM_BITS);
        entries.truncate(MAX_ENTRIES);
        entries.shrink_to_fit();
        Self((!entries.is_empty()).then(|| Arc::new(entries)))
    }

    fn entries_from(&self, first: u64) -> &[u64] {
        self.0.as_ref().map_or(&[], |all| &all[all.partition_point(|it| *it < first)..])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Where the next page begins that a neighbour needs who has been `told` those. They are brought up to date with it.
    pub fn news_for(&self, told: &mut Self) -> Option<u64> {
        let (new, old) = (self.entries_from(0), told.entries_from(0));
        let alike = new.iter().zip(old).take_while(|(a, b)| a == b).count();
        let first = new.get(alike).into_iter().chain(old.get(alike)).min()? & !HARM_BITS;
        told.hear(self.page(&mut { first }));
        Some(first)
    }

    /// What befalls traffic for the destination that has this [`key`].
    pub fn harm(&self, key: u64) -> Harm {
        let entry = self.entries_from(key).first().filter(|it| **it & !HARM_BITS == key);
        entry.map_or(Harm::NONE, |it| Harm(*it as u8))
    }

    /// The page that begins at `next`, which is moved on. There is none if there are no warnings.
    pub fn page(&self, next: &mut u64) -> Option<Page> {
        self.0.as_ref()?;
        let (rest, mut entries) = (self.entries_from(*next), [0; PAGE_ENTRIES]);
        entries.iter_mut().zip(rest).for_each(|(place, entry)| *place = *entry);
        let last = rest.get(PAGE_ENTRIES).map_or(u64::MAX, |it| (it & !HARM_BITS) - 1);
        Some(Page { first: std::mem::replace(next, last.wrapping_add(1)), last, entries })
    }

    /// Takes what a neighbour's query has carried.
    pub fn hear(&mut self, page: Option<Page>) {
        let Some(Page { first, last, entries }) = page else { return self.0 = None };
        let is_covered = |it: &u64| (first..=last).contains(it);
        let told = entries.into_iter().filter(|it| *it != 0).filter(is_covered);
        if !self.entries_from(first).iter().copied().take_while(is_covered).eq(told.clone()) {
            let all = self.entries_from(0);
            let before = &all[..all.partition_point(|it| *it < first)];
            let after = &all[all.partition_point(|it| *it <= last)..];
            *self = Self::of([before, &Vec::from_iter(told), after].concat());
        }
    }
}

/// Tables are left out, since each router numbers its own.
pub fn key(Destination { address, length, .. }: Destination) -> u64 {
    let octets = match address {
        IpAddr::V4(it) => it.to_ipv6_mapped().octets(),
        IpAddr::V6(it) => it.octets(),
    };
    let hash = blake3::Hasher::new().update(&octets).update(&[length]).finalize();
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) & !HARM_BITS
}
