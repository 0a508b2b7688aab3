//! Which launcher started this process, and so whose rank, size and name for the start it takes.
//!
//! Launchers nest, and a process inherits the variables of all of them. `mpirun` in a batch script
//! leaves Slurm's rank 0 of 1 beside its own numbers. Only the innermost launcher is believed.

use std::path::Path;

use graywire_os::Error;
use graywire_os::host::{Ancestor, ancestors, digest};
use graywire_wire::Rank;
use serde::Deserialize;

use super::Origin;
use super::variables::Variables;

/// Slurm numbers its batch, interactive and external steps from here. `srun` started none of those.
const SPECIAL_STEPS: u32 = 0xffff_fff0;

/// The kind of word in a launch's name that stands for a command.
pub const PROGRAM: &str = "program";
/// One that stands for a start of torchrun's or `graywire.run`'s, in a launch that the user has named too.
const START: &str = "start";
/// One that the ranks have agreed on at PyTorch's store.
pub const MEETING: &str = "meeting";
/// One for `GRAYWIRE_ATTEMPT`.
pub const ATTEMPT: &str = "attempt";
/// One that numbers a later job's part of the store.
pub const PART: &str = "part";

/// A launcher, by the variables that it sets. These are the values of `GRAYWIRE_LAUNCHER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Launcher {
    /// torchrun, or anyone else who sets `RANK`.
    Env,
    OpenMpi,
    /// The `mpiexec` of MPICH or Intel MPI.
    Pmi,
    Slurm,
}

/// What one launcher says of this process.
#[derive(Clone, Copy)]
pub struct Seat {
    launcher: Launcher,
    pub rank: Rank,
    pub size: u32,
}

/// What a process takes from its launcher.
pub struct Placement {
    pub seat: Seat,
    pub local_rank: Option<u32>,
    /// Whether the job spans machines, if the launcher says.
    pub is_spread: Option<bool>,
    /// See [`Settings::launch`](super::Settings::launch).
    pub launch: Option<String>,
    pub origin: Option<Origin>,
}

impl Launcher {
    const ALL: [Self; 4] = [Self::Env, Self::OpenMpi, Self::Pmi, Self::Slurm];

    /// The variables of the rank, the size, the local rank and the local size.
    pub(crate) fn names(self) -> [&'static str; 4] {
        match self {
            Self::Env => ["RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE"],
            Self::OpenMpi => [
                "OMPI_COMM_WORLD_RANK",
                "OMPI_COMM_WORLD_SIZE",
                "OMPI_COMM_WORLD_LOCAL_RANK",
                "OMPI_COMM_WORLD_LOCAL_SIZE",
            ],
            Self::Pmi => ["PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", "MPI_LOCALNRANKS"],
            Self::Slurm => ["SLURM_PROCID", "SLURM_NTASKS", "SLURM_LOCALID", ""],
        }
    }

    /// The variables whose values together name one start. The first must be there.
    pub(crate) fn marks(self) -> &'static [&'static str] {
        match self {
            Self::Env => &["TORCHELASTIC_ERROR_FILE"],
            // Open MPI 4's namespace is a hash of 16 bits. The other is random.
            Self::OpenMpi => &["PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"],
            Self::Pmi => &["PMI_KVSNAME"],
            Self::Slurm => &["SLURM_STEP_ID", "SLURM_JOB_ID", "SLURM_CLUSTER_NAME"],
        }
    }

    /// Whether an `ancestor` has this launcher's variables as they are here.
    fn is_above(self, env: &Variables<'_>, ancestor: &Ancestor) -> bool {
        env.has_inherited(&self.names()[..2], ancestor) && env.has_inherited(self.marks(), ancestor)
    }

    /// Whether an `ancestor` is of this process's task.
    fn has_started(self, env: &Variables<'_>, ancestor: &Ancestor) -> bool {
        if self != Self::Env {
            return self.is_above(env, ancestor);
        }
        // A worker may have given itself another `RANK`.
        let names = ["TORCHELASTIC_ERROR_FILE", "TORCHELASTIC_RUN_ID", "GRAYWIRE_SUPERVISOR"];
        names.iter().all(|&name| env.raw(name).as_ref() == ancestor.environment.get(name))
    }
}

impl Variables<'_> {
    pub(super) fn placement(&self) -> Result<Placement, Error> {
        let mut seats = Vec::new();
        for launcher in Launcher::ALL {
            let [rank, size, ..] = launcher.names();
            let numbers = self.get(rank)?.zip(self.get(size)?);
            seats.extend(numbers.map(|(rank, size)| Seat { launcher, rank, size }));
        }
        let seat = self.choose(&seats)?;
        // A wrapper may have copied a launcher's numbers. That launcher then knows the rest.
        seats.retain(|it| it.agrees(seat) && it.launcher != seat.launcher);
        if seat.launcher != Launcher::Env || self.is_torchruns() {
            seats.clear();
        }
        let sources = Vec::from_iter([seat].into_iter().chain(seats));
        let first = |index: usize| {
            self.first(&Vec::from_iter(sources.iter().map(|it| it.launcher.names()[index])))
        };
        let has_slurm = sources.iter().any(|it| it.launcher == Launcher::Slurm);
        let nodes = self.first(&["SLURM_STEP_NUM_NODES"])?.filter(|_| has_slurm);
        let is_spread = first(3)?.map(|here| here < seat.size);
        let local_rank = self.torchruns_local_rank()?.filter(|_| seat.is_env()).or(first(2)?);
        let origin = self.origin(&sources, local_rank);
        Ok(Placement {
            seat,
            local_rank,
            is_spread: is_spread.or(nodes.is_some_and(|it| it > 1).then_some(true)),
            launch: self.launch(&sources, is_spread == Some(false), origin.as_ref()),
            origin,
        })
    }

    fn choose(&self, seats: &[Seat]) -> Result<Seat, Error> {
        let named = self.get::<Launcher>("GRAYWIRE_LAUNCHER")?;
        let mut seats = seats.to_vec();
        seats.retain(|it| named.is_none_or(|named| it.launcher == named));
        // Going up from this process, the innermost launcher's variables are the first to differ.
        for ancestor in (seats.len() > 1).then(ancestors).into_iter().flatten() {
            let is_new = |it: &Seat| !it.launcher.is_above(self, &ancestor);
            if seats.iter().any(is_new) {
                seats.retain(is_new);
                break;
            }
        }
        // A batch script is outside anything else.
        if seats.len() > 1 && !self.is_step() {
            seats.retain(|it| it.launcher != Launcher::Slurm);
        }
        let Some(&first) = seats.first() else {
            let [rank, size, ..] = named.unwrap_or(Launcher::Env).names();
            let name = if self.text(rank).is_none() { rank } else { size };
            return Err(Error::Settings(format!("{name} is not set; is there a launcher?")));
        };
        // Whoever names the start and sets `RANK` is placing the tasks of a smaller launch in it.
        let is_named = self.is_torchruns() || self.text("GRAYWIRE_LAUNCH").is_some();
        let is_inside = |it: &Seat| is_named && first.is_env() && it.size <= first.size;
        match seats.iter().find(|it| !it.agrees(first) && !is_inside(it)) {
            // `srun` sets the variables of PMI too, and has a name for the start.
            None if first.launcher == Launcher::Pmi => Ok(seats[seats.len() - 1]),
            None => Ok(first),
            Some(other) => Err(Error::Settings(format!(
                "two launchers disagree, and it is unknown which started this process: {first}, \
                 but {other}; unset the outer one's variables, or name the inner one in \
                 GRAYWIRE_LAUNCHER (env, openmpi, pmi or slurm)"
            ))),
        }
    }

    /// A variable that the program has removed or emptied shows no launcher.
    fn has_inherited(&self, names: &[&str], ancestor: &Ancestor) -> bool {
        let is_same = |name, own| ancestor.environment.get(name) == Some(&own);
        names.iter().all(|&name| self.text(name).is_none_or(|own| is_same(name, own)))
    }

    fn is_step(&self) -> bool {
        self.get::<u32>("SLURM_STEP_ID").ok().flatten().is_some_and(|it| it < SPECIAL_STEPS)
    }

    /// torchrun sets that variable to nothing if it keeps no logs.
    fn is_torchruns(&self) -> bool {
        self.raw("TORCHELASTIC_ERROR_FILE").is_some()
    }

    /// With `--virtual-local-rank`, `LOCAL_RANK` is 0 on every rank.
    fn torchruns_local_rank(&self) -> Result<Option<u32>, Error> {
        let number = |name| self.get::<u32>(name);
        let here = number("LOCAL_WORLD_SIZE")?;
        let if_even = here.zip(number("GROUP_WORLD_SIZE")?).and_then(|(a, b)| a.checked_mul(b));
        let is_even = if_even.is_some() && if_even == number("ROLE_WORLD_SIZE")?;
        let is_zero = number("LOCAL_RANK")? == Some(0);
        let rank = number("ROLE_RANK")?.filter(|_| is_even && is_zero);
        Ok(rank.zip(here).and_then(|(rank, here)| rank.checked_rem(here)))
    }

    /// `None` unless a launcher that names its starts has made this process the rank that it is.
    fn origin(&self, sources: &[Seat], local_rank: Option<u32>) -> Option<Origin> {
        let is_supervised = self.text("GRAYWIRE_SUPERVISOR").is_some();
        let names_starts = |it: &&Seat| match it.launcher {
            Launcher::Env => self.is_torchruns() || is_supervised,
            other => self.start_of(other, false).is_some(),
        };
        let &Seat { launcher, rank, .. } = sources.iter().find(names_starts)?;
        let node = self.first(&["GROUP_RANK", "SLURM_NODEID"]).ok().flatten();
        let has_launch =
            self.text("GRAYWIRE_LAUNCH").is_some_and(|it| !is_supervised || has_word(&it, START));
        let is_named = has_launch || self.text("GRAYWIRE_ATTEMPT").is_some();
        let seat = [Some(rank), local_rank, node];
        let mut origin = Origin::find(|it| launcher.has_started(self, it), seat, is_named);
        let start = self.start_of(launcher, false).filter(|_| launcher != Launcher::Env);
        origin.start = start.map(|it| digest(it.as_bytes()));
        origin.allocation = self
            .text("SLURM_JOB_ID")
            .filter(|_| origin.start.is_some())
            .map(|it| digest(it.as_bytes()));
        origin.has_launch = has_launch;
        let is_vouched = is_named || self.text("GRAYWIRE_FABRIC").is_some();
        origin.restarts = (!is_vouched).then(|| self.restarts(launcher).unwrap_or(0));
        Some(origin)
    }

    /// Each job of `graywire.run`'s has a new launch, so it counts only the forks within one.
    fn restarts(&self, launcher: Launcher) -> Option<u32> {
        match (launcher, self.text("GRAYWIRE_SUPERVISOR")) {
            (Launcher::Env, Some(it)) if !self.is_torchruns() => it.split(' ').nth(2)?.parse().ok(),
            (Launcher::Env, _) => self.get("TORCHELASTIC_RESTART_COUNT").ok()?,
            _ => None,
        }
    }

    /// The name of this start. Given to a replacement in `GRAYWIRE_LAUNCH`, it stands for itself.
    fn launch(
        &self,
        sources: &[Seat],
        is_all_here: bool,
        origin: Option<&Origin>,
    ) -> Option<String> {
        let (given, job) = (self.text("GRAYWIRE_LAUNCH"), self.text("GRAYWIRE_JOB"));
        if self.text("GRAYWIRE_FABRIC").is_some() {
            return given;
        }
        let never_restarts = self.text("TORCHELASTIC_MAX_RESTARTS").as_deref() == Some("0");
        let is_whole = |name: &String| {
            never_restarts && name.starts_with("torchrun-")
                || [START, MEETING].iter().any(|kind| has_word(name, kind))
        };
        if let Some(given) = given.clone().filter(is_whole) {
            return Some(qualify(given, "job", job.as_deref()));
        }
        let named = |it: &Seat| Some((it.launcher, self.start_of(it.launcher, is_all_here)?));
        let (launcher, found) = sources.iter().find_map(named).unzip();
        let port = self.text("MASTER_PORT").map_or(String::new(), |it| format!("-{it}"));
        let is_torchruns = sources[0].is_env() && self.is_torchruns();
        let launch = match (given, found.map(|it| it + &port)) {
            // Each of its restarts is a start, though all inherit one `GRAYWIRE_LAUNCH`.
            (Some(given), found) if is_torchruns => {
                (found.is_some() || never_restarts).then(|| qualify(given, START, found.as_deref()))
            }
            (given, found) => given.or(found),
        };
        let program = origin.filter(|it| it.is_wrapped && !it.is_named);
        let program = program.map(|it| format!("{:016x}", it.program()));
        // A job that Slurm has requeued keeps its id, and numbers its steps afresh.
        let requeues = self.text("SLURM_RESTART_COUNT");
        let requeues = requeues.filter(|it| launcher == Some(Launcher::Slurm) && it != "0");
        let words = [(PROGRAM, program), ("requeue", requeues), ("job", job)];
        Some(words.iter().fold(launch?, |name, (kind, it)| qualify(name, kind, it.as_deref())))
    }

    /// What `launcher` has told all its processes, and none of another start.
    fn start_of(&self, launcher: Launcher, is_all_here: bool) -> Option<String> {
        let marks = Vec::from_iter(launcher.marks().iter().map(|name| self.text(name)));
        let short = |text: String| format!("{:016x}", digest(text.as_bytes()));
        match launcher {
            Launcher::Env if !self.is_torchruns() => None,
            // Each attempt of an agent has a folder of its own, unless the agent keeps no logs.
            Launcher::Env if is_all_here && marks[0].is_some() => {
                let folder = Path::new(marks[0].as_ref()?).parent()?.parent()?;
                Some(format!("torchrun-{}", short(folder.display().to_string())))
            }
            // Unless the agents lend their store, each start has a fresh port.
            Launcher::Env => {
                self.text("TORCHELASTIC_USE_AGENT_STORE").filter(|it| it == "False")?;
                let words = ["TORCHELASTIC_RUN_ID", "MASTER_ADDR"].map(|name| self.text(name));
                Some(format!("torchrun-{}", short(format!("{words:?}"))))
            }
            Launcher::OpenMpi | Launcher::Pmi => {
                // Open MPI 5's namespace is a host's name and a process id, which containers may
                // share. Each machine's daemon also has a port.
                let daemon = self.text("PMIX_SERVER_URI2").filter(|_| is_all_here);
                marks[0].is_some().then(|| format!("mpi-{}", short(format!("{marks:?}{daemon:?}"))))
            }
            Launcher::Slurm => {
                let (step, job) = marks[0].as_ref().zip(marks[1].as_ref())?;
                let cluster = marks[2].as_deref().unwrap_or("slurm");
                self.is_step().then(|| format!("{cluster}-{job}.{step}"))
            }
        }
    }
}

impl Seat {
    fn agrees(&self, other: Self) -> bool {
        (self.rank, self.size) == (other.rank, other.size)
    }

    fn is_env(&self) -> bool {
        self.launcher == Launcher::Env
    }
}

impl std::fmt::Display for Seat {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [rank, size, ..] = self.launcher.names();
        write!(f, "{rank}={} and {size}={}", self.rank, self.size)
    }
}

/// Adds a `value` of some `kind` to a launch's name, unless the name has it already.
pub fn qualify(launch: String, kind: &str, value: Option<&str>) -> String {
    let word = value.map(|value| format!("+{kind}={value}"));
    match word.filter(|word| !format!("{launch}+").contains(&format!("{word}+"))) {
        Some(word) => launch + &word,
        None => launch,
    }
}

/// Whether a launch's name has a word of this `kind`.
pub fn has_word(launch: &str, kind: &str) -> bool {
    launch.contains(&format!("+{kind}="))
}

/// A launch's name, less any word of this `kind`.
pub fn without_word(launch: &str, kind: &str) -> String {
    Vec::from_iter(launch.split('+').filter(|it| !it.starts_with(&format!("{kind}=")))).join("+")
}

#[cfg(test)]
mod tests;
