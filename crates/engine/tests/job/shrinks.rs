//! Of competing shrinks only one wins, and the count of calls goes on.

use std::time::Duration;

use graywire_engine::{Done, Error, GroupId, Request, Ticket, shrunk_name};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add, assert_fails};
use crate::harness::{DEADLINE, Job};

fn ask(job: &mut Job, parent: GroupId, ranks: &[Rank]) -> Vec<(Rank, Ticket)> {
    let request = || Request::Shrink { origin: WORLD, ranks: ranks.to_vec() };
    ranks.iter().map(|&rank| job.submit(rank, parent, request())).collect()
}

/// What they were all told.
#[track_caller]
fn outcome(job: &mut Job, tickets: Vec<(Rank, Ticket)>) -> Result<GroupId, Error> {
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
fn shrink(job: &mut Job, parent: GroupId, ranks: &[Rank]) -> Result<GroupId, Error> {
    let tickets = ask(job, parent, ranks);
    outcome(job, tickets)
}

#[track_caller]
fn assert_sums(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    for ticket in Vec::from_iter(ranks.iter().map(|&rank| add(job, rank, group, 1))) {
        assert_eq!(job.wait(ticket).output, [ranks.len() as i32]);
    }
}

fn resync(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    for ticket in Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, Request::Resync))) {
        job.wait(ticket).result.unwrap();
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
#[should_panic(expected = "both won")]
fn known_issue_one_shrink_wins_though_the_store_forgets_it_before_the_other_side_has_read_it() {
    let mut job = Job::new(4, 1);
    job.lagging.extend([2, 3].map(|rank| (rank, 100 * DEADLINE)));
    shrink(&mut job, WORLD, &[0, 1]).unwrap();
    [0, 1].into_iter().for_each(|rank| job.set_paused(rank, true));
    job.wipe_store();
    job.lagging.clear();
    assert!(shrink(&mut job, WORLD, &[2, 3]).is_err(), "both won");
}
