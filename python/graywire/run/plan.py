"""What the leading launcher decides. It does no I/O but logging, and has no clock.

The one remedy is a new job: every host stops its ranks, and the places are filled again. A host
replaces a rank by itself only in the simplest case, and any doubt about that is a new job too.
"""

import logging
import secrets
from collections.abc import Collection, Sequence
from typing import NamedTuple

_log = logging.getLogger("graywire.run")

#: How often a job under ``train`` is started again in a row with no new snapshot, by default.
_MOST_RESTARTS = 10


class Report(NamedTuple):
    """What a launcher says of its host."""

    name: str
    #: Where the host would serve PyTorch's store, and the place that it would like.
    master: tuple[str, int]
    wish: int | None = None
    #: The plan that it has followed, by its count of restarts and its job.
    restarts: int = 0
    job: str = ""
    #: Why the job cannot go on, and whether a restart would meet the same.
    failure: str = ""
    is_refusal: bool = False
    is_done: bool = False
    is_leaving: bool = False
    #: Whether any rank has entered ``train``, and whether any has left it.
    is_training: bool = False
    has_returned: bool = False
    #: Which call of ``train`` has last committed a snapshot, and of which step.
    progress: Sequence[int] = ()
    #: Whether a rank has been forked again, and has yet to load its state.
    is_replacing: bool = False
    #: Whether a rank that has made no collective call yet waits for the others to join a group.
    is_joining: bool = False


class Plan(NamedTuple):
    #: The job's name, which is its launch. It is empty between jobs.
    job: str = ""
    #: Each place's launcher.
    places: tuple[str, ...] = ()
    master: tuple[str, int] = ("", 0)
    #: The jobs that have ended so far, and how many of those since the last new snapshot.
    restarts: int = 0
    failures: int = 0
    progress: Sequence[int] = ()
    is_training: bool = False
    #: Whether some launcher could take a place.
    has_spare: bool = False
    #: Once the run is over: the launchers' exit status, and why.
    end: tuple[int, str] | None = None


def decide(
    plan: Plan, reports: dict[str, Report], silent: Collection[str], hosts: int, limit: int | None
) -> Plan:
    """``reports`` are of the launchers that follow this leader, who are a quorum."""
    if plan.end:
        return plan
    if not plan.job:
        return _fill(plan, reports, silent, hosts)
    members = [reports[it] for it in plan.places if it in reports and reports[it].job == plan.job]
    progress = max([list(plan.progress), *(list(it.progress) for it in members)])
    plan = plan._replace(
        progress=progress,
        is_training=plan.is_training or any(it.is_training for it in members),
        failures=0 if progress > list(plan.progress) else plan.failures,
        has_spare=any(it not in plan.places and it not in silent for it in reports),
    )
    if sum(it.is_done for it in members) == hosts:
        return plan._replace(end=(0, "every rank has ended well"))
    if refusal := next((it.failure for it in members if it.is_refusal), ""):
        return plan._replace(end=(1, f"{refusal}, and a restart would be refused too"))
    # Nothing shows yet whether the script uses `train`, but a new job would lose no work.
    is_stuck = any(it.is_joining for it in members) and any(it in silent for it in plan.places)
    is_cheap = plan.is_training or (is_stuck and plan.has_spare and limit != 0)
    if not (cause := _cause(plan, reports, members, silent, is_cheap)):
        return plan
    limit = (_MOST_RESTARTS if is_cheap else 0) if limit is None else limit
    if plan.failures >= limit:
        return plan._replace(end=(1, f"{cause}, and --max-restarts is {limit}"))
    _log.warning("%s: starting a new job", cause)
    return plan._replace(job="", restarts=plan.restarts + 1, failures=plan.failures + 1)


def _cause(
    plan: Plan,
    reports: dict[str, Report],
    members: list[Report],
    silent: Collection[str],
    is_cheap: bool,
) -> str:
    for place, launcher in enumerate(plan.places):
        report = reports.get(launcher)
        has_begun = report is not None and report.job == plan.job
        if report and has_begun and (report.failure or report.is_done):
            if report.failure:
                return report.failure
        elif report and report.is_leaving:
            return f"{report.name} has left place {place}"
        # Outside `train` a restart costs a reload, so the ranks' own deadline decides.
        elif launcher in silent and (is_cheap or (report and not has_begun)):
            return f"{report.name if report else 'the host'} in place {place} is silent"
    replacements = sum(it.is_replacing for it in members)
    if replacements > 1 or (replacements and any(it.has_returned for it in members)):
        return "a lost rank cannot be replaced by itself"
    return ""


def _fill(plan: Plan, reports: dict[str, Report], silent: Collection[str], hosts: int) -> Plan:
    gone = {*silent, *(launcher for launcher, it in reports.items() if it.is_leaving)}
    free = [
        launcher
        for launcher, it in reports.items()
        if launcher not in gone and (it.restarts, it.job) == (plan.restarts, "")
    ]
    # The last job's hosts have the snapshots, so each is waited for until it is known to be gone.
    if len(free) < hosts or any(it not in free and it not in gone for it in plan.places):
        return plan
    places = {place: it for place, it in enumerate(plan.places) if it in free}
    for launcher in free:
        if (wish := reports[launcher].wish) in range(hosts) and launcher not in places.values():
            places.setdefault(wish or 0, launcher)
    rest = iter([it for it in free if it not in places.values()])
    filled = tuple(places.get(place) or next(rest) for place in range(hosts))
    return plan._replace(job=secrets.token_hex(8), places=filled, master=reports[filled[0]].master)
