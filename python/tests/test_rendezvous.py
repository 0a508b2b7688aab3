"""Ranks that meet through a PyTorch store which has been used before."""

import os
import signal
import socket
import subprocess
import sys
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire.torch
from graywire.torch._job import _HAS_BACKENDS

ERROR_FILE = "/none/attempt/0/error.json"
TIMEOUT = timedelta(seconds=30)


def free_port() -> int:
    """It stays bound, so that the kernel gives it to nobody else before PyTorch's store listens there."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    port = holder.getsockname()[1]
    holder.detach()
    return port


@pytest.fixture
def given(job):
    """The job's own key and store, which ``init`` takes away."""
    return job.variables


@pytest.fixture
def init(job):
    """Joins through a store that outlives the ranks, as a torchrun agent's does."""
    job.variables, port, is_up = {"GRAYWIRE_LAUNCH": os.urandom(8).hex()}, free_port(), fork.Event()

    def serve():
        _store = dist.TCPStore("127.0.0.1", port, is_master=True)
        is_up.set()
        signal.pause()

    def init(size=4):
        store, rank = dist.TCPStore("127.0.0.1", port), int(os.environ["RANK"])
        graywire.torch.init_process_group(store=store, rank=rank, world_size=size, timeout=TIMEOUT)
        return graywire.torch.communicator().is_replacement

    (server := fork.Process(target=serve)).start()
    assert is_up.wait(PATIENCE_S)
    yield init
    server.kill()
    server.join()


def total():
    dist.all_reduce(value := torch.ones(1))
    return int(value)


@pytest.mark.parametrize("counts", [(1, 1, 0, 0), (0, 0, 0, 0)])
def test_a_restarted_job_is_a_new_one_whatever_its_agents_have_counted(job, init, counts):
    def main():
        return init(), total()

    def again():
        os.environ["TORCHELASTIC_RESTART_COUNT"] = str(counts[int(os.environ["RANK"])])
        return main()

    job.run(main)
    for rank in range(4):
        job.signal(rank, signal.SIGKILL)
        job.await_death(rank)
    assert job.run(again) == [(False, 4)] * 4


@pytest.mark.parametrize(("size", "error_file"), [(4, ERROR_FILE), (3, ERROR_FILE), (3, "")])
def test_a_restart_by_torchrun_is_a_new_job_though_the_store_and_the_key_are_given(
    given, job, init, size, error_file
):
    def main(size=4):
        os.environ |= {**given, "TORCHELASTIC_ERROR_FILE": error_file}
        return init(size), total()

    job.run(main)
    for rank in range(4):
        job.signal(rank, signal.SIGKILL)
        job.await_death(rank)
    job.start(lambda: main(size), *range(size))
    assert job.results(*range(size)) == [(False, size)] * size


@pytest.mark.parametrize("attempts", ["ab", ["", ""]])
def test_a_second_default_group_is_a_new_job_though_the_store_is_given(job, attempts):
    job.size = 1

    def run(attempt):
        os.environ["GRAYWIRE_ATTEMPT"] = attempt
        graywire.torch.init_process_group(timeout=TIMEOUT)
        is_replacement = graywire.torch.communicator().is_replacement
        dist.destroy_process_group()
        return is_replacement

    assert job.run(lambda: [run(it) for it in attempts]) == [[False, False]]


@pytest.mark.parametrize("way", ["shrink", "replace"])
def test_a_job_of_torchruns_with_a_store_given_survives_its_head(job, way):
    if way == "shrink" and not _HAS_BACKENDS:
        pytest.skip("this PyTorch cannot shrink the backend's groups")
    port, joined = free_port(), fork.Barrier(4, timeout=PATIENCE_S)
    launch = fork.Array("c", 200)

    def first():
        # Rank 0 serves the launcher's store, which so ends with it.
        os.environ |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port)}
        os.environ["TORCHELASTIC_ERROR_FILE"] = ERROR_FILE
        graywire.torch.init_process_group(timeout=TIMEOUT)
        total()
        launch.value = graywire.torch.communicator().launch.encode()
        joined.wait()
        if dist.get_rank() == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(graywire.StepFailed):
            total()
        if way == "shrink":
            dist.shrink_group([0], shrink_flags=dist.distributed_c10d.SHRINK_ABORT)
        else:
            graywire.torch.recover(1)
        return total()

    def second():
        os.environ["GRAYWIRE_LAUNCH"] = launch.value.decode()
        graywire.torch.init_process_group(timeout=TIMEOUT)
        graywire.torch.recover(1)
        return total()

    job.start(first)
    job.await_death(0)
    if way == "replace":
        job.start(second, 0)
    assert job.results(1, 2, 3) == [3 if way == "shrink" else 4] * 3


@pytest.mark.parametrize("victim", [0, 3])
@pytest.mark.parametrize("survivors", ["start again", "recover"])
def test_a_new_process_meets_the_survivors(job, init, victim, survivors):
    joined, is_replaced = fork.Barrier(4), fork.Event()

    def first():
        init()
        joined.wait()
        if dist.get_rank() == victim:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(graywire.StepFailed):
            total()
        # So the new process comes while the old job is still there.
        assert is_replaced.wait(PATIENCE_S)
        if survivors == "start again":
            dist.destroy_process_group()
            init()
        graywire.torch.recover(1)
        return False, total()

    def second():
        is_replaced.set()
        is_replacement = init()
        graywire.torch.recover(1)
        return is_replacement, total()

    job.start(first)
    job.await_death(victim)
    job.start(second, victim)
    assert job.results() == [(rank == victim and survivors == "recover", 4) for rank in range(4)]


# The second agent's worker stays healthy, so that agent restarts it without counting a failure.
WORKER = """
import datetime, os, pathlib, sys, time, torch, torch.distributed as dist
node, folder = sys.argv[1], pathlib.Path(sys.argv[2])
is_first = not (folder / node).exists()
dist.init_process_group("graywire", timeout=datetime.timedelta(seconds=60))
(folder / node).touch()
dist.all_reduce(value := torch.ones(1))
if is_first:
    sys.exit(1) if node == "0" else time.sleep(600)
print("restarts", os.environ["TORCHELASTIC_RESTART_COUNT"], "sum", int(value))
"""


def test_a_restart_under_two_torchrun_agents(tmp_path):
    (script := tmp_path / "worker.py").write_text(WORKER)
    command = [
        *(sys.executable, "-m", "torch.distributed.run", "--nnodes=2", "--max-restarts=1"),
        *("--rdzv-backend=c10d", f"--rdzv-endpoint=127.0.0.1:{free_port()}"),
        *("--local-addr=127.0.0.1", script),
    ]
    agents = [
        subprocess.Popen([*command, node, tmp_path], stdout=subprocess.PIPE, text=True)
        for node in "01"
    ]
    try:
        outputs = [agent.communicate(timeout=PATIENCE_S)[0] for agent in agents]
    finally:
        for agent in agents:
            agent.terminate()
            agent.wait()
    assert outputs == ["restarts 1 sum 2\n", "restarts 0 sum 2\n"]
