//! The test's own process has no launcher's variables, so here their order is never known.

use graywire_os::Error;

use crate::Settings;

const STEP: &str = "SLURM_JOB_ID=7 SLURM_STEP_ID=2 SLURM_PROCID=1 SLURM_NTASKS=2 SLURM_LOCALID=1";
const MPI: &str = "OMPI_COMM_WORLD_RANK=2 OMPI_COMM_WORLD_SIZE=3 PMIX_NAMESPACE=99";
const TORCHRUN: &str = "RANK=3 WORLD_SIZE=4 TORCHELASTIC_ERROR_FILE=/t/a/attempt_0/1/error.json";

/// Of two values for one name, the later stands.
fn read(parts: &[&str]) -> Result<Settings, Error> {
    let pairs = parts.iter().flat_map(|it| it.split(' ')).filter_map(|it| it.split_once('='));
    Settings::from_variables(&pairs.map(|(name, value)| (name.into(), value.into())).collect())
}

fn launch(parts: &[&str]) -> Option<String> {
    read(parts).unwrap().identity().ok()
}

#[test]
fn numbers_come_from_one_launcher() {
    for batch in [
        "SLURM_PROCID=0 SLURM_NTASKS=1 SLURM_LOCALID=0",
        "SLURM_PROCID=0 SLURM_NTASKS=3 SLURM_STEP_ID=4294967290",
        "SLURM_PROCID=0",
        "SLURM_NTASKS=4",
        "WORLD_SIZE=8 LOCAL_RANK=5",
    ] {
        for inner in [MPI, "PMI_RANK=2 PMI_SIZE=3"] {
            let Settings { rank, size, local_rank, .. } = read(&[batch, inner]).unwrap();
            assert_eq!((rank, size, local_rank), (2, 3, None), "{batch}");
        }
    }
}

#[test]
fn launchers_that_disagree_in_no_known_order_are_refused_unless_one_is_named() {
    for other in [MPI, "RANK=0 WORLD_SIZE=1", "RANK=0 WORLD_SIZE=1 GRAYWIRE_LAUNCH=a"] {
        let error = read(&[STEP, other]).unwrap_err().to_string();
        assert!(error.contains("SLURM_PROCID=1") && error.contains("GRAYWIRE_LAUNCHER"), "{error}");
        assert_eq!(read(&[STEP, other, "GRAYWIRE_LAUNCHER=slurm"]).unwrap().rank, 1);
    }
}

#[test]
fn a_wrapper_that_copies_a_launchers_numbers_keeps_its_launch() {
    for copy in ["RANK=1 WORLD_SIZE=2", "PMI_RANK=1 PMI_SIZE=2"] {
        assert_eq!(launch(&[STEP, copy]).unwrap(), "slurm-7.2");
        assert_eq!(read(&[STEP, copy]).unwrap().local_rank, Some(1));
    }
}

#[test]
fn every_start_has_another_name_which_a_replacement_can_present() {
    let starts: [&[&str]; 12] = [
        &[STEP],
        &[STEP, "SLURM_STEP_ID=3"],
        &[STEP, "MASTER_PORT=1"],
        &[STEP, "SLURM_RESTART_COUNT=1"],
        &[STEP, "GRAYWIRE_LAUNCH=0"],
        &[STEP, "GRAYWIRE_LAUNCH=0 SLURM_RESTART_COUNT=1"],
        &[STEP, "GRAYWIRE_LAUNCH=0 GRAYWIRE_JOB=1"],
        &[STEP, "GRAYWIRE_LAUNCH=0 GRAYWIRE_ATTEMPT=1"],
        &[MPI],
        &[MPI, "OMPI_MCA_orte_precondition_transports=1"],
        &[TORCHRUN, "LOCAL_WORLD_SIZE=4 GRAYWIRE_LAUNCH=0"],
        &[TORCHRUN, "TORCHELASTIC_USE_AGENT_STORE=False MASTER_PORT=1"],
    ];
    let names = std::collections::BTreeSet::from_iter(starts.map(|it| launch(it).unwrap()));
    assert_eq!(names.len(), starts.len());
    for start in starts {
        let name = launch(start).unwrap();
        let own =
            start.iter().flat_map(|it| it.split(' ')).filter(|it| it.starts_with("GRAYWIRE_"));
        let (own, given) = (Vec::from_iter(own).join(" "), format!("GRAYWIRE_LAUNCH={name}"));
        let alone = "SLURM_STEP_ID=9 SLURM_PROCID=0 SLURM_NTASKS=1 SLURM_RESTART_COUNT=4";
        assert_eq!(launch(&[alone, &own, "RANK=1 WORLD_SIZE=2", &given]), Some(name));
    }
}

#[test]
fn what_two_starts_may_share_names_neither() {
    for shared in [
        "RANK=0 WORLD_SIZE=2 GRAYWIRE_KEY=0123456789abcdef MASTER_PORT=1 GRAYWIRE_JOB=a",
        "RANK=0 WORLD_SIZE=2 GRAYWIRE_ATTEMPT=1",
        "RANK=0 WORLD_SIZE=2 GRAYWIRE_LAUNCH=1 GRAYWIRE_ATTEMPT=latest",
        "SLURM_JOB_ID=7 SLURM_PROCID=0 SLURM_NTASKS=2",
        &format!("{STEP} {TORCHRUN} TORCHELASTIC_RUN_ID=a TORCHELASTIC_USE_AGENT_STORE=True"),
        &format!("{TORCHRUN} GRAYWIRE_LAUNCH=a TORCHELASTIC_MAX_RESTARTS=3"),
    ] {
        let error = read(&[shared]).unwrap().identity().unwrap_err();
        assert!(error.to_string().contains("GRAYWIRE_LAUNCH"), "{error}");
    }
}

#[test]
fn a_virtual_local_rank_is_seen_through() {
    let node = "LOCAL_RANK=0 LOCAL_WORLD_SIZE=2 GROUP_WORLD_SIZE=2 ROLE_RANK=3 MASTER_ADDR=a";
    assert_eq!(read(&[TORCHRUN, node, "ROLE_WORLD_SIZE=4"]).unwrap().local_rank, Some(1));
}

#[test]
fn a_given_launch_and_torchruns_start_both_count() {
    for restarts in ["TORCHELASTIC_MAX_RESTARTS=0", "TORCHELASTIC_MAX_RESTARTS=1"] {
        let names = ["a MASTER_PORT=1", "b MASTER_PORT=1", "a MASTER_PORT=2"].map(|it| {
            let given = format!("TORCHELASTIC_USE_AGENT_STORE=False GRAYWIRE_LAUNCH={it}");
            launch(&[TORCHRUN, restarts, &given]).unwrap()
        });
        assert_eq!(std::collections::BTreeSet::from(names).len(), 3);
    }
}

#[test]
fn a_launch_under_a_supervisor_is_the_users_only_if_it_has_both_names() {
    for (launch, is_named) in [("job", false), ("mine+start=job", true)] {
        let variables =
            format!("RANK=0 WORLD_SIZE=2 GRAYWIRE_SUPERVISOR=1 GRAYWIRE_LAUNCH={launch}");
        assert_eq!(read(&[&variables]).unwrap().origin.unwrap().is_named, is_named);
    }
}
