"""Pieces on their way from one rank to another."""

import numpy as np

from graywire import Communicator, Handle
from graywire.torch import _job
from graywire.torch._train.folder import Folder, is_sound
from graywire.torch._train.pieces import Bytes, size_of

_TAG = 2**32 - 1
#: Pieces travel during a step, which may take any time. Only the wait for them has a real limit.
_UNLIMITED_S = 7 * 24 * 3600


class Transfers:
    def __init__(self, world: Communicator) -> None:
        self._world = world
        self._started: list[tuple[Handle, str, Bytes | None, Folder | None]] = []

    def give(self, name: str, data: Bytes | None, taker: int) -> None:
        """If the ``data`` has been lost, the taker gets zeros, which it finds to be damaged."""
        data = np.zeros(size_of(name), np.uint8) if data is None else data
        handle = self._world.start.within(_UNLIMITED_S).send(data, taker, _TAG)
        self._started.append((handle, name, None, None))

    def take(self, name: str, giver: int, folder: Folder | None) -> Bytes:
        """Returns where the piece will be: in the ``folder``, if there is one and it has room."""
        if (data := folder.make(name) if folder else None) is None:
            data, folder = np.empty(size_of(name), np.uint8), None
        handle = self._world.start.within(_UNLIMITED_S).receive(data, giver, _TAG)
        self._started.append((handle, name, data, folder))
        return data

    def finish(self) -> bool:
        """Waits for them all. Returns whether every piece that came is sound."""
        started, self._started, are_sound = self._started, [], True
        for handle, name, data, folder in started:
            # As for all of `train`'s own work, a step's deadline alone may be too short.
            deadline = _job._live()[0]._deadline or handle._native.deadline
            handle.wait(max(deadline, self._world._native.join_timeout).total_seconds())
            if data is not None and not is_sound(name, data):
                are_sound = False
            elif folder:
                folder.filled(name)
        return are_sound
