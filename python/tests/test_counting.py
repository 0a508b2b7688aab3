"""Each rank's n-th call runs with the others' n-th, whatever its caller does after an error.

Every rank's input at step s is 10**s, so a sum shows which steps went into it.
"""

import os
import signal
import threading
import time

import numpy as np
import pytest
from conftest import PATIENCE_S, fork

import graywire


def take(comm, step, label=False):
    """The step's sum, or None if it raised."""
    data = np.full(4, 10**step, np.int64)
    try:
        comm.all_reduce(data, step=step if label else None)
    except (graywire.StepFailed, graywire.TimedOut):
        return None
    return data[0]


def fail_step(comm, step):
    with pytest.raises(graywire.StepFailed):
        comm.all_reduce(np.ones(1 + (comm.rank == 0)), step=step)


@pytest.mark.parametrize("label", [False, True])
@pytest.mark.parametrize("explicit", [False, True])
def test_a_loop_that_skips_survives_a_missed_epoch(job, label, explicit):
    """Rank 2 is paused after it has voted to join, so rank 3 hears nothing of the epoch of step 1."""
    recovering, paused, failed = fork.Barrier(3), fork.Event(), fork.Event()

    def await_vote(comm):
        while not any(group["epoch"] and group["voted"] for group in comm.status()["groups"]):
            time.sleep(0.01)
        recovering.wait()

    def main():
        comm = graywire.init()
        fail_step(comm, 0)
        if comm.rank >= 2:
            threading.Thread(target=await_vote, args=[comm]).start()
        else:
            assert paused.wait(PATIENCE_S)
        if comm.rank == 0:
            comm.recover()
            with pytest.raises(graywire.StepFailed):
                comm.start.within(2).all_reduce(np.full(4, 10), step=1 if label else None).wait()
            failed.set()
        sums = [None] * (comm.rank == 0)
        for step in range(1 + len(sums), 4):
            if explicit and comm.failure:
                comm.recover()
            sums.append(take(comm, step, label))
        return sums

    job.start(main)
    recovering.wait(PATIENCE_S)
    job.signal(2, signal.SIGSTOP)
    paused.set()
    assert failed.wait(PATIENCE_S)
    time.sleep(0.2)
    job.signal(2, signal.SIGCONT)
    assert job.results() == [[None, 400, 4000]] * 4


def test_a_call_whose_recovery_times_out_fails_on_the_others_too(job):
    timed_out = fork.Event()

    def main():
        is_hasty = os.environ["RANK"] == "3"
        comm = graywire.init(variables={"GRAYWIRE_JOIN_TIMEOUT": "3"} if is_hasty else {})
        fail_step(comm, 0)
        assert comm.rank != 0 or timed_out.wait(PATIENCE_S)
        sums = [take(comm, 1)]
        timed_out.set()
        if is_hasty:
            # It may not try again, as the others may skip the step, nor skip, as they may try again.
            assert isinstance(comm.failure, graywire.Fenced)
            comm.recover()
            assert comm.acknowledge() == [(1, 1, False)]
        return [*sums, take(comm, 2), take(comm, 3)]

    assert job.run(main) == [[None, 400, 4000]] * 4


@pytest.mark.parametrize("late_for", [1, 2])
def test_a_rank_that_was_behind_hears_of_the_next_failure_without_a_recovery(job, late_for):
    """Rank 0 makes step 1 before the recovery. Step 2 fails without rank 3, and the others give up."""
    ready = fork.Barrier(job.size, timeout=PATIENCE_S)

    def world(comm):
        return comm.status()["groups"][0]

    def come_late(comm):
        if late_for == 2:
            fail_step(comm, 1)
        epoch, sums = world(comm)["epoch"], []
        ready.wait()
        while world(comm)["epoch"] == epoch:
            time.sleep(0.01)
        if late_for == 1:
            fail_step(comm, 1)
        threading.Thread(target=lambda: sums.append(take(comm, 2)), daemon=True).start()
        while not sums and not world(comm)["voted"]:
            time.sleep(0.01)
        return sums

    def main():
        comm = graywire.init()
        fail_step(comm, 0)
        if comm.rank == 0:
            with pytest.raises(graywire.StepFailed):
                comm.start.barrier().wait()
        comm.recover()
        if comm.rank == 3:
            return come_late(comm)
        if comm.rank != 0:
            fail_step(comm, 1)
            comm.recover()
        ready.wait()
        return fail_step(comm, 2)

    job.start(main)
    if job.results()[3] != [None]:
        raise TimeoutError("rank 3 has voted for a recovery, which the others will never join")


def test_a_plain_retry_works_after_a_receive_has_failed_with_no_call_since_the_join(job):
    job.variables["GRAYWIRE_RETRY_IN_PLACE"] = "true"
    ready = fork.Barrier(job.size, timeout=PATIENCE_S)

    def main():
        comm = graywire.init()
        ready.wait()
        if comm.rank == 0:
            comm.abandon()
            comm.recover()
        else:
            with pytest.raises(graywire.StepFailed):
                comm.receive(np.ones(1), 0)
        return take(comm, 0)

    assert job.run(main) == [4] * 4


def test_calls_that_a_fenced_rank_goes_on_making_count(job):
    def main():
        comm = graywire.init()
        comm.barrier()
        if comm.rank != 1:
            return [take(comm, step) for step in range(4)]
        comm.abandon()
        for step in range(3):
            with pytest.raises(graywire.Fenced):
                take(comm, step)
        comm.recover()
        assert comm.acknowledge() == [(place, place, False) for place in (1, 2, 3)]
        return [None] * 3 + [take(comm, 3)]

    assert job.run(main) == [[None, None, None, 4000]] * 4


def test_overlapped_buckets_that_fail_in_part_can_be_retried(job):
    def main():
        comm = graywire.init()
        buckets = [np.full(4, 10**index) for index in range(3)]
        odd = buckets[1][: 4 - (comm.rank == 2)]
        handles = [comm.start.all_reduce(each) for each in (buckets[0], odd, buckets[2])]
        failed = []
        for bucket, handle in zip(buckets, handles, strict=True):
            try:
                handle.wait()
            except graywire.StepFailed:
                failed.append(bucket)
        comm.recover()
        for handle in [comm.start.all_reduce(bucket) for bucket in failed]:
            handle.wait()
        return [bucket[0] for bucket in buckets]

    assert job.run(main) == [[4, 40, 400]] * 4


@pytest.mark.parametrize("reaction", ["retry", "skip"])
def test_a_fenced_rank_that_only_recovers_gets_errors_and_no_mixed_sum(job, reaction):
    """The others do the opposite, which is what a loop with a rule for each error comes to."""

    def main():
        comm = graywire.init()
        if comm.rank != 1:
            sums = [take(comm, step) for step in ((0, 1, 2) if reaction == "retry" else (0, 0, 0))]
            comm.recover()
            return sums
        comm.abandon()
        for step in (0, 0, 0) if reaction == "retry" else (0, 1, 2):
            with pytest.raises(graywire.Fenced):
                take(comm, step)
            comm.recover()
            assert isinstance(comm.failure, graywire.Fenced)
        return [None] * 3

    assert job.run(main) == [[None] * 3] * 4


def test_a_number_that_is_out_of_range_is_a_value_error(job):
    def main():
        comm, array = graywire.init(), np.ones(1)
        for call in [
            lambda: comm.receive(array, -1),
            lambda: comm.send(array, -1),
            lambda: comm.send(array, 0, 2**32),
            lambda: comm.all_reduce(array, step=-1),
            lambda: comm.subgroup("pair", [0, -1]),
            lambda: comm.shrink([-1]),
            lambda: comm.start.within(float("inf")),
        ]:
            with pytest.raises(ValueError, match="out of range"):
                call()
        assert comm.calls == 0 and comm.failure is None
        comm.barrier()

    job.run(main)


def test_an_invalid_asynchronous_call_raises_at_once_and_is_not_counted(job):
    def main():
        comm, out = graywire.init(), np.zeros(4)
        if comm.rank == 2:
            with pytest.raises(ValueError, match="output"):
                comm.start.all_gather(np.ones(1), np.zeros(5))
            with pytest.raises(ValueError, match="no member"):
                comm.start.send(out, 4)
        assert comm.calls == 0 and comm.failure is None
        comm.start.all_gather(np.ones(1), out).wait()
        return out.tolist()

    assert job.run(main) == [[1] * 4] * 4
