//! A job that has shrunk twice takes replacements after it has gone back a step, and as it does. No step back makes a second job.

use std::time::Duration;

use graywire_engine::{Done, Error, GroupId, Request, shrunk_name};
use graywire_wire::{Rank, Rate};

use crate::counting::{MOMENT, WORLD, add};
use crate::harness::{DEADLINE, Job, buffers};
use crate::shrinks::{assert_sums, cut_apart, outcome, resync, shrink};

const FOUR: [Rank; 4] = [0, 1, 2, 3];

/// It returns the communicator of four.
fn job_of_three() -> (Job, GroupId) {
    let mut job = Job::new(5, 1);
    job.power_off(4);
    let four = shrink(&mut job, WORLD, &FOUR).unwrap();
    let three = shrink(&mut job, four, &[0, 1, 2]).unwrap();
    assert_sums(&mut job, three, &[0, 1, 2]);
    (job, four)
}

fn job_that_has_gone_back() -> (Job, GroupId) {
    let (mut job, four) = job_of_three();
    resync(&mut job, four, &FOUR);
    assert_sums(&mut job, four, &FOUR);
    (job, four)
}

fn ask_for_four() -> Request {
    Request::Shrink { origin: WORLD, ranks: FOUR.to_vec() }
}

/// Replaces these ranks, while the others resync the communicator of `four`, as the new ones then do.
fn replace(job: &mut Job, four: GroupId, new: &[Rank]) -> Result<GroupId, Error> {
    new.iter().for_each(|&rank| job.kill_in_sight_of_all(rank));
    new.iter().for_each(|&rank| job.start(rank));
    job.run_for(MOMENT);
    let tickets = FOUR.map(|rank| match new.contains(&rank) {
        true => job.submit(rank, WORLD, ask_for_four()),
        false => job.submit(rank, four, Request::ResyncAt(0)),
    });
    let mut group = four;
    let (entries, mut resyncs): (Vec<_>, Vec<_>) =
        tickets.iter().partition(|it| new.contains(&it.0));
    for ticket in entries {
        let Done::Shrunk { generation } = job.wait(ticket).result? else { panic!() };
        let now = job.now;
        group = job.engine(ticket.0).open(now, &shrunk_name(WORLD, generation), &FOUR)?;
        resyncs.push(job.submit(ticket.0, group, Request::ResyncAt(0)));
    }
    resyncs.into_iter().try_for_each(|it| job.wait(it).result.map(drop))?;
    Ok(group)
}

#[test]
fn a_job_that_has_gone_back_takes_replacements_and_shrinks_again() {
    let (mut job, four) = job_that_has_gone_back();
    for new in [&[1][..], &[3], &[0, 1]] {
        assert_eq!(replace(&mut job, four, new), Ok(four));
        assert_sums(&mut job, four, &FOUR);
    }
    let two = shrink(&mut job, four, &[1, 2]).unwrap();
    assert_sums(&mut job, two, &[1, 2]);
}

#[test]
fn a_job_goes_back_with_a_new_process_for_the_rank_that_it_had_left_out() {
    let (mut job, four) = job_of_three();
    assert_eq!(replace(&mut job, four, &[3]), Ok(four));
    assert_sums(&mut job, four, &FOUR);
}

#[test]
fn a_replacement_follows_members_that_turn_to_a_new_shrink() {
    let (mut job, four) = job_that_has_gone_back();
    job.kill_in_sight_of_all(1);
    job.start(1);
    job.run_for(MOMENT);
    let mut tickets = vec![job.submit(1, WORLD, ask_for_four())];
    job.submit(0, four, Request::Join);
    job.run_for(4 * MOMENT);
    tickets.extend([0, 2, 3].map(|rank| job.submit(rank, four, ask_for_four())));
    tickets.sort_unstable();
    let next = outcome(&mut job, tickets).unwrap();
    job.give_step(next, &FOUR);
    assert_sums(&mut job, next, &FOUR);
}

#[test]
fn replacements_do_not_go_back_with_a_rank_that_was_left_out() {
    let (mut job, four) = job_of_three();
    assert!(replace(&mut job, four, &[0, 1, 2]).is_err());

    // Nor if that was after a return, and it has not heard of it.
    let (mut job, four) = job_that_has_gone_back();
    job.store_is_down = true;
    job.dead_links.insert(3);
    let three = shrink(&mut job, four, &[0, 1, 2]).unwrap();
    assert_sums(&mut job, three, &[0, 1, 2]);
    (0..3).for_each(|rank| job.power_off(rank));
    job.store_is_down = false;
    job.dead_links.clear();
    assert!(replace(&mut job, four, &[0, 1, 2]).is_err());
}

/// The others may be shrinking behind a cut, and need no word from its members.
#[test]
fn nobody_goes_back_to_a_smaller_communicator_once_a_larger_has_made_a_call() {
    for is_cut in [false, true] {
        let (mut job, all) = (Job::new(5, 1), [0, 1, 2, 3, 4]);
        let three = shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
        let two = shrink(&mut job, three, &[0, 1]).unwrap();
        resync(&mut job, WORLD, &all);
        assert_sums(&mut job, WORLD, &all);
        if is_cut {
            cut_apart(&mut job, &[0, 1], &[2, 3, 4]);
            job.lagging.extend([0, 1].map(|rank| (rank, 100 * DEADLINE)));
        }
        let winner = shrink(&mut job, WORLD, &[2, 3, 4]).unwrap();
        assert_sums(&mut job, winner, &[2, 3, 4]);
        for ticket in [0, 1].map(|rank| add(&mut job, rank, two, 1)) {
            assert!(job.wait(ticket).result.is_err(), "both go on");
        }
        for ticket in [0, 1].map(|rank| job.submit(rank, two, Request::Resync)) {
            assert_eq!(job.wait(ticket).result, Err(Error::LeftOut));
        }
    }
}

#[test]
fn its_members_may_if_the_larger_ones_first_call_had_no_result() {
    for has_quorum in [true, false] {
        let mut job = Job::new(3, 1);
        let one = shrink(&mut job, WORLD, &[2]).unwrap();
        resync(&mut job, WORLD, &[0, 1, 2]);
        (0..2).for_each(|rank| {
            if has_quorum { job.kill_in_sight_of_all(rank) } else { job.power_off(rank) }
        });
        let ticket = add(&mut job, 2, WORLD, 1);
        assert!(job.wait(ticket).result.is_err());
        // Two ranks that are only silent may be shrinking.
        let ticket = job.submit(2, one, Request::ResyncAt(0));
        assert_eq!(job.wait(ticket).result.is_ok(), has_quorum);
        if has_quorum {
            assert_sums(&mut job, one, &[2]);
        } else {
            let ticket = add(&mut job, 2, one, 1);
            assert!(job.wait(ticket).result.is_err());
        }
    }
}

#[test]
fn replacements_that_came_after_a_step_back_shrink_by_themselves() {
    let mut job = Job::new(5, 1);
    job.kill_in_sight_of_all(4);
    let four = shrink(&mut job, WORLD, &FOUR).unwrap();
    let two = shrink(&mut job, four, &[2, 3]).unwrap();
    assert_sums(&mut job, two, &[2, 3]);
    assert_eq!(replace(&mut job, four, &[0, 1]), Ok(four));
    assert_sums(&mut job, four, &FOUR);
    (2..4).for_each(|rank| job.kill_in_sight_of_all(rank));
    let last = shrink(&mut job, four, &[0, 1]).unwrap();
    assert_sums(&mut job, last, &[0, 1]);
}

#[test]
fn a_replacement_enters_between_a_step_back_and_its_first_call() {
    let (mut job, four) = job_of_three();
    resync(&mut job, four, &FOUR);
    replace(&mut job, four, &[1]).unwrap();
}

/// Receives, after a `pause`, a long message that was sent in a shrunk communicator just before the job grew whole.
fn receive_after_a_regrowth(pause: Duration) {
    let mut job = Job::with(4, 1, |network| network.rate = Some(Rate(40_000_000)));
    let three = shrink(&mut job, WORLD, &[0, 1, 2]).unwrap();
    let values = Vec::from_iter(0..500_000);
    let send = job.submit(0, three, Request::Send { to: 1, tag: 0, buffers: buffers(&values, 0) });
    job.wait(send).result.unwrap();
    resync(&mut job, WORLD, &FOUR);
    assert_sums(&mut job, WORLD, &FOUR);
    job.run_for(pause);
    let buffers = buffers(&[], values.len());
    let receive = job.submit(1, three, Request::Receive { from: Some(0), tag: 0, buffers });
    let ended = job.wait(receive);
    ended.result.expect("the receive is refused");
    assert!(ended.output == values);
}

#[test]
fn a_message_that_is_on_its_way_outlasts_a_regrowth() {
    receive_after_a_regrowth(DEADLINE);
}

#[test]
fn a_regrowth_waits_for_a_message_that_is_on_its_way() {
    receive_after_a_regrowth(Duration::ZERO);
}
