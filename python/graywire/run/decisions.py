"""What the leading launcher decides. It does no I/O but logging, and has no clock.

The one remedy is a new job: every host stops its ranks, and the places are filled again. A host
replaces a rank by itself only in the simplest case, and any doubt about that is a new job too.
"""

import hashlib
import logging
from collections import Counter
from collections.abc import Mapping
from typing import Any

from graywire.run.places import Hosts
from graywire.run.plan import Plan, Report, Rules, View

_log = logging.getLogger("graywire.run")

#: How often a job is started again in a row with no new snapshot, by default: under ``train``, or
#: for a lost host if there is a spare.
_MOST_RESTARTS = 10


def adopt(plan: Plan, present: set[str], rules: Rules) -> Plan:
    """What a new leader makes of the latest plan among the launchers that are there."""
    if present.intersection(plan.places) or len(present & plan.roster.keys()) >= rules.quorum:
        return plan
    # These may be the next run of the same command, and a spare that has missed the last one's end.
    # Only what leads to the snapshots and the saves is kept.
    ways = {it: getattr(plan, it) for it in ("places", "keepers", "owing")}
    return Plan(plan.number, plan.run, plan.roster, **ways)


def decide(plan: Plan, view: View, rules: Rules) -> Plan:
    """The plan that follows this committed one, or the same if nothing is to change."""
    if plan.end:
        return plan
    after = _next(plan, view, rules)
    is_stopping = any(it.is_stopping for k, it in view.reports.items() if k not in view.silent)
    leaving = {launcher for launcher, it in view.reports.items() if it.is_leaving}
    after = after._replace(
        is_stopping=is_stopping, is_deserted={*view.contacts} <= leaving | view.dead
    )
    return _note_debts(after, plan.places, view, rules)


def _note_debts(plan: Plan, before: tuple[str, ...], view: View, rules: Rules) -> Plan:
    """Says whether a job that lacks a piece of a save should wait for it. No other job waits."""
    job = plan.run, plan.restarts, plan.job
    clear = {
        launcher
        for launcher, it in view.reports.items()
        if plan.job and (it.run, it.restarts, it.job) == job and not it.is_owing
    }
    struck = (k for k, it in view.reports.items() if it.is_owing and k in view.silent)
    owing = {*plan.owing, *before, *struck} & view.contacts.keys()
    owing -= {*plan.places, *clear, *view.dead}
    are_clear = view.reports.keys() - view.silent <= clear
    # A host that has yet to come may have the copies of an earlier start.
    have_come = len(view.contacts) >= rules.size or view.is_late
    is_written = bool(plan.job) and are_clear and have_come and not owing
    losses = sum(it.losses for it in view.reports.values()) + len(view.silent & {*plan.places})
    return plan._replace(owing=tuple(sorted(owing)), is_written=is_written, losses=losses)


def _next(plan: Plan, view: View, rules: Rules) -> Plan:
    hosts = Hosts(plan, view, rules)
    if not plan.job:
        # A plan's number has its leader's random name in it, so no other job has this one.
        name = hashlib.sha256(repr(plan.number).encode()).hexdigest()[:16]
        return hosts.fill(plan._replace(run=plan.run or name), name)
    reports = ((it, view.reports.get(it)) for it in plan.places)
    members = {it: report for it, report in reports if report and report.job == plan.job}
    plan = _take_note(plan, members, rules)
    if len({*plan.done, *(it for it, report in members.items() if report.is_done)}) == len(
        plan.places
    ):
        has_finished = any(it.is_between_calls for it in members.values())
        return plan._replace(end=(0, "every rank has ended well"), has_finished=has_finished)
    if refusal := next((it.failure for it in members.values() if it.is_refusal), ""):
        return plan._replace(end=(1, f"{refusal}, and a restart would be refused too"))
    if any(it.is_parked for it in members.values()):
        _log.info("a host is being drained: starting a new job")
        return _stop(plan, members, is_urgent=True)
    if ended := _judge(plan, members, hosts) or _recall(plan, members, hosts):
        return ended
    if hosts.hands_over(plan):
        _log.info("a host is being drained: ending the job, and starting a new one")
        # A host that has been blamed is at work, and so is better than one that is to leave.
        benched = tuple(it for it in plan.benched if it not in plan.places)
        return _stop(plan._replace(benched=benched), members, is_urgent=False)
    if hosts.would_grow(plan):
        _log.info("another host has come: ending the job, and starting a larger one")
        return _stop(plan, members, is_urgent=False)
    return hosts.drain(plan)


def _recall(plan: Plan, members: dict[str, Report], hosts: Hosts) -> Plan | None:
    """Ends a job that began without the hosts that have a further snapshot, once those have come."""
    call, step = max((it.progress for it in members.values()), default=()) or (0, 0)
    has_returned = plan.has_returned or any(it.has_returned for it in members.values())
    if call != 1 or has_returned or not (recalled := hosts.further_than(step, plan)):
        return None
    _log.warning("a spare has a further snapshot than step %d's: starting a new job", step)
    return _stop(plan._replace(recalled=recalled), members, is_urgent=True)


def _take_note(plan: Plan, members: dict[str, Report], rules: Rules) -> Plan:
    """Keeps what a later leader must know, though the hosts that have said it are lost."""
    reports, done = members.values(), set(plan.done)
    done.update(it for it, report in members.items() if report.is_done and not report.has_quit)
    plan = plan._replace(
        done=tuple(sorted(done)),
        is_training=plan.is_training or any(it.is_training for it in reports),
    )
    plan = _note_keepers(plan, members)
    # A script that always fails may take the same snapshots in each job, if it never loads them.
    may_repeat = plan.has_returned or any(it.has_missed for it in reports)
    progress = max((it.progress for it in reports), default=())
    is_new = progress > (plan.progress if may_repeat else ())
    # A restart that skips finished calls counts the next from 1.
    if is_new or any(it.has_advanced for it in reports):
        # A drain would try a bad spare again at every snapshot, and so would a job that can grow.
        is_small = len(plan.places) < rules.most and not plan.is_training
        kept = (
            plan.benched if any(it.wants_drain for it in reports) else plan.benched[-1:] * is_small
        )
        benched = tuple(it for it in kept if it not in plan.places)
        plan = plan._replace(failures=0, blamed=(), benched=benched)
    return plan


def _note_keepers(plan: Plan, members: dict[str, Report]) -> Plan:
    # Outside `train`, a job that saves to memory is like one call. Under it only snapshots count.
    calls = {k: it.call or int(it.has_checkpoint > plan.is_training) for k, it in members.items()}
    if not (call := max(calls.values(), default=0)):
        return plan
    if plan.kept_by == plan.job:
        call, known = max(call, plan.call), {it: each[1] for it, each in plan.keepers.items()}
    # A script that is started again may skip the calls that it has finished.
    elif call >= plan.call or (
        not plan.is_behind and any(it.has_resumed for it in members.values())
    ):
        known = {}
    else:
        return plan._replace(is_behind=True)
    for it, report in members.items():
        if calls[it]:
            known[it] = None if report.partners is None else list(report.partners)
    # No host is needed for a checkpoint's sake, since each writes its copies to the folder.
    known = known if plan.is_training else {it: [] for it in plan.places}
    keepers = {it: [place, known.get(it)] for place, it in enumerate(plan.places)}
    if any(partners != [] for partners in known.values()):
        # A launcher that names no partner may have been paused since before the first snapshot.
        keepers = _doubted(keepers)
    if any(it in (known.get(it) or ()) for it in plan.places):
        # Hosts that have left may have the second copies that this job has no room for.
        keepers = {**plan.keepers, **keepers}
    return plan._replace(keepers=keepers, kept_by=plan.job, call=call, is_behind=False)


def _doubted(keepers: Mapping[str, list[Any]]) -> dict[str, list[Any]]:
    """Takes a host whose copies were not needed to share them with any other."""
    return {it: [place, partners or None] for it, (place, partners) in keepers.items()}


def _judge(plan: Plan, members: dict[str, Report], hosts: Hosts) -> Plan | None:
    """Ends the job, or the run, if the job cannot go on."""
    given = hosts.rules.max_restarts
    may_shrink = hosts.rules.leeway and len(hosts.staying) >= min(hosts.sizes(plan))
    may_swap = bool(hosts.spares or may_shrink) and hosts.rules.may_swap
    is_leaving = any(it.is_leaving and name not in plan.done for name, it in members.items())
    # Once some host's ranks have ended well, a silent one's may only be saving the result.
    is_needed = not plan.done or any(it.is_joining for it in members.values())
    is_swap = may_swap and is_needed and not hosts.view.silent.isdisjoint(plan.places)
    is_prompt = plan.is_training or is_swap
    usual = _MOST_RESTARTS if is_prompt or (is_leaving and may_swap) else 0
    limit, verdict = usual if given is None else given, ""
    cause = _lost_host(plan, members, hosts, is_prompt) or _stall(plan, members, hosts)
    # A paused rank may yet go on, so it is no reason to end the run.
    if not (cause := cause or (_pause(members) if plan.failures < limit else "")):
        return None
    if plan.failures >= limit:
        verdict = f"{cause}, and --max-restarts is {limit}"
        # Ranks may fail of a lost host before its silence shows.
        if given is not None or is_prompt or not may_swap or plan.failures >= _MOST_RESTARTS:
            return plan._replace(end=(1, verdict))
    else:
        _log.warning("%s: starting a new job", cause)
    plan = _blame(plan, members, hosts)._replace(failures=plan.failures + 1, verdict=verdict)
    # When one launcher is told to end, the others may be next, and their ranks may want to save.
    return _stop(plan, members, is_urgent=is_prompt and not is_leaving)


def _lost_host(plan: Plan, members: dict[str, Report], hosts: Hosts, is_prompt: bool) -> str:
    silent, busy = hosts.view.silent, set(plan.places) - set(plan.done)
    # With no spare, a restart outside `train` gains nothing, so the ranks' own deadline decides.
    is_decisive = is_prompt or busy <= hosts.view.dead
    for place, launcher in enumerate(plan.places):
        report = members.get(launcher)
        if report and report.failure:
            return report.failure
        has_no_ranks = report.is_leaving if report else launcher in hosts.view.reports
        if launcher in silent and launcher in busy and (is_decisive or has_no_ranks):
            return f"{hosts.name(launcher)} in place {place} is silent"
    return ""


def _stall(plan: Plan, members: dict[str, Report], hosts: Hosts) -> str:
    """Why ranks that wait for each other will wait in vain, if they will."""
    reports = members.values()
    replacements = sum(it.is_replacing for it in reports)
    if replacements > 1 or (replacements and any(it.has_returned for it in reports)):
        return "a lost rank cannot be replaced by itself"
    if not (replacements or any(it.is_recovering or it.is_joining for it in reports)):
        return ""
    if name := next((it.name for it in reports if it.has_quit), ""):
        return f"a rank on {name} has exited in the middle of train()"
    if not plan.is_training:
        return ""
    is_blocked = any(plan.way in hosts.lost.get(it, ()) for it in plan.places)
    if is_blocked and hosts.way_among(plan.places) is not None:
        return "a host has lost its way to PyTorch's store"
    if launcher := hosts.stranded(plan):
        return f"{hosts.name(launcher)} has lost every rail"
    return ""


def _pause(members: dict[str, Report]) -> str:
    is_awaited = any(it.is_recovering for it in members.values())
    name = next((it.name for it in members.values() if it.is_paused and is_awaited), "")
    return name and f"ranks are waiting for one on {name} that is paused"


def _blame(plan: Plan, members: dict[str, Report], hosts: Hosts) -> Plan:
    """A host that is blamed twice, with no snapshot between, gives way to a spare."""
    culprit = _culprit(plan, members)
    if culprit not in plan.blamed:
        return plan._replace(blamed=(*plan.blamed, culprit) if culprit else plan.blamed)
    if culprit in plan.benched and len(plan.places) - 1 in hosts.sizes(plan):
        # A job without it has yet to be tried.
        return plan
    # If that has been tried, it may only be the first to notice another host's fault.
    suspect = next((it for it in (culprit, *plan.places) if it not in plan.benched), culprit)
    return plan._replace(benched=(*(it for it in plan.benched if it != suspect), suspect))


def _culprit(plan: Plan, members: dict[str, Report]) -> str:
    """The host that most hosts' errors name, or else the first on which a rank has failed."""
    named = {
        it: {host for place, host in enumerate(plan.places) if place in report.suspects}
        for it, report in members.items()
        if report.suspects
    }
    votes = Counter(host for hosts in named.values() for host in sorted(hosts))
    first = next((it for it, report in members.items() if report.failure), "")
    # Of two that are named as often, one may itself have been waiting for the other.
    return max(votes, key=lambda it: (votes[it], named.get(it, set()) <= {it}), default=first)


def _stop(plan: Plan, members: dict[str, Report], is_urgent: bool) -> Plan:
    return plan._replace(
        job="",
        restarts=plan.restarts + 1,
        is_urgent=is_urgent,
        # Ranks that have time to end may take a snapshot, and no report of that will be noted.
        keepers=_doubted(plan.keepers) if plan.is_training and not is_urgent else plan.keepers,
        # The next job may skip a call that has returned, and would then never fetch its snapshot.
        call=0 if members and all(it.is_between_calls for it in members.values()) else plan.call,
        progress=max([plan.progress, *(it.progress for it in members.values())]),
        has_returned=plan.has_returned or any(it.has_returned for it in members.values()),
    )
