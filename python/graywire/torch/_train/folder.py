"""The pieces and records that one process keeps for one lineage of snapshots.

Its files may be deleted or damaged at any time, and its file system may be full. None of that is
raised: the folder then holds less, and says so when it is asked.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import shutil
import weakref
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

import numpy as np

from graywire.torch._train.pieces import Bytes, name_of, size_of
from graywire.torch._train.records import PREFIX

_MARK, _LOCK, SPENT = "mark.", "used", "spent."
#: Begins the names of the files that have the steps' digests.
HISTORY = "steps."

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


class Folder:
    def __init__(self, path: Path | None = None) -> None:
        """With no ``path``, it stands for a folder that could not be made, and holds nothing."""
        self.path = path or Path(os.devnull)
        #: The files whose contents were right when they were last written or read.
        self._sound: set[str] = set()
        #: The files that this process has filled or taken, with their inodes. To map one again costs
        #: more than to fill it.
        self._mapped: dict[str, tuple[Bytes, int]] = {}
        self._held = contextlib.ExitStack()
        if path:
            path.mkdir(0o700)
            self._held.enter_context(locking(path))

    def exists(self) -> bool:
        return os.path.exists(self.path / _LOCK)

    def holdings(self, doubted: Collection[str] = ()) -> list[str]:
        """The files that are here and sound. Those that are ``doubted`` are read to make sure."""
        self._sound &= (present := set(self.files()))
        for name in present.intersection(doubted):
            if is_sound(name, self.read(name)):
                self._sound.add(name)
            else:
                self._remove(name)
        return sorted(self._sound)

    def files(self) -> list[str]:
        return [it for it in entries(self.path) if "-" in it and "." not in it]

    def spent_bytes(self) -> int:
        return sum(len(self._mapped[it][0]) for it in self._spent())

    def read(self, name: str) -> Bytes | None:
        return self._mapped[name][0] if self._is_mapped(name) else read(self.path / name)

    def make(self, name: str) -> Bytes | None:
        """Memory for a file, if there is room. It counts once :meth:`filled` has been called."""
        self._remove(name)
        size = size_of(name)
        # A spent piece's pages cost half as much to fill as new ones.
        old = min(self._spent(), key=lambda it: abs(len(self._mapped[it][0]) - size), default="")
        with contextlib.suppress(OSError):
            if self._is_mapped(old):
                self._rename(old, name)
                if len(self._mapped[name][0]) == size:
                    return self._mapped[name][0]
            return self._allocate(name)
        self.drop_spent()
        with contextlib.suppress(OSError):
            return self._allocate(name)
        self._remove(name)
        return None

    def filled(self, name: str) -> None:
        self._sound.add(name)

    def keep(self, names: Collection[str]) -> None:
        """Gives up all other files, records first. Their memory is used again by :meth:`make`."""
        for name in sorted(set(self.files()).difference(names), reverse=True):
            with contextlib.suppress(OSError):
                if name in self._mapped:
                    self._rename(name, f"{SPENT}{self._mapped[name][1]}")
            self._remove(name)

    def drop_spent(self) -> None:
        for name in self._spent():
            self._remove(name)

    def absorb(self, other: Path) -> None:
        """Takes over the sound files of a folder that no member of the job has.

        A paused process of an earlier job may still have it, and then keeps its own links.
        """
        with contextlib.suppress(OSError), locking(other) as is_free:
            mark(self.path, marks(other))
            for name in entries(other):
                data = read(other / name) if "-" in name and name not in self._sound else None
                if data is not None and is_sound(name, data):
                    (os.replace if is_free else os.link)(other / name, self.path / name)
                    self._sound.add(name)
                    if (found := (self.path / name).stat()).st_nlink == 1:
                        self._mapped[name] = data, found.st_ino
                elif name.startswith(HISTORY) and not (self.path / name).exists():
                    (os.replace if is_free else os.link)(other / name, self.path / name)
            if is_free and self.exists():
                shutil.rmtree(other)

    def close(self) -> None:
        self._mapped.clear()
        self._held.close()

    def _spent(self) -> list[str]:
        return [it for it in self._mapped if it.startswith(SPENT)]

    def _is_mapped(self, name: str) -> bool:
        """Whether the file is still the one that was mapped, in full, and in no other folder."""
        with contextlib.suppress(OSError, KeyError):
            (data, inode), found = self._mapped[name], (self.path / name).stat()
            return (found.st_ino, found.st_size, found.st_nlink) == (inode, len(data), 1)
        return False

    def _allocate(self, name: str) -> Bytes:
        with open(self.path / name, "a+b") as file:
            file.truncate(size := size_of(name))
            os.posix_fallocate(file.fileno(), 0, size)
            self._mapped[name] = _map(file.fileno(), size), os.fstat(file.fileno()).st_ino
        return self._mapped[name][0]

    def _rename(self, old: str, new: str) -> None:
        (self.path / old).replace(self.path / new)
        self._mapped[new] = self._mapped.pop(old)

    def _remove(self, name: str) -> None:
        self._sound.discard(name)
        self._mapped.pop(name, None)
        with contextlib.suppress(OSError):
            (self.path / name).unlink()


def entries(path: Path) -> list[str]:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        return sorted(os.listdir(path))
    return []


def read(path: Path) -> Bytes | None:
    """Nothing, if the file is gone or not of the size in its name.

    A process that is short of descriptors or addresses raises, since the file may well be sound.
    """
    gone = FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError, ValueError
    with contextlib.suppress(*gone), open(path, "r+b") as file:
        if 0 < (size := size_of(path.name)) == os.fstat(file.fileno()).st_size:
            return _map(file.fileno(), size)
    return None


def is_sound(name: str, data: Bytes | None) -> bool:
    return data is not None and name_of([data]) == name.removeprefix(PREFIX)


def marks(folder: Path) -> set[str]:
    return {it.removeprefix(_MARK) for it in entries(folder) if it.startswith(_MARK)}


def mark(folder: Path, words: Iterable[str]) -> None:
    """A mark is an empty file, for which even a full file system has room."""
    with contextlib.suppress(OSError):
        for word in words:
            (folder / (_MARK + word)).touch()


def unmark(folder: Path, words: Iterable[str]) -> None:
    for word in words:
        with contextlib.suppress(OSError):
            (folder / (_MARK + word)).unlink()


@contextlib.contextmanager
def locking(folder: Path) -> Iterator[bool]:
    """Gives whether no other process has the folder. This one must not have it already."""
    with open(folder / _LOCK, "w") as file:
        is_free = False
        # Unlike `flock`, this lock does not pass to a data loader's workers.
        with contextlib.suppress(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_free = True
        yield is_free


def _map(descriptor: int, size: int) -> Bytes:
    """Before Python 3.13, its own ``mmap`` keeps a descriptor open for each mapping."""
    access, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | mmap.MAP_POPULATE
    if (address := _libc.mmap(None, size, access, flags, descriptor, 0)) == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    # A data loader's workers would keep the pages after they have been erased.
    _libc.madvise(address, size, mmap.MADV_DONTFORK)
    memory, pid = (ctypes.c_uint8 * size).from_address(address), os.getpid()
    unmap = weakref.finalize(memory, lambda: os.getpid() == pid and _libc.munmap(address, size))
    # A transfer may still be writing there when the interpreter exits.
    unmap.atexit = False
    return np.frombuffer(memoryview(memory), np.uint8)
