"""A snapshot yields to a later checkpoint: a replay writes none again but the latest.

Each new checkpoint brings on a snapshot. So a snapshot's life is the steps that are known to have
written none, and one more. A replay could overwrite a checkpoint from beyond that with an earlier one.
"""

from collections.abc import Callable

from graywire.torch._train.agreement import gather_late
from graywire.torch._train.lineages import Standing
from graywire.torch._train.session import Run
from graywire.torch._train.snapshots import Snapshots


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


def has_saved(run: Run, after: int, up_to: int) -> bool:
    """Whether the latest checkpoint may be of one of those steps."""
    try:
        return run.latest is not None and after < run.latest() <= up_to
    except Exception:
        # Another rank may be writing it just now.
        return True


def lets_load(snapshots: Snapshots, run: Run) -> bool:
    """Whether this build may load the fetched snapshot. All ranks ask this together."""
    lineages, lineage = snapshots.lineages, snapshots.keeper.lineage
    assert snapshots.record
    end = snapshots.history.first_that_may_have_saved(snapshots.record.step) + 1
    step = first_step("latest", run.latest) if run.latest else 0
    if (step := max(gather_late(step))) > end:
        snapshots.reasons[lineage] = f"there is a checkpoint of step {step}"
        lineages.spent |= set() if lineages.standings[lineage] == Standing.DOUBTED else {lineage}
        lineages.unfinished.discard(lineage)
        lineages.standings[lineage] = Standing.FOREIGN
    return bool(step <= end)
