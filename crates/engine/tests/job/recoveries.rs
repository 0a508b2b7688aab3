//! Who is named when the first server is cut off just as it ends a recovery, which the others have yet to hear of.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_engine::{Cause, Error, GroupId, Request, Ticket};
use graywire_wire::Rank;

use crate::failures::start_all_but;
use crate::harness::{DEADLINE, Job};

const MILLISECOND: Duration = Duration::from_millis(1);
const LONG: Duration = Duration::from_secs(30);

/// Times are in milliseconds from the cut.
#[derive(Clone, Copy, Debug)]
struct Cut {
    is_both_ways: bool,
    /// When the first server's frames get through again.
    ends_at: u32,
    /// When each of its ranks is back in touch with the store.
    store_at: [u32; 2],
    /// How much later the other servers read the log.
    lag: Duration,
    join_timeout: Duration,
}

impl Cut {
    fn until(ends_at: u32, join_timeout: Duration) -> Self {
        let (store_at, lag) = ([ends_at; 2], Duration::ZERO);
        Self { is_both_ways: false, ends_at, store_at, lag, join_timeout }
    }

    fn join(self, job: &mut Job, rank: Rank) -> (Rank, Ticket) {
        let now = job.now;
        (rank, job.engine(rank).submit(now, GroupId::WORLD, Request::Join, self.join_timeout))
    }

    /// Fails a step by a pause of rank 5, and recovers into this cut.
    fn begin(self) -> (Job, BTreeMap<Rank, Ticket>) {
        let mut job = Job::new(3, 2);
        job.set_paused(5, true);
        for ticket in start_all_but(&mut job, &[5]) {
            job.wait(ticket).result.unwrap_err();
        }
        job.set_paused(5, false);
        job.all_reduce(5, 1000);
        job.run_for(20 * MILLISECOND);

        let mut joins = BTreeMap::from([0, 2, 3, 4, 5].map(|rank| self.join(&mut job, rank)));
        job.run_for(100 * MILLISECOND);
        joins.extend([self.join(&mut job, 1)]);
        for near in 0..2 {
            job.cut.extend((2..6).map(|far| (near, far)));
            job.cut.extend((2..6).map(|far| (far, near)).filter(|_| self.is_both_ways));
            job.storeless.insert(near);
        }
        job.lagging.extend((0..6).map(|rank| (rank, if rank < 2 { LONG } else { self.lag })));
        (job, joins)
    }

    /// The causes that are given for the next step.
    fn causes(self) -> Vec<Cause> {
        let (mut job, mut joins) = self.begin();
        let mut calls = Vec::new();
        for elapsed in 0..DEADLINE.as_millis() as u32 * 5 / 4 {
            job.cut.retain(|_| elapsed < self.ends_at);
            for rank in (0..2).filter(|&it| self.store_at[it as usize] == elapsed) {
                job.storeless.remove(&rank);
                job.lagging.remove(&rank);
                let held = Vec::from_iter(job.lost_appends.extract_if(.., |it| it.0 == rank));
                job.write(held.into_iter().map(|(_, append)| append));
            }
            job.run_for(MILLISECOND);
            let ended = joins.extract_if(.., |&rank, &mut it| job.has_ended((rank, it)));
            for ticket @ (rank, _) in Vec::from_iter(ended) {
                if job.wait(ticket).result.is_ok() {
                    job.engine(rank).acknowledge(GroupId::WORLD).unwrap();
                    calls.push(job.all_reduce(rank, 1000));
                } else {
                    joins.extend([self.join(&mut job, rank)]);
                }
            }
        }
        let causes = calls.into_iter().filter_map(|ticket| match job.wait(ticket).result {
            Err(Error::Failed { step: 1, cause, .. }) => Some(cause),
            Err(Error::Fenced { .. }) if ticket.0 < 2 => None,
            other => panic!("rank {} was told {other:?} after {self:?}", ticket.0),
        });
        let causes = Vec::from_iter(causes);
        assert!(causes.len() >= 4, "{causes:?} after {self:?}");
        causes
    }

    fn assert_the_first_server_is_named(self) {
        for cause in self.causes() {
            let server = cause.culprit().map(|it| it.server);
            assert_eq!(server, Some(0), "a healthy rank was named: {cause}, after {self:?}");
        }
    }

    fn assert_one_cause_is_given(self) {
        let causes = self.causes();
        assert!(causes.iter().all(|it| *it == causes[0]), "the causes differ: {causes:?}");
    }

    /// The same, with the root back in touch with the store this much later, and the others slow to read it.
    fn with_a_slow_store(self, delay: u32) -> Self {
        Self { store_at: [self.ends_at + delay, self.ends_at], lag: 30 * MILLISECOND, ..self }
    }
}

/// The others have no call, so they report nothing until they have read the first server's reports.
#[test]
fn a_server_that_reached_nobody_does_not_blame_those_that_waited_for_it() {
    for ends_at in [1767, 1800, 1850, 1900, 1940] {
        for is_both_ways in [false, true] {
            let cut = Cut { is_both_ways, ..Cut::until(ends_at, LONG) };
            cut.assert_the_first_server_is_named();
            cut.with_a_slow_store(100).assert_the_first_server_is_named();
        }
    }
}

#[test]
fn all_are_given_one_cause_though_the_root_is_last_to_reach_the_store() {
    Cut::until(1777, LONG).with_a_slow_store(100).assert_one_cause_is_given();
}

#[test]
fn a_server_that_is_back_just_before_its_fence_blames_no_other() {
    Cut::until(1970, LONG).with_a_slow_store(100).assert_the_first_server_is_named();
}

#[test]
fn a_server_that_is_back_just_before_its_fence_gives_no_second_cause() {
    Cut::until(1949, LONG).with_a_slow_store(100).assert_one_cause_is_given();
}

/// They end the epoch as one whose join failed, and learn only later that it had committed.
#[test]
fn a_recovery_that_times_out_on_the_others_does_not_leave_the_last_cause() {
    Cut::until(1800, DEADLINE).assert_the_first_server_is_named();
}

/// It cannot tell whether the call comes after the last failure or after the join, and the two have different causes.
#[test]
fn a_call_after_a_recovery_that_may_have_taken_effect_is_fenced() {
    let (mut job, joins) = Cut::until(u32::MAX, DEADLINE).begin();
    assert!(matches!(job.wait((2, joins[&2])).result, Err(Error::TimedOut(_))));
    let ticket = job.all_reduce(2, 1000);
    assert_eq!(job.wait(ticket).result, Err(Error::Fenced { step: 1 }));
}

#[test]
fn but_not_after_one_that_has_waited_in_vain_for_a_rank_that_has_exited() {
    let mut job = Job::new(3, 2);
    job.kill(0);
    job.run_for(DEADLINE);
    let joins = Vec::from_iter((1..6).map(|rank| job.submit(rank, GroupId::WORLD, Request::Join)));
    joins.into_iter().for_each(|it| _ = job.wait(it).result.unwrap_err());
    let ticket = job.all_reduce(2, 1000);
    let result = job.wait(ticket).result;
    assert!(matches!(result, Err(Error::Failed { cause: Cause::Exited(_), .. })), "{result:?}");
}

/// The close then has the join, and looks as if the last rank had come to it a moment too late.
#[test]
fn a_cut_that_heals_as_the_others_recovery_times_out_blames_none_of_them() {
    for ends_at in (1649..1900).step_by(7) {
        let cut = Cut::until(ends_at, DEADLINE);
        for cause in [cut, cut.with_a_slow_store(100)].into_iter().flat_map(Cut::causes) {
            assert!(cause.culprit().is_none_or(|it| it.server == 0), "{cause}, after {cut:?}");
        }
    }
}

#[test]
#[should_panic(expected = "left: None")]
fn known_issue_a_cut_that_heals_as_the_others_recovery_times_out_blames_nobody() {
    Cut::until(1649, DEADLINE).with_a_slow_store(100).assert_the_first_server_is_named();
}
