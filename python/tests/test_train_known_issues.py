"""Models whose plain attributes `graywire.torch.train` still treats wrongly in a recovery."""

import pytest
import torch
import torch.distributed as dist
from test_train import changes_nothing, fitting, give_up, plain_script, run
from torch import nn

from graywire.torch import train


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("X8309: the retry leaves the length alone, and so `train` raises")
def test_known_issue_a_retry_may_have_a_shorter_batch_than_the_failed_try():
    class Growing(nn.Linear):
        longest = 4

        def forward(self, x):
            if len(x) > self.longest:
                self.longest = len(x)
            return super().forward(x)

    def script(rank, stumble):
        model, lengths = Growing(8, 1), iter([4, 4, 4, 9, 4, 4, 4])

        def backward(wrapped, step):
            loss = wrapped(torch.ones(next(lengths), 8)).mean()
            dist.barrier()
            stumble(step == 3)
            loss.backward()

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6)
        return "finished"

    assert run(script, give_up) == ["finished"] * 3


@pytest.mark.parametrize("size", [3, pytest.param(2, marks=known("X8310: it takes its peer's"))])
def test_known_issue_a_ranks_own_attribute_beside_a_buffer_stays_its_own(size):
    class Caching(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.register_buffer("scale", torch.ones(()))
            self.offset = -1

        def forward(self, x):
            if self.offset < 0:
                self.offset = dist.get_rank()
            return super().forward(x) * self.scale - self.offset

    changes_nothing(plain_script(Caching), size=size)


@known("X8311: the statistic bars the counter")
def test_known_issue_a_counter_beside_a_ranks_own_statistic_is_handed_over():
    class Warming(nn.Linear):
        def __init__(self):
            super().__init__(8, 1)
            self.calls, self.norm = 0, 0.0

        def forward(self, x):
            self.calls, self.norm = self.calls + 1, x.norm().item()
            return super().forward(x) * self.calls / 8

    changes_nothing(plain_script(Warming))


@known("X8312: the rollback undoes it, and the retry does not make it again")
def test_known_issue_a_list_that_backward_extends_once_stays_so():
    def script(rank, stumble):
        model, seen = nn.Linear(8, 1), set()
        model.stages = []

        def backward(wrapped, step):
            if step not in seen:
                seen.add(step)
                model.stages.append(step)
            dist.barrier()
            fitting(rank, stumble, 3)(wrapped, step)

        train(model, torch.optim.SGD(model.parameters(), 0.01), backward, 6)
        return model.stages

    changes_nothing(script, give_up)
