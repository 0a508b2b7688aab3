//! Judges unruly callers by the n-th call that each made.

use std::collections::{BTreeMap, BTreeSet};

use graywire_engine::Error;
use graywire_plan::{Collective, Member};

use super::Tally;
use crate::caller::{Ending, Made, Nth, Script, Told};

/// A process from one resync to the next.
type Life = (Member, u32, u32);

fn life(call: Nth) -> Life {
    (call.member, call.incarnation, call.era)
}

/// The era from whose start it counts. A rank's later process may begin at any call of any.
fn era((_, incarnation, era): Life) -> Option<u32> {
    (incarnation == 0 || era > 0).then_some(era)
}

/// A member that a shrink has left behind in the count is fenced until a resync. If it goes on in
/// the job meanwhile, as these all do, each of its communicators needs a step.
fn may_follow_a_lost_place(made: Made, endings: &[Ending]) -> bool {
    let place = |it: Made| (it.generation, it.nth.era);
    let is_fenced = |it: &Ending| matches!(it.told, Told::Result(Err(Error::Fenced { .. })));
    made.generation > 0 && endings.iter().any(|it| is_fenced(it) && place(it.call) == place(made))
}

impl Tally {
    /// A rank's later process must stay the same distance from the others, until they all resync.
    pub(super) fn admit_endings(
        &mut self,
        script: &Script,
        endings: &[Ending],
        incarnations: &[u32],
    ) -> Result<(), String> {
        let (mut distances, mut ok, mut failed) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        let (mut latest, mut lives, mut jobs) = (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
        let has_replacement = script.members.iter().any(|&it| incarnations[it as usize] > 0);
        for &Ending { call: made, ref told, .. } in endings {
            let Made { nth: call, generation, .. } = made;
            let inputs = if script.collective == Collective::AllReduce { made.size } else { 1 };
            self.calls += u64::from(matches!(told, Told::Result(_)));
            latest.insert(call.member, call.incarnation);
            lives.insert(life(call));
            match told {
                Told::Result(Err(Error::Fenced { .. })) => self.fenced += 1,
                Told::Result(Err(Error::ResyncNeeded))
                    if has_replacement || may_follow_a_lost_place(made, endings) => {}
                Told::Result(other) if made.was_fenced => {
                    return Err(format!("{call:?} was not fenced, but ended as {other:?}"));
                }
                Told::Result(Ok(others)) if others.len() == inputs => {
                    self.elements_checked += inputs as u64;
                    ok.push(made);
                    if *jobs.entry(generation).or_insert(made.group) != made.group {
                        return Err(format!(
                            "{call:?} was OK, though the other side had shrunk too"
                        ));
                    }
                    for &other in others {
                        let distance = i64::from(other.nth) - i64::from(call.nth);
                        let eras = era(life(call)).zip(era(life(other)));
                        let first = if eras.is_some() { 0 } else { distance };
                        let usual = *distances.entry((life(call), life(other))).or_insert(first);
                        if usual != distance || eras.is_some_and(|(one, other)| one != other) {
                            return Err(format!("{call:?} was OK with the input of {other:?}"));
                        }
                    }
                }
                Told::Acknowledged(true) => ok.push(made),
                Told::Acknowledged(false) | Told::Result(Err(Error::Failed { .. })) => {
                    self.failed += u64::from(matches!(told, Told::Result(_)));
                    failed.insert((generation, life(call), i64::from(call.nth)));
                }
                other => return Err(format!("{call:?} ended as {other:?}")),
            }
        }
        // The count of a process that has been replaced is lost with it.
        let is_latest = |(member, incarnation, _): Life| latest[&member] == incarnation;
        let mut errors = BTreeMap::new();
        for &Ending { call: Made { nth: call, generation, was_resyncing, .. }, ref told, .. } in
            endings
        {
            if let Told::Result(Err(error @ Error::Failed { step, .. })) = told
                && incarnations[script.members[call.member as usize] as usize] == call.incarnation
                && !was_resyncing
            {
                let is_counted = era(life(call)) != Some(0) || *step + 1 == u64::from(call.nth);
                let other = *errors.entry((generation, step)).or_insert(error);
                if !is_counted || other != error {
                    return Err(format!("{call:?} was told \"{error}\", and another \"{other}\""));
                }
            }
        }
        for Made { nth: call, generation, .. } in
            ok.into_iter().filter(|it| is_latest(life(it.nth)))
        {
            for &other in lives.iter().filter(|&&it| is_latest(it)) {
                let is_alike = era(other).is_some() && era(other) == era(life(call));
                let distance =
                    distances.get(&(life(call), other)).copied().or(is_alike.then_some(0));
                if distance.is_some_and(|it| {
                    failed.contains(&(generation, other, i64::from(call.nth) + it))
                }) {
                    return Err(format!("{call:?} committed, and failed on member {}", other.0));
                }
            }
        }
        Ok(())
    }
}
