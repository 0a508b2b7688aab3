//! Decides whether it pays to leave a link that loses nothing, but is slow, late or stalling.
//!
//! Its monitor knows that the cause is the link and not congestion, but not what that costs the job. The scheduler
//! knows the cost, and not the cause. So such a link is left, and the job re-planned, only on the word of both: its
//! owner counts how many of its messages still go that way, and gives a verdict of its own if few do.

use std::time::Duration;

use graywire_topology::NicId;
use graywire_wire::{Rank, Time};

use crate::Health;

/// Messages are counted for this long at a time, so that one stall does not decide.
const PERIOD: Duration = Duration::from_millis(500);
/// Fewer messages than this say nothing.
const LEAST_MESSAGES: usize = 8;

/// Which way a message went.
#[derive(Clone, Copy)]
pub(crate) enum Way {
    Sent,
    Received,
}

/// How much use a rank makes of one of its own links, while that is impaired.
pub(crate) struct Usage {
    pub nic: NicId,
    since: Time,
    /// In each [`Way`], all the rank's messages of payload, and those whose first copy used this link.
    counts: [(usize, usize); 2],
}

impl Usage {
    pub fn new(now: Time, nic: NicId) -> Self {
        Self { nic, since: now, counts: Default::default() }
    }

    /// Counts a message whose first copy used `nic`, or else another rank's, unless its `peer` had no choice. One that has
    /// left a slow link does count, since the rest of a slow rail then carries less and is no quicker.
    pub fn count(&mut self, way: Way, nic: Option<NicId>, peer: Rank, health: &Health) {
        if !health.has_link(peer) && !health.is_impaired(peer) {
            return;
        }
        let (all, own) = &mut self.counts[way as usize];
        (*all, *own) = (*all + 1, *own + usize::from(nic == Some(self.nic)));
    }

    /// Whether a period has just ended in which the link, one of the rank's `homes`, fell short of its share by
    /// more than its server would lose without all its `unsound` links, of `rails`.
    pub fn is_avoided(&mut self, now: Time, homes: usize, unsound: usize, rails: usize) -> bool {
        let is_enough = |&(all, _): &(usize, usize)| all >= LEAST_MESSAGES * homes;
        if now - self.since < PERIOD || !self.counts.iter().any(is_enough) {
            return false;
        }
        let Self { counts, .. } = std::mem::replace(self, Self::new(now, self.nic));
        counts
            .iter()
            .filter(|it| is_enough(it))
            .any(|(all, own)| own * homes * rails < all * (rails - unsound))
    }
}
