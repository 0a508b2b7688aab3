//! A path's rate, from how far apart a train of datagrams arrives (packet dispersion).
//!
//! The receiver's kernel stamps the arrivals, so its wait for a core is not counted. The sender's is, so a train that
//! arrives as fast as it left is *application-limited*, as in BBR: the path carries at least that, and may carry more.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A path holds a train back if it delivers it this many times slower than it was sent.
const HELD_BACK_FACTOR: f64 = 2.0;

/// What has come from one sender.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrivals {
    pub count: u64,
    /// From the first datagram of the latest train to its last.
    pub span: Duration,
}

/// The receiver's record of one sender.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub arrivals: Arrivals,
    /// The latest train's number, and when it began to arrive.
    train: Option<(u64, Duration)>,
}

impl Tally {
    pub fn add(&mut self, train: u64, at: Duration) {
        self.train.take_if(|(latest, _)| *latest != train);
        let (_, began) = *self.train.get_or_insert((train, at));
        self.arrivals = Arrivals { count: self.arrivals.count + 1, span: at.saturating_sub(began) };
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rate {
    pub bits_per_second: f64,
    /// Whether the sender set the pace, and not the path.
    pub is_application_limited: bool,
}

impl Rate {
    /// Of a train of `sent` datagrams of `mtu` bytes, which took `sending` to leave.
    pub fn of_train(mtu: usize, sent: usize, sending: Duration, arrived: Arrivals) -> Self {
        let bits = mtu as f64 * 8.0;
        let offered = sent as f64 * bits / sending.as_secs_f64();
        let gaps = arrived.count.saturating_sub(1) as f64;
        let spread = gaps * bits / arrived.span.max(Duration::from_nanos(1)).as_secs_f64();
        let delivered = spread.min(offered * arrived.count as f64 / sent as f64);
        Self {
            bits_per_second: delivered,
            is_application_limited: delivered * HELD_BACK_FACTOR > offered,
        }
    }

    pub fn median(mut trains: Vec<Self>) -> Option<Self> {
        trains.sort_by(|a, b| a.bits_per_second.total_cmp(&b.bits_per_second));
        trains.get(trains.len() / 2).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rate(sending_us: u64, count: u64, span_us: u64) -> (u64, bool) {
        let arrived = Arrivals { count, span: Duration::from_micros(span_us) };
        let rate = Rate::of_train(1250, 11, Duration::from_micros(sending_us), arrived);
        ((rate.bits_per_second / 1e6).round() as u64, rate.is_application_limited)
    }

    #[test]
    fn only_a_train_that_the_path_delays_or_thins_measures_the_path() {
        assert_eq!(rate(22, 11, 2000), (50, false));
        assert_eq!(rate(22, 2, 2), (909, false));
        // The sender lost its core in the middle, or interrupts were coalesced.
        assert_eq!(rate(2200, 11, 2000), (50, true));
        assert_eq!(rate(22, 11, 0), (5000, true));
    }
}
