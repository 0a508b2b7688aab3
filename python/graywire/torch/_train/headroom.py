"""How much more memory this process may take before the kernel kills something.

Files in tmpfs count against the control group of whoever fills them. tmpfs does not know that, and
may also be larger than the machine. It then goes on showing free room, and a write never fails.
"""

import contextlib
import ctypes
import math
import os
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import NamedTuple

_TMPFS_MAGIC = 0x01021994
#: A tenth of each limit is left for the job to grow in, up to this many bytes.
_MOST_MARGIN = 8 * 2**30
#: The kernel drops these when it needs their room. Pages of tmpfs are not among them.
_CACHES_1 = ["total_active_file", "total_inactive_file"]
_CACHES_2 = ["active_file", "inactive_file", "slab_reclaimable"]

_libc = ctypes.CDLL(None)


class Limit(NamedTuple):
    total: int
    free: int


def headroom(directory: Path) -> float:
    """The bytes that new files there may take, as far as that is a matter of memory."""
    if not _is_tmpfs(directory):
        return math.inf
    rooms = (it.free - min(it.total // 10, _MOST_MARGIN) for it in limits())
    return max(min(rooms, default=math.inf), 0)


def limits(root: Path = Path("/")) -> Iterator[Limit]:
    """The machine's, and those of this process's control group and of the groups around it."""
    machine = _table(root / "proc/meminfo")
    size = machine.get("MemTotal:", 2**52) * 1024
    if "MemAvailable:" in machine:
        yield Limit(size, machine["MemAvailable:"] * 1024)
    for line in _text(root / "proc/self/cgroup").splitlines():
        controllers, _, name = line.partition(":")[2].partition(":/")
        if not controllers:
            base, usage, caches = "", "memory.current", _CACHES_2
            # Without swap, a group that is over `memory.high` stands still for good.
            bounds = ["memory.max", "memory.high"]
        elif "memory" in controllers.split(","):
            base, usage, caches = "memory", "memory.usage_in_bytes", _CACHES_1
            bounds = ["memory.limit_in_bytes"]
        else:
            continue
        # A container may see only the last of these, in the place of the first.
        for it in PurePosixPath(name), *PurePosixPath(name).parents:
            group = root / "sys/fs/cgroup" / base / it
            total = min((x for it in bounds for x in _number(group / it)), default=size)
            for used in _number(group / usage) if total < size else ():
                stat = _table(group / "memory.stat")
                yield Limit(total, total - used + sum(stat.get(x, 0) for x in caches))


def _is_tmpfs(directory: Path) -> bool:
    found = (ctypes.c_long * 32)()
    return not _libc.statfs(os.fsencode(directory), found) and found[0] == _TMPFS_MAGIC


def _number(path: Path) -> list[int]:
    return [int(it)] if (it := _text(path).strip()).isdecimal() else []


def _table(path: Path) -> dict[str, int]:
    rows = map(str.split, _text(path).splitlines())
    return {it[0]: int(it[1]) for it in rows if len(it) > 1 and it[1].isdecimal()}


def _text(path: Path) -> str:
    with contextlib.suppress(OSError):
        return os.fsdecode(path.read_bytes())
    return ""
