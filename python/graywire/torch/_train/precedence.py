"""A snapshot yields to a later checkpoint: a replay writes none again but the latest.

Each new checkpoint brings on a snapshot. So a snapshot's life is the steps that are known to have
written none, and one more. A replay could overwrite a checkpoint from beyond that with an earlier one.

That takes a replay to save where the first pass did, which a save on a signal or by a clock does not.
So a checkpoint's snapshot counts before the next step begins. Only a fault that comes sooner leads
to a replay behind a checkpoint, and not if the script handles a signal that could make it save.
"""

import signal
from collections.abc import Callable

from graywire.torch._train.agreement import gather, gather_late
from graywire.torch._train.lineages import Standing
from graywire.torch._train.session import Run
from graywire.torch._train.snapshots import Snapshots

#: These come from a process's own children, pipes, profiler and terminal, and ask for no save.
_INCIDENTAL = {signal.SIGCHLD, signal.SIGPIPE, signal.SIGPROF, signal.SIGVTALRM, signal.SIGWINCH}


def first_step(name: str, function: Callable[[], int]) -> int:
    if not isinstance(step := function(), int) or step < 0:
        raise TypeError(f"`{name}` must return the first step's number, and not {step!r}")
    return step


def complaint(run: Run) -> str:
    """Says why the run's checkpoints could not be kept safe, and so asks ``latest`` once."""
    if run.latest:
        first_step("latest", run.latest)
        return "`latest` needs a `start` that reads that checkpoint" * (run.start is Run.start)
    return (run.start is not Run.start) * (
        "a run with a `start` needs `Run(..., latest=...)`, or a recovery could overwrite a "
        "checkpoint with an earlier one. It quickly returns the step that `start` would, such as "
        "`latest=lambda: max((int(it.stem) for it in folder.glob('*.pt')), default=0)`. If `start` "
        "reads no checkpoint of this run, pass `latest=lambda: 0`"
    )


def latest(run: Run) -> tuple[int, int]:
    """The latest checkpoint's step, by this rank and by any. All ranks ask this together."""
    own = first_step("latest", run.latest) if run.latest else 0
    return own, max(gather_late(own))


def has_saved(snapshots: Snapshots, run: Run, after: int, up_to: int) -> bool:
    """Whether the latest checkpoint may be of one of those steps."""
    try:
        step = int(run.latest()) if run.latest else 0
    except Exception:
        # Another rank may be writing it just now.
        return True
    snapshots.note_checkpoint(step)
    return after < step <= up_to


def lets_load(snapshots: Snapshots, step: int) -> bool:
    """Whether the fetched snapshot may be loaded, if the latest checkpoint is of that step.

    All ranks ask this together.
    """
    lineages, lineage = snapshots.lineages, snapshots.keeper.lineage
    assert snapshots.record
    last = snapshots.record.step
    if not any(gather(_handles_signals())) and lineage in lineages.own() | lineages.struck:
        last = snapshots.history.first_that_may_have_saved(last)
    if step > (end := last + 1):
        lineages.reasons[lineage] = f"there is a checkpoint of step {step}"
        lineages.spent |= set() if lineages.standings[lineage] == Standing.DOUBTED else {lineage}
        lineages.unfinished.discard(lineage)
        lineages.standings[lineage] = Standing.FOREIGN
    return step <= end


def _handles_signals() -> bool:
    handlers = map(signal.getsignal, signal.valid_signals() - _INCIDENTAL)
    return any(callable(it) and it is not signal.default_int_handler for it in handlers)
