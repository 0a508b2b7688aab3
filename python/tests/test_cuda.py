"""CUDA tensors. All the ranks share the first GPU, and without one these are skipped."""

import os
import signal
import sys
import time

import pytest
import torch
import torch._dynamo
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import bf16_compress_hook
from torch.nn.parallel import DistributedDataParallel

import graywire.torch

# Unlike `is_available`, this leaves the process able to fork.
pytestmark = pytest.mark.skipif(not torch.cuda.device_count(), reason="there is no GPU")


def init() -> int:
    torch.set_num_threads(1)
    graywire.torch.init_process_group()
    return dist.get_rank()


def keep_busy(seconds: float = 0.1) -> None:
    """Holds up the current stream for about so long."""
    torch.cuda._sleep(int(seconds * 2e9))


def test_calls_give_the_bits_that_they_give_on_the_cpu(job):
    def calls(rank, device, dtype):
        torch.manual_seed(rank)
        own = (torch.randn(1000, 12) * 1e3 ** torch.rand(1000, 12)).to(dtype).to(device)
        dist.all_reduce(total := own.clone())
        dist.all_reduce((strided := own.clone())[:, ::2], async_op=True).wait()
        dist.broadcast(copy := own.clone(), 2)
        dist.reduce(rooted := own.clone(), 1)
        dist.all_gather(blocks := [torch.empty_like(own) for _ in range(4)], own)
        dist.reduce_scatter_tensor(share := own.new_empty(250, 12), own)
        dist.all_to_all_single(mixed := torch.empty_like(own), own)
        dist.all_reduce(own.new_empty(0))
        works = [dist.isend(own, rank ^ 1), dist.irecv(passed := torch.empty_like(own), rank ^ 1)]
        assert all(work.wait() for work in works)
        return [total, strided, copy, rooted, *blocks, share, mixed, passed]

    def main():
        rank = init()
        for dtype in [torch.float32, torch.bfloat16, torch.int64]:
            pairs = zip(calls(rank, "cuda", dtype), calls(rank, "cpu", dtype), strict=True)
            assert all(ours.is_cuda and ours.cpu().equal(theirs) for ours, theirs in pairs)
        dist.all_reduce(value := torch.tensor([1e30, 1.0, -1e30, 1.0][rank], device="cuda"))
        assert value == 2
        dist.all_gather_object(objects := [None] * 4, rank)
        assert objects == [0, 1, 2, 3]
        dist.barrier()

    job.run(main)


def test_conjugate_and_negative_views_are_sent_with_their_sign(job):
    def main():
        init()
        # From PyTorch 2.16 the dispatcher resolves such views, but not for torchft.
        backend = dist.group.WORLD._get_backend(torch.device("cpu"))
        options = torch._C._distributed_c10d.AllgatherOptions()
        for _ in range(3):
            plain = torch.full((1000,), 1 + 2j, device="cuda")
            for view, value in [(plain.conj(), 1 - 2j), (torch._neg_view(plain), -1 - 2j)]:
                gathered = plain.new_zeros(4000)
                keep_busy()
                backend.all_gather_single(gathered, view, options).wait()
                assert (gathered == value).all()

    job.run(main)


def test_a_call_follows_its_stream_and_does_not_hold_up_its_caller(job):
    def main():
        init()
        ours, other = torch.cuda.Stream(), torch.cuda.Stream()
        first, second, output = (torch.zeros(1 << 20, device="cuda") for _ in range(3))
        for _ in range(
            2
        ):  # The first round pins memory and loads kernels, which waits for the GPU.
            torch.cuda.synchronize()
            with torch.cuda.stream(ours):
                keep_busy()
                first.fill_(1)
                second.fill_(2)
                output.fill_(-1)
                works = [dist.all_reduce(it, async_op=True) for it in (first, second, first)]
                works.append(dist.broadcast(output if dist.get_rank() else first, 0, async_op=True))
                has_run_ahead = not ours.query()
            with torch.cuda.stream(other):
                works[-1].wait()
                assert (first == 16).all() and (second == 8).all()
                assert (output == (16 if dist.get_rank() else -1)).all()
            del works
        assert has_run_ahead

    job.run(main)


@pytest.mark.parametrize("kind", ["input", "output"])
def test_a_stuck_stream_fails_the_call_on_every_rank_before_it_moves_again(job, kind):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "5"

    def main():
        rank = init()
        dist.all_reduce(value := torch.ones(1000, device="cuda"))
        value += rank
        torch.cuda.synchronize()
        dist.barrier()
        if rank == 1:
            keep_busy(seconds=15)
        with pytest.raises(graywire.GraywireError):
            dist.all_reduce(value) if kind == "input" else dist.broadcast(value, 0)
        assert torch.cuda.current_stream().query() == (rank == 0)
        torch.cuda.synchronize()
        assert (value == 2 + rank).all()

    job.run(main)


def test_a_stuck_stream_holds_up_no_other_group(job):
    job.size = 2

    def main():
        init()
        slow, quick = dist.new_group(), dist.new_group()
        stuck, free = torch.cuda.Stream(), torch.cuda.Stream()
        first, second = torch.ones(1000, device="cuda"), torch.ones(1000, device="cuda")
        for seconds in [0, 10]:  # The first round pins memory, which waits for the GPU.
            torch.cuda.synchronize()
            with torch.cuda.stream(stuck):
                keep_busy(seconds)
                work = dist.all_reduce(first, group=slow, async_op=True)
            with torch.cuda.stream(free):
                dist.all_reduce(second, group=quick)
                free.synchronize()
            has_overtaken = not stuck.query()
            work.wait()
            del work
        assert has_overtaken and (first == 4).all() and (second == 4).all()

    job.run(main)


def test_a_signal_handler_finds_the_callers_stream(job):
    def main():
        init()
        value, seen = torch.ones(1000, device="cuda"), set()
        with torch.cuda.stream(own := torch.cuda.Stream()):
            own.wait_stream(torch.cuda.default_stream())
            sys.setprofile(lambda *_: seen.add(torch.cuda.current_stream()))
            dist.all_reduce(value)
            sys.setprofile(None)
            assert seen == {own} and (value == 4).all()

    job.run(main)


def test_a_future_orders_its_callbacks_kernels_before_its_waiter(job):
    def main():
        init()

        def slowly_double(future):
            keep_busy()
            return future.value()[0].mul_(2)

        with torch.cuda.stream(torch.cuda.Stream()):
            for _ in range(2):
                work = dist.all_reduce(torch.ones(1000, device="cuda"), async_op=True)
                assert (work.get_future().then(slowly_double).wait() == 8).all()

    job.run(main)


def test_a_failure_leaves_the_tensor_untouched(job):
    def main():
        rank = init()
        dist.all_reduce(value := torch.ones(1 << 22, device="cuda"))
        if rank == 3:
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        work = dist.all_reduce(value, async_op=True)
        with pytest.raises(graywire.StepFailed) as failure:
            work.wait()
        torch.cuda.synchronize()
        assert (value == 4).all()
        return failure.value.step

    job.start(main)
    assert len(set(job.results(0, 1, 2))) == 1


@pytest.mark.parametrize("hook", [None, bf16_compress_hook])
def test_ddp_on_a_side_stream_keeps_the_ranks_alike(job, hook):
    def main():
        rank = init()
        with torch.cuda.stream(torch.cuda.Stream()):
            layers = nn.Sequential(*(nn.Linear(512, 512) for _ in range(6))).cuda()
            model = DistributedDataParallel(layers, bucket_cap_mb=1)
            if hook:
                # PyTorch refuses the hook by its name on any backend but NCCL.
                model.register_comm_hook(None, lambda state, bucket: hook(state, bucket))
            optimizer = torch.optim.SGD(model.parameters(), 0.1)
            before = layers[0].weight.clone()
            for step in range(5):
                optimizer.zero_grad()
                model(
                    torch.full((8, 512), float(rank + step), device="cuda")
                ).square().mean().backward()
                optimizer.step()
            assert not before.equal(layers[0].weight)
            return [it.double().sum().item() for it in model.parameters()]

    first, *others = job.run(main)
    assert others == [first] * 3


def test_a_call_is_refused_while_a_graph_is_being_captured_and_the_capture_goes_on(job):
    def main():
        init()
        tensor, graph = torch.ones(4, device="cuda"), torch.cuda.CUDAGraph()
        with torch.cuda.graph(graph):
            tensor += 1
            for call in [lambda: dist.all_reduce(tensor), dist.barrier]:
                with pytest.raises(RuntimeError, match="cannot be captured in a CUDA graph"):
                    call()
        graph.replay()
        dist.all_reduce(tensor)
        return tensor.tolist()

    assert job.run(main) == [[8] * 4] * 4


def test_a_scaled_sum_gives_the_bits_that_it_gives_on_the_cpu(job):
    def main():
        torch.manual_seed(init())
        own, op = torch.randn(1000).bfloat16(), dist._make_nccl_premul_sum(1 / 3)
        keep_busy()
        dist.all_reduce(ours := own.cuda() + 0, op)
        dist.all_reduce(own, op)
        assert ours.cpu().equal(own)

    job.run(main)
