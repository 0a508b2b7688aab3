"""What a rollback has undone, and so the retry must do again.

If it does not, the change was guarded by something that the rollback could not reach.
"""

import contextlib
from typing import Any

from torch import Tensor
from torch.nn import Module
from torch.utils.hooks import RemovableHandle

from graywire.torch._snapshot import Setting, Snapshot


class Undone:
    def __init__(self) -> None:
        self._parameters: set[Tensor] = set()
        self._settings: list[Setting] = []
        self._hooks: list[RemovableHandle] = []

    def add(self, parameters: list[Tensor], settings: list[Setting]) -> None:
        self._parameters.update(parameters)
        self._settings += settings

    def watch(self, wrapped: Module, roots: list[Module], snapshot: Snapshot) -> None:
        """A change may last only while a pass does, as noise on the weights or a pass in `eval` does."""
        if not (self._parameters or self._settings):
            return
        has_changed_mode = any(it.key == "training" for it in self._settings)
        for module in [wrapped, *(roots if has_changed_mode else ())]:
            # A scripted module takes no hook.
            with contextlib.suppress(RuntimeError):
                self._hooks.append(module.register_forward_hook(lambda *_: self._look(snapshot)))

    def settle(self, snapshot: Snapshot, groups: list[dict[str, Any]]) -> bool:
        """After the two passes, whether all has been done again. A rate for the update can still be set."""
        self._look(snapshot)
        for it in self._settings:
            if not (isinstance(it.value, float) and any(it.owner is group for group in groups)):
                return False
            it.owner[it.key] = it.value
        return not self._parameters

    def unwatch(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def clear(self) -> None:
        self.unwatch()
        self._parameters, self._settings = set(), []

    def _look(self, snapshot: Snapshot) -> None:
        self._parameters = set(filter(snapshot.is_untouched, self._parameters))
        self._settings = [it for it in self._settings if it.owner.get(it.key) is it.earlier]
