"""A real Slurm on the rig's hosts. h0 has only the controller, as on a cluster; the others are the nodes.

It needs slurmctld, slurmd, munged and sbatch. It lives and ends in the rig's namespaces.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import CannotRun, need

REPO = Path(__file__).resolve().parents[3]
CONFIGURATION = """
ClusterName=test
SlurmctldHost=h0
AuthType=auth/munge
AuthInfo=socket={0}/munge.socket,cred_expire=10
SlurmUser=root
StateSaveLocation={0}/state
SlurmdSpoolDir={0}/spool-%n
SlurmctldPidFile={0}/slurmctld.pid
SlurmdPidFile={0}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=2,batch_sched_delay=0
{2}
NodeName=h[1-{1}] CPUs=8
PartitionName=all Nodes=ALL Default=YES State=UP
"""


class Slurm:
    def __init__(self, lab, nodes, script, more="", memory="256m"):
        if not all(map(shutil.which, ["munged", "slurmctld", "slurmd", "sbatch"])):
            raise CannotRun("needs Slurm")
        self.lab, folder = lab, lab.folder
        self.head, *self.nodes = lab.make(nodes + 1, script, memory)
        (folder / "state").mkdir()
        (folder / "slurm.conf").write_text(CONFIGURATION.format(folder, nodes, more))
        (folder / "key").write_bytes(os.urandom(32))
        # The rig's scripts read HOST, which sbatch would carry over from the controller.
        job = folder / "job.py"
        job.write_text('import os\nos.environ["HOST"] = os.uname().nodename\n' + job.read_text())
        self.env = os.environ | dict(
            SLURM_CONF=f"{folder}/slurm.conf",
            FOLDER=str(folder),
            OMP_NUM_THREADS="1",
            HF_HUB_OFFLINE="1",
            PATH=f"{Path(os.environ['PYTHON']).parent}:{os.environ['PATH']}",
            GRAYWIRE_INTERFACES="eth0",
            TMPDIR=str(folder),
        )
        files = [f"--{it}-file={folder}/munge.{it}" for it in ("pid", "seed")]
        self.daemon(
            self.head,
            "munged",
            "-Ff",
            f"--key-file={folder}/key",
            f"--socket={folder}/munge.socket",
            *files,
        )
        need((folder / "munge.socket").exists, 10, "munged")
        self.daemon(self.head, "slurmctld", "-D")
        for it in self.nodes:
            it.process = self.daemon(it, "slurmd", "-D")
        need(lambda: self.run("sinfo", "-h", "-o", "%D %t") == f"{nodes} idle", 40, "idle nodes")

    def daemon(self, host, *command):
        with open(host.log, "a") as log:
            return subprocess.Popen(
                [*host.enter, *command],
                env=self.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def run(self, *command, host=None, **variables):
        done = subprocess.run(
            [*(host or self.head).enter, *map(str, command)],
            env=self.env | variables,
            capture_output=True,
            text=True,
        )
        return (done.stdout + done.stderr).strip()

    def submit(self, *arguments, **variables):
        job = self.run(
            "sbatch",
            "--parsable",
            "--open-mode=append",
            "--output=h-job%j.log",
            *arguments,
            **variables,
        )
        if not job.isdecimal():
            raise CannotRun(job)
        return job

    def show(self, job):
        return dict(
            it.split("=", 1)
            for it in self.run("scontrol", "-o", "show", "job", job).split()
            if "=" in it
        )

    def state(self, job):
        return self.run("squeue", "-h", "-t", "all", "-j", job, "-o", "%T")

    def has_ended(self, job):
        return self.state(job) not in (
            "PENDING",
            "RUNNING",
            "COMPLETING",
            "SUSPENDED",
            "CONFIGURING",
        )


#: A small script under `train`. Its arguments are its steps, and how many bytes each rank logs in a step.
TRAIN = """
import torch, torch.distributed as dist, graywire.torch
graywire.torch.init_process_group()
LINE = "x" * int((sys.argv[2:] or [0])[0])
def build():
    state = {"weights": torch.zeros(1_000_000), "sum": torch.zeros(1)}
    def step(n):
        dist.all_reduce(part := torch.ones(1) * (n + 1))
        state["sum"] += part
        state["weights"] += RANK + 1
        time.sleep(0.1)
        note("step", n)
        if LINE:
            print(LINE)
    return graywire.torch.Run(step, state, ignore=["JOB", "HOST"])
run = graywire.torch.train(build, int(sys.argv[1]), every=5)
note("end", [run.state["sum"].item(), run.state["weights"][0].item()])
dist.destroy_process_group()
"""
