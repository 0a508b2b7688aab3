"""The namespace through which every cable passes, and what it does to frames."""

import contextlib
import ctypes
import json
import mmap
import os
import platform
import random
import subprocess
import time
from array import array
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from namespaces import Namespace

from .waiting import RigError

#: The byte of a datagram that gives its first frame's kind, and the kind of the hosts' probes.
KIND_OFFSET, HOST_PROBE = 18, 3
LARGE_BYTES = 1000
#: Besides a counter of payload for each way, this counts the frames that faults have lost.
LOST = "lost"

_WAYS, _TCX_INGRESS = 4096, 46
#: The words of `struct way` in wire.c.
_WORDS, (_LEAVES_BY, _RULE, _PLACE, _PAYLOAD, _LOST) = 8, range(5)


@dataclass(frozen=True)
class Loss:
    share: float
    #: How many frames in a row are lost. Runs come at even intervals, from a random start.
    run: int = 1
    large_only: bool = False

    def rule(self, is_fault: bool) -> int:
        return round(self.share * 1e6) | self.run << 32 | self.large_only << 48 | is_fault << 56


def _compile() -> bytes:
    known = {"WAYS": _WAYS, "KIND_OFFSET": KIND_OFFSET, "HOST_PROBE": HOST_PROBE}
    names = (f"-D{name}={value}" for name, value in (known | {"LARGE_BYTES": LARGE_BYTES}).items())
    flags = ["-O2", "-g", "-Wall", "-Werror", "-target", "bpfel", "-mcpu=v3", *names]
    headers, source = (
        f"/usr/include/{platform.machine()}-linux-gnu",
        Path(__file__).with_suffix(".c"),
    )
    return subprocess.check_output(["clang", *flags, "-I", headers, "-c", source, "-o", "-"])


class Wire(Namespace):
    """Its interfaces are named for the ways whose frames arrive on them."""

    def __init__(self, stack: contextlib.ExitStack, background: float, draws: random.Random):
        """`background` is the share of frames that a healthy link loses."""
        super().__init__(stack)
        self._stack, self._background, self._draws = stack, Loss(background), draws
        self._libbpf = libbpf = ctypes.CDLL("libbpf.so.1")
        libbpf.bpf_object__open_mem.restype = ctypes.c_void_p
        libbpf.bpf_object__find_program_by_name.restype = ctypes.c_void_p
        code = _compile()
        loaded = ctypes.c_void_p(
            libbpf.bpf_object__open_mem(code, ctypes.c_size_t(len(code)), None)
        )
        stack.callback(libbpf.bpf_object__close, loaded)
        if not loaded or libbpf.bpf_object__load(loaded):
            raise RigError("the kernel has refused the wire's eBPF program")
        program = ctypes.c_void_p(libbpf.bpf_object__find_program_by_name(loaded, b"carry"))
        self._program = libbpf.bpf_program__fd(program)
        ways = libbpf.bpf_object__find_map_fd_by_name(loaded, b"ways")
        self._words = memoryview(mmap.mmap(ways, 8 * _WORDS * _WAYS)).cast("Q")
        #: Each way's first word.
        self._at: dict[str, int] = {}

    def open(self, ways: list[str]) -> None:
        indices = {
            it["ifname"]: it["ifindex"] for it in json.loads(self.run("ip", "-json", "link"))
        }
        for way in ways:
            self._at[way] = at = _WORDS * indices[way]
            self._words[at + _LEAVES_BY] = indices[("d" if way[0] == "u" else "u") + way[1:]]
            attach = self._libbpf.bpf_link_create
            if (link := self.call(attach, self._program, indices[way], _TCX_INGRESS, None)) < 0:
                raise RigError(f"the wire needs tcx, of Linux 6.6: {os.strerror(-link)}")
            self._stack.callback(os.close, link)
        self.set_loss(ways, None)

    def set_loss(self, ways: Iterable[str], loss: Loss | None) -> tuple[float, float]:
        """Replaces the fault of these ways. Returns the times between which that took effect."""
        rule, began = (loss or self._background).rule(loss is not None), time.monotonic()
        for way in ways:
            self._words[self._at[way] + _PLACE] = self._draws.getrandbits(32)
            self._words[self._at[way] + _RULE] = rule
        return began, time.monotonic()

    @property
    def counter_names(self) -> list[str]:
        return [*self._at, LOST]

    def read_counters(self) -> Sequence[int]:
        words, starts = self._words, self._at.values()
        lost = sum(words[at + _LOST] for at in starts)
        return array("Q", [*(words[at + _PAYLOAD] for at in starts), lost])
