//! The `[job]` table.

use std::time::Duration;

use graywire_engine::{Detour, Striping};
use graywire_plan::Schedule;
use graywire_sum::{Dtype, SumMode};
use graywire_transport::Recovery;
use serde::{Deserialize, Serialize};

use crate::document::Keys;
use crate::{Error, Fabric, Limits};

/// The first steps warm caches and connections up: they are checked, but not timed.
pub const UNTIMED_STEPS: u32 = 2;

const MAX_ELEMENTS: usize = 1 << 36;
const MAX_TENSORS: usize = 1 << 16;
/// What a rank's process needs for each byte of a step: the buffer, and the engine's share.
const BYTES_PER_STEP_BYTE: u64 = 2;
const PROCESS_BYTES: u64 = 8 << 20;

/// A training loop's traffic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// How many steps must succeed.
    pub steps: u32,
    /// The gap before each step.
    pub compute: Duration,
    /// The most that is added to a rank's gap, drawn afresh each time.
    pub jitter: Duration,
    /// How long a call may take.
    pub deadline: Duration,
    /// All-reduces that overlap.
    pub buckets: Vec<Tensor>,
    /// All-reduces that follow the buckets, one after another.
    pub scalars: Vec<Tensor>,
    /// How floats are added.
    pub sum: SumMode,
    /// The shape of the trees.
    pub schedule: Schedule,
    /// How a server's NICs share its traffic.
    pub striping: Striping,
    /// How lost frames are repaired.
    pub transport: Recovery,
    /// Who watches the links.
    pub detection: Detection,
    /// Where a faulty link's traffic goes.
    pub detour: Detour,
    /// Whether payload is authenticated too, and not just checksummed.
    ///
    /// It gains what real NICs have by default, that nobody on the path can change a sum. It is off because the
    /// emulated fabric has no strangers, and it takes two to three times the transport's work. Turn it on to test
    /// the tag, or to include its cost. See `journal/hostile-input.md`.
    pub authenticate_data: bool,
    /// Whether real ranks have the library allocate their buffers.
    ///
    /// It saves the copies in and out: `floor.toml` took 1.26 to 1.28 floors, against 1.47 to 1.50. It is off
    /// because PyTorch cannot use such buffers, so a run would flatter what training gets. Turn it on to stand for a
    /// caller of `allocate`. See `journal/processor-cost.md`.
    pub shared_buffers: bool,
}

/// One all-reduce's buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tensor {
    /// The elements' type.
    pub dtype: Dtype,
    /// How many there are.
    pub elements: usize,
}

/// Who watches the links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Detection {
    /// The switches, from counters at both ends of each link.
    Switch,
    /// The hosts, from end-to-end evidence.
    Host,
    /// Nobody.
    Off,
    /// The switches, by a plain threshold on drops of any cause: kept for comparison.
    ///
    /// It gains nothing, and is not the default because it takes a full queue for a bad wire. Choose it only to show
    /// that. See `journal/detector.md`.
    Naive,
}

impl From<Detection> for graywire_engine::Detection {
    fn from(detection: Detection) -> Self {
        match detection {
            Detection::Switch | Detection::Naive => Self::Switch,
            Detection::Host => Self::Host,
            Detection::Off => Self::Off,
        }
    }
}

impl Tensor {
    /// The buffer's size.
    pub fn bytes(self) -> usize {
        self.elements * self.dtype.bytes()
    }
}

impl Job {
    pub(crate) fn read(
        keys: &Keys<'_>,
        fabric: &Fabric,
        limits: Option<Limits>,
    ) -> Result<Self, Error> {
        keys.allow(&[
            "steps",
            "compute",
            "jitter",
            "deadline",
            "buckets",
            "scalars",
            "sum",
            "schedule",
            "striping",
            "transport",
            "detection",
            "detour",
            "authenticate_data",
            "shared_buffers",
        ])?;
        let bucket = Tensor { dtype: Dtype::F32, elements: 262_144 };
        let detection = match (keys.choice("detection")?, fabric.direct) {
            (Some(Detection::Naive), Some(_)) => {
                return Err(keys.error("detection", "plain switches judge nothing"));
            }
            // As in the library, the hosts judge if the switches cannot.
            (None | Some(Detection::Switch), Some(_)) => Detection::Host,
            (chosen, _) => chosen.unwrap_or(Detection::Switch),
        };
        let transport = fabric.direct.map_or(Recovery::GoBackN, |_| Recovery::default());
        let job = Self {
            steps: keys.whole("steps", 1..=10_000_000)?.unwrap_or(30),
            compute: (keys.duration("compute")?).unwrap_or(Duration::from_millis(200)),
            jitter: keys.duration("jitter")?.unwrap_or_default(),
            deadline: keys.period("deadline")?.unwrap_or(Duration::from_secs(5)),
            buckets: read_tensors(keys, "buckets")?.unwrap_or(vec![bucket]),
            scalars: read_tensors(keys, "scalars")?.unwrap_or_default(),
            sum: keys.choice("sum")?.unwrap_or_default(),
            schedule: keys.choice("schedule")?.unwrap_or_default(),
            striping: keys.choice("striping")?.unwrap_or_default(),
            transport: keys.choice("transport")?.unwrap_or(transport),
            detection,
            detour: keys.choice("detour")?.unwrap_or_default(),
            authenticate_data: keys.choice("authenticate_data")?.unwrap_or_default(),
            shared_buffers: keys.choice("shared_buffers")?.unwrap_or_default(),
        };
        if job.tensors().next().is_none() {
            return Err(keys.error("buckets", "a step needs a bucket or a scalar"));
        }
        if let Some(limits) = limits {
            job.check_memory(fabric, limits).map_err(|why| keys.error("buckets", why))?;
        }
        Ok(job)
    }

    /// A step's collectives, in the order of their calls.
    pub fn tensors(&self) -> impl Iterator<Item = Tensor> + Clone + '_ {
        self.buckets.iter().chain(&self.scalars).copied()
    }

    /// What each rank contributes to one step.
    pub fn step_bytes(&self) -> u64 {
        self.tensors().map(|tensor| tensor.bytes() as u64).sum()
    }

    fn check_memory(&self, fabric: &Fabric, limits: Limits) -> Result<(), String> {
        let topology = fabric.topology;
        let ranks = topology.servers.div_ceil(limits.machines.max(1)) * topology.nics;
        let each = self.step_bytes() * BYTES_PER_STEP_BYTE + PROCESS_BYTES;
        let needed = each.saturating_mul(ranks.into());
        if needed <= limits.memory_bytes {
            return Ok(());
        }
        let gib = |bytes: u64| bytes as f64 / f64::from(1 << 30);
        Err(format!(
            "{ranks} ranks (fabric.servers x fabric.nics) need about {:.1} GiB of memory, and this \
             machine has {:.1}; use smaller buckets, fewer servers, more machines or `graywire sim`",
            gib(needed),
            gib(limits.memory_bytes)
        ))
    }
}

fn read_tensors(keys: &Keys<'_>, key: &str) -> Result<Option<Vec<Tensor>>, Error> {
    let Some(runs) = keys.list(key, parse_run)? else {
        return Ok(None);
    };
    if runs.iter().map(|run| run.0).sum::<usize>() > MAX_TENSORS {
        return Err(keys.error(key, format_args!("more than {MAX_TENSORS} in a step")));
    }
    let copies = |(count, tensor)| std::iter::repeat_n(tensor, count);
    Ok(Some(runs.into_iter().flat_map(copies).collect()))
}

/// Reads `f32[8]` or `3 x f32[8]`.
fn parse_run(text: &str) -> Result<(usize, Tensor), String> {
    let parse = || {
        let (count, tensor) = text.split_once(['x', '*']).unwrap_or(("1", text));
        let (name, elements) = tensor.trim().strip_suffix(']')?.split_once('[')?;
        let dtype = match name.trim() {
            "f64" => Dtype::F64,
            "f32" => Dtype::F32,
            "bf16" => Dtype::Bf16,
            "f16" => Dtype::F16,
            "i64" => Dtype::I64,
            "i32" => Dtype::I32,
            _ => return None,
        };
        let count: usize = count.trim().parse().ok()?;
        let elements: usize = elements.trim().replace('_', "").parse().ok()?;
        (count <= MAX_TENSORS && elements <= MAX_ELEMENTS)
            .then_some((count, Tensor { dtype, elements }))
    };
    parse().ok_or_else(|| {
        format!(
            "expected \"f32[1000]\" or \"3 x bf16[1000]\", of f64, f32, bf16, f16, i64 or i32, \
             found \"{text}\""
        )
    })
}
