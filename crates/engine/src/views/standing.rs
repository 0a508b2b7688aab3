//! What the members of a join tell each other of views.

use serde::{Deserialize, Serialize};

use super::ViewId;

/// The most that some members of a join knew of views when they asked for the join.
/// It is packed, since every communicator keeps its last join for good.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "Wire", into = "Wire")]
#[repr(Rust, packed)]
pub struct Standing {
    /// The latest view that matters to the communicator.
    pub(crate) view: ViewId,
    /// Whether a member has asked for a change in that view, which may yet be chosen.
    pub(crate) is_asking: bool,
    /// The latest view in which a caller was told of a join, and so may have made steps.
    pub(crate) told_in: ViewId,
    /// Whether a member wants a resync.
    pub(crate) has_resync: bool,
}

/// It takes one byte in a job whose members have never changed.
#[derive(Serialize, Deserialize)]
enum Wire {
    First,
    FirstWithResync,
    Later(ViewId, bool, ViewId, bool),
}

impl From<Standing> for Wire {
    fn from(Standing { view, is_asking, told_in, has_resync }: Standing) -> Self {
        match (view, is_asking, told_in, has_resync) {
            (ViewId::FIRST, false, ViewId::FIRST, false) => Self::First,
            (ViewId::FIRST, false, ViewId::FIRST, true) => Self::FirstWithResync,
            _ => Self::Later(view, is_asking, told_in, has_resync),
        }
    }
}

impl From<Wire> for Standing {
    fn from(wire: Wire) -> Self {
        let (view, is_asking, told_in, has_resync) = match wire {
            Wire::First => (ViewId::FIRST, false, ViewId::FIRST, false),
            Wire::FirstWithResync => (ViewId::FIRST, false, ViewId::FIRST, true),
            Wire::Later(view, is_asking, told_in, resync) => (view, is_asking, told_in, resync),
        };
        Self { view, is_asking, told_in, has_resync }
    }
}

impl Standing {
    pub(crate) fn merge(self, other: Self) -> Self {
        let has_resync = self.has_resync || other.has_resync;
        Self { told_in: Ord::max(self.told_in, other.told_in), has_resync, ..self.max(other) }
    }

    /// Whether `view` is late enough to say what becomes of the join.
    pub(crate) fn is_met_by(self, view: ViewId) -> bool {
        (view, false) >= (self.view, self.is_asking)
    }
}
