//! Users evict the server that an error names, so healthy ranks are never told a healthy one's name.

use std::time::Duration;

use graywire_engine::Error;
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job};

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
    let mut wrong = Vec::new();
    for layout @ (servers, _) in [(3, 1), (3, 2), (4, 1), (4, 2), (6, 2), (10, 1), (34, 2)] {
        for server in [0, 1, servers - 1] {
            for cut in [Cut::In, Cut::Out, Cut::Both] {
                let leads = [-100, 0, 20, 50, 100, 300, 1000];
                wrong.extend(leads.into_iter().filter_map(|it| cut_off(layout, server, cut, it)));
            }
        }
    }
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
}
