//! What the log and the hook are told of a link. To have no verdict against it is not yet to be fit: its neighbour
//! may have gone, or be new.

use serde::Serialize;

use crate::port::Round;
use crate::{Address, Port};

/// So many ticks of responses would have shown a loss of 0.5%.
const TRIAL_TICKS: u16 = 32;
/// A link is watched for so many ticks after a round has counted frames. That outlasts a wait for a
/// core, at which the hosts' probes would only make matters worse.
const WATCHED_TICKS: u8 = 125;
/// A new port has this long to find its neighbour.
const SEARCH_TICKS: u16 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    Sick,
    Fit,
    /// There is no verdict, but nobody at the other end to show that it works.
    Unknown,
    /// The interface no longer exists.
    Gone,
}

/// How far a link has been tried.
#[derive(Default)]
pub struct Trial {
    neighbour: Option<Address>,
    /// Ticks in all, and those in which this neighbour answered.
    ticks: u16,
    answered_ticks: u16,
    watched_ticks: u8,
    /// Whether an agent has been known at the other end. If not, the carrier and the NIC are all that can be asked.
    pub has_far_agent: bool,
    /// Whether an operator has cleared it since it last had a carrier.
    pub is_unplugged_for_good: bool,
}

impl Trial {
    pub fn tick(&mut self, port: &Port) {
        self.answered_ticks = self.answered_ticks(port).saturating_add(port.is_answered().into());
        (self.neighbour, self.ticks) = (port.neighbour(), self.ticks.saturating_add(1));
        self.has_far_agent |= self.neighbour.is_some();
        self.watched_ticks = self.watched_ticks.saturating_sub(1);
    }

    pub fn handle_round(&mut self, round: &Round) {
        if round.probes.frames > 0 || round.traffic.frames > 0 {
            self.watched_ticks = WATCHED_TICKS;
        }
    }

    /// Whether a loss on the link would show: the neighbour answers, and not every round is excused or empty.
    pub fn is_watched(&self) -> bool {
        self.watched_ticks > 0
    }

    /// Whether it has lost its carrier, which must be remembered.
    pub fn follow_carrier(&mut self, has_carrier: bool) -> bool {
        self.is_unplugged_for_good &= !has_carrier;
        !has_carrier && !self.is_unplugged_for_good
    }

    /// The standing of a link against which there is no verdict, if there is anything to say yet.
    pub fn standing(&self, port: &Port, last: Option<Standing>) -> Option<Standing> {
        match last {
            _ if self.answered_ticks(port) >= TRIAL_TICKS => Some(Standing::Fit),
            Some(Standing::Sick) if !self.has_far_agent => Some(Standing::Fit),
            Some(Standing::Sick) => Some(Standing::Unknown),
            None if self.ticks >= SEARCH_TICKS => Some(Standing::Unknown),
            last => last,
        }
    }

    fn answered_ticks(&self, port: &Port) -> u16 {
        if self.neighbour == port.neighbour() { self.answered_ticks } else { 0 }
    }
}
