"""Workers of torchrun's that have outlived their start, or are of another run."""

import signal
import subprocess
import sys

import pytest
from launchers import TORCHRUN, Site

#: torchrun as a container's first process, which adopts whatever is orphaned under it.
ADOPTING = (
    "import ctypes; ctypes.CDLL(None).prctl(36, 1); from torch.distributed import run; run.main()"
)


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path, "backend") as site:
        yield site


@pytest.mark.parametrize(
    ("interface", "killed", "remedy"),
    [("init", 2, "agent has ended"), ("backend", 1, "start this node's torchrun again")],
)
def test_a_worker_of_the_last_static_run_joins_nothing(site, interface, killed, remedy):
    site.variables["INTERFACE"] = interface
    site.program(
        "script.py",
        """
        age = "new" if was_said("killed") else "old"
        say(f"loading-{age}-{RANK}")
        if age == "old":
            wait("loading-new-0" if RANK else "never")
        elif RANK:
            wait("old-1")
        job(age, 1000 if age == "old" else 1)
        """,
    )
    old = site.launch("static", "exec $PYTHON script.py")
    site.hear("loading-old-0", "loading-old-1")
    for agent in old[:killed]:
        agent.send_signal(signal.SIGKILL)
        agent.wait()
    site.say("killed")
    site.launch("static", "exec $PYTHON script.py")
    assert remedy in site.hear("old-1")[0]
    assert site.hear("new-0", "new-1") == ["2", "2"]


@pytest.mark.parametrize("launcher", ["standalone", "elastic"])
def test_a_restart_is_a_new_job_though_a_worker_has_outlived_its_wrapper(site, launcher):
    site.torchrun = [sys.executable, "-c", ADOPTING]
    site.program(
        "script.py",
        """
        import torch
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        age = "new" if was_said("crashed") else "old"
        say(f"loaded-{age}-{RANK}")
        if (age, RANK) == ("old", 0):
            wait("loaded-old-1"), say("crashed"), os._exit(1)
        if RANK:
            wait("loaded-new-0"), time.sleep(2 * (age == "new"))
        job(age, 1000 if age == "old" else 1)
        """,
    )
    site.launch(launcher, "$PYTHON script.py; exit $?", "--max-restarts=2")
    assert site.hear("new-0") == ["2"] == site.hear("new-1")


def test_a_second_static_torchrun_takes_no_rank_of_a_job_that_recovers(site):
    site.variables["INTERFACE"] = "init"
    site.program(
        "script.py",
        """
        import graywire, io, numpy
        if was_said("began-1"):
            class Heard(io.StringIO):
                def write(self, text):
                    "graywire" in text and say("second-1", text)
            sys.stderr = Heard()
            sys.exit(job("second", 1000))
        comm = graywire.init(deadline=60)
        comm.barrier(), say(f"began-{RANK}")
        if RANK == 0:
            wait("began-1")
            try:
                comm.start.barrier().wait(0.1)
            except graywire.TimedOut:
                pass
        else:
            wait("second-1")
        comm.resync(0)
        comm.all_reduce(array := numpy.array([1]))
        say(f"first-{RANK}", array[0])
        """,
    )
    site.launch("static", "exec $PYTHON script.py")
    site.hear("began-0", "began-1")
    site.launch("static", "exec $PYTHON script.py", nodes=[1])
    assert "another torchrun's agent" in site.hear("second-1")[0]
    assert site.hear("first-0", "first-1") == ["2", "2"]


def test_the_halves_of_two_static_runs_are_refused(site):
    for node, name in enumerate(["ours", "theirs"]):
        site.program(f"{name}.py", f'job("sum", {1000**node})')
        site.launch("static", f"exec $PYTHON {name}.py", nodes=[node])
    for error in site.hear("sum-0", "sum-1"):
        assert all(it in error for it in ("ours.py", "theirs.py", "GRAYWIRE_LAUNCH"))


def test_an_agent_that_shares_its_workers_session_is_seen(site):
    site.program("script.py", 'job("sum", 1)')
    options = ["--nnodes=2", f"--master-port={site.port}", "--max-restarts=1", "--run-path"]
    for node in range(2):
        site.spawn(*TORCHRUN, f"--node-rank={node}", *options, site.folder / "script.py")
    assert site.hear("sum-0", "sum-1") == ["2", "2"]


CLOCK_AHEAD = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *it) {
    int result = syscall(SYS_clock_gettime, id, it);
    if (id == CLOCK_REALTIME) it->tv_sec += 60;
    return result;
}
"""


def test_static_nodes_with_other_arguments_and_clocks_are_one_job(site):
    library = site.folder / "clock.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compiler, input=CLOCK_AHEAD, text=True, check=True)
    site.program("script.py", 'job("only", 1)')
    site.launch("static", "exec $PYTHON script.py --data /mnt/a", nodes=[0])
    site.launch("static", "exec $PYTHON script.py --data /mnt/b", nodes=[1], LD_PRELOAD=library)
    assert site.hear("only-1") == ["2"]
