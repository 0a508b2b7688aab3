"""What an operator sees of jobs that share a key and a store, and differ in their attempts."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest
from conftest import PATIENCE_S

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
    job.variables["GRAYWIRE_ATTEMPT"] = "latest"
    job.start(lambda: kept.append(graywire.init()), 0)
    time.sleep(2)
    job.signal(1, signal.SIGCONT)
    await_status(job, "2 of 4 ranks answer")


def test_an_attempt_whose_name_is_used_again_becomes_the_latest(job):
    kept = []

    def run(attempt, size):
        job.variables["GRAYWIRE_ATTEMPT"], job.size = attempt, size
        job.run(lambda: kept.append(graywire.init()))

    for attempt, size in [("a", 1), ("b", 2)]:
        run(attempt, size)
        job.signal(0, signal.SIGKILL)
        job.await_death(0)
    run("a", 1)
    await_status(job, "1 of 1 rank")


def put_back_an_earlier_run(job):
    job.size, kept = 1, []
    job.run(lambda: kept.append(graywire.init()))
    backup = job.back_up_store()
    job.signal(0, signal.SIGKILL)
    job.await_death(0)
    job.empty_store()
    job.run(lambda: kept.append(graywire.init()))
    job.restore_store(backup)
    time.sleep(2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X9403: the store keeps the dead run")
def test_a_backup_of_an_earlier_run_does_not_hide_the_one_that_runs(job):
    put_back_an_earlier_run(job)
    assert "1 of 1 rank" in status(job, "--store", job.variables["GRAYWIRE_STORE"])


def test_but_an_empty_disk_then_brings_it_back(job):
    put_back_an_earlier_run(job)
    job.empty_store()
    await_status(job, "1 of 1 rank")


#: A restart takes this long, in which the store hears that the last attempt has joined.
RESTART_S = 2
TORCHRUN = {"TORCHELASTIC_ERROR_FILE": "", "ROLE_WORLD_SIZE": "2"}
SLURM = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_NTASKS": "2"}


@pytest.mark.parametrize(
    "launcher",
    [TORCHRUN, SLURM, {**SLURM, "GRAYWIRE_ATTEMPT": "latest"}],
    ids=["torchrun", "slurm", "latest"],
)
def test_a_restart_of_all_ranks_never_joins_a_rank_that_lingers(job, launcher):
    def main():
        run, rank = divmod(int(os.environ["RANK"]), 2)
        os.environ |= {
            **launcher,
            "RANK": str(rank),
            "WORLD_SIZE": "2",
            "GRAYWIRE_SERVER": str(rank),
        }
        if run and launcher is not TORCHRUN:
            os.environ["SLURM_RESTART_COUNT"] = str(run)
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
        time.sleep(RESTART_S if launcher is TORCHRUN else 0)
        job.signal(2 * run, signal.SIGKILL)
        job.await_death(2 * run)


def test_a_process_of_torchruns_that_starts_again_stays_in_its_attempt(job):
    job.size, job.variables = 1, {**job.variables, **TORCHRUN, "ROLE_WORLD_SIZE": "1"}

    def main():
        graywire.init().close()
        return graywire.init().is_replacement

    assert job.run(main) == [True]


X9706 = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="X9706: nothing tells them apart"
)


@pytest.mark.parametrize("lends_store", ["False", pytest.param("True", marks=X9706)])
def test_nor_does_torchruns_restart_join_a_rank_that_lingers_in_init(job, lends_store):
    job.size = 2
    job.variables |= {**TORCHRUN, "TORCHELASTIC_USE_AGENT_STORE": lends_store, "MASTER_PORT": "1"}
    job.start(lambda: graywire.init().size, 1)

    def alone():
        with pytest.raises(graywire.GraywireError):
            graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": "2"})

    if lends_store == "False":
        job.variables["MASTER_PORT"] = "2"
    job.start(alone, 0)
    job.results(0)


@X9706
def test_nor_one_whose_join_the_store_does_not_know_of(job):
    job.size = 2
    job.variables |= {**TORCHRUN, "GRAYWIRE_JOIN_TIMEOUT": "30"}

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
    assert job.results(0) != [1001]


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
        with pytest.raises(ValueError, match="needs GRAYWIRE_LAUNCH=7"):
            graywire.init(variables={"GRAYWIRE_LAUNCH": "", "GRAYWIRE_JOIN_TIMEOUT": "30"})

    job.start(stranger, 0)
    time.sleep(1)
    job.signal(1, signal.SIGCONT)
    job.results(0)


def refuse_a_stranger(job, theirs):
    """It comes while the job's first rank waits. Returns what a true rank would run."""
    kept = []

    def stranger():
        with pytest.raises(ValueError, match="every job needs a fresh key"):
            graywire.init(variables={**theirs, "GRAYWIRE_JOIN_TIMEOUT": "30"})

    job.start(lambda: kept.append(graywire.init()), 0)
    await_status(job, "1 of 2 rank")
    job.start(stranger, 1)
    job.results(1)
    job.signal(1, signal.SIGKILL)
    return lambda: kept.append(graywire.init())


def test_a_stranger_with_no_name_leaves_no_trace_in_a_job_that_gathers(job):
    job.size, job.variables["GRAYWIRE_JOB"] = 2, "a"
    job.start(refuse_a_stranger(job, {"GRAYWIRE_JOB": ""}), 1)
    job.results()


def test_two_runs_of_torchruns_do_not_share_the_next_attempt(job):
    job.size, job.variables = 2, {**job.variables, **TORCHRUN}
    kept = []
    job.run(lambda: kept.append(graywire.init()))
    time.sleep(RESTART_S)
    for rank in range(2):
        job.signal(rank, signal.SIGKILL)
        job.await_death(rank)
    job.variables["TORCHELASTIC_RUN_ID"] = "7"
    refuse_a_stranger(job, {"TORCHELASTIC_RUN_ID": "8"})


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="X9711: its claim stands")
def test_a_start_with_a_wrong_launch_does_not_keep_the_right_one_out_of_an_empty_store(job):
    job.size = 2

    def main():
        for launch in ("wrong", "right"):
            with pytest.raises(graywire.GraywireError):
                graywire.init(variables={"GRAYWIRE_LAUNCH": launch, "GRAYWIRE_JOIN_TIMEOUT": "1"})

    job.start(main, 0)
    job.results(0)
