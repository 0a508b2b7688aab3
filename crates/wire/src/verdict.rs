//! A *verdict*: what one source says of one link. Verdicts are versioned and replace each other, as a
//! routing protocol's link-state advertisements do.

use serde::{Deserialize, Serialize};

use crate::Rank;

/// The abstract Unix socket on which `graywire agent` tells its machine's programs of its verdicts.
pub const AGENT_SOCKET: &str = "graywire-agent";
/// What a subscriber sends on that socket, to be told as well which links the agent is judging.
pub const AGENT_REQUEST: &[u8] = b"watched";
/// The protocol of the raw socket by which an agent vouches for one of its names: an experimental one of RFC 3692.
pub const AGENT_PROTOCOL: u8 = 253;
/// The socket on which it tells them which switch and port each interface leads to.
pub const FAR_ENDS_SOCKET: &str = "graywire-far-ends";

/// One source's latest statement about one access link.
///
/// Verdicts are state, not events: of two for the same link and source, the greater `version` stands,
/// so repeating, reordering or replaying them changes nothing. A link is out of service while any
/// source holds that it has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The access link, by the number of the NIC at its host end.
    pub link: Rank,
    /// Who says so.
    pub judge: VerdictSource,
    /// Grows with every new verdict, across the source's restarts too.
    pub version: u64,
    /// What is wrong, or `None` for a link that is healthy.
    #[serde(rename = "sickness")]
    pub fault: Option<LinkFault>,
}

impl Verdict {
    /// Whether it is a reason to take the link out of service.
    pub fn is_failure(&self) -> bool {
        let is_costly = self.judge == VerdictSource::Scheduler;
        self.fault.is_some_and(|it| is_costly || it.symptom.is_failure())
    }
}

/// Who may take a link out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VerdictSource {
    /// The leaf that the link ends on.
    Switch,
    /// The host at the link's other end.
    Host,
    /// The `graywire agent` on that host, for itself, its neighbour or other telemetry.
    Agent,
    /// The link's own rank, which has found that an impaired link is of little use.
    Scheduler,
    /// A person, who drained it.
    Operator,
}

/// What is wrong with a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFault {
    /// What was seen.
    pub symptom: Symptom,
    /// Which way.
    pub direction: Direction,
    /// The estimated share of frames lost, in millionths. It picks a server's least faulty links.
    pub loss_ppm: u32,
    /// By how much a round trip on a late link exceeds what it should take, or how long a stall lasts.
    #[serde(default)]
    pub delay_us: u32,
    /// How long the link must stay clean before it returns.
    pub hold_ms: u32,
}

/// What a source saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Symptom {
    /// Frames vanish or arrive corrupt.
    Lossy,
    /// Nothing arrives.
    Silent,
    /// The carrier is down.
    NoCarrier,
    /// Frames arrive, but well below the link's rate.
    Slow,
    /// The link is fine, but its leaf drops frames inside itself or cannot reach any spine.
    #[serde(rename = "sick-switch")]
    FaultySwitch,
    /// An operator asked.
    Drained,
    /// Frames arrive, but far later than the link's length explains.
    Late,
    /// The link holds its frames again and again, and then releases them.
    Stalling,
    /// It loses frames, but is known to lose under 0.5%. This alone takes no link out of service.
    Degraded,
    /// As `Slow`, with under a fifth of the rate left.
    VerySlow,
}

impl Symptom {
    /// Whether the link loses nothing, but is slow, late or stalling. What that costs depends on the job.
    pub fn is_impairment(self) -> bool {
        self.is_slow() || matches!(self, Self::Late | Self::Stalling)
    }

    /// Whether the link runs below its rate, by however much.
    pub fn is_slow(self) -> bool {
        matches!(self, Self::Slow | Self::VerySlow)
    }

    /// Whether this alone takes a link out of service.
    pub fn is_failure(self) -> bool {
        self != Self::Degraded && !self.is_impairment()
    }
}

/// A direction on a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    /// Toward the spines.
    Up,
    /// Toward the hosts.
    Down,
    /// Both ways.
    #[default]
    Both,
}

impl Direction {
    /// The opposite way.
    pub fn reversed(self) -> Self {
        match self {
            Self::Up => Self::Down,
            Self::Down => Self::Up,
            Self::Both => Self::Both,
        }
    }
}
