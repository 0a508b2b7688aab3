//! What a small all-reduce costs in the state machines, with no socket under them.
//!
//!     cargo run --release -p graywire-engine --example small_calls -- [BYTES [CALLS]]
//!
//! Four servers of one rank and two NICs run on one thread, as in direct mode but with no probes.
//! It prints the time of all four together. Time in the job is virtual, so every run does the same,
//! and `valgrind --tool=callgrind` counts its instructions however busy the machine is.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use graywire_engine::{
    Board, Call, Completion, Config, Detection, Engine, GroupId, Interfaces, Neighbours, Network,
    NicMap, Policy, PrivateHeap, Request,
};
use graywire_plan::{Collective, Layout};
use graywire_sum::{Dtype, Op, SumMode};
use graywire_wire::{Key, Rank, Time};

const RANKS: u32 = 4;
const HOP: Duration = Duration::from_micros(20);

struct Alone;

impl Neighbours for Alone {}

impl Board for Alone {
    fn publish(&self, _: usize, _: u64) {}
    fn word_of(&self, _: Rank, _: usize) -> u64 {
        0
    }
}

struct Job {
    map: Arc<NicMap>,
    engines: Vec<Engine>,
    /// Each rank's frames that are on their way, each with the index of its NIC.
    frames: Vec<Vec<(usize, Vec<u8>)>>,
    wakes: Vec<Time>,
    room: Vec<u8>,
    now: Time,
    turns: u64,
}

impl Job {
    fn new() -> Self {
        let layout = Arc::new(Layout::with_unknown_leaves(0..RANKS));
        let interfaces =
            Vec::from_iter((0..RANKS).map(|_| Interfaces { names: vec![0, 1], preferred: 0 }));
        let (map, now) = (Arc::new(NicMap::new(layout, &interfaces)), Time(1_000_000_000));
        let network = Network {
            fabric: None,
            rate: None,
            link_delay: Duration::from_micros(25),
            frame_bytes: 8800,
            queue_bytes: 4 << 20,
            cross_rail: true,
            uplinks: Default::default(),
            has_wires: true,
            scale: Default::default(),
        };
        let policy =
            Policy { detection: Detection::Off, authenticate_data: true, ..Policy::default() };
        let engine = |rank| {
            let config = Config::first(rank, map.clone(), Key([1; 16]), policy, network);
            let mut engine = Engine::new(config, Arc::new(PrivateHeap), Arc::new(Alone), now);
            engine.reserve_workers();
            engine
        };
        let engines = (0..RANKS).map(engine).collect();
        let (frames, wakes) = (vec![Vec::new(); RANKS as usize], vec![now; RANKS as usize]);
        Self { map, engines, frames, wakes, room: vec![0; 9000], now, turns: 0 }
    }

    /// Has every rank make a request, and runs until all have ended.
    fn run(&mut self, request: impl Fn() -> Request) -> Vec<Completion> {
        for engine in &mut self.engines {
            engine.submit(self.now, GroupId::WORLD, request(), Duration::from_secs(60));
        }
        self.wakes.fill(self.now);
        let mut ended = Vec::new();
        while ended.len() < self.engines.len() {
            let arrived = Vec::from_iter(self.frames.iter_mut().map(std::mem::take));
            for (rank, frames) in arrived.into_iter().enumerate() {
                if !frames.is_empty() || self.wakes[rank] <= self.now {
                    self.turn(rank, frames, &mut ended);
                }
            }
            self.now = self.now + HOP;
        }
        ended
    }

    fn turn(&mut self, rank: usize, frames: Vec<(usize, Vec<u8>)>, ended: &mut Vec<Completion>) {
        let (engine, now) = (&mut self.engines[rank], self.now);
        frames.iter().for_each(|(nic, frame)| engine.carrier(*nic).handle_frame(now, frame));
        engine.advance(now);
        for nic in 0..2 {
            while let Some((to, length)) = engine.poll_frame(now, nic, &mut self.room) {
                let rank = self.map.rank_of(to);
                let nic = usize::from(self.map.endpoints_of(rank)[1] == to);
                self.frames[rank as usize].push((nic, self.room[..length].to_vec()));
            }
        }
        while engine.poll_event().is_some() {}
        ended.extend(std::iter::from_fn(|| engine.poll_completion()));
        engine.coalesce_interval();
        self.wakes[rank] = engine.next_wake();
        self.turns += 1;
    }
}

fn main() {
    let number = |place, usual| {
        std::env::args().nth(place).map_or(usual, |it| it.parse().expect("a whole number"))
    };
    let (elements, calls): (usize, usize) = (number(1, 4096) / 4, number(2, 10_000));
    let (collective, sum) = (Collective::AllReduce, SumMode::Exact);
    let call = Call { collective, elements, dtype: Dtype::F32, op: Op::Sum, sum, step: None };
    let multiples = |of: u32| {
        Vec::from_iter((0..elements).flat_map(|it| (it as f32 * of as f32).to_le_bytes()))
    };
    let (input, expected, mut job) = (multiples(1), multiples(RANKS), Job::new());
    assert!(job.run(|| Request::Join).iter().all(|it| it.result.is_ok()));
    let (began, turns) = (Instant::now(), job.turns);
    for _ in 0..calls {
        for ended in job.run(|| Request::Collective(call.clone(), Box::new(input.clone()))) {
            let output = ended.buffers.and_then(|it| (it as Box<dyn Any>).downcast().ok());
            assert!(ended.result.is_ok() && output.is_some_and(|it: Box<Vec<u8>>| *it == expected));
        }
    }
    let (micros, turns) = (began.elapsed().as_secs_f64() * 1e6, (job.turns - turns) as f64);
    println!("{:.1} us and {:.1} turns a call", micros / calls as f64, turns / calls as f64);
}
