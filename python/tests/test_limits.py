"""What no library can tell from its caller's calls. The journal's KN4 to KN17 give the reasons."""

import contextlib
import os
import signal

import numpy as np
import pytest
from conftest import PATIENCE_S, fork

import graywire

known_issue = pytest.mark.xfail(strict=True, reason="it cannot be told from a right program")


@pytest.mark.parametrize("has_labels", [True, pytest.param(False, marks=known_issue)])
@pytest.mark.parametrize("mistake", ["own exception", "retry in place", "false step"])
def test_a_rank_that_goes_back_unsaid_is_not_summed_with_the_next_step(job, mistake, has_labels):
    job.size = 2

    def main():
        comm = graywire.init(retry_in_place=mistake == "retry in place")
        comm.all_reduce(np.array([1]))
        if mistake == "false step":
            comm.resync(0)
        elif mistake == "retry in place" and comm.rank == 0:
            with pytest.raises(graywire.TimedOut):
                comm.start.receive(np.zeros(1)).wait(0)
        step = 1 + comm.rank
        with contextlib.suppress(graywire.StepFailed):
            comm.all_reduce(total := np.array([step]), step=step if has_labels else None)
            return int(total[0])

    assert job.run(main) == [None, None]


@pytest.mark.xfail(strict=True, reason="healthy steps write nothing to the store")
def test_the_count_of_commits_outlives_every_member(job):
    job.size, summed = 2, fork.Barrier(2, timeout=PATIENCE_S)

    def main():
        if (comm := graywire.init()).is_replacement:
            return comm.recover()
        comm.barrier()
        summed.wait()
        os.kill(os.getpid(), signal.SIGKILL)

    job.start(main)
    job.await_death(0)
    job.await_death(1)
    assert job.run(main) == [1, 1]


@pytest.mark.xfail(strict=True, reason="a send returns once its message is copied")
def test_a_message_outlives_a_sender_that_is_killed_before_a_flush(job):
    job.size, joined, paused = 3, fork.Semaphore(0), fork.Event()

    def main():
        comm, message = graywire.init(), np.zeros(64 << 20, np.uint8)
        joined.release()
        if comm.rank == 0:
            paused.wait()
            comm.send(message, 2)
            os.kill(os.getpid(), signal.SIGKILL)
        elif comm.rank == 2:
            comm.receive(message, 0)

    job.start(main)
    assert all(joined.acquire(timeout=PATIENCE_S) for _ in range(job.size))
    job.signal(2, signal.SIGSTOP)
    paused.set()
    job.await_death(0)
    job.signal(2, signal.SIGCONT)
    job.results(2)
