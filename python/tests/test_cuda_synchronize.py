"""Code that counts on NCCL's calls being kernels. Without a GPU these are skipped."""

import time

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S, fork
from test_cuda import init, keep_busy

import graywire.torch
from graywire.torch import _cuda

# Unlike `is_available`, this leaves the process able to fork.
pytestmark = pytest.mark.skipif(not torch.cuda.device_count(), reason="there is no GPU")


@pytest.mark.parametrize("queues", ["8", "1"])
def test_synchronize_covers_calls_receives_and_callbacks(job, queues):
    job.size, job.variables["CUDA_DEVICE_MAX_CONNECTIONS"] = 2, queues

    def main():
        rank, found = init(), []
        other = dist.new_group()
        for synchronize in [torch.cuda.synchronize, torch.accelerator.synchronize]:
            values = torch.full((4, 1 << 18), 1.0 + rank, device="cuda")
            time.sleep(0.5 * rank)
            keep_busy()
            dist.all_reduce(values[0], async_op=True)
            dist.all_reduce(values[1, ::2], group=other, async_op=True)
            future = dist.all_reduce(values[2], async_op=True).get_future()
            future.then(lambda it: it.value()[0].mul_(2))
            dist.isend(values[3], 0) if rank else dist.irecv(values[3], 1)
            # Each of these waits for the whole device, and would never return if that waited in turn.
            torch.cuda.empty_cache(), torch.empty(1 << 24).pin_memory()
            synchronize()
            found.append(values[:, 0].tolist())
        return found

    assert job.run(main) == [[[3, 3, 6, 2]] * 2] * 2


def test_synchronize_raises_a_failed_calls_error_and_the_tensor_is_intact(job):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "3"

    def main():
        rank, value = init(), torch.ones(1000, device="cuda")
        if rank == 0:
            dist.all_reduce(value, async_op=True)
            with pytest.raises(graywire.StepFailed):
                torch.cuda.synchronize()
        torch.cuda.synchronize()
        return value.sum().item()

    assert job.run(main) == [1000, 1000]


def test_sends_return_before_the_gpu_reaches_them_and_keep_their_order(job):
    job.size = 2

    def main():
        rank, value = init(), torch.zeros(1000, device="cuda")
        for seconds in [0, 2]:  # The first round pins memory, which waits for the GPU.
            if rank == 1:
                taken = [torch.zeros(1000), torch.zeros(1000)]
                assert all(dist.recv(it, 0) == 0 for it in taken)
                assert (taken[0] == 1 + seconds).all() and (taken[1] == -1).all()
                continue
            keep_busy(seconds)
            works = [dist.isend(value.fill_(1 + seconds), 1), dist.isend(-torch.ones(1000), 1)]
            assert not (seconds and torch.cuda.current_stream().query())
            assert all(work.wait() for work in works)
            del works

    job.run(main)


def test_no_stream_of_pytorchs_pool_is_one_of_the_backends(job):
    job.size = 1

    def main():
        init()
        dist.all_reduce(value := torch.ones(1000, device="cuda"))
        ours = {_cuda._stream(value.device, way).cuda_stream for way in (False, True)}
        pool = {torch.cuda.Stream(priority=it).cuda_stream for it in (0, -1) for _ in range(100)}
        return len(ours - pool)

    assert job.run(main) == [2]


def test_a_graph_is_captured_while_a_call_is_open(job):
    job.size, is_capturing = 2, fork.Event()

    def main():
        rank, graph, side = init(), torch.cuda.CUDAGraph(), torch.cuda.Stream()
        value, count = torch.ones(1000, device="cuda"), torch.zeros(1, device="cuda")
        dist.all_reduce(value)
        count += 1
        torch.cuda.synchronize()
        assert rank == 0 or is_capturing.wait(PATIENCE_S)
        keep_busy(0.5)
        work = dist.all_reduce(value, async_op=True)
        with torch.cuda.stream(side):
            # Unlike `torch.cuda.graph`, this does not synchronize first.
            graph.capture_begin()
            is_capturing.set()
            count += 1
            time.sleep(3)
            graph.capture_end()
        work.wait()
        graph.replay()
        return value[0].item(), count.item()

    assert job.run(main) == [(4, 2)] * 2
