"""Models whose plain attributes `graywire.torch.train` still treats wrongly in a recovery."""

import pytest
import torch
import torch.distributed as dist
from test_train import changes_nothing, give_up, run
from test_train_attributes import changing_once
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


@known("X8312: the rollback undoes it, the retry does not make it again, and so `train` raises")
@pytest.mark.parametrize("kind", ["hook", "tensor", "list"])
def test_known_issue_a_change_that_backward_makes_once_stays_made(kind):
    changes_nothing(changing_once(kind), give_up)
