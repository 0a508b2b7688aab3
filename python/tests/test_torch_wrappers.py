"""FSDP2, FSDP1 and DDP keep parts of a failed step. After a recovery they are reset or refused."""

import functools
import itertools

import pytest
import torch
import torch.distributed as dist
from test_torch_extras import init
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FSDPModule, FullyShardedDataParallel, fully_shard
from torch.nn.parallel import DistributedDataParallel

import graywire.torch
from graywire.torch._stream import Stream

can_reset = pytest.mark.skipif(
    not hasattr(FSDPModule, "reset_iter_state"), reason="this PyTorch cannot reset FSDP2"
)


def layers():
    torch.manual_seed(0)
    return nn.Sequential(*(nn.Linear(8, 8) for _ in range(3)))


def sharded(mesh):
    model = layers()
    for module in [*model[1:], model]:
        fully_shard(module, mesh=mesh)
    return model


def loss(model, seed):
    generator = torch.Generator().manual_seed(4 * seed + dist.get_rank())
    return model(torch.randn(4, 8, generator=generator)).square().sum()


def weights(model):
    local = (it.full_tensor() if hasattr(it, "full_tensor") else it for it in model.parameters())
    return [it.tolist() for it in local]


def train(model, passes, fails_at=None, wrap=lambda model: model):
    """Rank 3 gives up in the second step, before its call of that number. Says whether it did."""
    optimizer, calls = torch.optim.SGD(model.parameters(), lr=0.01), itertools.count()
    runs = Stream.run, Stream.run_bare
    wrapped, step, kept = wrap(model), 0, []

    def failing(stream, run, *args, **named):
        if step == 1 and next(calls) == fails_at and dist.get_rank() == 3:
            graywire.torch.abandon()
        return run(stream, *args, **named)

    Stream.run, Stream.run_bare = (functools.partialmethod(failing, it) for it in runs)
    while step < 3:
        try:
            optimizer.zero_grad()
            passes(wrapped, step)
            dist.barrier()
        except RuntimeError as error:
            assert not kept, error
            # An error's traceback refers to the wrapper. A replacement would have neither.
            kept.append(error if dist.get_rank() == 0 else None)
            graywire.torch.recover(0)
            wrapped = wrap(model)
            continue
        optimizer.step()
        step += 1
    Stream.run, Stream.run_bare = runs
    return bool(kept)


def assert_no_failure_changes_the_weights(build, passes, **options):
    train(model := build(), passes, **options)
    expected = weights(model)
    for call in itertools.count():
        has_failed = train(model := build(), passes, call, **options)
        assert weights(model) == expected, f"after a failure of call {call}"
        if not has_failed:
            return call


@can_reset
@pytest.mark.parametrize("shape", [(4,), (2, 2)])
def test_an_fsdp2_model_keeps_its_bits_whichever_call_fails(job, shape):
    def passes(model, step):
        for is_last in [False, True]:
            model.set_requires_gradient_sync(is_last)
            model.unshard(async_op=True)
            loss(model, 2 * step + is_last).backward()

    def main():
        init()
        mesh = init_device_mesh("cpu", shape, mesh_dim_names=("replica", "shard")[-len(shape) :])
        return assert_no_failure_changes_the_weights(lambda: sharded(mesh), passes)

    assert min(job.run(main)) > 10


@can_reset
@pytest.mark.parametrize("syncs", [False, True])
def test_a_step_cannot_go_on_without_the_gradients_that_a_recovery_has_discarded(job, syncs):
    def step(mesh, recovers, set_to_none=True):
        model = sharded(mesh)
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        model.set_requires_gradient_sync(syncs)
        if recovers:
            loss(model, 0).backward()
            for go_on in [optimizer.step, lambda: loss(model, 1).backward()]:
                graywire.torch.recover(0)
                with pytest.raises(graywire.GraywireError, match="first microbatch"):
                    go_on()
            graywire.torch.recover(0)
        first = loss(model, 0)
        optimizer.zero_grad(set_to_none)
        first.backward()
        model.set_requires_gradient_sync(True)
        loss(model, 1).backward()
        optimizer.step()
        return weights(model)

    def main():
        init()
        mesh = init_device_mesh("cpu", (4,))
        assert step(mesh, False) == step(mesh, True) == step(mesh, True, set_to_none=False)

    job.run(main)


def test_an_fsdp2_model_is_refused_where_pytorch_cannot_reset_it(job):
    def main():
        init()
        model = sharded(init_device_mesh("cpu", (4,)))
        loss(model, 0).backward()
        if hasattr(FSDPModule, "reset_iter_state"):
            del type(model._get_fsdp_state())._reset_iter_state
        graywire.torch.recover(0)
        with pytest.raises(graywire.GraywireError, match="build it again"):
            loss(model, 0)

    job.run(main)


def test_a_new_ddp_keeps_the_bits_though_the_old_one_is_still_referred_to(job):
    def passes(model, step):
        own = loss(model, step)
        dist.all_reduce(own.detach().clone())
        own.backward()

    def main():
        init()
        return assert_no_failure_changes_the_weights(layers, passes, wrap=DistributedDataParallel)

    assert min(job.run(main)) > 1


@pytest.mark.parametrize("kind", ["DDP", "FSDP1"])
def test_a_wrapper_that_cannot_be_reset_is_refused(job, kind):
    def wrap():
        if kind == "DDP":
            return DistributedDataParallel(layers())
        return FullyShardedDataParallel(layers(), device_id=torch.device("cpu"))

    def main():
        init()
        loss(used := wrap(), 0).backward()
        unused = wrap()
        graywire.torch.recover(0)
        with pytest.raises(graywire.GraywireError, match=r"in use before graywire\.torch\.recover"):
            loss(used, 0)
        loss(unused, 0).backward()

    job.run(main)
