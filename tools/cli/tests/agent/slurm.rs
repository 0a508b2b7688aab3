//! The drain hook, against a real Slurm of one node.

use crate::machine::{Machine, can_run, eventually};

const SETUP: &str = r#"
mkdir state spool; mungekey -c -k munge.key
cat >slurm.conf <<END
ClusterName=test
SlurmctldHost=$(hostname -s)(127.0.0.1)
AuthInfo=socket=$PWD/munge.sock
SlurmUser=root
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/spool
SlurmctldPidFile=$PWD/slurmctld.pid
SlurmdPidFile=$PWD/slurmd.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SlurmdParameters=config_overrides
NodeName=n1 NodeHostname=$(hostname -s) NodeAddr=127.0.0.1 CPUs=1
PartitionName=all Nodes=n1 Default=YES State=UP
END"#;
const SLURM: &str = "env SLURM_CONF=$PWD/slurm.conf";
const HOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/agent/deploy/slurm-drain");

#[test]
fn a_node_is_drained_while_any_link_is_faulty_unless_someone_else_has_drained_it() {
    if !can_run(&["slurmctld", "slurmd", "sinfo", "munged", "setpriv", "unshare"]) {
        return;
    }
    let [node, switch] = [Machine::new(), Machine::new()];
    node.connect("e0", &switch, "e0");
    node.connect("e1", &switch, "e1");
    // Slurm's name lookups want an address besides the loopback's.
    node.shell(&format!("ip address add 10.9.0.1/24 dev e0; {SETUP}"));
    let _munge = node.start(
        "munged -F -f --key-file munge.key --socket $PWD/munge.sock --pid-file munge.pid --seed-file seed",
    );
    eventually("munge", || node.folder.path().join("munge.sock").exists());
    // In a PID namespace of its own, a daemon takes its helpers with it.
    let start = |daemon| node.start(&format!("{SLURM} unshare --pid --fork --kill-child {daemon}"));
    let _daemons = ["slurmctld -D", "slurmd -D -N n1"].map(start);
    let becomes = |wanted: &str| {
        eventually(wanted, || {
            node.attempt(&format!("{SLURM} sinfo -h -o '%T: %E'")).1.trim() == wanted
        });
    };
    becomes("idle: none");

    let wrapper = format!("{SLURM} SLURM_NODE=n1 RUNTIME_DIRECTORY=$PWD {}", crate::AS_UNIT);
    let start = || node.agent(&wrapper, &format!("--hook {HOOK}"));
    let submit = |what: &str| node.shell(&format!("$GRAYWIRE agent submit {what} --key-file key"));
    let agent = start();
    submit("e0 --loss 0.005");
    becomes("drained: graywire: e0 lossy 5000 ppm");
    assert_ne!(node.attempt(&format!("{SLURM} srun --immediate=1 true")).0, 0);
    submit("e1 --loss 1 --seconds 3600");
    submit("e0 --clear");
    becomes("drained: graywire: e1 silent 1000000 ppm");
    eventually("it is written", || node.shell("ls submitted || true").contains("e1-"));
    drop(agent);
    let agent = start();
    agent.says("interface=e1 verdict=sick");
    becomes("drained: graywire: e1 silent 1000000 ppm");
    submit("e1 --loss 1 --seconds 1");
    becomes("idle: none");
    node.shell(&format!("{SLURM} srun true"));

    node.shell(&format!("{SLURM} scontrol update nodename=n1 state=drain reason=repairs"));
    submit("e0 --loss 0.005");
    submit("e0 --clear");
    // Hooks run in order, so once this one has begun the others have ended.
    submit("e1 --loss 1");
    eventually("the hook", || node.folder.path().join("sick/e1").exists());
    becomes("drained: repairs");
    assert!(!agent.log().contains("the hook"));
}

#[test]
fn a_node_is_not_resumed_for_a_link_that_nobody_has_seen_to_work() {
    if !can_run(&[]) {
        return;
    }
    let node = Machine::new();
    node.shell(
        "printf '#!/bin/sh\\necho graywire: any' >sinfo; printf '#!/bin/sh\\necho $3' >scontrol; chmod +x sinfo scontrol",
    );
    let tell = |verdict, evidence| {
        node.shell(&format!(
            "PATH=$PWD:$PATH RUNTIME_DIRECTORY=$PWD GRAYWIRE_INTERFACE=e0 GRAYWIRE_VERDICT={verdict} \
             GRAYWIRE_SYMPTOM=silent GRAYWIRE_LOSS_PPM=1 GRAYWIRE_EVIDENCE={evidence} {HOOK}"
        ))
    };
    let states =
        |evidence| ["sick", "gone", "unknown", "fit"].map(|it| tell(it, evidence)).concat();
    assert_eq!(states("silence"), "state=drain\n".repeat(3) + "state=resume\n");
    assert_eq!(states("submitted"), "state=drain\n".repeat(2) + &"state=resume\n".repeat(2));
}
