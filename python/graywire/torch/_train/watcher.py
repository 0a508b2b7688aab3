"""Erases a run's snapshots after its ranks have ended, once nothing can come back for them.

If the run has no name, each rank that uses its directory, and each launcher that may start one
again, has a file there that is named after its process. A watcher is a small process that outlives
one rank. It locks such a file for as long as that user may come back, which speaks for the user in
other containers too.
"""

import contextlib
import fcntl
import os
import shutil
import subprocess
import sys
import time

#: How long a host keeps its copies for a rank or a launcher that other hosts may be waiting for.
_GRACE_S = 60
#: How long another container's directory must have been idle, if its watchers have been killed.
_IDLE_S = 600
USER = "user."
#: A folder's mark: its process has exited with status 0, after its call had returned.
EXITED = "exited"
#: It stands in that one's place while torchrun waits to hear of the other hosts.
AWAITING = "awaiting"


def user(pid: int) -> str:
    """A name that no other process of this machine ever has, or nothing if this one has ended."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb") as file:
        fields = file.read().rpartition(b")")[2].decode().split()
        if fields[0] != "Z":
            return f"{USER}{pid}.{fields[19]}.{_namespace()}"
    return ""


def erase_if_unused(root: str, is_over: bool = False) -> None:
    """If the run ``is_over``, nobody who has ended is waited for, and its saves are on disk."""
    with contextlib.suppress(OSError, ValueError):
        if os.lstat(root).st_uid != os.getuid():
            return
        if not (names := os.listdir(root)):
            # This fails if a user has come meanwhile.
            os.rmdir(root)
        elif users := [it for it in names if it.startswith(USER)]:
            is_unused = not any(_may_need(root, it, is_over) for it in users)
            if is_unused and (is_over or _write_out(root, names)):
                shutil.rmtree(root, ignore_errors=True)
        # A job that writes records of version 1 has no such files, and locks the directory.
        elif not _is_locked(root, fcntl.LOCK_EX):
            shutil.rmtree(root, ignore_errors=True)


def _write_out(root: str, names: list[str], joins: bool = False) -> bool:
    """Whether the disk now has all that this host had of any checkpoint that was only in memory."""
    if not any(it.startswith("call.checkpoint_") for it in names):
        return True
    program = f"import sys, graywire.torch.checkpoint._rescue as it; it.main(sys.argv[1], {joins})"
    return not subprocess.call([sys.executable, "-c", program, root], stdin=subprocess.DEVNULL)


def _may_need(root: str, name: str, is_over: bool) -> bool:
    if name.endswith(f".{_namespace()}"):
        return is_running(name) or (not is_over and _is_locked(f"{root}/{name}"))
    changed = max(os.stat(f"{root}/{it}").st_mtime for it in os.listdir(root))
    return _is_locked(f"{root}/{name}") or time.time() < changed + _IDLE_S


def _namespace() -> int:
    return os.stat("/proc/self/ns/pid").st_ino


def pid_of(name: str) -> int:
    return int(name.split(".")[1])


def is_running(name: str) -> bool:
    return user(pid_of(name)) == name


def has_ended(name: str) -> bool:
    """That cannot be known of another container's process."""
    return name.endswith(f".{_namespace()}") and not is_running(name)


def _is_locked(path: str, against: int = fcntl.LOCK_SH) -> bool:
    try:
        with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stack:
            stack.callback(os.close, file := os.open(path, os.O_RDONLY))
            fcntl.flock(file, against | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


def _watch(root: str, size: int, rank: str, launcher: str) -> None:
    """``size`` is the job's, or 0 if a launcher that came back would not find this directory.

    The standard input is the rank's file, which is locked already.
    """
    lock = sys.stdin.fileno()
    # A job that writes records of version 1 erases any directory that is not locked.
    fcntl.flock(os.open(root, os.O_RDONLY), fcntl.LOCK_SH)
    if launcher:
        _await_end(root, rank, 0)
        fcntl.flock(lock, fcntl.LOCK_UN)
        # One watcher is enough for a launcher, however often that restarts its ranks.
        turn = os.open(f"{root}/watched.{launcher}", os.O_RDONLY)
        try:
            fcntl.flock(turn, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            # If that one is about to end, it may have found this rank still there.
            if is_running(launcher):
                return
            fcntl.flock(turn, fcntl.LOCK_EX)
            size = 0
        fcntl.flock(lock := os.open(f"{root}/{launcher}", os.O_RDONLY), fcntl.LOCK_EX)
        # The next run may begin on other hosts, long before these copies are erased.
        _await_end(root, launcher, 0)
        _write_out(root, os.listdir(root))
    _await_end(root, launcher or rank, size)
    if launcher:
        # It has not joined the pieces, or it would have erased this directory.
        _write_out(root, os.listdir(root), joins=True)
    fcntl.flock(lock, fcntl.LOCK_UN)
    erase_if_unused(root)


def _await_end(root: str, name: str, size: int) -> None:
    """Raises if the user's file is removed, since nothing is then left to watch."""
    ends_at = time.monotonic() + _GRACE_S
    while os.stat(f"{root}/{name}"):
        if is_running(name):
            ends_at = time.monotonic() + _GRACE_S
        # If every rank of the job was on this host, nobody elsewhere can be waiting.
        elif time.monotonic() > ends_at or _count_ranks(root) >= size:
            return
        time.sleep(0.1)


def _count_ranks(root: str) -> int:
    return len({it.split(".")[2] for it in os.listdir(root) if it.startswith("call.")})


def _await_exits(root: str, launcher: str, lineage: str, link: str) -> None:
    """For a named run under torchrun, which finds the marks by the ``link`` (_last_barrier.py)."""

    def folders() -> list[str]:
        return [f"{root}/{it}" for it in os.listdir(root) if it.startswith(f"call.{lineage}.")]

    try:
        while folders() and is_running(launcher):
            time.sleep(0.1)
    finally:
        with contextlib.suppress(OSError):
            os.remove(link)
    if all(os.path.exists(f"{it}/mark.{EXITED}") for it in folders()):
        for folder in folders():
            shutil.rmtree(folder, ignore_errors=True)
        os.rmdir(root)


if __name__ == "__main__":
    with contextlib.suppress(OSError):
        if sys.argv[2] == "users":
            _watch(sys.argv[1], int(sys.argv[3]), *sys.argv[4:])
        else:
            _await_exits(sys.argv[1], *sys.argv[3:])
