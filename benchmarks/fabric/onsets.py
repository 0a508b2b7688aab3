"""Strikes links, and times how soon payload stops entering them."""

import math
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import repeat
from statistics import median

from fabric.shape import Link, link_of
from fabric.waiting import happens
from fabric.wire import LOST, Loss
from rigs import Rig, Rigs
from session import Fault, Finding, Session

LIMIT_MS, LAST_MS, LIMIT_COST = 200, 1000, 1.15
#: A way has been left once it is this quiet.
QUIET_S = 0.4
#: Fewer frames than this, on a way that was left, are not its return.
STRAY_FRAMES = 10
#: How long each of a growing loss's milder stages lasts.
STAGE_S = 0.3


@dataclass(frozen=True)
class Onset:
    ways: Sequence[str]
    #: From the onset until the last payload, and until the verdict on the last link, if that came.
    left_ms: float
    verdict_ms: float
    first_loss_ms: float
    #: How many ways carried payload again during the fault.
    returns: int
    #: The share of their payload that they still carried at the fault's end.
    stayed: float
    step_s: float

    @property
    def ms(self) -> float:
        """A lull in the job can make a link look left before it is, so the later time counts."""
        return max(self.left_ms, self.verdict_ms if self.verdict_ms < math.inf else 0)

    def __str__(self) -> str:
        times = f"first loss {self.first_loss_ms:.0f}, verdict {self.verdict_ms:.0f}"
        return f"{' '.join(self.ways)}: {times}, left {self.left_ms:.0f} ms"


def strike(session: Session, ways: Sequence[str], stages: Sequence[Loss], seconds: float) -> Onset:
    """The onset is that of the last stage, which lasts for `seconds`, or longer if it is left late."""
    wire, counters = session.fabric.wire, session.counters
    if not session.is_idle:
        session.require_payload(ways)
    session.faults.append(fault := Fault(set(map(link_of, ways)), time.monotonic()))
    for loss in stages[:-1]:
        wire.set_loss(ways, loss)
        time.sleep(STAGE_S)
    onset, _ = wire.set_loss(ways, stages[-1])
    time.sleep(seconds)

    def is_left(way: str) -> bool:
        return bool(counters.silences([way], onset, time.monotonic(), QUIET_S))

    happens(lambda: all(map(is_left, ways)), LAST_MS / 1000 + QUIET_S - seconds)
    ended, fault.ended = wire.set_loss(ways, None)
    verdicts = [it for it in session.verdicts() if fault.began < it[0] < ended]
    firsts = (
        min((at for at, it in verdicts if it == link), default=math.inf) for link in fault.links
    )
    verdict = max(firsts)
    quiet = {way: counters.silences([way], onset, ended, QUIET_S) for way in ways}
    left = max(it[0][0] if it else math.inf for it in quiet.values())
    later = [counters.count([way], it[0][0], ended) for way, it in quiet.items() if it]
    before = counters.count(ways, fault.began - QUIET_S, fault.began)
    return Onset(
        ways,
        # An idle link carries no payload, so only the verdict shows that it has been left.
        left_ms=1000 * max(0, (verdict if session.is_idle else left) - onset),
        verdict_ms=1000 * (verdict - onset),
        first_loss_ms=1000 * (min(counters.moves([LOST], onset, ended), default=math.inf) - onset),
        returns=sum(it >= STRAY_FRAMES for it in later),
        stayed=counters.count(ways, ended - QUIET_S, ended) / max(1, before),
        step_s=session.job.step_s(onset + 0.3, ended),
    )


def recover(session: Session, ways: Sequence[str]) -> None:
    """Waits until the links are in use again, so that the next fault is the only one."""
    session.fabric.wait_for_routes()
    if session.is_idle:
        time.sleep(1.3)
    else:
        happens(lambda: all(map(session.carries, ways)), 3)
        time.sleep(2 * session.step_s)
    time.sleep(session.fabric.draws.uniform(0.1, 0.3))


@dataclass(frozen=True)
class Outcome:
    """What one job on one rig has shown."""

    onsets: list[Onset]
    costs: list[float]
    false: set[str]
    busy: float
    is_sound: bool


def _end_session(rig: Rig) -> None:
    if session := rig.session:
        rig.session = None
        session.close()


@dataclass(frozen=True)
class Series:
    """Onsets of one kind. `targets` has the ways that each strikes; no session strikes one twice."""

    tier: Sequence[Link]
    targets: Sequence[Sequence[str]]
    stages: Sequence[Loss]
    #: The longest step that a fault may cause, against a healthy one.
    limit_cost: float = LIMIT_COST

    def measure(
        self, rigs: Rigs, count: int, seconds: float, limit_ms: float, until: float
    ) -> Finding:
        """It stops short of `count` if a job ends after the time `until`."""
        onsets, outcomes = list[Onset](), list[Outcome]()
        while len(onsets) < count and not (onsets and time.monotonic() > until):
            shares = ((count - len(onsets) + it) // rigs.count for it in range(rigs.count))
            rigs.each(self._begin_session)
            outcomes += rigs.each(self._run_session, shares, repeat(seconds))
            rigs.each(_end_session)
            onsets = [onset for it in outcomes for onset in it.onsets]
        costs = [cost for it in outcomes for cost in it.costs]
        false = [link for it in outcomes for link in it.false]
        times, count = sorted(it.ms for it in onsets), len(onsets)
        misses, returns = sum(it > limit_ms for it in times), sum(it.returns for it in onsets)
        text = f"{count - misses} of {count} left within {limit_ms:.0f} ms"
        text += f" (median {median(times):.0f}, 99th percentile {times[math.ceil(0.99 * count) - 1]:.0f},"
        text += f" worst {times[-1]:.0f}; verdicts' median"
        text += f" {median(it.verdict_ms for it in onsets):.0f});"
        text += f" false {len(false)}{''.join(f' {it}' for it in false)}; returns {returns};"
        if costs:
            text += f" {median(it.stayed for it in onsets):.0%} of the payload stayed;"
            text += f" a step costs {median(costs):.2f};"
        promises = {
            "sums": all(it.is_sound for it in outcomes),
            "99 in 100": 100 * (misses + len(false)) <= count,
            "all within 1 s": times[-1] <= LAST_MS,
            "no storm": not returns,
            "cost": not costs or median(costs) <= self.limit_cost,
        }
        return Finding(f"{text} cores {max(it.busy for it in outcomes):.0%} busy", promises)

    def _begin_session(self, rig: Rig) -> None:
        rig.session = Session(rig.setup, self.tier)
        rig.stack.callback(_end_session, rig)

    def _run_session(self, rig: Rig, most: int, seconds: float) -> Outcome:
        session = rig.session
        assert session
        onsets = self._strike_each(session, most, seconds)
        session.time_healthy_steps()
        costs = [it.step_s / session.step_s for it in onsets if not session.is_idle]
        false, busy = session.false_reroutes(), session.busy_share()
        return Outcome(onsets, costs, false, busy, session.job.is_sound())

    def _strike_each(self, session: Session, most: int, seconds: float) -> list[Onset]:
        onsets: list[Onset] = []
        for ways in session.fabric.draws.sample(self.targets, len(self.targets)):
            is_fresh = all(link_of(ways[0]) not in it.links for it in session.faults)
            # The hash may have put none of a small job's flows on some uplink.
            is_used = session.is_idle or any(map(session.carries, ways))
            if len(onsets) < most and is_fresh and is_used:
                onsets.append(strike(session, ways, self.stages, seconds))
                print(f"  {onsets[-1]}", file=sys.stderr, flush=True)
                recover(session, ways)
        if most and not onsets:
            session.require_payload([way for ways in self.targets for way in ways])
        return onsets
