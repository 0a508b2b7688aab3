//! Random traffic through random faults. `GRAYWIRE_TEST_SEEDS` says how many seeds to run.

use std::time::Duration;

use fastrand::Rng;
use graywire_multipath::Carrier;
use graywire_rdma::{DEPTH, SLOT_BYTES};
use graywire_wire::Time;

use crate::network::Network;
use crate::traffic::{PIECE_BYTES, Traffic};
use crate::wire::Weather;

const SEEDS: u64 = 60;
const ENDS: u32 = 3;

/// From a millisecond to `most_ms`, with each doubling as likely.
fn span(random: &mut Rng, most_ms: f32) -> Duration {
    Duration::from_millis(1).mul_f32(most_ms.powf(random.f32()))
}

fn weather(random: &mut Rng) -> Weather {
    let (calm, late) = (Weather::default(), span(random, 3000.0));
    match random.u32(..8) {
        0 => Weather::losing(1.0),
        1 => Weather::losing(0.005),
        2 => Weather::losing(0.1),
        3 | 4 => Weather { delay: late, ..calm },
        5 => Weather { reordering: (0.03, late), ..calm },
        6 => Weather { duplication: 0.1, reordering: (0.0, late), ..calm },
        _ => calm,
    }
}

fn change_faults(traffic: &mut Traffic, random: &mut Rng, incarnation: u32, has_stranger: bool) {
    let (network, end) = (&mut traffic.network, random.u32(..ENDS));
    network.roce.weather = weather(random);
    network.frames.weather = match random.u32(..4) {
        0 => network.roce.weather,
        1 => weather(random),
        _ => Weather::default(),
    };
    network.tampering = if has_stranger && random.u32(..4) == 0 { 0.01 } else { 0.0 };
    match random.u32(..10) {
        0 => network.ends[end as usize].paused_until = network.now + span(random, 2000.0),
        1 => network.ends[end as usize].carrier.nic().slowness = span(random, 300.0),
        2 => {
            network.ends[end as usize] = network.start(end, incarnation);
            traffic.cancel(|_, [from, _]| from == end);
        }
        _ => {}
    }
}

fn offer_traffic(traffic: &mut Traffic, random: &mut Rng) {
    let from = random.u32(..ENDS);
    let ends = [from, (from + random.u32(1..ENDS)) % ENDS];
    let is_paused = traffic.network.ends[from as usize].paused_until > traffic.network.now;
    match random.u32(..20) {
        _ if is_paused || traffic.wanted.len() > 3 * DEPTH => traffic.scribble(ends[1]),
        0 => traffic.cancel(|_, _| random.bool()),
        1 => traffic.send_foreign(ends, random.usize(..3 * SLOT_BYTES)),
        2..6 => traffic.scribble(ends[1]),
        _ => traffic.send(ends, random.usize(..PIECE_BYTES / 2)),
    }
}

/// Returns how many bytes went by RDMA, and how many queue pairs were abandoned.
fn run(seed: u64) -> (u64, u64) {
    let mut random = Rng::with_seed(seed);
    let (slots, authenticate_data) = (random.usize(40..120), random.bool());
    let mut traffic = Traffic::new(Network::new(seed, ENDS, slots, authenticate_data));
    for phase in 1..=8 {
        let pause = span(&mut random, 60.0);
        for _ in 0..20 {
            (0..random.u32(..8)).for_each(|_| offer_traffic(&mut traffic, &mut random));
            traffic.run_for(pause);
        }
        change_faults(&mut traffic, &mut random, phase, authenticate_data);
    }
    let network = &mut traffic.network;
    (network.roce.weather, network.frames.weather, network.tampering) = Default::default();
    traffic.deliver();
    traffic.run_for(Duration::from_secs(20));
    traffic.release_all();
    for end in &mut traffic.network.ends {
        let queue_pairs = end.carrier.nic().queue_pairs();
        assert!(queue_pairs <= 2 * (ENDS as usize - 1), "a queue pair was left behind");
        assert!(end.arena.free_slots() + DEPTH * queue_pairs >= slots, "a slot was left behind");
        assert_eq!((end.carrier.backlog_bytes(), end.carrier.next_wake()), (0, Time::NEVER));
    }
    let totals: graywire_transport::Counters =
        (0..ENDS as usize).map(|it| traffic.counters(it)).sum();
    (totals.rdma_bytes_sent, totals.queue_pairs_abandoned)
}

#[test]
fn no_fault_changes_a_byte_or_loses_a_packet() {
    let seeds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let (mut bytes, mut abandoned) = (0, 0);
    for seed in 0..seeds {
        let outcome = std::panic::catch_unwind(|| run(seed));
        let totals = outcome.unwrap_or_else(|_| panic!("seed {seed} failed"));
        (bytes, abandoned) = (bytes + totals.0, abandoned + totals.1);
    }
    println!("{bytes} bytes went by RDMA, and {abandoned} queue pairs were abandoned");
    assert!(bytes > seeds << 20 && abandoned > seeds, "the faults missed the queue pairs");
}
