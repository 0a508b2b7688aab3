//! What all of an agent's ports together say of one port's neighbour, so that a machine's stall is not taken for a
//! dead link.
//!
//! A neighbour that is not heard at all may have stopped. One that is heard, and answers on none of its links, is
//! more likely behind one stalled thread or tunnel than behind several links that died together. To leave them all would
//! gain nothing, so that is given a second.

use super::{OVERDUE_TICKS, Port};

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
    /// For `port`, among all of its agent's `ports`. It is compared with those that have the same neighbour, or if
    /// there are none, with all that have any.
    pub fn of<'a>(port: &Port, ports: impl Iterator<Item = &'a Port> + Clone) -> Self {
        let agent = |it: &Port| Some(it.neighbour?.address.agent);
        let has_heard = |it: &Port| it.neighbour.is_some_and(|it| it.unheard_ticks == 0);
        if !has_heard(port) && !ports.clone().any(|it| has_heard(it) && agent(it) == agent(port)) {
            return Self::Unheard;
        }
        let is_answered = |it: &Port| it.quiet_ticks < OVERDUE_TICKS;
        if is_answered(port) {
            return Self::Running;
        }
        let others = ports.filter(|it| it.address != port.address && it.damping.is_healthy());
        let answers = |is_alike: &dyn Fn(&&Port) -> bool| {
            others.clone().filter(is_alike).map(is_answered).max()
        };
        match answers(&|it| agent(it) == agent(port)).or(answers(&|it| agent(it).is_some())) {
            Some(false) => Self::Stalled,
            Some(true) | None => Self::Running,
        }
    }

    /// How much such a tick counts toward a verdict of silence.
    pub(super) fn weight(self) -> u8 {
        match self {
            Self::Unheard => 0,
            Self::Stalled => 1,
            Self::Running => 15,
        }
    }
}
