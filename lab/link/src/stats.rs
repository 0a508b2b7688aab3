//! The emulator's own record of what happened, for the report. The switch cannot read it.

use core::time::Duration;

use graywire_wire::{FrameKind, Time};
use serde::{Deserialize, Serialize};

/// Both directions of the link on one port.
///
/// An uplink's faults and queue are emulated at each direction's sender, so sum `outbound` over the
/// link's two ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortStats {
    /// Toward this switch: on an access link, up.
    pub inbound: WireStats,
    /// Away from this switch: on an access link, down.
    pub outbound: WireStats,
}

/// One direction of one link, since the chassis started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireStats {
    /// Frames of any kind that entered the wire, keepalives aside.
    pub frames: u64,
    /// Their bytes, headers included.
    pub bytes: u64,
    /// The time that they spent in the queue, on the wire, or held by a fault, added up.
    pub transit_ns: u64,
    /// Payload frames offered to the link, whatever became of them.
    pub data_frames: u64,
    /// Their bytes, headers included.
    pub data_bytes: u64,
    /// When the last of them was offered.
    pub last_data_at: Time,
    /// Frames that a fault on the wire made vanish, keepalives aside.
    pub lost: u64,
    /// Frames that a fault damaged, keepalives aside.
    pub corrupted: u64,
    /// Extra copies that a fault made.
    pub duplicated: u64,
    /// Frames on their way to this wire that a fault dropped inside the switch.
    pub lost_inside: u64,
    /// When the first frame was lost or damaged, in any of those ways, since a fault last began here.
    pub first_loss_at: Option<Time>,
    /// Frames that found the queue full: congestion.
    pub queue_drops: u64,
    /// Frames that the emulator itself could not carry: an artifact, and never wire loss.
    pub missed: u64,
}

impl WireStats {
    pub(crate) fn add_transit(&mut self, time: Duration) {
        self.transit_ns = self.transit_ns.saturating_add(time.as_nanos() as u64);
    }

    /// `at` is `None` for a frame that has lain in a paused switch.
    pub(crate) fn offer(&mut self, at: Option<Time>, frame: &[u8]) {
        if FrameKind::of(frame) == Some(FrameKind::Data) {
            self.data_frames += 1;
            self.data_bytes += frame.len() as u64;
            self.last_data_at = at.unwrap_or(self.last_data_at);
        }
    }
}
