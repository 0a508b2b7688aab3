//! What becomes of a lane whose link is out.
//!
//! Its pieces are relayed whole by the server's other NICs. If a collective has only a few of them,
//! one courier gets a whole extra piece while the next gets none, and everybody waits for the first.
//! So that lane's chunks are cut finer. A lane that is out in every server is better not used at all.

use crate::{Layout, Weak};

/// In a larger group a relayed lane has enough pieces to be dealt out whole, and little of any healthy
/// server's mail goes that way, so it is planned like the others.
pub(crate) const LARGEST_SMALL_GROUP: usize = 16;

/// The lanes that sums travel in.
#[derive(Debug)]
pub(crate) struct Lanes {
    open: Vec<usize>,
    /// A bit for each lane that some server must relay.
    relayed: u64,
    /// Ascending by server.
    weak: Vec<Weak>,
}

impl Lanes {
    /// All of `count`, with none relayed.
    pub fn plain(count: usize) -> Self {
        Self { open: (0..count).collect(), relayed: 0, weak: Vec::new() }
    }

    /// What is best made of `count` lanes.
    pub fn new(count: usize, layout: &Layout, weak: &[Weak]) -> Self {
        let mut lanes = Self { weak: weak.to_vec(), ..Self::plain(count) };
        let masks = weak.iter().map(|weak| weak.lanes_out);
        lanes.relayed = masks.clone().fold(0, |any, mask| any | mask);
        let everywhere = masks.fold(lanes.relayed, |all, mask| all & mask);
        let left = count.saturating_sub(everywhere.count_ones() as usize);
        // A communicator with few members a server can borrow NICs that are none of its lanes.
        let has_no_more = |weak: &Weak| usize::from(weak.permille) * count <= left * 1000;
        if weak.len() == layout.servers() as usize && weak.iter().all(has_no_more) && left > 0 {
            lanes.open.retain(|&lane| !has(everywhere, lane));
        }
        lanes
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn open(&self) -> &[usize] {
        &self.open
    }

    pub fn are_relayed(&self) -> bool {
        self.open.iter().any(|&lane| self.is_relayed(lane))
    }

    /// Whether any server has lost `lane`.
    pub fn is_relayed(&self, lane: usize) -> bool {
        has(self.relayed, lane)
    }

    /// Whether `server` has lost `lane`.
    pub fn is_out(&self, server: u32, lane: usize) -> bool {
        let found = self.weak.binary_search_by_key(&server, |weak| weak.server);
        found.is_ok_and(|index| has(self.weak[index].lanes_out, lane))
    }

    /// The lane that comes `index`th, counting round and round.
    pub fn nth(&self, index: usize) -> usize {
        self.open[index % self.open.len()]
    }

    /// How many NICs share the pieces of `lane`.
    pub fn couriers(&self, lane: usize) -> usize {
        match self.is_relayed(lane) {
            true => self.most_couriers(),
            false => 1,
        }
    }

    /// The most for any lane.
    pub fn most_couriers(&self) -> usize {
        let clean = self.open.iter().filter(|&&lane| !self.is_relayed(lane));
        match clean.count() {
            clean if clean == self.count() => 1,
            clean => clean.max(1),
        }
    }
}

fn has(mask: u64, lane: usize) -> bool {
    lane < u64::BITS as usize && mask >> lane & 1 == 1
}
