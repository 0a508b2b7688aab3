"""What a rollback has undone, and so the retry must do again.

If it does not, the change was guarded by something that the rollback could not reach.
"""

from typing import Any

from torch.nn import Module
from torch.utils.hooks import RemovableHandle

from graywire.torch._snapshot import Change, Snapshot
from graywire.torch._stream import observer


class Undone:
    def __init__(self) -> None:
        self._changes: list[Change] = []
        self._hook: RemovableHandle | None = None

    def undo(self, snapshot: Snapshot) -> None:
        self._changes += snapshot.restore()

    def watch(self, wrapped: Module, snapshot: Snapshot) -> None:
        """A change may last only for a while. But a try fails in a call, which the retry makes too."""
        if self._changes:
            observer.look = lambda: self._look(snapshot)
            self._hook = wrapped.register_forward_hook(lambda *_: self._look(snapshot))

    def settle(self, snapshot: Snapshot, groups: list[dict[str, Any]]) -> str:
        """After the two passes, names what has not been done again. A rate can still be set."""
        self._look(snapshot)
        for it in self._changes:
            if not (isinstance(it.value, float) and any(it.owner is group for group in groups)):
                return snapshot.describe(it)
            it.owner[it.key] = it.value
        return ""

    def unwatch(self) -> None:
        observer.look = None
        if self._hook:
            self._hook.remove()

    def clear(self) -> None:
        self.unwatch()
        self._changes = []

    def _look(self, snapshot: Snapshot) -> None:
        self._changes = [it for it in self._changes if not snapshot.is_touched(it)]
