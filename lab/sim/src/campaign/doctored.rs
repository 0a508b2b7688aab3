//! Real runs, each with one thing changed, that the allowances for a long gap must refuse.

use graywire_engine::{Cause, Event as Seen, FailedRank, GroupId};
use graywire_judge::{Act, Observation, Problem};
use graywire_scenario::Target;

use super::{Family, SeedRun, Tally, UNEXPLAINED, scenario};
use crate::workload::Workload;

/// In seed 100 this rank is paused, computes for longer than the deadline, and is rightly named as late.
const LATE: FailedRank = FailedRank { rank: 5, server: 2 };
const HEALTHY: FailedRank = FailedRank { rank: 0, server: 0 };

fn late_rank(is_planned: bool) -> SeedRun {
    let run = edited(100, "step 0 + 2513us", "step 0 + 1500us", is_planned);
    let names_it =
        |it: &Observation| matches!(it.event, Seen::Failed { cause: Cause::Late(LATE), .. });
    assert!(run.recording.observations.iter().any(names_it));
    assert_eq!(run.misnaming(), None);
    run
}

#[test]
fn one_ranks_long_gap_excuses_no_other_name_or_cause() {
    for is_planned in [false, true] {
        let mut run = late_rank(is_planned);
        for wrong in [
            Cause::Silent(HEALTHY),
            Cause::Partitioned(HEALTHY, LATE),
            Cause::Late(HEALTHY),
            Cause::Silent(LATE),
            Cause::Deadline,
        ] {
            for seen in &mut run.recording.observations {
                if let Seen::Failed { cause, .. } = &mut seen.event {
                    *cause = wrong.clone();
                }
            }
            assert!(run.misnaming().is_some(), "{wrong}");
        }
    }
}

#[test]
fn a_rank_with_a_call_in_flight_is_in_no_gap() {
    for is_planned in [false, true] {
        let mut run = late_rank(is_planned);
        let observations = &mut run.recording.observations;
        let is_first_of_step = |it: &&Observation| {
            it.rank == LATE.rank
                && matches!(it.event, Seen::Called { group: GroupId::WORLD, seq: 1, .. })
        };
        let first = observations.iter().find(is_first_of_step).unwrap().clone();
        let event = Seen::Called { group: GroupId::WORLD, seq: 2, step: 0, bytes: 8 };
        observations.push(Observation { event, ..first });
        assert!(run.misnaming().is_some());
    }
}

/// A leisurely seed's run, with one passage of its file replaced.
fn edited(seed: u64, old: &str, new: &str, is_planned: bool) -> SeedRun {
    let file = scenario(Family::Leisurely, seed);
    assert!(file.contains(old));
    SeedRun::run_as(Family::Leisurely, seed, &file.replace(old, new), is_planned).unwrap()
}

/// A paused server's ranks are fenced in the catch-up of epoch 0, which commits, and the first recorded call fails for it.
fn fenced_early(is_planned: bool) -> (SeedRun, usize) {
    let pause = |at, target| format!("at = \"{at}us\"\nfor = \"311110us\"\ntarget = \"{target}\"");
    let run = edited(2119, &pause(1290, "rank0"), &pause(2500, "s1"), is_planned);
    let fence = Seen::Fenced { group: GroupId::WORLD, epoch: 0 };
    let place = run.recording.observations.iter().position(|it| it.event == fence).unwrap();
    (run, place)
}

fn assert_unexplained(verdict: Result<(), String>) {
    assert!(verdict.as_ref().is_err_and(|what| what.contains(UNEXPLAINED)), "{verdict:?}");
}

#[test]
fn an_early_fence_explains_no_failure_of_a_later_epoch() {
    for is_planned in [false, true] {
        let judge = |recoveries| {
            let (mut run, _) = fenced_early(is_planned);
            for entry in &mut run.recording.entries {
                let (Act::Called { problem: Problem { id, .. }, .. }
                | Act::Returned { id, .. }
                | Act::Inspected { id, .. }
                | Act::Compared { id, .. }
                | Act::Starved { id, .. }) = &mut entry.act;
                id.attempt += recoveries;
            }
            // Only the failed attempt is kept, since results depend on the attempt's number.
            let is_join = |it: &&Observation| {
                matches!(it.event, Seen::Joined { group: GroupId::WORLD, epoch: 1.. })
            };
            let rejoined =
                run.recording.observations.iter().filter(is_join).map(|it| it.at).min().unwrap();
            run.recording.entries.retain(|entry| entry.at < rejoined);
            run.judge(&mut Tally::default())
        };
        assert_eq!(judge(0), Ok(()));
        assert_unexplained(judge(1));
    }
}

#[test]
fn an_early_fence_explains_no_failure_of_another_communicator() {
    for is_planned in [false, true] {
        let judge = |fenced| {
            let (mut run, place) = fenced_early(is_planned);
            let copy = Workload { name: Some("copy".into()), ..Workload::of(&run.scenario) };
            run.beside.push((copy, run.recording.entries.clone()));
            run.groups.insert(run.beside.len(), GroupId(3));
            let event = Seen::Fenced { group: GroupId(fenced), epoch: 0 };
            let fence = Observation { event, ..run.recording.observations[place] };
            run.recording.observations.push(fence);
            run.judge(&mut Tally::default())
        };
        assert_eq!(judge(3), Ok(()));
        assert_unexplained(judge(5));
    }
}

/// Rank 0's link makes all but the witnesses late, and nobody is named.
#[test]
fn a_rank_that_its_own_link_made_late_must_be_named() {
    let file = scenario(Family::Leisurely, 770).replace("servers = 7", "servers = 8");
    let file = file.replace("direction = \"both\"", "direction = \"up\"");
    let mut run = SeedRun::run_file(Family::Leisurely, 770, &file).unwrap();
    assert_eq!(run.misnaming(), None);
    run.scenario.events[0].targets = vec![Target::Rank(6)];
    assert!(run.misnaming().is_some());
}

/// A server is cut off as a commit comes down. The rest are idle when it returns, and close before any of them has reported.
#[test]
fn an_idle_root_does_not_name_itself_for_a_server_that_was_cut_off() {
    let seed = 45_002_761;
    let mut file = scenario(Family::Leisurely, seed);
    for (from, to) in [("= 5\n", "= 4\n"), ("\"s3\"", "\"s2\""), ("s2.n1", "s1.n1")] {
        file = file.replace(from, to);
    }
    let run = SeedRun::run_file(Family::Leisurely, seed, &file).unwrap();
    assert!(run.recording.observations.iter().any(|it| matches!(it.event, Seen::Fenced { .. })));
    assert_eq!(run.misnaming(), None);
}
