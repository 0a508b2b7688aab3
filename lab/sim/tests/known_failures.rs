//! The runs that are known to miss P3, to leave a healthy link idle, or to name the wrong rank. The judge makes no allowance for them.
//!
//! Each still runs, is named in the test's output, and fails the test if it gets worse or breaks any
//! other promise. Take one off the list when the output says that it passes.

use std::io::Write;

use graywire_sim::campaign::{self, Family};

/// How many of the campaign's first `SEEDS` missed the 200 ms when they were listed.
const SLOW_SEEDS: usize = 3;
const SEEDS: u64 = 1000;

/// Writes past the test harness, which keeps the output of a test that passes to itself.
fn announce(run: &str, passes: bool, evidence: &str) {
    let state = if passes { "NOW PASSES, so take it off the list" } else { "KNOWN FAILURE" };
    std::io::stderr().write_all(format!("{state}: {run}: {evidence}\n").as_bytes()).unwrap();
}

#[test]
fn no_more_of_the_campaigns_seeds_miss_the_200_ms() {
    let misses = campaign::run(Family::Short, 0..SEEDS, &|_| {}).speed_misses;
    let seeds = Vec::from_iter(misses.iter().map(|(seed, _)| seed));
    let run = format!("graywire campaign --speed --seeds 0..{}", SEEDS - 1);
    announce(&run, seeds.is_empty(), &format!("{} missed the 200 ms: {seeds:?}", seeds.len()));
    assert!(seeds.len() <= SLOW_SEEDS, "there were {SLOW_SEEDS}: {misses:#?}");
}

/// Runs one seed, which must pass or fail with the `known` complaint. `command` is how a reader repeats that.
fn replay(family: Family, command: &str, seed: u64, known: &str) {
    let violation = campaign::run_seed(family, seed).violations.pop();
    let what = violation.as_ref().map(|(_, what)| what.as_str());
    let run = format!("{command} --seeds {seed}..{seed}");
    announce(&run, what.is_none(), what.unwrap_or("nothing was broken"));
    assert!(what.is_none_or(|it| it.contains(known)), "{run}: {what:?}");
}

/// All that failed among seeds 0 to 99,999. The complaint is not about a sum or an outcome.
#[test]
fn the_rare_failures_of_the_campaign_are_no_worse() {
    for seed in [31062, 44637, 96341] {
        replay(Family::Short, "graywire campaign", seed, "was given no payload");
    }
    replay(Family::Short, "graywire campaign", 78697, "was wrongly put down to");
}

/// The store is down and all other ranks are paused, and the one that runs finds that it reaches nobody.
#[test]
fn a_rank_that_names_itself_breaks_nothing_else() {
    replay(Family::Short, "graywire campaign", 112_206, "was wrongly put down to");
}

/// Those that are known to fail among leisurely seeds 0 to 15,999. In the last two, a lone rank is killed and
/// repeats its steps, which the simulator does not take for progress.
#[test]
fn the_rare_leisurely_failures_are_no_worse() {
    for (seed, known) in [
        (5616, "was taken out"),
        (8206, "was given no payload"),
        (12366, "was given no payload"),
        (7121, "never got past"),
        (15715, "never got past"),
    ] {
        replay(Family::Leisurely, "graywire campaign --leisurely", seed, known);
    }
}
