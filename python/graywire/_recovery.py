"""Recovers several communicators that overlap.

Joining them one after another can deadlock. While this rank waits for a peer in one, that peer may die,
and its replacement then waits for this rank in another, which had been whole a moment ago. So whoever
waits here keeps rejoining all the others. That hides no failure, as no call is under way on them.
"""

import time
from collections.abc import Iterable, Sequence
from datetime import timedelta

from graywire import _native
from graywire._communicator import Communicator
from graywire._errors import Fenced, StepFailed

_REJOIN_PERIOD = timedelta(milliseconds=50)


def open_subgroup(
    parent: Communicator,
    name: str,
    members: list[int],
    idle: Sequence[Communicator],
    timeout: timedelta | None = None,
) -> Communicator:
    """Like ``parent.subgroup``, while keeping the ``idle`` communicators whole."""
    group = Communicator(parent._native.open(name, members))
    _Rejoiner(idle).wait(group._native.join(timeout))
    return group


def recover_all(communicators: Sequence[Communicator]) -> None:
    """Returns once every member of the first, which spans the others, has them all whole.

    All of them go on from here, whichever calls each had made, so every communicator is resynced.
    """
    if any(communicator.failure for communicator in communicators):
        # A peer may be waiting in a group that has not failed, on a call that this rank will now never
        # make. Worse, that call could be paired with one from the retry.
        for communicator in communicators:
            communicator.abandon()
    world, rejoiner = communicators[0], _Rejoiner(communicators)
    patience = world._native.join_timeout.total_seconds()
    give_up = time.monotonic() + patience
    while True:
        for communicator in communicators:
            rejoiner.wait(rejoiner.join(communicator))
        try:
            # A replacement comes only once it has set itself up, which may take longer than a step.
            barrier = world.start.within(patience).barrier()
            rejoiner.wait(barrier._native, but=world)
            break
        except (StepFailed, Fenced):
            if time.monotonic() > give_up:
                raise


class _Rejoiner:
    """Keeps one join under way for each of some communicators. A whole one's join ends at once."""

    def __init__(self, communicators: Iterable[Communicator]) -> None:
        self._joins = {each: each._native.resync() for each in communicators}

    def join(self, communicator: Communicator) -> _native.Handle:
        if self._joins[communicator].wait(timedelta()):
            self._joins[communicator].result()
            self._joins[communicator] = communicator._native.resync()
        return self._joins[communicator]

    def wait(self, handle: _native.Handle, but: Communicator | None = None) -> None:
        """Leaves out the communicator that ``handle`` is a call of, whose failure must be seen."""
        while not handle.wait(_REJOIN_PERIOD):
            for communicator in self._joins:
                if communicator is not but:
                    self.join(communicator)
        handle.result()
