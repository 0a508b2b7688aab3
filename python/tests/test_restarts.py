"""Starts that share a key and a store: they stay apart, and an operator finds the latest."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_rendezvous import free_port

import graywire


def status(job, *arguments):
    command = [sys.executable, "-m", "graywire", "status", *arguments]
    return subprocess.run(
        command, env=os.environ | job.variables, capture_output=True, text=True, check=False
    ).stdout


def await_status(job, text):
    until = time.monotonic() + PATIENCE_S
    while text not in (said := status(job, "--store", job.variables["GRAYWIRE_STORE"])):
        assert time.monotonic() < until, said


def test_status_shows_no_rank_of_an_earlier_attempt(job):
    # The name is this run's own, since other tests' jobs are on the machine.
    name = job.variables["GRAYWIRE_JOB"] = os.urandom(4).hex()
    kept = []

    def main():
        rank = int(os.environ["RANK"])
        attempt, size, rank = ("a", 3, rank) if rank < 3 else ("b", 2, rank - 3)
        os.environ |= {"GRAYWIRE_ATTEMPT": attempt, "WORLD_SIZE": str(size), "RANK": str(rank)}
        os.environ |= {"GRAYWIRE_SERVER": str(rank), "LOCAL_RANK": "0"}
        kept.append(graywire.init())
        return os.getpid()

    job.start(main, 0, 1, 2)
    old, _, _ = job.results(0, 1, 2)
    job.start(main, 3, 4)
    pid, _ = job.results(3, 4)
    assert "2 of 2 ranks answer" in status(job, "--job", str(pid))
    assert "3 of 3 ranks answer" in status(job, "--job", str(old))
    assert "2 of 2 ranks answer" in status(job, "--job", name)


def test_an_attempt_is_found_after_the_loss_of_rank_0_and_of_the_stores_disk(job):
    job.variables["GRAYWIRE_ATTEMPT"], kept = "a", []
    job.run(lambda: kept.append(graywire.init()))
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    job.empty_store()
    await_status(job, "ranks answer")


def test_a_replacement_finds_its_attempt_in_a_store_that_is_late(job):
    job.size = 1

    def main(attempt):
        return graywire.init(variables={"GRAYWIRE_ATTEMPT": attempt}).is_replacement

    def second():
        os.kill(job._store.pid, signal.SIGSTOP)
        threading.Timer(5, os.kill, [job._store.pid, signal.SIGCONT]).start()
        return main("a")

    job.run(lambda: main("a"))
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    assert job.run(second) == [True]


def test_a_straggler_of_an_earlier_attempt_does_not_hide_the_latest(job):
    kept = []

    def give_up():
        with pytest.raises(graywire.GraywireError):
            graywire.init(variables={"GRAYWIRE_ATTEMPT": "a", "GRAYWIRE_JOIN_TIMEOUT": "2"})

    def start_alone_in_the_first_attempt(rank):
        job.start(give_up, rank)
        job.results(rank)
        job.signal(rank, signal.SIGKILL)

    start_alone_in_the_first_attempt(0)
    job.size, job.variables["GRAYWIRE_ATTEMPT"] = 1, "b"
    job.run(lambda: kept.append(graywire.init()))
    job.size = 4
    start_alone_in_the_first_attempt(3)
    del job.variables["GRAYWIRE_ATTEMPT"]
    assert "1 of 1 rank" in status(job, "--store", job.variables["GRAYWIRE_STORE"])


def test_an_attempt_whose_store_was_late_is_found_after_the_loss_of_rank_0_and_the_disk(job):
    job.variables["GRAYWIRE_ATTEMPT"], kept = "a", []
    os.kill(job._store.pid, signal.SIGSTOP)
    job.start(lambda: kept.append(graywire.init()))
    time.sleep(8)
    os.kill(job._store.pid, signal.SIGCONT)
    job.results()
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    job.empty_store()
    await_status(job, "ranks answer")


def test_any_rank_keeps_its_attempt_listed_for_a_replacement_that_comes_before_the_refill(job):
    job.variables["GRAYWIRE_ATTEMPT"], kept = "a", []
    job.run(lambda: kept.append(graywire.init()))
    job.signal(1, signal.SIGSTOP)
    for rank in (0, 2, 3):
        job.signal(rank, signal.SIGKILL)
        job.await_death(rank)
    job.empty_store()
    job.start(lambda: kept.append(graywire.init()), 0)
    time.sleep(2)
    job.signal(1, signal.SIGCONT)
    await_status(job, "2 of 4 ranks answer")


@pytest.mark.parametrize("launches", [1, 2])
def test_a_backup_of_an_earlier_run_does_not_hide_the_one_that_runs(job, launches):
    job.size, kept = 1, []
    job.run(lambda: kept.append(graywire.init()))
    backup = job.back_up_store()
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    job.empty_store()
    if launches == 2:
        job.variables["GRAYWIRE_LAUNCH"] = "the next"
        # The list of launches goes by the second.
        time.sleep(1)
    job.run(lambda: kept.append(graywire.init()))
    job.restore_store(backup)
    await_status(job, "1 of 1 rank")
    job.empty_store()
    await_status(job, "1 of 1 rank")


@pytest.fixture
def torchrun():
    """The variables of an elastic torchrun's workers, whose agents lend one store to every restart."""
    port, is_up = free_port(), fork.Event()

    def serve():
        _store = dist.TCPStore("127.0.0.1", port, None, True)
        is_up.set()
        signal.pause()

    (server := fork.Process(target=serve)).start()
    assert is_up.wait(PATIENCE_S)
    yield {
        **{"TORCHELASTIC_ERROR_FILE": "", "TORCHELASTIC_USE_AGENT_STORE": "True"},
        **{"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port)},
    }
    server.kill()
    server.join()


SLURM = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2"}


@pytest.mark.parametrize("launcher", ["torchrun", "slurm", "slurm with a launch"])
def test_a_restart_of_all_ranks_never_joins_a_rank_that_lingers(job, torchrun, launcher):
    def main():
        run, rank = divmod(int(os.environ["RANK"]), 2)
        os.environ |= {"RANK": str(rank), "WORLD_SIZE": "2", "GRAYWIRE_SERVER": str(rank)}
        requeued = {**SLURM, "SLURM_PROCID": str(rank), "SLURM_RESTART_COUNT": str(run)}
        os.environ |= torchrun if launcher == "torchrun" else requeued
        if launcher == "slurm":
            del os.environ["GRAYWIRE_LAUNCH"]
        time.sleep(rank)
        communicator = graywire.init()

        def step():
            values = np.array([1000**run])
            while True:
                with contextlib.suppress(graywire.StepFailed):
                    communicator.all_reduce(values)
                    return int(values[0])

        def linger():
            with contextlib.suppress(graywire.GraywireError):
                step()

        total = step()
        threading.Timer(0 if rank else PATIENCE_S, linger).start()
        return total

    for run in range(3):
        job.start(main, 2 * run, 2 * run + 1)
        assert job.results(2 * run, 2 * run + 1) == [2 * 1000**run] * 2
        job.signal(2 * run, signal.SIGKILL)
        job.await_death(2 * run)


def test_a_process_of_torchruns_that_starts_again_stays_in_its_attempt(job):
    job.size = 1
    job.variables |= {"TORCHELASTIC_ERROR_FILE": "/t/attempt_0/0/e", "LOCAL_WORLD_SIZE": "1"}

    def main():
        with graywire.init() as first:
            launch = first.launch
        return graywire.init().launch == f"{launch}+part=1"

    assert job.run(main) == [True]


@pytest.mark.parametrize("lends_store", ["False", "True"])
def test_nor_does_torchruns_restart_join_a_rank_that_lingers_in_init(job, torchrun, lends_store):
    """A new node that becomes rank 0 brings a store of its own, as every start does if none is lent."""
    job.size = 2
    job.variables |= {**torchrun, "TORCHELASTIC_USE_AGENT_STORE": lends_store}
    job.start(lambda: graywire.init().size, 1)

    def alone():
        port = os.environ["MASTER_PORT"] = str(free_port())
        _store = dist.TCPStore("127.0.0.1", int(port), None, True)
        with pytest.raises(graywire.GraywireError):
            graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": "2"})

    job.start(alone, 0)
    job.results(0)


def test_nor_if_the_restart_is_lent_the_same_store_and_no_agent_vouches_for_either(job, torchrun):
    job.size = 2
    job.variables |= {**torchrun, "GROUP_WORLD_SIZE": "2"}

    def main():
        with pytest.raises(ValueError, match="which start the worker is of"):
            graywire.init()

    job.run(main)


def test_nor_one_whose_join_the_store_does_not_know_of(job, torchrun):
    job.size = 2
    job.variables |= {**torchrun, "GRAYWIRE_JOIN_TIMEOUT": "30"}

    def total(communicator, value):
        values = np.array([value])
        with contextlib.suppress(graywire.GraywireError):
            while True:
                with contextlib.suppress(graywire.StepFailed):
                    communicator.all_reduce(values)
                    return int(values[0])
        return None

    def first():
        communicator = graywire.init()
        threading.Timer(0 if communicator.rank else PATIENCE_S, total, [communicator, 1]).start()

    job.run(first)
    job.signal(1, signal.SIGSTOP)
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    job.empty_store()
    job.start(lambda: total(graywire.init(), 1000), 0)
    time.sleep(2)
    job.signal(1, signal.SIGCONT)
    # The restart's own rank 1 comes last, so the old one has had every chance.
    time.sleep(2)
    job.start(lambda: os.environ.update(RANK="1") or total(graywire.init(), 1000), 2)
    assert job.results(0, 2) == [2000] * 2


def test_a_lingering_rank_does_not_make_its_attempt_the_latest_in_a_new_store(job):
    kept = []

    def run(attempt, *places):
        def main():
            rank = str(places.index(int(os.environ["RANK"])))
            given = {"GRAYWIRE_ATTEMPT": attempt, "RANK": rank, "WORLD_SIZE": str(len(places))}
            kept.append(graywire.init(variables=given))

        job.start(main, *places)
        job.results(*places)

    run("a", 0)
    run("b", 1)
    job.signal(0, signal.SIGKILL)
    job.signal(1, signal.SIGSTOP)
    time.sleep(2)
    job.empty_store()
    run("c", 2, 3)
    job.signal(1, signal.SIGCONT)
    time.sleep(2)
    await_status(job, "2 of 2 ranks")


def test_a_start_with_no_launch_does_not_take_an_empty_store_from_the_job(job):
    job.size, job.variables["GRAYWIRE_LAUNCH"], kept = 2, "7", []
    job.run(lambda: kept.append(graywire.init()))
    job.signal(1, signal.SIGSTOP)
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    job.empty_store()

    def stranger():
        with pytest.raises(ValueError, match="GRAYWIRE_LAUNCH"):
            graywire.init(variables={"GRAYWIRE_LAUNCH": "", "GRAYWIRE_JOIN_TIMEOUT": "30"})

    job.start(stranger, 0)
    time.sleep(1)
    job.signal(1, signal.SIGCONT)
    job.results(0)


def test_a_stranger_is_told_the_jobs_launch_and_leaves_no_trace_in_a_job_that_gathers(job):
    job.size, kept, launch = 2, [], job.variables["GRAYWIRE_LAUNCH"]
    job.variables["GRAYWIRE_JOB"] = "a"

    def stranger():
        with pytest.raises(graywire.GraywireError, match=f"needs GRAYWIRE_LAUNCH={launch}.job=a"):
            graywire.init(variables={"GRAYWIRE_JOB": "", "GRAYWIRE_JOIN_TIMEOUT": "5"})

    job.start(lambda: kept.append(graywire.init()), 0)
    await_status(job, "1 of 2 rank")
    job.start(stranger, 1)
    job.results(1)
    job.signal(1, signal.SIGKILL)
    job.start(lambda: kept.append(graywire.init()), 1)
    job.results()


def test_a_start_with_a_wrong_launch_does_not_keep_the_right_one_out_of_an_empty_store(job):
    job.size = 2

    def main():
        for launch in ("wrong", "right"):
            with pytest.raises(graywire.GraywireError):
                graywire.init(variables={"GRAYWIRE_LAUNCH": launch, "GRAYWIRE_JOIN_TIMEOUT": "1"})

    job.start(main, 0)
    job.results(0)
