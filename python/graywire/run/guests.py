"""A host's pieces of ``train``'s snapshots as its launcher sees them, and those it keeps for others.

Another host's pieces go into a folder of their own, which has no record and no mark. The next job
takes it over as it does a dead rank's, and checks each piece against its name.
"""

import contextlib
import os
import re
import secrets
import shutil
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from graywire.torch._train import records
from graywire.torch._train.directory import folders_in
from graywire.torch._train.folder import SPENT, entries, is_sound
from graywire.torch._train.headroom import headroom
from graywire.torch._train.pieces import size_of

_PIECE = re.compile(r"[0-9a-f]{32}-[0-9]{1,12}")


class Snapshot(NamedTuple):
    lineage: str
    #: The pieces of it that are on this host.
    pieces: dict[str, Path]


class Guests:
    """Several threads use it."""

    def __init__(self) -> None:
        #: The run's directories that ranks have used.
        self.roots: frozenset[Path] = frozenset()
        self._folders: dict[str, Path] = {}
        self.is_open, self._lock = False, threading.Lock()
        #: The records that were last read, and the pieces that they name.
        self._named: tuple[set[str], set[str]] = set(), set()

    def drop(self) -> None:
        """A job has its own copies again, and needs the room."""
        with self._lock:
            while self._folders and not self.is_open:
                shutil.rmtree(self._folders.popitem()[1], ignore_errors=True)

    @contextlib.contextmanager
    def folders(self) -> Iterator[dict[str, list[Path]]]:
        """By lineage. Records are pickles, so each directory is held since it was found private."""
        found: dict[str, list[Path]] = {}
        with contextlib.ExitStack() as stack:
            for root in self.roots:
                with contextlib.suppress(FileNotFoundError):
                    stack.callback(os.close, it := os.open(root, os.O_PATH | os.O_NOFOLLOW))
                    if (status := os.fstat(it)).st_uid == os.getuid() and not status.st_mode & 0o77:
                        for lineage, _, path in folders_in(Path(f"/proc/self/fd/{it}")):
                            if path.name.startswith("call."):
                                found.setdefault(lineage, []).append(path)
            yield found

    def latest(self, folders: dict[str, list[Path]]) -> Snapshot | None:
        """That of the lineage whose record was last written."""
        kept = {k: [x for it in paths for x in _records(it)] for k, paths in folders.items()}
        times = [(it.stat().st_mtime, lineage) for lineage, its in kept.items() for it in its]
        if not times:
            return None
        _, lineage = max(times)
        distinct = {it.name: it for it in kept[lineage]}
        if distinct.keys() != self._named[0]:
            # They are not mapped, since a rank may cut a file short to use it again.
            read = {name: np.fromfile(it, np.uint8) for name, it in distinct.items()}
            found = (records.decode(it) for name, it in read.items() if is_sound(name, it))
            self._named = set(distinct), {name for it in found for name in it.owners()}
        held = pieces_in(folders[lineage])
        return Snapshot(lineage, {k: it for k, it in held.items() if k in self._named[1]})

    def make_room(self, lineage: str, folders: list[Path], names: list[str]) -> Path | None:
        """The folder for those pieces, if they are welcome and fit. It is beside the ``folders``."""
        with self._lock:
            if not (self.is_open and folders and all(map(_PIECE.fullmatch, names))):
                return None
            # Ranks keep this memory for their next snapshot, so a host needs no more for guests.
            for it in (x for folder in folders for x in folder.glob(f"{SPENT}*")):
                it.unlink(missing_ok=True)
            root = folders[0].parent.resolve()
            if sum(map(size_of, names)) > min(shutil.disk_usage(root).free, headroom(root)):
                return None
            if not (lineage in self._folders and self._folders[lineage].exists()):
                name = f"{folders[0].name.rpartition('.')[0]}.{secrets.token_hex(4)}"
                (root / name).mkdir(0o700)
                self._folders[lineage] = root / name
            return self._folders[lineage]


def pieces_in(folders: Iterable[Path]) -> dict[str, Path]:
    return {it: folder / it for folder in folders for it in entries(folder) if _PIECE.fullmatch(it)}


def _records(folder: Path) -> list[Path]:
    return [folder / it for it in entries(folder) if it.startswith(records.PREFIX)]
