"""A launcher's part in the life of its host's snapshots."""

import shutil
from typing import Any


class Copies:
    """The directories in which this host's ranks have kept snapshots."""

    def __init__(self) -> None:
        self._roots: set[str] = set()

    def note(self, detail: Any) -> None:
        """Takes what a rank has sent with the word ``keeps``."""
        self._roots.add(detail)

    def end(self, *, is_over: bool, is_well: bool) -> str:
        """Call this once the ranks are dead. Returns what the user should be told, if anything."""
        for root in self._roots if is_over or is_well else ():
            shutil.rmtree(root, ignore_errors=True)
        return ""
