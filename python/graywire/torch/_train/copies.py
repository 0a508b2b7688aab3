"""A launcher's part in the life of its host's snapshots."""

import contextlib
import os
import shutil
from pathlib import Path

from graywire.torch._train import runs, watcher
from graywire.torch._train.directory import NAMED, folders_in, how_to_resume, stem_of
from graywire.torch._train.folder import entries, marks
from graywire.torch._train.lineages import RETURNED
from graywire.torch._train.records import PREFIX


class Copies:
    """The directories in which this host's ranks have kept snapshots."""

    def __init__(self) -> None:
        self._roots: set[Path] = set()

    def note(self, detail: str) -> None:
        """Takes what a rank has sent with the word ``keeps``."""
        self._roots.add(Path(detail))

    def end(self, *, is_over: bool, is_well: bool) -> str:
        """Call this once the ranks are dead. Returns what the user should be told, if anything.

        Args:
            is_over: No job of this run can follow, or none can need this host.
            is_well: Every rank of the run has exited with 0.
        """
        words = []
        for root in sorted(self._roots):
            if root.name.startswith(NAMED):
                if is_well:
                    _erase_finished(root)
                words += [how_to_resume(root)] if folders_in(root) else []
            elif is_over or is_well:
                with contextlib.suppress(OSError):
                    (root / watcher.user(os.getpid())).unlink()
                watcher.erase_if_unused(str(root), is_over=True)
        return "; ".join(words)


def last_kept(memory: Path = Path("/dev/shm")) -> float:
    """When this host last wrote a record of the run that ``GRAYWIRE_RUN`` names, or else 0."""
    times = [0.0]
    for name in entries(memory) if runs.name() else ():
        with contextlib.suppress(OSError):
            if name.startswith(stem_of("")) and (memory / name).lstat().st_uid == os.getuid():
                times += [it.stat().st_mtime for it in (memory / name).glob(f"*/{PREFIX}*")]
    return max(times)


def _erase_finished(root: Path) -> None:
    """A script that is out of time may leave ``train`` early, exit with 0, and mean to go on."""
    folders = folders_in(root)
    finished = {lineage for lineage, _, path in folders if RETURNED in marks(path)}
    for lineage, _, path in folders:
        if lineage in finished:
            shutil.rmtree(path, ignore_errors=True)
    with contextlib.suppress(OSError):
        root.rmdir()
