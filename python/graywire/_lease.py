"""A rank's side of ``python -m graywire.run``: the lease on its host's place, and its reports.

A forked rank inherits both. A program that a rank executes opens them anew through ``/proc``, as a
wrapper may close descriptors. Under any other launcher there is neither, and nothing waits.
"""

import functools
import json
import logging
import mmap
import os
import signal
import sys
import time
from typing import Any, NamedTuple

from graywire import _native
from graywire._launch import forget_another_jobs_variables

#: Leads a program to its launcher's descriptors.
_VARIABLE = "_GRAYWIRE_LEASE"
_BYTES = 56
_DRAINING, _NEEDED, _WRITTEN = 1, 2, 4


class Lease:
    """Memory that the launcher writes and its ranks read."""

    def __init__(self, file: int) -> None:
        os.ftruncate(file, _BYTES)
        self.file, self._numbers = file, memoryview(mmap.mmap(file, _BYTES)).cast("d")

    def grant(
        self,
        start: int,
        until: float,
        is_draining: bool,
        is_enforced: bool,
        is_needed: bool,
        is_written: bool,
    ) -> None:
        """Lets the ranks of this launcher's ``start`` go on until then, by the monotonic clock.

        Ranks under ``train`` then wait by themselves. If it ``is_enforced``, a signal stops them.
        Unless it ``is_needed``, no other job can begin. ``is_written`` is the plan's.
        """
        flags = _DRAINING * is_draining | _NEEDED * is_needed | _WRITTEN * is_written
        self._numbers[0] = start
        self._numbers[1], self._numbers[2], self._numbers[3] = until, flags, is_enforced

    def show(self, spares: int, wanted: int, restarts: int) -> None:
        """The ranks give these to ``graywire status``, by crates/control/src/protection.rs."""
        self._numbers[4], self._numbers[5], self._numbers[6] = spares, wanted, restarts

    def stops(self, start: int) -> bool:
        return bool(self._numbers[3]) and not self.holds(start)

    def holds(self, start: int) -> bool:
        # In this order, the time of a later start is never taken for this one's.
        return time.monotonic() < self._numbers[1] and self._numbers[0] == start

    def has(self, flag: int) -> bool:
        return bool(int(self._numbers[2]) & flag)


class Seat(NamedTuple):
    """What a rank has from its launcher."""

    lease: Lease
    #: The pipe for reports.
    pipe: int
    #: Which of the launcher's starts the rank is of.
    start: int
    rank: int


def take(seat: Seat, forker: int) -> None:
    """For a rank that has just been forked by the process that keeps these descriptors."""
    global current
    current, name = seat, os.readlink(f"/proc/self/fd/{seat.lease.file}")
    os.environ[_VARIABLE] = json.dumps([f"/proc/{forker}/fd", name, seat.lease.file, *seat[1:]])


def _inherited() -> Seat | None:
    forget_another_jobs_variables()
    if _VARIABLE not in os.environ:
        return None
    folder, name, file, pipe, start, rank = json.loads(os.environ[_VARIABLE])
    try:
        if os.readlink(f"{folder}/{file}") != name:
            raise ProcessLookupError("another process has its number")
        lease = Lease(os.open(f"{folder}/{file}", os.O_RDWR))
        return Seat(lease, os.open(f"{folder}/{pipe}", os.O_RDWR), start, rank)
    except OSError as error:
        logging.getLogger("graywire").warning(
            "graywire.run is out of this rank's sight (%s), and cannot recover it: run the launcher "
            "in the rank's container, as the same user",
            error,
        )
        return None


current = _inherited()


def hold() -> None:
    """Waits while the lease has lapsed. The launcher then either renews it or ends this process."""
    while current and not current.lease.holds(current.start):
        time.sleep(0.01)


def hold_if_needed() -> None:
    """A launcher whose ranks need no lease would never end one that waits for it."""
    while current and current.lease.has(_NEEDED) and not current.lease.holds(current.start):
        time.sleep(0.01)


def is_draining() -> bool:
    return bool(current and current.lease.has(_DRAINING))


def may_pieces_come() -> bool:
    """Whether some host of the run may yet write pieces of an earlier job's save to its folder."""
    return bool(current and not current.lease.has(_WRITTEN))


def tell(what: str, detail: Any = None) -> None:
    if current:
        report(current.pipe, what, current.start, current.rank, os.getpid(), detail)


def report_joins() -> None:
    """Has the launcher told while the rank joins its first group, whatever the backend."""
    import torch.distributed as dist
    from torch.distributed import device_mesh, distributed_c10d

    init, is_first = dist.init_process_group, True

    @functools.wraps(init)
    def init_and_tell(*arguments: Any, **named: Any) -> Any:
        nonlocal is_first
        tell("joining", is_first)
        # After an error the rank still counts as joining, since a lost host may be the cause.
        result, is_first = init(*arguments, **named), False
        tell("joining", False)
        return result

    for module in dist, distributed_c10d, device_mesh:
        vars(module)["init_process_group"] = init_and_tell


def report_suspects(world: _native.Communicator) -> None:
    """Has the launcher told which rank holds up this job, if its ranks are the launcher's."""
    seat = world.rank, str(len(world.members))
    if current:
        _native.note_lease(current.lease.file)
    if current and seat == (current.rank, os.environ.get("WORLD_SIZE")):
        line = f'["suspects",{current.start},{current.rank},{os.getpid()},{{}}]\n'
        world.report_suspects(f"/proc/self/fd/{current.pipe}", line)


def has_loaded() -> None:
    """Also says whether the rank is in a group of another backend, which takes no replacement."""
    configs = sys.modules["torch.distributed.distributed_c10d"]._world.pg_backend_config.values()
    backends = {it.rpartition(":")[2] for config in configs for it in config.split(",")}
    tell("loaded", bool(backends - {"graywire"}))


def report(pipe: int, *fields: Any) -> None:
    """One write, which the kernel keeps whole up to 4 KiB."""
    os.write(pipe, json.dumps(fields, separators=(",", ":")).encode() + b"\n")


def park() -> None:
    """Waits to be ended, while a spare takes the place of a host that is being drained."""
    tell("drained")
    while True:
        signal.pause()
