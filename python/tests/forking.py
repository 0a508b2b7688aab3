"""`multiprocessing` by fork, with an event and a barrier at which a process may be stopped or killed.

The library's own make a process take a lock as it leaves, and the one that wakes it wait for that.
So a test that signals a rank just after they have met could hang the others (PK5). With these, a
process that waits only reads.
"""

import multiprocessing.context
import threading
import time

POLL_S = 0.0005


def _until(is_so, timeout):
    began = time.monotonic()
    while not is_so():
        if timeout is not None and time.monotonic() - began >= timeout:
            return False
        time.sleep(POLL_S)
    return True


class Event:
    def __init__(self, context):
        self._flag = context.RawValue("b", False)

    def set(self):
        self._flag.value = True

    def is_set(self):
        return bool(self._flag.value)

    def wait(self, timeout=None):
        return _until(self.is_set, timeout)


class Barrier:
    """Arrivals are counted under a lock, which all have let go of by the time that any leaves."""

    def __init__(self, context, parties, timeout):
        self._parties, self._timeout = parties, timeout
        self._arrivals, self._rounds = context.Value("q", 0), context.RawValue("q", 0)
        self._aborted = Event(context)
        self.abort = self._aborted.set

    @property
    def broken(self):
        return self._aborted.is_set()

    @property
    def n_waiting(self):
        return self._arrivals.get_obj().value % self._parties

    def wait(self, timeout=None):
        with self._arrivals.get_lock():
            rounds, place = divmod(self._arrivals.value, self._parties)
            self._arrivals.value += 1
        if place == self._parties - 1 and not self.broken:
            self._rounds.value = rounds + 1
        _until(lambda: self._rounds.value > rounds or self.broken, timeout or self._timeout)
        if self._rounds.value == rounds:
            self.abort()
            raise threading.BrokenBarrierError
        return place


class Context(multiprocessing.context.ForkContext):
    def Event(self):
        return Event(self)

    def Barrier(self, parties, timeout=None):
        return Barrier(self, parties, timeout)
