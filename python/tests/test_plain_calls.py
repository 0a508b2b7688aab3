"""Calls on tensors that need no copy, which the extension module makes and waits for by itself."""

import json
import signal
import sys
import time

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from conftest import PATIENCE_S, fork
from test_signals import Interruption
from test_torch_extras import init, needs_2_16

import graywire
import graywire.torch

CALLS = {
    "all_reduce": lambda it: dist.all_reduce(it, async_op=True).wait(),
    "blocking": dist.all_reduce,
    "broadcast": lambda it: dist.broadcast(it, 0, async_op=True).wait(),
    "barrier": lambda _: dist.barrier(async_op=True).wait(),
    "functional": lambda it: functional.all_gather_tensor(it, 0, dist.group.WORLD).wait(),
}


@needs_2_16
@pytest.mark.parametrize("kind", CALLS)
@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_a_call_and_its_wait_enter_few_of_graywires_functions(job, kind):
    def main():
        init()
        tensor, counts = torch.ones(4), []

        def count(frame, event, _):
            counts[-1] += event == "call" and frame.f_globals.get("__name__", "").startswith(
                "graywire"
            )

        for _ in range(20):
            counts.append(0)
            sys.setprofile(count)
            CALLS[kind](tensor)
            sys.setprofile(None)
        return min(counts)

    assert all(0 < it <= 15 for it in job.run(main))


def test_ranks_may_differ_in_whether_a_call_needs_a_copy(job):
    def main():
        rank = init()
        for strided in range(4):
            tensor = torch.zeros(3, 2)[:, 0] if rank == strided else torch.zeros(3)
            tensor += rank + 1
            works = [dist.broadcast(tensor, 2, async_op=True), dist.barrier(async_op=True)]
            works.append(dist.all_reduce(tensor, async_op=True))
            taken = torch.zeros(3 * (rank == 1) * 4)
            takes = [3 * (rank == 1)] * 4
            works.append(dist.all_to_all_single(taken, tensor, takes, [0, 3, 0, 0], async_op=True))
            dist.barrier()
            assert tensor.tolist() == [12] * 3 and all(it.is_completed() for it in works)
            assert (taken == 12).all()

        # Nothing is held back here, so the ranks with flat tensors make plain calls.
        for strided in range(4):
            given = torch.zeros(4, 2)[:, 0] if rank == strided else torch.zeros(4)
            given += torch.arange(4) + 4 * rank
            dist.all_to_all_single(taken := torch.zeros(4), given)
            assert taken.tolist() == [rank + 4 * peer for peer in range(4)]

    job.run(main)


def test_a_caller_that_has_always_waited_at_once_is_not_held_by_a_late_peer(job):
    job.size, has_gone_on = 2, fork.Event()

    def main():
        rank, tensor = init(), torch.ones(2)
        for _ in range(50):
            dist.all_reduce(tensor, dist.ReduceOp.MAX, async_op=True).wait()
        assert rank == 0 or has_gone_on.wait(PATIENCE_S)
        work = dist.all_reduce(tensor, async_op=True)
        assert rank == 1 or not work.is_completed()
        has_gone_on.set()
        # It goes on though its caller does not come back to it.
        limit = time.monotonic() + PATIENCE_S / 2
        while tensor[-1] == 1 and time.monotonic() < limit:
            time.sleep(0.01)
        assert tensor[-1] == 2
        work.wait()

    job.run(main)


@pytest.mark.parametrize("is_async", [False, True])
def test_an_exception_in_a_wait_ends_every_open_call(job, is_async):
    job.size, has_ended = 2, fork.Event()

    def main():
        rank, comm = init(), graywire.torch.communicator()
        if rank == 1:
            return has_ended.wait(PATIENCE_S)

        def ring_once_called(*_):
            if comm.calls == before + 2:
                signal.setitimer(signal.ITIMER_REAL, 0)
                raise Interruption

        before, first = comm.calls, dist.all_reduce(torch.ones(1), async_op=True)
        signal.signal(signal.SIGALRM, ring_once_called)
        with pytest.raises(Interruption):
            last = dist.all_reduce(torch.ones(1), async_op=True) if is_async else None
            signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
            last.wait() if last else dist.all_reduce(torch.ones(1))
        assert isinstance(comm.failure, graywire.Fenced) and first.is_completed()
        assert [it.place for it in comm.fenced_calls] == [before, before + 1]
        has_ended.set()

    job.run(main)


@pytest.mark.parametrize("shares", [False, True])
def test_a_copy_for_another_group_is_refused_only_if_it_shares_an_open_calls_memory(job, shares):
    job.size, has_tried = 2, fork.Event()

    def main():
        rank, matrix = init(), torch.ones(4, 2)
        other = dist.new_group([0, 1])
        assert rank == 0 or has_tried.wait(PATIENCE_S)
        works = [dist.all_reduce(matrix[1, :1], async_op=True)]
        if not shares:
            works.append(dist.all_reduce(matrix[:, 1], group=other, async_op=True))
        elif rank == 0:
            with pytest.raises(ValueError, match="overlaps"):
                dist.all_reduce(matrix[:, 0], group=other, async_op=True)
        has_tried.set()
        assert all(it.wait() for it in works)
        assert matrix.t().tolist() == [[1, 2, 1, 1], [1 if shares else 2] * 4]

    job.run(main)


@needs_2_16
def test_the_flight_recorder_learns_of_the_end_of_a_call_that_nobody_waits_for(job):
    job.size, has_called = 2, fork.Event()

    def state():
        dump = torch._C._distributed_c10d._dump_fr_trace_json(backend="graywire")
        return json.loads(dump)["entries"][-1]["state"]

    def main():
        assert init() == 0 or has_called.wait(PATIENCE_S)
        dist.all_reduce(torch.ones(1), async_op=True)
        first = state()
        has_called.set()
        limit = time.monotonic() + PATIENCE_S / 2
        while state() == "scheduled" and time.monotonic() < limit:
            time.sleep(0.01)
        return first, state()

    assert job.run(main)[0] == ("scheduled", "completed")
