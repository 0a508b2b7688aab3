"""What a healthy job costs each rank: its start, its rest, and its calls."""

import statistics
from itertools import pairwise
from pathlib import Path

from job import Machine, Rank

WINDOW_S = 4
REPEATS = ("timeouts", "frames_resent", "bytes_duplicated")


def spread(values) -> dict[str, float]:
    values = list(values) or [float("nan")]
    figures = {"median": statistics.median(values), "mean": statistics.mean(values)}
    return {name: float(f"{it:.4g}") for name, it in (figures | {"most": max(values)}).items()}


def measure(machine: Machine, size_bytes: int, gap: str) -> dict | None:
    """Runs a job, and gives each figure's spread over the ranks. With `-` for the gap, it is idle."""
    exchange, began = machine.exchange, machine.begin_job()
    rank, is_idle = Rank(machine, size_bytes, gap), gap == "-"
    rank.wait_for_steps(1 if is_idle else 2)
    exchange.sleep_until(exchange.barrier() + is_idle)

    def totals() -> dict[str, float]:
        idle_ms = 10 * int(Path("/proc/stat").read_text().split()[4])
        times = {"processor_ms": 1e3 * rank.processor_s(), "machine_idle_ms": idle_ms}
        return machine.network.counts() | times

    first, before = exchange.now(), totals()
    exchange.sleep_until(first + WINDOW_S)
    last, after, peak_bytes = exchange.now(), totals(), rank.peak_bytes()
    exchange.barrier()
    problem, steps = rank.end(40), rank.records("step")
    # A call that lies partly in the window counts in part.
    periods = [(one["at"], two["at"]) for one, two in pairwise(steps)]
    calls = sum(max(0, min(end, last) - max(at, first)) / (end - at) for at, end in periods)
    per = last - first if is_idle else max(calls, 1e-9)
    figures = {name: (after[name] - before[name]) / per for name in after}
    for ready in rank.records("ready"):
        figures["start_s"] = ready["at"] - began
    figures |= {"peak_mib": peak_bytes / 2**20}
    if not is_idle and steps[2:]:
        for name, key in (("call_ms", "took"), ("result_ms", "held")):
            figures[name] = 1e3 * statistics.median(it[key] for it in steps[2:])
        for line in (it for it in rank.lines() if "transport" in it):
            repeats = line["transport"] | line
            figures |= {name: repeats[name] / len(steps) for name in REPEATS}
    counts = {
        "results_checked": len(steps),
        "wrong_elements": sum(it["wrong"] for it in steps),
        "errors": sum(it["error"] is not None for it in steps),
    }
    verdicts = [[round(it["at"] - began, 2), it["verdict"]] for it in rank.records("verdict")]
    everyone = exchange.gather((figures, counts, verdicts, problem))
    if not everyone:
        return None
    result = {name: spread(it[0][name] for it in everyone if name in it[0]) for name in figures}
    result |= {name: sum(it[1][name] for it in everyone) for name in counts}
    verdicts = [verdict for it in everyone for verdict in it[2]]
    result |= {"false_reroutes": len(verdicts), "first_verdicts": verdicts[:4]}
    return result | {"problems": [it[3] for it in everyone if it[3]][:4]}
