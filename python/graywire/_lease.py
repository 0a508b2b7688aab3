"""A rank's side of ``python -m graywire.run``: the lease on its host's place, and its reports.

A rank inherits both by the fork. Under any other launcher there is neither, and nothing waits.
"""

import json
import mmap
import os
import signal
import socket
import time
from typing import Any


class Lease:
    """Memory that the launcher writes and its ranks read."""

    def __init__(self) -> None:
        self._numbers = memoryview(mmap.mmap(-1, 24)).cast("d")

    def grant(self, start: int, until: float, is_draining: bool) -> None:
        """Lets the ranks of this launcher's ``start`` go on until then, by the monotonic clock."""
        self._numbers[0] = start
        self._numbers[1], self._numbers[2] = until, is_draining

    def holds(self, start: int) -> bool:
        # In this order, the time of a later start is never taken for this one's.
        return time.monotonic() < self._numbers[1] and self._numbers[0] == start

    @property
    def is_draining(self) -> bool:
        return bool(self._numbers[2])


#: In a rank: the lease, the number of the start that the rank is of, and the way to its launcher.
current: tuple[Lease, int, socket.socket] | None = None


def hold() -> None:
    """Waits while the lease has lapsed. The launcher then either renews it or ends this process."""
    while current and not current[0].holds(current[1]):
        time.sleep(0.01)


def is_draining() -> bool:
    return bool(current and current[0].is_draining)


def tell(what: str, detail: Any = None) -> None:
    if current:
        current[2].send(json.dumps([what, current[1], int(os.environ["RANK"]), detail]).encode())


def park() -> None:
    """Waits to be ended, while a spare takes the place of a host that is being drained."""
    tell("drained")
    while True:
        signal.pause()
