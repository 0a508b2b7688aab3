"""What an operator sees of jobs that share a key and a store, and differ in their attempts."""

import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from conftest import PATIENCE_S

import graywire


def status(job, *arguments):
    command = [sys.executable, "-m", "graywire", "status", *arguments]
    return subprocess.run(
        command, env=os.environ | job.variables, capture_output=True, text=True, check=False
    ).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X7604: one key, one listed job")
def test_status_shows_no_rank_of_an_earlier_attempt(job):
    kept = []

    def main():
        rank = int(os.environ["RANK"])
        attempt, size, rank = ("a", 3, rank) if rank < 3 else ("b", 2, rank - 3)
        os.environ |= {"GRAYWIRE_ATTEMPT": attempt, "WORLD_SIZE": str(size), "RANK": str(rank)}
        os.environ |= {"GRAYWIRE_SERVER": str(rank), "LOCAL_RANK": "0"}
        kept.append(graywire.init())
        return os.getpid()

    job.start(main, 0, 1, 2)
    job.results(0, 1, 2)
    job.start(main, 3, 4)
    pid, _ = job.results(3, 4)
    assert "2 of 2 ranks answer" in status(job, "--job", str(pid))


def test_an_attempt_is_found_after_the_loss_of_rank_0_and_of_the_stores_disk(job):
    job.variables["GRAYWIRE_ATTEMPT"], kept = "a", []
    job.run(lambda: kept.append(graywire.init()))
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    job.empty_store()
    until = time.monotonic() + PATIENCE_S
    while "ranks answer" not in status(job, "--store", job.variables["GRAYWIRE_STORE"]):
        assert time.monotonic() < until, "the job is not found"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X8401: it looks only once")
def test_a_replacement_finds_the_latest_attempt_in_a_store_that_is_late(job):
    job.size = 1

    def main(attempt):
        return graywire.init(variables={"GRAYWIRE_ATTEMPT": attempt}).is_replacement

    def second():
        os.kill(job._store.pid, signal.SIGSTOP)
        threading.Timer(5, os.kill, [job._store.pid, signal.SIGCONT]).start()
        return main("latest")

    job.run(lambda: main("a"))
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    assert job.run(second) == [True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X8602: it lists its attempt anew")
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


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="X8603: they try only once")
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
    until = time.monotonic() + 3
    while "ranks answer" not in status(job, "--store", job.variables["GRAYWIRE_STORE"]):
        assert time.monotonic() < until, "the job is not found"
