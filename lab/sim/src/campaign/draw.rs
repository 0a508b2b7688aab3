//! Draws a small job and its misfortunes from a seed.
//!
//! The draw is written as a scenario file, so that a seed which fails can be read, edited and run
//! with real processes. Every fault ends, so the job has no excuse for not finishing.

use fastrand::Rng;
use graywire_plan::Collective;
use graywire_scenario::{Scenario, Tensor};
use graywire_sum::Dtype;
use graywire_wire::{Topology, Wiring};

use super::Family;
use crate::caller::Script;
use crate::prelude::{Difference, Drain, InjectedMismatch, Prelude};
use crate::rng;
use crate::workload::Workload;

/// How many times longer the deadlines are in the families that outlast a hold.
const STRETCH: u32 = 8;

/// Whether `seed` draws the `twist`, and the stream to draw it from. Each has its own, so that to add
/// one changes nothing else that a seed draws.
fn twist(seed: u64, twist: &str) -> Option<Rng> {
    let mut rng = rng::stream(seed, twist, &[]);
    (rng.u32(0..5) == 0).then_some(rng)
}

/// The scenario file of `seed`, on the emulated fabric.
pub(super) fn scenario(family: Family, seed: u64) -> String {
    let mut rng = rng::stream(seed, "campaign", &[]);
    let servers = pick(&mut rng, &[1, 2, 2, 2, 3, 3, 3, 4, 5, 7]);
    let topology = Topology {
        servers,
        nics: pick(&mut rng, &[1, 2, 2, 3, 4]).min(12 / servers),
        wiring: pick(&mut rng, &[Wiring::Rail, Wiring::Packed]),
        servers_per_leaf: rng.u32(1..=servers),
        spines: rng.u32(1..=2),
    };
    let stretch = if family == Family::Long { STRETCH } else { 1 };
    let mut draw = Draw {
        topology,
        steps: rng.u32(3..=5),
        deadline_us: pick(&mut rng, &[200_000, 200_000, 300_000]) * stretch,
        link_delay_us: pick(&mut rng, &[20, 100, 250, 500]),
        rng,
    };
    let mut text = format!("seed = {}\n{}{}", seed % (1 << 63), draw.fabric(), draw.job(family));
    let step = draw.add_events(&mut text);
    if family == Family::Forgetful && draw.rng.bool() {
        let (at, span_us, kind) = (draw.onset(step), draw.span_us(), draw.pick(&["kill", "pause"]));
        text += &format!(
            "\n[[event]]\nat = \"{at}\"\nfor = \"{span_us}us\"\ntarget = \"s0,store\"\nkind = \"{kind}\"\n"
        );
    }
    if let Some(rng) = twist(seed, "early faults") {
        draw.rng = rng;
        text += "\n# The campaign counts these times from the launch, and not from the first join.";
        for _ in 0..draw.rng.u32(1..=2) {
            text += &draw.event(|draw| format!("{}us", draw.offset_us()));
        }
    }
    text
}

/// Loops of all the collectives on communicators of their own, to run beside `scenario`'s.
pub(crate) fn side_workloads(scenario: &Scenario) -> Vec<Workload> {
    let rng = &mut rng::stream(scenario.seed, "beside", &[]);
    let count = pick(rng, &[0, 0, 1, 2]);
    let mut workloads: Vec<_> =
        (0..count).map(|index| side_workload(rng, scenario, index)).collect();
    let twists = ["messages", "quarrel", "operator"].map(|name| twist(scenario.seed, name));
    if twists.iter().any(Option::is_some) {
        let workload =
            side_workload(&mut rng::stream(scenario.seed, "twists", &[]), scenario, count);
        let prelude = prelude(twists, scenario, workload.members.len() as u32);
        workloads.push(Workload { prelude, ..workload });
    }
    workloads
}

/// What unruly callers do beside `scenario`'s loop.
pub(crate) fn script(family: Family, scenario: &Scenario) -> Script {
    let rng = &mut rng::stream(scenario.seed, "unruly", &[]);
    let mut members: Vec<_> = (0..scenario.fabric.topology.ranks()).collect();
    rng.shuffle(&mut members);
    members.truncate(pick(rng, &[2, 3, 4, 12]));
    let root = rng.u32(0..members.len() as u32);
    let mut script = Script {
        seed: scenario.seed,
        members,
        collective: pick(rng, &[Collective::AllReduce, Collective::Broadcast(root)]),
        deadline: scenario.job.deadline,
        unruly_moves: pick(rng, &[0, 10, 30, 60]),
        odds: pick(rng, &[2, 5, 20]),
        resyncs: family == Family::Rejoining,
        first_side: None,
    };
    if script.resyncs && script.members.len() > 1 && rng.bool() {
        // A broadcast's root would be on one side only.
        script.collective = Collective::AllReduce;
        script.first_side = Some(rng.usize(1..script.members.len()));
    }
    script
}

fn side_workload(rng: &mut Rng, scenario: &Scenario, index: u64) -> Workload {
    let mut members: Vec<_> = (0..scenario.fabric.topology.ranks()).collect();
    rng.shuffle(&mut members);
    members.truncate(rng.usize(1..=members.len()));
    if rng.bool() {
        members.sort_unstable();
    }
    let calls: Vec<_> = (0..rng.u32(1..=3)).map(|_| side_call(rng, members.len() as u32)).collect();
    Workload {
        seed: rng.u64(..),
        name: Some(format!("beside {index}")),
        members,
        overlapping: rng.usize(1..=calls.len()),
        calls,
        sum: scenario.job.sum,
        prelude: Prelude::default(),
    }
}

fn prelude(
    [messages, mismatch, drains]: [Option<Rng>; 3],
    scenario: &Scenario,
    size: u32,
) -> Prelude {
    use Difference::*;
    let steps = u64::from(scenario.job.steps);
    let message = |rng: &mut Rng| {
        let most = pick(rng, &[0, 10, 3000, 50_000]);
        rng.usize(0..=most)
    };
    let message_bytes = |mut rng: Rng| (0..rng.u32(1..=3)).map(|_| message(&mut rng)).collect();
    let draw_mismatch = |mut rng: Rng| InjectedMismatch {
        step: rng.u64(0..steps - 1),
        odd: rng.u32(0..size),
        elements: pick(&mut rng, &[1, 100, 5000]),
        over: pick(&mut rng, &[Size, Type, Operation, Collective]),
    };
    let drain = |rng: &mut Rng| {
        let (step, link) = (rng.u64(0..steps), rng.u32(0..scenario.fabric.topology.ranks()));
        [(step, true), (step + rng.u64(1..=3), false)].map(|(step, drained)| Drain {
            step,
            through: rng.u32(0..size),
            link,
            drained,
        })
    };
    let draw_drains = |mut rng: Rng| (0..rng.u32(1..=3)).flat_map(|_| drain(&mut rng)).collect();
    Prelude {
        message_bytes: messages.map(message_bytes).unwrap_or_default(),
        mismatch: mismatch.filter(|_| size > 1).map(draw_mismatch),
        drains: drains.map(draw_drains).unwrap_or_default(),
    }
}

fn side_call(rng: &mut Rng, size: u32) -> (Collective, Tensor) {
    use Collective::*;
    let root = rng.u32(0..size);
    let (send, receive) = (Vec::new(), Vec::new());
    let collectives = [
        Barrier,
        AllReduce,
        Reduce(root),
        Broadcast(root),
        AllGather,
        ReduceScatter,
        Gather(root),
        Scatter(root),
        AllToAll { send, receive },
    ];
    let dtypes = [
        Dtype::F64,
        Dtype::F32,
        Dtype::Bf16,
        Dtype::F16,
        Dtype::I64,
        Dtype::I32,
        Dtype::I16,
        Dtype::U8,
    ];
    let (dtype, most) = (pick(rng, &dtypes), pick(rng, &[1, 20, 1000]));
    let elements = rng.usize(0..=most);
    (pick(rng, &collectives), Tensor { dtype, elements })
}

pub(super) fn pick<T: Clone>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(0..choices.len())].clone()
}

pub(super) struct Draw {
    pub rng: Rng,
    pub topology: Topology,
    pub steps: u32,
    pub deadline_us: u32,
    pub link_delay_us: u32,
}

impl Draw {
    /// Adds the usual faults to `text`, and returns the step of the last.
    pub fn add_events(&mut self, text: &mut String) -> u32 {
        // Faults that begin together are what overlapping failures are made of.
        let mut step = self.rng.u32(0..self.steps - 1);
        for _ in 0..self.pick(&[0, 1, 1, 1, 2, 2, 2, 3, 3, 4, 6]) {
            if self.rng.u32(0..3) == 0 {
                step = self.rng.u32(0..self.steps - 1);
            }
            *text += &self.event(|draw| draw.onset(step));
        }
        step
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        pick(&mut self.rng, choices)
    }

    fn fabric(&mut self) -> String {
        let Topology { servers, nics, wiring, servers_per_leaf, spines } = self.topology;
        let link_delay_us = self.link_delay_us;
        format!(
            "\n[fabric]\nservers = {servers}\nnics = {nics}\nwiring = \"{}\"\n\
             servers_per_leaf = {servers_per_leaf}\nspines = {spines}\nnic_rate = \"{}Mbit\"\n\
             link_delay = \"{link_delay_us}us\"\nframe_bytes = {}\nqueue_frames = {}\n",
            if wiring == Wiring::Rail { "rail" } else { "packed" },
            self.pick(&[100, 400, 1000]),
            self.pick(&[200, 512, 1024]),
            self.pick(&[32, 64, 256]),
        )
    }

    fn job(&mut self, family: Family) -> String {
        let (buckets, scalars) = (self.rng.u32(1..=3), self.rng.u32(0..=2));
        let buckets: Vec<_> =
            (0..buckets).map(|_| self.tensor(&[1, 10, 300, 3000, 3000, 20_000])).collect();
        let scalars: Vec<_> = (0..scalars).map(|_| self.tensor(&[1, 3])).collect();
        let (steps, gaps) = match family {
            Family::Short
            | Family::Long
            | Family::Unruly
            | Family::Rejoining
            | Family::Forgetful
            | Family::Direct
            | Family::Large => (self.steps, ["0ms", "2ms", "10ms"]),
            Family::Leisurely | Family::Patient => (self.steps + 4, ["500ms", "600ms", "700ms"]),
        };
        let deadline_us = self.deadline_us * if family == Family::Patient { STRETCH } else { 1 };
        let mut text = format!("\n[job]\nsteps = {steps}\ndeadline = \"{deadline_us}us\"\n");
        text += &format!("buckets = {buckets:?}\nscalars = {scalars:?}\n");
        text += &format!("authenticate_data = {}\n", self.rng.u32(0..8) == 0);
        let choices: [(&str, &[&str]); 8] = [
            ("compute", &gaps),
            ("jitter", &["0ms", "1ms", "5ms"]),
            ("sum", &["exact", "exact", "ordered"]),
            ("schedule", &["auto", "ring", "tree"]),
            ("striping", &["dynamic", "static"]),
            ("transport", &["go-back-n", "selective"]),
            ("detection", &["switch", "switch", "host", "off"]),
            ("detour", &["spread", "spread", "spread", "backup"]),
        ];
        for (key, values) in choices {
            text += &format!("{key} = \"{}\"\n", self.pick(values));
        }
        text
    }

    fn tensor(&mut self, sizes: &[u32]) -> String {
        let (dtype, most) =
            (self.pick(&["f64", "f32", "bf16", "f16", "i64", "i32"]), self.pick(sizes));
        format!("{dtype}[{}]", self.rng.u32(0..=most))
    }

    fn event(&mut self, onset: impl FnOnce(&mut Self) -> String) -> String {
        let (target, kind) = match self.rng.u32(0..20) {
            0..=3 => (self.process(), "kind = \"kill\"".into()),
            4..=6 => (self.process(), "kind = \"pause\"".into()),
            7..=9 => (self.process(), format!("kind = \"partition\"\n{}", self.direction())),
            10 => (self.ranks(), format!("kind = \"straggle\"\nby = \"{}us\"", self.span_us())),
            _ => (self.wires(), format!("{}\n{}", self.wire_kind(), self.direction())),
        };
        let mut text = format!(
            "\n[[event]]\nat = \"{}\"\nfor = \"{}us\"\ntarget = \"{target}\"\n{kind}\n",
            onset(self),
            self.span_us()
        );
        if self.rng.u32(0..6) == 0 {
            let mut phase_us = || self.span_us() / 4 + 1000;
            text += &format!("pattern = [\"{}us\", \"{}us\"]\n", phase_us(), phase_us());
        }
        text
    }

    /// Mostly while a step's pieces and votes are in flight, and often at its very commit.
    fn onset(&mut self, step: u32) -> String {
        let offset_us = self.offset_us();
        match self.rng.u32(0..12) {
            0..=3 => format!("step {step} + {offset_us}us"),
            4..=6 => format!("return {step}"),
            7..=8 => format!("return {step} + {}us", offset_us / 4),
            9 => format!("gap {step} + {offset_us}us"),
            // While an earlier fault is being settled, or recovered from.
            _ => format!("step {step} + {}us", self.span_us()),
        }
    }

    fn offset_us(&mut self) -> u32 {
        let hops = self.pick(&[1, 4, 12, 40]);
        self.rng.u32(0..=hops * self.link_delay_us)
    }

    /// A blink, a while, about as long as the deadline, or well past it.
    fn span_us(&mut self) -> u32 {
        let percent = self.pick(&[0..2, 2..30, 2..30, 70..105, 100..160]);
        self.rng.u32(percent.start * self.deadline_us / 100..percent.end * self.deadline_us / 100)
            + 1
    }

    fn direction(&mut self) -> String {
        format!("direction = \"{}\"", self.pick(&["up", "down", "both", "both"]))
    }

    fn process(&mut self) -> String {
        match self.rng.u32(0..8) {
            0 => "store".into(),
            1 => self.switch(),
            _ => self.ranks(),
        }
    }

    /// Often rank 0, the root of the vote.
    fn ranks(&mut self) -> String {
        let ranks = 0..self.topology.ranks();
        match self.rng.u32(0..8) {
            0..=1 => "rank0".into(),
            2..=3 => format!("s{}", self.rng.u32(0..self.topology.servers)),
            4 => format!("rank{},rank{}", self.rng.u32(ranks.clone()), self.rng.u32(ranks)),
            _ => format!("rank{}", self.rng.u32(ranks)),
        }
    }

    fn switch(&mut self) -> String {
        if self.rng.u32(0..3) == 0 {
            format!("spine{}", self.rng.u32(0..self.topology.spines))
        } else {
            format!("leaf{}", self.rng.u32(0..self.topology.leaves()))
        }
    }

    fn wires(&mut self) -> String {
        let topology = self.topology;
        match self.rng.u32(0..10) {
            0..=1 => self.switch(),
            2 => format!(
                "leaf{}-spine{}",
                self.rng.u32(0..topology.leaves()),
                self.rng.u32(0..topology.spines)
            ),
            3 => self.pick(&["access", "uplinks"]).into(),
            4 => self.ranks(),
            _ => format!(
                "s{}.n{}",
                self.rng.u32(0..topology.servers),
                self.rng.u32(0..topology.nics)
            ),
        }
    }

    fn wire_kind(&mut self) -> String {
        let rate = self.pick(&["0.005", "0.05", "0.3", "1.0"]);
        let by_us = self.pick(&[100, 2000, 30_000]);
        let (kind, keys) = match self.rng.u32(0..14) {
            0..=2 => ("loss", format!("rate = {rate}")),
            3 => ("loss", format!("rate = {rate}\nburst = 8")),
            4 => ("loss", format!("rate = {rate}\n{}_bytes = 150", self.pick(&["min", "max"]))),
            5..=6 => ("down", String::new()),
            7 => ("corrupt", format!("rate = {rate}")),
            8 => ("duplicate", format!("rate = {rate}\nby = \"{by_us}us\"")),
            9 => ("reorder", format!("rate = {rate}\nby = \"{by_us}us\"")),
            10 => ("delay", format!("by = \"{by_us}us\"")),
            11 => ("slow", format!("fraction = {}", self.pick(&[0.01, 0.1, 0.5]))),
            12 => ("incast", "senders = 8\nframes = 32\nevery = \"20ms\"".into()),
            _ => ("cross", "load = 0.2\nburst_time = \"1ms\"".into()),
        };
        format!("kind = \"{kind}\"\n{keys}").trim_end().into()
    }
}
