//! The commands for a job that is running: `status`, `drain`, `undrain`, `metrics` and `trace`.

use std::io::{self, ErrorKind, IsTerminal};
use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Args;
use graywire::control::Job;
use graywire_console::{Status, Survey, drain, live, metrics, trace};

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
    #[command(flatten)]
    whose: Whose,
}

#[derive(Args)]
pub struct Drain {
    /// s5.n3 or rank43, or several with commas
    link: String,
    #[command(flatten)]
    whose: Whose,
}

#[derive(Args)]
pub struct Metrics {
    /// Serve /metrics here, as in 127.0.0.1:9464, for this job and those that follow it
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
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
    fn find(&self) -> io::Result<Job> {
        let Some(store) = &self.store else {
            let variable = std::env::var("GRAYWIRE_JOB").ok().filter(|it| !it.is_empty());
            return Job::find(self.job.as_deref().or(variable.as_deref()));
        };
        Job::at(store, read_key("--store", self.key_file.as_deref())?)
    }

    fn survey(&self) -> io::Result<Survey> {
        Survey::take(&self.find()?)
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
        let look = move || Ok(Status::of(&self.whose.survey()?));
        match (self.watch, self.json) {
            (true, _) if !io::stdout().is_terminal() => {
                return Err(Failure::input("--watch needs a terminal"));
            }
            (true, _) => live::watch(look)?,
            (_, true) => say(look().map_err(blame)?.to_json()),
            _ => say(look().map_err(blame)?.text()),
        }
        Ok(0)
    }
}

impl Drain {
    pub fn execute(self, drained: bool) -> Result<u8, Failure> {
        let job = self.whose.find().map_err(blame)?;
        say(drain::order(&job, &self.link, drained).map_err(blame)?);
        Ok(0)
    }
}

impl Metrics {
    pub fn execute(self) -> Result<u8, Failure> {
        match self.listen {
            None => say(metrics::expose(Some(&self.whose.survey().map_err(blame)?))),
            Some(address) => {
                let announce = |bound| say(format_args!("serving http://{bound}/metrics"));
                metrics::serve(address, announce, || self.whose.survey().ok())?;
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
