//! One port's counters, which may arrive a leaf at a time.
//!
//! Switches differ in whether a discarded frame also counts as sent or received, and in whether a
//! pause frame counts at all. Each doubt is settled so that it can hide a loss but not invent one:
//! only unicast frames count as sent, all count as received, and every discard is excused.

use std::time::Duration;

use crate::comparison::{Count, Window};

/// The leaves under OpenConfig's `counters` that are used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "they have OpenConfig's names")]
pub enum Counter {
    InUnicast,
    OutUnicast,
    InMulticast,
    InBroadcast,
    InDiscards,
    InErrors,
    InFcs,
    InCrc,
    OutDiscards,
    OutErrors,
}

impl Counter {
    pub(crate) fn named(name: &str) -> Option<Self> {
        Some(match name {
            "in-unicast-pkts" => Self::InUnicast,
            "out-unicast-pkts" => Self::OutUnicast,
            "in-multicast-pkts" => Self::InMulticast,
            "in-broadcast-pkts" => Self::InBroadcast,
            "in-discards" => Self::InDiscards,
            "in-errors" => Self::InErrors,
            "in-fcs-errors" => Self::InFcs,
            "in-crc-errors" => Self::InCrc,
            "out-discards" => Self::OutDiscards,
            "out-errors" => Self::OutErrors,
            _ => return None,
        })
    }

    /// Whether its arrival stands for a new sample of its direction, and gives that sample's time.
    pub(crate) fn leads(self) -> bool {
        matches!(self, Self::InUnicast | Self::OutUnicast)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Counters {
    values: [Option<u64>; Counter::OutErrors as usize + 1],
    /// When each leading counter was read, if it has not been taken yet.
    windows: [Option<Window>; 2],
}

impl Counters {
    pub fn set(&mut self, counter: Counter, value: u64, window: Window) {
        self.values[counter as usize] = Some(value);
        if counter.leads() {
            self.windows[counter as usize] = Some(window);
        }
    }

    /// The new count of frames received, if it had arrived `by` then.
    pub fn take_received(&mut self, by: Duration) -> Option<Count> {
        use Counter::{InBroadcast, InDiscards, InErrors, InMulticast, InUnicast};
        self.take(InUnicast, &[InMulticast, InBroadcast, InDiscards, InErrors], by)
    }

    /// The same for frames sent.
    pub fn take_sent(&mut self, by: Duration) -> Option<Count> {
        self.take(Counter::OutUnicast, &[Counter::OutDiscards, Counter::OutErrors], by)
    }

    /// The frames that arrived whole.
    pub fn good(&self) -> Option<u64> {
        self.values[Counter::InUnicast as usize]
    }

    /// The frames that arrived corrupt. `in-errors` also counts those that were only too long, so
    /// it is used only by a switch that has nothing better.
    pub fn corrupt(&self) -> u64 {
        let of = |counter: Counter| self.values[counter as usize];
        of(Counter::InFcs).max(of(Counter::InCrc)).or(of(Counter::InErrors)).unwrap_or(0)
    }

    fn take(&mut self, leader: Counter, excuses: &[Counter], by: Duration) -> Option<Count> {
        let window = self.windows[leader as usize].take_if(|it| it.latest <= by)?;
        let excuses = excuses.iter().filter_map(|&it| self.values[it as usize]);
        let excused = excuses.fold(0, u64::wrapping_add);
        Some(Count { frames: self.values[leader as usize]?, excused, window })
    }
}
