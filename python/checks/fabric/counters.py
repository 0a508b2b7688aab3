"""Reads all the wire's counters every few milliseconds, and says when each one moved."""

import bisect
import contextlib
import os
import socket
import struct
import threading
import time
from collections.abc import Iterator, Sequence
from itertools import pairwise

SAMPLE_S = 0.005

# To run `nft` takes longer than a sample, so this asks the kernel by netlink: NFT_MSG_GETOBJ, as a
# dump of the netdev family.
NETLINK_NETFILTER = 12
_REQUEST = struct.pack("IHHIIBBH", 20, 10 << 8 | 19, 0x301, 0, 0, 5, 0, 0)
_DONE = struct.pack("IH", 20, 3)
_OBJECT_NAME, _OBJECT_DATA, _COUNTER_PACKETS = 2, 4, 2


def _items(data: bytes, span: range, header: str) -> Iterator[tuple[int, range]]:
    """The type and the place of each message or attribute in that part of `data`."""
    at = span.start
    while at < span.stop:
        length, kind = struct.unpack_from(header, data, at)
        yield kind & 0x3FFF, range(at + struct.calcsize(header), at + length)
        at += (length + 3) // 4 * 4


def _places(dump: bytes) -> dict[str, int]:
    """Where each counter's packets are in a dump."""
    places = {}
    for _, body in _items(dump, range(len(dump) - 20), "IH14x"):
        parts = dict(_items(dump, body, "HH"))
        name = dump[parts[_OBJECT_NAME].start : parts[_OBJECT_NAME].stop - 1].decode()
        places[name] = dict(_items(dump, parts[_OBJECT_DATA], "HH"))[_COUNTER_PACKETS].start
    return places


class Counters:
    """It samples in a thread until `stack` ends. All times are by `time.monotonic`."""

    def __init__(self, stack: contextlib.ExitStack, netlink: socket.socket) -> None:
        self._netlink = stack.enter_context(netlink)
        self._times: list[float] = []
        self._rows: list[tuple[int, ...]] = []
        dump = self._dump()
        places = _places(dump)
        self._column = {name: column for column, name in enumerate(places)}
        gaps = (after - before - 8 for before, after in pairwise([-8, *places.values()]))
        self._layout = struct.Struct(">" + "".join(f"{it}xQ" for it in gaps))
        self._length, self._has_ended = len(dump), threading.Event()
        thread = threading.Thread(target=self._sample, daemon=True)
        thread.start()
        stack.callback(thread.join)
        stack.callback(self._has_ended.set)

    def _dump(self) -> bytes:
        self._netlink.send(_REQUEST)
        data = b""
        while data[-20:-14] != _DONE:
            data += self._netlink.recv(1 << 16)
        return data

    def _sample(self) -> None:
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), -20)
        while not self._has_ended.wait(SAMPLE_S):
            # A change of the rules can cut a dump short.
            if len(data := self._dump()) == self._length:
                self._rows.append(self._layout.unpack_from(data))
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
