//! What a witness asks of an arbiter, which settles a call for two ranks or two servers.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// Names one process of the store, which chooses it at random.
pub type Instance = NonZeroU64;

/// What a witness asks of the arbiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Motion {
    /// The [roster](super::Ledger::roster) of those whose votes it is about.
    pub roster: u64,
    /// Whom it asks. A reader clears this unless it has read the motion from that very instance.
    pub arbiter: Option<Instance>,
    /// What it asks for.
    pub ruling: Ruling,
}

/// What follows if a [`Motion`] carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Ruling {
    /// The numbers below this have committed.
    Commit(u64),
    /// The numbers from this on never will.
    Fail(u64),
}
