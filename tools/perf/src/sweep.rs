//! One rank's part in the sweep.

use std::any::Any;
use std::time::{Duration, Instant};

use graywire::{Call, Communicator, Op, Request, bf16, f16};

use crate::args::Datatype;
use crate::data::{Number, Tables};
use crate::footprint::{self, Footprint};
use crate::table::{Row, Table, Timing};
use crate::trial::{Memory, Trial};
use crate::{Args, Error};

/// Small calls are timed back to back, in batches whose buffers come to this, so that the barrier
/// before each batch counts for little.
const BATCH_BYTES: usize = 1 << 20;

struct Sweep<'a, T> {
    args: &'a Args,
    world: &'a Communicator,
    tables: Tables<T>,
    calls: usize,
    /// The most private memory that this rank has been seen to use beyond its buffers.
    working_bytes: u64,
}

pub fn run(args: &Args, world: &Communicator) -> Result<bool, Error> {
    args.check_root(world.size())?;
    let world = &world.with_sum(args.sum.map_or(world.sum(), Into::into));
    match args.datatype {
        Datatype::Int8 => Sweep::<i8>::run(args, world),
        Datatype::Uint8 => Sweep::<u8>::run(args, world),
        Datatype::Int32 => Sweep::<i32>::run(args, world),
        Datatype::Int64 => Sweep::<i64>::run(args, world),
        Datatype::Half => Sweep::<f16>::run(args, world),
        Datatype::Float => Sweep::<f32>::run(args, world),
        Datatype::Double => Sweep::<f64>::run(args, world),
        Datatype::Bfloat16 => Sweep::<bf16>::run(args, world),
    }
}

impl<'a, T: Number> Sweep<'a, T> {
    fn run(args: &'a Args, world: &'a Communicator) -> Result<bool, Error> {
        let tables = Tables::new(world.size(), args.op.into(), world.sum());
        let mut sweep = Self { args, world, tables, calls: 0, working_bytes: 0 };
        let mut table = Table::begin(args, world);
        for bytes in args.sizes() {
            let trial = Trial::new(
                args.test,
                bytes / size_of::<T>(),
                world.rank(),
                world.size(),
                args.root,
            );
            table.add(&Row {
                bytes: trial.whole_elements * size_of::<T>(),
                count: trial.elements,
                out_of_place: sweep.time(&trial, false)?,
                in_place: sweep.time(&trial, true)?,
            });
        }
        let footprint = args.footprint.then(|| Footprint::measure(world, sweep.working_bytes));
        Ok(table.end(footprint.transpose()?))
    }

    fn time(&mut self, trial: &Trial, in_place: bool) -> Result<Timing, Error> {
        let batch = (BATCH_BYTES / (trial.whole_elements * size_of::<T>()).max(1))
            .clamp(1, self.args.iters);
        let mut memories: Vec<_> =
            (0..batch).map(|_| trial.allocate::<T>(in_place, (self.world, self.args))).collect();
        let (mut samples_us, mut cpu_us, mut wrong) = (Vec::new(), [0.0], [0]);
        for (calls, is_timed) in [(self.args.warmup_iters, false), (self.args.iters, true)] {
            for _ in 0..calls.div_ceil(batch) {
                let times = self.run_batch(trial, &mut memories, &mut wrong[0])?;
                let [took, cpu] = times.map(|it| it.as_secs_f64() * 1e6 / batch as f64);
                if is_timed {
                    samples_us.push(took);
                    cpu_us[0] += cpu;
                }
            }
        }
        drop(memories);
        if self.args.footprint {
            self.working_bytes = self.working_bytes.max(footprint::own_bytes()?);
        }
        self.world.all_reduce(&mut samples_us, Op::Max)?;
        self.world.all_reduce(&mut wrong, Op::Sum)?;
        self.world.all_reduce(&mut cpu_us, Op::Avg)?;
        let cpu_us = cpu_us[0] / samples_us.len() as f64;
        Ok(Timing { samples_us, cpu_us, wrong: (self.args.check > 0).then_some(wrong[0]) })
    }

    /// Returns the time that the calls took, and the processor time.
    #[allow(clippy::vec_box, reason = "a request takes its buffers in a box")]
    fn run_batch(
        &mut self,
        trial: &Trial,
        memories: &mut Vec<Box<Memory<T>>>,
        wrong: &mut i64,
    ) -> Result<[Duration; 2], Error> {
        let Self { args, world, tables, .. } = &*self;
        let first = self.calls;
        (first..).zip(&mut *memories).for_each(|(call, memory)| trial.fill(tables, call, memory));
        let (collective, elements) = (trial.collective.clone(), trial.elements);
        let call = Call {
            collective,
            elements,
            dtype: T::DTYPE,
            op: args.op.into(),
            sum: world.sum(),
            step: None,
        };

        world.barrier()?;
        let (cpu_before, start) = (footprint::cpu_time()?, Instant::now());
        let run =
            |memory| world.run_for(Request::Collective(call.clone(), memory as _), Duration::MAX);
        let handles: Vec<_> = memories.drain(..).map(run).collect();
        let times = [start.elapsed(), footprint::cpu_time()? - cpu_before];
        // Those who finish first must not take memory bandwidth from the rest by checking.
        world.barrier()?;

        for (call, handle) in (first..).zip(handles) {
            handle.wait()?;
            let buffers = handle.take_buffers().map(|buffers| buffers as Box<dyn Any>);
            let memory = buffers.and_then(|buffers| buffers.downcast().ok());
            let memory: Box<Memory<T>> =
                memory.ok_or(std::io::Error::other("a call kept its buffers"))?;
            if args.check > 0 {
                *wrong += trial.count_wrong(tables, call, &memory) as i64;
            }
            memories.push(memory);
        }
        self.calls += memories.len();
        Ok(times)
    }
}
