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
        self._tensors: set[Tensor] = set()
        self._settings: list[Setting] = []
        self._hooked: set[Tensor | Module] = set()
        self._hooks: list[RemovableHandle] = []

    def undo(self, snapshot: Snapshot) -> None:
        self._settings += snapshot.new_settings()
        self._hooked.update(snapshot.new_hooks())
        self._tensors.update(snapshot.restore())

    def watch(self, wrapped: Module, roots: list[Module], snapshot: Snapshot) -> None:
        """A change may last only while a pass does, as noise on the weights or a pass in `eval` does."""
        if not (self._tensors or self._settings or self._hooked):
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
        return not (self._tensors or self._hooked)

    def unwatch(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def clear(self) -> None:
        self.unwatch()
        self._tensors, self._settings, self._hooked = set(), [], set()

    def _look(self, snapshot: Snapshot) -> None:
        if self._hooked:
            own = {it.id for it in self._hooks}
            self._hooked -= {it for it, numbers in snapshot.new_hooks().items() if numbers - own}
        self._tensors = set(filter(snapshot.is_untouched, self._tensors))
        self._settings = [it for it in self._settings if it.owner.get(it.key) is it.earlier]
