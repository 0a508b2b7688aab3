"""Condenses what many servers saw of one event, as it passes up their tree and at the top."""

import statistics
from collections import defaultdict
from typing import Any

from faults import outcome
from onsets import judge
from verdicts import Ledger


def merge(one: Any, two: Any) -> Any:
    """Adds numbers, joins lists and merges tables."""
    if not isinstance(one, dict):
        return one + two
    return one | {key: merge(one[key], it) if key in one else it for key, it in two.items()}


def spread(values: list[float]) -> list[float]:
    """The median and the most."""
    return [round(it, 3) for it in (statistics.median(values), max(values))] if values else []


def percentiles(values: list[float]) -> list[float]:
    """The median, the 99th percentile and the most."""
    values = sorted(values)
    return [values[(len(values) * it - 1) // 100] for it in (50, 99, 100)] if values else []


def spans(records: list[dict], key: str) -> dict[str, list]:
    """For each call and outcome: one server's ranks, last call, last return and longest wait."""
    groups = defaultdict(list)
    for it in (it for it in records if key in it):
        groups[f"{it[key]}|{outcome(it['error'])}"].append(
            (it["at"], it["at"] + it["took"], it["took"])
        )
    return {name: [[len(it), *map(max, zip(*it, strict=True))]] for name, it in groups.items()}


def describe(seen: dict, link: int | None, ledger: Ledger) -> dict:
    """Times are from the event's onset. A pair of figures is a median and a maximum."""
    onset, line = max(seen["onsets"]), {}

    def total(rows: list) -> dict:
        ranks, calls, returns, waits = zip(*rows, strict=True)
        times = {"last_call": max(calls) - onset, "last_return": max(returns) - onset}
        times["longest"] = max(waits)
        return {"ranks": sum(ranks)} | {name: round(it, 3) for name, it in times.items()}

    steps = {key: total(rows) for key, rows in seen["steps"].items()}
    good = [it for key, it in steps.items() if key.endswith("|OK")]
    for restart in (it - onset for it in seen["restarts"]):
        after = [it["last_return"] - restart for it in good if it["last_call"] > restart]
        line["restart_to_good_step_s"] = round(min(after), 3) if after else None
    line |= {"wrong": seen["wrong"], "steps": len(good)}
    line["step_s"] = spread([it["last_return"] - it["last_call"] for it in good])
    line["errors"] = dict([it for it in steps.items() if not it[0].endswith("|OK")][:8])
    line["did"] = {key: total(rows) for key, rows in list(seen["did"].items())[:8]}
    if link is not None:
        line["left_ms"] = spread([1e3 * (it - onset) for it in seen["left"]])
        line["left_by"] = len(seen["left"])
    if seen["struck"]:
        line["each"] = judge(seen["struck"], seen["lefts"], seen["verdicts"], len(seen["packets"]))
    for it in seen["struck"]:
        ledger.note(it["link"], it["at"], it["ended"])
    line["false_verdicts"] = ledger.find_false(seen["verdicts"], onset)
    line["healthy_links_left"] = sum(not ledger.faults[int(it)] for it in seen["lefts"])
    line["rank_frames"], line["server_packets"] = spread(seen["frames"]), spread(seen["packets"])
    line |= {name: spread(it) for name, it in seen["rates"].items()}
    line["machines"] = {name: spread(it) for name, it in seen["shares"].items()} | {
        "echo_ms": percentiles(seen["trips_ms"]),
        "echoes": seen["echoes"],
        "echoes_unanswered": seen["echoes"] - len(seen["trips_ms"]),
        "pause_s": spread(seen["pauses"]),
    }
    line |= {name: seen[name] for name in ("kinds", "store", "victim_packets_a_second")}
    line |= {"exited": len(seen["exited"]), "first_exited": seen["exited"][:2]}
    return {key: it for key, it in line.items() if it not in ([], {})}
