//! Calls whose inputs are their votes, and whose results must reach whoever learns that they have committed.

use std::collections::btree_map::Entry;

use graywire_engine::outcome::{Carried, Fact};

use crate::checks::{arbitrated, asking, protocol, unruly};
use crate::majority::deciding;
use crate::{Bug, Process, Protocol, RIGHT_RESULT, State, WITH_RESULT};

/// The size of every result.
pub const RESULT_BYTES: usize = 3;

/// The result of a call, which differs from that of any other call, epoch or roster.
pub fn result_of(process: &Process, number: u64) -> [u8; RESULT_BYTES] {
    let ledger = process.participant.ledger();
    [ledger.epoch() as u8, u8::from(ledger.roster() != 0), number as u8]
}

impl Protocol {
    /// Notes the results that go with a `fact` of the process of this `index`. Like the store, it keeps those of the
    /// first to write that fact.
    pub(crate) fn attach(&self, state: &mut State, index: usize, fact: Fact) {
        let is_left_out = match fact {
            Fact::Known(..) => self.bug == Some(Bug::EvidenceHasNoResults),
            Fact::Closed(..) => self.bug == Some(Bug::CloseHasNoResults),
            Fact::Moved(..) => self.bug == Some(Bug::MotionHasNoResults),
            Fact::Exited(_) | Fact::Replaced { .. } => true,
        };
        if !self.carried.is_empty()
            && !is_left_out
            && let Entry::Vacant(place) = state.attached.entry(fact)
        {
            place.insert(state.processes[index].participant.results());
        }
    }

    /// Gives a process the results that have come with a `fact`.
    pub(crate) fn unload(&self, state: &mut State, index: usize, fact: Fact) {
        let participant = &mut state.processes[index].participant;
        let (epoch, roster) = match fact {
            Fact::Known(epoch, it) | Fact::Closed(epoch, it) => (epoch, it.roster),
            Fact::Moved(epoch, it) => (epoch, it.roster),
            Fact::Exited(_) | Fact::Replaced { .. } => return,
        };
        for result in state.attached.get(&fact).into_iter().flatten() {
            match self.bug {
                Some(Bug::ResultsOutliveTheirEpoch) => {
                    let ledger = participant.ledger();
                    participant.handle_result(ledger.epoch(), ledger.roster(), result)
                }
                _ => participant.handle_result(epoch, roster, result),
            }
        }
    }

    /// Has the root make the result of a call that all have voted for.
    pub(crate) fn sum(&self, process: &mut Process, number: u64, lag: u8) {
        let lag = if self.bug == Some(Bug::NobodyLags) { 0 } else { lag };
        let result = Carried { number, lag, bytes: result_of(process, number).to_vec().into() };
        let ledger = process.participant.ledger();
        process.participant.handle_result(ledger.epoch(), ledger.roster(), &result);
    }

    fn carrying(self, carried: &'static [u64]) -> Self {
        Self { carried, ..self }
    }
}

#[test]
fn overlapping_calls_in_a_tree_of_two_levels() {
    assert_eq!(protocol(&[0, 1, 1], 2, 1, 1, false).carrying(&[1, 2]).check(), [""; 0]);
}

#[test]
fn carried_and_planned_calls_in_either_order() {
    for carried in [&[1][..], &[2], &[1, 2]] {
        assert_eq!(asking(&[0, 1], 2, 2).carrying(carried).check(), [""; 0]);
    }
}

#[test]
fn retries_and_a_restart() {
    assert_eq!(protocol(&[0, 1], 1, 2, 1, true).carrying(&[1]).check(), [""; 0]);
}

#[test]
fn unruly_callers() {
    assert_eq!(unruly(&[0, 1], 2, 2, 1, false).carrying(&[1, 2]).check(), [""; 0]);
}

#[test]
fn witnesses_that_settle_a_call_without_the_root() {
    assert_eq!(asking(&[0, 1, 2], 1, 1).carrying(&[1]).check(), [""; 0]);
    assert_eq!(deciding(3, 1, 3).carrying(&[1]).check(), [""; 0]);
}

#[test]
fn five_or_nine_deciders() {
    for (members, calls, walks, carried) in
        [(5, 3, 500, &[1, 2, 3][..]), (5, 4, 300, &[1, 2, 4]), (9, 2, 20, &[1, 2])]
    {
        (0..walks).for_each(|seed| deciding(members, calls, u8::MAX).carrying(carried).walk(seed));
    }
}

#[test]
fn an_arbiter_that_comes_and_goes() {
    assert_eq!(arbitrated(&[0, 1], 2, 1, 1).carrying(&[1, 2]).check(), [""; 0]);
}

#[test]
fn a_store_that_forgets() {
    let model = Protocol { forgets: true, ..protocol(&[0, 1], 1, 2, 1, false) };
    assert_eq!(model.carrying(&[1]).check(), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn restarts_beside_an_arbiter_or_a_store_that_forgets() {
    let arbitrated = Protocol { takeover: true, ..arbitrated(&[0, 1], 1, 1, 0) };
    let forgetful = Protocol { forgets: true, ..protocol(&[0, 1], 1, 2, 1, true) };
    for model in [protocol(&[0, 1], 1, 2, 2, true), arbitrated, forgetful] {
        assert_eq!(model.carrying(&[1]).check(), [""; 0]);
    }
}

#[test]
#[ignore = "takes minutes"]
fn an_epoch_of_three_that_goes_on() {
    for servers in [[0, 1, 1], [0, 1, 2]] {
        assert_eq!(asking(&servers, 2, 1).carrying(&[1, 2]).check(), [""; 0]);
    }
}

#[test]
fn the_check_catches_results_that_are_left_behind_or_misplaced() {
    let catches = |bug, model: Protocol, property| {
        let broken = Protocol { bug: Some(bug), ..model.carrying(&[1, 2]) }.check();
        assert!(broken.contains(&property), "only {broken:?} broke");
    };
    catches(Bug::EvidenceHasNoResults, asking(&[0, 1], 1, 1), WITH_RESULT);
    catches(Bug::CloseHasNoResults, protocol(&[0, 1, 2], 1, 1, 1, false), WITH_RESULT);
    catches(Bug::MotionHasNoResults, arbitrated(&[0, 1], 1, 1, 0), WITH_RESULT);
    catches(Bug::NobodyLags, asking(&[0, 1], 2, 1), WITH_RESULT);
    let forgetful = Protocol { forgets: true, ..protocol(&[0, 1], 1, 2, 1, false) };
    catches(Bug::ResultsOutliveTheirEpoch, forgetful, RIGHT_RESULT);
}
