//! The configurations that are checked, and the bugs that they must find.

use crate::exhaustive::{Budget, Check};
use crate::progress::Ending;
use crate::runs::run_all;
use crate::world::{Bug, Setup};

const NONE: Budget = Budget {
    asks: 0,
    ticks: 0,
    starts: 0,
    kills: 0,
    exits: 0,
    new_starts: 0,
    votes: 0,
    give_ups: 0,
};

fn two_with_an_arbiter() -> Setup {
    Setup { has_arbiter: true, ..Setup::new(2, 1) }
}

fn with_a_subgroup() -> Setup {
    let mut setup = Setup::new(3, 1);
    setup.origins.push(vec![1, 2]);
    setup
}

/// Rank 0 and rank 2 each ask to go on without the other.
fn competing_shrinks() -> Check {
    Check::new(Setup::new(3, 1), Budget { asks: 2, ..NONE }).with_sides(&[0b001, 0b100])
}

fn competing_replacements() -> Check {
    Check::new(Setup::new(3, 1), Budget { asks: 2, starts: 1, ..NONE }).with_sides(&[0b101])
}

fn arbiter_restarts() -> Check {
    Check::new(two_with_an_arbiter(), Budget { asks: 2, starts: 1, ..NONE })
        .with_sides(&[0b01, 0b10])
}

fn last_resort() -> Check {
    Check::new(two_with_an_arbiter(), Budget { asks: 2, kills: 1, exits: 1, ..NONE })
        .with_sides(&[0b01, 0b10])
}

fn calls_in_flight(asks: u8) -> Check {
    Check::new(two_with_an_arbiter(), Budget { asks, starts: 1, votes: 3, give_ups: 1, ..NONE })
}

fn regrowth() -> Check {
    Check::new(two_with_an_arbiter(), Budget { asks: 3, votes: 2, ..NONE })
}

fn new_starts() -> Check {
    Check::new(
        two_with_an_arbiter(),
        Budget { asks: 1, kills: 1, starts: 1, new_starts: 1, votes: 3, ..NONE },
    )
}

/// A subgroup's changes may be chosen by a decider that is not in it, so that its members hear late.
fn subgroups_far_decider() -> Check {
    let mut setup = Setup::new(3, 1);
    setup.origins.push(vec![0, 2]);
    let check = Check::new(setup, Budget { asks: 3, ticks: 1, votes: 1, ..NONE });
    Check { first_group: 1, ..check.with_sides(&[0b001, 0b100, 0b101]) }
}

fn subgroups(asks: u8, starts: u8) -> Check {
    Check::new(with_a_subgroup(), Budget { asks, starts, votes: 2, ..NONE })
        .with_sides(&[0b010, 0b100, 0b111])
}

macro_rules! holds {
    ($($(#[$long:meta])? $name:ident: $check:expr;)*) => {$(
        #[test]
        $(#[$long])?
        fn $name() {
            $check.assert_holds();
        }
    )*};
}

holds! {
    shrinks_compete: competing_shrinks().repeating();
    replacements_compete: competing_replacements();
    the_arbiter_is_restarted: arbiter_restarts();
    a_decider_outlives_the_other: last_resort();
    the_job_shrinks_and_regrows: regrowth();
    calls_are_in_flight: calls_in_flight(1);
    a_subgroup_shrinks_beside_the_job: subgroups(1, 0);
    the_job_starts_anew: new_starts();
    every_state_can_finish: Check::new(two_with_an_arbiter(), Budget { asks: 1, kills: 1, exits: 1, ..NONE }).finishing();
}

holds! {
    #[ignore = "takes minutes"]
    any_three_changes_of_three_ranks: Check::new(Setup::new(3, 1), Budget { asks: 3, ..NONE });
    #[ignore = "takes minutes"]
    four_ranks_split_and_ask_again: Check::new(Setup::new(4, 1), Budget { asks: 2, ticks: 1, ..NONE }).with_sides(&[0b0001, 0b1000]);
    #[ignore = "takes minutes"]
    two_servers_of_two_with_the_arbiter: Check::new(Setup { has_arbiter: true, ..Setup::new(2, 2) }, Budget { asks: 2, ..NONE }).with_sides(&[0b0011, 0b1100]);
    #[ignore = "takes minutes"]
    one_of_three_outlives_the_others: Check::new(Setup::new(3, 1), Budget { asks: 3, kills: 2, exits: 2, ..NONE }).with_sides(&[0b001, 0b100]);
    #[ignore = "takes minutes"]
    two_ranks_meet_every_fault_and_can_finish: Check::new(two_with_an_arbiter(), Budget { asks: 2, starts: 1, kills: 1, exits: 1, ..NONE }).finishing();
    #[ignore = "takes minutes"]
    and_can_finish_after_a_retry: Check::new(two_with_an_arbiter(), Budget { asks: 2, ticks: 1, starts: 1, kills: 1, exits: 1, ..NONE }).finishing();
    #[ignore = "takes minutes"]
    calls_go_through_three_changes: calls_in_flight(3);
    #[ignore = "takes minutes"]
    a_subgroup_is_called_while_ranks_are_replaced: subgroups(2, 1);
    #[ignore = "takes minutes"]
    a_subgroup_hears_late: subgroups_far_decider();
}

const TWO_VIEWS: &str = "two views have one number";
const LOST: &str = "a committed step is lost unsaid";

macro_rules! finds {
    ($($name:ident: $check:expr, $bug:ident, $violation:expr;)*) => {$(
        #[test]
        fn $name() {
            $check.assert_finds(Bug::$bug, $violation);
        }
    )*};
}

finds! {
    finds_a_promise_that_hides_its_vote: competing_shrinks(), PromiseHidesItsVote, TWO_VIEWS;
    finds_a_replacement_that_votes_unadmitted: competing_replacements().with_sides(&[0b001, 0b100]), ReplacementVotesAsItsPredecessor, TWO_VIEWS;
    finds_an_arbiter_that_forgets: arbiter_restarts(), RestartedArbiterKeepsItsName, TWO_VIEWS;
    finds_an_exit_that_hides_its_vote: last_resort(), ExitHidesItsVote, TWO_VIEWS;
    finds_silence_taken_for_an_exit: last_resort(), SilenceIsTakenForAnExit, TWO_VIEWS;
    finds_an_asker_that_goes_on_calling: subgroups_far_decider(), AskerGoesOnCalling, "two jobs are live";
    finds_a_guess_about_an_open_call: calls_in_flight(1), NewViewFailsOpenCalls, "a step is OK on one rank and failed on another";
    finds_an_unknown_outcome_that_is_not_told: calls_in_flight(1), UnknownOutcomeIsNotTold, "a step commits twice";
    finds_a_returning_rank_that_keeps_its_state: regrowth(), ReturningRankKeepsItsState, LOST;
    finds_steps_that_are_not_compared: calls_in_flight(1), StepsAreNotCompared, "a step commits twice";
    finds_a_new_start_that_is_not_told: new_starts(), NewStartIsNotTold, LOST;
}

fn assert_runs_hold(seeds: u64) {
    let tally = run_all(0..seeds, None).unwrap();
    println!("{tally:?}");
    let went_on = u64::from(tally.endings[&Ending::WentOn]);
    assert!(
        tally.views as u64 > 3 * seeds && u64::from(tally.commits) > seeds && 2 * went_on > seeds
    );
}

#[test]
fn random_runs() {
    assert_runs_hold(1000);
}

#[test]
#[ignore = "takes minutes"]
fn many_more_random_runs() {
    assert_runs_hold(100_000);
}

/// They miss an asker that goes on calling, which takes three changes of a subgroup in a row.
#[test]
#[ignore = "takes minutes"]
fn random_runs_find_the_bugs_too() {
    use Bug::*;
    let bugs = [
        ReplacementVotesAsItsPredecessor,
        RestartedArbiterKeepsItsName,
        PromiseHidesItsVote,
        ExitHidesItsVote,
        SilenceIsTakenForAnExit,
        NewViewFailsOpenCalls,
        UnknownOutcomeIsNotTold,
        ReturningRankKeepsItsState,
        StepsAreNotCompared,
        NewStartIsNotTold,
        WordCoversOnlyPredecessors,
    ];
    for bug in bugs {
        let found = run_all(0..60_000, Some(bug)).expect_err("the bug was not found");
        println!("{bug:?}: {found:?}");
    }
}
