//! Options that several commands share.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use clap::Args;
use graywire::Key;
use graywire_console::page;
use graywire_judge::{History, Report};
use graywire_lab::{Cluster, KEY_VARIABLE, Launch, Program, Setup};
use graywire_scenario::{Limits, Options, Scenario};
use serde::de::DeserializeOwned;

use crate::Failure;

/// Which scenario.
#[derive(Args)]
pub struct Source {
    /// The scenario file
    file: PathBuf,
    #[arg(skip)]
    text: Option<&'static str>,
    #[command(flatten)]
    changes: Changes,
}

/// How the scenario is to differ from its file.
#[derive(Args, Clone)]
pub struct Changes {
    /// Use this seed in place of the file's
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Change one key, as in job.transport=selective or event.0.rate=0.05
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl Source {
    pub fn built_in(text: &'static str, changes: Changes) -> Self {
        Self { file: PathBuf::new(), text: Some(text), changes }
    }

    pub fn load(&self, limits: Option<Limits>) -> Result<Scenario, Failure> {
        let options = Options { seed: self.changes.seed, set: self.changes.set.clone(), limits };
        Ok(match self.text {
            Some(text) => Scenario::parse(text, &options)?,
            None => Scenario::load(&self.file, &options)?,
        })
    }
}

/// Where the findings go.
#[derive(Args, Default)]
pub struct Output {
    /// Write the report here, as JSON
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
    /// Write every rank's calls and returns to this directory, for `graywire check`
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    #[command(flatten)]
    pictures: Pictures,
}

/// The report, for the eye.
#[derive(Args, Default)]
pub struct Pictures {
    /// Write the report here, as a self-contained page
    #[arg(long, value_name = "OUT.html")]
    html: Option<PathBuf>,
    /// Write that page's chart of step times here
    #[arg(long, value_name = "OUT.svg")]
    svg: Option<PathBuf>,
}

impl Pictures {
    pub fn write(&self, report: &Report) -> Result<(), Failure> {
        if let Some(path) = &self.html {
            fs::write(path, page::html(report)).map_err(Failure::file(path))?;
        }
        if let Some(path) = &self.svg {
            fs::write(path, page::svg(report)).map_err(Failure::file(path))?;
        }
        Ok(())
    }
}

impl Output {
    /// Refuses a path that would only fail once the run is over.
    pub fn check(&self) -> Result<(), Failure> {
        let is_missing = |parent: &Path| parent != Path::new("") && !parent.is_dir();
        let Pictures { html, svg } = &self.pictures;
        for (option, path) in [("--report", &self.report), ("--html", html), ("--svg", svg)] {
            if let Some(path) = path
                && (path.is_dir() || path.parent().is_some_and(is_missing))
            {
                let problem = format!("{option} needs a file in a directory that exists");
                return Err(Failure::file(path)(problem));
            }
        }
        if let Some(path) = &self.history
            && path.ancestors().any(|it| it.exists() && !it.is_dir())
        {
            return Err(Failure::file(path)("--history needs a directory"));
        }
        Ok(())
    }

    pub fn write_history(&self, history: impl FnOnce() -> History) -> Result<(), Failure> {
        self.history.as_deref().map_or(Ok(()), |directory| write_history(directory, &history()))
    }

    /// Shows and writes the report, and gives the exit status that it calls for.
    pub fn deliver(&self, report: &Report) -> Result<u8, Failure> {
        crate::say(report);
        if let Some(path) = &self.report {
            fs::write(path, report.to_json()).map_err(Failure::file(path))?;
        }
        self.pictures.write(report)?;
        Ok(u8::from(!report.held() || report.stalled))
    }
}

pub fn write_history(directory: &Path, history: &History) -> Result<(), Failure> {
    let write = || {
        fs::create_dir_all(directory)?;
        let mut file = BufWriter::new(File::create(directory.join("history.jsonl"))?);
        history.write(&mut file)?;
        file.flush()
    };
    write().map_err(Failure::file(directory))
}

/// Where the processes run.
#[derive(Args, Default)]
#[command(next_help_heading = "Several machines (run the same command once on each)")]
pub struct Site {
    /// Every machine's name or address, in one order on all: a,b,c or @FILE
    #[arg(long, value_name = "LIST", requires = "machine")]
    machines: Option<String>,
    /// This machine's place in that list, from 0. Machine 0 coordinates
    #[arg(long, value_name = "INDEX", requires = "machines")]
    machine: Option<u32>,
    /// The first port to use; a run takes one for each rank and switch, and 8 more
    #[arg(long, default_value_t = 10_000, requires = "machines")]
    port: u16,
    /// A file that holds the machines' shared secret, in place of GRAYWIRE_KEY
    #[arg(long, value_name = "FILE", requires = "machines")]
    key_file: Option<PathBuf>,
    /// Use etcd in place of the embedded store
    #[arg(long, value_name = "etcd://HOST:PORT,...")]
    store: Option<String>,
    /// The largest datagram to send [default: the largest that needs no fragments]
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(576..=65_507))]
    datagram_bytes: Option<u16>,
}

impl Site {
    /// Checks everything that can be checked before a process starts.
    pub fn prepare(
        &self,
        source: &Source,
        program: Program,
        launch: Option<Launch>,
    ) -> Result<(Setup, Scenario), Failure> {
        check_variables()?;
        let store = self.store.as_deref().map(str::parse::<graywire_store::Address>).transpose();
        let store = store.map_err(|error| Failure::input(format_args!("--store: {error}")))?;
        let cluster = self.machines.as_deref().map(|list| self.cluster(list)).transpose()?;
        let mut limits =
            graywire_lab::limits(cluster.as_ref().map_or(1, |it| it.machines.len() as u32));
        if launch.is_some() {
            // The scenario's buckets say nothing of the command's.
            limits.memory_bytes = u64::MAX;
        }
        let setup = Setup {
            cluster,
            launch,
            store,
            datagram_bytes: self.datagram_bytes.map(Into::into),
            ..Setup::new(program)
        };
        Ok((setup, source.load(Some(limits))?))
    }

    fn cluster(&self, list: &str) -> Result<Cluster, Failure> {
        let names = list.split(|c: char| c == ',' || c.is_whitespace()).filter(|it| !it.is_empty());
        let machines = match list.strip_prefix('@') {
            Some(path) => graywire_text::read_list(path.as_ref()).map_err(Failure::input)?,
            None => names.map(Into::into).collect(),
        };
        let key = read_key("--machines", self.key_file.as_deref()).map_err(Failure::input)?;
        Ok(Cluster { machines, machine: self.machine.unwrap_or(0), port: self.port, key })
    }
}

/// The ranks inherit the environment, and would each refuse a bad setting only after the start.
fn check_variables() -> Result<(), Failure> {
    let text =
        |(name, value): (OsString, OsString)| name.into_string().ok().zip(value.into_string().ok());
    let is_ours =
        |(name, _): &(String, String)| name.starts_with("GRAYWIRE_") && name != KEY_VARIABLE;
    let ours = std::env::vars_os().filter_map(text).filter(is_ours);
    // Rank 0 will give any warnings.
    let variables = ours.chain([("RANK".into(), "1".into()), ("WORLD_SIZE".into(), "2".into())]);
    graywire::Settings::from_variables(&variables.collect()).map(drop).map_err(Failure::input)
}

/// The key that `flag` needs, from `file` or else from the environment.
pub fn read_key(flag: &str, file: Option<&Path>) -> io::Result<Key> {
    let refuse = |why: String| io::Error::new(io::ErrorKind::InvalidInput, why);
    let secret = match file {
        Some(path) => graywire_text::read_secret(path).map_err(refuse)?,
        None => std::env::var(KEY_VARIABLE).unwrap_or_default(),
    };
    match secret.trim() {
        "" => Err(refuse(format!("{flag} needs the job's key, in {KEY_VARIABLE} or --key-file"))),
        secret => graywire::read_key(secret).map_err(|error| refuse(error.to_string())),
    }
}

/// One seed, or a range with both its ends.
pub fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    match (first.parse(), last.trim_start_matches('=').parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("expected a seed, or a range such as 1..20"),
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Failure> {
    let text = fs::read_to_string(path).map_err(Failure::file(path))?;
    serde_json::from_str(&text).map_err(|error| {
        let place = format!("line {} column {}", error.line(), error.column());
        Failure::file(path)(format!("this is not the kind of file that is needed here ({place})"))
    })
}
