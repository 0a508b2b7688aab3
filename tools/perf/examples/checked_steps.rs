//! A rank that all-reduces fresh inputs, checks every element, and goes on after errors, until the standard input
//! of any rank ends. It prints a line of JSON for each call and link, with the monotonic clock in seconds.
//!
//!     checked_steps BYTES GAP_MS [shrink|mesh]
//!
//! With `-` for the gap it is idle after its first call. With `shrink`, it goes on without a server that is named.
//! With `mesh`, it first makes subgroups as a device mesh has them. It also times each start and recovery.
//! `benchmarks/machines/` starts it, with the variables that torchrun would set.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{sleep, spawn};
use std::time::Duration;

use graywire::{Communicator, Error, Event, Op, Snapshot};
use graywire_perf::{Source, Tables};
use serde_json::json;

/// When this rank last had a whole result, and only the commit was still to come.
static HELD_NS: AtomicU64 = AtomicU64::new(0);

fn seconds() -> f64 {
    graywire::now().0 as f64 / 1e9
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [bytes, gap_ms, mode @ ..] = &words[..] else {
        return Err("usage: checked_steps BYTES GAP_MS [shrink|mesh]".into());
    };
    let gap = (gap_ms != "-").then(|| gap_ms.parse().map(Duration::from_millis)).transpose()?;
    let reader = spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let mut world = timed("start", Communicator::from_env)?;
    world.observe(|_, event| match event {
        Event::Excluded { link } => println!("{}", json!({"left": link, "at": seconds()})),
        Event::Held { .. } => HELD_NS.store(graywire::now().0, Relaxed),
        Event::Verdict { firsthand: true, verdict } if verdict.fault.is_some() => {
            println!("{}", json!({"verdict": verdict, "at": seconds()}));
        }
        _ => {}
    });
    let mut step = agree_on_step(&world, 0)?;
    println!("{}", json!({"ready": seconds()}));

    let is_mesh = mode == ["mesh"] && !world.is_replacement();
    let _mesh = is_mesh.then(|| mesh(&world)).transpose()?;
    let mut tables = Tables::<f32>::new(world.size(), Op::Sum, world.sum());
    // The last element counts the ranks that want to stop.
    let mut data = vec![0.0; bytes.parse::<usize>()? / 4];
    let last = data.len() - 1;
    loop {
        tables.fill(world.rank(), step, &mut data[..last]);
        data[last] = f32::from(reader.is_finished());
        let called = seconds();
        let result = world.at_step(step as u64).all_reduce(&mut data, Op::Sum);
        let took = seconds() - called;
        let source = if result.is_ok() { Source::Everyone } else { Source::Rank(world.rank()) };
        let wrong = tables.count_wrong(source, step, 0, &data[..last]);
        let error = result.as_ref().err();
        let held = HELD_NS.load(Relaxed) as f64 / 1e9 - called;
        // Calls with no gap are being timed.
        let sent = (gap != Some(Duration::ZERO)).then(|| world.snapshot()).transpose()?;
        let line = json!({
            "step": step, "at": called, "held": held, "took": took, "wrong": wrong, "error": error,
            "frames": sent.map(|it| it.transport.frames_sent),
        });
        println!("{line}");
        step += 1;
        match (result, gap) {
            (Ok(()), _) if data[last] > 0.0 => break,
            (Ok(()), Some(gap)) => sleep(gap),
            (Ok(()), None) => {
                while !reader.is_finished() {
                    sleep(Duration::from_secs(1));
                }
            }
            (Err(Error::Failed { cause, .. }), _) if mode == ["shrink"] => {
                let server = cause.culprit().ok_or("nobody was named")?.server;
                world = timed("shrink", || world.shrink(&[server]))?;
                tables = Tables::new(world.size(), Op::Sum, world.sum());
            }
            (Err(_), _) => {
                timed("resync", || world.resync_at(0))?;
                step = agree_on_step(&world, step)?;
            }
        }
    }
    let Snapshot { transport, bytes_duplicated, .. } = world.snapshot()?;
    println!("{}", json!({"transport": transport, "bytes_duplicated": bytes_duplicated}));
    Ok(())
}

fn timed<T>(what: &str, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    let (at, result) = (seconds(), work());
    let error = result.as_ref().err();
    println!("{}", json!({"did": what, "at": at, "took": seconds() - at, "error": error}));
    result
}

/// This rank's row of eight, and its column. Each is checked by one sum.
fn mesh(world: &Communicator) -> Result<[Communicator; 2], Error> {
    let make = |kind: &str, number_of: fn(u32) -> u32| {
        let number = number_of(world.rank());
        let members = Vec::from_iter((0..world.size()).filter(|&it| number_of(it) == number));
        let group = timed(kind, || world.subgroup(&format!("{kind}{number}"), &members))?;
        let mut sum = [i64::from(world.rank())];
        group.all_reduce(&mut sum, Op::Sum)?;
        assert_eq!(sum[0], members.into_iter().map(i64::from).sum::<i64>());
        Ok::<_, Error>(group)
    };
    Ok([make("row", |it| it / 8)?, make("column", |it| it % 8)?])
}

/// The furthest step that any rank has reached.
fn agree_on_step(world: &Communicator, step: usize) -> Result<usize, Error> {
    loop {
        let mut steps = [step as i64];
        match world.all_reduce(&mut steps, Op::Max) {
            Ok(()) => return Ok(steps[0] as usize),
            Err(_) => timed("resync", || world.resync_at(0))?,
        };
    }
}
