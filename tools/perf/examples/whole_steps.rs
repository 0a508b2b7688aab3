//! A rank that makes a training job's steps: `bf16` gradients in uneven buckets, which are all started at once.
//! It checks every element, and prints a line of JSON for each batch of calls, with the monotonic clock in seconds.
//!
//!     whole_steps BYTES PARTS STEPS
//!
//! A step is made in so many parts, one after another, for machines that cannot hold all its bytes.
//! Before the steps come two buckets that warm up, and then single calls of 25 MiB and of 4 KiB.
//! `benchmarks/machines/main_job.py` starts it, with the variables that torchrun would set.

use std::sync::{Arc, Mutex};

use graywire::{Communicator, Error, Event, Op, Time, bf16, now};
use graywire_perf::{Source, Tables};
use serde_json::json;

const BUCKET_BYTES: usize = 25 << 20;

fn seconds(time: Time) -> f64 {
    (time.0 / 1000) as f64 / 1e6
}

/// When each call of the present batch had its whole result here, by the call's number.
type Held = Arc<Mutex<Vec<(u64, f64)>>>;

struct Rank {
    world: Communicator,
    tables: Tables<bf16>,
    held: Held,
    calls: usize,
}

impl Rank {
    /// Sums the `buckets`, all at once or else one after another, and hands them back.
    fn sum(
        &mut self,
        name: &str,
        mut buckets: Vec<Vec<bf16>>,
        is_at_once: bool,
    ) -> Result<Vec<Vec<bf16>>, Error> {
        for (call, bucket) in (self.calls..).zip(&mut buckets) {
            self.tables.fill(self.world.rank(), call, bucket);
        }
        self.world.barrier()?;
        let before = self.world.snapshot()?;
        self.held.lock().expect("no holder panics").clear();
        let (began, mut returned) = (seconds(now()), Vec::new());
        if is_at_once {
            let start = |bucket| self.world.start_all_reduce(bucket, Op::Sum);
            for call in Vec::from_iter(std::mem::take(&mut buckets).into_iter().map(start)) {
                call.wait()?;
                returned.extend(call.finished_at().map(seconds));
                buckets.push(call.finish().0);
            }
        } else {
            for bucket in &mut buckets {
                self.world.all_reduce(bucket, Op::Sum)?;
                returned.push(seconds(now()));
            }
        }
        let after = self.world.snapshot()?;
        let mut held = self.held.lock().expect("no holder panics").clone();
        held.sort_by_key(|it| it.0);
        // A quick rank's checking would take cores from those that are still being timed.
        self.world.barrier()?;
        let check = |(call, it): (usize, &Vec<bf16>)| {
            self.tables.count_wrong(Source::Everyone, call, 0, it)
        };
        let line = json!({
            "batch": name, "began": began, "returned": returned,
            "held": Vec::from_iter(held.iter().map(|it| it.1)),
            "bytes": buckets.iter().map(|it| 2 * it.len()).sum::<usize>(),
            "wrong": (self.calls..).zip(&buckets).map(check).sum::<usize>(),
            "before": before.transport, "after": after.transport,
            "missed": after.frames_missed - before.frames_missed,
            "duplicated": after.bytes_duplicated - before.bytes_duplicated,
            "excluded": after.excluded,
        });
        println!("{line}");
        self.calls += buckets.len();
        Ok(buckets)
    }
}

/// Buckets of half to one and a half times DDP's size, which have so many `bytes` in all.
fn uneven_buckets(mut bytes: usize) -> Vec<Vec<bf16>> {
    let sizes = (1..).map_while(|index: usize| {
        let size = bytes.min(BUCKET_BYTES / 2 + index * 16_204_042 % BUCKET_BYTES);
        bytes -= size;
        (size > 1).then_some(size)
    });
    sizes.map(|size| vec![bf16::ZERO; size / 2]).collect()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words = std::env::args().skip(1).map(|it| it.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [bytes, parts @ 1..=usize::MAX, steps] = words[..] else {
        return Err("usage: whole_steps BYTES PARTS STEPS".into());
    };
    let began = seconds(now());
    let world = Communicator::from_env()?;
    let line = json!({"batch": "start", "began": began, "returned": [seconds(now())]});
    println!("{line}");
    let held = Held::default();
    let notes = Arc::clone(&held);
    world.observe(move |at, event| {
        if let Event::Held { seq, .. } = event {
            notes.lock().expect("no holder panics").push((*seq, seconds(at)));
        }
    });
    let tables = Tables::new(world.size(), Op::Sum, world.sum());
    let mut rank = Rank { world, tables, held, calls: 0 };
    let alike = |count: usize, bytes: usize| vec![vec![bf16::ZERO; bytes / 2]; count];

    rank.sum("warming", alike(2, BUCKET_BYTES), false)?;
    rank.sum("25 MiB", alike(3, BUCKET_BYTES), false)?;
    rank.sum("4 KiB", alike(40, 4096), false)?;
    let mut buckets = uneven_buckets(bytes / parts);
    for step in 0..steps {
        for _ in 0..parts {
            buckets = rank.sum(&format!("step {step}"), buckets, true)?;
        }
    }
    Ok(())
}
