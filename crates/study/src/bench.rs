//! Runs scenarios one after another, and shares twins between them.

use std::collections::BTreeMap;

use graywire_judge::{Recording, Report, Twin};
use graywire_lab::{Farewell, Lab, Program, Setup};
use graywire_scenario::{Limits, Scenario};

/// What runs a scenario.
pub enum Driver {
    /// Virtual time.
    Simulator,
    /// Real processes on this machine, started through this program.
    Lab(Program),
}

/// Why a run gave no report.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It could not be simulated.
    #[error(transparent)]
    Simulator(#[from] graywire_sim::Error),
    /// Its processes could not be run.
    #[error(transparent)]
    Lab(#[from] graywire_lab::Error),
}

/// A driver, and the twins that it has run lately.
pub struct Bench {
    driver: Driver,
    runs_per_twin: u32,
    /// By fingerprint, each with the number of runs that it has served.
    twins: BTreeMap<String, (Twin, u32)>,
}

impl Bench {
    /// A machine's speed drifts, so a twin serves `runs_per_twin` runs and is then run afresh.
    pub fn new(driver: Driver, runs_per_twin: u32) -> Self {
        Self { driver, runs_per_twin, twins: BTreeMap::new() }
    }

    /// What a scenario must fit in.
    pub fn limits(&self) -> Option<Limits> {
        matches!(self.driver, Driver::Lab(_)).then(|| graywire_lab::limits(1))
    }

    /// Runs and judges `scenario`.
    pub fn report(&mut self, scenario: &Scenario) -> Result<Report, Error> {
        let (twin, fingerprint) = (scenario.twin(), Twin::fingerprint(scenario));
        let run = self.record(scenario)?;
        if twin == *scenario {
            return Ok(Report::new(scenario, &run, &run));
        }
        // A twin that fell behind would spoil every run beside it.
        if let Some((earlier, served)) = self.twins.get_mut(&fingerprint)
            && earlier.machine_kept_up
            && *served < self.runs_per_twin
        {
            *served += 1;
            return Ok(Report::beside(scenario, earlier.clone(), &run));
        }
        let report = Report::new(scenario, &self.record(&twin)?, &run);
        self.twins.insert(fingerprint, (report.twin.clone(), 1));
        Ok(report)
    }

    fn record(&self, scenario: &Scenario) -> Result<Recording, Error> {
        let Driver::Lab(program) = &self.driver else {
            return Ok(graywire_sim::run(scenario)?);
        };
        let mut lab = Lab::open(Setup::new(program.clone()), scenario)?;
        let run = lab.run(scenario, &mut |_| {});
        lab.close(&Farewell::Done(None));
        Ok(run?.recording)
    }
}
