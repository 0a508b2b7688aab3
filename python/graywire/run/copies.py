"""A launcher's part in the life of its host's snapshots."""

import contextlib
import os
import shutil
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from graywire.torch._train import runs, watcher
from graywire.torch._train.directory import NAMED, folders_in, how_to_resume, stem_of
from graywire.torch._train.folder import entries, mark, marks
from graywire.torch._train.lineages import LEFT, QUIT, RETURNED, records_in
from graywire.torch._train.records import PREFIX

_USUAL = Path("/dev/shm")
#: A launcher cannot know a script's `memory`, so each leaves the next one a link to the directory.
_LINK = "graywire-at-"


class Kept(NamedTuple):
    #: When a record was last written, and the furthest step of a first call's. Both are 0 if none.
    at: float = 0.0
    step: int = 0
    #: How many ranks have made that one.
    ranks: int = 0


class Copies:
    """The directories in which this host's ranks have kept snapshots."""

    def __init__(self) -> None:
        self.roots: set[Path] = set()

    def note(self, detail: str) -> None:
        """Takes what a rank has sent with the word ``keeps``."""
        self.roots.add(root := Path(detail))
        if root.parent != _USUAL:
            with contextlib.suppress(OSError):
                (_USUAL / f"{_LINK}{root.name}-{zlib.crc32(bytes(root)):x}").symlink_to(root)

    def note_exits(self) -> None:
        """All ranks have exited with 0. No peer may hear of that before the snapshots say so."""
        for root in self.roots:
            for _, _, path in folders_in(root):
                mark(path, [watcher.EXITED] * (RETURNED in marks(path)))

    def note_signal(self) -> None:
        """The ranks are asked to end. They may save on that, however they then exit."""
        self._mark_snapshots(QUIT)

    def note_leaving(self) -> None:
        """A job has loaded the run without this host. One that uses the copies takes the mark off."""
        self._mark_snapshots(LEFT)

    def end(self, *, is_over: bool, is_well: bool, is_outrun: bool = False) -> str:
        """Call this once the ranks are dead. Returns what the user should be told, if anything.

        Args:
            is_over: No job of this run can follow, or none can need this host.
            is_well: Every rank of the run has exited with 0.
            is_outrun: ``train`` has returned in a last job that this host was not in.
        """
        words = []
        for root in sorted(self.roots):
            if root.name.startswith(NAMED):
                if is_well:
                    _erase_finished(root, is_outrun)
                words += [how_to_resume(root)] if folders_in(root) else []
            elif is_over or is_well:
                with contextlib.suppress(OSError):
                    (root / watcher.user(os.getpid())).unlink()
                watcher.erase_if_unused(str(root), is_over=True)
        _remove_dead_links()
        return "; ".join(words)

    def _mark_snapshots(self, word: str) -> None:
        for root in self.roots:
            for _, _, path in folders_in(root):
                mark(path, [word] * any(it.startswith(PREFIX) for it in entries(path)))


def last_kept(memory: Path | None = None, run: str = "") -> Kept:
    """What this host has of the run that ``GRAYWIRE_RUN`` names, or else of the launchers' ``run``."""
    memory, at, furthest = memory or _USUAL, 0.0, (0, 0)
    for name in entries(memory) if runs.name() or run else ():
        with contextlib.suppress(OSError):
            is_wanted = name.removeprefix(_LINK).startswith(stem_of(run))
            for folder in _private_folders(memory / name) if is_wanted else ():
                at = max([at, *(it.stat().st_mtime for it in folder.glob(f"{PREFIX}*"))])
                # A call that has returned is not worth the job that may have followed it.
                if RETURNED not in marks(folder):
                    firsts = (it for it in records_in(folder) if it.is_first)
                    furthest = max([furthest, *((it.step, len(it.members)) for it in firsts)])
    return Kept(at, *furthest)


def _private_folders(path: Path) -> Iterator[Path]:
    """Records are pickles, so they are read through the descriptor that was found to be private."""
    descriptor = os.open(path, os.O_PATH)
    try:
        found = os.fstat(descriptor)
        if path.lstat().st_uid == found.st_uid == os.getuid() and not found.st_mode & 0o077:
            folders = [it for _, _, it in folders_in(Path(f"/proc/self/fd/{descriptor}"))]
            users = (x for it in folders for x in marks(it) if x.startswith(watcher.USER))
            # Several launchers may share a machine, and its living ranks search all of it.
            yield from () if any(map(watcher.is_running, users)) else folders
    finally:
        os.close(descriptor)


def _remove_dead_links() -> None:
    for path in (_USUAL / it for it in entries(_USUAL) if it.startswith(_LINK)):
        with contextlib.suppress(OSError):
            if path.lstat().st_uid == os.getuid() and not path.exists():
                path.unlink()


def _erase_finished(root: Path, is_outrun: bool) -> None:
    """A script that is out of time may leave ``train`` early, exit with 0, and mean to go on."""
    folders = folders_in(root)
    finished = {lineage for lineage, _, path in folders if RETURNED in marks(path)}
    finished |= {lineage for lineage, _, path in folders if is_outrun and any(records_in(path))}
    for lineage, _, path in folders:
        if lineage in finished:
            shutil.rmtree(path, ignore_errors=True)
    with contextlib.suppress(OSError):
        root.rmdir()
