"""What a rank remembers from one call of ``train`` to the next."""

import weakref
from collections.abc import Sequence
from typing import Any

from torch.nn import Module
from torch.optim import Optimizer

from graywire.torch import _state
from graywire.torch._attributes import Attributes
from graywire.torch._state import Stateful, digest


class History:
    def __init__(self, model: Module, optimizer: Optimizer, also: Sequence[Stateful]) -> None:
        self.model, self.optimizer = weakref.ref(model), weakref.ref(optimizer)
        self.outline = outline(optimizer, also)
        self.has_trained = self.may_be_ahead = False
        #: Whether it has skipped a call, to whose optimizer a later one may go back.
        self.has_skipped = False
        #: The optimizers and `also` of those calls, by identity, until they have been compared.
        self.missed: dict[int, Stateful] = {}
        #: The identities of what was in `also`, and differed among the ranks when its call ended.
        self.own: set[int] = set()
        #: What a recovery could not keep, for which all must raise before they take another step.
        self.loss = ""
        #: Whether `backward` has been seen to write to the optimizer's state.
        self.moves_moments = False
        self.calls, self.steps = 0, -1
        self.is_numbered = self.has_one_model = self.has_one_optimizer = True
        self.origin = digest(list(model.parameters()))
        #: Digests of each module's buffers, from when ``train`` was first given it.
        self._first_buffers = weakref.WeakKeyDictionary[Module, dict[str, int]]()
        #: The model's buffers that DDP gives every rank.
        self.shared_buffers: set[str] = set()
        self.shares_each_step = False
        self._first_counts = weakref.WeakKeyDictionary[Optimizer, dict[str, Any]]()
        self.attributes = Attributes()

    def note(self, holder: Stateful) -> None:
        if isinstance(holder, Module) and holder not in self._first_buffers:
            buffers = _state.buffers_of(holder)
            self._first_buffers[holder] = {name: digest(it) for name, it in buffers.items()}
        elif isinstance(holder, Optimizer):
            self._first_counts.setdefault(holder, _scalars(holder))

    def counts(self, holder: Stateful) -> dict[str, Any]:
        """An optimizer's numbers and flags that have changed. Its `state_dict` leaves them out."""
        if not isinstance(holder, Optimizer):
            return {}
        first = self._first_counts[holder]
        return {name: it for name, it in _scalars(holder).items() if it != first.get(name)}

    def constants(self, module: Module) -> set[str]:
        """The buffers that are in no checkpoint, and are as they were at first."""
        first, buffers = self._first_buffers[module], _state.buffers_of(module)
        return {name for name, it in buffers.items() if not it[1] and digest(it) == first.get(name)}


def _scalars(optimizer: Optimizer) -> dict[str, Any]:
    return {name: it for name, it in vars(optimizer).items() if type(it) in (bool, int, float, str)}


def outline(optimizer: Optimizer, also: Sequence[Stateful]) -> tuple[list[int], list[int]]:
    """What must stay the same for one call's state to fit another's. It keeps nothing alive."""
    return [len(it["params"]) for it in optimizer.param_groups], list(map(id, also))
