//! What one thread has moved, for an operator.

use graywire_multipath::NicLoad;
use graywire_nic::RailCarrier;
use graywire_transport::Counters;
use serde::{Deserialize, Serialize};

/// What has passed between one rank and one of its NICs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are as in a `Snapshot`")]
pub struct NicCounters {
    pub transport: Counters,
    pub frames_invalid: u64,
    pub frames_missed: u64,
}

impl NicCounters {
    /// Those of each of a thread's NICs.
    pub fn of_each<'a>(carriers: impl Iterator<Item = &'a dyn RailCarrier>) -> Vec<Self> {
        let each = carriers.map(|it| Self {
            transport: it.counters(),
            frames_invalid: it.frames().frames_invalid,
            frames_missed: it.frames().frames_missed,
        });
        each.collect()
    }
}

/// What a worker had moved when it last reported.
#[derive(Default)]
pub struct Totals {
    /// Those of each of its NICs.
    pub counters: Vec<NicCounters>,
    /// How its traffic is spread over them.
    pub nics: Vec<NicLoad>,
    /// Bytes that it sent again by a second path.
    pub bytes_duplicated: u64,
}
