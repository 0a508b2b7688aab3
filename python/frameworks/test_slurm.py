"""The documented recipe, on a real Slurm whose nodes are network namespaces."""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import namespaces
import pytest

EXAMPLES = Path(__file__).parents[2] / "examples"
PATIENCE_S = 300
PROGRAMS = ["munged", "slurmctld", "slurmd", "sbatch"]

pytestmark = pytest.mark.skipif(
    not (namespaces.available() and all(map(shutil.which, PROGRAMS))),
    reason=f"{namespaces.NEEDS}, and Slurm",
)

CONFIGURATION = """
ClusterName=test
SlurmctldHost=node0
AuthType=auth/munge
AuthInfo=socket={0}/munge.socket
SlurmUser=root
StateSaveLocation={0}
SlurmdSpoolDir={0}/spool-%n
SlurmctldPidFile={0}/slurmctld.pid
SlurmdPidFile={0}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
NodeName=node[0-{1}] CPUs=2
PartitionName=all Nodes=ALL Default=YES State=UP
"""
SILENCE = """
table inet silence {
    chain in { type filter hook input priority 0; iifname != lo drop; }
    chain out { type filter hook output priority 0; oifname != lo drop; }
}
"""


class Cluster:
    def __init__(self, network: namespaces.Network, directory: Path) -> None:
        self.network, self.directory, nodes = network, directory, range(len(network.hosts))
        (directory / "slurm.conf").write_text(CONFIGURATION.format(directory, nodes[-1]))
        names = "".join(f"10.0.0.{node + 1} node{node}\n" for node in nodes)
        (directory / "hosts").write_text(f"127.0.0.1 localhost\n{names}")
        (directory / "key").write_bytes(os.urandom(32))
        files = [f"--{it}-file={directory}/munge.{it}" for it in ("pid", "seed")]
        self.start(0, "munged", "-Ff", "--key-file=key", "--socket=munge.socket", *files)
        eventually((directory / "munge.socket").exists)
        self.start(0, "slurmctld", "-D")
        for node in nodes:
            self.start(node, "slurmd", "-D")

    def start(self, node: int, *command: object) -> subprocess.Popen:
        """Each node has a name of its own, and knows the other's."""
        become = f'hostname node{node} && mount --bind hosts /etc/hosts && exec "$@"'
        variables = {
            "SLURM_CONF": f"{self.directory}/slurm.conf",
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "GRAYWIRE_INTERFACES": ",".join(self.network.interfaces),
            "OMP_NUM_THREADS": "1",
        }
        process = subprocess.Popen(
            self.network.hosts[node].command(
                "unshare", "--uts", "--mount", "sh", "-c", become, "-", *map(str, command)
            ),
            cwd=self.directory,
            env=os.environ | variables,
        )
        self.network.enter_context(process)
        self.network.callback(process.terminate)
        return process


def eventually(condition) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < give_up
        time.sleep(0.02)


def test_the_recipe_trains_through_a_dead_nic_with_the_same_weights(tmp_path):
    def train(name: str, is_harmed: bool) -> str:
        output = tmp_path / name
        output.touch()
        job = cluster.start(
            0, "sbatch", "--wait", "--nodes=2", f"--output={output}",
            EXAMPLES / "slurm.sh", EXAMPLES / "ddp.py", "--steps=100", "--timeout=60",
        )  # fmt: skip
        if is_harmed:
            eventually(lambda: "step 3 " in output.read_text() or job.poll() is not None)
            network.lose(host=1, nic=1, rate=1)
        assert job.wait(PATIENCE_S) == 0, output.read_text()
        digests = re.findall(r"rank \d weights (\w+)", output.read_text())
        assert len(digests) == 4 and len(set(digests)) == 1, output.read_text()
        return digests[0]

    with namespaces.Network(hosts=2, nics=2) as network:
        cluster = Cluster(network, tmp_path)
        assert train("calm", is_harmed=False) == train("harmed", is_harmed=True)
        assert network.dropped() > 0
        assert "event=verdict" in (tmp_path / "harmed").read_text()


SUM = """
import os, graywire, numpy
comm = graywire.init()
comm.all_reduce(array := numpy.array([comm.rank + 1]))
os.write(1, f"sum {array[0]}\\n".encode())
"""
MPIRUN = "mpirun --allow-run-as-root --oversubscribe --bind-to none -x GRAYWIRE_KEY -x MASTER_ADDR"
#: An allocation, and what starts two ranks in it.
STARTS = [
    ("-N2", "srun"),
    ("-n2", "srun"),
    ("-n1 -c2", f"{MPIRUN} -np 2"),
    ("-n2", f"{MPIRUN} -np 2"),
    ("-n1 -c2", f"srun {MPIRUN} -np 2"),
    ("-N2 --ntasks-per-node=1", MPIRUN),
]


@pytest.mark.skipif(not shutil.which("mpirun"), reason="needs Open MPI")
def test_srun_and_mpirun_each_start_one_job_in_an_allocation(tmp_path):
    (tmp_path / "sum.py").write_text(SUM)
    with namespaces.Network(hosts=2, nics=2) as network:
        cluster = Cluster(network, tmp_path)
        for allocation, launcher in STARTS:
            shared = f"export GRAYWIRE_KEY={os.urandom(16).hex()} MASTER_ADDR=node0"
            script = f"--wrap={shared}; {launcher} {sys.executable} sum.py"
            job = cluster.start(0, "sbatch", "--wait", "--output=said", *allocation.split(), script)
            status, said = job.wait(PATIENCE_S), (tmp_path / "said").read_text()
            assert (status, said.count("sum 3\n")) == (0, 2), f"{allocation}, {launcher}: {said}"


def test_a_spare_takes_the_place_of_a_node_whose_networks_fall_silent(tmp_path):
    def train(name: str, is_harmed: bool) -> str:
        (output := tmp_path / name).touch()
        job = cluster.start(
            0, "sbatch", "--wait", "--nodes=3", f"--output={output}",
            EXAMPLES / "spares.sh", EXAMPLES / "resilient.py", "--steps=100",
        )  # fmt: skip
        if is_harmed:
            eventually(lambda: "step 9 " in output.read_text() or job.poll() is not None)
            # The first node runs Slurm's controller, and one of the others has a place.
            host = network.hosts[int(re.findall(r"node([12]) takes place", output.read_text())[0])]
            host.run("nft", "-f", "-", input=SILENCE)
            eventually(lambda: "after 1 restarts" in output.read_text() or job.poll() is not None)
            host.run("nft", "delete", "table", "inet", "silence")
        assert job.wait(PATIENCE_S) == 0, output.read_text()
        digests = re.findall(r"rank \d weights (\w+)", output.read_text())
        assert len(digests) == 4 and len(set(digests)) == 1, output.read_text()
        assert output.read_text().count("step 0 ") == 1, output.read_text()
        return digests[0]

    with namespaces.Network(hosts=3, nics=2) as network:
        cluster = Cluster(network, tmp_path)
        assert train("calm", is_harmed=False) == train("harmed", is_harmed=True)
