//! A run that is taken one event at a time, so that the load of each can be counted.

use std::sync::Arc;
use std::time::Duration;

use graywire_judge::Recording;
use graywire_scenario::Scenario;
use graywire_wire::{Rank, Time};

use crate::host::Life;
use crate::process::Input;
use crate::setup::Setup;
use crate::threading::{Start, Threading};
use crate::world::{World, post};
use crate::{Error, Traffic, check_fit, new_world, run_on};

/// A job under observation. Only a scenario with `shared_nics` or a `packet_time` has its frames
/// and packets counted.
pub struct Load(World);

/// How a shrink went.
#[derive(Debug)]
pub struct Shrunk {
    /// How many ranks asked for it.
    pub asked: usize,
    /// How many were told that it had succeeded.
    pub succeeded: usize,
    /// The time until the last had its answer.
    pub took: Duration,
}

impl Load {
    /// Starts the job of `scenario`.
    pub fn new(scenario: &Scenario) -> Result<Self, Error> {
        new_world(scenario).map(Self)
    }

    /// The same, but its ranks do as the library's do on one core each: they send trains, and
    /// carry their first call in place of planning it.
    pub fn as_shipped(scenario: &Scenario) -> Result<Self, Error> {
        check_fit(scenario)?;
        let threading = Some(Threading {
            workers: 0,
            start: Start::Measured,
            handover: Duration::ZERO,
            stall_odds: u32::MAX,
            joins_cargo: true,
        });
        let setup = Setup { threading, plans_catch_up: false, ..Setup::new(scenario, &[]) };
        Ok(Self(World::new(setup)?))
    }

    /// Runs until this long after the launch, or until the job is over. Gives the counts since the
    /// last were taken, or since the first fault if that was later.
    pub fn run_until(&mut self, time: Duration) -> Result<Traffic, Error> {
        self.0.ends_by = Time::ZERO + time;
        run_on(&mut self.0, &|_| {})?;
        Ok(self.0.take_traffic())
    }

    /// Has the ranks that are running give up their steps, and shrink the job to themselves.
    pub fn shrink(&mut self) -> Result<(Shrunk, Traffic), Error> {
        let (began, world) = (self.0.now, &mut self.0);
        let hosts = world.servers.iter().flat_map(|it| &it.hosts);
        let ranks: Arc<[Rank]> =
            hosts.filter(|it| it.life == Life::Running).map(|it| it.rank).collect();
        for &rank in ranks.iter() {
            post(&mut world.servers, rank, began, Input::Shrink(Arc::clone(&ranks)));
        }
        let (mut answers, limit) = (Vec::new(), began + 2 * world.setup.scenario.job.deadline);
        while answers.len() < ranks.len() && world.now < limit {
            world.round(limit)?;
            answers.extend(world.servers.iter_mut().flat_map(|it| it.output.shrinks.drain(..)));
        }
        let succeeded = answers.iter().filter(|&&is_ok| is_ok).count();
        Ok((
            Shrunk { asked: ranks.len(), succeeded, took: world.now - began },
            world.take_traffic(),
        ))
    }

    /// Ends the job.
    pub fn finish(self) -> Recording {
        self.0.finish().0
    }
}
