"""A whole job of containers is replaced, with nobody to see the old processes exit."""

import contextlib
import ctypes
import os
import signal
import subprocess
import uuid

import pytest
from conftest import PATIENCE_S, fork

import graywire

CLONE_NEWNS, CLONE_NEWPID, PR_SET_PDEATHSIG = 0x20000, 0x20000000, 1


def can_contain():
    command = "unshare -pfm --mount-proc mount --bind /dev/null /proc/sys/kernel/random/boot_id"
    return subprocess.run(command, shell=True, capture_output=True).returncode == 0


pytestmark = pytest.mark.skipif(not can_contain(), reason="needs to make namespaces")


def contain(boot=None):
    """Goes on in a container, on the kernel that the file ``boot`` names, and returns its outer id."""
    libc = ctypes.CDLL(None)
    assert libc.unshare(CLONE_NEWNS | CLONE_NEWPID) == 0
    if child := os.fork():
        os.waitpid(child, 0)
        signal.raise_signal(signal.SIGKILL)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    outer = int(os.readlink("/proc/self"))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "proc", "proc", "/proc"], check=True)
    if boot:
        subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    return outer


@pytest.fixture
def silence(job):
    """Starts the job, stops all its processes, and returns them."""

    def silence(boot_of=lambda rank: None):
        ids, joined = fork.Array("i", job.size, lock=False), fork.Semaphore(0)

        def main():
            rank = int(os.environ["RANK"])
            ids[rank] = contain(boot_of(rank))
            _world = graywire.init()
            joined.release()
            signal.pause()

        job.start(main)
        assert all(joined.acquire(timeout=PATIENCE_S) for _ in ids)
        for pid in ids:
            # Or the next container might be given this one's number.
            stack.callback(os.close, os.open(f"/proc/{pid}/ns/pid", os.O_RDONLY))
            stack.callback(end, os.pidfd_open(pid))
            os.kill(pid, signal.SIGSTOP)
        while not all(map(is_stopped, ids)):
            os.sched_yield()
        return list(ids)

    with contextlib.ExitStack() as stack:
        yield silence


def end(descriptor):
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    os.close(descriptor)


def is_stopped(pid):
    states = []
    for task in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{task}/stat") as stat:
            states.append(stat.read().rpartition(")")[2].split()[0])
    return set(states) == {"T"}


def new_boot(directory):
    path = directory / str(uuid.uuid4())
    path.write_text(path.name)
    return path


def rejoin(boot=None):
    contain(boot)
    with graywire.init() as world:
        world.barrier()
        return world.is_replacement


def refusal(boot=None):
    """On a busy machine, a start may time out before the others have come."""
    contain(boot)
    while True:
        try:
            graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": "2"})
            return None
        except graywire.GraywireError as error:
            if "may not join" in str(error):
                return str(error)


def test_containers_that_keep_their_network_see_that_the_old_ones_have_ended(job, silence):
    for pid in silence():
        os.kill(pid, signal.SIGKILL)
    for rank in range(job.size):
        job.await_death(rank)
    assert all(job.run(rejoin))


def test_or_that_they_have_not_and_say_what_to_do(job, silence):
    silence()
    assert all("GRAYWIRE_PREDECESSORS_STOPPED=true" in it for it in job.run(refusal))


def test_one_host_may_only_be_cut_off(job, silence, tmp_path, monkeypatch):
    first, second = new_boot(tmp_path), new_boot(tmp_path)
    silence(lambda _: first)
    assert all(job.run(lambda: refusal(second)))
    monkeypatch.setenv("GRAYWIRE_PREDECESSORS_STOPPED", "true")
    assert all(job.run(lambda: rejoin(second)))


def test_two_hosts_may_only_be_cut_off(job, silence, tmp_path):
    boots = [new_boot(tmp_path) for _ in range(3)]
    silence(lambda rank: boots[rank // 2])
    assert all(job.run(lambda: refusal(boots[2])))
