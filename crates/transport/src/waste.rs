//! How much of a flow's effort the wire wastes, and so whether to give it more.
//!
//! A NIC's backlog does not show which of its flows is the slow one, and a slow flow's messages soon
//! fill their author's window and hold up all the rest. So a flow that is *hobbled* takes a message only
//! when it has finished the last, and carries what it can. One that is *lame* would make even that one
//! the last of its step, and takes none for a while.

use std::time::Duration;

use graywire_wire::Time;

/// A frame that must be sent again takes this many more to live down, or as many idle milliseconds.
const WEIGHT: usize = 16;
/// One loss may happen to any link, and must not hobble a flow however much it has in flight.
const MOST_FOR_ONE_ACK: usize = 1024;
const HOBBLED: usize = 1536;
const LAME: usize = 3072;
const MOST: usize = 5120;

/// One flow's recent waste.
#[derive(Default)]
pub(crate) struct Waste {
    debt: usize,
    sent_at: Time,
}

impl Waste {
    pub fn handle_transmission(&mut self, now: Time) {
        (self.debt, self.sent_at) = (self.debt_at(now).saturating_sub(1), now);
    }

    /// Takes a loss that congestion does not explain, for which `frames` must be sent again.
    pub fn handle_loss(&mut self, frames: usize) {
        self.debt = (self.debt + (WEIGHT * frames).min(MOST_FOR_ONE_ACK)).min(MOST);
    }

    /// When the flow will no longer be hobbled, if it stays idle.
    pub fn hobbled_until(&self) -> Time {
        self.sent_at + Duration::from_millis(self.debt.saturating_sub(HOBBLED) as u64)
    }

    pub fn allows_more(&self, now: Time, is_drained: bool) -> bool {
        match self.debt_at(now) {
            ..HOBBLED => true,
            HOBBLED..LAME => is_drained,
            _ => false,
        }
    }

    #[inline]
    fn debt_at(&self, now: Time) -> usize {
        self.debt.saturating_sub((now.0.saturating_sub(self.sent_at.0) / 1_000_000) as usize)
    }
}
