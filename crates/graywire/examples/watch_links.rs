//! A rank that all-reduces for ever, and prints each link that it leaves, with the monotonic clock.
//!
//!     watch_links ELEMENTS GAP_MS
//!
//! `benchmarks/direct-links/` starts it, with the variables that torchrun would set.

use std::error::Error;
use std::time::Duration;

use graywire::{Communicator, Event, Op};

fn main() -> Result<(), Box<dyn Error>> {
    let numbers: Vec<usize> =
        std::env::args().skip(1).map(|word| word.parse()).collect::<Result<_, _>>()?;
    let [elements, gap_ms] = numbers[..] else {
        return Err("usage: watch_links ELEMENTS GAP_MS".into());
    };
    let world = Communicator::from_env()?;
    world.observe(|at, event| {
        if let Event::Excluded { link } = event {
            println!("left {link} {}", at.0);
        }
    });
    let mut gradients = vec![0.0_f32; elements];
    world.all_reduce(&mut gradients, Op::Sum)?;
    println!("ready");
    loop {
        std::thread::sleep(Duration::from_millis(gap_ms as u64));
        world.all_reduce(&mut gradients, Op::Sum)?;
    }
}
