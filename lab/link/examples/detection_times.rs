//! How long the shipped detector takes, from a fault's onset until another host has the leaf's verdict,
//! in virtual time.
//!
//! ```text
//! cargo run --release -p graywire-link --example detection_times -- [SEEDS]
//! ```

#[allow(dead_code)]
#[path = "../tests/detection/rig.rs"]
mod rig;

use graywire_link::{Config, Effect};
use graywire_wire::{Direction, Rate};

use rig::{MBIT, loss_by_size, loss_in_runs, ms, pair, time_to_verdict};

const LIMIT_MS: u64 = 3000;

fn main() {
    let seeds = std::env::args().nth(1).and_then(|it| it.parse().ok()).unwrap_or(200);
    let large = |rate| loss_by_size(rate, 1000, u32::MAX);
    let faults = [
        (400, "0.5%", Effect::loss(0.005)),
        (100, "0.5%", Effect::loss(0.005)),
        (25, "0.5%", Effect::loss(0.005)),
        (10, "0.5%", Effect::loss(0.005)),
        (8, "0.5%", Effect::loss(0.005)),
        (5, "0.5%", Effect::loss(0.005)),
        (2, "0.5%", Effect::loss(0.005)),
        (5, "5%", Effect::loss(0.05)),
        (400, "0.05%", Effect::loss(0.0005)),
        (400, "0.1%", Effect::loss(0.001)),
        (400, "5%", Effect::loss(0.05)),
        (400, "100%", Effect::CUT),
        (400, "0.5% in runs of 2", loss_in_runs(0.005, 2.0)),
        (400, "0.5% in runs of 5", loss_in_runs(0.005, 5.0)),
        (400, "0.5% in runs of 10", loss_in_runs(0.005, 10.0)),
        (400, "0.5% in runs of 50", loss_in_runs(0.005, 50.0)),
        (400, "0.5% of large frames", large(0.005)),
        (400, "2% of large frames", large(0.02)),
        (400, "half the rate", Effect::Slow { fraction: 0.5 }),
    ];
    println!(
        "| Mbit/s | Fault | Link | Median ms | 99% | Worst | Over 200 ms |\n|--:|---|---|--:|--:|--:|--:|"
    );
    for (mbit, name, effect) in faults {
        for (state, load) in [("idle", 0.0), ("60% full", 0.6), ("full", 1.0)] {
            if load == 0.6 && mbit > 25 {
                continue;
            }
            let time = |(seed, direction)| {
                let config = Config { nic_rate: Rate(mbit * MBIT), ..pair(seed) };
                let found = time_to_verdict(config, load, direction, effect, ms(LIMIT_MS));
                found.map_or(u64::MAX, |(took, _)| took.as_millis() as u64)
            };
            let directions = [Direction::Up, Direction::Down].into_iter().cycle();
            let mut times: Vec<_> = (0..seeds).zip(directions).map(time).collect();
            times.sort_unstable();
            let [median, high, worst] =
                [50, 99, 100].map(|percent| match times[(times.len() - 1) * percent / 100] {
                    u64::MAX => format!("over {LIMIT_MS}"),
                    time => time.to_string(),
                });
            let late = times.iter().filter(|&&time| time >= 200).count();
            println!(
                "| {mbit} | {name} | {state} | {median} | {high} | {worst} | {late} of {seeds} |"
            );
        }
    }
}
