"""Nothing that a DDP has put on a model acts beside the wrapper that follows a recovery."""

import copy
import pickle

import pytest
import torch
import torch._dynamo
import torch.distributed as dist
from test_torch_extras import init
from test_torch_wrappers import layers, loss
from torch.nn.parallel import DistributedDataParallel

import graywire.torch


def with_python_reducer(model):
    with torch._dynamo.config.patch(optimize_ddp="python_reducer"):
        return DistributedDataParallel(model)


def with_delay(model):
    return DistributedDataParallel(
        model,
        delay_all_reduce_named_params=list(model.named_parameters())[-2:],
        param_to_hook_all_reduce=model[0].weight,
    )


def gradients_and_calls(wrapper):
    comm = graywire.torch.communicator()
    wrapper.zero_grad(set_to_none=False)
    before = comm.calls
    loss(wrapper, 0).backward()
    dist.barrier()
    return [it.grad.tolist() for it in wrapper.parameters()], comm.calls - before


@pytest.mark.parametrize("was_used", [False, True])
@pytest.mark.parametrize("wrap", [with_python_reducer, with_delay])
def test_a_survivors_new_wrapper_does_what_a_replacements_does(job, wrap, was_used):
    def main():
        init()
        old = wrap(model := layers())
        if was_used:
            gradients_and_calls(old)
        graywire.torch.recover(0)
        assert gradients_and_calls(wrap(model)) == gradients_and_calls(wrap(layers()))
        with pytest.raises(graywire.GraywireError, match="wrap its `module`"):
            loss(old, 0)

    job.run(main)


@pytest.mark.parametrize("wrap", [with_python_reducer, with_delay])
def test_a_wrapper_that_has_not_run_goes_on_after_a_recovery(job, wrap):
    def main():
        init()
        unused = wrap(layers())
        graywire.torch.recover(0)
        assert gradients_and_calls(unused) == gradients_and_calls(wrap(layers()))

    job.run(main)


def test_a_wrapper_whose_constructor_failed_leaves_no_hook(job):
    def main():
        init()
        model = layers()
        with pytest.MonkeyPatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr("torch.nn.parallel.distributed._sync_module_states", lambda **_: 1 / 0)
            with_delay(model)
        graywire.torch.recover(0)
        assert gradients_and_calls(with_delay(model)) == gradients_and_calls(with_delay(layers()))

    job.run(main)


@pytest.mark.parametrize(
    "remake",
    [
        copy.deepcopy,
        lambda it: pickle.loads(pickle.dumps(it)),
        lambda it: torch.compile(it, backend="eager"),
    ],
    ids=["copied", "unpickled", "compiled"],
)
def test_a_used_wrapper_is_refused_however_it_was_made(job, remake):
    def main():
        init()
        wrapper = remake(DistributedDataParallel(layers()))
        gradients_and_calls(wrapper)
        graywire.torch.recover(0)
        with pytest.raises(graywire.GraywireError, match="wrap its `module`"):
            loss(wrapper, 0)

    job.run(main)


def test_wrappers_that_share_only_a_frozen_layer_both_go_on(job):
    def main():
        init()
        frozen = layers().requires_grad_(False)
        first = DistributedDataParallel(torch.nn.Sequential(frozen, layers()))
        graywire.torch.recover(0)
        second = DistributedDataParallel(torch.nn.Sequential(frozen, layers()))
        assert loss(first, 0) == loss(second, 0)

    job.run(main)
