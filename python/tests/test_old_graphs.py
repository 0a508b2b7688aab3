"""A recovery refuses an old graph only if that leads to a parameter that a DDP has wrapped."""

import gc
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from test_half_steps import is_refused
from test_torch_extras import init
from torch.nn import Linear
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

import graywire.torch


class Calling(torch.autograd.Function):
    @staticmethod
    def forward(context, inputs, action):
        context.action = action
        return inputs.clone()

    @staticmethod
    def backward(context, gradient):
        context.action()
        return gradient, None


def reentrant(function):
    return lambda it: checkpoint(function, it, use_reentrant=True)


FORMS = {
    "compiled": lambda it: torch.compile(it, backend="aot_eager"),
    "function": lambda it: lambda inputs: Calling.apply(it(inputs), list),
    "reentrant": reentrant,
    "nested": lambda it: reentrant(reentrant(it)),
}


def loss(function):
    return function(torch.ones(2, requires_grad=True)).sum()


@pytest.mark.parametrize("form", FORMS)
def test_of_two_graphs_that_look_alike_only_the_summed_one_is_refused(job, form):
    def main():
        init()
        DistributedDataParallel(summed := Linear(2, 2))
        old, unrelated = loss(FORMS[form](summed)), loss(FORMS[form](other := Linear(2, 2)))
        graywire.torch.recover(0)
        assert is_refused(old.backward) and summed.weight.grad is None
        unrelated.backward()
        loss(
            FORMS[form](DistributedDataParallel(summed) if form == "function" else summed)
        ).backward()
        assert other.weight.grad.tolist() == summed.weight.grad.tolist() == [[1, 1]] * 2
        del old, unrelated
        gc.collect()
        assert not summed.weight._backward_hooks

    job.size = 2
    job.run(main)


def test_a_new_pass_goes_on_while_another_thread_is_within_an_old_function(job):
    def main():
        init()
        DistributedDataParallel(module := Linear(2, 2))

        def learn():
            ThreadPoolExecutor().submit(lambda: loss(model).backward()).result()

        unrelated = loss(lambda it: Calling.apply(it, learn))
        graywire.torch.recover(0)
        model = DistributedDataParallel(module)
        unrelated.backward()
        assert module.weight.grad.tolist() == [[1, 1]] * 2

    job.size = 2
    job.run(main)


def test_an_old_function_that_leads_to_a_summed_parameter_makes_no_call(job):
    def main():
        init()
        model, calls = DistributedDataParallel(Linear(2, 2)), []
        old = loss(lambda it: Calling.apply(model(it).relu(), lambda: calls.append(1)))
        graywire.torch.recover(0)
        assert is_refused(old.backward) and not calls

    job.size = 2
    job.run(main)
