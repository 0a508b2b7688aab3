"""Real launchers, and jobs that must not be taken for one another."""

import contextlib
import os
import secrets
import shutil
import signal
import subprocess
import sys

import pytest
from conftest import PATIENCE_S
from test_rendezvous import free_port

#: Evaluates each line that it is sent, and prints the value or the error.
OBEDIENT = """
import sys, graywire, numpy
def total(comm, value):
    comm.all_reduce(array := numpy.array([value]))
    return int(array[0])
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except (graywire.GraywireError, ValueError) as error:
        print(type(error).__name__, error, flush=True)
"""
#: Rank r contributes r + 1. One write keeps the ranks' lines whole.
SUM = """
import os, graywire, numpy
comm = graywire.init()
comm.all_reduce(array := numpy.array([comm.rank + 1]))
os.write(1, f"{array[0]}\\n".encode())
"""
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
TORCHRUN = [sys.executable, "-m", "torch.distributed.run"]
needs_mpirun = pytest.mark.skipif(not shutil.which("mpirun"), reason="needs Open MPI")


@pytest.fixture
def spawn():
    started = []

    def spawn(*command, **variables):
        env = os.environ | {"GRAYWIRE_JOIN_TIMEOUT": "60", "GRAYWIRE_FLIGHTS": "off"}
        env |= {name: str(value) for name, value in variables.items()}
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        started.append(subprocess.Popen(command, env=env, start_new_session=True, **pipes))
        return started[-1]

    yield spawn
    for process in started:
        # torchrun's workers have sessions of their own, and it ends them when it is asked to end.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
        process.wait()


@pytest.fixture(params=["embedded", "given"])
def rank(request, spawn, job):
    """Starts a rank of two by hand. All have one key and one port, as from a shell's profile."""
    shared = {"GRAYWIRE_KEY": job.variables["GRAYWIRE_KEY"], "WORLD_SIZE": 2}
    if request.param == "given":
        shared["GRAYWIRE_STORE"] = job.variables["GRAYWIRE_STORE"]
    return lambda number, **own: spawn(sys.executable, "-c", OBEDIENT, RANK=number, **shared | own)


def ask(ranks, *lines):
    for rank, line in zip(ranks, lines * len(ranks), strict=False):
        print(line, file=rank.stdin)
    return [rank.stdout.readline().strip() for rank in ranks]


def output(*processes):
    return [word for it in processes for word in it.communicate(timeout=PATIENCE_S)[0].split()]


def test_the_halves_of_two_jobs_are_summed_only_if_they_are_given_one_launch(rank):
    def sums(ours, theirs, **both):
        halves = [rank(0, GRAYWIRE_LAUNCH=ours, **both), rank(1, GRAYWIRE_LAUNCH=theirs, **both)]
        return ask(halves, "total(graywire.init(), 1)", "total(graywire.init(), 1000)")

    assert all(it.startswith("ValueError") and "GRAYWIRE_LAUNCH" in it for it in sums("", ""))
    assert all(it.startswith("ValueError") for it in sums("", "", GRAYWIRE_JOB="a name"))
    assert not any(it.isdecimal() for it in sums("a", "b", GRAYWIRE_JOIN_TIMEOUT=2))
    assert sums("c", "c") == ["1001"] * 2


def test_a_dead_rank_is_given_only_to_a_process_that_presents_the_launch(rank):
    kept, lost = (rank(it, GRAYWIRE_LAUNCH="a", GRAYWIRE_JOB="j") for it in range(2))
    assert ask([kept, lost], "total(comm := graywire.init(), 1)") == ["2", "2"]
    (launch,) = ask([kept], "comm.launch")
    lost.kill()
    assert ask([kept], "total(comm, 1)")[0].startswith("StepFailed")
    print("comm.recover()", file=kept.stdin)
    brief, join = {"GRAYWIRE_JOIN_TIMEOUT": 2}, "graywire.init().is_replacement"
    strangers = [
        rank(1, **brief),
        rank(1, **brief, MASTER_PORT=free_port()),
        rank(1, **brief, GRAYWIRE_LAUNCH="b", GRAYWIRE_JOB="j"),
        rank(1, **brief, GRAYWIRE_LAUNCH="a", GRAYWIRE_JOB="k"),
    ]
    assert all("Error" in it for it in ask(strangers, join))
    assert ask([rank(1, GRAYWIRE_LAUNCH=launch)], join) == ["True"]


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_living_rank_is_replaced_by_one_that_presents_the_launch_and_is_told(rank, is_paused):
    kept, old = (rank(it, GRAYWIRE_LAUNCH="a") for it in range(2))
    assert ask([kept, old], "total(comm := graywire.init(), 1)") == ["2", "2"]
    if is_paused:
        old.send_signal(signal.SIGSTOP)
    try:
        new = rank(1, GRAYWIRE_LAUNCH="a")
        print("(comm := graywire.init()).is_replacement", file=new.stdin)
        assert ask([kept], "total(comm, 1)")[0].startswith("StepFailed")
        ask([kept], "comm.recover()")
        assert new.stdout.readline() == "True\n"
        assert ask([kept, new], "(comm.resync(1), total(comm, 1))[1]") == ["2", "2"]
    finally:
        old.send_signal(signal.SIGCONT)
    assert ask([old], "total(comm, 1000)")[0].startswith("Superseded")


def slurm(job, rank):
    return dict(SLURM_JOB_ID=77, SLURM_STEP_ID=job, SLURM_PROCID=rank, SLURM_NTASKS=2)


def mpirun(job, rank):
    place = dict(OMPI_COMM_WORLD_RANK=rank, OMPI_COMM_WORLD_SIZE=2)
    return dict(SLURM_JOB_ID=77, PMIX_NAMESPACE=job, **place)


def torchrun(job, rank):
    error_file = f"/torchelastic_{job}/none/attempt_0/{rank}/error.json"
    return dict(TORCHELASTIC_ERROR_FILE=error_file, RANK=rank, WORLD_SIZE=2, LOCAL_WORLD_SIZE=2)


@pytest.mark.parametrize("launcher", [slurm, mpirun, torchrun])
@pytest.mark.parametrize("key", ["", secrets.token_hex(16)], ids=["keyless", "one key"])
def test_two_launches_on_one_machine_are_two_jobs(spawn, launcher, key):
    places, shared = (
        [(0, 0), (1, 1), (1, 0), (0, 1)],
        dict(MASTER_PORT=free_port(), GRAYWIRE_KEY=key),
    )
    ranks = [spawn(sys.executable, "-c", OBEDIENT, **launcher(*it), **shared) for it in places]
    lines = [f"total(graywire.init(), {1000**job})" for job, _ in places]
    assert ask(ranks, *lines) == ["2", "2000", "2000", "2"]


@needs_mpirun
@pytest.mark.parametrize(
    "outer",
    [
        dict(SLURM_JOB_ID=77, SLURM_PROCID=0, SLURM_NTASKS=1),
        dict(SLURM_JOB_ID=77, SLURM_PROCID=0, SLURM_NTASKS=3),
        dict(SLURM_JOB_ID=77, SLURM_PROCID=0, SLURM_NTASKS=1, SLURM_STEP_ID=0),
        dict(SLURM_JOB_ID=77, SLURM_PROCID=1, SLURM_NTASKS=3, SLURM_STEP_ID=0),
        dict(RANK=0, WORLD_SIZE=1),
    ],
    ids=["sbatch -n1", "sbatch -n3", "srun -n1", "srun -n3", "a pod"],
)
def test_mpirun_inside_another_launcher_starts_one_job(spawn, outer):
    wrapper = ["sh", "-c", '"$@"; exit $?', "-"]
    assert (
        output(spawn(*MPIRUN, "-np", "3", *wrapper, sys.executable, "-c", SUM, **outer))
        == ["6"] * 3
    )


@needs_mpirun
def test_to_believe_the_outer_launcher_would_split_the_job(spawn):
    outer = dict(SLURM_PROCID=0, SLURM_NTASKS=1, GRAYWIRE_LAUNCHER="slurm")
    assert output(spawn(*MPIRUN, "-np", "3", sys.executable, "-c", SUM, **outer)) == ["1"] * 3


@needs_mpirun
def test_a_step_of_slurms_inside_mpirun_is_the_job(spawn):
    step = "SLURM_JOB_ID=$$ SLURM_STEP_ID=0 SLURM_NTASKS=2"
    srun = ["sh", "-c", f'for r in 0 1; do {step} SLURM_PROCID=$r "$@" & done; wait', "-"]
    assert output(spawn(*MPIRUN, "-np", "1", *srun, sys.executable, "-c", SUM)) == ["3"] * 2


#: Rank 1 fails once, after a sum. Rank 0 then ends too, or waits for it.
RESTARTED = """
import os, pathlib, sys, graywire, numpy
comm = graywire.init()
mark = pathlib.Path(sys.argv[1], str(comm.rank))
is_first = not mark.exists()
mark.touch()
if is_first:
    comm.barrier()
    if comm.rank == 1:
        os._exit(1)
    try:
        comm.barrier()
    except graywire.StepFailed:
        if sys.argv[2] == "ends":
            raise
        comm.recover()
if sys.argv[2] == "ends":
    comm.all_reduce(array := numpy.array([comm.rank + 1]))
    assert array[0] == 3
os.write(1, f"{comm.is_replacement}\\n".encode())
"""


@pytest.mark.parametrize(
    ("rendezvous", "survivor"),
    [("standalone", "ends"), ("c10d", "ends"), ("static", "ends"), ("static", "waits")],
)
def test_torchrun_restarts_a_job_with_no_setting(spawn, tmp_path, rendezvous, survivor):
    (script := tmp_path / "worker.py").write_text(RESTARTED)
    port, tail = free_port(), ["--max-restarts=3", script, tmp_path, survivor]
    c10d = ["--rdzv-backend=c10d", f"--rdzv-endpoint=127.0.0.1:{port}", "--local-addr=127.0.0.1"]
    agents = {
        "standalone": [["--standalone", "--nproc-per-node=2"]],
        "c10d": [["--nnodes=2", *c10d]] * 2,
        "static": [["--nnodes=2", f"--node-rank={it}", f"--master-port={port}"] for it in range(2)],
    }[rendezvous]
    said = output(*[spawn(*TORCHRUN, *it, *tail) for it in agents])
    assert said == ["False", str(survivor == "waits")]


#: The first worker of node "a" never loads. That of "b" loads early or late, and lingers.
LINGERING = """
import os, pathlib, sys, time
node, struck = sys.argv[1], pathlib.Path(sys.argv[2])
is_old = not struck.exists()
print("started", flush=True)
while is_old and (node == "a" or sys.argv[3] == "late" and not struck.exists()):
    time.sleep(0.05)
import graywire, numpy
try:
    comm = graywire.init()
    comm.all_reduce(array := numpy.array([1000 if is_old else 1]))
    print(array[0], flush=True)
except (ValueError, graywire.GraywireError) as error:
    print(error, flush=True)
"""

#: torchrun, with heartbeats that never lapse. If a stall lets a healthy agent's lapse along with a
#: lost one's, torchrun opens a round that the healthy agent never joins, and hangs by itself.
STEADY_TORCHRUN = """
import datetime
from torch.distributed import run
from torch.distributed.elastic.rendezvous import dynamic_rendezvous
executor = dynamic_rendezvous._DistributedRendezvousOpExecutor
def keep_alive(self, beat=executor._keep_alive):
    beat(self)
    self._state.last_heartbeats[self._node] += datetime.timedelta(days=1)
executor._keep_alive = keep_alive
run.main()
"""


@pytest.mark.parametrize(
    ("fault", "loads"),
    [(signal.SIGKILL, "early"), (signal.SIGKILL, "late"), (signal.SIGSTOP, "early")],
)
def test_an_elastic_restart_joins_no_worker_of_a_lost_agent(spawn, tmp_path, fault, loads):
    (script := tmp_path / "worker.py").write_text(LINGERING)
    port, pace = free_port(), "keep_alive_interval=1,keep_alive_max_attempt=5,last_call_timeout=1"

    def agent(node, number):
        torchrun = TORCHRUN if node == "b" else (sys.executable, "-c", STEADY_TORCHRUN)
        return spawn(
            *(*torchrun, "--nnodes=2", "--max-restarts=3", "--rdzv-backend=c10d", "--rdzv-id=job"),
            *(f"--rdzv-endpoint=127.0.0.1:{port}", f"--local-addr=127.0.0.{number}"),
            *(
                f"--rdzv-conf=is_host={int(number == 2)},{pace}",
                script,
                node,
                tmp_path / "struck",
                loads,
            ),
        )

    kept, lost = agent("a", 2), agent("b", 3)
    assert [it.stdout.readline() for it in (kept, lost)] == ["started\n"] * 2
    lost.send_signal(fault)
    (tmp_path / "struck").touch()
    try:
        # The spare sorts first, so the kept node's rank is now the lost worker's.
        assert output(agent("c", 1)) == ["started", "2"]
    finally:
        lost.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("loads", ["early", "late"])
def test_a_static_agents_worker_gives_up_with_it(spawn, tmp_path, loads):
    (script := tmp_path / "worker.py").write_text(LINGERING)
    shared = [*TORCHRUN, "--nnodes=2", "--max-restarts=1", f"--master-port={free_port()}"]
    _, lost = (
        spawn(*shared, f"--node-rank={number}", script, node, tmp_path / "struck", loads)
        for number, node in enumerate("ab")
    )
    assert lost.stdout.readline() == "started\n"
    lost.kill()
    (tmp_path / "struck").touch()
    assert "agent has ended" in lost.stdout.readline()


@needs_mpirun
@pytest.mark.parametrize("launch", ["", "one for both"])
def test_two_programs_of_one_task_are_two_jobs_unless_they_are_given_one_launch(spawn, launch):
    """Rank 0's first program has failed before it could join, and its wrapper has gone on to the second."""
    program = "import sys\n" + SUM.replace("comm.rank + 1", "int(sys.argv[1])")
    wrapper = ["sh", "-c", '"$@" $((1000 - 999 * OMPI_COMM_WORLD_RANK)) 2>&1; true', "-"]
    variables = dict(GRAYWIRE_LAUNCH=launch, GRAYWIRE_JOIN_TIMEOUT=60 if launch else 2)
    said = output(spawn(*MPIRUN, "-np", "2", *wrapper, sys.executable, "-c", program, **variables))
    assert said == ["1001"] * 2 if launch else "1001" not in said and "wrapper" in said
