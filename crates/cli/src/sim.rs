//! `graywire sim`.

use clap::Args;
use graywire_judge::Report;

use crate::Failure;
use crate::options::{Output, Source};
use crate::progress::Display;

#[derive(Args)]
pub struct Sim {
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    output: Output,
}

impl Sim {
    pub fn execute(self) -> Result<u8, Failure> {
        let scenario = self.source.load(None)?;
        self.output.check()?;
        let display = Display::new("scenario", scenario.job.steps.into());
        let progress = |done| display.advance(done, "");
        let report = if self.output.wants_history() {
            let twin = graywire_sim::run(&scenario.twin()).map_err(Failure::input)?;
            let run = graywire_sim::run_watched(&scenario, &progress).map_err(Failure::input)?;
            self.output.write_history(|| run.history(&scenario))?;
            Report::new(&scenario, &twin, &run)
        } else {
            graywire_sim::report_watched(&scenario, &progress).map_err(Failure::input)?
        };
        drop(display);
        self.output.deliver(&report)
    }
}
