//! Users evict the server that an error names, so healthy ranks are never told a healthy one's name.

use std::time::Duration;

use graywire_engine::{Cause, Error, GroupId, Request};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::counting::add;
use crate::harness::{DEADLINE, Job, call, in_place, on_both_paths};
use crate::heard::replace;
use crate::shrinks::{assert_sums, resync, shrink};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cut {
    In,
    Out,
    Both,
}

/// Cuts a server off, in a job whose store is on the first. Its ranks call `lead` ms before the
/// others. Returns what is wrong with the others' errors.
fn cut_off((servers, nics): (u32, u32), server: u32, cut: Cut, lead: i64) -> Option<String> {
    let mut job = Job::new(servers, nics);
    let (struck, healthy): (Vec<Rank>, _) =
        job.ranks().into_iter().partition(|it| it / nics == server);
    for (&near, &far) in struck.iter().flat_map(|it| healthy.iter().map(move |far| (it, far))) {
        job.cut.extend((cut != Cut::In).then_some((near, far)));
        job.cut.extend((cut != Cut::Out).then_some((far, near)));
    }
    // What TCP has room for still gets through a cut of the other direction.
    let (remote, unheard) = if server == 0 { (&healthy, Cut::In) } else { (&struck, Cut::Out) };
    for &rank in remote {
        job.storeless.extend([unheard, Cut::Both].contains(&cut).then_some(rank));
        job.lagging.extend((cut != unheard).then_some((rank, 100 * DEADLINE)));
    }
    let [first, second] = if lead >= 0 { [&struck, &healthy] } else { [&healthy, &struck] };
    let mut tickets = Vec::from_iter(first.iter().map(|&rank| job.all_reduce(rank, 100)));
    job.run_for(Duration::from_millis(lead.unsigned_abs()));
    tickets.extend(second.iter().map(|&rank| job.all_reduce(rank, 100)));
    tickets.retain(|it| healthy.contains(&it.0));
    tickets.into_iter().find_map(|ticket| match job.wait(ticket).result.unwrap_err() {
        Error::Failed { cause, .. } if cause.culprit().is_some_and(|it| it.server == server) => {
            None
        }
        error => Some(format!("{servers}x{nics}, server {server}, {cut:?}, {lead} ms: {error}")),
    })
}

#[test]
fn a_server_that_is_cut_off_either_way_is_named_whenever_it_calls() {
    on_both_paths(|| {
        let mut wrong = Vec::new();
        for layout @ (servers, _) in [(3, 1), (3, 2), (4, 1), (4, 2), (6, 2), (10, 1)] {
            for server in [0, 1, servers - 1] {
                for cut in [Cut::In, Cut::Out, Cut::Both] {
                    let leads = [-100, 0, 20, 50, 100, 300, 1000];
                    wrong.extend(
                        leads.into_iter().filter_map(|it| cut_off(layout, server, cut, it)),
                    );
                }
            }
        }
        assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
    });
}

/// Why a large all-reduce fails that these ranks read too slowly, if `meanwhile` is done in mid-call.
fn slow_cause(servers: u32, slow: &[Rank], meanwhile: impl FnOnce(&mut Job)) -> Cause {
    let mut job = Job::new(servers, 1);
    job.reading_time.extend(slow.iter().map(|&it| (it, Duration::from_micros(700))));
    let tickets = Vec::from_iter((0..servers).map(|rank| job.all_reduce(rank, 3_000_000)));
    job.run_for(DEADLINE / 8);
    meanwhile(&mut job);
    let result = job.wait(tickets[0]).result;
    let Err(Error::Failed { cause, .. }) = result else { panic!("{result:?}") };
    cause
}

#[test]
fn a_server_that_answers_but_takes_in_data_slowly_is_named() {
    for (servers, slow) in [(3, 0), (3, 2), (4, 1)] {
        let cause = slow_cause(servers, &[slow], |_| {});
        assert_eq!(cause.culprit().map(|it| it.rank), Some(slow), "{cause}");
    }
}

/// Nothing shows at which end of that one path the fault is.
#[test]
#[should_panic = "nobody is named"]
fn known_issue_a_slow_server_that_only_one_other_sends_to_is_not_named() {
    const ELEMENTS: usize = 4_000_000;
    let mut job = Job::new(3, 1);
    job.reading_time.insert(2, Duration::from_micros(700));
    let tickets = [0, 1, 2].map(|rank| {
        let (call, buffers) =
            (call(Collective::Broadcast(0), ELEMENTS), in_place(&vec![1; ELEMENTS]));
        job.submit(rank, GroupId::WORLD, Request::Collective(call, buffers))
    });
    let Err(Error::Failed { cause, .. }) = job.wait(tickets[0]).result else { panic!() };
    assert_eq!(cause.culprit().expect("nobody is named").rank, 2);
}

#[test]
fn nobody_is_named_if_all_are_as_slow() {
    let cause = slow_cause(3, &[0, 1, 2], |_| {});
    assert_eq!(cause, Cause::Deadline);
}

#[test]
fn waits_for_a_core_are_blamed_before_the_network_or_the_rank_that_had_them() {
    for (rank, pause) in [(0, 0), (2, 0), (2, 500)] {
        let cause = slow_cause(3, &[0, 1, 2], |job| {
            job.set_paused(rank, true);
            job.run_for(Duration::from_millis(pause));
            job.set_paused(rank, false);
            job.engine(rank).handle_core_waits(DEADLINE / 2);
        });
        assert!(matches!(cause, Cause::Crowded(who, _) if who.rank == rank), "{cause}");
    }
}

/// Both ends see the same whichever link is dead, so one of the two names is wrong.
#[test]
#[should_panic = "a healthy server was named"]
fn known_issue_of_two_servers_the_healthy_one_may_be_named() {
    for dead in 0..2 {
        let mut job = Job::new(2, 1);
        job.dead_links.insert(dead);
        let tickets = [0, 1].map(|rank| job.all_reduce(rank, 100));
        let Err(Error::Failed { cause, .. }) = job.wait(tickets[0]).result else { panic!() };
        assert!(
            cause.culprit().is_none_or(|it| it.server == dead),
            "a healthy server was named: {cause}"
        );
    }
}

#[test]
fn a_predecessors_exit_is_no_excuse_for_one_that_waits_in_a_new_subgroup() {
    let mut job = Job::new(5, 1);
    replace(&mut job, 1);
    resync(&mut job, GroupId::WORLD, &[0, 1, 2, 3, 4]);
    job.kill_in_sight_of_all(4);
    let four = shrink(&mut job, GroupId::WORLD, &[0, 1, 2, 3]).unwrap();
    resync(&mut job, four, &[0, 1, 2, 3]);
    assert_sums(&mut job, four, &[0, 1, 2, 3]);
    let now = job.now;
    let pair = job.engine(1).open_within(now, four, "pair", &[1, 2]).unwrap();
    job.submit(1, pair, Request::Join);
    let tickets = [0, 2, 3].map(|rank| add(&mut job, rank, four, 1));
    let Err(Error::Failed { cause, .. }) = job.wait(tickets[0]).result else { panic!() };
    assert!(matches!(cause, Cause::Late(who) if who.rank == 1), "{cause}");
}
