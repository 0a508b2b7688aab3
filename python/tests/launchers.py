"""Each launcher and interface, against the ways in which two jobs could be taken for one.

Slurm is stood in for by its variables. In a wrong sum one side has given 1 and the other 1000.
"""

import contextlib
import os
import secrets
import signal
import subprocess
import sys
import textwrap
import time

import pytest
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_launches import MPIRUN, TORCHRUN, needs_mpirun
from test_rendezvous import free_port

NAMING = ["srun", pytest.param("mpirun", marks=needs_mpirun), "standalone", "static", "elastic"]
LAUNCHERS = ["hand", *NAMING]

#: Every program begins with this. ``job`` makes a job, says its sum or its error, and leaves it.
HEAD = """\
import datetime, os, pathlib, signal, sys, time
for name in ("SLURM_PROCID", "OMPI_COMM_WORLD_RANK"):
    if name in os.environ:
        os.environ.update(RANK=os.environ[name], WORLD_SIZE=os.environ["TASKS"])
RANK = int(os.environ["RANK"])
def say(name, what=""):
    # Processes in containers have one id, and so say the same name.
    (draft := pathlib.Path(f"{os.environ['SAID']}/.{os.urandom(8).hex()}")).write_text(str(what))
    draft.rename(draft.with_name(str(name)))
def was_said(name):
    return os.path.exists(f"{os.environ['SAID']}/{name}")
def wait(name):
    while not was_said(name):
        time.sleep(0.02)
say(f"pid-{os.getpid()}")
def total(value, **options):
    if os.environ["INTERFACE"] == "init":
        import graywire, numpy
        with graywire.init(**options) as comm:
            comm.all_reduce(array := numpy.array([value]))
        return array[0]
    import torch, torch.distributed as dist
    dist.init_process_group("graywire", timeout=datetime.timedelta(seconds=60), **options)
    dist.all_reduce(tensor := torch.tensor(value))
    dist.destroy_process_group()
    return int(tensor)
def job(name, value, **options):
    try:
        say(f"{name}-{RANK}", total(value, **options))
    except Exception as error:
        say(f"{name}-{RANK}", repr(error))
"""


def serve(port):
    _store = dist.TCPStore("127.0.0.1", port, is_master=True)
    signal.pause()


class Site(contextlib.ExitStack):
    """A directory in which launchers run, and what their ranks have said."""

    def __init__(self, folder, interface):
        super().__init__()
        self.folder, self.port = folder, free_port()
        (folder / "said").mkdir()
        self.variables = dict(
            PYTHON=sys.executable,
            INTERFACE=interface,
            SAID=folder / "said",
            TMPDIR=folder,
            PWD=folder,
            GRAYWIRE_KEY=secrets.token_hex(16),
            GRAYWIRE_JOIN_TIMEOUT=60,
            GRAYWIRE_FLIGHTS="off",
        )

    def program(self, name, text):
        (self.folder / name).parent.mkdir(exist_ok=True)
        (self.folder / name).write_text(HEAD + textwrap.dedent(text))

    def spawn(self, *command, **variables):
        env = {name: str(it) for name, it in (os.environ | self.variables | variables).items()}
        process = subprocess.Popen(
            command, env=env, cwd=self.folder, stdin=subprocess.DEVNULL, start_new_session=True
        )
        self.callback(self._end, process)
        return process

    def _end(self, process):
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGTERM)
        # Orphans have no launcher to end them.
        for pid in (it.name[4:] for it in (self.folder / "said").glob("pid-*")):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/environ", "rb") as variables:
                if f"SAID={self.folder}/said\0".encode() in variables.read():
                    os.kill(int(pid), signal.SIGKILL)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(5)
        process.kill()
        process.wait()

    def launch(self, launcher, task, *options, size=2, nodes=(0, 1), **variables):
        """Runs the shell's line ``task`` as each rank. Returns the launcher's processes."""
        shell = ["sh", "-c", f"R=$RANK$SLURM_PROCID$OMPI_COMM_WORLD_RANK; {task}"]
        if launcher in ("standalone", "static", "elastic"):
            two = ["--nnodes=2", f"--nproc-per-node={size // 2}"]
            c10d = ["--rdzv-backend=c10d", f"--rdzv-endpoint=127.0.0.1:{self.port}"]
            agents = {
                "standalone": [["--standalone", f"--nproc-per-node={size}"]],
                "static": [
                    [*two, f"--node-rank={it}", f"--master-port={self.port}"] for it in nodes
                ],
                "elastic": [[*two, *c10d] for _ in nodes],
            }[launcher]
            tail = ["--local-addr=127.0.0.1", *options, "--no-python", *shell]
            return [self.spawn(*self.torchrun, *it, *tail, **variables) for it in agents]
        # If rank 0 served PyTorch's store, the next job's ranks could reach the last one's.
        (server := fork.Process(target=serve, args=[self.port])).start()
        self.callback(server.join), self.callback(server.kill)
        variables |= dict(MASTER_ADDR="127.0.0.1", MASTER_PORT=self.port, TASKS=size)
        variables |= dict(TORCHELASTIC_USE_AGENT_STORE=True)
        if launcher == "mpirun":
            return [self.spawn(*MPIRUN, "-np", str(size), *shell, **variables)]
        name, shared = {
            "srun": ("SLURM_PROCID", dict(SLURM_JOB_ID=7, SLURM_STEP_ID=0, SLURM_NTASKS=size)),
            "hand": ("RANK", dict(GRAYWIRE_LAUNCH="by-hand", WORLD_SIZE=size)),
        }[launcher]
        return [self.spawn(*shell, **shared | variables | {name: it}) for it in range(size)]

    torchrun = TORCHRUN

    def serve_store(self):
        address = f"127.0.0.1:{free_port()}"
        self.spawn(sys.executable, "-m", "graywire", "store", "--listen", address, "--log", "log")
        return address

    def say(self, name):
        (self.folder / "said" / name).touch()

    def hear(self, *names):
        files, until = [self.folder / "said" / it for it in names], time.monotonic() + PATIENCE_S
        while not all(it.exists() for it in files):
            assert time.monotonic() < until, f"not all of {names} were said"
            time.sleep(0.02)
        return [it.read_text() for it in files]


class Table:
    """The columns. A subclass names the interface."""

    @pytest.fixture
    def site(self, tmp_path):
        with Site(tmp_path, self.interface) as site:
            yield site

    @pytest.mark.parametrize("launcher", LAUNCHERS)
    def test_two_jobs_that_one_launchers_ranks_make_at_once_have_their_own_sums(
        self, site, launcher
    ):
        site.program(
            "halves.py",
            """
            half, own = divmod(RANK, 2)
            options = dict(init_method=f"file://{os.getcwd()}/store{half}", rank=own, world_size=2)
            if os.environ["INTERFACE"] == "init":
                options = dict(variables=dict(RANK=f"{own}", WORLD_SIZE="2", GRAYWIRE_LAUNCH=f"{half}"))
            time.sleep(0 if half == own else 0.5)
            job("sum", 1000**half, **options)
            """,
        )
        # A profiler on one rank, and arguments of each one's own, must split neither.
        command = "$PYTHON halves.py --log $$.txt"
        task = f"[ $R = 0 ] && exec timeout 300 {command}; exec {command}"
        site.launch(launcher, task, "--max-restarts=1", size=4)
        assert site.hear(*(f"sum-{it}" for it in range(4))) == ["2", "2", "2000", "2000"]

    @pytest.mark.parametrize("launcher", LAUNCHERS)
    def test_a_sweep_goes_on_but_not_with_a_rank_that_has_begun_again(self, site, launcher):
        site.program(
            "sweep.py",
            """
            if was_said(f"second-{RANK}"):
                wait("second-0"), time.sleep(0.5)
                sys.exit(job("again", 1000))
            job("first", 1000), job("second", 10)
            os._exit(1) if RANK else job("third", 1)
            """,
        )
        site.launch(launcher, "$PYTHON sweep.py || $PYTHON sweep.py; true")
        assert site.hear("first-0", "first-1", "second-0", "second-1") == ["2000"] * 2 + ["20"] * 2
        ahead, behind = site.hear("third-0", "again-1")
        assert all(it in ahead for it in ("number 3", "number 1", "GRAYWIRE_ATTEMPT")), ahead
        assert not behind.isdecimal()

    @pytest.mark.parametrize("launcher", NAMING)
    def test_a_wrappers_second_program_is_not_summed_with_its_first(self, site, launcher):
        self.assert_apart(site, launcher, "$PYTHON {}/main.py")

    @pytest.mark.parametrize(
        "way",
        [
            "(cd {}; $PYTHON main.py)",
            "cat {}/main.py | $PYTHON -",
            "unshare --user --map-root-user --pid --fork --mount-proc $PYTHON {}/main.py",
            "$PYTHON either.py --seed {1}",
        ],
        ids=["folders", "standard input", "containers", "a seed that looks like a rank"],
    )
    def test_nor_is_it_if_the_two_look_alike(self, site, way):
        if way.startswith("unshare") and subprocess.call(way.split("$")[0] + "true", shell=True):
            pytest.skip("needs to make namespaces")
        site.program(
            "either.py", 'exec(open(["prepare", "train"][int(sys.argv[2])] + "/main.py").read())'
        )
        self.assert_apart(site, "srun", way)

    def assert_apart(self, site, launcher, way):
        """The first program fails on rank 1 before it joins, and that wrapper goes on."""
        site.program("prepare/main.py", 'RANK or job("prepare", 1000)')
        site.program("train/main.py", 'RANK and job("train", 1)')
        # With no store of PyTorch's the two wait apart, since they might be running side by side.
        is_met = self.interface == "backend" or launcher in ("static", "elastic")
        task = f"{way.format('prepare', 0)}; {way.format('train', 1)}; true"
        site.launch(launcher, task, GRAYWIRE_JOIN_TIMEOUT=60 if is_met else 3)
        for error in site.hear("prepare-0", "train-1"):
            assert "wrapper" in error and "GRAYWIRE_LAUNCH" in error
