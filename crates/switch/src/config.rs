//! What a switch is told when it boots.

use core::time::Duration;

use graywire_detect::{DetectorTuning, LinkAuth};
use graywire_wire::{Key, Rate, Topology};

/// The most ports that a switch can have.
pub const MAX_PORTS: usize = 128;

/// A switch's place in the fabric.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Hosts on its first ports, then one uplink for each spine.
    Leaf(u32),
    /// A leaf on each port, in order.
    Spine(u32),
}

/// How a switch judges its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DetectionMode {
    /// It only forwards.
    Off,
    /// From the counters at both ends, confirmed by probes and damped.
    Counters,
    /// By a threshold on all drops, its own queues' included, with no damping. For comparison only.
    Naive,
}

/// An ordinary switch, which takes no hint from a frame, sends none back, and steers round nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plain {
    /// Whether a queue marks frames before it drops them, as with ECN.
    pub marks: bool,
    /// Whether frames pass between NICs at different places in their servers.
    pub joins_rails: bool,
}

/// Everything that a switch knows at boot.
#[derive(Clone, Copy, Debug)]
pub struct SwitchConfig {
    /// The fabric.
    pub topology: Topology,
    /// Which switch this is.
    pub role: Role,
    /// The job's key.
    pub key: Key,
    /// Grows with every restart.
    pub boot: u32,
    /// The speed of an access link.
    pub nic_rate: Rate,
    /// The speed of a link between a leaf and a spine.
    pub uplink_rate: Rate,
    /// Every link's delay, one way.
    pub link_delay: Duration,
    /// The payload of a full frame.
    pub frame_bytes: usize,
    /// How many frames an egress queue holds before it drops.
    pub queue_frames: u32,
    /// How links are judged.
    pub detection: DetectionMode,
    /// Set if it stands for an ordinary switch. Detection must then be off.
    pub plain: Option<Plain>,
}

impl SwitchConfig {
    /// How many ports the switch has.
    pub fn ports(&self) -> u32 {
        match self.role {
            Role::Leaf(_) => self.host_ports() + self.topology.spines,
            Role::Spine(_) => self.topology.spine_ports(),
        }
    }

    /// How many of them, the first ones, lead to hosts.
    pub fn host_ports(&self) -> u32 {
        match self.role {
            Role::Leaf(leaf) => self.topology.host_ports(leaf),
            Role::Spine(_) => 0,
        }
    }

    pub(crate) fn tuning(&self, rate: Rate) -> DetectorTuning {
        let (tick, delay) = (DetectorTuning::tick_for(self.nic_rate), self.link_delay);
        DetectorTuning::new(&self.topology, tick, rate, delay, self.frame_bytes, self.queue_frames)
    }

    /// Both ends name a link by its leaf and that leaf's port.
    pub(crate) fn seal(&self, port: u32) -> LinkAuth<'_> {
        let (leaf, port, at_leaf) = match self.role {
            Role::Leaf(leaf) => (leaf, port, true),
            Role::Spine(spine) => {
                let (leaf, port) = self.topology.downlink_end(spine, port);
                (leaf, port, false)
            }
        };
        LinkAuth { key: &self.key, leaf, port, at_leaf }
    }
}
