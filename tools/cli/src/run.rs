//! `graywire run` and `graywire launch`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::Args;
use graywire_judge::{Report, Twin};
use graywire_lab::{ExitSummary, Lab, Program, Setup};
use graywire_scenario::Scenario;

use crate::Failure;
use crate::options::{Output, Site, Source, read_json};
use crate::progress::Display;

/// A twin that a lost machine has spoilt is run again, this often at most.
const TWIN_TRIES: usize = 3;
/// What a socket needs to ride out a descheduled reader at the shipped scenarios' rates.
const SOCKET_BYTES: u64 = 4 << 20;

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    output: Output,
    /// Take the twin's times from an earlier report on this scenario, and do not run it
    #[arg(long, value_name = "REPORT.json")]
    twin: Option<PathBuf>,
    #[command(flatten)]
    site: Site,
}

#[derive(Args)]
pub struct Launch {
    #[command(flatten)]
    source: Source,
    /// How often to restart a rank that fails by itself. One that an event kills always restarts
    #[arg(long, value_name = "N", default_value_t = 0)]
    max_restarts: u32,
    /// What each rank runs
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    site: Site,
}

impl Run {
    pub fn of(source: Source, output: Output) -> Self {
        Self { source, output, twin: None, site: Site::default() }
    }

    pub fn execute(self, program: Program) -> Result<u8, Failure> {
        self.measure(program).map(|(_, status)| status)
    }

    /// Returns the report that it has delivered, and the exit status.
    pub fn measure(self, program: Program) -> Result<(Report, u8), Failure> {
        let (setup, scenario) = self.site.prepare(&self.source, program, None)?;
        self.output.check()?;
        let twin =
            self.twin.as_deref().map(|path| read_twin(path, &scenario, false)).transpose()?;
        let report = take_part(setup, &scenario, |lab| {
            let report = self.lead(lab, &scenario, twin)?;
            serde_json::to_string(&report).map(Some).map_err(Failure::broken)
        })?;
        let report: Report =
            serde_json::from_str(&report.unwrap_or_default()).map_err(Failure::broken)?;
        if report.host_load.frames_missed + report.twin.host_load.frames_missed > 0
            && !report.machine_kept_up
        {
            advise_on_sockets();
        }
        self.output.deliver(&report).map(|status| (report, status))
    }

    fn lead(
        &self,
        lab: &mut Lab,
        scenario: &Scenario,
        earlier: Option<Twin>,
    ) -> Result<Report, Failure> {
        let twin = match earlier {
            Some(earlier) => Err(earlier),
            None => Ok(run_twin(lab, scenario)?),
        };
        let display = Display::new("scenario", scenario.job.steps.into());
        let run = lab.run(scenario, &mut |progress| display.show(progress))?;
        run.failure.iter().for_each(|why| display.print(&format!("The job cannot go on: {why}.")));
        self.output.write_history(|| run.recording.history(&run.scenario))?;
        let has_twin_stopped = twin.as_ref().is_ok_and(|twin| twin.failure.is_some());
        let mut report = match twin {
            Ok(twin) => Report::new(&run.scenario, &twin.recording, &run.recording),
            Err(earlier) => Report::beside(&run.scenario, earlier, &run.recording),
        };
        // The judge takes a lost machine for an event, but nobody asked for it.
        report.stalled |= !report.finished && run.has_lost_machine;
        // Conditions that the job got through do not excuse its twin.
        report.stalled |=
            has_twin_stopped && (report.finished || scenario.twin().events.is_empty());
        Ok(report)
    }
}

fn run_twin(lab: &mut Lab, scenario: &Scenario) -> Result<graywire_lab::Run, Failure> {
    for _ in 0..TWIN_TRIES {
        let display = Display::new("twin", scenario.job.steps.into());
        let twin = lab.run_twin(scenario, &mut |progress| display.show(progress))?;
        twin.failure
            .iter()
            .for_each(|why| display.print(&format!("The twin cannot go on: {why}.")));
        if twin.scenario == scenario.twin() || twin.failure.is_some() {
            return Ok(twin);
        }
        let history = twin.recording.history(&twin.scenario);
        let findings = graywire_judge::check(&history, twin.recording.slack);
        if let Some(violation) = findings.inexact.iter().chain(&findings.disagreed).next() {
            return Err(Failure::broken(format!(
                "in a twin that lost a process, {}",
                violation.what
            )));
        }
    }
    Err(Failure::broken("every try at a fault-free twin lost a process or a machine"))
}

/// The one cause of falling behind that a setting cures.
fn advise_on_sockets() {
    let limit = std::fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap_or_default();
    if limit.trim().parse().is_ok_and(|bytes: u64| bytes < SOCKET_BYTES) {
        crate::remark(format_args!(
            "Larger socket buffers may help: sysctl -w net.core.rmem_max={SOCKET_BYTES}"
        ));
    }
}

pub fn read_twin(path: &Path, scenario: &Scenario, simulated: bool) -> Result<Twin, Failure> {
    let report: Report = read_json(path)?;
    if report.simulated == simulated && report.twin.fingerprint == Twin::fingerprint(scenario) {
        return Ok(report.twin);
    }
    let kind = if simulated { "simulated" } else { "real" };
    let problem = format!("--twin needs a {kind} run with this fabric, job and conditions");
    Err(Failure::file(path)(problem))
}

impl Launch {
    pub fn execute(self, program: Program) -> Result<u8, Failure> {
        let launch = graywire_lab::Launch {
            command: Program(self.command),
            max_restarts: self.max_restarts,
        };
        let (setup, scenario) = self.site.prepare(&self.source, program, Some(launch))?;
        let display = Display::new("launch", 0);
        take_part(setup, &scenario, |lab| {
            let run = lab.run(&scenario, &mut |progress| display.show(progress))?;
            run.failure.map_or(Ok(None), |why| Err(Failure::broken(why)))
        })?;
        Ok(0)
    }
}

/// Has machine 0 `lead` and the others follow, and gives each of them the leader's result.
fn take_part(
    setup: Setup,
    scenario: &Scenario,
    lead: impl FnOnce(&mut Lab) -> Result<Option<String>, Failure>,
) -> Result<Option<String>, Failure> {
    let exit_summary = match setup.cluster.as_ref().filter(|cluster| cluster.machine != 0) {
        Some(cluster) => graywire_lab::follow(&setup, cluster, scenario)?,
        None => {
            let mut lab = Lab::open(setup, scenario)?;
            let exit_summary = match lead(&mut lab) {
                Ok(report) => ExitSummary::Done(report),
                Err(Failure { status, message }) => ExitSummary::Failed { status, message },
            };
            lab.close(&exit_summary);
            exit_summary
        }
    };
    match exit_summary {
        ExitSummary::Done(report) => Ok(report),
        ExitSummary::Failed { status, message } => Err(Failure { status, message }),
    }
}
