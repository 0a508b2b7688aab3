"""Recovers several communicators that overlap.

Joining them one after another can deadlock. While this rank waits for a peer in one, that peer may die,
and its replacement then waits for this rank in another, which had been whole a moment ago. So whoever
waits here keeps rejoining all the others. That hides no failure, as a recovery keeps the count of calls.
"""

import time
from collections.abc import Callable, Iterable, Sequence
from datetime import timedelta

from graywire import _native
from graywire._calls import describe
from graywire._communicator import Communicator, Handle
from graywire._errors import Fenced, LeftOut, ResyncNeeded, StepFailed

_REJOIN_PERIOD = timedelta(milliseconds=50)
#: Through how many groups, one after another, a recovery waits for ranks if none spans the others.
_MOST_HOPS = 64


def open_subgroup(
    parent: Communicator,
    name: str,
    members: list[int],
    idle: Iterable[Communicator],
    timeout: timedelta | None = None,
) -> Communicator:
    """Like ``parent.subgroup``, while keeping the ``idle`` communicators whole."""
    group = Communicator(parent._native.open(name, members))
    join = group._native.join(timeout)
    # There may be thousands, and they matter only if a member is held up in one of them.
    if not join.wait(_REJOIN_PERIOD):
        _Rejoiner(idle).wait(join)
    join.result()
    return group


def shrink_to(
    parent: Communicator, members: list[int], timeout: timedelta | None, has_messages: bool
) -> Communicator:
    """Like ``parent.shrink``, for callers that go on from here whichever calls each had made."""
    rest = _countdown(timeout or parent._native.join_timeout)
    shrunk = Communicator(parent._native.shrink(members, rest()))
    native = shrunk._native
    # No other member gives the step of one that may have left its place, or that would
    # be discarding messages unasked.
    is_in_doubt = has_messages or parent.failure or shrunk.failure or shrunk.must_resync
    place = 2**64 - 1 - shrunk.rank if is_in_doubt else shrunk.calls
    # Members that have had no error are at one place if they have made as many calls. If they may
    # be at different steps, its collectives say that they must give their step.
    for step in (None, place):
        resync = native.resync(step, rest())
        if not isinstance(resync.error(), ResyncNeeded):
            resync.result()
            break
    return shrunk


def recover_each(
    communicators: Sequence[Communicator],
    step: int | None,
    timeout: timedelta,
    world: Communicator | None = None,
) -> None:
    """Resyncs communicators of which none spans the others, as those beside Gloo's default group.

    A rank that left before its peers' peers had come would be called back, and would call back its
    own, around a mesh for ever. So this is a synchronizer. Each communicator's first level is its
    resync, and the rest are barriers. None begins a level before all of this rank's have had the last,
    and one that fails begins again by itself. A rank leaves once all within ``_MOST_HOPS`` have come,
    or as soon as the ``world`` that it has just recovered fails again.
    """
    rest, reached = _countdown(timeout), dict.fromkeys(communicators, 0)
    calls: dict[Communicator, _native.Handle] = {}
    while (lowest := min(reached.values())) < _MOST_HOPS:
        if world and not world._native.is_whole:
            for each in communicators:
                each.abandon()
            return
        for each in communicators:
            if each not in calls and reached[each] == lowest:
                native = each._native
                calls[each] = (
                    _barrier(each, rest())._native if lowest else native.resync(step, rest())
                )
        calls[min(calls, key=reached.__getitem__)].wait(_REJOIN_PERIOD)
        for each in communicators:
            if each not in calls:
                # A message to itself needs none if members have only closed in good order.
                has_failed = each._lazy.send(b"", each.rank)._native.needs_recovery()
                # A peer that has left would wait in its next call for a rank that has begun again.
                if has_failed or reached[each] == _MOST_HOPS > lowest + 1:
                    reached[each] = 0
            elif calls[each].wait(timedelta()):
                call = calls.pop(each)
                if not reached[each]:
                    for other, pending in calls.items() if call.error() else ():
                        # A peer that has yet to come must meet this try, and not the caller's next.
                        if not reached[other] and isinstance(call.error(), ResyncNeeded):
                            pending.wait(None)
                        other.abandon()
                    call.result()
                reached[each] = 0 if call.error() else reached[each] + 1


def recover_all(
    communicators: Sequence[Communicator],
    beside: Sequence[Communicator],
    step: int | None,
    timeout: timedelta,
) -> None:
    """Returns once every member of the first has them all whole. It spans all but those ``beside`` it.

    All of them go on from ``step``, whichever calls each had made, so every one is resynced.
    """
    world, others = communicators[0], communicators[1:]
    rest = _countdown(timeout)
    while True:
        # A peer may be waiting in a group that has not failed, on a call that this rank will now never
        # make. Worse, that call could be paired with one from the retry.
        if any(communicator.failure for communicator in communicators):
            for communicator in communicators:
                communicator.abandon()
        try:
            rejoiner = _Rejoiner(others)
            rejoiner.wait(world._native.resync(step, rest())).result()
            _meet(world, rest(), rejoiner)
            # The first has shown that all are at one place.
            resyncs = [
                each._native.resync(step or 0, rest()) for each in others if each not in beside
            ]
            if all(_ends_while_whole(resync, world) for resync in resyncs):
                for resync in resyncs:
                    resync.result()
                if beside:
                    recover_each(beside, step or 0, rest(), world)
            # Nobody leaves before all are through, not even a rank that is in no other communicator.
            # If the world has failed, so does this.
            _meet(world, rest(), _Rejoiner(()))
            return
        except (StepFailed, Fenced):
            if not rest():
                raise


def _countdown(timeout: timedelta) -> Callable[[], timedelta]:
    """What is left of one ``timeout``, for waits that follow one another."""
    began = time.monotonic()
    return lambda: max(timeout - timedelta(seconds=time.monotonic() - began), timedelta())


def _barrier(communicator: Communicator, patience: timedelta) -> Handle:
    # Ranks may be at different steps, and a replacement at none. No caller's call may pair with this.
    told = bytearray(1)
    call = describe("all_reduce", told, told, op="max")._replace(meaning="in a recovery")
    return communicator.start.within(patience.total_seconds())._make(call, 0)


def _meet(world: Communicator, patience: timedelta, rejoiner: "_Rejoiner") -> None:
    barrier = _barrier(world, patience)
    rejoiner.wait(barrier._native)
    barrier.wait()


def _ends_while_whole(handle: _native.Handle, world: Communicator) -> bool:
    while not handle.wait(_REJOIN_PERIOD):
        if not world._native.is_whole:
            return False
    return True


class _Rejoiner:
    """Keeps one recovery under way for each of some communicators that is not whole.

    They have no timeout. One may outlast the wait, and its withdrawal would fail the messages of a
    communicator whose members have only closed in good order.
    """

    def __init__(self, communicators: Iterable[Communicator]) -> None:
        self._joins: dict[Communicator, _native.Handle | None] = dict.fromkeys(communicators)
        for communicator in self._joins:
            self._rejoin(communicator)

    def wait(self, handle: _native.Handle) -> _native.Handle:
        while not handle.wait(_REJOIN_PERIOD):
            for communicator, join in self._joins.items():
                if join and not join.wait(timedelta()):
                    continue
                if join and isinstance(join.error(), LeftOut):
                    # It cannot be joined until the caller has been told.
                    handle.abandon()
                    join.result()
                self._rejoin(communicator)
        return handle

    def _rejoin(self, communicator: Communicator) -> None:
        native = communicator._native
        self._joins[communicator] = None if native.is_whole else native.join(timedelta.max)
