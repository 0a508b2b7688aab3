//! What the members of a join tell each other of views.

use serde::{Deserialize, Serialize};

use super::ViewId;

/// The most that some members of a join knew of views when they asked for the join.
/// It is packed, since every communicator keeps its last join for good.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[repr(Rust, packed)]
pub struct Standing {
    /// The latest view that matters to the communicator.
    pub(crate) view: ViewId,
    /// Whether a member has asked for a change in that view, which may yet be chosen.
    pub(crate) is_asking: bool,
    /// The latest view in which a caller was told of a join, and so may have made steps.
    pub(crate) told_in: ViewId,
}

impl Standing {
    pub(crate) fn merge(self, other: Self) -> Self {
        Self { told_in: Ord::max(self.told_in, other.told_in), ..self.max(other) }
    }

    /// Whether `view` is late enough to say what becomes of the join.
    pub(crate) fn is_met_by(self, view: ViewId) -> bool {
        (view, false) >= (self.view, self.is_asking)
    }
}
