//! What an endpoint is told.

use std::time::Duration;

use graywire_wire::{Key, Rank, Rate, Scale, Topology};
use serde::{Deserialize, Serialize};

/// How lost frames are repaired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Recovery {
    /// Everything from the lost frame on is sent again.
    ///
    /// It gains no speed, but behaves as an RDMA NIC does. It is not the library's default because at 0.5% loss a
    /// flow keeps 51% of its link, against 97%. Choose it to stand for such NICs, as scenarios do. See
    /// `journal/transport.md`.
    GoBackN,
    /// Only the lost frame is.
    #[default]
    Selective,
}

/// One NIC's settings.
#[derive(Clone, Copy, Debug)]
pub struct TransportConfig {
    /// This NIC.
    pub rank: Rank,
    /// How many processes held this rank before this one.
    pub incarnation: u32,
    /// The job's key.
    pub key: Key,
    /// How lost frames are repaired.
    pub recovery: Recovery,
    /// The payload of a full frame.
    pub frame_bytes: usize,
    /// The link's speed, if it was declared: a first guess.
    pub rate: Option<Rate>,
    /// The round trip to a near peer over empty queues: a first guess.
    pub round_trip: Duration,
    /// How much the last queue before this NIC holds: a switch port's, or the socket's.
    pub queue_bytes: usize,
    /// The fabric, and each uplink's rate, if those are known to carry less than its NICs can.
    pub oversubscribed: Option<(Topology, Rate)>,
    /// Whether bodies are authenticated too, and not just checksummed.
    pub authenticate_data: bool,
    /// Whether a flow in trouble tries other spines, because the switches will not move it.
    pub repath: bool,
    /// In a scale model, limits that are counted in bytes or frames shrink to suit.
    pub scale: Scale,
}
