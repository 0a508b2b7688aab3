"""Keeps a step from going on without the gradients that a recovery has discarded.

Nothing tells a loop that begins its step again from one that goes on with its next microbatch, but
that only the first may clear its gradients. So each lost gradient is left as NaN, which every way of
clearing removes, and a backward pass or an update that still finds one is refused.
"""

import math
from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.weak import WeakIdKeyDictionary

from graywire import GraywireError

#: The parameters that are marked, each with whether it had a gradient before.
_marked = WeakIdKeyDictionary()


def mark_lost(parameters: Iterable[tuple[Tensor, bool]]) -> None:
    """Takes each sharded parameter with whether it had a gradient."""
    for parameter, had_gradient in parameters:
        if parameter.requires_grad:
            dtype = getattr(parameter, "grad_dtype", None)
            parameter.grad = torch.full_like(parameter, math.nan, dtype=dtype)
            _marked.setdefault(parameter, had_gradient)


def check_cleared(parameters: Iterable[Tensor]) -> None:
    marked: list[Any] = [it for it in parameters if it in _marked]
    if any(it.grad is not None and it.grad.to_local().isnan().any() for it in marked):
        raise GraywireError(
            "graywire.torch.recover() has discarded this FSDP2 model's gradients, accumulated ones "
            "too: call the model's zero_grad(), and run the step again from its first microbatch"
        )
    for parameter in marked:
        # An optimizer skips a parameter that has no gradient, but not one whose gradient is zero.
        is_zero = parameter.grad is not None and not parameter.grad.to_local().any()
        if not _marked.pop(parameter) and is_zero:
            parameter.grad = None


def _check_update(optimizer: Optimizer, args: tuple[Any, ...], named: dict[str, Any]) -> None:
    # A closure has yet to clear the gradients, and its backward pass is checked.
    if _marked and not any([*args[1:], named.get("closure")]):
        check_cleared(it for group in optimizer.param_groups for it in group["params"])


register_optimizer_step_pre_hook(_check_update)
