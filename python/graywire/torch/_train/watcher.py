"""A small process that erases a run's snapshots if its ranks are killed and do not come back."""

import contextlib
import fcntl
import os
import shutil
import sys
import time

#: With no launcher to watch, how long a host keeps its copies for a replacement that others wait for.
_GRACE_S = 60


def erase_if_unheld(root: str) -> None:
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, lock := os.open(root, os.O_DIRECTORY | os.O_NOFOLLOW))
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.fstat(lock).st_uid == os.getuid():
            shutil.rmtree(root)


def _watch(root: str, lock: int, rank: int, launcher: int, size: int) -> None:
    ends_at = None
    # One watcher is enough for a launcher, however often that restarts its ranks.
    if launcher:
        try:
            fcntl.flock(
                os.open(f"{root}/watched", os.O_CREAT, 0o600), fcntl.LOCK_EX | fcntl.LOCK_NB
            )
        except OSError:
            return
    while os.path.exists(root) and (os.getppid() == rank or _is_running(launcher)):
        time.sleep(0.1)
    # If every rank of the job was on this host, no survivor elsewhere can be waiting.
    while not launcher and os.path.exists(root) and len(os.listdir(root)) < size:
        if time.monotonic() > (ends_at := ends_at or time.monotonic() + _GRACE_S):
            break
        time.sleep(0.1)
    # A data loader's workers may still have this descriptor, so it is not enough to close it.
    fcntl.flock(lock, fcntl.LOCK_UN)
    erase_if_unheld(root)


def _is_running(pid: int) -> bool:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat") as file:
        return file.read().rpartition(")")[2].split()[0] != "Z"
    return False


if __name__ == "__main__":
    _watch(sys.argv[1], *map(int, sys.argv[2:]))
