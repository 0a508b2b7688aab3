//! The family that runs large calls as the library does: on workers, in trains, and on shared NICs.

use std::time::Duration;

use fastrand::Rng;
use graywire_plan::Collective;
use graywire_scenario::Scenario;
use graywire_wire::{Topology, Wiring};

use super::draw::{self, Draw, pick};
use crate::rng;
use crate::threading::{Start, Threading};
use crate::workload::Workload;

/// Servers, and the ranks and NICs of each. Servers of unequal sizes come from the side workloads.
const SHAPES: [(u32, u32); 16] = [
    (2, 8),
    (2, 8),
    (2, 8),
    (3, 8),
    (1, 8),
    (1, 3),
    (2, 4),
    (2, 4),
    (3, 4),
    (2, 2),
    (2, 2),
    (3, 2),
    (5, 2),
    (2, 1),
    (3, 1),
    (4, 1),
];
/// About what one piece holds. A round of a plan has one for each rank, and rounds are what is dealt.
const PIECE_BYTES: usize = 60 << 10;
/// The least that is dealt to workers in reserve, that a lone rank overwrites before the commit, and
/// that workers carry of a message.
const LARGE_BYTES: usize = 1 << 20;
/// With this much in a call, links show within two steps that they keep up.
const MEASURED_BYTES: usize = 5 << 20;

fn shape(seed: u64) -> (u32, u32) {
    pick(&mut rng::stream(seed, "large shape", &[]), &SHAPES)
}

/// How the ranks of `seed` use their threads.
pub(super) fn threading(seed: u64) -> Threading {
    let rng = &mut rng::stream(seed, "threading", &[]);
    // It would take a larger job hundreds of megabytes to prove its links.
    let can_measure = matches!(shape(seed), (2..=3, 1) | (2, 2));
    Threading {
        workers: pick(rng, &[0, 1, 1, 1, 2, 2, 3, 7]),
        start: match rng.u32(0..4) {
            0 => Start::AtOnce,
            1 | 2 if can_measure => Start::Measured,
            _ => Start::Proven,
        },
        handover: Duration::from_micros(pick(rng, &[2, 50, 1000])),
        stall_odds: pick(rng, &[5, 50, 10_000]),
        joins_cargo: rng.bool(),
    }
}

/// The scenario file of `seed`.
pub(super) fn scenario(seed: u64) -> String {
    let mut rng = rng::stream(seed, "large", &[]);
    let ((servers, nics), threading) = (shape(seed), threading(seed));
    let (servers_per_leaf, spines) = (rng.u32(1..=servers), rng.u32(1..=2));
    let (steps, link_delay_us) = (rng.u32(3..=4), pick(&mut rng, &[25, 100, 250]));
    let deadline_us = pick(&mut rng, &[200_000, 200_000, 300_000]);
    let mut text = format!(
        "seed = {}\n# The campaign adds trains, and {threading:?}\n\n\
         [fabric]\nswitches = \"plain\"\nshared_nics = true\nservers = {servers}\nnics = {nics}\n\
         wiring = \"rail\"\nservers_per_leaf = {servers_per_leaf}\nspines = {spines}\n\
         link_delay = \"{link_delay_us}us\"\nsubnets = \"{}\"\nsocket_bytes = {}\n\
         nic_rate = \"{}\"\nframe_bytes = {}\nqueue_frames = {}\n",
        seed % (1 << 63),
        pick(&mut rng, &["one", "routed", "rail"]),
        pick(&mut rng, &[212_992, 8 << 20, 8 << 20, 8 << 20]),
        pick(&mut rng, &["10Gbit", "25Gbit", "100Gbit"]),
        pick(&mut rng, &[1400, 8900, 8900]),
        pick(&mut rng, &[256, 1024, 1024]),
    );
    let round_bytes = PIECE_BYTES * (servers * nics) as usize;
    let least_bytes = match threading.start {
        Start::Measured => MEASURED_BYTES,
        _ => LARGE_BYTES.max(round_bytes + round_bytes / 4),
    };
    let mut buckets = vec![tensor(&mut rng, least_bytes, least_bytes * 3 / 2)];
    for _ in 0..pick(&mut rng, &[0, 1, 1, 2]) {
        let most_bytes = pick(&mut rng, &[100, PIECE_BYTES, LARGE_BYTES]);
        buckets.push(tensor(&mut rng, 0, most_bytes));
    }
    rng.shuffle(&mut buckets);
    text += &format!(
        "\n[job]\nsteps = {steps}\ndeadline = \"{deadline_us}us\"\nbuckets = {buckets:?}\n\
         scalars = {:?}\nauthenticate_data = true\ncompute = \"{}\"\njitter = \"{}\"\nsum = \"{}\"\n",
        Vec::from_iter(rng.bool().then_some("f32[1]")),
        pick(&mut rng, &["0ms", "2ms", "10ms"]),
        pick(&mut rng, &["0ms", "1ms", "5ms"]),
        pick(&mut rng, &["exact", "exact", "exact", "ordered"]),
    );
    let topology = Topology { servers, nics, wiring: Wiring::Rail, servers_per_leaf, spines };
    Draw { rng, topology, steps, deadline_us, link_delay_us }.add_events(&mut text);
    text + &mishap_of_trains(&mut rng::stream(seed, "trains", &[]), servers, steps)
}

/// In a third of the seeds, a fault that is rare enough to find flows still sending trains. A flow
/// that has lost anything sends single frames for a while, so the usual faults meet few trains.
fn mishap_of_trains(rng: &mut Rng, servers: u32, steps: u32) -> String {
    if rng.u32(0..3) > 0 {
        return String::new();
    }
    let late = ["reorder\"\nby = \"20us", "duplicate\"\nby = \"20us"];
    format!(
        "\n[[event]]\nat = \"step {}\"\nfor = \"50ms\"\ntarget = \"s{}\"\nkind = \"{}\"\n\
         rate = 0.01\ndirection = \"down\"\n",
        rng.u32(0..steps),
        rng.u32(0..servers),
        pick(rng, &["corrupt", "loss", late[0], late[1]]),
    )
}

fn tensor(rng: &mut Rng, least_bytes: usize, most_bytes: usize) -> String {
    let types =
        [("bf16", 2), ("bf16", 2), ("f32", 4), ("f32", 4), ("f16", 2), ("f64", 8), ("i64", 8)];
    let (dtype, width) = pick(rng, &types);
    format!("{dtype}[{}]", rng.usize(least_bytes..=most_bytes).div_ceil(width))
}

/// The usual side workloads, in which the first call and the first message are large.
pub(super) fn side_workloads(scenario: &Scenario) -> Vec<Workload> {
    let rng = &mut rng::stream(scenario.seed, "large beside", &[]);
    let mut workloads = draw::side_workloads(scenario);
    for Workload { calls, members, prelude, .. } in &mut workloads {
        let (collective, tensor) = &mut calls[0];
        if rng.bool() {
            use Collective::{AllGather, AllReduce, ReduceScatter};
            *collective = pick(rng, &[AllReduce, AllGather, ReduceScatter]);
        }
        let parts = match collective {
            Collective::AllReduce | Collective::Reduce(_) | Collective::Broadcast(_) => 1,
            _ => members.len(),
        };
        tensor.elements =
            rng.usize(LARGE_BYTES / 2..2 * LARGE_BYTES) / parts / tensor.dtype.bytes();
        prelude.message_bytes.iter_mut().take(1).for_each(|it| *it += LARGE_BYTES);
    }
    workloads
}
