"""Brings back which sizes `torch.compile` takes for variable, since its kernels round by that.

It compiles a function for the first sizes that it meets, and for any size once it has met two. So
a new process would run a kernel for one size where the lost process ran the general one.
"""

import copy
import os
from typing import Any, NamedTuple

import torch
from torch._dynamo import pgo

from graywire.torch._train import kernels

_KERNELS = "kernels"


class _Choice(NamedTuple):
    """What one compilation made of one input."""

    #: A kernel serves only the modes that it was compiled in.
    modes: tuple[bool, ...]
    met: Any
    assumed: Any


class _History:
    def __init__(self, choices: dict[Any, list[_Choice]]) -> None:
        self.choices, self.loaded = choices, set(choices)
        #: Dynamo makes a new one when it is reset.
        self.table = pgo.get_code_state()


_history: _History | None = None


def _present() -> _History | None:
    return _history if _history and _history.table is pgo._CODE_STATE else None


def save() -> dict[Any, Any]:
    if not (history := _present()):
        return {}
    choices = {key: [*map(tuple, it)] for key, it in history.choices.items()}
    return {**choices, _KERNELS: kernels.save()}


def load(saved: dict[Any, Any]) -> None:
    """A survivor drops its kernels. Some may be of later steps, and Dynamo keeps only a few."""
    global _history
    if _present():
        torch.compiler.reset()
    kernels.load(saved.get(_KERNELS, {}))
    if choices := {key: it for key, it in saved.items() if key != _KERNELS}:
        _history = _History({key: [*map(_Choice._make, it)] for key, it in choices.items()})


def _choose(
    frame: Any, name: str, met: Any, update: Any = pgo.update_automatic_dynamic, **options: Any
) -> Any:
    global _history
    kernels.watch()
    _history, code = _present() or _History({}), frame.f_code
    key = os.path.basename(code.co_filename), code.co_firstlineno, code.co_name, name
    modes = torch.is_grad_enabled(), *map(torch.is_autocast_enabled, ("cpu", "cuda"))
    choices = _history.choices.setdefault(key, [])
    assumed = update(frame, name, copy.copy(met), **options)
    if key in _history.loaded and torch._dynamo.config.automatic_dynamic_shapes:
        fit = [it for it in choices if it.modes == modes and _joined(it.assumed, met) == it.assumed]
        if fit:
            # Newer versions keep an earlier kernel for its sizes. Older ones try the newest first.
            return copy.copy(fit[0 if hasattr(met, "excluded_sizes") else -1].assumed)
        assumed = _joined(choices[-1].assumed, met)
    choices.append(_Choice(modes, met, copy.copy(assumed)))
    return assumed


def _joined(assumed: Any, met: Any) -> Any:
    assumed = copy.copy(assumed)
    assumed |= met
    return assumed


pgo.update_automatic_dynamic = _choose  # type: ignore[assignment]
