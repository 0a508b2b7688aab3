//! Ranks that finish a job's last call and leave, while another has yet to hear them.

use std::time::Duration;

use graywire_engine::Done;

use crate::harness::{DEADLINE, Job, on_both_paths};

const HOP: Duration = Duration::from_micros(100);

/// One rank hears nothing from so many `hops` into the call, until those that have finished are gone. Returns
/// whether any had.
fn leave_behind(servers: u32, late: u32, hops: u32) -> bool {
    let mut job = Job::new(servers, 1);
    let tickets = Vec::from_iter(job.ranks().into_iter().map(|rank| job.all_reduce(rank, 4)));
    job.run_for(HOP * hops);
    job.deaf.insert(late);
    job.run_for(DEADLINE / 20);
    let (done, waiting): (Vec<_>, Vec<_>) = tickets.into_iter().partition(|&it| job.has_ended(it));
    if done.is_empty() {
        return false;
    }
    for &(rank, _) in &done {
        let now = job.now;
        job.engine(rank).handle_leaving(now);
    }
    job.run_for(HOP);
    done.iter().for_each(|&(rank, _)| job.close(rank));
    job.run_for(DEADLINE / 20);
    job.deaf.clear();
    for ticket in done.into_iter().chain(waiting.iter().copied()) {
        let case = format!("rank {} of {servers}, with {late} deaf after {hops} hops", ticket.0);
        assert_eq!(job.wait(ticket).result, Ok(Done::Finished), "{case}");
    }
    !waiting.is_empty()
}

/// LM5.
#[test]
fn a_rank_that_is_left_behind_learns_of_the_commit() {
    on_both_paths(|| {
        for servers in [2, 3, 6, 9] {
            let cases = (0..servers).flat_map(|late| (0..8).map(move |hops| (late, hops)));
            let left = cases.filter(|&(late, hops)| leave_behind(servers, late, hops)).count();
            assert!(left > 0, "nobody was left behind among {servers}");
        }
    });
}
