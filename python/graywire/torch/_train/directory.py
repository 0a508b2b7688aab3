"""A run's private directory on one host, which has a folder for each process and lineage.

A lineage is the snapshots that one call of ``train`` has made since it last ran ``start``, through
any number of restarts. docs/internals/snapshots.md has the layout, and says when a directory is erased.
"""

import contextlib
import fcntl
import hashlib
import os
import re
import secrets
import shutil
import stat
import subprocess
import sys
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

from graywire import _last_barrier, _lease
from graywire.torch._train import runs, watcher
from graywire.torch._train.folder import Folder, entries, locking
from graywire.torch._train.headroom import headroom

NAMED, UNNAMED = "graywire-named-", "graywire-run-"
#: The lineage of all folders of version 1, whose names gave only a rank.
_FIRST_VERSION = "1"


class Directory:
    def __init__(self, memory: str | os.PathLike[str], job: str, rank: int, size: int) -> None:
        self.base, self.name, self.launch = Path(memory).absolute(), runs.name(), runs.launch()
        self.rank, self.size = rank, size
        self.stem = stem_of(self.launch.run or job)
        self.root = self.base / self.stem
        #: Why the last folder could not be made, if it could not.
        self.trouble = ""
        self.folders: dict[str, Folder] = {}
        #: The run's directories, by inode. Records are pickles, so each is reached only through the
        #: descriptor by which it was found to be private.
        self._opened: dict[int, int] = {}
        self._watchers: list[subprocess.Popen[bytes]] = []
        for other in entries(self.base):
            if other.startswith(UNNAMED) and not other.startswith(self.stem):
                watcher.erase_if_unused(str(self.base / other))
        # From now on no watcher of an earlier rank erases what this one has yet to look at.
        with contextlib.suppress(OSError):
            self._enter()

    def folder(self, lineage: str) -> Folder:
        """This process's. It is made again if it has been deleted."""
        if lineage not in self.folders or not self.folders[lineage].exists():
            if old := self.folders.get(lineage):
                old.close()
            try:
                name = f"call.{lineage}.{self.rank}.{secrets.token_hex(4)}"
                self.folders[lineage], self.trouble = Folder(self._enter() / name), ""
            except OSError as error:
                self.folders[lineage], self.trouble = Folder(), str(error)
            if old:
                self.folders[lineage].absorb(old.path)
        return self.folders[lineage]

    def all_folders(self) -> list[tuple[str, int, Path]]:
        """Those of every process, living or not, as :func:`folders_in` gives them."""
        return [it for _, root in self._roots() if root for it in folders_in(root)]

    def room(self, slack: int = 0) -> int:
        """The bytes that files may take, if they leave ``slack`` of the file system free."""
        with contextlib.suppress(OSError):
            free = 0 if self.trouble else max(shutil.disk_usage(self.base).free - slack, 0)
            return int(min(free, headroom(self.base)))
        return 0

    def erase(
        self,
        lineages: Collection[str],
        even_if_held: bool = False,
        is_needed: Callable[[str], bool] = lambda _: False,
    ) -> None:
        """``is_needed`` is asked of another process's folder, once nothing can be added to it."""
        own = {it.path.name for it in self.folders.values()}
        for lineage in self.folders.keys() & lineages:
            self.folders.pop(lineage).close()
        for lineage, _, path in self.all_folders() if lineages else ():
            if lineage in lineages:
                with contextlib.suppress(OSError), locking(path) as is_free:
                    if (is_free or even_if_held) and (path.name in own or not is_needed(lineage)):
                        shutil.rmtree(path, ignore_errors=True)

    def erase_after_launcher(self, lineage: str) -> None:
        """Unless some rank of this host has by then not exited in good order, or of another."""
        with contextlib.suppress(OSError):
            link = _last_barrier.announce(watcher.pid_of(self.launch.launcher), self.root, lineage)
            self._start_watcher("exits", self.launch.launcher, lineage, str(link))

    def close(self) -> None:
        """Other processes may then take the folders. A directory that has none left goes."""
        for folder in self.folders.values():
            folder.drop_spent()
            if folder.exists() and not folder.files():
                shutil.rmtree(folder.path, ignore_errors=True)
            folder.close()
        self.folders.clear()
        # Other jobs of one launcher may be about to use its directory, which its watcher erases.
        for path, root in self._roots() if self.name or not self.launch.run else ():
            if root and not folders_in(root):
                with contextlib.suppress(OSError):
                    path.rmdir() if self.name else shutil.rmtree(path, ignore_errors=True)
        while self._opened:
            os.close(self._opened.popitem()[1])
        while self._watchers and not os.path.exists(self.root):
            (process := self._watchers.pop()).kill()
            process.wait()

    def _roots(self) -> Iterator[tuple[Path, Path | None]]:
        """This user's directories of the run, each with the way into it if it is private."""
        for path in (self.base / it for it in entries(self.base) if it.startswith(self.stem)):
            try:
                descriptor = os.open(path, os.O_PATH | os.O_NOFOLLOW)
            except FileNotFoundError:
                continue
            found = os.fstat(descriptor)
            is_own = found.st_uid == os.getuid() and stat.S_ISDIR(found.st_mode)
            if not is_own or self._opened.setdefault(found.st_ino, descriptor) != descriptor:
                os.close(descriptor)
            if is_own:
                way = Path(f"/proc/self/fd/{self._opened[found.st_ino]}")
                yield path, None if found.st_mode & 0o077 else way

    def _enter(self) -> Path:
        self.base.mkdir(0o700, parents=True, exist_ok=True)
        # A directory that can be made but not listed would never be found again.
        os.listdir(self.base)
        while True:
            # Another process may erase a directory for as long as it is empty.
            with contextlib.suppress(FileNotFoundError):
                for path, root in self._roots():
                    self.root = path
                    if not root:
                        raise PermissionError(f"{self.root} is not private to this user")
                    _lease.tell("keeps", str(self.root))
                    if not self.name:
                        self._register(root)
                    return root
            self._make_root()

    def _make_root(self) -> None:
        try:
            (self.base / self.stem).mkdir(0o700)
        except FileExistsError:
            if not any(self._roots()):
                # Another user has taken the name, and cannot guess this one.
                (self.base / f"{self.stem}-{secrets.token_hex(8)}").mkdir(0o700)

    def _register(self, root: Path) -> None:
        """Enters this process and its launcher as users, and starts their watcher."""
        if (root / (own := watcher.user(os.getpid()))).exists():
            return
        launcher = self.launch.launcher
        size = self.size if self.launch.is_graywires or not launcher else 0
        with open(root / own, "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            for name in (launcher, f"watched.{launcher}") if launcher else ():
                (root / name).touch()
            self._start_watcher("users", str(size), own, launcher, stdin=lock)

    def _start_watcher(self, *arguments: str, stdin: Any = subprocess.DEVNULL) -> None:
        command = [sys.executable, "-IS", watcher.__file__, str(self.root), *arguments]
        mute: Any = dict.fromkeys(("stdout", "stderr"), subprocess.DEVNULL)
        options = {"stdin": stdin, "start_new_session": True, "cwd": "/", **mute}
        self._watchers.append(subprocess.Popen(command, **options))


def stem_of(unnamed: str) -> str:
    """How the names of this run's directories begin. ``unnamed`` stands in if it has no name."""
    run = repr((os.getuid(), runs.name() or unnamed)).encode()
    return (NAMED if runs.name() else UNNAMED) + hashlib.sha256(run).hexdigest()[:32]


def folders_in(root: Path) -> list[tuple[str, int, Path]]:
    """Each folder's lineage, the rank that made it, and its path."""
    pattern = r"(?:call\.(\w+)\.)?(\d+)(?:\.\w+)?"
    found = (re.fullmatch(pattern, it) for it in entries(root))
    return [(it[1] or _FIRST_VERSION, int(it[2]), root / it[0]) for it in found if it]


def how_to_resume(root: Path | str) -> str:
    return (
        f"the run's snapshots stay in {root}, on each of its hosts. To resume it, start the same "
        "command with the same GRAYWIRE_RUN. To give it up, remove that directory on each"
    )
