//! Where processors are the limit, a small server's ranks have equal parts of an all-reduce.

mod common;

use std::sync::Arc;

use graywire_plan::{Collective, Layout, Options, Planner, Schedule};

const OPTIONS: Options = Options {
    schedule: Schedule::Auto,
    piece_bytes: 60 << 10,
    standard_piece_bytes: None,
    window_bytes: 1 << 20,
    non_blocking: false,
    spines: 0,
    processor_bound: true,
    has_equal_nics: true,
};

fn layout(ranks: &[usize]) -> Arc<Layout> {
    let servers = (0..).zip(ranks).flat_map(|(server, &count)| vec![server; count]);
    Arc::new(Layout::with_unknown_leaves(servers))
}

#[test]
fn no_rank_sends_much_more_than_its_neighbours() {
    let (mut random, shape) =
        (fastrand::Rng::with_seed(1), common::shape(Collective::AllReduce, 25 << 18));
    for _ in 0..50 {
        let ranks = Vec::from_iter((0..random.usize(2..5)).map(|_| random.usize(3..9)));
        let layout = layout(&ranks);
        let mut planner = Planner::new(Arc::clone(&layout), OPTIONS, &[]);
        for server in 0..layout.servers() {
            let sent = Vec::from_iter(layout.members_of(server).iter().map(|&member| {
                let tasks = planner.plan(member, &shape);
                let each = tasks.iter().flat_map(|task| task.to.iter().map(move |&to| (task, to)));
                let far = each.filter(|it| layout.server_of(it.1) != server);
                far.map(|it| it.0.elements).sum::<usize>()
            }));
            let (most, total) = (sent.iter().max().unwrap(), sent.iter().sum::<usize>());
            assert!(100 * most * sent.len() <= 112 * total, "{sent:?} among {ranks:?}");
        }
    }
}

#[test]
fn a_small_server_owns_less_only_if_it_has_fewer_nics_or_far_fewer_ranks() {
    let is_uneven = |ranks, has_equal_nics| {
        Planner::new(layout(ranks), Options { has_equal_nics, ..OPTIONS }, &[]).is_uneven()
    };
    assert!(!is_uneven(&[8, 5, 3], true));
    assert!(is_uneven(&[8, 5, 3], false) && is_uneven(&[8, 2], true));
}
