"""A launcher's part in the life of its host's checkpoints in memory.

It does not judge which copies are the last. Whenever a job ends or is in doubt, and before the
launcher exits, every piece here that its folder lacks is written there.
"""

import contextlib
import logging
import math
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from graywire import GraywireError
from graywire.run import copies
from graywire.torch._train import watcher
from graywire.torch._train.directory import NAMED, UNNAMED, stem_of
from graywire.torch._train.folder import entries
from graywire.torch.checkpoint import _mounts, _rescue

_log = logging.getLogger("graywire.run")

_RETRY_S = 2


class Saves:
    def __init__(self, patience_s: float) -> None:
        #: How long a write may fail before a job that has those pieces stops waiting for it.
        self._patience_s, self._stuck_at = patience_s, math.inf
        self._run, self._losses = "", 0
        #: The run's directories that ranks have used.
        self._roots: frozenset[Path] = frozenset()
        #: The folders whose saves have been only in memory, and whether these ranks have saved there.
        self._folders: dict[Path, bool] = {}
        #: How often a write has been asked for, and up to which of those it has been tried and done.
        self._asked = self._tried = self._done = 0
        self._wake, self._turn, self._trouble = threading.Event(), threading.Lock(), ""
        threading.Thread(target=self._serve, daemon=True).start()

    @property
    def is_writing(self) -> bool:
        return self._tried < self._asked

    @property
    def is_written(self) -> bool:
        """Whether the folders have all that this host had when a write was last asked for."""
        return self._done == self._asked

    @property
    def is_stuck(self) -> bool:
        """Whether writes have long failed, though only of pieces that this host's ranks find."""
        return not self.is_writing and time.monotonic() > self._stuck_at

    def count_losses(self) -> int:
        """How often a directory has vanished, as when systemd empties /dev/shm."""
        gone = {it for it in self._roots if not os.path.exists(it)}
        self._roots, self._losses = self._roots - gone, self._losses + len(gone)
        return self._losses

    def note_root(self, root: str) -> None:
        self._roots |= {Path(root)}

    def note_folder(self, folder: str, has_saved: bool) -> None:
        self._folders[Path(folder)] = has_saved or self._folders.get(Path(folder), False)

    def write_out(self, run: str) -> None:
        """Returns at once, since the next job need not wait for the disk."""
        self._run, self._asked = run, self._asked + 1
        self._wake.set()

    def end(self) -> str:
        """Call this once the ranks are dead. Returns why a save is still only in memory, if one is."""
        # It is never released: the directories are about to be erased.
        self._turn.acquire()
        # An earlier run's copies stay in any case, and are no failure of this one.
        if trouble := self._write()[0]:
            return trouble
        for root in filter(self._is_own, self._directories()):
            self._folders = dict.fromkeys(_rescue.copies_in(root), False) | self._folders
        return ""

    def join(self, is_final: bool) -> None:
        """Makes checkpoints of the pieces, once no launcher of the run is going on.

        Args:
            is_final: The run has ended well or failed, so no requeue can be saving already.
        """
        for folder, has_saved in self._folders.items():
            try:
                if _rescue.join(folder, self._run, may_interrupt=has_saved and is_final):
                    _log.info("the last save of %s is now its checkpoint on disk", folder)
            except (OSError, GraywireError) as error:
                _log.warning("only a Reader can load the last save of %s: %s", folder, error)

    def _serve(self) -> None:
        while self._wake.wait():
            self._wake.clear()
            asked = self._asked
            with self._turn:
                try:
                    own, left = self._write()
                except Exception as error:
                    # The launcher would otherwise wait for this thread for ever.
                    own, left = f"the checkpoints in memory could not be searched: {error!r}", ""
            stuck_at = min(self._stuck_at, time.monotonic() + self._patience_s)
            self._stuck_at = stuck_at if own and not left else math.inf
            if (trouble := own or left) and trouble != self._trouble:
                _log.error("%s. Trying again", trouble)
            self._trouble, self._done, self._tried = (
                trouble,
                self._done if trouble else asked,
                asked,
            )
            if trouble:
                self._wake.wait(_RETRY_S)
                self._wake.set()

    def _write(self) -> tuple[str, str]:
        """Returns why this run's pieces could not be written, and why an earlier run's."""
        own = left = ""
        for root in self._directories():
            for folder, paths in _rescue.copies_in(root).items():
                try:
                    began = time.monotonic()
                    if size := _rescue.write_out(folder, paths):
                        words = "wrote %.1f MB of the last save to %s, in %.1f s"
                        _log.info(words, size / 1e6, folder, time.monotonic() - began)
                except (OSError, GraywireError) as error:
                    words = f"the last save of {folder} is only in {root.resolve()}: {error}"
                    if self._is_own(root):
                        own = words
                    # No rank here can be waiting for a folder that this host does not see.
                    elif not isinstance(error, _mounts.OutOfSight):
                        left = words
        return own, left

    def _is_own(self, root: Path) -> bool:
        """A script may give its run a name of which the launcher knows nothing."""
        is_used = (root := root.resolve()) in {it.resolve() for it in self._roots}
        return is_used or root.name.startswith(stem_of(self._run))

    def _directories(self) -> Iterator[Path]:
        """This run's, and those of unnamed runs whose launchers were killed, which nothing else loads.

        Each is given by the descriptor through which it was found to be private.
        """
        seen = set()
        for path in *self._roots, *(copies._USUAL / it for it in entries(copies._USUAL)):
            if NAMED not in path.name and UNNAMED not in path.name:
                continue
            with contextlib.ExitStack() as stack:
                try:
                    stack.callback(os.close, descriptor := os.open(path, os.O_PATH))
                    found, owner = os.fstat(descriptor), path.lstat().st_uid
                except OSError:
                    continue
                root, key = Path(f"/proc/self/fd/{descriptor}"), (found.st_dev, found.st_ino)
                is_private = owner == found.st_uid == os.getuid() and not found.st_mode & 0o077
                if is_private and key not in seen and (self._is_own(root) or _is_left(root)):
                    seen.add(key)
                    yield root


def _is_left(root: Path) -> bool:
    users = [it for it in entries(root) if it.startswith(watcher.USER)]
    return bool(users) and not any(map(watcher.is_running, users))
