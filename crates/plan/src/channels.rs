//! What becomes of a channel whose link is out.
//!
//! Its pieces are relayed whole by the server's other NICs. If a collective has only a few of them,
//! one relay gets a whole extra piece while the next gets none, and everybody waits for the first.
//! So that channel's chunks are cut finer. A channel that is out in most servers is better not used at all.

use crate::balance::census;
use crate::{DegradedServer, Layout};

/// In a larger group a relayed channel has enough pieces to be dealt out whole, and little of any healthy
/// server's traffic goes that way, so it is planned like the others.
const LARGEST_SMALL_GROUP: usize = 16;

/// Detours cross rails once there is a fault for every so many servers. With fewer, whole rails are faster.
const SERVERS_PER_FAULT: usize = 12;

/// Channels are closed if that gives up no more of the job's bandwidth than this. To relay them costs more.
const MOST_FORGONE_PERCENT: usize = 5;

/// Whether leaf groups are large, and so many links are out that whole-rail detours would load the healthy
/// servers' NICs unevenly. A lost leaf counts once, since no rail is then short of work.
fn has_scattered_faults(layout: &Layout, degraded: &[DegradedServer]) -> bool {
    let faults = census(
        degraded
            .iter()
            .filter(|it| it.server < layout.servers())
            .map(|it| (layout.leaf_group_of(it.server), it.channels_out)),
    );
    let groups = || census((0..layout.servers()).map(|server| layout.leaf_group_of(server)));
    faults.len() * SERVERS_PER_FAULT >= layout.servers() as usize
        && groups().iter().any(|&(_, servers)| servers >= LARGEST_SMALL_GROUP)
}

/// The channels that sums travel in.
#[derive(Debug)]
pub(crate) struct Channels {
    open: Vec<usize>,
    /// A bit for each channel that some server must relay.
    relayed: u64,
    /// Ascending by server.
    degraded: Vec<DegradedServer>,
    /// Whether detours leave the healthy servers' NICs as they were, by changing only the end that is out.
    pub crosses_rails: bool,
}

impl Channels {
    /// All of `count`, with none relayed.
    pub fn plain(count: usize) -> Self {
        Self { open: (0..count).collect(), relayed: 0, degraded: Vec::new(), crosses_rails: false }
    }

    /// What is best made of `count` channels, given the `permille` of its bandwidth that each server can use.
    pub fn new(
        count: usize,
        layout: &Layout,
        degraded: &[DegradedServer],
        permille: &[u16],
        non_blocking: bool,
    ) -> Self {
        let crosses_rails = non_blocking && has_scattered_faults(layout, degraded);
        let mut channels =
            Self { degraded: degraded.to_vec(), crosses_rails, ..Self::plain(count) };
        let masks = degraded.iter().map(|degraded| degraded.channels_out);
        channels.relayed = masks.clone().fold(0, |any, mask| any | mask);
        let servers = layout.servers() as usize;
        let is_kept =
            |&channel: &usize| 2 * masks.clone().filter(|&it| has(it, channel)).count() < servers;
        let kept = Vec::from_iter((0..count).filter(is_kept));
        // A communicator with few members a server can borrow NICs that are none of its channels.
        let left = kept.len() * 1000 / count;
        let forgone: usize = permille.iter().map(|&it| usize::from(it).saturating_sub(left)).sum();
        if left > 0 && forgone * 100 <= MOST_FORGONE_PERCENT * left * servers {
            channels.open = kept;
        }
        channels
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn open(&self) -> &[usize] {
        &self.open
    }

    /// Whether a group of so many `servers` plans a relayed channel apart from the others.
    pub fn is_small_group(&self, servers: usize) -> bool {
        servers <= LARGEST_SMALL_GROUP && !self.crosses_rails
    }

    pub fn are_relayed(&self) -> bool {
        self.open.iter().any(|&channel| self.is_relayed(channel))
    }

    /// Whether any server has lost `channel`.
    pub fn is_relayed(&self, channel: usize) -> bool {
        has(self.relayed, channel)
    }

    /// Whether `server` has lost `channel`.
    pub fn is_out(&self, server: u32, channel: usize) -> bool {
        let found = self.degraded.binary_search_by_key(&server, |degraded| degraded.server);
        found.is_ok_and(|index| has(self.degraded[index].channels_out, channel))
    }

    /// Whether the channels that `server` has left are all of its bandwidth, which is `permille`. They are not
    /// if it has other NICs to borrow.
    pub fn account_for(&self, server: u32, permille: u16) -> bool {
        let left = self.open.iter().filter(|&&channel| !self.is_out(server, channel)).count();
        usize::from(permille) == left * 1000 / self.count()
    }

    /// The channel that comes `index`th, counting round and round.
    pub fn nth(&self, index: usize) -> usize {
        self.open[index % self.open.len()]
    }

    /// How many NICs share the pieces of `channel`.
    pub fn relays(&self, channel: usize) -> usize {
        match self.is_relayed(channel) {
            true => self.most_relays(),
            false => 1,
        }
    }

    /// The most for any channel.
    pub fn most_relays(&self) -> usize {
        let clean = self.open.iter().filter(|&&channel| !self.is_relayed(channel));
        match clean.count() {
            clean if clean == self.count() => 1,
            clean => clean.max(1),
        }
    }
}

fn has(mask: u64, channel: usize) -> bool {
    channel < u64::BITS as usize && mask >> channel & 1 == 1
}
