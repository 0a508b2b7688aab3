//! How much a sound link may lose, how much evidence shows that a link is sound, and how soon.

use std::time::Duration;

use graywire_detect::DetectorTuning;
use graywire_transport::TransportConfig;
use graywire_wire::{Rate, Topology, Wiring};

/// The time in which a link that loses 0.5% must be left.
pub(crate) const DEADLINE: Duration = Duration::from_millis(200);
/// A working NIC sends what its link is owed so often, and its payload is counted as often.
pub const ROUND: Duration = DEADLINE.checked_div(20).unwrap();
/// A link that loses no more than this is left alone, and one that loses `EXCESS` more is not.
pub(crate) const TOLERATED: f32 = 0.001;
pub(crate) const EXCESS: f32 = 0.004;
/// The log-likelihood ratio that passes a link in service, after 1,400 clean probes,
/// and one that is to return, after 3,000.
pub(crate) const TO_PASS: f32 = 5.6;
pub(crate) const TO_RETURN: f32 = 12.0;
pub(crate) const FRAMES_TO_RETURN: u32 = (TO_RETURN / EXCESS) as u32;
/// From about this delay on, active queue management drops single frames (CoDel, RFC 8289).
pub(crate) const MANAGED_QUEUE: Duration = Duration::from_millis(4);

/// The ticks in which hold-downs are counted. An unknown link is taken for a fast one.
pub(crate) fn damping_tuning(config: Option<&TransportConfig>) -> DetectorTuning {
    let link =
        Topology { servers: 1, nics: 1, wiring: Wiring::Packed, servers_per_leaf: 1, spines: 0 };
    let rate = config.and_then(|it| it.rate).unwrap_or(Rate(100_000_000_000));
    let (round_trip, frame_bytes, queue_bytes) =
        config.map(|it| (it.round_trip, it.frame_bytes, it.queue_bytes)).unwrap_or_default();
    let (tick, frame_bytes) = (DetectorTuning::tick_for(rate), frame_bytes.max(1));
    let queue_frames = (queue_bytes / frame_bytes) as u32;
    DetectorTuning::new(&link, tick, rate, round_trip / 4, frame_bytes, queue_frames)
}
