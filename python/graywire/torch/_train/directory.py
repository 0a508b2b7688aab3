"""One process's snapshots, in a private directory that is named after the run and ends with it.

| The run is | Its snapshots outlive | and are erased, if ``train`` has not returned, |
|---|---|---|
| ``GRAYWIRE_RUN``, if that is set | Any start | never |
| One life of torchrun or ``graywire.run`` | That launcher's restarts | when the launcher exits |
| Otherwise one job | Any rank, while one survives | after the host's last rank has exited |

Whoever uses a run's directory holds a shared lock on it, and one that nobody holds may be erased. A
watcher (watcher.py) outlives each rank, and holds the lock for as long as the run may come back.
"""

import contextlib
import fcntl
import hashlib
import itertools
import mmap
import os
import pickle
import shutil
import subprocess
import sys
from collections.abc import Collection
from pathlib import Path
from typing import Any

import numpy as np

from graywire import Communicator, _lease
from graywire.torch._train import watcher
from graywire.torch._train.pieces import Bytes, name_of, size_of


class Directory:
    def __init__(
        self, memory: str | os.PathLike[str], job: str, call: int, world: Communicator
    ) -> None:
        base, name = Path(memory).absolute(), os.environ.get("GRAYWIRE_RUN")
        base.mkdir(0o700, parents=True, exist_ok=True)
        for other in base.glob("graywire-run-*"):
            watcher.erase_if_unheld(str(other))
        pid, launch = _launcher()
        if call > 1:
            # A script that is started again may skip calls, so no later call is known to be the same.
            name, pid, launch = None, 0, ""
        digest = hashlib.sha256(repr((os.getuid(), name or launch or job)).encode()).hexdigest()
        self.root = base / f"graywire-{'named' if name else 'run'}-{digest[:32]}"
        #: The files that this process has filled, by name. To map one again costs more than to fill it.
        self.mapped: dict[str, Bytes] = {}
        with contextlib.ExitStack() as stack:
            stack.callback(self.mapped.clear)
            lock = _hold(self.root)
            stack.callback(os.close, lock)
            # Records are pickles, so nobody may put another directory in the place of this one.
            self.path = _claim(Path(f"/proc/self/fd/{lock}"), world.rank, stack)
            command = [sys.executable, "-IS", watcher.__file__, str(self.root)]
            command += map(str, (lock, os.getpid(), pid, world.size))
            mute: Any = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)
            self.watcher = None
            if not name:
                _lease.tell("keeps", str(self.root))
                self.watcher = subprocess.Popen(
                    command, pass_fds=[lock], start_new_session=True, cwd="/", **mute
                )
            self.close = stack.pop_all().close

    def verify(self) -> tuple[list[str], Any]:
        """The pieces that are here and undamaged, and the newest record."""
        held, records = [], []
        for file in self.path.glob("*-*"):
            data = self.read(file.name) if file.stat().st_size else np.empty(0, np.uint8)
            if name_of([data]) != file.name.removeprefix("record-"):
                self._remove(file)
            elif file.name.startswith("record-"):
                records.append(pickle.loads(data.data))
            else:
                held.append(file.name)
        return held, max(records, default=None)

    def room(self) -> tuple[int, int]:
        """The bytes that are free, and those that this process holds."""
        used = sum(it.stat().st_size for it in self.path.iterdir())
        return shutil.disk_usage(self.path).free, used

    def read(self, name: str) -> Bytes:
        return _map(self.path / name)

    def make(self, name: str) -> Bytes:
        """Memory for a piece. Until that has been filled, :meth:`verify` takes it for damaged."""
        size, file = size_of(name), self.path / name
        # A spent piece's pages cost half as much to fill as new ones.
        spent = (it for it in self.mapped if it.startswith("spent."))
        if old := min(spent, key=lambda it: abs(len(self.mapped[it]) - size), default=None):
            (self.path / old).replace(file)
            self.mapped[name] = self.mapped.pop(old)
        if not old or len(self.mapped[name]) != size:
            self.mapped.pop(name, None)
            with open(file, "ab") as opened:
                opened.truncate(size)
                os.posix_fallocate(opened.fileno(), 0, size)
            self.mapped[name] = _map(file)
        return self.mapped[name]

    def keep(self, record: Any, names: Collection[str]) -> None:
        """Writes the record, and then gives up all else but these pieces."""
        data = pickle.dumps(record)
        name = f"record-{name_of([np.frombuffer(data, np.uint8)])}"
        if record and not (self.path / name).exists():
            (self.path / name).write_bytes(data)
        for file in self.path.glob("spent.*"):
            self._remove(file)
        for at, file in enumerate(list(self.path.glob("*-*"))):
            if file.name == name or file.name in names:
                continue
            if file.name in self.mapped:
                self.mapped[f"spent.{at}"] = self.mapped.pop(file.name)
                file.replace(self.path / f"spent.{at}")
            else:
                file.unlink()

    def _remove(self, file: Path) -> None:
        self.mapped.pop(file.name, None)
        file.unlink()

    def erase(self) -> None:
        shutil.rmtree(self.root, ignore_errors=True)
        if self.watcher:
            self.watcher.kill()
            self.watcher.wait()


def _map(file: Path) -> Bytes:
    with open(file, "r+b") as opened:
        mapped = mmap.mmap(opened.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE)
    # A data loader's workers would keep the pages after they have been erased.
    mapped.madvise(mmap.MADV_DONTFORK)
    return np.frombuffer(mapped, np.uint8)


def _hold(root: Path) -> int:
    while True:
        root.mkdir(0o700, exist_ok=True)
        # Another process may find it unheld, and erase it, until the lock is taken.
        with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stack:
            stack.callback(os.close, lock := os.open(root, os.O_DIRECTORY | os.O_NOFOLLOW))
            if (found := os.fstat(lock)).st_uid != os.getuid() or found.st_mode & 0o077:
                raise PermissionError(f"{root} is not private to this user")
            fcntl.flock(lock, fcntl.LOCK_SH)
            if os.path.samestat(root.stat(), found):
                stack.pop_all()
                return lock


def _claim(root: Path, rank: int, stack: contextlib.ExitStack) -> Path:
    """A place that no living process has: this rank's, or another's if a restart has renumbered them."""
    left = sorted(it.name for it in root.iterdir() if (it / "used").exists())
    names = [str(rank)] * (str(rank) in left) + left + [str(rank)]
    for name in itertools.chain(names, (f"{rank}.{it}" for it in itertools.count())):
        (root / name).mkdir(0o700, exist_ok=True)
        file = stack.enter_context(open(root / name / "used", "w"))  # noqa: SIM115
        # Unlike `flock`, this lock does not pass to a data loader's workers.
        with contextlib.suppress(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            break
    return root / name


def _launcher() -> tuple[int, str]:
    """The process that restarts this one, if one is known, and a name that only its ranks have."""
    if own := os.environ.get("GRAYWIRE_SUPERVISOR"):
        return int(own.split()[0]), own
    # torchrun makes a directory with a random name, and in that one for each attempt and rank.
    if not (file := os.environ.get("TORCHELASTIC_ERROR_FILE")):
        return 0, ""
    pid, mark = os.getppid(), f"TORCHELASTIC_ERROR_FILE={file}\0".encode()
    with contextlib.suppress(OSError):
        while mark in Path(f"/proc/{pid}/environ").read_bytes():
            pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
        return pid, f"{pid} {file.rsplit('/', 3)[0]}"
    return 0, ""
