"""The namespace through which every cable passes, and what it does to frames."""

import contextlib
import random
import time
from collections.abc import Iterable
from dataclasses import dataclass

from namespaces import Namespace, chance

#: The byte of a datagram that gives its first frame's kind, and the kind of the hosts' probes.
KIND_OFFSET, HOST_PROBE = 18, 3
LARGE_BYTES = 1000
#: Besides a counter of payload for each way, these count the frames that met a fault, and its losses.
MET, LOST = "met", "lost"

_KIND = f"@nh,{8 * (28 + KIND_OFFSET)},8"
_PAYLOAD = f"ip protocol udp ip length > {LARGE_BYTES} {_KIND} != {HOST_PROBE}"


@dataclass(frozen=True)
class Loss:
    share: float
    #: How many frames in a row are lost. Runs come at even intervals, from a random start.
    run: int = 1
    large_only: bool = False

    def match(self, draws: random.Random) -> str:
        size = f"meta length > {LARGE_BYTES} " if self.large_only else ""
        if self.run == 1:
            return size + chance(self.share)
        period = round(self.run / self.share)
        first = draws.randrange(period - self.run)
        return f"{size}numgen inc mod {period} {first}-{first + self.run - 1}"


class Wire(Namespace):
    """Its interfaces are named for the ways whose frames arrive on them."""

    def __init__(self, stack: contextlib.ExitStack, background: float, draws: random.Random):
        """`background` is the share of frames that a healthy link loses."""
        super().__init__(stack)
        self._background, self._draws = background, draws

    def open(self, ways: list[str]) -> None:
        hook = "{{ type filter hook ingress device {} priority 0; }}".format
        self.nft(
            "add table netdev wire",
            *(f"add counter netdev wire {it}" for it in [*ways, MET, LOST]),
            *(f"add chain netdev wire {it} {hook(it)}" for it in ways),
        )
        self.set_loss(ways, None)

    def set_loss(self, ways: Iterable[str], loss: Loss | None) -> tuple[float, float]:
        """Replaces the fault of these ways. Returns the times between which that took effect."""
        lines = []
        for way in ways:
            rules = [f"{_PAYLOAD} counter name {way}"]
            if loss:
                rules += [f"counter name {MET} {loss.match(self._draws)} counter name {LOST} drop"]
            elif self._background:
                rules += [f"{chance(self._background)} drop"]
            rules += [f"fwd to {'d' if way[0] == 'u' else 'u'}{way[1:]}"]
            lines += [f"flush chain netdev wire {way}"]
            lines += [f"add rule netdev wire {way} {it}" for it in rules]
        began = time.monotonic()
        self.nft(*lines)
        return began, time.monotonic()
