"""Looks for shared memory that refuses a device's pin, or shows one, and can still be detached (KB4)."""

import ctypes
import mmap
import os
import re
import tempfile
from pathlib import Path

BYTES = 1 << 20
IO_URING_SETUP, IO_URING_REGISTER, MEMFD_SECRET = 425, 427, 447
libc = ctypes.CDLL(None, use_errno=True)


def outcome(result: int) -> str:
    return "yes" if result >= 0 else os.strerror(ctypes.get_errno())


def pinned_kib() -> int:
    return int(re.findall(r"VmPin:\s*(\d+)", Path("/proc/self/status").read_text())[0])


def address_of(memory: mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def register(memory: mmap.mmap) -> str:
    vector = (ctypes.c_size_t * 2)(address_of(memory), BYTES)
    ring = libc.syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    return outcome(ring if ring < 0 else libc.syscall(IO_URING_REGISTER, ring, 0, vector, 1))


def look(name: str, file: int) -> None:
    if file < 0:
        return print(f"{name}: cannot be made: {outcome(file)}")
    os.ftruncate(file, BYTES)
    (memory := mmap.mmap(file, BYTES)).write(bytes(BYTES))
    address = address_of(memory)

    def shown() -> tuple[str, bytes]:
        entry = Path("/proc/self/smaps").read_text().split(f"{address:x}-")[1].split("VmFlags")[0]
        with open("/proc/self/pagemap", "rb", 0) as pages:
            return entry, os.pread(pages.fileno(), 8, address // mmap.PAGESIZE * 8)

    before, kib, registered = shown(), pinned_kib(), register(memory)
    print(f"{name}: registered: {registered}; VmPin rose by {pinned_kib() - kib} KiB")
    print(f"  smaps or pagemap show it: {shown() != before}")
    try:
        view = mmap.mmap(file, BYTES, mmap.MAP_PRIVATE)
        print(f"  a copy-on-write view: yes, and registered: {register(view)}")
    except OSError as error:
        print(f"  a copy-on-write view: {error.strerror}")


look("memfd", os.memfd_create("bucket"))
look("memfd_secret", libc.syscall(MEMFD_SECRET, 0))
with tempfile.TemporaryFile(dir=".") as it:
    look("a file on disk", it.fileno())
