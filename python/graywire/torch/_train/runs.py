"""Which run a process is of, and which of its launcher's attempts."""

import contextlib
import os
from pathlib import Path
from typing import NamedTuple

from graywire.torch._train import watcher


class Launch(NamedTuple):
    """Under no launcher that is known to restart its ranks, every field is empty."""

    #: A name that only this run has, in all of its attempts.
    run: str = ""
    #: The launcher's process on this host, as :func:`watcher.user` names it.
    launcher: str = ""
    #: The process that the launcher started: this one, or a wrapper that may run several programs.
    worker: int = 0
    #: Whether it is ``graywire.run``, which says how a run ends, and joins it again if restarted.
    is_graywires: bool = False


def name() -> str | None:
    return os.environ.get("GRAYWIRE_RUN") or None


def machine() -> str:
    """What may be lost as one. Pods of one kernel are, unless the user has named their servers."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    server = os.environ.get("GRAYWIRE_SERVER") or boot
    # So begin the names that `graywire.run` makes up.
    return boot if server.startswith(boot) else server


def restarts() -> int:
    """How many jobs the launcher has started before this one."""
    count = os.environ.get("TORCHELASTIC_RESTART_COUNT", "")
    return int(count) if count.isdecimal() else 0


def launch() -> Launch:
    if own := os.environ.get("GRAYWIRE_SUPERVISOR"):
        pid, run, *_ = own.split(" ")
        return Launch(run, watcher.user(int(pid)), _first_with("GRAYWIRE_SUPERVISOR"), True)
    # torchrun sets this to nothing if it keeps no logs.
    if "TORCHELASTIC_ERROR_FILE" in os.environ:
        worker = _first_with("TORCHELASTIC_ERROR_FILE")
        if agent := watcher.user(_parent(worker)):
            boot = Path("/proc/sys/kernel/random/boot_id").read_text()
            return Launch(f"{agent} {boot}", agent, worker)
    return Launch()


def variables(pid: int) -> dict[str, str]:
    """Those that a process was started with."""
    with contextlib.suppress(OSError):
        entries = os.fsdecode(Path(f"/proc/{pid}/environ").read_bytes()).split("\0")
        return {key: value for key, _, value in (it.partition("=") for it in entries)}
    return {}


def _first_with(variable: str) -> int:
    """The earliest of this process and its ancestors that was given the variable."""
    pid = os.getpid()
    while variables(parent := _parent(pid)).get(variable) == os.environ[variable]:
        pid = parent
    return pid


def _parent(pid: int) -> int:
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1])
    return 0
