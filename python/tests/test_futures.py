"""A group's futures run their callbacks in the order in which they were asked for."""

import os
import threading
import time

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from torch.distributed._functional_collectives import allow_inflight_collective_as_graph_input_ctx

import graywire.torch
from graywire.torch._process_group import GraywireProcessGroup


@pytest.mark.parametrize("is_awaited", [False, True])
def test_the_callback_of_a_finished_call_waits_for_earlier_ones(job, is_awaited):
    """Rank 0's first callback is held in a call until rank 1 comes to it."""
    job.size, may_come = 2, fork.Event()

    def main():
        graywire.torch.init_process_group()
        other, order, has_begun = dist.new_group([0, 1]), [], threading.Event()
        if dist.get_rank() == 1:
            dist.barrier(other)
            for _ in range(3):
                dist.all_reduce(torch.ones(1))
            assert may_come.wait(PATIENCE_S)
            return dist.barrier(other)

        def slow(_):
            has_begun.set()
            dist.barrier(other)
            order.append("first")

        first, second, third = (dist.all_reduce(torch.ones(1), async_op=True) for _ in range(3))
        futures = [first.get_future().then(slow)]
        dist.barrier(other)
        (second if is_awaited else third).wait()
        assert has_begun.wait(PATIENCE_S)
        futures.append(second.get_future().then(lambda _: order.append("second")))
        may_come.set()
        torch.futures.wait_all(futures)
        return order

    assert job.run(main)[0] == ["first", "second"]


def test_an_awaited_works_future_is_complete_though_earlier_ones_were_queued(job):
    def main():
        graywire.torch.init_process_group()
        for _ in range(20):
            first, second = (dist.all_reduce(torch.ones(1), async_op=True) for _ in range(2))
            first.get_future().then(lambda _: time.sleep(0.005))
            second.wait()
            assert second.get_future().done()

    job.run(main)


def test_a_forked_childs_future_fails(job):
    job.size, has_called = 2, fork.Event()

    def child():
        with pytest.raises(RuntimeError):
            dist.all_reduce(torch.ones(1), async_op=True).get_future().wait()
        os._exit(7)

    def main():
        graywire.torch.init_process_group()
        assert dist.get_rank() == 0 or has_called.wait(PATIENCE_S)
        future = dist.all_reduce(torch.ones(1), async_op=True).get_future()
        has_called.set()
        future.wait()
        (process := fork.Process(target=child)).start()
        process.join(PATIENCE_S / 2)
        process.kill()
        return process.exitcode

    assert job.run(main) == [7, 7]


def test_wait_tensor_waits_for_an_eager_call_of_a_whole_process_group(job):
    """Every group is one before PyTorch 2.16."""
    job.size, has_called = 2, fork.Event()

    def main():
        graywire.torch.init_process_group()
        backend = dist.group.WORLD._get_backend(torch.device("cpu"))
        whole, tensor = GraywireProcessGroup(getattr(backend, "group", backend)), torch.ones(1)
        assert dist.get_rank() == 0 or has_called.wait(PATIENCE_S)
        with allow_inflight_collective_as_graph_input_ctx():
            whole.allreduce(tensor)
            threading.Timer(0.2, has_called.set).start()
            return torch.ops._c10d_functional.wait_tensor(tensor).item()

    assert job.run(main) == [2, 2]
