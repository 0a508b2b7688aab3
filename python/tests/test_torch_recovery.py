"""Making and recovering process groups hides no failure, and needs no common step."""

import contextlib
import itertools
import math
import os
import signal
import threading
import time
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork

import graywire
import graywire.torch
from graywire._pytorch import torch_version
from graywire.torch import _callbacks


def total(value, group=None):
    dist.all_reduce(tensor := torch.tensor([value]), group=group)
    return int(tensor)


def test_a_rank_in_new_group_is_told_of_a_step_that_failed_meanwhile(job):
    job.size = 3
    job.variables["GRAYWIRE_JOIN_TIMEOUT"] = str(PATIENCE_S)
    recovered = fork.Event()

    def main():
        graywire.torch.init_process_group()
        comm = graywire.torch.communicator()
        if comm.rank == 0:
            dist.new_group([1, 2])
            with pytest.raises(graywire.StepFailed):
                comm.start.barrier().wait()
            comm.recover()
            recovered.set()
        else:
            if comm.rank == 2:
                comm.abandon()
                comm.recover()
                assert recovered.wait(PATIENCE_S)
            dist.new_group([1, 2])
            with pytest.raises(graywire.StepFailed):
                comm.barrier()
            comm.recover()
        return total(10)

    assert job.run(main) == [30] * 3


def test_a_labelled_loop_with_subgroups_takes_a_replacement(job):
    has_groups = fork.Barrier(job.size, timeout=PATIENCE_S)

    def main():
        graywire.torch.init_process_group()
        pairs = [dist.new_group([0, 3]), dist.new_group([1, 2])]
        rank = dist.get_rank()
        if not graywire.torch.communicator().is_replacement:
            graywire.torch.label(3)
            has_groups.wait()
            if rank == 3:
                os.kill(os.getpid(), signal.SIGKILL)
            with pytest.raises(graywire.StepFailed):
                total(1)
        graywire.torch.recover(3)
        graywire.torch.label(3)
        return total(1), total(1, pairs[rank in (1, 2)])

    job.start(main)
    job.await_death(3)
    job.start(main, 3)
    assert job.results() == [(4, 2)] * 4


@pytest.mark.skipif(
    torch_version() < (2, 16), reason="it needs a backend that is written in Python"
)
def test_of_two_sides_that_shrink_each_other_away_one_is_left_out(job):
    def main():
        graywire.torch.init_process_group()
        try:
            dist.shrink_group([0, 1] if dist.get_rank() >= 2 else [2, 3])
        except RuntimeError as error:
            assert "gone on without this rank" in str(error)
            return 0
        return total(1)

    assert job.run(main) in ([0, 0, 2, 2], [2, 2, 0, 0])


def post_receive():
    return dist.irecv(torch.ones(1), 1)


def start_sum():
    return dist.all_reduce(torch.ones(1), async_op=True)


def fail_with_a_callback(start, callback):
    """Rank 0 chains it to a call that rank 1 never answers."""
    second = dist.new_group()
    future = start().get_future().then(lambda _: callback(second)) if not dist.get_rank() else None
    with contextlib.suppress(graywire.GraywireError):
        dist.barrier(second)
    graywire.torch.communicator().abandon()
    with pytest.raises(graywire.GraywireError):
        dist.barrier()
    return second, future


@pytest.mark.parametrize("start", [start_sum, post_receive])
def test_a_callback_of_a_failed_step_makes_no_call_in_the_retry(job, start):
    job.size = 2

    def late(group):
        time.sleep(0.5)
        total(1, group)

    def main():
        graywire.torch.init_process_group()
        second, future = fail_with_a_callback(start, late)
        graywire.torch.recover(0)
        if future:
            with contextlib.suppress(RuntimeError):
                future.wait()
        return total(10, second)

    assert job.run(main) == [20] * 2


def test_a_callback_that_never_returns_holds_a_recovery_up_only_for_its_timeout(job):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        may_return = threading.Event()
        fail_with_a_callback(start_sum, lambda _: may_return.wait())
        if dist.get_rank() == 0:
            clock = SimpleNamespace(monotonic=lambda: math.inf)
            with mock.patch.object(_callbacks, "time", clock), pytest.raises(graywire.TimedOut):
                graywire.torch.recover(0)
        may_return.set()
        graywire.torch.recover(0)
        return total(10)

    assert job.run(main) == [20] * 2


@pytest.mark.parametrize("is_chained", [False, True])
def test_no_callback_outlives_a_recovery_that_no_collectives_failure_began(job, is_chained):
    """Rank 0's receive is still posted, or its first callback is still to start a sum."""
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        second, is_over = dist.new_group(), threading.Event()

        def late(_):
            time.sleep(0.5)
            with contextlib.suppress(graywire.GraywireError):
                total(1, second)
            is_over.set()

        def first(_):
            time.sleep(0.5)
            start_sum().get_future().then(late)

        if dist.get_rank() == 0:
            start, callback = (start_sum, first) if is_chained else (post_receive, late)
            start().get_future().then(callback)
        elif is_chained:
            time.sleep(0.2)
            with contextlib.suppress(graywire.GraywireError):
                start_sum().wait()
            time.sleep(0.8)
        graywire.torch.recover(0)
        return is_over.is_set() or dist.get_rank() == 1, total(10, second)

    assert job.run(main) == [(True, 20)] * 2


@pytest.mark.parametrize("stride", [0, 1])
def test_a_listener_that_posts_again_after_an_error_lets_a_recovery_begin(job, stride):
    job.size = 2

    def main():
        graywire.torch.init_process_group()
        has_given_up, tags = threading.Event(), itertools.count(0, stride)

        def listen(_=None):
            if not has_given_up.wait(0.1):
                dist.irecv(torch.ones(1), 1, tag=next(tags)).get_future().then(listen)

        if dist.get_rank() == 0:
            listen()
        end = time.monotonic() + 1
        clock = SimpleNamespace(
            monotonic=lambda: 0 if time.monotonic() < end else math.inf, sleep=time.sleep
        )
        with mock.patch.object(_callbacks, "time", clock), contextlib.suppress(graywire.TimedOut):
            graywire.torch.recover(0)
            return True
        has_given_up.set()
        graywire.torch.recover(0)
        return False

    assert job.run(main) == [True] * 2
