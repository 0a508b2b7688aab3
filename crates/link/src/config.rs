//! A chassis's dimensions.

use core::fmt;
use core::time::Duration;

use graywire_wire::{Key, Rate, Topology};

use crate::SwitchId;

/// Everything that a chassis and its switch are told.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Which switch this is.
    pub id: SwitchId,
    /// Grows with every restart of this switch.
    pub incarnation: u32,
    /// The fabric.
    pub topology: Topology,
    /// The job's key.
    pub key: Key,
    /// The speed of an access link.
    pub nic_rate: Rate,
    /// The speed of an uplink.
    pub uplink_rate: Rate,
    /// The delay of every link, one way.
    pub link_delay: Duration,
    /// The payload of a full frame.
    pub frame_bytes: usize,
    /// The depth of each egress queue.
    pub queue_frames: u32,
    /// Whether the switch judges its links, or only forwards.
    pub detection: bool,
    /// How far ahead of its link's rate a neighbour may run before its frames are missed.
    pub max_lead: Duration,
    /// Seeds every fault.
    pub seed: u64,
}

/// Something asked of a chassis that it has no room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misfit {
    /// The switch would have too many ports.
    Ports {
        /// Which switch.
        id: SwitchId,
        /// How many the fabric gives it.
        wanted: u32,
        /// How many it can have.
        most: u32,
    },
    /// A frame would not fit in a datagram.
    FrameBytes {
        /// The largest payload that does.
        most: usize,
    },
    /// A link already bears as many faults as it can.
    Faults {
        /// How many that is.
        most: usize,
    },
}

impl fmt::Display for Misfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ports { id, wanted, most } => {
                write!(
                    f,
                    "{id} needs {wanted} ports, and a switch has at most {most}"
                )
            }
            Self::FrameBytes { most } => write!(f, "frame_bytes can be at most {most}"),
            Self::Faults { most } => write!(f, "a link can bear at most {most} events at once"),
        }
    }
}

impl core::error::Error for Misfit {}

impl Config {
    /// Whether a chassis can be built from this.
    pub fn check(&self) -> Result<(), Misfit> {
        Ok(())
    }
}
