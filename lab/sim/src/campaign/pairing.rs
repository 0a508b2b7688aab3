//! Judges unruly callers by the n-th call that each made.

use std::collections::{BTreeMap, BTreeSet};

use graywire_engine::Error;
use graywire_plan::{Collective, Member};

use super::Tally;
use crate::caller::{Ending, Nth, Script};

type Process = (Member, u32);

fn process(call: Nth) -> Process {
    (call.member, call.incarnation)
}

impl Tally {
    /// A rank's later process may begin at any call, but must then stay the same distance from the others.
    pub(super) fn admit_endings(
        &mut self,
        script: &Script,
        endings: &[Ending],
    ) -> Result<(), String> {
        let inputs = match script.collective {
            Collective::AllReduce => script.members.len(),
            _ => 1,
        };
        let (mut distances, mut ok, mut failed) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        let mut latest = BTreeMap::new();
        for &Ending { call, ref result, .. } in endings {
            self.calls += 1;
            latest.insert(call.member, call.incarnation);
            match result {
                Ok(others) if others.len() == inputs => {
                    self.elements_checked += inputs as u64;
                    ok.push(call);
                    for &other in others {
                        let distance = i64::from(other.nth) - i64::from(call.nth);
                        let first =
                            if call.incarnation + other.incarnation == 0 { 0 } else { distance };
                        let pair = (process(call), process(other));
                        if *distances.entry(pair).or_insert(first) != distance {
                            return Err(format!("{call:?} was OK with the input of {other:?}"));
                        }
                    }
                }
                Err(Error::Failed { .. }) => {
                    self.failed += 1;
                    failed.insert((process(call), i64::from(call.nth)));
                }
                Err(Error::Fenced { .. }) => self.fenced += 1,
                other => return Err(format!("{call:?} ended as {other:?}")),
            }
        }
        // The count of a process that has been replaced is lost with it.
        let mut errors = BTreeMap::new();
        for Ending { call, result, .. } in endings {
            if let Err(error @ Error::Failed { step, .. }) = result
                && latest[&call.member] == call.incarnation
            {
                let is_counted = call.incarnation > 0 || *step + 1 == u64::from(call.nth);
                let other = *errors.entry(step).or_insert(error);
                if !is_counted || other != error {
                    return Err(format!("{call:?} was told \"{error}\", and another \"{other}\""));
                }
            }
        }
        for call in ok.into_iter().filter(|call| latest[&call.member] == call.incarnation) {
            for other in latest.iter().map(|(&member, &incarnation)| (member, incarnation)) {
                let learned = distances.get(&(process(call), other)).copied();
                let distance = learned.or((call.incarnation + other.1 == 0).then_some(0));
                if distance.is_some_and(|it| failed.contains(&(other, i64::from(call.nth) + it))) {
                    return Err(format!("{call:?} was OK, and failed on member {}", other.0));
                }
            }
        }
        Ok(())
    }
}
