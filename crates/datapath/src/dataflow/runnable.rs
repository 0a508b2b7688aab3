//! Which calls have tasks of each pace queued, so that a turn need not look at all that are open.

use graywire_plan::FlowClass;
use smallvec::SmallVec;

use super::run::Run;

const PACES: [FlowClass; 3] = [FlowClass::Stage, FlowClass::Feed, FlowClass::Free];

/// For each pace, those calls' numbers in order, each with the size of its plan.
#[derive(Default)]
pub(super) struct Runnable([SmallVec<[(u64, usize); 4]>; 3]);

impl Runnable {
    /// Follows anything that has happened to call `number`.
    pub fn kind(&mut self, number: u64, run: &Run) {
        for pace in PACES {
            let calls = &mut self.0[pace as usize];
            match (calls.binary_search_by_key(&number, |&(number, _)| number), run.has(pace)) {
                (Err(place), true) => calls.insert(place, (number, run.size())),
                (Ok(place), false) => drop(calls.remove(place)),
                _ => {}
            }
        }
    }

    pub fn forget(&mut self, number: u64) {
        for calls in &mut self.0 {
            if let Ok(place) = calls.binary_search_by_key(&number, |&(number, _)| number) {
                calls.remove(place);
            }
        }
    }

    /// The oldest call with a task of this pace.
    pub fn first(&self, pace: FlowClass) -> Option<u64> {
        self.0[pace as usize].first().map(|&(number, _)| number)
    }

    /// The size of the plans that wait behind the one being staged, or the one being fed.
    pub fn tasks_ahead(&self) -> usize {
        let behind = |pace| self.0[pace as usize].iter().skip(1).map(|&(_, size)| size).sum();
        usize::max(behind(FlowClass::Stage), behind(FlowClass::Feed))
    }
}
