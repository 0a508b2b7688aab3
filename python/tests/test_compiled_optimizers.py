"""The backend's hooks leave a program's own optimizer to ``torch.compile``."""

import pytest
import torch

import graywire.torch  # noqa: F401


class Signed(torch.optim.Optimizer):
    def __init__(self, weights, skips_base):
        self.param_groups = [{"params": weights}]
        if not skips_base:
            super().__init__(weights, {})

    @torch.no_grad()
    def step(self):
        for it in self.param_groups[0]["params"]:
            it.sub_(it.grad.sign())


WHOLE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="GA20: the hooks around a step break its graph"
)


@pytest.mark.parametrize(
    "is_whole", [False, pytest.param(True, marks=WHOLE)], ids=["parts", "whole"]
)
@pytest.mark.parametrize("skips_base", [False, True])
def test_a_compiled_step_is_captured(job, skips_base, is_whole):
    def main():
        weight, graphs = torch.nn.Parameter(torch.zeros(1)), []
        optimizer, weight.grad = Signed([weight], skips_base), torch.ones(1)
        step = torch.compile(
            lambda: optimizer.step(),
            backend=lambda it, _: graphs.append(it) or it,
            fullgraph=is_whole,
        )
        try:
            step(), step()
        except torch._dynamo.exc.Unsupported:
            return None
        return weight.item(), ["sign" in it.code for it in graphs]

    job.size = 1
    assert job.run(main) == [(-2, [True])]
