//! A subgroup's replacements do not go on beside processes that may only be cut off together.

use graywire_engine::{Done, GroupId, Request, Votes, shrunk_name};
use graywire_wire::Rank;

use crate::counting::{MOMENT, WORLD};
use crate::harness::Job;
use crate::shrinks::{assert_sums, resync, shrink};

fn replace_unseen(job: &mut Job, ranks: &[Rank]) {
    job.replaces_blindly = true;
    ranks.iter().for_each(|&rank| job.power_off(rank));
    ranks.iter().for_each(|&rank| job.start(rank));
    job.run_for(MOMENT);
}

fn open(job: &mut Job, name: &str, ranks: &[Rank]) -> GroupId {
    let now = job.now;
    Vec::from_iter(ranks.iter().map(|&it| job.engine(it).open(now, name, ranks).unwrap()))[0]
}

fn goes_on(job: &mut Job, ranks: &[Rank]) -> bool {
    let group = open(job, "some", ranks);
    let tickets =
        Vec::from_iter(ranks.iter().map(|&it| job.submit(it, group, Request::ResyncAt(0))));
    let results = Vec::from_iter(tickets.into_iter().map(|it| job.wait(it).result.is_ok()));
    results.contains(&true)
}

/// Any two ranks of five are replaced, and perhaps two more later. Only a pair that went together is kept out.
#[test]
fn a_subgroup_is_barred_just_if_all_its_members_were_lost_together() {
    let pairs = Vec::from_iter((0..5).flat_map(|a| (a + 1..5).map(move |b| [a, b])));
    for (index, first) in pairs.iter().enumerate() {
        let (mut job, second) = (Job::new(5, 1), pairs[(3 * index + 1) % pairs.len()]);
        for lost in [first, &second] {
            replace_unseen(&mut job, lost);
            assert!(!goes_on(&mut job, lost), "both go on");
            resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        }
        for pair in &pairs {
            let was_lost = [first, &second].contains(&pair);
            assert_eq!(
                goes_on(&mut job, pair),
                !was_lost,
                "{pair:?} after {first:?} and {second:?}"
            );
        }
    }
}

#[test]
fn it_goes_on_once_an_exit_is_seen_or_on_the_word_of_the_launcher() {
    for has_word in [false, true] {
        let mut job = Job::new(5, 1);
        job.config.predecessors_stopped = has_word;
        replace_unseen(&mut job, &[3, 4]);
        resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
        let pair = open(&mut job, "some", &[3, 4]);
        let joins = [3, 4].map(|it| job.submit(it, pair, Request::ResyncAt(0)));
        job.run_for(MOMENT);
        assert_eq!(job.engine(3).rivalled(), (!has_word).then_some(&[3, 4][..]));
        let now = job.now;
        job.engine(0).handle_exit_with(now, (4, 0), false, Some(Votes::default()));
        joins.into_iter().for_each(|it| _ = job.wait(it).result.unwrap());
        assert_sums(&mut job, pair, &[3, 4]);
    }
}

#[test]
fn so_is_one_whose_second_member_is_replaced_after_a_shrunk_job_has_taken_the_first() {
    let mut job = Job::new(5, 1);
    job.power_off(4);
    replace_unseen(&mut job, &[3]);
    shrink(&mut job, WORLD, &[0, 1, 2, 3]).unwrap();
    job.start(4);
    job.run_for(MOMENT);
    assert!(!goes_on(&mut job, &[3, 4]), "both go on");
}

#[test]
fn and_one_that_had_shrunk_to_the_ranks_that_are_lost() {
    let mut job = Job::new(5, 1);
    let origin = open(&mut job, "some", &[2, 3, 4]);
    job.join(origin, &[2, 3, 4]);
    let request = || Request::Shrink { origin, ranks: vec![3, 4] };
    for ticket in [3, 4].map(|it| job.submit(it, origin, request())) {
        let Ok(Done::Shrunk { generation }) = job.wait(ticket).result else { panic!() };
        let now = job.now;
        job.engine(ticket.0).open(now, &shrunk_name(origin, generation), &[3, 4]).unwrap();
    }
    replace_unseen(&mut job, &[3, 4]);
    resync(&mut job, WORLD, &[0, 1, 2, 3, 4]);
    // The first try may only be told that it has outlived them.
    assert!(!(0..2).any(|_| goes_on(&mut job, &[2, 3, 4])), "both go on");
}
