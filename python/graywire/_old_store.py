"""Keeps wrappers' trials in step, when rank 0 serves PyTorch's store and another rank is killed.

The survivors wait for a replacement, so that rank's next trial always finds the last trial's store,
which ends as they give up. If it then simply failed, its wrapper would be a trial ahead for good.
So it starts again at the next store. If it cannot, it makes that start fail on all ranks.
"""

import contextlib
from datetime import timedelta

import torch.distributed as dist

from graywire._errors import TimedOut
from graywire._stores import Ask

_VOID = "graywire void"
_WHY = (
    "a process of this start found the store of the last job, which has since ended; "
    "graywire.torch.init_process_group would have gone on to the next store"
)


class OldStore(dist.DistNetworkError):
    """The store has ended, and its rank 0 had offered this process no start."""

    def __init__(self, server: dist.TCPStore, size: int, timeout: timedelta) -> None:
        super().__init__(_WHY)
        self._next = server.host, server.port, size, False, timeout

    def fail_next_start(self) -> None:
        """Returns once that one's store has ended too, so that no later process finds it."""
        with contextlib.suppress(dist.DistError):
            (store := dist.TCPStore(*self._next)).set(_VOID, "")
            store.wait([f"{_VOID} never"])

    @staticmethod
    def check(server: dist.TCPStore, ask: Ask) -> None:
        """Rank 0 does this while it waits for the others."""
        if ask(server.delete_key, _VOID):
            raise TimedOut(_WHY)
