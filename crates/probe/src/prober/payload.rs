//! What a prober learns from the carriers that move the job's payload.

use std::time::Duration;

use graywire_transport::{Endpoint, FrameCounts, PathCounts};
use graywire_wire::{Direction, Time};

use super::Prober;
use super::duty::Clue;
use crate::signal::{Size, WAYS};

/// A loss of less payload is no reason for full-size probes.
const LEAST_LARGE_BYTES: u32 = 256;

impl Prober {
    /// Takes what the transport has seen since the last call.
    pub fn observe(&mut self, now: Time, transport: &mut Endpoint) {
        let sent = self.activity.note_sent(now, transport.counters().frames_sent);
        if sent > 0 {
            self.note_frames(Direction::Up, sent);
            self.note_work(now);
        }
        while transport.tally().has_losses()
            && let Some(counts) = transport.tally().poll()
        {
            self.handle_counts(now, counts);
        }
    }

    /// Learns of payload that the rank's other threads have sent and received by this link.
    pub fn handle_others_payload(&mut self, now: Time, bytes: [u64; 2]) {
        for (direction, bytes) in WAYS.into_iter().zip(bytes).filter(|it| it.1 > 0) {
            let frames = bytes.div_ceil(self.config.frame_bytes.max(1) as u64);
            self.note_frames(direction, frames);
            // No packet holds more than this, and a virtual link may lose one whole.
            self.handle_hidden_payload(now, direction, bytes.div_ceil(u16::MAX.into()));
        }
    }

    /// Learns what has become of the payload of any of the rank's threads.
    pub fn handle_counts(&mut self, now: Time, PathCounts { peer, direction, counts }: PathCounts) {
        let FrameCounts { lost: frames, lost_bytes: bytes, .. } = counts;
        let nic = self.map.nic_of(peer);
        if frames == 0 || self.excluded.contains(&nic) {
            return;
        }
        let size = if bytes < LEAST_LARGE_BYTES { Size::Small } else { Size::Full };
        let payload = Some((self.map.nics().server_of(nic), frames));
        self.note_clue(now, Clue { direction, size, payload });
    }

    /// Learns of payload that has crossed the link in no frame, as RDMA's does. So many of its `packets`
    /// stand in for probes, since [`handle_hidden_loss`](Self::handle_hidden_loss) would tell of their loss.
    pub fn handle_hidden_payload(&mut self, now: Time, direction: Direction, packets: u64) {
        self.activity.note_hidden_payload(now, direction, packets);
        self.note_work(now);
    }

    /// Learns how much of a processor's time each frame of a train has taken to send.
    pub fn handle_sending_time(&mut self, each: Duration) {
        self.budget.measure_sending(each);
    }

    /// Learns of a loss that the transport cannot see, as an RDMA port's counters show it. Those count
    /// every path of the port and its queues' drops too, so they only open a test.
    pub fn handle_hidden_loss(&mut self, now: Time, direction: Direction) {
        for size in Size::BOTH {
            self.note_clue(now, Clue { direction, size, payload: None });
        }
    }
}
