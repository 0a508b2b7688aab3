//! Behind a kernel, a short call takes few packets, hops and threads.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;

use graywire_plan::{Action, Collective, Cursor, Layout, Options, Planner, Schedule, Task};

const OPTIONS: Options = Options {
    schedule: Schedule::Auto,
    piece_bytes: 59 << 10,
    standard_piece_bytes: None,
    window_bytes: 1 << 20,
    non_blocking: false,
    spines: 0,
    processor_bound: true,
    has_equal_nics: false,
};

/// Each task of a call of so many `kib` among ranks of four threads, with its packets.
fn plan((servers, ranks): (u32, u32), collective: Collective, kib: usize) -> Vec<(Task, usize)> {
    let layout = Arc::new(Layout::uniform(servers, ranks, servers));
    let mut planner = Planner::new(Arc::clone(&layout), OPTIONS, &[]);
    let (shape, mut all) = (common::shape(collective, kib << 8), Vec::new());
    for member in 0..layout.size() {
        let (tasks, rest) = planner.plan_part(member, &shape, Cursor::dealing(4));
        assert!(rest.is_none());
        let is_far = |to: &&u32| layout.server_of(**to) != layout.server_of(member);
        all.extend(tasks.into_iter().map(|it| (it.clone(), it.to.iter().filter(is_far).count())));
    }
    all
}

#[test]
fn two_servers_send_each_other_only_partial_sums() {
    for (shape, kib, packets) in [((2, 1), 32, 2), ((2, 8), 16, 4), ((2, 8), 128, 16)] {
        let tasks = plan(shape, Collective::AllReduce, kib);
        assert_eq!(tasks.iter().map(|it| it.1).sum::<usize>(), packets);
        assert!(tasks.iter().all(|(it, packets)| it.action != Action::Finish || *packets == 0));
    }
}

#[test]
fn a_root_sends_a_short_broadcast_itself_and_a_longer_one_only_once() {
    let most_packets = |kib| {
        let tasks = plan((4, 1), Collective::Broadcast(0), kib);
        let packets = |is_root| {
            let each = tasks.iter().filter(|it| it.0.keep.is_none() == is_root);
            each.map(|it| it.1).sum::<usize>()
        };
        [true, false].map(packets)
    };
    assert_eq!([32, 64].map(most_packets), [[3, 0], [3, 6]]);
}

#[test]
fn a_call_has_only_the_threads_that_it_is_long_enough_for() {
    let threads = |shape, collective, kib| {
        BTreeSet::from_iter(plan(shape, collective, kib).iter().map(|it| it.0.share)).len()
    };
    let sums = [((2, 8), 1024), ((2, 8), 4096), ((2, 8), 8192), ((4, 1), 1024)];
    assert_eq!(sums.map(|(shape, kib)| threads(shape, Collective::AllReduce, kib)), [1, 2, 4, 4]);
    let blocks = [64, 1024].map(|kib| {
        let lengths = vec![kib << 8; 16];
        threads((2, 8), Collective::AllToAll { send: lengths.clone(), receive: lengths }, 0)
    });
    assert_eq!(blocks, [1, 4]);
}
