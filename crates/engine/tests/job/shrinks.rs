//! Of competing shrinks only one wins, and the count of calls goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_engine::views::election::Support;
use graywire_engine::{Done, Error, Event, GroupId, Request, Ticket, shrunk_name};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add, assert_fails};
use crate::harness::{DEADLINE, Job};

pub fn ask(job: &mut Job, parent: GroupId, ranks: &[Rank]) -> Vec<(Rank, Ticket)> {
    let request = || Request::Shrink { origin: WORLD, ranks: ranks.to_vec() };
    ranks.iter().map(|&rank| job.submit(rank, parent, request())).collect()
}

/// What they were all told.
#[track_caller]
pub fn outcome(job: &mut Job, tickets: Vec<(Rank, Ticket)>) -> Result<GroupId, Error> {
    let ranks = Vec::from_iter(tickets.iter().map(|it| it.0));
    let mut results = Vec::from_iter(tickets.into_iter().map(|ticket| {
        let Done::Shrunk { generation } = job.wait(ticket).result? else { panic!() };
        let now = job.now;
        job.engine(ticket.0).open(now, &shrunk_name(WORLD, generation), &ranks)
    }));
    results.dedup();
    assert_eq!(results.len(), 1, "{results:?}");
    results.remove(0)
}

#[track_caller]
pub fn shrink(job: &mut Job, parent: GroupId, ranks: &[Rank]) -> Result<GroupId, Error> {
    let tickets = ask(job, parent, ranks);
    outcome(job, tickets)
}

#[track_caller]
pub fn assert_sums(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    for ticket in Vec::from_iter(ranks.iter().map(|&rank| add(job, rank, group, 1))) {
        assert_eq!(job.wait(ticket).output, [ranks.len() as i32]);
    }
}

pub fn resync(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    resync_at(job, group, ranks, 0);
}

/// Shows that the step was no constant, and so that the ranks that gave it had the state.
pub fn move_step(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    resync_at(job, group, ranks, 1);
}

fn resync_at(job: &mut Job, group: GroupId, ranks: &[Rank], step: u64) {
    for ticket in
        Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, Request::ResyncAt(step))))
    {
        job.wait(ticket).result.unwrap();
    }
}

#[track_caller]
pub fn assert_lacks_a_member(result: Result<GroupId, Error>) {
    let is_told =
        matches!(&result, Err(Error::NotJoined(it)) if it.contains("only a running member"));
    assert!(is_told, "{result:?}");
}

/// These ranks are told that they may have outlived the job, so that they can go back to their state.
#[track_caller]
pub fn assert_outlived(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    job.run_for(MOMENT);
    for ticket in
        Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, Request::ResyncAt(0))))
    {
        assert_eq!(job.wait(ticket).result, Err(Error::Outlived));
    }
}

#[test]
fn only_one_side_of_a_cut_goes_on() {
    for gap in [Duration::ZERO, MOMENT / 50, MOMENT] {
        let mut job = Job::new(4, 1);
        job.cut.extend([0, 1].into_iter().flat_map(|a| [(a, 2), (a, 3), (2, a), (3, a)]));
        let first = ask(&mut job, WORLD, &[2, 3]);
        job.run_for(gap);
        let second = ask(&mut job, WORLD, &[0, 1]);
        let (group, winners, losers) = match [first, second].map(|it| outcome(&mut job, it)) {
            [Ok(group), Err(Error::LeftOut)] => (group, [2, 3], [0, 1]),
            [Err(Error::LeftOut), Ok(group)] => (group, [0, 1], [2, 3]),
            other => panic!("{other:?}"),
        };
        assert_sums(&mut job, group, &winners);
        assert_eq!(job.engine(winners[0]).left_out(), losers);
        assert_eq!(shrink(&mut job, WORLD, &losers[..1]), Err(Error::LeftOut));

        // The winners may shrink again, and so may anyone once the job has been whole.
        let smaller = shrink(&mut job, group, &winners[..1]).unwrap();
        assert_sums(&mut job, smaller, &winners[..1]);
        assert_eq!(shrink(&mut job, group, &winners[1..]), Err(Error::LeftOut));
        job.cut.clear();
        resync(&mut job, WORLD, &[0, 1, 2, 3]);
        assert!(job.engine(winners[0]).left_out().is_empty());
        let again = shrink(&mut job, WORLD, &losers).unwrap();
        assert_sums(&mut job, again, &losers);
        assert_eq!(shrink(&mut job, smaller, &winners[..1]), Err(Error::LeftOut));
    }
}

#[test]
fn a_shrink_that_not_all_its_members_ask_for_wins_nothing() {
    let mut job = Job::new(3, 1);
    let lone = job.submit(2, WORLD, Request::Shrink { origin: WORLD, ranks: vec![1, 2] });
    assert_eq!(job.wait(lone).result, Err(Error::TimedOut(DEADLINE)));
    let late = job.submit(1, WORLD, Request::Shrink { origin: WORLD, ranks: vec![1, 2] });
    assert_eq!(job.wait(late).result, Err(Error::TimedOut(DEADLINE)));
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    resync(&mut job, group, &[0, 1]);
    assert_sums(&mut job, group, &[0, 1]);
}

#[test]
fn a_second_shrink_to_the_same_ranks_forgets_the_first() {
    let mut job = Job::new(3, 1);
    let first = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    assert_eq!(shrink(&mut job, WORLD, &[0, 1]), Ok(first));
    assert_fails(&mut job, 0, first);
    resync(&mut job, WORLD, &[0, 1, 2]);
    let second = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    assert_sums(&mut job, second, &[0, 1]);
}

#[test]
fn members_that_had_stopped_at_different_calls_must_resync() {
    let mut job = Job::new(3, 1);
    job.kill(2);
    assert_fails(&mut job, 0, WORLD);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    let [ahead, behind] = [0, 1].map(|rank| add(&mut job, rank, group, 1));
    assert!(matches!(job.wait(behind).result, Err(Error::Fenced { .. })));
    assert!(job.wait(ahead).result.is_err());
    resync(&mut job, group, &[0, 1]);
    assert_sums(&mut job, group, &[0, 1]);
}

#[test]
fn a_replacement_finds_the_shrunk_job_and_cannot_start_one_of_its_own() {
    let mut job = Job::new(3, 1);
    job.kill(1);
    job.start(1);
    assert_eq!(shrink(&mut job, WORLD, &[1]), Err(Error::TimedOut(DEADLINE)));
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    job.give_step(group, &[0, 1]);
    assert_sums(&mut job, group, &[0, 1]);

    job.kill(1);
    job.start(1);
    job.run_for(MOMENT);
    let recovery = job.submit(0, group, Request::Join);
    let again = job.submit(1, WORLD, Request::Shrink { origin: WORLD, ranks: vec![0, 1] });
    assert_eq!(job.wait(again).result, Ok(Done::Shrunk { generation: 1 }));
    job.wait(recovery).result.unwrap();
}

#[test]
fn one_shrink_wins_though_the_store_forgets_it_before_the_other_side_has_read_it() {
    let mut job = Job::new(4, 1);
    job.lagging.extend([2, 3].map(|rank| (rank, 100 * DEADLINE)));
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    [0, 1].into_iter().for_each(|rank| job.set_paused(rank, true));
    job.wipe_store();
    job.lagging.clear();
    assert!(shrink(&mut job, WORLD, &[2, 3]).is_err(), "both won");
}

pub fn cut_apart(job: &mut Job, one: &[Rank], other: &[Rank]) {
    job.cut.extend(one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)])));
}

/// The second side reads the store only once it has lost the first's claim.
#[test]
fn only_one_side_goes_on_though_the_store_forgets() {
    let sides: [(&[Rank], &[Rank]); 4] =
        [(&[0, 1], &[2, 3]), (&[2, 3], &[0, 1]), (&[0], &[1, 2, 3]), (&[1, 2, 3], &[0])];
    for (first, second) in sides {
        let mut job = Job::new(4, 1);
        cut_apart(&mut job, first, second);
        second.iter().for_each(|&rank| job.set_paused(rank, true));
        let first = shrink(&mut job, WORLD, first);
        job.run_for(MOMENT);
        job.wipe_store();
        second.iter().for_each(|&rank| job.set_paused(rank, false));
        let second = shrink(&mut job, WORLD, second);
        assert!(first.is_ok() != second.is_ok(), "{first:?} and {second:?}");
    }
}

#[test]
fn most_of_a_job_shrinks_without_the_store_and_tells_the_rest_when_they_ask() {
    let mut job = Job::new(5, 1);
    job.store_is_down = true;
    cut_apart(&mut job, &[0], &[1, 2, 3, 4]);
    let first = shrink(&mut job, WORLD, &[1, 2, 3, 4]).unwrap();
    let second = shrink(&mut job, first, &[2, 3, 4]).unwrap();
    assert_sums(&mut job, second, &[2, 3, 4]);
    assert_eq!(shrink(&mut job, first, &[1]), Err(Error::LeftOut));
}

#[test]
fn a_few_go_on_once_the_rest_have_exited_or_agreed() {
    let mut job = Job::new(5, 1);
    [0, 2].into_iter().for_each(|rank| job.kill(rank));
    job.set_paused(1, true);
    assert_eq!(shrink(&mut job, WORLD, &[4]), Err(Error::TimedOut(DEADLINE)));
    job.set_paused(1, false);
    job.kill(3);
    let group = shrink(&mut job, WORLD, &[4]).unwrap();
    assert_sums(&mut job, group, &[4]);
}

/// Rank 1 has voted for the first shrink, which its replacement cannot know.
#[test]
fn a_replacement_makes_no_majority() {
    let mut job = Job::new(3, 1);
    job.set_paused(2, true);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    job.kill(1);
    shrink(&mut job, group, &[0]).unwrap();
    job.set_paused(0, true);
    job.run_for(MOMENT);
    let kept = job.wipe_store().into_iter().filter(|it| !it.key.contains("view"));
    job.write(kept);
    job.set_paused(2, false);
    job.start(1);
    assert_eq!(shrink(&mut job, WORLD, &[1, 2]), Err(Error::TimedOut(DEADLINE)));
}

#[test]
fn half_a_job_that_is_cut_off_from_the_store_may_have_been_replaced() {
    let mut job = Job::new(2, 1);
    job.lagging.insert(0, 2 * DEADLINE);
    cut_apart(&mut job, &[0], &[1]);
    assert_eq!(shrink(&mut job, WORLD, &[0]), Err(Error::TimedOut(DEADLINE)));
}

/// Overlapping shrinks are asked for at random, among cuts, pauses and a store that forgets or is away.
#[test]
fn no_generation_has_two_winners_at_once() {
    let seeds = std::env::var("SEEDS").map_or(40, |it| it.parse().unwrap());
    let mut winners = 0;
    for seed in 0..seeds {
        let mut rng = fastrand::Rng::with_seed(seed);
        let size = rng.u32(2..=6);
        let mut job = Job::new(size, 1);
        let (mut asked, mut won) = (Vec::new(), BTreeMap::new());
        let mut is_busy = BTreeSet::new();
        let mut living = job.ranks();
        for _ in 0..60 {
            let some = Vec::from_iter(living.iter().copied().filter(|_| rng.bool()));
            let rest = Vec::from_iter(living.iter().copied().filter(|it| !some.contains(it)));
            match rng.u32(0..20) {
                0..=1 => cut_apart(&mut job, &some, &rest),
                2..=4 => job.cut.clear(),
                5..=6 => drop(job.wipe_store()),
                7 => job.store_is_down = rng.bool(),
                8 => job.lagging = some.iter().map(|&it| (it, DEADLINE)).collect(),
                9 if living.len() > 1 && rng.bool() => {
                    job.kill(living.remove(rng.usize(..living.len())))
                }
                10 => living.iter().for_each(|&it| _ = job.submit(it, WORLD, Request::Join)),
                _ => {
                    for side in [some, rest] {
                        if side.iter().all(|it| !is_busy.contains(it)) {
                            is_busy.extend(side.clone());
                            asked.extend(
                                ask(&mut job, WORLD, &side)
                                    .into_iter()
                                    .map(|it| (it, side.clone())),
                            );
                        }
                    }
                }
            }
            job.run_for(Duration::from_micros(1 << rng.u32(6..22)));
            let ended = Vec::from_iter(asked.extract_if(.., |it| job.has_ended(it.0)));
            for (ticket, side) in ended {
                is_busy.remove(&ticket.0);
                if let Ok(Done::Shrunk { generation }) = job.wait(ticket).result {
                    let last: Vec<Rank> = won.insert(generation, side.clone()).unwrap_or_default();
                    let is_over = last.iter().all(|it| !living.contains(it));
                    assert!(last == side || is_over, "seed {seed}: {last:?} and {side:?}");
                }
            }
        }
        winners += won.len() as u64;
    }
    assert!(winners > seeds / 2, "{winners}");
}

#[test]
fn a_rank_that_reads_of_a_shrink_late_knows_that_the_job_has_been_whole_since() {
    let mut job = Job::new(3, 1);
    let first = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    job.run_for(MOMENT);
    job.lagging.insert(2, MOMENT);
    shrink(&mut job, first, &[0]).unwrap();
    job.join(WORLD, &[0, 1, 2]);
    job.run_for(2 * MOMENT);
    shrink(&mut job, WORLD, &[2]).unwrap();
}

/// By the time that rank 2 reads of the second shrink, the epoch in which the job was whole is over.
#[test]
fn so_does_one_that_reads_of_it_after_the_job_has_failed_again() {
    let mut job = Job::new(3, 1);
    let first = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    job.run_for(MOMENT);
    job.lagging.insert(2, 100 * DEADLINE);
    shrink(&mut job, first, &[0]).unwrap();
    job.join(WORLD, &[0, 1, 2]);
    job.store_is_down = true;
    assert_fails(&mut job, 2, WORLD);
    job.store_is_down = false;
    job.lagging.clear();
    job.run_for(MOMENT);
    shrink(&mut job, WORLD, &[2]).unwrap();
}

#[test]
fn a_rank_that_was_left_out_does_not_go_on_once_the_winners_have_finished() {
    let mut job = Job::new(3, 1);
    job.lagging.insert(2, DEADLINE / 2);
    job.set_paused(2, true);
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    job.close(1);
    job.close(0);
    let now = job.now;
    job.set_paused(2, false);
    job.engine(2).handle_exit(now, 0, 0, true);
    assert_eq!(shrink(&mut job, WORLD, &[2]), Err(Error::LeftOut));
}

#[test]
fn a_side_that_is_heard_but_hears_nothing_holds_up_no_other() {
    for gap in [0, 100, 200, 400, 1000, 30_000].map(Duration::from_micros) {
        let mut job = Job::new(4, 1);
        job.cut.extend([(0, 2), (0, 3), (1, 2), (1, 3)]);
        let deaf = ask(&mut job, WORLD, &[2, 3]);
        job.run_for(gap);
        shrink(&mut job, WORLD, &[0, 1]).unwrap();
        assert_eq!(outcome(&mut job, deaf), Err(Error::LeftOut));
    }
}

#[test]
fn a_job_that_has_grown_whole_and_recovered_since_needs_no_quorum_of_the_last_winner() {
    let mut job = Job::new(4, 1);
    shrink(&mut job, WORLD, &[1, 2, 3]).unwrap();
    job.run_for(MOMENT);
    resync(&mut job, WORLD, &[0, 1, 2, 3]);
    assert_sums(&mut job, WORLD, &[0, 1, 2, 3]);
    resync(&mut job, WORLD, &[0, 1, 2, 3]);
    job.run_for(MOMENT);
    cut_apart(&mut job, &[0, 1], &[2, 3]);
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
}

/// All resync the whole job, and only the `rest` hear that it has committed. Their callers are told
/// only if the job was whole, or they have a quorum of it. They are then paused.
pub fn regrow_without_telling(job: &mut Job, uninformed: &[Rank], rest: &[Rank]) {
    regrow_to_without_telling(job, WORLD, uninformed, rest);
}

pub fn regrow_to_without_telling(
    job: &mut Job,
    group: GroupId,
    uninformed: &[Rank],
    rest: &[Rank],
) {
    let resyncs = |job: &mut Job, ranks: &[Rank]| {
        Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, Request::ResyncAt(0))))
    };
    let missed = resyncs(job, uninformed);
    job.run_for(MOMENT);
    job.cut.extend(rest.iter().flat_map(|&a| uninformed.iter().map(move |&b| (a, b))));
    job.events.clear();
    let outside = job.engine(uninformed[0]).left_out();
    let winners = Vec::from_iter(job.ranks().into_iter().filter(|it| !outside.contains(it)));
    let has_vote = |it| rest.contains(&it) && job.incarnations[it as usize] == 1;
    let are_told = outside.is_empty() || Support::of(&winners, has_vote) > Support::Short;
    let tickets = resyncs(job, rest);
    job.run_for(DEADLINE / 2);
    for ticket @ (rank, _) in tickets {
        let is_join = |it: &Event| matches!(it, Event::Joined { group: id, .. } if *id == group);
        assert!(job.events.iter().any(|it| it.0 == rank && is_join(&it.1)));
        assert_eq!(job.has_ended(ticket), are_told);
        assert!(!are_told || job.wait(ticket).result.is_ok());
    }
    rest.iter().for_each(|&rank| job.set_paused(rank, true));
    for ticket in missed {
        assert_eq!(job.wait(ticket).result, Err(Error::TimedOut(DEADLINE)));
    }
    job.cut.clear();
}

#[test]
fn winners_that_missed_the_regrowth_do_not_go_on_beside_the_next() {
    let mut job = Job::new(6, 1);
    let first = shrink(&mut job, WORLD, &[3, 4, 5]).unwrap();
    regrow_without_telling(&mut job, &[3, 4, 5], &[0, 1, 2]);
    assert_sums(&mut job, first, &[3, 4, 5]);
    (0..3).for_each(|rank| job.set_paused(rank, false));
    assert_eq!(shrink(&mut job, WORLD, &[0, 1, 2]), Err(Error::LeftOut));
    regrow_without_telling(&mut job, &[4], &[0, 1, 2, 3, 5]);
    [0, 1, 2, 3, 5].into_iter().for_each(|rank| job.set_paused(rank, false));
    shrink(&mut job, WORLD, &[0, 1, 2, 5]).unwrap();
    for ticket in [3, 4, 5].map(|rank| add(&mut job, rank, first, 1)) {
        assert!(job.wait(ticket).result.is_err(), "both go on");
    }
    let recovery = job.submit(4, first, Request::Join);
    assert_eq!(job.wait(recovery).result, Err(Error::LeftOut));
    assert_eq!(shrink(&mut job, first, &[3, 4]), Err(Error::LeftOut));
}

/// No winner takes part in that shrink, so only their votes for it end their communicator.
#[test]
fn nor_do_they_if_most_of_them_were_told_and_voted_for_the_rest() {
    let mut job = Job::new(6, 1);
    let first = shrink(&mut job, WORLD, &[3, 4, 5]).unwrap();
    regrow_without_telling(&mut job, &[5], &[0, 1, 2, 3, 4]);
    job.set_paused(5, true);
    (0..5).for_each(|rank| job.set_paused(rank, false));
    shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
    (0..3).for_each(|rank| job.set_paused(rank, true));
    job.cut.extend((0..5).map(|rank| (rank, 5)));
    job.lagging.insert(5, 100 * DEADLINE);
    job.set_paused(5, false);
    for rank in [3, 4] {
        let recovery = job.submit(rank, first, Request::Join);
        assert_eq!(job.wait(recovery).result, Err(Error::LeftOut), "both go on");
    }
    job.cut.clear();
    for ticket in [3, 4, 5].map(|rank| add(&mut job, rank, first, 1)) {
        assert!(job.wait(ticket).result.is_err(), "both go on");
    }
}

/// Ranks 4 to 6 have gone back to their own communicator, and rank 6 alone is the last winner.
#[test]
fn a_regrowth_that_some_have_missed_needs_a_quorum_of_every_later_communicator() {
    let mut job = Job::new(7, 1);
    let first = shrink(&mut job, WORLD, &[4, 5, 6]).unwrap();
    shrink(&mut job, first, &[6]).unwrap();
    resync(&mut job, first, &[4, 5, 6]);
    assert_sums(&mut job, first, &[4, 5, 6]);
    regrow_without_telling(&mut job, &[4, 5, 6], &[0, 1, 2, 3]);
    cut_apart(&mut job, &[4, 5], &[0, 1, 2, 3, 6]);
    job.lagging.extend([0, 1, 2, 3, 6].map(|rank| (rank, 100 * DEADLINE)));
    shrink(&mut job, first, &[4, 5]).unwrap();
    (0..4).for_each(|rank| job.set_paused(rank, false));
    assert!(shrink(&mut job, WORLD, &[0, 1, 2, 3]).is_err(), "both won");
}

#[test]
fn a_replacement_does_not_reopen_a_winner_that_the_job_has_outgrown() {
    let mut job = Job::new(3, 1);
    shrink(&mut job, WORLD, &[2]).unwrap();
    resync(&mut job, WORLD, &[0, 1, 2]);
    assert_sums(&mut job, WORLD, &[0, 1, 2]);
    move_step(&mut job, WORLD, &[0, 1, 2]);
    job.kill(2);
    job.start(2);
    assert!(shrink(&mut job, WORLD, &[2]).is_err(), "both go on");
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
}

#[test]
fn replacements_alone_do_not_reopen_a_winner_though_all_other_ranks_have_exited() {
    let mut job = Job::new(3, 1);
    job.kill(0);
    shrink(&mut job, WORLD, &[1, 2]).unwrap();
    for rank in [1, 2] {
        job.kill(rank);
        job.start(rank);
    }
    assert_lacks_a_member(shrink(&mut job, WORLD, &[1, 2]));
    job.start(0);
    resync(&mut job, WORLD, &[0, 1, 2]);
    assert_sums(&mut job, WORLD, &[0, 1, 2]);
}

/// Ranks 0 to 2 are new, and have been through a join, but the store has lost the first shrink and is not refilled.
#[test]
fn replacements_that_never_read_of_a_shrink_make_no_second_winner() {
    let mut job = Job::new(5, 1);
    [0, 1].into_iter().for_each(|rank| job.kill(rank));
    shrink(&mut job, WORLD, &[2, 3, 4]).unwrap();
    job.run_for(MOMENT);
    job.kill(2);
    let kept = job.wipe_store().into_iter().filter(|it| !it.key.contains("view"));
    job.write(kept);
    (0..3).for_each(|rank| job.start(rank));
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    assert_sums(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    cut_apart(&mut job, &[0, 1], &[3, 4]);
    let results = [[0, 1], [3, 4]].map(|ranks| shrink(&mut job, WORLD, &ranks));
    assert!(results.iter().any(Result::is_err), "both won");
}
