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
from torch import Tensor
from torch.nn import Module
from torch.optim import Optimizer
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)
from torch.utils.weak import WeakIdKeyDictionary

from graywire import GraywireError


class _Refusal:
    """Refuses backward passes to a retired DDP's parameter, until a new forward pass has run."""

    def __init__(self, parameter: Tensor) -> None:
        #: The DDP that has the parameter now.
        self.heir: Callable[[], Any] = lambda: None
        # A hook on the parameter itself would be copied and pickled with it.
        node = torch.autograd.graph.get_gradient_edge(parameter).node
        self.lift = node.register_prehook(self._refuse).remove

    def _refuse(self, _: Any) -> None:
        if not getattr(self.heir(), "_lazy_init_ran", False):
            raise GraywireError(
                "this backward pass is of a forward pass from before graywire.torch.recover(), and "
                "its gradients would not be summed: wrap the module in DistributedDataParallel "
                "again, and run the step from its beginning"
            )
        self.lift()


#: By parameter.
_refusals = WeakIdKeyDictionary()


def refuse_old_graphs(module: Module) -> None:
    """Takes the module of a DDP that is being retired."""
    _lift(module)
    _refusals.update((it, _Refusal(it)) for it in module.parameters() if it.requires_grad)
    for it in module.modules():
        if not isinstance(it, torch.jit.ScriptModule):
            it.register_forward_pre_hook(_note_forward)


def note_ddp(wrapper: Module, module: Module) -> None:
    """A new wrapper's own forward pass counts from now on, since the module's may be compiled."""
    for parameter in module.parameters() if _refusals else ():
        if refusal := _refusals.get(parameter):
            refusal.heir = weakref.ref(wrapper)
    _stop_watching(module)
    if optimizers := sys.modules.get("torch.distributed.optim"):
        _hook_step_of(optimizers.PostLocalSGDOptimizer)


def _note_forward(module: Module, _: Any) -> None:
    """The script goes on without DDP. A recomputation within a backward pass is no such sign."""
    if torch.is_grad_enabled() and torch._C._current_graph_task_id() < 0:
        _lift(module)


def _lift(module: Module) -> None:
    for parameter in module.parameters():
        if refusal := _refusals.pop(parameter, None):
            refusal.lift()
    _stop_watching(module)


def _stop_watching(module: Module) -> None:
    for hooks in (it._forward_pre_hooks for it in module.modules()):
        for key in [key for key, it in hooks.items() if it is _note_forward]:
            del hooks[key]


class _Update(NamedTuple):
    """What an optimizer had as its step began."""

    #: The sum of its parameters' versions, which every write raises.
    versions: int
    #: A load puts another list in its place.
    groups: object
    is_half_made: bool = False


#: The steps that have begun and not ended.
_updates: weakref.WeakKeyDictionary[Any, _Update] = weakref.WeakKeyDictionary()


def _state_of(optimizer: Any) -> _Update:
    parameters = (it for group in optimizer.param_groups for it in group["params"])
    versions = sum(it._version for it in parameters if not it.is_inference())
    # A `PostLocalSGDOptimizer` loads into the optimizer that it wraps.
    loaded = optimizer.optim if hasattr(optimizer, "averager") else optimizer
    return _Update(versions, loaded.param_groups)


def mark_half_updates() -> None:
    """Has each optimizer that has written weights, and not ended its step, refuse until it is loaded."""
    for optimizer, began in list(_updates.items()):
        if _state_of(optimizer).versions != began.versions:
            _updates[optimizer] = began._replace(is_half_made=True)


def forget_updates() -> None:
    """For a caller that restores every optimizer by other means than its ``load_state_dict``."""
    _updates.clear()


def _begin(optimizer: Any, *_: Any) -> None:
    if torch.compiler.is_compiling() or _is_nested(optimizer):
        return
    now, last = _state_of(optimizer), _updates.get(optimizer)
    if last and last.is_half_made and last.groups is now.groups:
        raise GraywireError(
            f"this {type(optimizer).__name__} had written a part of its step when a call failed, and "
            "would apply that twice: load the model's weights and the optimizer's state again"
        )
    _updates[optimizer] = now


def _end(optimizer: Any, *_: Any) -> None:
    if not (torch.compiler.is_compiling() or _is_nested(optimizer)):
        _updates.pop(optimizer, None)


def _is_nested(optimizer: Any) -> bool:
    """Whether it is a subclass's step that has called this one. PyTorch runs the hooks for both."""
    wrapper = frame = sys._getframe(2)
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
        _begin(self)
        original(self)
        _end(self)

    kind.step = step


register_optimizer_step_pre_hook(_begin)
register_optimizer_step_post_hook(_end)
