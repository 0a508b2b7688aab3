"""Keeps an optimizer's step that was cut short from being repeated as if it had not begun.

What such a step has written cannot be seen, since fused kernels and ``.data`` leave no trace. So after
a recovery the optimizer must be loaded. See ``journal/half-steps.md``.
"""

import functools
import inspect
import math
import sys
import traceback
import weakref
from collections.abc import Callable
from typing import Any, NoReturn

from torch.optim import Optimizer
from torch.optim.optimizer import (
    register_optimizer_step_post_hook,
    register_optimizer_step_pre_hook,
)

from graywire import GraywireError
from graywire.torch._old_graphs import descendants
from graywire.torch._untraced import untraced

_Arguments = tuple[tuple[Any, ...], dict[str, Any]]

#: The steps that have begun and not ended, each with whether it may have written anything.
_open: weakref.WeakKeyDictionary[Any, bool] = weakref.WeakKeyDictionary()
#: The optimizers that must be loaded.
_half_made: weakref.WeakSet[Any] = weakref.WeakSet()


def note_recovery() -> None:
    for optimizer, has_written in list(_open.items()):
        if has_written:
            _half_made.add(optimizer)
            optimizer.state_dict = functools.partial(_template, weakref.ref(optimizer))
            optimizer.load_state_dict = functools.partial(_load, weakref.ref(optimizer))


def forget_updates() -> None:
    """For a caller that restores every optimizer by other means than its ``load_state_dict``."""
    for optimizer in [*_open, *_half_made]:
        _forget(optimizer)


def _forget(optimizer: Any) -> None:
    _open.pop(optimizer, None)
    if optimizer in _half_made:
        _half_made.remove(optimizer)
        del vars(optimizer)["state_dict"], vars(optimizer)["load_state_dict"]


def _refuse(*_: Any) -> NoReturn:
    raise GraywireError(
        "this optimizer may have made a part of its step when a call failed, and would apply that "
        "twice: load the model's weights and the optimizer's state from before that step"
    )


class _Blank(float):
    """Stands for a setting until a checkpoint's takes its place. It cannot be saved, sent or loaded."""

    __reduce_ex__ = _refuse


def _template(reference: Callable[[], Any], *args: Any, **named: Any) -> Any:
    """A state to load a checkpoint into. To hand it on would pass for a return to a whole one."""
    state = type(optimizer := reference()).state_dict(optimizer, *args, **named)
    for group in state.get("param_groups", ()):
        for name in (name for name, it in group.items() if type(it) in (float, int)):
            groups = [
                it | {name: _Blank(math.nan)} if it is group else it for it in state["param_groups"]
            ]
            return state | {"param_groups": groups}
    _refuse()


def _load(reference: Callable[[], Any], state_dict: Any, *args: Any, **named: Any) -> Any:
    """It also counts for the optimizers that this one wraps, or that only wrap it."""
    for group in state_dict.get("param_groups", ()):
        if _Blank in map(type, group.values()):
            _refuse()
    result = type(optimizer := reference()).load_state_dict(optimizer, state_dict, *args, **named)
    for other in [it for it in _half_made if _parameters(it) <= _parameters(optimizer)]:
        _forget(other)
    return result


def _parameters(optimizer: Any) -> set[int]:
    return {id(it) for group in optimizer.param_groups for it in group["params"]}


@untraced
def _begin(optimizer: Any, args: tuple[Any, ...], named: dict[str, Any]) -> _Arguments | None:
    if _is_nested(optimizer):
        return None
    _stay_last()
    _keep_compilable(type(optimizer).step)
    if optimizer in _half_made:
        if not _is_for_a_template():
            _refuse()
        _open.pop(optimizer, None)
        return None
    closure = args[1] if len(args) > 1 else named.get("closure")
    # PyTorch's own write nothing before their closure, in which Lightning runs the backward pass.
    if not (callable(closure) and _is_pytorchs(type(optimizer).step)):
        _open[optimizer] = True
        return None
    _open[optimizer] = False

    def watched() -> Any:
        loss = closure()
        _open[optimizer] = True
        return loss

    if len(args) > 1:
        return (args[0], watched, *args[2:]), named
    return args, named | {"closure": watched}


@untraced
def _end(optimizer: Any, *_: Any) -> None:
    if not _is_nested(optimizer) and optimizer in _open:
        _forget(optimizer)


def _stay_last() -> None:
    """The step lasts until its last hook has returned, and the program may add one at any time."""
    hooks: Any = _ending.hooks_dict_ref()
    if _ending.id in hooks and next(reversed(hooks)) != _ending.id:
        hooks.move_to_end(_ending.id)


def _keep_compilable(step: Any) -> None:
    """These hooks break a graph, and Dynamo then passes over a step whose arguments are no tensors."""
    dynamo = sys.modules.get("torch._dynamo.eval_frame")
    if dynamo and not _is_pytorchs(step) and inspect.isfunction(own := inspect.unwrap(step)):
        getattr(dynamo, "always_optimize_code_objects", {})[own.__code__] = True


def _is_nested(optimizer: Any) -> bool:
    """Whether it is a subclass's step that has called this one. The hooks run for both."""
    wrapper = frame = sys._getframe(2)
    while (outer := frame.f_back) is not None:
        if (frame := outer).f_code is wrapper.f_code and frame.f_locals.get("self") is optimizer:
            return True
    return False


def _is_for_a_template() -> bool:
    """PyTorch's checkpoints make a missing state by a step. Only its caller tells it from a real one."""
    frames = (it for it, _ in traceback.walk_stack(sys._getframe()))
    return any(it.f_code.co_name == "_init_optim_state" for it in frames)


def _is_pytorchs(step: Any) -> bool:
    return str(step.__module__).startswith("torch.optim.")


def _hook_step_of(kind: Any) -> None:
    """PyTorch hooks a class in the base's constructor, which one that wraps an optimizer often skips.

    This cannot wait for an instance, since a scheduler keeps the function that it finds.
    """
    original = vars(kind).get("step")
    if not inspect.isfunction(original) or _is_pytorchs(original) or hasattr(original, "hooked"):
        return

    @functools.wraps(original)
    def step(self: Optimizer, *args: Any, **named: Any) -> Any:
        if hasattr(type(self).step, "hooked"):
            return original(self, *args, **named)
        _begin(self, (self,), {})
        result = original(self, *args, **named)
        _end(self)
        return result

    kind.step = step


def _on_subclass(kind: Any, /, **named: Any) -> None:
    super(Optimizer, kind).__init_subclass__(**named)
    _hook_step_of(kind)


register_optimizer_step_pre_hook(_begin)
_ending = register_optimizer_step_post_hook(_end)
Optimizer.__init_subclass__ = classmethod(_on_subclass)  # type: ignore[assignment,method-assign]
for _kind in set(descendants(Optimizer)):
    _hook_step_of(_kind)
