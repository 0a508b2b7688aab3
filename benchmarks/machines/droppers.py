"""Loses frames as they arrive on an interface, before an agent there can count them.

The agent counts by tcx, which comes before `nft`. So this is an eBPF program too, put ahead of the
agent's only while a fault lasts, and a healthy cable is a plain veth. It needs Linux 6.6.
"""

import ctypes
import os
import platform
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

MAP_CREATE, MAP_UPDATE, PROGRAM_LOAD, LINK_CREATE = 0, 2, 5, 28
ARRAY, CLASSIFIER, TCX_INGRESS, FIRST = 2, 3, 46, 8
CLONE_NEWNET = 0x40000000
_LIBC = ctypes.CDLL(None, use_errno=True)


def checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def bpf(command: int, form: str, *fields: int | bytes) -> int:
    """A field of bytes is passed by its address."""
    kept = [ctypes.create_string_buffer(it) if isinstance(it, bytes) else it for it in fields]
    words = struct.pack(form, *(it if isinstance(it, int) else ctypes.addressof(it) for it in kept))
    number = {"x86_64": 321, "aarch64": 280}[platform.machine()]
    return checked(_LIBC.syscall(number, command, words, len(words)))


def program(limit: int) -> bytes:
    """Drops a frame if a random number of 32 bits is less than the value in the map `limit`."""
    # Each has a code, a source and a destination register, an offset and a constant.
    instructions = [
        (0x85, 0x00, 0, 7),  # r0 = bpf_get_prandom_u32()
        (0xBC, 0x02, 0, 0),  # w2 = w0
        (0x18, 0x21, 0, limit),  # r1 = the address of the map's value
        (0x00, 0x00, 0, 0),
        (0x79, 0x11, 0, 0),  # r1 = *r1
        (0xB7, 0x00, 0, -1),  # r0 = TCX_NEXT
        (0x3D, 0x12, 1, 0),  # if r2 >= r1, skip one
        (0xB7, 0x00, 0, 2),  # r0 = TCX_DROP
        (0x95, 0x00, 0, 0),  # exit
    ]
    return b"".join(struct.pack("BBhi", *it) for it in instructions)


class Dropper:
    """It loses nothing until it is told to. `namespace` is the name of another network's."""

    def __init__(self, interface: str, namespace: str | None):
        self.limit = bpf(MAP_CREATE, "4I", ARRAY, 4, 8, 1)
        code = program(self.limit)
        self.program = bpf(PROGRAM_LOAD, "IIQQ", CLASSIFIER, len(code) // 8, code, b"Dual MIT/GPL")
        # Only that thread enters the namespace.
        with ThreadPoolExecutor(1) as thread:
            self.link = thread.submit(self.attach, interface, namespace).result()

    def attach(self, interface: str, namespace: str | None) -> int:
        if namespace:
            with open(f"/run/netns/{namespace}") as file:
                checked(_LIBC.setns(file.fileno(), CLONE_NEWNET))
        index = socket.if_nametoindex(interface)
        return bpf(LINK_CREATE, "4I", self.program, index, TCX_INGRESS, FIRST)

    def lose(self, share: float) -> None:
        bpf(MAP_UPDATE, "IQQQ", self.limit, bytes(4), struct.pack("Q", round(share * 2**32)), 0)

    def close(self) -> None:
        for it in (self.link, self.program, self.limit):
            os.close(it)
