//! What launchers say that tells one start of a job from the next.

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
        let mut words = vec![
            step.map(|(job, step)| format!("{job}.{step}")),
            self.text("PMIX_NAMESPACE").filter(|_| started_all("OMPI_COMM_WORLD_SIZE")),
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
        // Its agents count their restarts apart, so only the store can say which attempt this is.
        let is_torchruns =
            self.raw("TORCHELASTIC_ERROR_FILE").is_some() && started_all("ROLE_WORLD_SIZE");
        if is_torchruns && has("GRAYWIRE_KEY") && !has("GRAYWIRE_LAUNCH") && given.is_none() {
            return Some(NEXT.into());
        }
        // A job that Slurm has requeued keeps its id, and numbers its steps afresh.
        let count = self.text("SLURM_RESTART_COUNT").filter(|it| it != "0");
        let Some((job, count)) = self.text("SLURM_JOB_ID").zip(count) else { return given };
        // Otherwise it may be a replacement, or have been requeued without the rest of its job.
        let is_whole = started_all("SLURM_NTASKS")
            || given.is_none() && !has("GRAYWIRE_LAUNCH") && !has("GRAYWIRE_JOB");
        Some(if is_whole { format!("requeue {count} of {job}") } else { LATEST.into() })
    }

    /// torchrun's run id is `none` unless it is given one, but each attempt has a directory of its own.
    fn torchrun_attempt(&self) -> Option<String> {
        let error_file = self.text("TORCHELASTIC_ERROR_FILE")?;
        Some(Path::new(&error_file).parent()?.parent()?.display().to_string())
    }
}
