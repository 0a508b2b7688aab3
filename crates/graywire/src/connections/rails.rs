//! What an operator is told of one session's rails. It steers no traffic: the scheduler has left a silent path long before.

use std::time::Duration;

use graywire_engine::{EndpointId, FrameCarrier, NicId, RailCarrier};
use graywire_multipath::Carrier;
use graywire_wire::{Direction, LinkFault, Symptom, Time, Verdict, VerdictSource};

/// A shorter silence is not worth a word.
const LEAST_SILENCE: Duration = Duration::from_millis(500);

/// One of this side's interfaces, as one session finds it.
pub(super) struct Rail {
    pub nic: NicId,
    pub name: String,
    /// Since when the peer has answered by other rails and not by this one.
    pub silent_since: Option<Time>,
    /// Whether it moved payload between the last two reviews.
    pub is_working: bool,
    moved_bytes: u64,
}

impl Rail {
    pub fn new((nic, name): (NicId, String)) -> Self {
        Self { nic, name, silent_since: None, is_working: false, moved_bytes: 0 }
    }

    /// For when the peer, whose endpoints are `far`, is known to be running. Says whether a silence has begun or ended.
    pub fn review(&mut self, now: Time, carrier: &FrameCarrier, far: &[EndpointId]) -> bool {
        let moved_bytes = carrier.counters().bytes_sent + carrier.counters().bytes_received;
        let has_moved = std::mem::replace(&mut self.moved_bytes, moved_bytes) < moved_bytes;
        let since = far.iter().filter_map(|&it| carrier.silent_since(it)).min();
        self.is_working = has_moved && since.is_none();
        let since = since.filter(|&since| now - since > LEAST_SILENCE);
        std::mem::replace(&mut self.silent_since, since).is_some() != since.is_some()
    }

    /// Its silence, or the end of that, in the form that logs and `graywire status` know.
    pub fn verdict(&self) -> Verdict {
        let (symptom, direction) = (Symptom::Silent, Direction::Both);
        let fault = LinkFault { symptom, direction, loss_ppm: 1_000_000, delay_us: 0, hold_ms: 0 };
        let fault = self.silent_since.map(|_| fault);
        Verdict { link: self.nic, judge: VerdictSource::Host, version: 0, fault }
    }
}
