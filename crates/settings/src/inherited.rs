//! What `graywire.run` tells a rank does not hold in a job that the rank starts or submits.
//!
//! `sbatch`, `srun` and `mpirun` hand on their caller's variables. So each rank also has a record
//! of what it was told, and under which of those launchers' starts. Under any other start, the
//! variables that still have those values are the last job's, and are not read.

use std::collections::BTreeMap;

use crate::launcher::Launcher;

/// The variable that has the record.
pub const GIVEN: &str = "_GRAYWIRE_GIVEN";
const SUPERVISOR: &str = "GRAYWIRE_SUPERVISOR";
/// No other job has the same values of these.
const OWN: [&str; 4] = [SUPERVISOR, "GRAYWIRE_LAUNCH", "GRAYWIRE_SERVER", "_GRAYWIRE_LEASE"];
/// The next job may have set these again, to the same values.
const SEAT: [&str; 5] = ["RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE", "GROUP_RANK"];
const LAUNCHER: &str = "GRAYWIRE_LAUNCHER";
const OTHERS: [Launcher; 3] = [Launcher::OpenMpi, Launcher::Pmi, Launcher::Slurm];

/// The record for a rank that has these variables.
pub fn record(lookup: impl Fn(&str) -> Option<String>) -> String {
    let marks = OTHERS.into_iter().flat_map(|it| it.marks().iter().copied());
    let values = marks.chain(OWN).chain(SEAT).filter_map(|it| Some((it, lookup(it)?)));
    serde_json::to_string(&BTreeMap::from_iter(values)).unwrap_or_default()
}

/// The variables that are left over from another job's rank.
pub fn stale(lookup: impl Fn(&str) -> Option<String>) -> Vec<&'static str> {
    let read = |it: String| serde_json::from_str::<BTreeMap<String, String>>(&it).ok();
    let Some(given) = lookup(GIVEN).and_then(read) else { return Vec::new() };
    let is_same = |name: &&str| lookup(name).as_ref() == given.get(*name);
    let is_new = |name: &&str| lookup(name).is_some() && !is_same(name);
    let has_started =
        |it: Launcher| lookup(it.names()[0]).is_some() && it.marks().iter().any(is_new);
    if !OTHERS.into_iter().any(has_started) {
        return Vec::new();
    }
    let mut stale = Vec::from_iter(OWN.into_iter().filter(is_same));
    if stale.contains(&SUPERVISOR) && lookup(LAUNCHER).is_some_and(|it| it == "env") {
        stale.push(LAUNCHER);
    }
    let is_seated_anew = lookup("TORCHELASTIC_ERROR_FILE").is_some()
        || lookup(LAUNCHER).is_some() && !stale.contains(&LAUNCHER);
    if !is_seated_anew && SEAT.iter().all(is_same) {
        stale.extend(SEAT);
    }
    stale
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;

    const RANK: &str = "SLURM_JOB_ID=1 SLURM_STEP_ID=0 SLURM_PROCID=0 SLURM_NTASKS=1 RANK=0 WORLD_SIZE=8 \
        GRAYWIRE_SUPERVISOR=9 GRAYWIRE_LAUNCH=old GRAYWIRE_LAUNCHER=env GRAYWIRE_SERVER=host";

    /// What a descendant of that rank reads, if it has the `record` and these `changes`.
    fn read(changes: &str, record: Option<&str>) -> Settings {
        let pairs = |text: &str| {
            Vec::from_iter(
                text.split(' ')
                    .filter_map(|it| it.split_once('='))
                    .map(|(a, b)| (a.to_string(), b.to_string())),
            )
        };
        let mut all = BTreeMap::from_iter(pairs(RANK));
        let own = super::record(|it| all.get(it).cloned());
        all.insert(GIVEN.into(), record.map_or(own, Into::into));
        all.extend(pairs(changes));
        Settings::from_variables(&all).unwrap()
    }

    #[test]
    fn a_job_that_a_rank_starts_has_its_own_ranks_launch_and_servers() {
        for start in [
            "SLURM_JOB_ID=2 SLURM_PROCID=3 SLURM_NTASKS=4",
            "SLURM_STEP_ID=1 SLURM_PROCID=3 SLURM_NTASKS=4",
            "SLURM_JOB_ID=2 SLURM_PROCID=3 SLURM_NTASKS=4 RANK=3 WORLD_SIZE=4",
            "SLURM_STEP_ID= PMIX_NAMESPACE=5 OMPI_COMM_WORLD_RANK=3 OMPI_COMM_WORLD_SIZE=4",
        ] {
            let Settings { rank, size, server, launch, .. } = read(start, None);
            assert_eq!((rank, size, server), (3, 4, None), "{start}");
            assert!(!launch.unwrap().contains("old"), "{start}");
        }
        let own = read("SLURM_JOB_ID=2 GRAYWIRE_SERVER=mine", None);
        assert_eq!(own.server.as_deref(), Some("mine"));
    }

    #[test]
    fn the_rank_itself_keeps_them_whatever_has_become_of_the_record() {
        let whole = record(|it| Some(it.into()));
        let cut = (0..whole.len()).map(|end| Some(&whole[..end]));
        for record in cut.chain([None, Some("[]"), Some("{\"RANK\":0}")]) {
            // An MPI library may give a lone process a namespace.
            let Settings { size, server, .. } = read("PMIX_NAMESPACE=5", record);
            assert_eq!((size, server.as_deref()), (8, Some("host")));
        }
    }
}
