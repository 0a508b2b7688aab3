"""Many links' faults in one short run, each timed from its onset to the last payload on its link."""

import contextlib
import ctypes
import socket
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import network
from exchange import Exchange
from verdicts import Verdict

GAP_S, LASTS_S, PROMISE_MS = 0.4, 2.0, 200
#: The ways and the share of frames lost, which onsets take in turn.
FAULTS = ((("up",), 0.005), (("down",), 0.005), (("up", "down"), 0.005), (("up", "down"), 1.0))
LARGE_BYTES, HEADERS_BYTES, TUNNEL_BYTES = 1000, 28, 50
ETH_P_ALL, SO_ATTACH_FILTER, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 3, 26, 33, 35
ETHER_TYPE, PACKET_TYPE, IPV4 = 0xFFFFF000, 0xFFFFF004, 0x800


@dataclass(frozen=True)
class Onset:
    server: int
    rail: int
    ways: tuple[str, ...]
    share: float
    after_s: float

    @property
    def link(self) -> int:
        return self.server * len(network.NICS) + self.rail


def storm(victims: list[int], count: int) -> list[Onset]:
    """Faults that overlap, each on a link of its own."""
    rails = len(network.NICS)
    if count > len(victims) * rails or len(victims) * GAP_S <= LASTS_S + 1:
        raise ValueError(f"{len(victims)} servers are too few for {count} onsets")
    plan = []
    for at in range(count):
        turn, place = divmod(at, len(victims))
        ways, share = FAULTS[at % len(FAULTS)]
        plan.append(Onset(victims[place], (turn + place) % rails, ways, share, at * GAP_S))
    return plan


def sick_leaf(victims: list[int], count: int) -> list[Onset]:
    """One rail of so many servers in a row, all at once."""
    return [Onset(it, 1, ("up", "down"), 0.005, 0) for it in sorted(victims)[:count]]


def tap(rail: int, way: str) -> socket.socket:
    """Keeps the time of each frame of payload that meets the link, before the fault can drop it."""
    inner = 0 if way == "up" else TUNNEL_BYTES
    word, half, byte, equal, above = 0x20, 0x28, 0x30, 0x15, 0x25
    tests = [
        (word, PACKET_TYPE, equal, socket.PACKET_OUTGOING, way == "up"),
        (word, ETHER_TYPE, equal, IPV4, True),
        (byte, 9, equal, socket.IPPROTO_UDP, True),
        (half, 2, above, inner + LARGE_BYTES, True),
        (byte, inner + HEADERS_BYTES + network.KIND_OFFSET, equal, network.KINDS["probes"], False),
    ] + [(half, 22, equal, network.VXLAN_PORT + rail, True)] * (way == "down")
    code = []
    for at, (load, place, test, value, is_wanted) in enumerate(tests):
        to_refusal = 2 * (len(tests) - at) - 1
        jumps = (0, to_refusal) if is_wanted else (to_refusal, 0)
        code += [(load, 0, 0, place), (test, *jumps, value)]
    code += [(6, 0, 0, 1), (6, 0, 0, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in code))
    packets = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    if way == "up":
        packets.bind((network.NICS[rail], ETH_P_ALL))
    described = struct.pack("HP", len(code), ctypes.addressof(program))
    packets.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, described)
    packets.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 29)
    packets.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    packets.setblocking(False)
    return packets


def times(packets: socket.socket) -> Iterator[float]:
    with packets, contextlib.suppress(BlockingIOError):
        while True:
            seconds, nanoseconds = struct.unpack("qq", packets.recvmsg(1, 64)[1][0][2])
            yield seconds + nanoseconds / 1e9


def suffer(
    links: network.Network, exchange: Exchange, onset: Onset, began: float
) -> dict[str, Any]:
    exchange.sleep_until(began + onset.after_s - 0.5)
    chains = [f"{way}{onset.rail}" for way in onset.ways]
    begin, end = links.prepare_loss(chains, onset.share), links.prepare_loss(chains, 0)
    taps = [tap(onset.rail, way) for way in onset.ways]
    exchange.sleep_until(began + onset.after_s)
    at, wall = exchange.now(), time.time()
    begin()
    setting_ms = 1e3 * (exchange.now() - at)
    exchange.sleep_until(at + LASTS_S)
    payload = [1e3 * (it - wall) for one in taps for it in times(one) if it > wall]
    end()
    return {
        "link": onset.link,
        "at": at,
        "ended": exchange.now(),
        "fault": f"{'+'.join(onset.ways)} {onset.share:g}",
        "setting_ms": round(setting_ms),
        "frames": len(payload),
        "first_ms": round(min(payload, default=0)),
        "last_ms": round(max(payload, default=0)),
    }


def judge(
    struck: list[dict[str, Any]],
    lefts: dict[str, list[list[float]]],
    verdicts: list[Verdict],
    size: int,
) -> list[dict[str, Any]]:
    """Times each onset, in ms. What never happened has `None`.

    `lefts` has when each of the `size` servers' last rank left each link, and which server that is.
    A verdict is given only by the link's own server: `agent_ms` is when its agent spoke, and `verdict_ms`
    when a rank had one.
    """
    rows: list[dict[str, Any]] = []
    for it in sorted(struck, key=lambda it: it["at"]):
        in_turn = sorted(lefts.get(str(it["link"]), []))
        left = [round(1e3 * (at - it["at"])) for at, _ in in_turn]
        # A link that was out already says nothing of how soon one is left.
        left = left if left and left[0] >= 0 else []
        own = [one for one in verdicts if one["link"] == it["link"] and one["at"] >= it["at"]]
        own = sorted((one for one in own if one["symptom"] != "degraded"), key=lambda it: it["at"])
        firsts = {one["in_rank"]: one for one in reversed(own)}
        ms = {key: round(1e3 * (one["at"] - it["at"])) for key, one in firsts.items()}
        timed = {
            "agent_ms": ms.get(False),
            "verdict_ms": ms.get(True),
            "judge": firsts.get(True, {}).get("judge"),
            "median_left_ms": left[size // 2] if len(left) > size // 2 else None,
            "most_left_ms": left[size * 9 // 10] if len(left) > size * 9 // 10 else None,
            "all_left_ms": left[-1] if len(left) == size else None,
            "last_to_leave": in_turn[-1][1] if len(left) == size else None,
        }
        rows.append(it | timed | {"left_by": len(left)})
    return rows
