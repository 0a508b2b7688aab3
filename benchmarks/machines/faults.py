"""Faults under load, and a check of what every rank was told."""

import json
import random
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass

from job import DEADLINE_S, Machine, Pauses, Rank

STEP_BYTES, GAP_MS = 1 << 20, 50
# How long each kind of fault lasts, and how long it is until the next.
SECONDS = {
    "none": (0, 5),
    "gray": (1.5, 2),
    "dead": (1.5, 2),
    "partition": (DEADLINE_S + 1, DEADLINE_S + 10),
    "power": (DEADLINE_S + 1, DEADLINE_S + 10),
}


@dataclass
class Fault:
    kind: str
    machine: int
    rail: int
    ways: list[str]
    at: float

    def links(self) -> set[int]:
        rails = {"none": (), "gray": (self.rail,), "dead": (self.rail,)}.get(self.kind, (0, 1))
        return {2 * self.machine + rail for rail in rails}


def schedule(size: int, kinds: list[str], at: float) -> tuple[list[Fault], float]:
    """Machine 0 is spared, as it holds the store. A link is taken twice only when all have been."""
    chance, faults = random.Random(size), []
    machines = chance.sample(range(1, size), size - 1)
    for number, kind in enumerate(kinds):
        turn, place = divmod(number, size - 1)
        ways = ["up", "down"] if kind in ("dead", "power") else [("up", "down")[number % 2]]
        rail = (turn + place // 2) % 2
        faults.append(Fault(kind, machines[place], rail, ways, at + 0.1 * chance.random()))
        at += SECONDS[kind][1]
    return faults, at


def inject(machine: Machine, fault: Fault, ranks: list[Rank]) -> float:
    """Returns when it began."""
    network, exchange = machine.network, machine.exchange
    chains = [f"{way}{link % 2}" for way in fault.ways for link in fault.links()]
    exchange.sleep_until(fault.at - 0.3)
    begin = network.prepare_loss(chains, 0.005 if fault.kind == "gray" else 1)
    end = network.prepare_loss(chains, 0)
    exchange.sleep_until(fault.at)
    if len(fault.links()) > 1:
        network.cut_store(machine.port + 1, fault.ways)
    onset = exchange.now()
    begin()
    if fault.kind == "power":
        ranks[-1].popen.kill()
    exchange.sleep_until(fault.at + SECONDS[fault.kind][0])
    end()
    if len(fault.links()) > 1:
        network.cut_store(machine.port + 1, [])
    if fault.kind == "power":
        ranks.append(Rank(machine, STEP_BYTES, GAP_MS))
    return onset


def outcome(error: dict | str | None) -> str:
    if not isinstance(error, dict):
        return error or "OK"
    ((kind, what),) = error.items()
    return f"{kind} {json.dumps(what['cause'])}" if kind == "Failed" else kind


def history(ranks: list[Rank], problem: str | None) -> dict:
    def every(key: str) -> list[dict]:
        return [record for rank in ranks for record in rank.records(key)]

    return {
        "steps": [
            (it["step"], it["at"], round(it["took"], 4), outcome(it["error"]))
            for it in every("step")
        ],
        "wrong": sum(it["wrong"] for it in every("step")),
        "left": [(it["left"], it["at"]) for it in every("left")],
        "verdicts": [(it["verdict"], it["at"]) for it in every("verdict")],
        "problem": problem,
    }


def run(machine: Machine, kinds: list[str]) -> dict | None:
    exchange = machine.exchange
    machine.network.segment_early(True)
    machine.begin_job(GRAYWIRE_DEADLINE=str(DEADLINE_S))
    ranks = [Rank(machine, STEP_BYTES, GAP_MS)]
    ranks[0].wait_for_steps(2)
    faults, end = schedule(machine.size, kinds, exchange.barrier() + 0.5)
    pauses = Pauses(exchange)
    own = [it for it in faults if it.machine == machine.index and it.kind != "none"]
    onsets = {faults.index(fault): inject(machine, fault, ranks) for fault in own}
    exchange.sleep_until(end)
    seen = {"onsets": list(onsets.items()), "pauses": pauses.end()}
    everyone = exchange.gather(history(ranks, ranks[-1].end(20)) | seen)
    machine.network.segment_early(False)
    for number, onset in (pair for it in everyone for pair in it["onsets"]):
        faults[number].at = onset
    return judge(faults, everyone) if everyone else None


def outage(machine: Machine, seconds: float) -> dict | None:
    """Somebody else cuts the last machine's power meanwhile, and the job goes on without it."""
    exchange, last = machine.exchange, machine.size - 1
    machine.begin_job(GRAYWIRE_DEADLINE=str(DEADLINE_S))
    rank = Rank(machine, STEP_BYTES, GAP_MS, "shrink")
    rank.wait_for_steps(2)
    began = exchange.barrier()
    exchange.children.pop(last, None)
    if machine.index == 0:
        print(f"cut the last machine's power within {seconds - 15:.0f} s", flush=True)
    exchange.sleep_until(began + seconds)
    everyone = exchange.gather(history([rank], rank.end(20)))
    return judge([Fault("outage", last, 0, [], began)], everyone) if everyone else None


def judge(faults: list[Fault], everyone: list[dict]) -> dict:
    steps = defaultdict(list)
    for step, *rest in (row for it in everyone for row in it["steps"]):
        steps[step].append(rest)
    kinds = [{row[2].split()[0] for row in rows} for rows in steps.values()]
    ends = [fault.at for fault in faults[1:]] + [float("inf")]

    def is_due(link: int, at: float) -> bool:
        """Whether the link has had a fault lately. A verdict may be renewed during a hold-down."""
        return any(link in it.links() and it.at <= at <= it.at + 20 for it in faults)

    verdicts = [verdict for it in everyone for verdict in it["verdicts"]]
    false = [(round(at - faults[0].at, 2), it) for it, at in verdicts if not is_due(it["link"], at)]
    return {
        "results_checked": sum(map(len, steps.values())),
        "wrong_elements": sum(it["wrong"] for it in everyone),
        "split_outcomes": sum({"OK", "Failed"} <= it for it in kinds),
        "fenced_bystanders": sum(
            outcome == "Fenced" and not is_due(2 * index, at + took)
            for index, it in enumerate(everyone)
            for _, at, took, outcome in it["steps"]
        ),
        "longest_call_s": max((row[1] for rows in steps.values() for row in rows), default=None),
        # When, which machine, and for how long.
        "pauses": sorted(
            (round(at - faults[0].at, 1), index, round(seconds, 2))
            for index, it in enumerate(everyone)
            for at, seconds in it.get("pauses", [])
        )[:20],
        "false_reroutes": len(false),
        "first_false_verdicts": sorted(false, key=lambda it: it[0])[:6],
        "problems": [it["problem"] for it in everyone if it["problem"]][:4],
        "faults": [effects(it, end, everyone, steps) for it, end in zip(faults, ends, strict=True)],
    }


def effects(fault: Fault, end: float, everyone: list[dict], steps: dict[int, list]) -> dict:
    result = {"kind": fault.kind, "machine": fault.machine, "ways": "+".join(fault.ways)}
    if len(fault.links()) == 1:
        (link,) = fault.links()

        def first_ms(times) -> float:
            times = [at - fault.at for at in times if 0 <= at - fault.at < 5]
            return round(1e3 * min(times)) if times else float("inf")

        judged = (at for it, at in everyone[fault.machine]["verdicts"] if it["link"] == link)
        left = [first_ms(at for which, at in it["left"] if which == link) for it in everyone]
        times = {"verdict_ms": first_ms(judged), "left_ms": max(left)}
        result |= {name: None if it == float("inf") else it for name, it in times.items()}
    # From the last rank's call to the last rank's return.
    spans = [
        (max(row[0] for row in rows), max(row[0] + row[1] for row in rows), rows)
        for _, rows in sorted(steps.items())
    ]
    during = [span for span in spans if fault.at <= span[1] < end]
    times_ms = [round(1e3 * (last - first)) for first, last, _ in during] or [0]
    errors = Counter(row[2] for *_, rows in during for row in rows if row[2] != "OK")
    result |= {
        "steps": len(during),
        "median_ms": statistics.median(times_ms),
        "most_ms": max(times_ms),
    }
    if errors:
        is_ok = [all(row[2] == "OK" for row in rows) for *_, rows in during]
        result |= {"errors": dict(errors.most_common(6)), "steps_after": is_ok[::-1].index(False)}
    return result
