//! What launchers say that tells one start of a job from the next.

use std::os::unix::process::parent_id;
use std::path::Path;

use super::variables::Variables;
use crate::join::attempts::{LATEST, NEXT};

impl Variables<'_> {
    /// See [`Settings::launch`](super::Settings::launch). Launchers nest, so each one that started all
    /// `size` ranks adds its word.
    pub(super) fn launch(&self, size: u32) -> Option<String> {
        let name = self.text("GRAYWIRE_JOB");
        if let Some(given) = self.text("GRAYWIRE_LAUNCH") {
            // It may be a mere count of restarts. Or it may have been copied from a refusal, with the name.
            let is_missing =
                |name: &String| given != *name && !given.ends_with(&format!("+{name}"));
            return Some(
                name.filter(is_missing).map_or(given.clone(), |name| format!("{given}+{name}")),
            );
        }
        let started_all = |name| self.text(name) == Some(size.to_string());
        let step = self.text("SLURM_JOB_ID").zip(self.text("SLURM_STEP_ID"));
        let step = step.filter(|_| started_all("SLURM_NTASKS"));
        // torchrun's agents are not its ranks, and a spare one may come of another step.
        let is_elastic = self.restarts_all_with_key();
        let mut words = vec![
            step.map(|(job, step)| format!("{job}.{step}")).filter(|_| !is_elastic),
            self.text("PMIX_NAMESPACE")
                .filter(|_| started_all("OMPI_COMM_WORLD_SIZE") && !is_elastic),
            name,
        ];
        // A key may outlive torchrun's restarts, which are then attempts.
        if self.text("GRAYWIRE_KEY").is_none() {
            words.push(self.torchrun_attempt().filter(|_| started_all("LOCAL_WORLD_SIZE")));
        }
        let words = Vec::from_iter(words.into_iter().flatten());
        (!words.is_empty()).then(|| words.join("+"))
    }

    /// See [`Settings::attempt`](super::Settings::attempt). A launcher that restarts all ranks may have failed to end
    /// some of the last ones, and those must not take the new ones for replacements.
    pub(super) fn attempt(&self, size: u32) -> Option<String> {
        let has = |name| self.text(name).is_some();
        let started_all = |name| self.text(name) == Some(size.to_string());
        let given = self.text("GRAYWIRE_ATTEMPT");
        if has("GRAYWIRE_FABRIC") || given.as_ref().is_some_and(|it| it != LATEST) {
            return given;
        }
        if given.is_none()
            && !has("GRAYWIRE_LAUNCH")
            && started_all("ROLE_WORLD_SIZE")
            && self.restarts_all_with_key()
        {
            // Its agents count their restarts apart. Unless they lend their store, each start has a fresh port.
            let is_fresh =
                self.text("TORCHELASTIC_USE_AGENT_STORE").is_some_and(|it| it == "False");
            let port = self.text("MASTER_PORT").filter(|_| is_fresh);
            return Some(port.map_or(NEXT.into(), |port| format!("port {port}")));
        }
        // A job that Slurm has requeued keeps its id, and numbers its steps afresh.
        let count = self.text("SLURM_RESTART_COUNT").filter(|it| it != "0");
        let Some((job, count)) = self.text("SLURM_JOB_ID").zip(count) else { return given };
        // One that names its launch may be a replacement, or have been requeued without the rest of its job.
        let is_whole = started_all("SLURM_NTASKS") || !has("GRAYWIRE_LAUNCH");
        Some(if is_whole { format!("requeue {count} of {job}") } else { LATEST.into() })
    }

    /// Whether this is a worker of torchrun's, with a key. An agent with a static rendezvous restarts only its own.
    fn restarts_all_with_key(&self) -> bool {
        let agent = || std::fs::read(format!("/proc/{}/cmdline", parent_id())).unwrap_or_default();
        let has_backend = self.text("PET_RDZV_BACKEND").is_some_and(|it| it != "static");
        let has_nodes = self.text("GROUP_WORLD_SIZE").is_some_and(|it| it != "1");
        self.raw("TORCHELASTIC_ERROR_FILE").is_some()
            && self.text("GRAYWIRE_KEY").is_some()
            && (has_backend || !has_nodes || !is_static(&agent()))
    }

    /// torchrun's name for a job that takes the next attempt. Unlike Slurm's, it is the same on a spare from elsewhere.
    pub(super) fn run_id(&self, size: u32) -> Option<String> {
        let is_next = self.attempt(size).is_some_and(|it| it == NEXT);
        self.text("TORCHELASTIC_RUN_ID").filter(|it| is_next && it != "none")
    }

    /// torchrun's run id is `none` unless it is given one, but each attempt has a directory of its own.
    fn torchrun_attempt(&self) -> Option<String> {
        let error_file = self.text("TORCHELASTIC_ERROR_FILE")?;
        Some(Path::new(&error_file).parent()?.parent()?.display().to_string())
    }
}

/// Whether `command` is seen to be torchrun's, with its default of a static rendezvous. No variable tells that.
fn is_static(command: &[u8]) -> bool {
    let command = String::from_utf8_lossy(command).replace('_', "-").replace('=', "\0");
    let has = |words| command.contains(words);
    let is_torchrun =
        ["torchrun\0", "\0torch.distributed.", "\0--node-rank\0"].into_iter().any(has);
    has("\0--rdzv-backend\0static\0") || is_torchrun && !has("\0--rdzv-b") && !has("\0--standalone")
}

#[test]
fn a_static_rendezvous_is_known_by_its_command() {
    let is_static =
        |text: &str| is_static(format!("torchrun {text} t.py").replace(' ', "\0").as_bytes());
    assert!(
        ["--nnodes 2", "--nnodes 2 --node-rank 1", "--node_rank=1", "--rdzv-backend=static"]
            .into_iter()
            .all(is_static)
    );
    assert!(
        !["--nnodes 2:3 --rdzv-backend c10d", "--node-rank 1 --rdzv_backend c10d"]
            .into_iter()
            .any(is_static)
    );
}

#[test]
fn a_step_of_torchruns_agents_is_no_launch() {
    let launch = |error_file: Option<&str>| {
        let lookup = |name: &str| match name {
            "SLURM_JOB_ID" | "SLURM_STEP_ID" | "SLURM_NTASKS" | "GRAYWIRE_KEY" => Some("2".into()),
            "TORCHELASTIC_ERROR_FILE" => error_file.map(String::from),
            _ => None,
        };
        Variables::new(&lookup).launch(2)
    };
    assert_eq!([launch(None), launch(Some(""))], [Some("2.2".into()), None]);
}

#[test]
fn only_a_given_launch_keeps_a_requeued_process_in_the_latest_attempt() {
    let attempt = |given: (&str, &str)| {
        let pairs = [("SLURM_JOB_ID", "7"), ("SLURM_RESTART_COUNT", "1"), given];
        let lookup = |name: &str| pairs.iter().find(|it| it.0 == name).map(|it| it.1.into());
        Variables::new(&lookup).attempt(2).unwrap()
    };
    assert_eq!(
        [("GRAYWIRE_ATTEMPT", LATEST), ("GRAYWIRE_JOB", "a")].map(attempt),
        ["requeue 1 of 7"; 2]
    );
    assert_eq!(attempt(("GRAYWIRE_LAUNCH", "7.0")), LATEST);
}
