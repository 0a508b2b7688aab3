//! No count of calls outlives a process: after a replacement, all must give one step.

use graywire_engine::{Error, GroupId, Request};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD, add, assert_fails};
use crate::harness::{DEADLINE, Job};
use crate::shrinks::{assert_sums, cut_apart, move_step, regrow_without_telling, resync, shrink};

const ALL: [Rank; 3] = [0, 1, 2];

fn restart(job: &mut Job, ranks: &[Rank]) {
    ranks.iter().for_each(|&rank| job.kill(rank));
    job.cut.clear();
    ranks.iter().for_each(|&rank| job.start(rank));
    job.run_for(MOMENT);
}

fn open(job: &mut Job, parent: GroupId, name: &str, ranks: &[Rank]) -> GroupId {
    let now = job.now;
    let open = |&rank| job.engine(rank).open_within(now, parent, name, ranks).unwrap();
    let group = ranks.iter().map(open).max().unwrap();
    job.join(group, ranks);
    group
}

/// However the callers retry, recover or resync without a step.
#[track_caller]
fn assert_refuses(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    for _ in 0..2 {
        for ticket in Vec::from_iter(ranks.iter().map(|&rank| add(job, rank, group, 1))) {
            let ended = job.wait(ticket);
            assert_eq!((ended.result, ended.output), (Err(Error::ResyncNeeded), vec![0]));
        }
        for &rank in ranks {
            let resync = job.submit(rank, group, Request::Resync);
            assert_eq!(job.wait(resync).result, Err(Error::ResyncNeeded));
        }
        let now = job.now;
        job.engine(ranks[0]).abandon(now, group);
        job.run_for(MOMENT);
        job.join(group, ranks);
    }
}

#[track_caller]
fn assert_needs_step(job: &mut Job, group: GroupId, ranks: &[Rank]) {
    assert_refuses(job, group, ranks);
    resync(job, group, ranks);
    assert_sums(job, group, ranks);
}

/// What the three ranks are all told.
fn give(job: &mut Job, steps: [Option<u64>; 3]) -> Result<(), Error> {
    let request = |rank| steps[rank as usize].map_or(Request::Resync, Request::ResyncAt);
    let tickets = ALL.map(|rank| job.submit(rank, WORLD, request(rank)));
    let [first, rest @ ..] = tickets.map(|it| job.wait(it).result.map(drop));
    assert!(rest.iter().all(|it| *it == first), "{first:?} and {rest:?}");
    first
}

#[test]
fn no_collective_runs_with_a_replacement_until_all_have_given_one_step() {
    for (servers, nics, dead) in
        [(2, 1, &[1][..]), (2, 1, &[0]), (4, 1, &[3]), (3, 2, &[2, 3]), (1, 3, &[1])]
    {
        let mut job = Job::new(servers, nics);
        let ranks = job.ranks();
        assert_sums(&mut job, WORLD, &ranks);
        restart(&mut job, dead);
        job.join(WORLD, &ranks);
        assert_needs_step(&mut job, WORLD, &ranks);
    }
}

/// Nobody can know that the dead process has seen one call more fail. Its replacement goes on after that call.
#[test]
fn a_call_that_failed_on_a_process_that_died_cut_off_is_not_added_to_the_next() {
    let mut job = Job::new(3, 1);
    ALL.into_iter().for_each(|rank| _ = assert_fails(&mut job, rank, WORLD));
    cut_apart(&mut job, &[2], &[0, 1]);
    assert_fails(&mut job, 2, WORLD);
    restart(&mut job, &[2]);
    job.join(WORLD, &ALL);
    assert_refuses(&mut job, WORLD, &ALL);
    let mismatch = Error::StepMismatch { lowest: 1, highest: 2, leader: 2 };
    assert_eq!(give(&mut job, [1, 1, 2].map(Some)), Err(mismatch));
    assert_needs_step(&mut job, WORLD, &ALL);
}

#[test]
fn steps_that_differ_or_are_missing_stop_a_whole_communicator_too() {
    let mismatch = Error::StepMismatch { lowest: 0, highest: u64::MAX, leader: 1 };
    for (steps, error) in [
        ([0, u64::MAX, u64::MAX].map(Some), mismatch),
        ([Some(3), None, Some(3)], Error::ResyncNeeded),
    ] {
        let mut job = Job::new(3, 1);
        assert_eq!(give(&mut job, steps), Err(error));
        assert_needs_step(&mut job, WORLD, &ALL);
    }
}

#[test]
fn survivors_that_wait_in_a_resync_let_the_replacement_join_and_wait_for_its_step() {
    let mut job = Job::new(3, 1);
    restart(&mut job, &[2]);
    let [with_step, without] = [(0, Request::ResyncAt(7)), (1, Request::Resync)]
        .map(|(rank, request)| job.submit(rank, WORLD, request));
    job.join(WORLD, &[2]);
    assert_eq!(job.wait(without).result, Err(Error::ResyncNeeded));
    let call = add(&mut job, 2, WORLD, 1);
    assert_eq!(job.wait(call).result, Err(Error::ResyncNeeded));
    let other = job.submit(0, WORLD, Request::ResyncAt(8));
    assert!(matches!(job.wait(other).result, Err(Error::Invalid(_))));
    job.run_for(MOMENT);
    assert!(!job.has_ended(with_step));
    let rest = [1, 2].map(|rank| job.submit(rank, WORLD, Request::ResyncAt(7)));
    [with_step, rest[0], rest[1]].into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
    assert_sums(&mut job, WORLD, &ALL);
}

#[test]
fn a_replacement_that_is_told_that_its_first_resync_timed_out_is_fenced() {
    let mut job = Job::new(3, 1);
    restart(&mut job, &[2]);
    regrow_without_telling(&mut job, &[2], &[0, 1]);
    (0..2).for_each(|rank| job.set_paused(rank, false));
    job.run_for(DEADLINE);
    job.join(WORLD, &ALL);
    let call = add(&mut job, 2, WORLD, 1);
    assert!(matches!(job.wait(call).result, Err(Error::Fenced { .. })));
}

#[test]
fn a_replacement_that_has_given_no_step_outlives_the_last_survivor() {
    let mut job = Job::new(2, 1);
    for rank in [0, 1] {
        restart(&mut job, &[rank]);
        job.join(WORLD, &[0, 1]);
    }
    assert_needs_step(&mut job, WORLD, &[0, 1]);
}

#[test]
fn a_job_whose_processes_are_all_new_needs_none() {
    let mut job = Job::new(3, 1);
    assert_sums(&mut job, WORLD, &ALL);
    restart(&mut job, &ALL);
    job.join(WORLD, &ALL);
    assert_sums(&mut job, WORLD, &ALL);
}

#[test]
fn each_subgroup_that_has_a_replacement_needs_its_own() {
    let mut job = Job::retrying_in_place(4, 1);
    let [kept, mixed, lost] = [[0, 1], [1, 2], [2, 3]].map(|it| open(&mut job, WORLD, "old", &it));
    restart(&mut job, &[2, 3]);
    job.join(WORLD, &[0, 1, 2, 3]);
    assert_sums(&mut job, kept, &[0, 1]);
    assert_eq!(open(&mut job, WORLD, "old", &[2, 3]), lost);
    let early = open(&mut job, WORLD, "early", &[0, 3]);

    resync(&mut job, WORLD, &[0, 1, 2, 3]);
    assert_eq!(open(&mut job, WORLD, "old", &[1, 2]), mixed);
    for (group, ranks) in [(mixed, [1, 2]), (lost, [2, 3]), (early, [0, 3])] {
        assert_needs_step(&mut job, group, &ranks);
    }
    let late = open(&mut job, WORLD, "late", &[0, 3]);
    assert_sums(&mut job, late, &[0, 3]);
}

#[test]
fn so_does_a_shrunk_job_unless_the_replacement_is_left_out() {
    for ranks in [[0, 1], [0, 2]] {
        let mut job = Job::new(3, 1);
        restart(&mut job, &[2]);
        job.join(WORLD, &ALL);
        let group = shrink(&mut job, WORLD, &ranks).unwrap();
        match ranks.contains(&2) {
            true => assert_needs_step(&mut job, group, &ranks),
            false => assert_sums(&mut job, group, &ranks),
        }
    }
}

/// None of them has a count in the whole job, but two have made calls in the shrunk one.
#[test]
fn so_does_a_job_that_grows_whole_after_all_its_first_processes_have_ended() {
    let mut job = Job::new(3, 1);
    job.kill_in_sight_of_all(2);
    let group = shrink(&mut job, WORLD, &[0, 1]).unwrap();
    for rank in [0, 1] {
        restart(&mut job, &[rank]);
        assert_eq!(shrink(&mut job, WORLD, &[0, 1]), Ok(group));
        assert_needs_step(&mut job, group, &[0, 1]);
        move_step(&mut job, group, &[0, 1]);
    }
    job.start(2);
    job.run_for(MOMENT);
    assert_eq!(give(&mut job, [None; 3]), Err(Error::ResyncNeeded));
    assert_refuses(&mut job, WORLD, &ALL);
    assert!(matches!(give(&mut job, [Some(2), Some(2), Some(0)]), Err(Error::StepMismatch { .. })));
    assert_eq!(give(&mut job, [Some(2); 3]), Ok(()));
    assert_sums(&mut job, WORLD, &ALL);
}
