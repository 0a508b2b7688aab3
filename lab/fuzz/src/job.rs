//! Four engines and their leaf, with a meddler between them.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::*;
use graywire_plan::{Collective, Layout};
use graywire_sum::{Dtype, Op, SumMode};
use graywire_switch::{NextHop, Role, Switch};
use graywire_transport::Recovery;
use graywire_wire::{Rank, Rate, Time, Topology, Wiring, frame};

use crate::KEY;
use crate::forge::Hop;
use crate::meddler::{Intercepted, Interceptor};
use crate::same_process::SameProcess;
use crate::tape::Tape;

pub(crate) const TOPOLOGY: Topology =
    Topology { servers: 2, nics: 2, wiring: Wiring::Packed, servers_per_leaf: 2, spines: 0 };
const RANKS: Rank = 4;
pub(crate) const RATE: Rate = Rate(100_000_000);
const FRAME_BYTES: usize = 1024;
const QUEUE_FRAMES: u32 = 128;
/// Every message takes one tick.
const TICK: Duration = Duration::from_millis(1);
const TICKS: u32 = 100;
const DEADLINE: Duration = Duration::from_millis(80);

/// Someone without the key reads every frame and adds any, in a job that authenticates payload.
/// Every sum must be right and on time, and no link may leave service.
pub fn stranger(input: &[u8]) {
    let job = Job::run(input, false);
    assert_eq!(job.sums, RANKS, "a call did not succeed");
    for engine in &job.engines {
        assert_eq!(engine.snapshot().faulty, [], "a link left service");
    }
}

/// Someone with the key adds frames, messages within servers, and entries of the log. They can break
/// any promise but that nothing panics, hangs or runs out of memory.
pub fn insider(input: &[u8]) {
    Job::run(input, true);
}

pub(crate) struct Job {
    now: Time,
    pub engines: Vec<Engine>,
    leaf: Box<Switch>,
    in_flight: Vec<Intercepted>,
    elements: usize,
    has_insider: bool,
    /// How many all-reduces have succeeded.
    sums: u32,
}

impl Job {
    pub fn run(input: &[u8], has_insider: bool) -> Self {
        let mut tape = Tape(input);
        let mut job = Self::new(&mut tape, has_insider);
        // These make the job send what it sends only in trouble.
        let [drain_at, abandon_at] = [(); 2].map(|()| u32::from(tape.byte() / 2));
        let mut meddler = Interceptor::new(tape, has_insider);
        for tick in 1..=TICKS {
            job.now = job.now + TICK;
            if has_insider && tick == drain_at {
                job.engines[0].drain(job.now, 3, true, 1);
            }
            if has_insider && tick == abandon_at {
                job.engines[1].abandon(job.now, GroupId::WORLD);
            }
            for parcel in std::mem::take(&mut job.in_flight) {
                (meddler.precede(&parcel).into_iter()).for_each(|forgery| job.deliver(forgery));
                job.deliver(parcel);
            }
            job.turn();
        }
        job
    }

    fn new(tape: &mut Tape<'_>, has_insider: bool) -> Self {
        let (detection, at_leaf) = tape.pick(&[
            (Detection::Switch, graywire_switch::DetectionMode::Counters),
            (Detection::Host, graywire_switch::DetectionMode::Off),
        ]);
        let policy = Policy {
            detection,
            transport: tape.pick(&[Recovery::Selective, Recovery::GoBackN]),
            authenticate_data: !has_insider,
            ..Policy::default()
        };
        Self {
            now: Time::ZERO,
            engines: (0..RANKS).map(|rank| engine(rank, policy)).collect(),
            leaf: Box::new(leaf(at_leaf)),
            in_flight: Vec::new(),
            elements: tape.pick(&[700, 1, 0, 9000]),
            has_insider,
            sums: 0,
        }
    }

    fn deliver(&mut self, Intercepted { hop, mut bytes }: Intercepted) {
        let now = self.now;
        match hop {
            Hop::Up(port) => {
                if let Some(NextHop::One(port)) = self.leaf.ingress(now, port, &bytes)
                    && self.leaf.egress(now, port, &mut bytes, 0)
                {
                    self.send(Hop::Down(port), bytes);
                }
            }
            Hop::Down(rank) => {
                if let Some(engine) = self.engines.get_mut(rank as usize) {
                    engine.carrier(0).handle_frame(now, &bytes);
                }
            }
            Hop::Local(from, to) => {
                if let Some((&head, body)) = bytes.split_first_chunk() {
                    let body = body.to_vec().into();
                    self.engines[to as usize].handle_local(now, from, Packet { head, body });
                }
            }
            Hop::Log => (self.engines.iter_mut()).for_each(|it| it.handle_entry(now, &bytes)),
        }
    }

    fn send(&mut self, hop: Hop, bytes: Vec<u8>) {
        self.in_flight.push(Intercepted { hop, bytes });
    }

    fn turn(&mut self) {
        let (now, mut out) = (self.now, [0; FRAME_BYTES + frame::MAX_OVERHEAD_BYTES]);
        while let Some(made) = self.leaf.poll_frame(now, |_| 0, &mut out) {
            if made.crossbar {
                self.leaf.egress(now, made.port, &mut out[..made.length], 0);
            } else {
                self.send(Hop::Down(made.port), out[..made.length].to_vec());
            }
        }
        for (rank, at) in (0..RANKS).zip(0..) {
            self.engines[at].advance(now);
            while let Some((to, Packet { head, body })) = self.engines[at].poll_local() {
                self.send(Hop::Local(rank, to), [&head[..], &body].concat());
            }
            while let Some((_, length)) = self.engines[at].poll_frame(now, 0, &mut out) {
                self.send(Hop::Up(rank), out[..length].to_vec());
            }
            while let Some(append) = self.engines[at].poll_append() {
                self.send(Hop::Log, append.value);
            }
            while let Some(completion) = self.engines[at].poll_completion() {
                self.complete(rank, completion);
            }
            while self.engines[at].poll_event().is_some() {}
        }
    }

    fn complete(&mut self, rank: Rank, completion: Completion) {
        let elements = self.elements;
        match (completion.result, completion.buffers) {
            (Ok(Done::Joined { .. }), _) => {
                for request in requests(rank, elements) {
                    self.engines[rank as usize].submit(self.now, GroupId::WORLD, request, DEADLINE);
                }
            }
            (Ok(Done::Finished), Some(buffer))
                if !self.has_insider && buffer.input().len() == 4 * elements =>
            {
                assert!(buffer.input() == floats(0.75, elements).input(), "a sum is wrong");
                self.sums += 1;
            }
            _ => {}
        }
    }
}

fn floats(value: f32, elements: usize) -> Box<dyn Buffers> {
    Box::new(value.to_le_bytes().repeat(elements))
}

/// An all-reduce whose partial sums need residuals, and a message to the next rank.
pub(crate) fn requests(rank: Rank, elements: usize) -> [Request; 3] {
    let call = Call {
        collective: Collective::AllReduce,
        elements,
        dtype: Dtype::F32,
        op: Op::Sum,
        sum: SumMode::Exact,
        step: None,
    };
    let input = floats([1e30, 0.5, -1e30, 0.25][rank as usize], elements);
    [
        Request::Collective(call, input),
        Request::Send { to: (rank + 1) % RANKS, tag: 0, buffers: floats(1.0, 5) },
        Request::Receive { from: None, tag: 0, buffers: floats(0.0, 5) },
    ]
}

pub(crate) fn config(rank: Rank, policy: Policy) -> Config {
    Config {
        rank,
        incarnation: 0,
        ended_from: 0,
        unannounced: Vec::new(),
        predecessors_stopped: false,
        retry_in_place: false,
        map: Arc::new(NicMap::one_each(Arc::new(Layout::uniform(
            TOPOLOGY.servers,
            TOPOLOGY.nics,
            2,
        )))),
        key: KEY,
        policy,
        network: Network {
            fabric: Some(TOPOLOGY),
            rate: Some(RATE),
            link_delay: TICK,
            frame_bytes: FRAME_BYTES,
            queue_bytes: QUEUE_FRAMES as usize * FRAME_BYTES,
            cross_rail: true,
            uplinks: graywire_engine::Uplinks::NonBlocking,
            has_wires: true,
            scale: Default::default(),
        },
    }
}

pub(crate) fn engine(rank: Rank, policy: Policy) -> Engine {
    let neighbours = Arc::new(SameProcess);
    let mut engine =
        Engine::new(config(rank, policy), Arc::new(PrivateHeap), neighbours, Time::ZERO);
    engine.submit(Time::ZERO, GroupId::WORLD, Request::Join, DEADLINE);
    engine
}

fn leaf(detection: graywire_switch::DetectionMode) -> Switch {
    let config = graywire_switch::SwitchConfig {
        topology: TOPOLOGY,
        role: Role::Leaf(0),
        key: KEY,
        boot: 0,
        nic_rate: RATE,
        uplink_rate: RATE,
        link_delay: TICK,
        frame_bytes: FRAME_BYTES,
        queue_frames: QUEUE_FRAMES,
        detection,
        plain: None,
    };
    Switch::new(config, Time::ZERO).expect("it has four ports")
}
