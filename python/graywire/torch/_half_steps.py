"""Keeps a step that a recovery has come into from being finished, or repeated, as if it were whole.

A backward pass through an old DDP's graph would sum nothing, since the recovery has removed its
hooks. An optimizer that makes calls may have failed with a part of its update in the weights.
"""

import functools
import sys
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch.nn.parallel.distributed import DistributedDataParallel, _find_tensors
from torch.optim import Optimizer
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

from graywire import GraywireError
from graywire.torch._untraced import untraced

_recoveries = 0


def mark_graphs(is_ours: Callable[[list[Any]], bool]) -> None:
    """Has the graph of each DDP's forward pass refuse a backward pass once a recovery has come."""
    original: Any = DistributedDataParallel._post_forward

    def post_forward(self: DistributedDataParallel, *args: Any) -> Any:
        output = original(self, *args)
        if not torch.compiler.is_compiling() and is_ours([self.process_group]):
            check = functools.partial(_check_graph, _recoveries)
            for node in filter(None, (it.grad_fn for it in _find_tensors(output))):
                node.register_prehook(check)
        return output

    DistributedDataParallel._post_forward = post_forward  # type: ignore[method-assign]


def _check_graph(recoveries: int, _: Any) -> None:
    if recoveries != _recoveries:
        raise GraywireError(
            "this backward pass is of a forward pass from before graywire.torch.recover(), and "
            "its gradients would not be summed: wrap the module in DistributedDataParallel "
            "again, and run the step from its beginning"
        )


class _Update(NamedTuple):
    """What an optimizer had as its step began."""

    #: If it was given a closure, the sum of its parameters' versions.
    versions: int | None
    #: A load puts another list in its place.
    groups: object
    is_half_made: bool = False


#: The steps that have begun and not ended.
_updates: weakref.WeakKeyDictionary[Any, _Update] = weakref.WeakKeyDictionary()


def _versions_of(optimizer: Any) -> int:
    parameters = [it for group in optimizer.param_groups for it in group["params"]]
    return sum(it._version for it in parameters if not it.is_inference())


def _groups_of(optimizer: Any) -> object:
    """A ``PostLocalSGDOptimizer`` loads into the optimizer that it wraps."""
    wrapping = getattr(sys.modules.get("torch.distributed.optim"), "PostLocalSGDOptimizer", ())
    return (optimizer.optim if isinstance(optimizer, wrapping) else optimizer).param_groups


def note_recovery() -> None:
    """Has each optimizer whose step was cut short refuse the next until it is loaded.

    What such a step has written cannot be seen, since fused kernels and ``.data`` leave no trace.
    Only one that has failed in its closure, as Lightning's do, is taken to have written nothing.
    """
    global _recoveries
    _recoveries += 1
    for optimizer, began in list(_updates.items()):
        if began.is_half_made or began.versions != _versions_of(optimizer):
            _updates[optimizer] = began._replace(is_half_made=True)
            # Its state must not be handed on, since any load passes for a return to a whole one.
            optimizer.state_dict = functools.partial(
                _state_unless_half_made, weakref.ref(optimizer)
            )
        else:
            del _updates[optimizer]


def _check_whole(optimizer: Any) -> None:
    last = _updates.get(optimizer)
    if last and last.is_half_made and last.groups is _groups_of(optimizer):
        raise GraywireError(
            f"this {type(optimizer).__name__} may have made a part of its step when a call failed, "
            "and would apply that twice: load the model's weights and the optimizer's state from "
            "before that step"
        )
    if last and last.is_half_made:
        vars(optimizer).pop("state_dict", None)


def _state_unless_half_made(reference: Callable[[], Any], *args: Any, **named: Any) -> Any:
    _check_whole(optimizer := reference())
    return type(optimizer).state_dict(optimizer, *args, **named)


def forget_updates() -> None:
    """For a caller that restores every optimizer by other means than its ``load_state_dict``."""
    for optimizer, began in list(_updates.items()):
        if began.is_half_made:
            vars(optimizer).pop("state_dict", None)
    _updates.clear()


def note_ddp() -> None:
    if optimizers := sys.modules.get("torch.distributed.optim"):
        _hook_step_of(optimizers.PostLocalSGDOptimizer)


def _is_watched(optimizer: Any) -> bool:
    """To look at a compiled step breaks its graph, as the calls of PyTorch's own do anyway."""
    return not torch.compiler.is_compiling() or "torch.distributed." in type(optimizer).__module__


def _before_step(optimizer: Any, args: tuple[Any, ...], named: dict[str, Any]) -> None:
    if _is_watched(optimizer):
        _begin(optimizer, any(map(callable, [*args[1:], named.get("closure")])))


def _after_step(optimizer: Any, *_: Any) -> None:
    if _is_watched(optimizer):
        _end(optimizer)


@untraced
def _begin(optimizer: Any, has_closure: bool) -> None:
    if _is_nested(optimizer):
        return
    _check_whole(optimizer)
    versions = _versions_of(optimizer) if has_closure else None
    _updates[optimizer] = _Update(versions, _groups_of(optimizer))


@untraced
def _end(optimizer: Any) -> None:
    if not _is_nested(optimizer):
        _updates.pop(optimizer, None)


def _is_nested(optimizer: Any) -> bool:
    """Whether it is a subclass's step that has called this one. PyTorch runs the hooks for both."""
    wrapper = frame = sys._getframe(3)
    while (outer := frame.f_back) is not None:
        if (frame := outer).f_code is wrapper.f_code and frame.f_locals.get("self") is optimizer:
            return True
    return False


@functools.cache
def _hook_step_of(kind: Any) -> None:
    """PyTorch runs no hooks for an optimizer that skips its base class's constructor."""
    original = kind.step

    @functools.wraps(original)
    def step(self: Optimizer) -> None:
        _before_step(self, (), {})
        original(self)
        _after_step(self)

    kind.step = step


register_optimizer_step_pre_hook(_before_step)
register_optimizer_step_post_hook(_after_step)
