"""Programs that must end, and end whole, as they do on Gloo."""

import gc
import itertools
import random
import signal
import sys
import time
import weakref
from datetime import timedelta
from pathlib import Path

import pytest
import torch
import torch._dynamo
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_signals import Interruption, interrupt
from test_torch_extras import init, needs_2_16
from torch import nn
from torch._C._distributed_c10d import AllgatherOptions, ReduceScatterOptions
from torch.nn.parallel import DistributedDataParallel

import graywire.torch


def backend():
    return dist.group.WORLD._get_backend(torch.device("cpu"))


def as_before_2_16():
    """This is also how torchft's group is called, on any PyTorch."""
    graywire.torch._job._HAS_BACKENDS = False


@pytest.mark.parametrize("kind", ["all_gather", "reduce_scatter"])
def test_a_coalesced_call_that_fails_in_its_last_part_writes_nothing(job, kind):
    def main():
        rank = init()

        def call(last):
            wholes = [torch.ones(4), torch.ones(4 * last, dtype=torch.int32)]
            wholes[0][rank] = 2
            parts = [whole.chunk(4)[rank] for whole in wholes]
            if kind == "all_gather":
                return wholes, backend().all_gather_single_coalesced(
                    wholes, parts, AllgatherOptions()
                )
            return wholes, backend().reduce_scatter_single_coalesced(
                parts, wholes, ReduceScatterOptions()
            )

        def start_slowly(operation, **named):
            """So that the first part commits before the last is seen to differ."""
            time.sleep(0.3 * (rank == 3 and next(starts) == 1))
            start(operation, **named)

        operation = graywire.torch._stream.Operation
        start, starts, operation.start = operation.start, itertools.count(), start_slowly
        (first, _), work = call(1 + (rank == 3))
        with pytest.raises(graywire.StepFailed):
            work.wait()
        assert first.tolist() == [1 + (peer == rank) for peer in range(4)]
        graywire.torch.recover()
        (first, second), work = call(2)
        work.wait()
        assert (first == 2).all() if kind == "all_gather" else first[rank] == 5
        assert second[2 * rank] == (1 if kind == "all_gather" else 4)

    job.run(main)


def test_an_expanded_output_is_refused_at_the_call(job):
    def main():
        init()
        with pytest.raises(ValueError, match="expanded"):
            dist.all_reduce(torch.ones(1).expand(3), async_op=True)
        dist.barrier()

    job.run(main)


@needs_2_16
def test_destroying_a_shrunk_job_lets_its_subgroups_calls_end(job):
    job.size, is_destroying = 3, fork.Event()

    def main():
        if (rank := init()) == 2:
            return
        dist.shrink_group([2])
        pair = dist.new_group([0, 1])
        if rank == 1:
            assert is_destroying.wait(PATIENCE_S)
            time.sleep(2)  # For longer than an engine lingers when it is closed.
        work = dist.all_reduce(value := torch.ones(1), group=pair, async_op=True)
        is_destroying.set()
        dist.destroy_process_group()
        assert work.wait() and value == 2

    job.run(main)


def test_ddp_joins_uneven_inputs_when_the_group_is_called_directly(job):
    job.size = 2

    def main():
        as_before_2_16()
        rank, model = init(), DistributedDataParallel(nn.Linear(4, 1))
        with model.join(divide_by_initial_world_size=False):
            for _ in range(1 + rank):
                model.zero_grad()
                model(torch.ones(4)).sum().backward()
        assert model.module.bias.grad == 1

    job.run(main)


@pytest.mark.parametrize("is_called_directly", [False, True])
def test_the_compiler_does_not_trace_the_backend(job, is_called_directly):
    job.size = 2

    def main():
        if is_called_directly:
            as_before_2_16()
        rank = init()
        model = DistributedDataParallel(nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4)))
        compiled = torch.compile(model, backend="eager")

        @torch.compile(backend="eager")
        def scatter(x):
            y = torch.empty_like(x)
            dist.scatter(y, [x, x * 2] if rank == 0 else None, 0)
            return y + 1

        for rows in range(2, 6):
            assert (scatter(torch.ones(rows, 4)) == 2 + rank).all()
        for _ in range(4):
            compiled(torch.randn(2, 4)).square().sum().backward()

    job.run(main)


def test_a_callback_may_wait_for_a_later_future_and_otherwise_keeps_its_turn(job):
    job.size, has_called = 2, [fork.Event(), fork.Event()]

    def main():
        rank, order = init(), []

        def futures(turn):
            assert rank == 0 or has_called[turn].wait(PATIENCE_S)
            return [dist.all_reduce(torch.ones(1), async_op=True).get_future() for _ in range(2)]

        def calling(_):
            time.sleep(0.5 * rank)
            dist.all_reduce(torch.ones(1), async_op=True).get_future().wait()
            order.append("first")

        first, second = futures(0)
        total = first.then(lambda done: done.value()[0] + second.wait()[0])
        has_called[0].set()
        assert total.wait() == 4
        first, second = futures(1)
        ends = [first.then(calling), second.then(lambda _: order.append("second"))]
        has_called[1].set()
        torch.futures.wait_all(ends)
        return order

    assert job.run(main)[0] == ["first", "second"]


@pytest.mark.parametrize("is_blocking", [False, True])
def test_a_signal_handler_may_make_a_call_at_any_point_of_another(job, is_blocking):
    job.size = 1

    def main():
        init()

        def at_point(point):
            points, data, gathered = itertools.count(), torch.ones(2, 3).t(), torch.zeros(3, 2).t()

            def handler(_frame, event, _):
                if event in ("call", "c_return") and next(points) == point:
                    work = dist.all_reduce(torch.ones(2, 2).t(), async_op=not is_blocking)
                    assert is_blocking or work.get_future().wait()

            sys.setprofile(handler)
            dist.all_gather([gathered], data.t())
            dist.all_reduce(data, async_op=True).get_future().wait()
            sys.setprofile(None)
            assert (data == 1).all() and (gathered == 1).all()
            return next(points) > point

        assert sum(1 for _ in itertools.takewhile(at_point, itertools.count())) > 100

    job.run(main)


def test_a_result_that_a_handler_has_seen_through_is_not_written_again_over_a_later_one(job):
    job.size = 1

    def main():
        init()
        group, options = graywire.torch._job._groups[0], AllgatherOptions()

        def at_point(point):
            points, out = itertools.count(), torch.zeros(3, 2).t()

            def handler(_frame, event, _):
                if event in ("call", "c_return") and next(points) == point:
                    dist.barrier()

            calls = [group._all_gather([out], [torch.full((6,), it)], options) for it in (1.0, 2.0)]
            sys.setprofile(handler)
            # No other thread attends to these, so it is this one that writes their results.
            group.stream.run(calls, blocking=True)
            sys.setprofile(None)
            assert (out == 2).all(), point
            return next(points) > point

        assert sum(1 for _ in itertools.takewhile(at_point, itertools.count())) > 50

    job.run(main)


def test_no_exception_from_a_signal_handler_is_swallowed(job):
    job.size = 1

    def main():
        init()

        def call():
            work = dist.all_reduce(torch.ones(1), async_op=True)
            work.wait()
            futures.append(work.get_future())

        for point in itertools.count():
            futures, raised = [], []

            def noting():
                try:
                    call()
                except Interruption:
                    raised.append(True)  # noqa: B023
                    raise
                finally:
                    # An exception from the profiler's hook removes the hook.
                    raised.append(sys.getprofile() is not None)  # noqa: B023

            was_reached = interrupt(noting, point)
            assert raised != [False], f"it was swallowed at point {point}"
            assert all(future.wait() for future in futures)
            graywire.torch.recover()
            if not was_reached:
                break

    job.run(main)


@pytest.mark.parametrize("call", ["monitored_barrier", "new_group"])
def test_a_timeout_of_a_calls_own_is_kept(job, call):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "600"

    def main():
        if init() == 1:
            return
        signal.alarm(60)
        with pytest.raises(graywire.GraywireError):
            if call == "new_group":
                dist.new_group([0, 1], timeout=timedelta(seconds=0.5))
            else:
                tensor = torch.ones(4)
                for _ in range(2):
                    dist.all_reduce(tensor, async_op=True)
                backend().monitored_barrier(half_a_second())

    def half_a_second():
        options = dist.BarrierOptions()
        options.timeout = timedelta(seconds=0.5)
        return options

    job.run(main)


@needs_2_16
def test_nor_is_one_that_comes_while_pytorch_runs_no_python(job):
    job.size = 1

    def main():
        init()
        tensor, raised = torch.ones(4), []

        def ring(*_):
            raised.append(True)
            raise Interruption

        signal.signal(signal.SIGALRM, ring)
        for _ in range(2000):
            raised.clear()
            try:
                signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 3e-4))
                work = dist.all_reduce(tensor, async_op=True)
                signal.setitimer(signal.ITIMER_REAL, 0)
                time.sleep(0)
                assert not raised
                work.wait()
            except Interruption:
                graywire.torch.recover()

    job.run(main)


def test_a_group_that_is_destroyed_after_a_failure_holds_nothing_of_its_callers(job):
    def main():
        rank = init()

        def attempt():
            model = torch.ones(1)
            try:
                dist.all_reduce(torch.ones(1 + rank))
            except graywire.StepFailed:
                return weakref.ref(model)

        model = attempt()
        dist.destroy_process_group()
        gc.collect()
        assert model() is None

    job.run(main)


def test_the_threads_of_receives_that_wait_do_not_keep_waking(job):
    """Each would take the interpreter's lock, and a few thousand would leave it to nobody else."""

    def wakes():
        lines = (it.read_text().splitlines() for it in Path("/proc/self/task").glob("*/status"))
        return sum(int(it.split()[1]) for task in lines for it in task if it.startswith("volun"))

    def main():
        graywire.torch.init_process_group()
        if dist.get_rank() == 1:
            dist.barrier()
            return [dist.send(torch.ones(2), 0, tag=tag) for tag in range(100)] and None
        tensors = [torch.zeros(2, 2)[:, 0] for _ in range(100)]
        works = [dist.irecv(it, 1, tag=tag) for tag, it in enumerate(tensors)]
        time.sleep(0.5)
        before = wakes()
        time.sleep(1)
        woken = wakes() - before
        dist.barrier()
        return woken, all(it.wait() for it in works) and bool(torch.cat(tensors).all())

    job.size = 2
    (woken, has_all), _ = job.run(main)
    assert has_all and woken < 1000
