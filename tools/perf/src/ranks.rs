//! Starts the ranks when no launcher has.

use std::process::{Child, Command};

use graywire::Settings;
use nix::sys::signal::Signal;

use crate::{Args, Error};

/// Set for the ranks that [`launch`] starts.
const IS_OURS: &str = "GRAYWIRE_PERF_RANK";

pub fn has_launcher() -> bool {
    let is_set = |name: &str| std::env::var_os(name).is_some();
    if is_set(IS_OURS) {
        // Without this they would outlive a launcher that was killed, until their deadline.
        let _ = nix::sys::prctl::set_pdeathsig(Signal::SIGKILL);
    }
    ["RANK", "SLURM_STEP_NUM_TASKS", "OMPI_COMM_WORLD_RANK", "PMI_RANK"].into_iter().any(is_set)
}

/// Runs this program again for each rank, and says whether all succeeded.
pub fn launch(args: &Args) -> Result<bool, Error> {
    let (size, job) = (args.servers * args.nics, format!("perf-{:?}", graywire::now()));
    args.check_root(size)?;
    // Under an interpreter, the process's own arguments begin with those that lead to this command.
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let program = std::env::args_os().next().unwrap_or_default();
    let mut ranks: Vec<Child> = Vec::new();
    for rank in 0..size {
        let variables = [
            ("RANK", rank.to_string()),
            ("WORLD_SIZE", size.to_string()),
            ("LOCAL_RANK", (rank % args.nics).to_string()),
            ("LOCAL_WORLD_SIZE", size.to_string()),
            ("GRAYWIRE_SERVER", (rank / args.nics).to_string()),
            ("GRAYWIRE_JOB", job.clone()),
            ("GRAYWIRE_LAUNCH", std::process::id().to_string()),
            (IS_OURS, "1".into()),
        ];
        // A bad setting is reported once here, rather than by every rank.
        Settings::from_lookup(|name| {
            let given = variables.iter().find(|(known, _)| *known == name);
            given.map(|(_, value)| value.clone()).or_else(|| std::env::var(name).ok())
        })?;
        let mut command = Command::new(&program);
        ranks.push(command.args(&arguments).envs(variables).spawn()?);
    }
    ranks.iter_mut().try_fold(true, |all, rank| Ok(rank.wait()?.success() && all))
}
