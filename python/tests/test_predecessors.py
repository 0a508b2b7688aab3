"""What a replacement says of the processes before it, once the store has lost their claims."""

import contextlib
import os
import signal
import time

import pytest
from conftest import PATIENCE_S, fork
from test_containers import end, is_stopped

import graywire


def init(**variables):
    return graywire.init(variables={"GRAYWIRE_SERVER": os.environ["RANK"], **variables})


@pytest.fixture
def start(job):
    """Starts ranks that step through every failure, and returns their ids once they have joined."""
    ids, joined = fork.Array("i", job.size, lock=False), fork.Semaphore(0)

    def main():
        comm = init()
        ids[comm.rank] = os.getpid()
        joined.release()
        while True:
            with contextlib.suppress(graywire.GraywireError):
                while True:
                    comm.barrier()
                    time.sleep(0.05)
            with contextlib.suppress(graywire.GraywireError):
                comm.resync(0)

    def start(*ranks):
        job.start(main, *ranks)
        assert all(joined.acquire(timeout=PATIENCE_S) for _ in ranks)
        for rank in ranks:
            stack.callback(end, os.pidfd_open(ids[rank]))
        return list(ids)

    with contextlib.ExitStack() as stack:
        yield start


def stop(ids):
    for pid in ids:
        os.kill(pid, signal.SIGSTOP)
    while not all(map(is_stopped, ids)):
        os.sched_yield()


def kill(job, *ranks):
    for rank in ranks:
        job.signal(rank, signal.SIGKILL)
        job.await_death(rank)


def test_a_start_that_failed_is_not_taken_for_a_rank_that_may_still_run(job, start):
    def refused():
        with pytest.raises(ValueError, match="another size or policy"):
            init(GRAYWIRE_SCHEDULE="ring")

    def is_barred():
        while True:
            try:
                init(GRAYWIRE_JOIN_TIMEOUT="3")
                return False
            except graywire.GraywireError as error:
                if "may not join" in str(error):
                    return True

    stop(start(0, 1, 2, 3)[1:])
    job.empty_store()
    job.start(refused, 1, 2, 3)
    job.results(1, 2, 3)
    kill(job, 1, 2, 3)
    job.start(is_barred, 1, 2, 3)
    assert all(job.results(1, 2, 3))


def test_ranks_that_are_started_again_where_they_were_see_that_the_last_have_ended(job, start):
    start(0, 1, 2, 3)
    for _ in range(2):
        kill(job, 1, 2, 3)
        start(1, 2, 3)
    job.empty_store()
    # Its replacement can join only once the store has been refilled.
    kill(job, 0)
    stop(start(0))
    kill(job, 0, 1, 2, 3)
    job.run(lambda: init(GRAYWIRE_JOIN_TIMEOUT="30").barrier())
