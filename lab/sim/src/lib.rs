//! The shipped engine and switch, with real payload, in deterministic virtual time.
//!
//! Only the drivers differ from a run of real processes. Memory, the store and the training loop are
//! modelled, and computing takes time only in a scale model. A scenario and its seed decide everything
//! that happens, however many threads share the work.
//!
//! | Concern | Modules, from the outside in |
//! |---|---|
//! | Time, in rounds | `world`, with its `setup`; `inject` applies events, and `crew` shares out threads |
//! | The fabric | `switch`, `store`; `exchange` moves each `batch` of frames over its link |
//! | A rank | `server` with its `kernel` and `ports`, `host`, `process` with its data `threads`, their `threading` and their `sockets`, and its `view` of its peers |
//! | What it runs | `worker`, `workload`, `prelude`, the `lending` of its inputs, and an unruly `caller` |
//! | Scale models | `room` chooses one, `processor` charges for computing, and inputs are `deferred` |
//! | Large runs | `twin` and `landmarks` spare them time and memory |
//! | Checks | [`campaign`] draws faults at random, `losses` compares counters with the wire, and `traffic` counts the `load` and its `packets` |

mod attempts;
mod batch;
mod caller;
pub mod campaign;
mod crew;
mod deferred;
mod error;
mod exchange;
mod host;
mod inject;
mod kernel;
mod landmarks;
mod lending;
mod load;
mod losses;
mod packets;
mod ports;
mod prelude;
mod process;
mod processor;
mod rng;
mod room;
mod server;
mod setup;
mod sockets;
mod store;
mod switch;
mod threading;
mod threads;
mod traffic;
mod twin;
mod view;
mod worker;
mod workload;
mod world;

use graywire_judge::{Recording, Report};
use graywire_scenario::{Scale, Scenario, UNTIMED_STEPS};

pub use error::Error;
pub use load::{Load, Shrunk};
pub use losses::{Loss, audit_losses};
pub use packets::Packets;
pub use processor::Work;
use room::check_memory;
pub use room::{fit, model, timed_model};
use setup::Setup;
pub use threading::Bulk;
pub use traffic::Traffic;
use world::World;

/// Simulates `scenario`.
pub fn run(scenario: &Scenario) -> Result<Recording, Error> {
    run_watched(scenario, &|_| {})
}

/// As [`run`], telling `progress` how many steps are done whenever that grows.
pub fn run_watched(
    scenario: &Scenario,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Recording, Error> {
    let mut world = new_world(scenario)?;
    run_on(&mut world, progress)?;
    Ok(world.finish().0)
}

fn new_world(scenario: &Scenario) -> Result<World, Error> {
    check_fit(scenario)?;
    Ok(World::new(Setup::new(scenario, &[]))?)
}

fn check_fit(scenario: &Scenario) -> Result<(), Error> {
    if scenario.fabric.direct.is_some()
        && (scenario.scale != Scale::FULL || scenario.charges_computing)
    {
        return Err(Error::NoModel);
    }
    check_memory(scenario, 1)
}

fn run_on(world: &mut World, progress: &(dyn Fn(u64) + Sync)) -> Result<(), Error> {
    match world.setup.is_large {
        true => crew::on_alert(|| world.run(progress))?,
        false => world.run(progress)?,
    }
    Ok(())
}

/// What the ranks do in a [`timed_model`] of `scenario` while they have calls open, and what the
/// switches do for them, to set prices by.
pub fn count_work(scenario: &Scenario) -> Result<[Work; 2], Error> {
    let mut world = World::new(Setup::new(&timed_model(scenario), &[]))?;
    world.run(&|_| {})?;
    let mut work = Work::default();
    world.servers.iter().for_each(|server| work += server.output.work);
    Ok([work, world.switched])
}

/// Simulates `scenario` and its twin, side by side if both fit, and judges them.
pub fn report(scenario: &Scenario) -> Result<Report, Error> {
    report_watched(scenario, &|_| {}).map(|(report, _)| report)
}

/// As [`report`], telling `progress` how many of the scenario's steps are done, and with its recording.
pub fn report_watched(
    scenario: &Scenario,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<(Report, Recording), Error> {
    let mut twin = scenario.twin();
    if twin == *scenario {
        let run = run_watched(scenario, progress)?;
        return Ok((Report::new(scenario, &run, &run), run));
    }
    let is_large = room::is_large(scenario);
    if is_large {
        // In virtual time one fault-free step is much like the next.
        twin.job.steps = twin.job.steps.min(2 * UNTIMED_STEPS);
    }
    let (run_twin, run_scenario) = (|| run(&twin), || run_watched(scenario, progress));
    let (twin, run) = if is_large {
        let run = run_scenario()?;
        (twin::within(scenario, &run, twin.job.steps).map_or_else(run_twin, Ok), Ok(run))
    } else if check_memory(scenario, 2).is_err() {
        (run_twin(), run_scenario())
    } else {
        rayon::join(run_twin, run_scenario)
    };
    let run = run?;
    Ok((Report::new(scenario, &twin?, &run), run))
}
