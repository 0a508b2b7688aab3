"""Training that outlives lost ranks and hosts: every rank rebuilds, loads a snapshot and replays.

A snapshot is taken before one step, and commits after it. Three rules govern a recovery from one:
it misses on any doubt (judge.py), yields to a later checkpoint (precedence.py), and never
contradicts a step that has ended (history.py).
"""

import os
import sys
from collections.abc import Callable

from graywire import _lease
from graywire.torch import _job
from graywire.torch._train.agreement import Refused
from graywire.torch._train.loop import _Training
from graywire.torch._train.session import Run
from graywire.torch._train.snapshots import Snapshots

__all__ = ["Refused", "Run", "train"]

#: How many calls of ``train`` this process has made, and the last one's snapshots.
_calls = 0
_last: Snapshots | None = None


def train(
    build: Callable[[], Run],
    steps: int,
    *,
    every: int | None = None,
    memory: str | os.PathLike[str] = "/dev/shm",
    compare: bool = True,
    most_retries: int = 10,
) -> Run:
    """Runs the steps up to ``steps``, whichever ranks are lost, and returns the last ``Run`` built.

    The state ends with the same bits as after a plain loop over ``Run.step``, or every rank raises.
    The premise is that steps keep no state in files or other processes. See docs/training.md.

    Args:
        build: Makes the model and all else that steps change. It runs again in each recovery.
        every: The steps from one snapshot to the next. By default snapshots are spaced so that
            they take about 2.5% of the time.
        memory: Where to keep snapshots: a directory of this host's, on a file system in memory.
        compare: Whether a step that is run again must give the same bits. Turn it off for kernels
            that are not deterministic.
        most_retries: How often the job may fail without getting further before the error is raised.

    Raises:
        Refused: On every rank, if no recovery could bring the state back.
    """
    if not callable(build) or not isinstance(steps, int):
        raise TypeError("train() takes a function that returns a Run, and a number of steps")
    if every is not None and (not isinstance(every, int) or every < 1):
        raise ValueError(f"`every` must be a whole number of steps above zero, and not {every!r}")
    global _calls, _last
    _calls += 1
    _lease.tell("entered")
    snapshots = Snapshots(memory, _calls, steps, f"{every=}, {compare=}", sys._getframe(1))
    try:
        _job.label(0)
        # The survivors wait for a replacement in a recovery.
        _job.recover(0) if _job.communicator().is_replacement else _job.meet()
        # Only now has every rank left the last call.
        snapshots.follow(_last)
        _last = snapshots
        run = _Training(build, steps, every, compare, snapshots).run(most_retries)
    except BaseException as error:
        if isinstance(error, Refused):
            _lease.tell("refused")
        snapshots.end(error)
        raise
    else:
        _lease.tell("returned")
        snapshots.end(None)
    finally:
        _job.label(None)
    return run
