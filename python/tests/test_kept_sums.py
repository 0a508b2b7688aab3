"""DDP copies each sum to the gradients from the pieces that a server's ranks share."""

import contextlib
import os
import signal

import pytest
import torch
import torch.distributed as dist
from test_buckets import counting_buckets, needs_backend, train, wrap
from test_torch_extras import init
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.utils.flop_counter import FlopCounterMode

import graywire.torch
from graywire.torch import _sums

pytestmark = needs_backend


@contextlib.contextmanager
def counting_copies(before=lambda: None):
    """The size of each gradient that was copied from the pieces."""
    original, sizes = _sums._Result.copy, []

    def copy(result, view, to):
        before()
        is_copied = original(result, view, to)
        sizes.extend([to.nbytes] * is_copied)
        return is_copied

    _sums._Result.copy = copy
    yield sizes
    _sums._Result.copy = original


def large(**options):
    torch.manual_seed(0)
    layers = (nn.Linear(301, 2001, bias=False), nn.Linear(2001, 301, bias=False))
    return DistributedDataParallel(nn.Sequential(*layers, Mean()), bucket_cap_mb=2, **options)


class Mean(nn.Module):
    def forward(self, rows):
        return rows.square().mean()


def expected_of(build):
    with counting_buckets(are_given=False):
        return train(build())


@pytest.mark.parametrize("kind", ["ddp", "unused", "static", "views"])
def test_the_bits_are_the_same_whatever_the_gradients_layout(job, kind):
    def main():
        init()
        expected, _sums._LEAST_BYTES = expected_of(lambda: wrap(kind)), 0
        with counting_copies() as sizes:
            assert train(wrap(kind)) == expected
        # To make a gradient that this rank lacks, DDP needs the sum in its bucket.
        layers = {"views": 0, "unused": 1}.get(kind, 5)
        assert sizes.count(4 * 301 * 301) >= 4 * layers and bool(sizes) == bool(layers)

    job.run(main)


def test_large_gradients_are_copied_once_and_small_ones_are_left_to_ddp(job):
    def main():
        init()
        expected = expected_of(large)
        with counting_copies() as sizes:
            assert train(large()) == expected
        assert sizes == [4 * 301 * 2001] * 8
        train(model := wrap("ddp"))
        with counting_copies() as sizes:
            train(model)
        assert not sizes

    job.run(main)


def compiled(model):
    """Dynamo then sees every frame that the backward pass runs."""
    return torch.compile(lambda rows: model(rows).backward(), backend="aot_eager")


def counted(model):
    def step(rows):
        with FlopCounterMode(display=False):
            model(rows).backward()

    return step


def joined(model):
    def step(rows):
        with model.join():
            for _ in range(1 + dist.get_rank() % 2):
                model(rows).backward()

    return step


@pytest.mark.parametrize("stepper", [compiled, counted, joined])
def test_other_ways_to_take_a_step_give_the_same_bits(job, stepper):
    def gradients():
        step = stepper(model := large())
        for seed in range(3):
            model.zero_grad()
            step(torch.full((4, 301), seed + dist.get_rank() / 7))
        return [it.grad.detach() for it in model.parameters()]

    def main():
        init()
        with counting_buckets(are_given=False):
            expected = gradients()
        with counting_copies() as sizes:
            assert all(map(torch.equal, gradients(), expected))
        # A mode makes the call from Python, which may go on to read the bucket.
        assert not sizes if stepper is counted else len(sizes) >= 6

    job.run(main)


def test_a_hook_finds_the_sum_in_its_bucket(job):
    def hook(_, bucket):
        work = dist.group.WORLD.allreduce([bucket.buffer().div_(4)])
        return work.get_future().then(lambda _: bucket.buffer())

    def main():
        init()
        expected, model = expected_of(large), large()
        model.register_comm_hook(None, hook)
        with counting_copies() as sizes:
            assert train(model) == expected and not sizes

    job.run(main)


def test_forks_and_accumulation_change_no_bits(job):
    def fork():
        os.waitpid(os.fork() or os._exit(0), 0)

    def accumulating():
        model = large()

        def step_before(_, rows):
            handle.remove()
            with model.no_sync():
                model(rows[0] + 1).backward()

        handle = model.register_forward_pre_hook(step_before)
        return model

    def main():
        init()
        expected = expected_of(accumulating)
        with counting_copies(before=fork):
            assert train(accumulating()) == expected

    job.run(main)


def test_a_sum_outlives_the_neighbour_that_holds_it(job):
    def main():
        rank = init()
        with counting_buckets(are_given=False):
            (plain := large())(torch.full((4, 301), rank + 1.0)).backward()
        model = large()

        def strike():
            # The only bucket of a first step has committed. Others may have yet to hear of it.
            with contextlib.suppress(RuntimeError):
                dist.barrier()
            if rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            with pytest.raises(RuntimeError):
                dist.barrier()

        blows = iter([strike])
        with counting_copies(before=lambda: next(blows, bool)()) as sizes:
            model(torch.full((4, 301), rank + 1.0)).backward()
        pairs = zip(model.parameters(), plain.parameters(), strict=True)
        assert len(sizes) == 2 and all(torch.equal(a.grad, b.grad) for a, b in pairs)

    job.start(main)
    job.results(0, 2, 3)


def test_a_rank_that_is_closed_takes_no_sum_that_its_neighbours_may_have_reused(job):
    def main():
        init()
        model = large()

        def close():
            dist.barrier()
            graywire.torch.communicator().close()

        with counting_copies(before=close), pytest.raises(RuntimeError, match="before DDP had"):
            model(torch.ones(4, 301)).backward()

    job.run(main)
