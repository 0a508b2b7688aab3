"""A snapshot yields to a later checkpoint.

A snapshot lives until its successor commits, and a replay repeats that life bit for bit. A
checkpoint from beyond it was made without the snapshot, and the replayed steps would overwrite it.
"""

from graywire.torch._train import runs
from graywire.torch._train.agreement import catch_up, gather
from graywire.torch._train.records import Record
from graywire.torch._train.script import Run, first_step, has_start


def complaint(run: Run) -> str:
    """Says why the run's checkpoints could not be kept safe, and so asks ``latest`` once."""
    if run.latest:
        first_step("latest", run.latest)
        return "" if has_start(run) else "`latest` needs a `start` that reads that checkpoint"
    if has_start(run) and runs.name():
        # Any job of that name may have run on other hosts, and has left no trace on these.
        return (
            "a run with GRAYWIRE_RUN and a `start` needs `Run(..., latest=...)`, or an old snapshot "
            "could overwrite a later checkpoint. It returns the step that `start` would, and "
            "changes nothing. If `start` reads no checkpoint of this run, pass `latest=lambda: 0`"
        )
    return ""


def checkpoint(run: Run, may_be_outrun: bool) -> tuple[int, bool]:
    """The step of the run's checkpoint, if that can matter, and whether ``start`` has run.

    All ranks do this together. ``start`` may write files, so it is asked only in doubt.
    """
    is_started = not run.latest and has_start(run) and may_be_outrun
    step = first_step("start", run.start) if is_started else 0
    step = first_step("latest", run.latest) if run.latest else step
    catch_up()
    return max(gather(step)), is_started


def is_beyond(step: int, record: Record) -> bool:
    """The successor commits one step after it is due."""
    return step > record.due + 1
