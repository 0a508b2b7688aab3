//! What the members of a join tell each other of views, and of why they join.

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
    /// Whether a member *echoes*: it gives the highest step of the mismatch that it has just had.
    pub(crate) has_echo: bool,
    /// Whether every member has just opened the communicator, in a parent that needs no step.
    pub(crate) is_reopened: bool,
    /// Whether a member doubts that equal steps show equal states.
    pub(crate) doubts_states: bool,
    /// Whether a member has gone on without the others, so that its state should be kept.
    pub(crate) leads: bool,
}

/// It takes one byte in a job whose members have never changed, or had an error.
#[derive(Serialize, Deserialize)]
enum Wire {
    First,
    FirstWithResync,
    Later(ViewId, ViewId, [bool; 4]),
    Forked(ViewId, ViewId, [bool; 4], [bool; 2]),
}

impl From<Standing> for Wire {
    fn from(it: Standing) -> Self {
        match (it.view, it.told_in, [it.has_resync, it.is_asking, it.has_echo, it.is_reopened]) {
            (view, told_in, flags) if it.doubts_states || it.leads => {
                Self::Forked(view, told_in, flags, [it.doubts_states, it.leads])
            }
            (ViewId::FIRST, ViewId::FIRST, [false, false, false, false]) => Self::First,
            (ViewId::FIRST, ViewId::FIRST, [true, false, false, false]) => Self::FirstWithResync,
            (view, told_in, flags) => Self::Later(view, told_in, flags),
        }
    }
}

impl From<Wire> for Standing {
    fn from(wire: Wire) -> Self {
        let [doubts_states, leads] = if let Wire::Forked(.., it) = wire { it } else { [false; 2] };
        let (view, told_in, [has_resync, is_asking, has_echo, is_reopened]) = match wire {
            Wire::First => (ViewId::FIRST, ViewId::FIRST, [false; 4]),
            Wire::FirstWithResync => (ViewId::FIRST, ViewId::FIRST, [true, false, false, false]),
            Wire::Later(view, told_in, flags) | Wire::Forked(view, told_in, flags, _) => {
                (view, told_in, flags)
            }
        };
        Self { view, is_asking, told_in, has_resync, has_echo, is_reopened, doubts_states, leads }
    }
}

impl Standing {
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            told_in: Ord::max(self.told_in, other.told_in),
            has_resync: self.has_resync || other.has_resync,
            has_echo: self.has_echo || other.has_echo,
            is_reopened: self.is_reopened && other.is_reopened,
            doubts_states: self.doubts_states || other.doubts_states,
            leads: self.leads || other.leads,
            ..self.max(other)
        }
    }

    /// Whether `view` is late enough to say what becomes of the join.
    pub(crate) fn is_met_by(self, view: ViewId) -> bool {
        (view, false) >= (self.view, self.is_asking)
    }
}
