//! `graywire sweep` and `graywire compare`.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use clap::Args;
use graywire_lab::Program;
use graywire_scenario::{Options, Scenario};
use graywire_study::{Bench, Comparison, Driver, Part, Trial};

use crate::Failure;
use crate::progress::Display;

const DEFAULT_BASE: &str = include_str!("../../../scenarios/compare.toml");

/// How the runs are made.
#[derive(Args)]
struct Runs {
    /// The seeds to run, both ends included
    #[arg(long, default_value = "1..3", value_name = "A..B", value_parser = parse_seeds)]
    seeds: RangeInclusive<u64>,
    /// Change one key, as in job.transport=selective
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Use virtual time in place of real processes
    #[arg(long)]
    sim: bool,
    /// Run the twin afresh after this many runs. One that fell behind is never used again
    #[arg(long, value_name = "RUNS", default_value_t = 10)]
    twin_every: u32,
}

#[derive(Args)]
pub struct Sweep {
    /// The scenario file
    file: PathBuf,
    #[command(flatten)]
    runs: Runs,
    /// Write each run's figures here, as they come
    #[arg(long, value_name = "OUT.json")]
    json: Option<PathBuf>,
}

#[derive(Args)]
pub struct Compare {
    /// A scenario whose fabric and job to use [default: 4 servers of 8 NICs at 400 Mbit/s]
    file: Option<PathBuf>,
    #[command(flatten)]
    runs: Runs,
    /// Run only these of loss, kinds, striping, storm and envelope
    #[arg(long, value_name = "PART", value_delimiter = ',')]
    only: Vec<Part>,
    /// Where the tables, plots and figures go
    #[arg(long, value_name = "DIR", default_value = "comparison")]
    out: PathBuf,
    /// Keep the cases that are already there, and run the rest
    #[arg(long)]
    resume: bool,
}

impl Runs {
    fn bench(&self, program: Program) -> Bench {
        let driver = match self.sim {
            true => Driver::Simulator,
            false => Driver::Lab(program),
        };
        Bench::new(driver, self.twin_every)
    }

    fn load(
        &self,
        file: Option<&Path>,
        bench: &Bench,
        also: &[String],
    ) -> Result<Scenario, Failure> {
        let options =
            Options { seed: None, set: [&self.set, also].concat(), limits: bench.limits() };
        Ok(match file {
            Some(file) => Scenario::load(file, &options)?,
            None => Scenario::parse(DEFAULT_BASE, &options)?,
        })
    }

    /// Runs `scenario` with every seed, and shows `each` the sweep so far.
    fn sweep(
        &self,
        bench: &mut Bench,
        mut scenario: Scenario,
        mut each: impl FnMut(&graywire_study::Sweep) -> Result<(), Failure>,
    ) -> Result<graywire_study::Sweep, Failure> {
        let mut sweep = graywire_study::Sweep::default();
        for seed in self.seeds.clone() {
            scenario.seed = seed;
            sweep.0.push(Trial::new(&bench.report(&scenario)?));
            each(&sweep)?;
        }
        Ok(sweep)
    }
}

impl Sweep {
    pub fn execute(self, program: Program) -> Result<u8, Failure> {
        let mut bench = self.runs.bench(program);
        let scenario = self.runs.load(Some(&self.file), &bench, &[])?;
        let save = |sweep: &graywire_study::Sweep| match &self.json {
            Some(path) => write(path, &serde_json::to_string(sweep).map_err(Failure::broken)?),
            None => Ok(()),
        };
        save(&Default::default())?;
        let (first, last) = self.runs.seeds.clone().into_inner();
        let display = Display::new("seeds", (last - first).saturating_add(1));
        let sweep = self.runs.sweep(&mut bench, scenario, |sweep| {
            display.advance(sweep.0.len() as u64, &format!("{} kept up", sweep.kept_up()));
            save(sweep)
        })?;
        drop(display);
        crate::say(&sweep);
        Ok(u8::from(!sweep.held()))
    }
}

impl Compare {
    pub fn execute(self, program: Program) -> Result<u8, Failure> {
        let (mut bench, file) = (self.runs.bench(program), self.file.as_deref());
        let mut comparison = self.begin(self.runs.load(file, &bench, &[])?)?;
        let is_wanted = |part: &&Part| self.only.is_empty() || self.only.contains(part);
        let mut work = Vec::new();
        for part in Part::ALL.iter().filter(is_wanted) {
            for case in part.cases(&comparison.base) {
                let mut scenario = self.runs.load(file, &bench, &case.design.settings())?;
                case.trouble.strike(&mut scenario)?;
                work.push((case, scenario));
            }
        }
        self.publish(&comparison)?;
        let display = Display::new("cases", work.len() as u64);
        for (done, (case, scenario)) in (0..).zip(work) {
            display.advance(done, &format!("{}: {}", case.trouble, case.design));
            if comparison.sweep(&case).is_none() {
                let sweep = self.runs.sweep(&mut bench, scenario, |_| Ok(()))?;
                comparison.sweeps.push((case, sweep));
                self.publish(&comparison)?;
            }
        }
        drop(display);
        crate::say(comparison.markdown());
        Ok(0)
    }

    fn begin(&self, base: Scenario) -> Result<Comparison, Failure> {
        fs::create_dir_all(&self.out).map_err(Failure::file(&self.out))?;
        let path = &self.out.join("results.json");
        if !self.resume || !path.exists() {
            let sweeps = Vec::new();
            return Ok(Comparison { base, sweeps });
        }
        let text = fs::read_to_string(path).map_err(Failure::file(path))?;
        let earlier: Comparison = serde_json::from_str(&text).map_err(Failure::file(path))?;
        let mut trials = earlier.sweeps.iter().flat_map(|(_, sweep)| &sweep.0);
        match earlier.base == base && trials.all(|trial| trial.simulated == self.runs.sim) {
            true => Ok(earlier),
            false => Err(Failure::file(path)(
                "--resume needs the same fabric and job, and the same choice of --sim",
            )),
        }
    }

    fn publish(&self, comparison: &Comparison) -> Result<(), Failure> {
        let json = serde_json::to_string(comparison).map_err(Failure::broken)?;
        write(&self.out.join("results.json"), &json)?;
        write(&self.out.join("README.md"), &comparison.markdown())?;
        (comparison.plots().iter()).try_for_each(|(name, svg)| write(&self.out.join(name), svg))
    }
}

fn write(path: &Path, text: &str) -> Result<(), Failure> {
    fs::write(path, text).map_err(Failure::file(path))
}

fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    match (first.parse(), last.trim_start_matches('=').parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("expected a seed, or a range such as 1..20"),
    }
}
