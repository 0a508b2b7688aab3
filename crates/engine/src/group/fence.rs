//! The collectives whose end the caller has not been told.
//!
//! A caller that got `Fenced` cannot know whether the others will repeat that call or go on to the next, and either
//! guess may add up different steps. So the fence stays up, and refuses every collective, until the caller has taken
//! this list or resynced.

use crate::outcome::Record;
use crate::{FencedCall, GroupId};

/// A caller that ignores its errors must not fill the memory.
const MOST_CALLS: usize = 1 << 16;

#[derive(Clone, Default)]
pub(super) struct Fence {
    is_up: bool,
    /// Whether the list leaves out something that the caller would need in order to go on from where it is.
    needs_resync: bool,
    /// In the order of their places. Those that await the present epoch's record come with their number in it.
    calls: Vec<(FencedCall, Option<u64>)>,
    /// The communicator whose record may yet settle its calls up to this place.
    parent: Option<(GroupId, u64)>,
}

impl Fence {
    pub fn is_up(&self) -> bool {
        self.is_up
    }

    pub fn needs_resync(&self) -> bool {
        self.needs_resync
    }

    pub fn calls(&self) -> Vec<FencedCall> {
        self.calls.iter().map(|&(call, _)| call).collect()
    }

    /// Whether the end of some call will be known only with the present epoch's record.
    pub fn awaits_record(&self) -> bool {
        self.calls.iter().any(|(_, number)| number.is_some())
    }

    /// Whether the others may have gone on from a call that the caller takes to have failed.
    pub fn may_hide_a_commit(&self) -> bool {
        self.calls.iter().any(|(call, number)| number.is_none() && call.committed != Some(false))
    }

    /// Lists a call whose end is known.
    pub fn add(&mut self, call: FencedCall) {
        self.insert(call, None);
    }

    /// Lists the present epoch's call of this `number`.
    pub fn add_undecided(&mut self, place: u64, step: u64, number: u64) {
        self.insert(FencedCall { place, step, committed: None }, Some(number));
    }

    /// Puts it up until a resync, as the caller cannot know its place among the others.
    pub fn require_resync(&mut self) {
        (self.is_up, self.needs_resync) = (true, true);
    }

    /// Takes the record of the present epoch. A call that it leaves in doubt stays so.
    pub fn settle(&mut self, Record { committed, limit, .. }: Record) {
        for (call, number) in &mut self.calls {
            let proved = number.take().filter(|it| !(committed..limit).contains(it));
            call.committed = proved.map(|it| it < committed).or(call.committed);
        }
    }

    /// A copy for one that is shrunk from this `parent`, and whose records say nothing of these calls.
    pub fn hand_down(&self, parent: GroupId) -> Self {
        let last = self.calls.iter().rfind(|it| it.1.is_some());
        let parent = last.map(|it| (parent, it.0.place)).or(self.parent);
        Self { calls: self.calls.iter().map(|&(call, _)| (call, None)).collect(), parent, ..*self }
    }

    pub fn parent(&self) -> Option<GroupId> {
        Some(self.parent?.0)
    }

    /// Takes what the [parent](Self::parent) has learnt since.
    pub fn settle_by(&mut self, known: &[FencedCall]) {
        for it in known.iter().filter(|it| self.parent.is_some_and(|(_, last)| it.place <= last)) {
            if let Ok(index) = self.calls.binary_search_by_key(&it.place, |(call, _)| call.place) {
                let call = &mut self.calls[index].0;
                call.committed = call.committed.or(it.committed);
            }
        }
    }

    /// Hands over the list and comes down, if the end of every call is known.
    pub fn acknowledge(&mut self) -> Option<Vec<FencedCall>> {
        let is_known = self.calls.iter().all(|(call, _)| call.committed.is_some());
        (is_known && !self.needs_resync).then(|| std::mem::take(self).calls())
    }

    /// Drops the calls that the caller has taken from a copy that was [handed down](Self::hand_down).
    pub fn forget(&mut self, taken: &[FencedCall]) {
        let is_taken = |it: &mut (FencedCall, _)| {
            taken.binary_search_by_key(&it.0.place, |it| it.place).is_ok()
        };
        if self.calls.extract_if(.., is_taken).count() > 0 {
            self.is_up = self.needs_resync || !self.calls.is_empty();
        }
    }

    fn insert(&mut self, call: FencedCall, number: Option<u64>) {
        self.is_up = true;
        match self.calls.binary_search_by_key(&call.place, |(it, _)| it.place) {
            Ok(_) => {}
            Err(_) if self.calls.len() >= MOST_CALLS => self.needs_resync = true,
            Err(index) => self.calls.insert(index, (call, number)),
        }
    }
}
