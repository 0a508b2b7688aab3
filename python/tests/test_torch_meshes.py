"""What a job on a DeviceMesh needs: the struck rank's name, the job's timeout, and scaled sums."""

import itertools
import os
import signal
from datetime import timedelta
from fractions import Fraction

import pytest
import torch
import torch.distributed as dist
from test_torch_extras import init, needs_2_16
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import graywire.torch


def deadline_of(group):
    backend = group._get_backend(torch.device("cpu"))
    return getattr(backend, "group", backend)._deadline


def test_a_survivor_that_shares_no_group_with_the_dead_rank_names_it(job):
    def main():
        rank, tensor = init(), torch.zeros(1)
        groups = init_device_mesh("cpu", (2, 2)).get_all_groups()
        with pytest.raises(graywire.StepFailed) as failure:
            for step, group in enumerate(itertools.cycle(groups)):
                if (step, rank) == (8, 3):
                    os.kill(os.getpid(), signal.SIGKILL)
                dist.all_reduce(tensor, group=group)
        graywire.torch.abandon()
        return failure.value.rank, failure.value.server

    job.start(main)
    assert job.results(0, 1, 2) == [(3, 1)] * 3


def test_a_group_takes_the_jobs_timeout_unless_it_is_given_one(job):
    del job.variables["GRAYWIRE_DEADLINE"]
    timeout, usual = timedelta(seconds=77), dist.constants.default_pg_timeout

    def main():
        graywire.torch.init_process_group(timeout=timeout)
        groups = [*init_device_mesh("cpu", (2, 2)).get_all_groups(), dist.new_group()]
        return [deadline_of(it) for it in [*groups, dist.new_group(timeout=usual)]]

    assert job.run(main) == [[timeout, timeout, timeout, usual]] * 4


@needs_2_16
def test_a_monitored_barrier_with_no_timeout_keeps_its_groups_deadline(job):
    job.size = 2
    del job.variables["GRAYWIRE_DEADLINE"]

    def main():
        rank, group = init(), dist.new_group()
        graywire_group = group._get_backend(torch.device("cpu"))
        graywire_group.set_timeout(timedelta(seconds=0.5))
        if rank == 0:
            with pytest.raises((graywire.StepFailed, graywire.Fenced)):
                dist.monitored_barrier(group)

    job.run(main)


def scaled(rank, dtype):
    """A rank's input and its factor."""
    generator = torch.Generator().manual_seed(rank)
    return torch.randn(4, 6, generator=generator).to(dtype), [1 / 3, 1.0, -2.7, 1e-3][rank]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64])
def test_a_scaled_sum_is_the_true_sum_of_each_ranks_rounded_products(job, dtype):
    def main():
        rank = init()
        products = [torch.mul(*scaled(it, dtype)).flatten().tolist() for it in range(4)]
        true = [float(sum(map(Fraction, column))) for column in zip(*products, strict=True)]
        total = torch.tensor(true, dtype=torch.float64).to(dtype).view(4, 6)
        own, factor = scaled(rank, dtype)
        op = dist._make_nccl_premul_sum(factor)
        dist.all_reduce(flat := own.clone(), op)
        dist.all_reduce(strided := own.t().contiguous().t(), op)
        dist.reduce(rooted := own.clone(), 2, op)
        dist.reduce_scatter_tensor(share := own.new_empty(1, 6), own, op)
        dist.reduce_scatter(listed := own.new_empty(6), list(own), op)
        blocks = list(own.flatten().split(sizes := [1, 2, 3, 18]))
        dist.reduce_scatter(unequal := own.new_empty(sizes[rank]), blocks, op)
        assert flat.equal(total) and strided.equal(total)
        assert rooted.equal(total if rank == 2 else own)
        assert share[0].equal(total[rank]) and listed.equal(total[rank])
        assert unequal.equal(total.flatten().split(sizes)[rank])
        assert own.equal(scaled(rank, dtype)[0])

    job.run(main)


def test_a_scaled_sum_follows_earlier_calls_and_leaves_its_input_if_it_fails(job):
    def main():
        rank, tensor = init(), torch.ones(2)
        half = dist._make_nccl_premul_sum(torch.tensor([0.5]))
        works = [dist.all_reduce(tensor, half, async_op=True) for _ in range(3)]
        works[-1].wait()
        with pytest.raises(TypeError, match="PREMUL_SUM"):
            dist.all_reduce(torch.ones(2, dtype=torch.int32), half)
        with pytest.raises(graywire.StepFailed):
            dist.all_reduce(tensor[: 1 + (rank == 3)], half)
        return tensor.tolist()

    assert job.run(main) == [[8, 8]] * 4


@pytest.mark.parametrize("factor", [1.0, 8.0])
def test_fsdp2_takes_a_divide_factor(job, factor):
    def main():
        init()
        model = fully_shard(torch.nn.Linear(4, 4), mesh=init_device_mesh("cpu", (4,)))
        model.set_gradient_divide_factor(factor)
        model(torch.ones(1, 4)).sum().backward()
        return model.bias.grad.to_local().item()

    assert job.run(main) == [4 / factor] * 4
