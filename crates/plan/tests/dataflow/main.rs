//! Every plan ends, and leaves the right elements in the right places.

#[path = "../common/mod.rs"]
mod common;
mod executor;

use std::sync::Arc;

use executor::{Term, execute};
use graywire_plan::{
    Collective, Cursor, DegradedServer, Layout, Member, Options, Planner, Schedule, Shape,
};
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;
use proptest::sample::select;

#[derive(Clone, Debug)]
struct Job {
    layout: Layout,
    options: Options,
    degraded: Vec<DegradedServer>,
    busy: Vec<u32>,
    shape: Shape,
}

impl Job {
    fn run(&self, collective: impl Fn(Member) -> Collective) -> Vec<Vec<Term>> {
        self.run_holding(collective, 0)
    }

    /// The members whose bits are set in `holders` may hold staged pieces.
    fn run_holding(
        &self,
        collective: impl Fn(Member) -> Collective,
        holders: u32,
    ) -> Vec<Vec<Term>> {
        let [whole, dealt] = [1, 3].map(|shares| {
            let plan = |member| {
                let shape = Shape { collective: collective(member), ..self.shape.clone() };
                let layout = Arc::new(self.layout.clone());
                let mut planner =
                    Planner::new(layout, self.options, &self.degraded).sparing(&self.busy);
                let start = Cursor::dealing(shares).holding(holders.rotate_right(member) & 1 == 1);
                let (mut tasks, mut rest) = (Vec::new(), Some(start));
                while let Some(cursor) = rest {
                    let (part, next) = planner.plan_part(member, &shape, cursor);
                    tasks.extend(part);
                    rest = next;
                }
                tasks
            };
            execute(&self.layout, (0..self.layout.size()).map(plan).collect())
        });
        assert!(whole == dealt, "dealing a call to workers changes no sum, nor its order");
        whole
    }

    /// Checks that each member's output is a finished sum of these elements of everybody's input.
    fn sums(&self, collective: Collective, expected: impl Fn(Member) -> std::ops::Range<usize>) {
        for (member, output) in (0..).zip(self.run(|_| collective.clone())) {
            assert_eq!(output.len(), expected(member).len());
            for (term, index) in output.iter().zip(expected(member)) {
                assert!(matches!(term, Term::Final(_)));
                assert!(
                    term.leaves().into_iter().eq((0..self.layout.size()).map(|from| (from, index)))
                );
            }
        }
    }

    /// Checks that each member's output is these runs of input: whose, from where, and how long.
    fn copies(
        &self,
        collective: impl Fn(Member) -> Collective,
        expected: impl Fn(Member) -> Vec<(Member, usize, usize)>,
    ) {
        for (member, output) in (0..).zip(self.run(collective)) {
            let run =
                |(from, start, len)| (start..start + len).map(move |index| Term::Leaf(from, index));
            assert_eq!(output, expected(member).into_iter().flat_map(run).collect::<Vec<_>>());
        }
    }
}

fn layouts() -> impl Strategy<Value = Layout> {
    let uniform = (1..10u32, 1..4u32, 1..5u32)
        .prop_map(|(servers, nics, per_leaf)| Layout::uniform(servers, nics, per_leaf));
    let ragged = (vec(0..9u32, 1..16), 1..6u32).prop_map(|(servers, per_leaf)| {
        Layout::new(servers.into_iter().map(|s| (s, s / per_leaf)))
    });
    let wide = (12..20u32, 1..3u32).prop_map(|(servers, nics)| Layout::uniform(servers, nics, 1));
    prop_oneof![4 => uniform, 4 => ragged, 1 => wide]
}

fn jobs(most_elements: usize) -> impl Strategy<Value = Job> {
    let options = (
        select(vec![Schedule::Auto, Schedule::Ring, Schedule::Tree]),
        select(vec![1, 16, 64, 256, 1 << 16]),
        any::<(bool, bool)>(),
    );
    let permille = prop_oneof![1..=1000u16, select(vec![500, 875])];
    let busy = prop_oneof![Just(Default::default()), btree_set(0..14u32, 0..8)];
    let elements = prop_oneof![0..4usize, 0..most_elements];
    let call = (elements, select(vec![100, 150, 200, 400]), any::<bool>(), any::<u32>());
    (layouts(), options, btree_map(0..9u32, (permille, 0..8u64), 0..7), call, busy).prop_map(
        |(
            layout,
            (schedule, piece_bytes, (non_blocking, processor_bound)),
            degraded,
            call,
            busy,
        )| {
            let (elements, partial_percent, fixed_order, turn) = call;
            Job {
                layout,
                busy: Vec::from_iter(busy),
                options: Options {
                    schedule,
                    piece_bytes,
                    standard_piece_bytes: None,
                    window_bytes: piece_bytes,
                    non_blocking,
                    spines: piece_bytes as u32 % 8,
                    processor_bound,
                    has_equal_nics: processor_bound && non_blocking,
                },
                degraded: degraded
                    .into_iter()
                    .map(|(server, (permille, channels_out))| DegradedServer {
                        server,
                        permille,
                        channels_out,
                        rails_out: channels_out,
                    })
                    .collect(),
                shape: Shape {
                    partial_percent,
                    fixed_order,
                    turn,
                    ..common::shape(Collective::Barrier, elements)
                },
            }
        },
    )
}

proptest! {
    #[test]
    fn all_reduce_and_reduce_count_each_contribution_once(job in jobs(400), root: Member) {
        let (n, root) = (job.shape.elements, root % job.layout.size());
        job.sums(Collective::AllReduce, |_| 0..n);
        job.sums(Collective::Reduce(root), |member| if member == root { 0..n } else { 0..0 });
    }

    #[test]
    fn holding_staged_pieces_keeps_every_term_and_any_fixed_order(job in jobs(400), holders: u32) {
        let [usual, held] = [0, holders].map(|it| job.run_holding(|_| Collective::AllReduce, it));
        for (usual, held) in usual.iter().zip(&held) {
            prop_assert!(usual.iter().map(Term::leaves).eq(held.iter().map(Term::leaves)));
            prop_assert!(held.iter().all(|it| matches!(it, Term::Final(_))));
            prop_assert!(!job.shape.fixed_order || usual == held);
        }
    }

    #[test]
    fn reduce_scatter_counts_each_contribution_once(job in jobs(40)) {
        let n = job.shape.elements;
        job.sums(Collective::ReduceScatter, |member| member as usize * n..(member as usize + 1) * n);
    }

    #[test]
    fn broadcast_reaches_everyone_else(job in jobs(400), root: Member) {
        let (n, root) = (job.shape.elements, root % job.layout.size());
        job.copies(|_| Collective::Broadcast(root), |member| vec![(root, 0, if member == root { 0 } else { n })]);
    }

    #[test]
    fn blocks_reach_their_places(job in jobs(40), root: Member) {
        let (n, root) = (job.shape.elements, root % job.layout.size());
        let everyone = || (0..job.layout.size()).map(|from| (from, 0, n)).collect();
        job.copies(|_| Collective::Barrier, |_| vec![]);
        job.copies(|_| Collective::AllGather, |_| everyone());
        job.copies(|_| Collective::Gather(root), |member| if member == root { everyone() } else { vec![] });
        job.copies(|_| Collective::Scatter(root), |member| vec![(root, member as usize * n, n)]);
    }

    #[test]
    fn all_to_all_moves_uneven_runs(job in jobs(40)) {
        let members = || 0..job.layout.size();
        let count = |from: Member, to: Member| (from * 7 + to * 3) as usize % 5 * job.shape.elements / 4;
        let start = |from, to| (0..to).map(|earlier| count(from, earlier)).sum();
        job.copies(
            |me| Collective::AllToAll {
                send: members().map(|to| count(me, to)).collect(),
                receive: members().map(|from| count(from, me)).collect(),
            },
            |me| members().map(|from| (from, start(from, me), count(from, me))).collect(),
        );
    }

    #[test]
    fn a_fixed_order_survives_any_health_and_turn(mut job in jobs(150), root: Member) {
        job.shape.fixed_order = true;
        let mut healthy = Job { degraded: vec![], busy: vec![], ..job.clone() };
        healthy.shape.turn = 0;
        for collective in [Collective::AllReduce, Collective::Reduce(root % job.layout.size())] {
            prop_assert!(job.run(|_| collective.clone()) == healthy.run(|_| collective.clone()));
        }
        (job.shape.elements, healthy.shape.elements) = (job.shape.elements / 8, job.shape.elements / 8);
        prop_assert!(job.run(|_| Collective::ReduceScatter) == healthy.run(|_| Collective::ReduceScatter));
    }
}

/// Calls of under two windows, whose chunks each server sends in an order of its own, and each owner by other links.
fn short_calls() -> impl Strategy<Value = Job> {
    let layout = (2..14u32, 1..9u32, 1..6u32);
    let degraded = btree_map(0..13u32, (1..1000u16, 0..256u64), 0..5);
    let sizes = (select(vec![16, 64, 256]), select(vec![1, 2, 4, 8]));
    (jobs(1200), layout, degraded, sizes).prop_map(|(job, layout, degraded, sizes)| {
        let ((servers, nics, per_leaf), (piece_bytes, element_bytes)) = (layout, sizes);
        let degraded = degraded.into_iter().map(|(server, (permille, channels_out))| {
            DegradedServer { server, permille, channels_out, rails_out: channels_out }
        });
        Job {
            layout: Layout::uniform(servers, nics, per_leaf),
            options: Options { piece_bytes, window_bytes: 1 << 16, ..job.options },
            degraded: degraded.collect(),
            busy: job.busy,
            shape: Shape { element_bytes, ..job.shape },
        }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn a_short_call_counts_each_contribution_once_and_keeps_its_order(job in short_calls()) {
        job.sums(Collective::AllReduce, |_| 0..job.shape.elements);
        if job.shape.fixed_order {
            let mut healthy = Job { degraded: vec![], busy: vec![], ..job.clone() };
            healthy.shape.turn = 0;
            prop_assert!(job.run(|_| Collective::AllReduce) == healthy.run(|_| Collective::AllReduce));
        }
    }
}

/// So that a short buffer has chunks for every owner of a large job.
const TINY_PIECES: Options = Options {
    schedule: Schedule::Auto,
    piece_bytes: 16,
    standard_piece_bytes: None,
    window_bytes: 0,
    non_blocking: true,
    spines: 0,
    processor_bound: false,
    has_equal_nics: false,
};

#[test]
fn dozens_of_groups_take_a_third_level_that_keeps_its_order() {
    let healthy = Job {
        layout: Layout::uniform(2 * 38, 1, 2),
        options: TINY_PIECES,
        degraded: Vec::new(),
        busy: Vec::new(),
        shape: Shape { fixed_order: true, ..common::shape(Collective::AllReduce, 200) },
    };
    let degraded = [3, 40, 41].map(|server| DegradedServer {
        server,
        permille: 300,
        channels_out: 0,
        rails_out: 0,
    });
    let job = Job { degraded: degraded.into(), ..healthy.clone() };
    job.sums(Collective::AllReduce, |_| 0..200);
    for collective in [Collective::AllReduce, Collective::Reduce(51)] {
        assert!(job.run(|_| collective.clone()) == healthy.run(|_| collective.clone()));
    }
    let mut planner = graywire_plan::Planner::new(job.layout.clone().into(), job.options, &[]);
    let tasks = (0..job.layout.size()).flat_map(|member| planner.plan(member, &job.shape));
    assert_eq!(tasks.map(|task| task.inputs.len()).max(), Some(7));
}

#[test]
fn a_fixed_order_does_not_follow_the_size_of_a_frame() {
    for schedule in [Schedule::Auto, Schedule::Ring, Schedule::Tree] {
        for elements in [100, 2500, 3500, 40_000] {
            let orders = [16 << 10, 20 << 10, 56 << 10].map(|piece_bytes| {
                let job = Job {
                    layout: Layout::uniform(3, 2, 2),
                    options: Options { schedule, piece_bytes, ..TINY_PIECES },
                    degraded: Vec::new(),
                    busy: Vec::new(),
                    shape: Shape {
                        fixed_order: true,
                        ..common::shape(Collective::AllReduce, elements)
                    },
                };
                job.run(|_| Collective::AllReduce)
            });
            assert!(orders.iter().all(|it| *it == orders[0]), "{schedule:?} of {elements}");
        }
    }
}

#[test]
fn nor_does_it_on_a_slow_fabric_whose_pieces_are_a_few_frames() {
    for schedule in [Schedule::Auto, Schedule::Ring, Schedule::Tree] {
        for elements in [700, 2500, 5000] {
            let orders = [64, 1024, 1400, 8192].map(|frame_bytes| {
                let options = Options {
                    schedule,
                    piece_bytes: 8 * frame_bytes,
                    standard_piece_bytes: Some(8 << 10),
                    window_bytes: 32 * frame_bytes,
                    ..TINY_PIECES
                };
                let shape =
                    Shape { fixed_order: true, ..common::shape(Collective::AllReduce, elements) };
                [Collective::AllReduce, Collective::Reduce(1)].map(|collective| {
                    let layout = Layout::uniform(4, 2, 2);
                    let shape = Shape { collective: collective.clone(), ..shape.clone() };
                    Job { layout, options, degraded: Vec::new(), busy: Vec::new(), shape }
                        .run(|_| collective.clone())
                })
            });
            assert!(orders.iter().all(|it| *it == orders[0]), "{schedule:?} of {elements}");
        }
    }
}

#[test]
fn a_group_too_large_for_one_owner_is_split() {
    for servers_per_leaf in [1, 70] {
        let job = Job {
            layout: Layout::uniform(70, 1, servers_per_leaf),
            options: TINY_PIECES,
            degraded: vec![DegradedServer {
                server: 69,
                permille: 500,
                channels_out: 0,
                rails_out: 0,
            }],
            busy: Vec::new(),
            shape: common::shape(Collective::AllReduce, 100),
        };
        job.sums(Collective::AllReduce, |_| 0..100);
    }
}

#[test]
fn a_wider_channel_and_smaller_pieces_keep_the_order_of_a_sum() {
    for (schedule, servers_per_leaf) in
        [(Schedule::Auto, 4), (Schedule::Auto, 2), (Schedule::Tree, 2), (Schedule::Ring, 4)]
    {
        let healthy = Job {
            layout: Layout::uniform(4, 4, servers_per_leaf),
            options: Options { schedule, piece_bytes: 256, ..TINY_PIECES },
            degraded: Vec::new(),
            busy: Vec::new(),
            shape: Shape { fixed_order: true, ..common::shape(Collective::AllReduce, 2003) },
        };
        let degraded =
            vec![DegradedServer { server: 2, permille: 750, channels_out: 0b10, rails_out: 0 }];
        let job = Job { degraded, ..healthy.clone() };
        job.sums(Collective::AllReduce, |_| 0..2003);
        assert!(job.run(|_| Collective::AllReduce) == healthy.run(|_| Collective::AllReduce));
    }
}
