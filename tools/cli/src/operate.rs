//! The commands for a job that is running: `status`, `drain`, `undrain`, `metrics` and `trace`.

use std::io::{self, ErrorKind, IsTerminal};
use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Args;
use graywire::control::{Found, Job, Scope};
use graywire_console::{Jobs, Status, Survey, drain, handover, live, metrics, trace};

use crate::options::read_key;
use crate::{Failure, say};

/// Which job.
#[derive(Args, Clone)]
#[command(
    next_help_heading = "Which job (not needed on one of its machines, if it is the only one)"
)]
struct Whose {
    /// Its name, or the id of one of its processes [default: GRAYWIRE_JOB]
    #[arg(long, conflicts_with = "store")]
    job: Option<String>,
    /// Its store, from anywhere. Its key must be in GRAYWIRE_KEY or --key-file
    #[arg(long, value_name = "ADDRESS")]
    store: Option<String>,
    /// A file that holds its key
    #[arg(long, value_name = "FILE", requires = "store")]
    key_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct Show {
    /// Print everything, as JSON
    #[arg(long)]
    json: bool,
    /// Keep it on the screen, and refresh it every second
    #[arg(long, short, visible_alias = "live", conflicts_with = "json")]
    watch: bool,
    /// All your jobs on this machine, whatever their directories
    #[arg(long, conflicts_with_all = ["job", "store"])]
    all: bool,
    #[command(flatten)]
    whose: Whose,
}

#[derive(Args)]
pub struct Drain {
    /// HOST:INTERFACE, SWITCH:PORT, s5.n3 or rank43, or several with commas. A whole HOST can be drained too, under graywire.run
    link: String,
    #[command(flatten)]
    whose: Whose,
}

#[derive(Args)]
pub struct Metrics {
    /// Serve /metrics here, as in 127.0.0.1:9464, for this job and those that follow it
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// All your jobs on this machine, whatever their directories
    #[arg(long, conflicts_with_all = ["job", "store"])]
    all: bool,
    #[command(flatten)]
    whose: Whose,
}

#[derive(Args)]
pub struct Trace {
    /// Flight records, or directories of them. With none, the running job writes its own now
    records: Vec<PathBuf>,
    /// Where the trace goes
    #[arg(long, short, value_name = "FILE", default_value = "trace.json")]
    output: PathBuf,
    #[command(flatten)]
    whose: Whose,
}

impl Whose {
    fn wanted(&self) -> Option<String> {
        self.job.clone().or(std::env::var("GRAYWIRE_JOB").ok().filter(|it| !it.is_empty()))
    }

    fn find(&self) -> io::Result<Job> {
        self.find_one()?.1
    }

    fn find_one(&self) -> io::Result<Found> {
        match &self.store {
            Some(store) => Job::found_at(store, read_key("--store", self.key_file.as_deref())?),
            None => Job::found(self.wanted().as_deref()),
        }
    }

    /// Every job in this `scope` that these arguments could mean.
    fn find_all(&self, scope: Scope) -> io::Result<Vec<Found>> {
        match self.store {
            Some(_) => Ok(vec![self.find_one()?]),
            None => Job::find_all(
                self.wanted().filter(|_| scope != Scope::Everywhere).as_deref(),
                scope,
            ),
        }
    }

    fn survey(&self, all: bool) -> io::Result<Jobs> {
        Jobs::survey(self.find_all(if all { Scope::Everywhere } else { Scope::Latest })?)
    }
}

fn blame(error: io::Error) -> Failure {
    match error.kind() {
        ErrorKind::InvalidInput | ErrorKind::NotFound => Failure::input(error),
        _ => Failure::broken(error),
    }
}

impl Show {
    pub fn execute(self) -> Result<u8, Failure> {
        let Self { json, watch, all, whose } = self;
        match (watch, json) {
            (true, _) if !io::stdout().is_terminal() => {
                return Err(Failure::input("--watch needs a terminal"));
            }
            (true, _) => live::watch(move || Ok(whose.survey(all)?.text()))?,
            (_, true) if all => say(whose.survey(all).map_err(blame)?.to_json()),
            (_, true) => {
                let survey = whose.find().and_then(|job| Survey::take(&job)).map_err(blame)?;
                say(Status::of(&survey).to_json());
            }
            _ => say(whose.survey(all).map_err(blame)?.text()),
        }
        Ok(0)
    }
}

impl Drain {
    pub fn execute(self, drained: bool) -> Result<u8, Failure> {
        let jobs = match drain::are_physical(&self.link) {
            true => self.whose.survey(self.whose.wanted().is_none()),
            false => self.whose.find_one().and_then(|it| Jobs::survey(vec![it])),
        };
        let jobs = jobs.map_err(blame)?;
        let of_host = drained.then(|| handover::order(&jobs, &self.link)).flatten();
        say(of_host.unwrap_or_else(|| drain::order(&jobs, &self.link, drained)).map_err(blame)?);
        Ok(0)
    }
}

impl Metrics {
    pub fn execute(self) -> Result<u8, Failure> {
        let Self { listen, all, whose } = self;
        match listen {
            None => say(metrics::expose(Some(&whose.survey(all).map_err(blame)?), all)),
            Some(address) => {
                let announce = |bound| say(format_args!("serving http://{bound}/metrics"));
                // A later launch must not end the alerts of one that still runs.
                let scope = if all { Scope::Everywhere } else { Scope::Here };
                metrics::serve(address, announce, || whose.find_all(scope))?;
            }
        }
        Ok(0)
    }
}

impl Trace {
    pub fn execute(mut self) -> Result<u8, Failure> {
        if self.records.is_empty() {
            self.records = trace::request(&self.whose.find().map_err(blame)?)?;
        }
        let flights = trace::read(&self.records).map_err(Failure::input)?;
        let path = &self.output;
        std::fs::write(path, trace::merge(&flights)).map_err(Failure::file(path))?;
        let (count, path) = (flights.len(), path.display());
        say(format_args!(
            "merged {count} flight records into {path}; open it at https://ui.perfetto.dev"
        ));
        Ok(0)
    }
}
