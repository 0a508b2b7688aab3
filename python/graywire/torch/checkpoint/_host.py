"""This process's part of its host's memory, which is in the same directory as ``train``'s snapshots.

Each of the user's folders is a lineage there. Its copies have a link back to that folder, by which
a later job can ask whether they are still needed.
"""

import atexit
import contextlib
import hashlib
import logging
import os
import re
import shutil
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path

import torch.distributed as dist

from graywire import GraywireError, _lease
from graywire._exit import has_raised
from graywire.torch._train import runs
from graywire.torch._train.directory import Directory
from graywire.torch._train.folder import Folder
from graywire.torch.checkpoint import _disk, _mounts

_log = logging.getLogger("graywire")

LINEAGE, LINK = "checkpoint_", "of"
_SLACK = 2**30
_hosts: dict[Path, "Host"] = {}
os.register_at_fork(after_in_child=_hosts.clear)


def host_of(memory: Path) -> "Host":
    if memory not in _hosts:
        _hosts[memory] = Host(memory)
    return _hosts[memory]


def lineage_of(folder: Path) -> str:
    return LINEAGE + hashlib.sha256(bytes(folder)).hexdigest()[:32]


class Host:
    def __init__(self, memory: Path) -> None:
        is_joined = dist.is_initialized()
        rank, size = (dist.get_rank(), dist.get_world_size()) if is_joined else (0, 1)
        self.directory, self._pid = Directory(memory, "checkpoints", rank, size), os.getpid()
        self.boot = Path("/proc/sys/kernel/random/boot_id").read_text()
        #: Ranks with the same name share their memory, and those of one machine are lost together.
        self.name, self.machine = os.environ.get("GRAYWIRE_SERVER") or self.boot, runs.machine()
        #: The folder that was last saved or loaded.
        self.latest: Path | None = None
        #: For each folder that has been, whether its save is on disk as far as this rank knows.
        self.is_on_disk: dict[Path, bool] = {}
        #: For each folder, the checkpoint on disk that this process's state is known to descend from.
        self.ancestors: dict[Path, bytes | None] = {}
        self.saves_since_load: dict[Path, int] = {}
        self.has_warned = False
        self._turn, self._lock = 0, threading.Lock()
        atexit.register(self._exit)

    def begin(self) -> int:
        """Returns the turn of a new save or load. Any other thread's then fails."""
        with self._lock:
            self._turn += 1
            return self._turn

    @contextlib.contextmanager
    def during(self, turn: int) -> Iterator[None]:
        """Two saves at once would each take the other's pieces for those of a failed one."""
        with self._lock:
            if turn != self._turn:
                raise GraywireError("another save or load has begun. Wait for each to end first")
            yield

    def note_save(self, folder: Path, is_new: bool) -> None:
        """A script that always fails may save once more what it has loaded, but hardly twice.

        A folder that ``is_new`` follows one that was loaded, if only their names' numbers differ.
        """
        for loaded in self.saves_since_load:
            self.saves_since_load[loaded] += loaded == folder or (is_new and _alike(loaded, folder))
            if self.saves_since_load[loaded] == 2:
                _lease.tell("advanced")

    def copies(self, folder: Path) -> Folder:
        own = self.directory.folder(lineage_of(folder))
        with contextlib.suppress(OSError):
            (own.path / LINK).symlink_to(folder)
            _mounts.note(folder, own.path)
        return own

    def room(self) -> int:
        """Loaders' workers and the job's own rings need the same memory, so some is left."""
        with contextlib.suppress(OSError):
            size = shutil.disk_usage(self.directory.base).total
            return self.directory.room(slack=min(size // 10, _SLACK))
        return 0

    def folders(self) -> set[Path]:
        """Those of which any process has left copies on this host."""
        found = set()
        for lineage, _, path in self.directory.all_folders():
            with contextlib.suppress(OSError):
                found |= {(path / LINK).readlink()} if lineage.startswith(LINEAGE) else set()
        return found

    def give_up(self, folders: Iterable[Path]) -> None:
        """Erases the copies of folders that were spare. Another job may since have saved to one."""
        spare = {lineage_of(it): it for it in folders if self.sees(it)}
        self.directory.erase(spare, is_needed=lambda it: not is_spare(spare[it]))

    def sees(self, folder: Path) -> bool:
        """If not, that the folder seems to have no save says nothing."""
        copies = (it for name, _, it in self.directory.all_folders() if name == lineage_of(folder))
        return not _mounts.is_out_of_sight(folder, copies)

    def _exit(self) -> None:
        """After an error a restart may follow. A named run's copies would otherwise stay for ever."""
        if os.getpid() != self._pid or has_raised():
            return
        for folder, is_on_disk in self.is_on_disk.items():
            if is_on_disk and self.directory.name and is_spare(folder):
                self.give_up([folder])
            elif not (is_on_disk or self.directory.rank or _lease.current):
                _log.warning("the last save of %s is only in memory, and not on disk", folder)
        self.directory.close()


def _alike(*folders: Path) -> bool:
    return len({re.sub(r"\d+", "0", str(it)) for it in folders}) == 1


def is_spare(folder: Path) -> bool:
    """Whether the folder's latest save needs no copy in memory."""
    with contextlib.suppress(OSError, GraywireError):
        return not _disk.look(folder).later
    return False
