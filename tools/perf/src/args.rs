use clap::ValueEnum;
use graywire::{Op, SumMode};

use crate::Error;

/// What to measure.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The collective.
    #[arg(value_enum, default_value = "all-reduce")]
    pub(crate) test: Test,
    /// The first size, such as 8, 4K or 1M.
    #[arg(short = 'b', long, default_value = "32M", value_parser = bytes)]
    minbytes: usize,
    /// The last size.
    #[arg(short = 'e', long, default_value = "32M", value_parser = bytes)]
    maxbytes: usize,
    /// What is added to each size to make the next, unless there is a factor.
    #[arg(short = 'i', long, default_value = "1M", value_parser = bytes)]
    stepbytes: usize,
    /// What each size is multiplied by to make the next.
    #[arg(short = 'f', long, default_value_t = 1)]
    stepfactor: usize,
    /// Timed calls of each size.
    #[arg(short = 'n', long, default_value_t = 20)]
    pub(crate) iters: usize,
    /// Untimed calls before those.
    #[arg(short = 'w', long = "warmup_iters", alias = "warmup-iters", default_value_t = 5)]
    pub(crate) warmup_iters: usize,
    /// The reduction.
    #[arg(short = 'o', long, value_enum, default_value = "sum")]
    pub(crate) op: Operation,
    /// The elements' type.
    #[arg(short = 'd', long, value_enum, default_value = "float")]
    pub(crate) datatype: Datatype,
    /// The root, for collectives that have one.
    #[arg(short = 'r', long, default_value_t = 0)]
    pub(crate) root: u32,
    /// 0 leaves the results unchecked.
    #[arg(short = 'c', long, default_value_t = 1)]
    pub(crate) check: u32,
    /// How floats are added [default: GRAYWIRE_SUM, or exact]
    #[arg(long, value_enum)]
    pub(crate) sum: Option<Sum>,
    /// With no launcher: how many servers this machine poses as.
    #[arg(long, default_value_t = 2)]
    pub(crate) servers: u32,
    /// With no launcher: how many ranks each has.
    #[arg(short = 'g', long, default_value_t = 2)]
    pub(crate) nics: u32,
    // It saves the copies in and out: 64 MiB among 16 lone ranks took 134 to 139 ms, against 157 to 162. It is off
    // because PyTorch cannot use such buffers. Turn it on to measure what a caller of `allocate` gets. See
    // `journal/processor-cost.md`.
    /// Have the library allocate the buffers of an all-reduce in place
    #[arg(long)]
    pub shared_buffers: bool,
    // It spares a large sum the copy in. It is off because the default should be what any buffer gets. Turn it
    // on to measure what DDP gets. See `journal/buckets.md`.
    /// Put the buffers in buckets, which a server's ranks read where they lie
    #[arg(long, conflicts_with = "shared_buffers")]
    pub(crate) buckets: bool,
    /// Also report each server's working memory, and the CPU that an idle rank uses.
    #[arg(long)]
    pub(crate) footprint: bool,
    /// Print a line of JSON for each size instead of the table.
    #[arg(long)]
    pub(crate) json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Test {
    AllReduce,
    AllGather,
    ReduceScatter,
    Broadcast,
    Reduce,
    Gather,
    Scatter,
    #[value(alias = "alltoall")]
    AllToAll,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Operation {
    Sum,
    Prod,
    Min,
    Max,
    Avg,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Datatype {
    Int8,
    Uint8,
    #[value(alias = "i32")]
    Int32,
    #[value(alias = "i64")]
    Int64,
    #[value(alias = "f16")]
    Half,
    #[value(alias = "f32")]
    Float,
    #[value(alias = "f64")]
    Double,
    #[value(alias = "bf16")]
    Bfloat16,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub(crate) enum Sum {
    Exact,
    Ordered,
}

impl From<Operation> for Op {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::Sum => Self::Sum,
            Operation::Prod => Self::Product,
            Operation::Min => Self::Min,
            Operation::Max => Self::Max,
            Operation::Avg => Self::Avg,
        }
    }
}

impl From<Sum> for SumMode {
    fn from(sum: Sum) -> Self {
        match sum {
            Sum::Exact => Self::Exact,
            Sum::Ordered => Self::Ordered,
        }
    }
}

impl Args {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let ranks = self.servers.checked_mul(self.nics);
        let problem = if self.minbytes > self.maxbytes {
            "--minbytes exceeds --maxbytes"
        } else if self.iters == 0 {
            "--iters must be at least 1"
        } else if !ranks.is_some_and(|ranks| (1..=1024).contains(&ranks)) {
            "--servers times --nics must be from 1 to 1024"
        } else {
            return Ok(());
        };
        Err(Error::Usage(problem.into()))
    }

    pub(crate) fn check_root(&self, ranks: u32) -> Result<(), Error> {
        let missing = || Error::Usage(format!("there is no rank {} to be the root", self.root));
        (self.root < ranks).then_some(()).ok_or_else(missing)
    }

    pub(crate) fn sizes(&self) -> impl Iterator<Item = usize> {
        let next = |&size: &usize| match self.stepfactor {
            0 | 1 => size.checked_add(self.stepbytes.max(1)),
            factor => size.checked_mul(factor).map(|next| next.max(1)),
        };
        std::iter::successors(Some(self.minbytes), next).take_while(|&size| size <= self.maxbytes)
    }
}

/// The name by which a value is given on the command line.
pub(crate) fn name_of(value: impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
}

fn bytes(text: &str) -> Result<usize, String> {
    let digits = text.trim_end_matches(char::is_alphabetic);
    let unit = ["", "K", "M", "G"]
        .iter()
        .position(|unit| unit.eq_ignore_ascii_case(&text[digits.len()..]));
    let bytes = unit.and_then(|unit| digits.parse::<usize>().ok()?.checked_mul(1 << (10 * unit)));
    bytes.filter(|&bytes| bytes <= 1 << 40).ok_or("expected a size such as 8, 4K, 64M or 1G".into())
}
