"""A snapshot yields to a later checkpoint.

A snapshot's life is the steps that have followed it, until its successor commits. A replay repeats
those bit for bit. A checkpoint from beyond them was made without it, and would be overwritten.
"""

from collections.abc import Callable

from graywire.torch._train import runs
from graywire.torch._train.agreement import catch_up, gather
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
    if run.start is not Run.start and runs.name():
        # Any job of that name may have run on other hosts, and has left no trace on these.
        return (
            "a run with GRAYWIRE_RUN and a `start` needs `Run(..., latest=...)`, or an old snapshot "
            "could overwrite a later checkpoint. It returns the step that `start` would, and "
            "changes nothing. If `start` reads no checkpoint of this run, pass `latest=lambda: 0`"
        )
    return ""


class Precedence:
    def __init__(self, snapshots: Snapshots) -> None:
        self.snapshots = snapshots
        #: What `start` has returned. It may write files, so a recovery asks it once, in doubt.
        self.started: int | None = None

    def lets_load(self, run: Run) -> bool:
        """Whether this build may load the fetched snapshot. All ranks ask this together."""
        snapshots, lineages = self.snapshots, self.snapshots.lineages
        record, lineage, standings = snapshots.record, snapshots.keeper.lineage, lineages.standings
        assert record
        # One more step was under way, and the successor commits one step after it is due.
        end = min(max(snapshots.history.reached, record.step + 1), record.due) + 1
        step = first_step("latest", run.latest) if run.latest else 0
        seen = [x.step for it, x in lineages.furthest.items() if standings[it] != Standing.FOREIGN]
        is_doubted = max(snapshots.reached, *seen) > record.step or snapshots.history.reached > end
        can_ask = run.start is not Run.start and not run.latest and self.started is None
        catch_up()
        if must_ask := any(gather(can_ask and (is_doubted or lineage in lineages.skipped))):
            self.started = first_step("start", run.start)
            catch_up()
        if (step := max(gather(max(step, self.started or 0)))) > end:
            snapshots.reasons[lineage] = f"there is a checkpoint of step {step}"
            lineages.spent |= set() if standings[lineage] == Standing.DOUBTED else {lineage}
            lineages.unfinished.discard(lineage)
            standings[lineage] = Standing.FOREIGN
        return step <= end and not must_ask
