//! The busiest NIC moves hardly more than it must.

mod common;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use graywire_plan::{
    Action, Collective, DegradedServer, Layout, Options, Planner, Schedule, Shape, Task,
};

const NICS: u32 = 8;

/// The elements in a 25 MiB bucket.
const BUCKET: usize = 25 << 18;

struct Job {
    layout: Arc<Layout>,
    options: Options,
    degraded: Vec<DegradedServer>,
}

impl Job {
    fn new(servers: u32, nics: u32, servers_per_leaf: u32, schedule: Schedule) -> Self {
        Self {
            layout: Arc::new(Layout::uniform(servers, nics, servers_per_leaf)),
            options: Options {
                schedule,
                piece_bytes: 128 << 10,
                standard_piece_bytes: None,
                // Bytes decide the time only in a long pipeline.
                window_bytes: 0,
                non_blocking: false,
                spines: 0,
                processor_bound: false,
                has_equal_nics: false,
            },
            degraded: Vec::new(),
        }
    }

    fn degrade(mut self, servers: impl IntoIterator<Item = u32>, nics_lost: u32) -> Self {
        let permille = (1000 * (NICS - nics_lost) / NICS) as u16;
        self.degraded.extend(servers.into_iter().map(|server| DegradedServer {
            server,
            permille,
            channels_out: 0,
            rails_out: 0,
        }));
        self
    }

    fn lose(mut self, server: u32, nic: u32) -> Self {
        self.degraded.push(DegradedServer {
            server,
            permille: (1000 - 1000 / NICS) as u16,
            channels_out: 1 << nic,
            rails_out: 0,
        });
        self
    }

    /// The NICs that carry a piece, in equal shares: its channel's, or else every rail that both ends have.
    fn paths(&self, from: u32, to: u32) -> Vec<[u32; 2]> {
        let is_whole = |path: &[u32; 2]| {
            let is_out = |degraded: &DegradedServer, nic: u32| {
                degraded.server == nic / NICS && degraded.channels_out == 1 << (nic % NICS)
            };
            !path.iter().any(|&nic| self.degraded.iter().any(|degraded| is_out(degraded, nic)))
        };
        let rails = (0..NICS).map(|rail| [from, to].map(|nic| nic / NICS * NICS + rail));
        if is_whole(&[from, to]) { vec![[from, to]] } else { rails.filter(is_whole).collect() }
    }

    /// The most that any NIC sends or receives over its bandwidth, in elements a call.
    fn time(&self, shape: &Shape, calls: u32) -> f64 {
        let layout = &self.layout;
        let mut planner = Planner::new(Arc::clone(layout), self.options, &self.degraded);
        let mut loads = vec![[0.0; 2]; layout.size() as usize];
        for (turn, member) in
            (0..calls).flat_map(|turn| (0..layout.size()).map(move |member| (turn, member)))
        {
            for task in planner.plan(member, &Shape { turn, ..shape.clone() }) {
                let is_partial = task.action == Action::Combine || task.keep.is_none();
                let percent = if is_partial { shape.partial_percent } else { 100 };
                for &to in
                    task.to.iter().filter(|&&to| layout.server_of(to) != layout.server_of(member))
                {
                    let size = task.elements as f64 * f64::from(percent) / 100.0;
                    let paths = self.paths(member, to);
                    for &[out, into] in &paths {
                        loads[out as usize][0] += size / paths.len() as f64;
                        loads[into as usize][1] += size / paths.len() as f64;
                    }
                }
            }
        }
        let time = |(member, [sent, received]): (u32, [f64; 2])| {
            let is_slow = |degraded: &&DegradedServer| {
                degraded.server == layout.server_of(member) && degraded.channels_out == 0
            };
            let degraded = self.degraded.iter().find(is_slow);
            sent.max(received) * 1000.0
                / degraded.map_or(1000.0, |degraded| f64::from(degraded.permille))
        };
        (0..).zip(loads).map(time).fold(0.0, f64::max) / f64::from(calls)
    }

    /// An all-reduce's time over that of a perfect one on a healthy fabric.
    fn ratio(&self, elements: usize, partial_percent: u32, calls: u32) -> f64 {
        let shape = Shape { partial_percent, ..common::shape(Collective::AllReduce, elements) };
        let (servers, width) =
            (f64::from(self.layout.servers()), f64::from(partial_percent) / 100.0);
        let floor =
            (1.0 + width) * (servers - 1.0) * elements as f64 / f64::from(self.layout.size());
        self.time(&shape, calls) / floor
    }
}

/// The least ratio for any forest in which one of `servers` has the fraction `left` of its bandwidth:
/// the degraded server owns the fraction `owned`, and the others share the rest.
fn bound(servers: u32, left: f64, width: f64) -> f64 {
    let n = f64::from(servers);
    let load = |owned: f64| {
        f64::max(width * (1.0 - owned) + (n - 1.0) * owned, 1.0 - owned + width * (n - 1.0) * owned)
    };
    let time = |owned: f64| f64::max(load(owned) / left, load((1.0 - owned) / (n - 1.0)));
    let times = (0..=10_000).map(|step| time(f64::from(step) / 10_000.0 / n));
    times.fold(f64::MAX, f64::min) / load(1.0 / n)
}

#[test]
fn one_healthy_collective_loads_every_nic_alike() {
    for (servers, per_leaf) in [(2, 8), (3, 8), (8, 8), (8, 4), (8, 1), (5, 4), (12, 4), (32, 8)] {
        for (schedule, percent) in
            [(Schedule::Tree, 100), (Schedule::Tree, 200), (Schedule::Ring, 200)]
        {
            let ratio = Job::new(servers, NICS, per_leaf, schedule).ratio(1_000_003, percent, 1);
            assert!(ratio < 1.002, "{servers} servers, {per_leaf} a leaf, {schedule:?}: {ratio}");
        }
    }
}

#[test]
fn uneven_groups_cost_little() {
    let line = |(servers, per_leaf)| {
        let [native, wide] = [100, 200].map(|percent| {
            Job::new(servers, NICS, per_leaf, Schedule::Tree).ratio(BUCKET, percent, 1)
        });
        format!("{servers} servers, {per_leaf} a leaf: {native:.3} native, {wide:.3} wide\n")
    };
    insta::assert_snapshot!([(7, 4), (9, 4), (11, 4), (20, 8), (33, 8)].map(line).concat());
}

#[test]
fn the_envelope_for_one_degraded_server() {
    let mut table = String::from("servers  per leaf  width  NICs lost  bound   tree   ring\n");
    for (servers, per_leaf) in [(2, 8), (4, 8), (8, 8), (8, 4), (64, 8), (512, 32)] {
        for (percent, lost) in
            [100, 200].into_iter().flat_map(|p| [0, 1, 2, 4].map(|lost| (p, lost)))
        {
            // Channels are alike, so one stands for all. It is long enough to be cut exactly.
            let [tree, ring] = [Schedule::Tree, Schedule::Ring].map(|schedule| {
                Job::new(servers, 1, per_leaf, schedule).degrade([1], lost).ratio(
                    servers as usize * (24 << 10),
                    percent,
                    1,
                )
            });
            let width = f64::from(percent) / 100.0;
            // With just two groups an owner moves as much whether it is the root or not, so the degraded
            // server's group can pass no load to the other.
            let bound = bound(servers, f64::from(NICS - lost) / f64::from(NICS), width);
            assert!(
                tree < bound * 1.01 || servers == 2 * per_leaf,
                "{servers} servers, {lost} lost, width {width}: {tree} against {bound}"
            );
            writeln!(
                table,
                "{servers:7}  {per_leaf:8}  {width:5}  {lost:9}  {bound:.3}  {tree:.3}  {ring:.3}"
            )
            .unwrap();
        }
    }
    insta::assert_snapshot!(table);
}

#[test]
fn buckets_too_small_to_cut_exactly_balance_over_a_step() {
    let job = || Job::new(512, 1, 32, Schedule::Tree);
    let ratio = |job: Job| job.ratio(BUCKET / NICS as usize, 200, 76);
    let scattered = (0..16).fold(job(), |job, group| job.degrade([group * 33], 1 + group % 2));
    insta::assert_snapshot!(format!(
        "healthy {:.3}\none NIC {:.3}\none leaf {:.3}\none or two NICs in every group {:.3}",
        ratio(job()),
        ratio(job().degrade([317], 1)),
        ratio(job().degrade(32..64, 1)),
        ratio(scattered),
    ));
}

#[test]
fn several_degraded_servers_cost_less_than_the_weakest_would_alone_without_a_plan() {
    for schedule in [Schedule::Tree, Schedule::Ring] {
        let job = Job::new(16, NICS, 4, schedule).degrade([0, 1, 9], 1).degrade([14], 2);
        let ratio = job.ratio(BUCKET, 100, 1);
        // Together the servers still have 123 NICs of 128.
        assert!(ratio < 128.0 / 123.0 * 1.02, "{schedule:?}: {ratio}");
    }
}

#[test]
fn relaying_a_lost_channel_burdens_the_other_nics_little() {
    let job = |per_leaf| Job::new(8, NICS, per_leaf, Schedule::Tree);
    for (job, most) in
        [(job(8).lose(5, 3), 1.03), (job(4).lose(2, 6), 1.06), (job(4).lose(2, 6).lose(6, 1), 1.06)]
    {
        let ratio = job.ratio(BUCKET, 125, 8);
        assert!(ratio < most, "{:?}: {ratio}", job.degraded);
    }
}

#[test]
fn among_few_servers_the_rail_of_a_lost_link_is_kept_busy() {
    let ratio = Job::new(3, NICS, 8, Schedule::Tree).lose(1, 5).ratio(BUCKET, 125, 8);
    assert!(ratio < bound(3, 0.875, 1.25) * 1.01, "{ratio}");
}

#[test]
fn a_lost_link_adds_few_messages() {
    let messages = |job: Job| {
        let options = Options { window_bytes: 1 << 20, piece_bytes: 64 << 10, ..job.options };
        let mut planner = Planner::new(Arc::clone(&job.layout), options, &job.degraded);
        let shape =
            Shape { partial_percent: 125, ..common::shape(Collective::AllReduce, 1_000_003) };
        let tasks = (0..job.layout.size()).flat_map(|member| planner.plan(member, &shape));
        tasks.map(|task| task.to.len()).sum::<usize>() as f64
    };
    for (servers, per_leaf) in [(8, 4), (12, 4), (16, 16), (32, 8)] {
        let job = || Job::new(servers, NICS, per_leaf, Schedule::Tree);
        let ratio = messages(job().lose(2, 6)) / messages(job());
        assert!(ratio < 1.3, "{servers} servers, {per_leaf} a leaf: {ratio}");
    }
}

#[test]
fn other_collectives_cross_into_each_server_once_by_all_channels() {
    for schedule in [Schedule::Tree, Schedule::Ring] {
        let job = Job::new(8, NICS, 4, schedule);
        let (n, channels) = (1 << 20, f64::from(NICS));
        for (collective, buffers) in [
            (Collective::Broadcast(3), 1.0 / channels),
            (Collective::Reduce(3), 1.0 / channels),
            (Collective::AllGather, 7.0),
            (Collective::ReduceScatter, 7.0),
            (Collective::Gather(3), 7.0),
            (Collective::Scatter(3), 7.0),
        ] {
            let time = job.time(&common::shape(collective.clone(), n), 1);
            assert!(
                time < n as f64 * buffers * 1.002,
                "{schedule:?} {collective:?}: {}",
                time / n as f64
            );
        }
    }
}

/// One call has too little for each NIC to own a piece, but enough for every rail to carry one.
#[test]
fn a_small_call_leaves_no_link_idle() {
    let ordered = [(Schedule::Tree, false), (Schedule::Ring, false), (Schedule::Ring, true)];
    for (servers, (schedule, fixed_order)) in
        [3, 4, 16].into_iter().flat_map(|it| ordered.map(|way| (it, way)))
    {
        let job = Job::new(servers, NICS, 16, schedule);
        let mut planner = Planner::new(Arc::clone(&job.layout), job.options, &[]);
        for pieces in [16, 23, 31, 100] {
            let shape = Shape {
                fixed_order,
                turn: pieces as u32,
                ..common::shape(Collective::AllReduce, pieces << 10)
            };
            for member in 0..job.layout.size() {
                let mut peers = planner.plan(member, &shape).into_iter().flat_map(|task| task.to);
                assert!(
                    peers.any(|to| to / NICS != member / NICS),
                    "{member} of {servers} servers is idle: {shape:?}"
                );
            }
        }
    }
}

#[test]
fn a_scalar_takes_the_fewest_messages() {
    let job = Job::new(16, NICS, 4, Schedule::Auto);
    let mut planner = Planner::new(Arc::clone(&job.layout), job.options, &[]);
    let shape = common::shape(Collective::AllReduce, 1024);
    let receivers = (0..job.layout.size()).flat_map(|member| {
        let receivers = planner.plan(member, &shape).into_iter().flat_map(|task| task.to);
        receivers.filter(move |&to| to != member)
    });
    assert_eq!(receivers.count() as u32, 2 * (job.layout.size() - 1));
}

#[test]
fn a_plan_stays_small_when_thousands_of_servers_differ() {
    let degraded: Vec<_> = (0..4096)
        .map(|server| DegradedServer {
            server,
            permille: 500 + (server * 37 % 499) as u16,
            channels_out: 0,
            rails_out: 0,
        })
        .collect();
    let job = Job::new(4096, NICS, 32, Schedule::Tree);
    let tasks = Planner::new(job.layout, job.options, &degraded)
        .plan(0, &common::shape(Collective::AllReduce, BUCKET));
    assert!(tasks.len() < 2500);
}

#[test]
fn detours_cross_rails_only_for_many_faults_in_large_groups() {
    let crosses = |per_leaf, servers: std::ops::Range<u32>, rails: u32, non_blocking| {
        let job = Job::new(64, NICS, per_leaf, Schedule::Auto);
        let job = servers.fold(job, |job, server| job.lose(server, server % rails));
        Planner::new(job.layout, Options { non_blocking, ..job.options }, &job.degraded)
            .crosses_rails()
    };
    assert!(crosses(16, 0..8, NICS, true));
    assert!(!crosses(16, 0..8, NICS, false) && !crosses(8, 0..8, NICS, true));
    assert!(!crosses(16, 0..3, NICS, true) && !crosses(16, 0..16, 1, true));
}

/// Each member's tasks for a bucket in direct mode, with one rank in each server.
fn direct_plans(servers: u32, degraded: &[DegradedServer]) -> impl Iterator<Item = Vec<Task>> {
    let layout = Arc::new(Layout::with_unknown_leaves(0..servers));
    let options = Job::new(1, 1, 1, Schedule::Auto).options;
    let options = Options { piece_bytes: 56 << 10, processor_bound: true, ..options };
    let mut planner = Planner::new(layout, options, degraded);
    let shape = common::shape(Collective::AllReduce, BUCKET);
    (0..servers).map(move |member| planner.plan(member, &shape))
}

/// With 31 peers at a level, 64 small machines took half as long again over a bucket as they do with seven.
#[test]
fn peers_grow_with_the_logarithm_where_the_leaves_are_unknown() {
    for servers in [8, 32, 64, 128, 512] {
        for tasks in direct_plans(servers, &[]) {
            let peers = BTreeSet::from_iter(tasks.iter().flat_map(|task| task.to.clone())).len();
            assert!(peers as u32 <= 4 * servers.ilog2(), "{peers} peers among {servers} servers");
        }
    }
}

/// Uneven roots once gave a server seven times as many, and made a dead NIC cost 45% where no re-plan cost 3%.
#[test]
fn a_degraded_server_adds_few_messages_where_the_processor_is_the_limit() {
    let half = |server| DegradedServer { server, permille: 500, channels_out: 0, rails_out: 0 };
    for servers in [32, 64, 512] {
        let most_messages = |degraded: &[_]| {
            let messages = |tasks: Vec<Task>| tasks.iter().map(|task| task.to.len()).sum::<usize>();
            direct_plans(servers, degraded).map(messages).max().unwrap()
        };
        for degraded in [&[half(5)][..], &[half(5), half(6), half(20)]] {
            assert!(most_messages(degraded) <= most_messages(&[]) * 5 / 4, "{servers} servers");
        }
    }
}
