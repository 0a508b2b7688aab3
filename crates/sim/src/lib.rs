//! The shipped engine and switch, with real payload, in deterministic virtual time.
//!
//! Only the drivers differ from a run of real processes. Memory, the store and the training loop are
//! modelled, and computing takes no time. A scenario and its seed decide everything that happens,
//! however many threads share the work.

mod audit;
mod batch;
pub mod campaign;
mod host;
mod luck;
mod server;
mod setup;
mod store;
mod strike;
mod switch;
mod worker;
mod workload;
mod world;

use graywire_judge::{Recording, Report};
use graywire_link::Misfit;
use graywire_scenario::Scenario;

pub use audit::{Loss, audit_losses};
use setup::Setup;
use world::World;

/// A rank's buffers, and its share of the pieces in flight, in halves of one step's bytes.
const HALF_STEPS_PER_RANK: u64 = 3;
const ENGINE_BYTES: u64 = 1 << 20;

/// Why a scenario cannot be simulated.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A switch has no room for what is asked of it.
    #[error(transparent)]
    Misfit(#[from] Misfit),
    /// This machine has none.
    #[error(
        "simulating every byte of job.buckets on fabric.servers x fabric.nics ranks needs about \
         {} GiB of memory, and {} GiB are free", .needed_bytes >> 30, .free_bytes >> 30
    )]
    Memory {
        /// What the simulation would take.
        needed_bytes: u64,
        /// What the machine has.
        free_bytes: u64,
    },
}

/// Simulates `scenario`.
pub fn run(scenario: &Scenario) -> Result<Recording, Error> {
    run_watched(scenario, &|_| {})
}

/// As [`run`], telling `progress` how many steps are done whenever that grows.
pub fn run_watched(scenario: &Scenario, progress: &dyn Fn(u64)) -> Result<Recording, Error> {
    check_memory(scenario, 1)?;
    let mut world = World::new(Setup::new(scenario, &[]))?;
    world.run(progress)?;
    Ok(world.finish().0)
}

/// Simulates `scenario` and its twin, side by side if both fit, and judges them.
pub fn report(scenario: &Scenario) -> Result<Report, Error> {
    report_watched(scenario, &|_| {})
}

/// As [`report`], telling `progress` how many of the scenario's steps are done.
pub fn report_watched(
    scenario: &Scenario,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Report, Error> {
    let twin = scenario.twin();
    if twin == *scenario {
        let run = run_watched(scenario, progress)?;
        return Ok(Report::new(scenario, &run, &run));
    }
    let (run_twin, run_scenario) = (|| run(&twin), || run_watched(scenario, progress));
    let (twin, run) = match check_memory(scenario, 2) {
        Ok(()) => rayon::join(run_twin, run_scenario),
        Err(_) => (run_twin(), run_scenario()),
    };
    Ok(Report::new(scenario, &twin?, &run?))
}

fn check_memory(scenario: &Scenario, runs: u64) -> Result<(), Error> {
    let rank_bytes =
        (scenario.job.step_bytes() / 2).saturating_mul(HALF_STEPS_PER_RANK) + ENGINE_BYTES;
    let needed_bytes =
        rank_bytes.saturating_mul(runs * u64::from(scenario.fabric.topology.ranks()));
    match free_bytes() {
        Some(free_bytes) if needed_bytes > free_bytes => Err(Error::Memory {
            needed_bytes,
            free_bytes,
        }),
        _ => Ok(()),
    }
}

fn free_bytes() -> Option<u64> {
    let table = std::fs::read_to_string("/proc/meminfo").ok()?;
    let line = table
        .lines()
        .find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}
