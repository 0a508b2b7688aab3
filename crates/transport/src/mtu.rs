//! Packetization layer path MTU discovery (RFC 8899).
//!
//! It differs in starting from the interfaces' MTU, which is nearly always right, so a sound path has no state
//! here. When large frames keep being lost while smaller ones arrive, a peer's frames fall to the base size, and
//! padded probes then search upward. They carry no payload and take no serial, so losing one is no loss.

use std::time::Duration;

use graywire_wire::Time;

use crate::TransportConfig;

/// RFC 8899's `MAX_PROBES`. Twice as many losses in a row, with nothing as large arriving, are a black hole.
pub(crate) const MAX_PROBES: u32 = 3;
/// RFC 8899's `PMTU_RAISE_TIMER`. It is shorter here, because a search costs only a few dozen frames.
const RAISE_INTERVAL: Duration = Duration::from_secs(30);

/// What is known of the path to one peer. All sizes are of a frame's payload.
pub(crate) struct PathMtu {
    /// The most that a frame may carry.
    pub limit_bytes: usize,
    /// How many acknowledgements have told of losses since a frame of `suspect_bytes` arrived.
    strikes: u32,
    suspect_bytes: usize,
    /// The least that is thought not to pass.
    ceiling_bytes: usize,
    probe_bytes: usize,
    probes: u32,
    probe_at: Time,
}

impl PathMtu {
    pub fn new(config: &TransportConfig) -> Self {
        Self {
            limit_bytes: config.frame_bytes,
            strikes: 0,
            suspect_bytes: 0,
            ceiling_bytes: config.frame_bytes + 1,
            probe_bytes: config.frame_bytes,
            probes: 0,
            probe_at: Time::ZERO,
        }
    }

    /// Whether this says no more than a new one would.
    pub fn is_sound(&self, config: &TransportConfig) -> bool {
        self.strikes == 0 && self.limit_bytes == config.frame_bytes
    }

    /// Takes an acknowledgement's news: the largest frame that arrived, and the sum of those that did not, since
    /// small frames may have shared a datagram.
    pub fn handle_ack(
        &mut self,
        config: &TransportConfig,
        arrived_bytes: usize,
        lost_bytes: usize,
    ) {
        if arrived_bytes >= self.suspect_bytes {
            (self.strikes, self.suspect_bytes) = (0, 0);
        }
        if arrived_bytes >= self.probe_bytes && self.probes > 0 {
            self.limit_bytes = self.probe_bytes;
            self.bisect();
        }
        let lost_bytes = lost_bytes.min(self.limit_bytes);
        if lost_bytes > arrived_bytes.max(config.grain_bytes()) {
            self.strikes += 1;
            self.suspect_bytes = self.suspect_bytes.max(lost_bytes);
        }
        if self.strikes >= 2 * MAX_PROBES {
            // The first probe is of full size, which undoes a false alarm at once.
            *self = Self { limit_bytes: config.grain_bytes(), ..Self::new(config) };
        }
    }

    /// The size of a probe to send now, which is given `patience` to be acknowledged.
    pub fn poll_probe(
        &mut self,
        now: Time,
        config: &TransportConfig,
        patience: Duration,
    ) -> Option<usize> {
        if now < self.probe_at || self.limit_bytes == config.frame_bytes {
            return None;
        }
        if self.probes >= MAX_PROBES {
            self.ceiling_bytes = self.probe_bytes;
            self.bisect();
        }
        if self.ceiling_bytes.saturating_sub(self.limit_bytes) <= 1 + self.limit_bytes / 64 {
            let (limit_bytes, probe_at) = (self.limit_bytes, now + RAISE_INTERVAL);
            *self = Self { limit_bytes, probe_at, ..Self::new(config) };
            return None;
        }
        (self.probes, self.probe_at) = (self.probes + 1, now + patience);
        Some(self.probe_bytes)
    }

    fn bisect(&mut self) {
        (self.probe_bytes, self.probes) = (self.limit_bytes.midpoint(self.ceiling_bytes), 0);
    }
}
