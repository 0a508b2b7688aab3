//! Tells a view to a communicator's members by a tree, which goes round those that are silent.
//!
//! A process that has a share of the members splits it, and hands each part to the part's first
//! member. If that one does not answer by the next tick, the rest of its part is split again.

use std::collections::BTreeMap;

const FAN_OUT: u32 = 8;
/// The most members that one process tells. Any that it then misses learn the view when they ask.
const MOST_TOLD: usize = 48;

/// The members from the first of these places, up to the second.
pub type Share = (u32, u32);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Spread {
    /// By each part's first place: its end, unless that member has answered.
    parts: BTreeMap<u32, Option<u32>>,
}

impl Spread {
    /// Takes on a share, and returns the parts to hand on.
    pub fn take(&mut self, share: Share) -> Vec<Share> {
        self.split(share, FAN_OUT)
    }

    pub fn handle_receipt(&mut self, place: u32) {
        self.parts.entry(place).and_modify(|it| *it = None);
    }

    /// Returns the parts to hand on, or to hand on again.
    pub fn handle_tick(&mut self) -> Vec<Share> {
        for (first, end) in self.unanswered() {
            if self.parts.len() + 2 <= MOST_TOLD {
                self.parts.insert(first, Some(first + 1));
                self.split((first + 1, end), 2);
            }
        }
        self.unanswered()
    }

    fn unanswered(&self) -> Vec<Share> {
        self.parts.iter().filter_map(|(&first, end)| Some((first, (*end)?))).collect()
    }

    fn split(&mut self, (first, end): Share, ways: u32) -> Vec<Share> {
        let length = end.saturating_sub(first).div_ceil(ways).max(1);
        let parts = (first..end)
            .step_by(length as usize)
            .map(|it| (it, end.min(it.saturating_add(length))));
        let new = parts.filter(|it| !self.parts.contains_key(&it.0));
        let new = Vec::from_iter(new.take(MOST_TOLD.saturating_sub(self.parts.len())));
        self.parts.extend(new.iter().map(|&(first, end)| (first, Some(end))));
        new
    }
}
