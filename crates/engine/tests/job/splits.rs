//! All-to-alls in which two members disagree on what passes between them.

use graywire_engine::{Cause, Error, GroupId, Request};
use graywire_plan::Collective;

use crate::harness::{DEADLINE, Job, buffers, call};

/// Rank 2 sends `sent` elements to rank 3, which expects `expected`. Every other split is `usual`.
fn assert_a_party_is_named(usual: usize, sent: usize, expected: usize, late: u32) {
    let mut job = Job::new(5, 1);
    let mut tickets = Vec::new();
    for rank in (0..5).filter(|&it| it != late).chain([late]) {
        if rank == late {
            job.run_for(DEADLINE / 4);
        }
        let (mut send, mut receive) = (vec![usual; 5], vec![usual; 5]);
        send[3] = if rank == 2 { sent } else { usual };
        receive[2] = if rank == 3 { expected } else { usual };
        let buffers = buffers(&vec![1; send.iter().sum()], receive.iter().sum());
        let request = Request::Collective(call(Collective::AllToAll { send, receive }, 0), buffers);
        tickets.push(job.submit(rank, GroupId::WORLD, request));
    }
    let called_at = job.now;
    for ticket in tickets {
        let result = job.wait(ticket).result;
        let Err(Error::Failed { cause: Cause::SizeMismatch(who), .. }) = result else {
            panic!("{result:?}");
        };
        assert!([2, 3].contains(&who.rank), "{result:?}");
    }
    assert!(job.now - called_at < DEADLINE / 4);
}

#[test]
fn a_split_that_only_its_sender_takes_for_empty_names_one_of_the_two() {
    for late in [0, 2, 3] {
        [0, 3].into_iter().for_each(|usual| assert_a_party_is_named(usual, 0, 5, late));
    }
}

/// The votes reach the root while a large piece is still on its way.
#[test]
fn so_does_one_that_only_its_receiver_takes_for_empty() {
    for (late, sent) in [0, 2, 3].into_iter().flat_map(|late| [(late, 5), (late, 1 << 20)]) {
        [0, 3].into_iter().for_each(|usual| assert_a_party_is_named(usual, sent, 0, late));
    }
}
