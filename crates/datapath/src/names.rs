//! The names of communicators and of requests.

use serde::{Deserialize, Serialize};

/// Names a communicator. Its members derive it alike from its name and its list of ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u64);

impl GroupId {
    /// The communicator of all the job's ranks, which is always open.
    pub const WORLD: Self = Self(0);
}

/// Pairs a request with its completion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);
