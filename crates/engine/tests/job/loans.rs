//! A lone rank sends from its caller's buffer. The harness checks that no loan outlives any call.

use std::time::Duration;

use graywire_engine::{Error, Event, GroupId, Request};
use graywire_plan::Collective;

use crate::harness::{Job, buffers, call};

const ELEMENTS: usize = 200_000;

#[test]
fn loans_end_with_a_call_however_it_ends() {
    let endings: [fn(&mut Job); 4] = [
        |job| job.set_paused(2, true),
        |job| job.kill(2),
        |job| {
            job.store_is_down = true;
            job.dead_links.insert(2);
        },
        |job| {
            let now = job.now;
            job.store_is_down = true;
            job.engine(0).abandon(now, GroupId::WORLD);
        },
    ];
    for end in endings {
        let mut job = Job::new(3, 1);
        let tickets = [0, 1, 2].map(|rank| job.all_reduce(rank, ELEMENTS));
        job.run_for(Duration::from_micros(10));
        end(&mut job);
        for &ticket in &tickets[..2] {
            let result = job.wait(ticket).result;
            assert!(matches!(result, Err(Error::Failed { .. } | Error::Fenced { .. })));
        }
    }
}

/// The root has the gift long before its giver has heard so.
#[test]
fn a_rank_holds_no_result_until_its_loans_are_back() {
    let (mut job, gift) = (Job::new(2, 1), vec![7; 10_000]);
    let gather = |job: &mut Job| {
        [0, 1].map(|rank| {
            let buffers = buffers(&gift, rank as usize * 2 * gift.len());
            let call = call(Collective::Gather(1), gift.len());
            job.submit(rank, GroupId::WORLD, Request::Collective(call, buffers))
        })
    };
    // The first opens the giver's window, so that the second needs no acknowledgement to get through.
    for ticket in gather(&mut job) {
        job.wait(ticket).result.unwrap();
    }
    job.events.clear();
    job.deaf.insert(0);
    let tickets = gather(&mut job);
    job.run_for(Duration::from_millis(50));
    let holders = job.events.iter().filter(|(_, event)| matches!(event, Event::Held { .. }));
    assert_eq!(Vec::from_iter(holders.map(|&(rank, _)| rank)), [1]);
    job.deaf.clear();
    job.wait(tickets[0]).result.unwrap();
    assert!(job.wait(tickets[1]).output == gift.repeat(2));
}
