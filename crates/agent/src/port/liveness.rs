//! What all of an agent's ports together say of one port's neighbour, so that a machine's stall is not taken for a
//! dead link.
//!
//! A neighbour that is not heard at all may have stopped. One that is heard, and answers on none of its links, is
//! more likely behind one stalled thread or tunnel than behind several links that died together. To leave them all would
//! gain nothing, so that is given a second.

/// What a tick with no response means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Liveness {
    /// No port has heard from the neighbour's agent since the last tick.
    Unheard,
    /// It has been heard, but the other links in service have had no response either.
    Stalled,
    /// It has been heard, and nothing but the link would explain its silence.
    Running,
}

impl Liveness {
    /// How much such a tick counts toward a verdict of silence.
    pub(super) fn weight(self) -> u8 {
        match self {
            Self::Unheard => 0,
            Self::Stalled => 1,
            Self::Running => 15,
        }
    }
}
