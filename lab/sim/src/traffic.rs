//! What a job in direct mode asks of its busiest rank, its busiest server and its store.

use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::packets::Packets;
use crate::server::Server;

/// Packets are counted in intervals of this length.
const INTERVAL: Duration = Duration::from_millis(100);
const INTERVALS_A_SECOND: usize = 10;

/// The counts of one part of a run.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// How many frames each rank sent and was sent, but for the detector's probes.
    pub frames: Vec<u64>,
    /// How many frames found a server's queue full, in the whole run.
    pub dropped_frames: u64,
    /// What all servers sent.
    pub sent: Packets,
    /// The longest that a packet waited in a server's queue.
    pub worst_wait: Duration,
    /// How many bytes of entries the store took and gave.
    pub store_bytes: u64,
    /// For each interval, how many packets each server was sent, whether or not they arrived.
    packets: Vec<Vec<u32>>,
    since: Time,
}

impl Traffic {
    /// The rank with the most [`frames`](Self::frames), and how many those are.
    pub fn busiest_rank(&self) -> (Rank, u64) {
        (0..).zip(self.frames.iter().copied()).max_by_key(|it| it.1).unwrap_or_default()
    }

    /// The most packets that `server` was sent in any second.
    pub fn most_packets_a_second(&self, server: u32) -> u32 {
        let counts = Vec::from_iter(self.packets.iter().map(|it| it[server as usize]));
        let seconds =
            (0..counts.len()).map(|it| counts[it..].iter().take(INTERVALS_A_SECOND).sum());
        seconds.max().unwrap_or(0)
    }

    pub(crate) fn starting(since: Time) -> Self {
        Self { since, ..Self::default() }
    }

    /// Takes what the kernels have counted in a round that ended `now`.
    pub(crate) fn collect(&mut self, now: Time, servers: &mut [Server]) {
        let (count, interval) =
            (servers.len(), (now - self.since).div_duration_f64(INTERVAL) as usize);
        for kernel in servers.iter_mut().map_while(|it| it.kernel.as_mut()) {
            self.packets.resize_with(interval + 1, || vec![0; count]);
            kernel.sent_to.drain(..).for_each(|to| self.packets[interval][to as usize] += 1);
        }
    }

    /// Takes the running totals, which begin again.
    pub(crate) fn take_totals(&mut self, servers: &mut [Server], store_bytes: &mut u64) {
        self.store_bytes = std::mem::take(store_bytes);
        for kernel in servers.iter_mut().flat_map(|it| &mut it.kernel) {
            self.frames.extend(kernel.frames.iter_mut().map(std::mem::take));
            self.dropped_frames += kernel.dropped_frames();
            self.sent.add(std::mem::take(&mut kernel.sent));
            self.worst_wait = self.worst_wait.max(kernel.take_worst_wait());
        }
    }
}
