"""Reads all the wire's counters every few milliseconds, and says when each one moved."""

import bisect
import contextlib
import os
import threading
import time
from collections.abc import Sequence
from itertools import pairwise

from .wire import Wire

SAMPLE_S = 0.005


class Counters:
    """It samples in a thread until `stack` ends. All times are by `time.monotonic`."""

    def __init__(self, stack: contextlib.ExitStack, wire: Wire) -> None:
        self._wire, self._has_ended = wire, threading.Event()
        self._times: list[float] = []
        self._rows: list[Sequence[int]] = []
        self._column = {name: column for column, name in enumerate(wire.counter_names)}
        thread = threading.Thread(target=self._sample, daemon=True)
        thread.start()
        stack.callback(thread.join)
        stack.callback(self._has_ended.set)

    def _sample(self) -> None:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
        while not self._has_ended.wait(SAMPLE_S):
            self._rows.append(self._wire.read_counters())
            self._times.append(time.monotonic())

    def _span(self, start: float, end: float) -> range:
        return range(max(1, bisect.bisect(self._times, start)), bisect.bisect(self._times, end))

    def moves(self, names: Sequence[str], start: float, end: float) -> list[float]:
        """The samples at which any of these had grown."""
        rows, columns = self._rows, [self._column[it] for it in names]
        return [
            self._times[at]
            for at in self._span(start, end)
            if any(rows[at][it] != rows[at - 1][it] for it in columns)
        ]

    def count(self, names: Sequence[str], start: float, end: float) -> int:
        if not (span := self._span(start, end)):
            return 0
        first, last = self._rows[span[0] - 1], self._rows[span[-1]]
        return sum(last[self._column[it]] - first[self._column[it]] for it in names)

    def silences(
        self, names: Sequence[str], start: float, end: float, least_s: float
    ) -> list[tuple[float, float]]:
        """The spans of at least that length in which none of these grew."""
        edges = [start, *self.moves(names, start, end), end]
        return [(since, until) for since, until in pairwise(edges) if until - since >= least_s]
