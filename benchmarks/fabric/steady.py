"""The cases that last: a healthy fabric, a congested one, and a link that flaps."""

import contextlib
import re
import time

from fabric.tenants import start_incast
from fabric.wire import Loss
from onsets import LIMIT_COST
from session import FALSE_QUIET_S, Fault, Finding, Session, Setup


def _finding(session: Session, text: str, most_false: int = 0, **promises: bool) -> Finding:
    false = sorted(session.false_reroutes())
    text += f"; false {len(false)}{''.join(f' {it}' for it in false)}"
    promises |= {"sums": session.job.is_sound(), "false": len(false) <= most_false}
    return Finding(f"{text}; cores {session.busy_share():.0%} busy", promises)


def healthy(setup: Setup, seconds: float) -> Finding:
    """A share of a core here includes the wire's work, and every other agent's tracepoints."""
    access = setup.fabric.shape.access
    with Session(setup, access) as session:
        began, before = time.monotonic(), session.processor_s()
        time.sleep(seconds)
        ended, after = time.monotonic(), session.processor_s()
        ranks, agents = ((b - a) / (ended - began) for a, b in zip(before, after, strict=True))
        frames = session.counters.count([it.up for it in access], began, ended) / (ended - began)
        text = "" if session.is_idle else f"a step takes {1000 * session.step_s:.0f} ms; "
        text += f"a NIC sends {frames / len(access):.0f} frames of payload a second;"
        text += f" of a core, ranks take {ranks / len(access):.1%} a NIC"
        text += f" and agents {agents / max(1, len(session.agents.ports)):.1%} a port"
        return _finding(session, text)


def congest(session: Session, seconds: float) -> Finding:
    drops, began = session.fabric.queue_drops(), time.monotonic()
    with contextlib.ExitStack() as stack:
        start_incast(stack, session.fabric)
        time.sleep(seconds)
    drops, cost = session.fabric.queue_drops() - drops, session.job.step_s(began, time.monotonic())
    text = f"queues dropped {drops} frames in {seconds:.0f} s; a step costs {cost / session.step_s:.2f}"
    return _finding(session, text, int(seconds // 3600), congestion=drops > 0)


def incast(setup: Setup, seconds: float) -> Finding:
    with Session(setup, setup.fabric.shape.access) as session:
        return congest(session, seconds)


def flap(setup: Setup, seconds: float) -> Finding:
    """Some spells between outages outlast the first hold-down, but none the second."""
    fabric = setup.fabric
    link = fabric.draws.choice(fabric.shape.access)
    with Session(setup, fabric.shape.access) as session:
        began, outages = time.monotonic(), 0
        session.faults.append(Fault({link.name}, began))
        while time.monotonic() < began + seconds:
            outages += 1
            for loss, span_s in ((Loss(1), (0.15, 0.3)), (None, (0.2, 2.5))):
                fabric.wire.set_loss(link.ways, loss)
                time.sleep(fabric.draws.uniform(*span_s))
        ended = time.monotonic()
        spells = session.counters.silences(link.ways, began, ended, FALSE_QUIET_S)
        holds = sorted(set(map(int, re.findall(r"hold_ms=([1-9]\d*)", session.job.log()))))
        out = sum(until - since for since, until in spells) / (ended - began)
        text = f"{outages} outages; left {len(spells)} times, for {out:.0%} of the time;"
        cost = session.job.step_s(began, ended) / session.step_s
        text += f" hold-downs {holds} ms; a step costs {cost:.2f}"
        is_damped = 1 <= len(spells) <= 3 and len(holds) >= min(2, len(spells))
        return _finding(session, text, damping=is_damped, cost=cost <= LIMIT_COST)
