"""A script runs under `graywire.run` as it does under torchrun. Each test runs real commands."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import PATIENCE_S

from graywire.run.options import parse

LAUNCHERS = "torch.distributed.run", "graywire.run"


def until(test):
    give_up = time.monotonic() + PATIENCE_S
    while not (value := test()):
        assert time.monotonic() < give_up
        time.sleep(0.02)
    return value


@pytest.fixture
def launch(tmp_path):
    started = []

    def launch(launcher, script, *words, **variables):
        (folder := tmp_path / launcher).mkdir()
        (folder / "job.py").write_text(script)
        (folder / "job.sh").write_text(f"'{sys.executable}' job.py\necho ended\n")
        command = [sys.executable, "-m", launcher, "--standalone", "--local-addr=127.0.0.1", *words]
        started.append(
            subprocess.Popen(
                command,
                cwd=folder,
                env=os.environ | variables,
                stdout=subprocess.PIPE,
                text=True,
                preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL),
            )
        )
        return started[-1], folder

    yield launch
    for process in started:
        process.kill()
        process.wait()
        process.stdout.close()


OBSERVER = """
import atexit, dataclasses, json, os, pickle, signal, subprocess, sys, threading, time

@dataclasses.dataclass
class Config:
    rate: float = 0.1

def save(name, delay=0):
    time.sleep(delay)
    with open(name, "w") as file:
        file.write(repr(pickle.loads(pickle.dumps(Config()))))

if os.environ["RANK"] == "1":
    names = "RANK LOCAL_RANK WORLD_SIZE LOCAL_WORLD_SIZE GROUP_RANK GROUP_WORLD_SIZE ROLE_RANK"
    names += " ROLE_NAME ROLE_WORLD_SIZE OMP_NUM_THREADS TORCH_NCCL_ASYNC_ERROR_HANDLING"
    names += " TORCHELASTIC_RESTART_COUNT TORCHELASTIC_MAX_RESTARTS"
    left_open = open("seen", "w")
    json.dump(dict(
        names=sorted(globals()), file=__file__, spec=__spec__ and __spec__.name, package=__package__,
        loader=type(__loader__).__name__, is_main=vars(sys.modules["__main__"]) is globals(),
        argv=sys.argv, command=sys.orig_argv, path=sys.path[0],
        leads=[os.getpgrp() == os.getpid(), os.getsid(0) == os.getpid()],
        threads=[it.name for it in threading.enumerate()],
        signals=[repr(signal.getsignal(it)) for it in (1, 2, 3, 10, 13, 15)],
        blocked=list(signal.pthread_sigmask(signal.SIG_BLOCK, [])),
        variables={it: os.environ.get(it) for it in names.split()},
    ), left_open)
    threading.Thread(target=save, args=("by-thread", 0.5)).start()
    atexit.register(save, "at-exit")
    upload = "for _ in $(seq 1200); do [ -e over ] && break; sleep 0.1; done; touch by-child"
    subprocess.Popen(upload, shell=True, stdout=subprocess.DEVNULL, close_fds=False)
else:
    sys.stdout.write("half a line")
    os._exit(0)
"""


@pytest.mark.parametrize("program", ["job.py", "-m job"])
def test_a_script_sees_and_leaves_the_same(launch, program):
    variables = dict(PET_NPROC_PER_NODE="2", PET_ROLE="learner", PET_MAX_RESTARTS="2")
    words, seen = [*program.split(), "--device=${local_rank}"], []
    for process, folder in [launch(it, OBSERVER, *words, **variables) for it in LAUNCHERS]:
        assert process.communicate(timeout=PATIENCE_S)[0] == "half a line"
        assert process.returncode == 0
        for name in "by-thread", "at-exit":
            assert (folder / name).read_text() == "Config(rate=0.1)"
        (folder / "over").touch()
        until((folder / "by-child").exists)
        seen.append(json.loads((folder / "seen").read_text().replace(str(folder), "FOLDER")))
    assert seen[0] == seen[1] and seen[1]["file"] == "FOLDER/job.py"


#: Rank 1 ends at once, and rank 0 takes its time.
SAVER = """
import os, signal, time
def save(number, _):
    if os.environ["RANK"] == "1":
        os._exit(1)
    time.sleep(2.5)
    with open("partial", "w") as file:
        file.write(str(number))
    os.rename("partial", "checkpoint")
    os._exit(0)
for it in signal.SIGTERM, signal.SIGINT, signal.SIGHUP:
    signal.signal(it, save)
open(f"ready-{os.getpid()}", "w").close()
time.sleep(300)
"""


def ranks_in(folder):
    until(lambda: len(list(folder.glob("ready-*"))) == 2)
    return [int(it.name.removeprefix("ready-")) for it in folder.glob("ready-*")]


@pytest.mark.parametrize(
    ("number", "program"), [(signal.SIGTERM, "job.py"), (signal.SIGHUP, "--no-python sh job.sh")]
)
def test_ranks_have_time_to_save_after_a_signal(launch, number, program):
    theirs, ours = (launch(it, SAVER, "--nproc-per-node=2", *program.split()) for it in LAUNCHERS)
    for process, folder in theirs, ours:
        ranks_in(folder)
        process.send_signal(number)
    assert ours[0].wait(PATIENCE_S) == 128 + number
    assert (ours[1] / "checkpoint").read_text() == str(int(number))
    until((theirs[1] / "checkpoint").exists)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def test_ranks_that_outstay_their_time_are_killed(launch):
    script = SAVER.replace("2.5", "300")
    process, folder = launch(
        "graywire.run", script, "--nproc-per-node=2", "job.py", TORCH_ELASTIC_SHUTDOWN_TIMEOUT="1"
    )
    ranks = ranks_in(folder)
    process.terminate()
    assert process.wait(PATIENCE_S) == 143 and not any(map(is_running, ranks))


def test_a_wrapped_rank_ends_with_its_launcher(launch):
    words = "--nproc-per-node=2", "--no-python", "sh", "job.sh"
    process, folder = launch("graywire.run", SAVER, *words)
    ranks = ranks_in(folder)
    process.kill()
    until(lambda: not any(map(is_running, ranks)))


def test_a_variable_stands_for_node_rank(monkeypatch):
    assert parse(["--nnodes=2", __file__]).node_rank is None
    monkeypatch.setenv("PET_NODE_RANK", "1")
    assert parse(["--nnodes=2", __file__]).node_rank == 1
