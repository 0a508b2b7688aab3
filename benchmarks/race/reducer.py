"""A step of DDP whose gradients are ready at once, so that only its reducer takes any time.

The reducer divides each gradient into a bucket of 25 MiB, has that summed, and copies the sum back.
With `gradient_as_bucket_view` it leaves the last copy out.
"""

from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel


class _Hand(torch.autograd.Function):
    """Hands a parameter a gradient that has been made already."""

    @staticmethod
    def forward(context: Any, total: Tensor, _parameter: Tensor, gradients: list[Tensor]) -> Tensor:
        context.gradients = gradients
        return total.clone()

    @staticmethod
    def backward(context: Any, total: Tensor) -> tuple[Tensor, Tensor, None]:
        # Autograd would copy a tensor that anything else refers to.
        return total, context.gradients[0].detach(), None


class _Layers(nn.Module):
    def __init__(self, gradients: list[Tensor]) -> None:
        super().__init__()
        self._gradients = gradients
        # Nothing touches their pages.
        self.weights = nn.ParameterList(map(torch.empty_like, gradients))

    def forward(self, total: Tensor) -> Tensor:
        for weight, gradient in zip(self.weights, self._gradients, strict=True):
            total = _Hand.apply(total, weight, [gradient])
        return total


class Reducer:
    def __init__(self, gradients: list[Tensor], has_views: bool) -> None:
        self._model = DistributedDataParallel(
            _Layers(gradients), init_sync=False, gradient_as_bucket_view=has_views
        )

    def step(self) -> None:
        self._model.zero_grad()
        self._model(torch.zeros(())).backward()

    def sums(self) -> list[Tensor]:
        return [it.grad for it in self._model.parameters() if it.grad is not None]
