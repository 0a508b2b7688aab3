"""A run with no fault wraps its model once. Each later wrapper must do what that one would have done."""

import os
from collections.abc import Callable
from typing import Any

from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel

from graywire.torch._state import load_trainable, trainable
from graywire.torch._values import Packed, name_of

Wrap = Callable[[Module], DistributedDataParallel]

#: What DDP carries from one step to the next. A pass without gradients switches the first off.
_SWITCHES = "require_forward_param_sync", "require_backward_grad_sync"


class Wrapping:
    def __init__(self) -> None:
        #: Which parameters required gradients at the first wrap. DDP never sums the others.
        self.trainable: list[bool] | None = None
        #: As they were when the step began.
        self.switches: dict[str, bool] = {}
        #: The states of DDP's communication hooks, each with its digest from when it was made.
        self._states: list[tuple[Any, int]] = []

    def wrap(self, model: Module, wrap: Wrap) -> DistributedDataParallel:
        present = trainable(model)
        if self.trainable is None or len(self.trainable) != len(present):
            self.trainable = present
        load_trainable(model, self.trainable)
        try:
            wrapped = wrap(model)
        finally:
            if present != self.trainable:
                load_trainable(model, present)
        states = [state for _, state in getattr(wrapped, "_comm_hooks", ())]
        self._states = [(it, _digest(it)) for it in states if not isinstance(it, Module)]
        vars(wrapped).update(self.switches)
        return wrapped

    def needs_practice(self) -> bool:
        """DDP fills its buckets in another order from its second step on, which `ordered` sums show."""
        return bool(self.switches) and os.environ.get("GRAYWIRE_SUM") == "ordered"

    def note_step(self, wrapped: DistributedDataParallel) -> None:
        self.switches = {name: it for name, it in vars(wrapped).items() if name in _SWITCHES}

    def discard(self) -> str:
        """Says what is lost with the wrapper, if anything. Such a state is kept by DDP's buckets."""
        states, self._states = self._states, []
        for state, first in states:
            if _digest(state) != first:
                return (
                    f"{name_of(state)}, the state of a communication hook, has changed in training, "
                    "and cannot outlive a recovery; start again from a checkpoint"
                )
        return ""


def _digest(state: Any) -> int:
    slots = [name for kind in type(state).__mro__ for name in vars(kind).get("__slots__", ())]
    fields = [getattr(state, "__dict__", None), [getattr(state, it, None) for it in slots]]
    return Packed([state, fields], set()).digest()
