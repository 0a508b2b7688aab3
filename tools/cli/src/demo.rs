//! `graywire demo`, whose scenarios are in the program, so that it needs no checkout.

use clap::Args;
use clap::builder::{PossibleValue, PossibleValuesParser};
use graywire_lab::Program;

use crate::Failure;
use crate::options::{Changes, Output, Source};
use crate::run::Run;
use crate::sim::Sim;

macro_rules! scenarios {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../scenarios/", $name, ".toml")))),*]
    };
}

const SCENARIOS: [(&str, &str); 7] = scenarios![
    "demo",
    "gray-link",
    "dead-link",
    "flapping",
    "congestion",
    "killed-rank",
    "sick-switch"
];

#[derive(Args)]
pub struct Demo {
    /// Which scenario. All but the first have 64 ranks, and need many cores or else --sim
    #[arg(default_value = "demo", value_parser = names())]
    name: String,
    /// Run it in deterministic virtual time
    #[arg(long)]
    sim: bool,
    /// Print its file, to edit for `graywire run`, and do not run it
    #[arg(long)]
    print: bool,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    output: Output,
}

/// Each scenario's first line says what it is.
fn names() -> PossibleValuesParser {
    let summary = |text: &'static str| text.lines().next().unwrap_or("").trim_start_matches("# ");
    SCENARIOS.map(|(name, text)| PossibleValue::new(name).help(summary(text))).into()
}

impl Demo {
    pub fn execute(self, program: Program) -> Result<u8, Failure> {
        let found = SCENARIOS.iter().find(|(name, _)| *name == self.name);
        let (_, text) = found.ok_or_else(|| Failure::input("there is no such scenario"))?;
        if self.print {
            crate::say(text);
            return Ok(0);
        }
        let source = || Source::built_in(text, self.changes.clone());
        if self.sim {
            return Sim::of(source(), self.output).execute();
        }
        let (report, status) = Run::of(source(), self.output).measure(program)?;
        if report.why_no_evidence().is_none() {
            return Ok(status);
        }
        crate::say(
            "\nThis machine had too little processor time to show what the fault costs. Here is the \
             same scenario simulated,\nwith the same engine and switches, and no charge for computing:",
        );
        Ok(status.max(Sim::of(source(), Output::default()).execute()?))
    }
}
