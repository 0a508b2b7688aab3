//! Times small calls one by one, for their median and their slowest 1%. `benchmarks/race/small.py` starts it.
//!
//!     each_call CALLS KIND:BYTES...
//!
//! It prints a line of JSON for each kind, with each call's time on its slowest rank. That script lists the kinds.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use graywire::{Communicator, Error, Op};
use serde_json::json;

const WARMING_CALLS: usize = 200;
/// How long the ranks compute before a call that is `spaced`.
const GAP: Duration = Duration::from_millis(2);
const LARGE_ELEMENTS: usize = 25 << 18;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut words = std::env::args().skip(1);
    let calls = words.next().ok_or("usage: each_call CALLS KIND:BYTES...")?.parse()?;
    let world = Communicator::from_env()?;
    for word in words {
        let (kind, bytes) = word.split_once(':').ok_or("a case is KIND:BYTES")?;
        let elements = bytes.parse::<usize>()? / 4;
        let (mut samples_us, wrong) = match kind {
            "beside" => beside_large_calls(&world, || time(&world, "spaced", elements, calls))?,
            _ => time(&world, kind, elements, calls)?,
        };
        let mut wrong = [wrong];
        world.all_reduce(&mut samples_us, Op::Max)?;
        world.all_reduce(&mut wrong, Op::Sum)?;
        if world.rank() == 0 {
            println!("{}", json!({"in_place": {"samples_us": samples_us, "wrong": wrong[0]}}));
        }
    }
    Ok(())
}

/// Gives each call's time, and how many of their results were wrong.
fn time(
    world: &Communicator,
    kind: &str,
    elements: usize,
    calls: usize,
) -> Result<(Vec<f64>, i64), Error> {
    let (rank, ranks) = (world.rank() as f32, world.size() as f32);
    let (mut samples_us, mut wrong) = (Vec::new(), 0);
    let (mut data, mut part) = (vec![0.0; elements], vec![0.0; elements / ranks as usize]);
    for call in 0..WARMING_CALLS + calls {
        let term = (call % 1000) as f32 + 0.25;
        let sum = ranks * (term + (ranks - 1.0) / 2.0);
        data.fill(term + rank);
        part.fill(term);
        if kind == "spaced" {
            let until = Instant::now() + GAP;
            while Instant::now() < until {}
        }
        let began = Instant::now();
        let (found, right) = match kind {
            "barrier" => world.barrier().map(|()| (&[][..], 0.0))?,
            "all-reduce" | "spaced" => {
                world.all_reduce(&mut data, Op::Sum).map(|()| (&data[..], sum))?
            }
            "broadcast" => world.broadcast(&mut data, 0).map(|()| (&data[..], term))?,
            "all-gather" => world.all_gather(&part, &mut data).map(|()| (&data[..], term))?,
            "reduce-scatter" => {
                world.reduce_scatter(&data, &mut part, Op::Sum).map(|()| (&part[..], sum))?
            }
            "async" | "async-8" => {
                let start = |_| world.start_all_reduce(data.clone(), Op::Sum);
                for pending in Vec::from_iter((0..if kind == "async" { 1 } else { 8 }).map(start)) {
                    let result;
                    (data, result) = pending.finish();
                    result?;
                }
                (&data[..], sum)
            }
            _ => return Err(Error::Invalid(format!("there is no kind {kind}"))),
        };
        samples_us.push(began.elapsed().as_secs_f64() * 1e6);
        wrong += found.iter().filter(|&&it| it != right).count() as i64;
    }
    Ok((samples_us.split_off(WARMING_CALLS), wrong))
}

/// Does `work` while another thread all-reduces 25 MiB on another communicator, with no pause.
fn beside_large_calls<T>(
    world: &Communicator,
    work: impl FnOnce() -> Result<T, Error>,
) -> Result<T, Error> {
    let other = world.subgroup("large", &Vec::from_iter(0..world.size()))?;
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let large = scope.spawn(|| {
            let mut data = vec![0.0_f32; LARGE_ELEMENTS];
            while data[0] == 0.0 {
                data[0] = f32::from(is_over.load(Relaxed));
                other.all_reduce(&mut data, Op::Sum)?;
            }
            Ok(())
        });
        let result = work();
        is_over.store(true, Relaxed);
        large.join().expect("the large calls do not panic").and(result)
    })
}
