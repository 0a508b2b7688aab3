//! What an operator is told of how this rank's traffic is spread over its NICs, and why.

use std::time::Duration;

use graywire_topology::NicId;
use graywire_wire::Time;
use serde::{Deserialize, Serialize};

use crate::rate::DeliveryRate;

/// Bytes are counted in periods of 2^33 ns, which is 8.6 s. Ranks of a server share a clock, and so the periods.
const PERIOD_BITS: u32 = 33;

/// One rank's traffic on one NIC.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NicLoad {
    /// The NIC.
    pub nic: NicId,
    /// What it has been given to send in the last 9 to 17 seconds.
    pub recent_bytes: u64,
    /// How long a message takes on its median path, from being queued to being acknowledged.
    pub delivery_time: Duration,
    /// A few of the far NICs to which its paths are slow or stalled, and whether each is stalled.
    pub troubled_paths: Vec<(NicId, bool)>,
}

/// The bytes that a rank has given to one of its NICs.
#[derive(Default)]
pub(crate) struct ByteCounts {
    pub in_flight: usize,
    pub rate: DeliveryRate,
    period: u64,
    /// In that period, and in the one before.
    sent: [u64; 2],
}

impl ByteCounts {
    pub fn add(&mut self, now: Time, bytes: usize) {
        (self.sent, self.period) = (self.sent_at(now), now.0 >> PERIOD_BITS);
        self.sent[0] += bytes as u64;
        if self.in_flight == 0 {
            self.rate.resume(now);
        }
        self.in_flight += bytes;
    }

    pub fn recent(&self, now: Time) -> u64 {
        self.sent_at(now).iter().sum()
    }

    fn sent_at(&self, now: Time) -> [u64; 2] {
        match (now.0 >> PERIOD_BITS).saturating_sub(self.period) {
            0 => self.sent,
            1 => [0, self.sent[0]],
            _ => [0, 0],
        }
    }
}
