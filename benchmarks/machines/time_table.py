#!/usr/bin/env python3
"""Makes tables of where the time went, from the files that `main_job.py` wrote on all servers."""

import argparse
import bisect
import json
import re
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from usage import COLUMNS

Record = dict[str, Any]

#: The kinds of work in a profile. The first pattern that `THREAD|FILE|FUNCTION` matches counts.
KINDS = {
    "Idle": r"^swapper\|.*(idle|halt)",
    "Other programs, such as a virtual network's": r"^(?!whole_|graywire|gw-|swapper|ksoftirqd)",
    "The kernel: mostly packets": r"\|\[kernel",
    "Sums": r"graywire_sum",
    "Copies": r"memmove|memcpy|memset|copy|stream",
    "Probes": r"graywire_(probe|detect)|monitor",
    "The transport, with its tags": r"graywire_(transport|net|wire|nic)|aes|polyval|aegis|blake",
    "Routing, tasks, votes and the rest": "",
}


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def row(*cells: object) -> None:
    print(
        "| " + " | ".join(f"{it:.3g}" if isinstance(it, float) else str(it) for it in cells) + " |"
    )


def head(*cells: str) -> None:
    print()
    row(*cells)
    print("|---" + "|--:" * (len(cells) - 1) + "|")


def spread(name: str, values: list[float]) -> None:
    row(name, *(quantile(values, it) for it in (0.5, 0.9, 1)))


def used(job: Record, spans: list[tuple[float, float]]) -> Counter[str]:
    """A server's seconds of each kind within the spans, between its samples by proportion."""
    samples, totals = job["samples"], Counter[str]()
    for span in spans:
        for sign, at in zip((-1, 1), span, strict=True):
            place = min(max(bisect.bisect([it[0] for it in samples], at), 1), len(samples) - 1)
            one, two = samples[place - 1 : place + 1]
            share = (at - one[0]) / (two[0] - one[0])
            for name, a, b in zip((*COLUMNS, "bytes", "packets"), one[1:], two[1:], strict=True):
                totals[name] += sign * (a + share * (b - a)) / (100 if name in COLUMNS else 1)
    return totals


def phases(jobs: list[Record], count: int) -> None:
    head("Seconds from the batch's start", "Half of the servers", "90%", "The last")
    for index in range(count):
        batches = [it["batches"][index] for it in jobs]
        name, began = batches[0]["batch"], min(it["began"] for it in batches)
        if name.startswith("step"):
            middle = len(batches[0]["held"]) // 2
            spread(f"{name}: began", [it["began"] - began for it in batches])
            spread("the first bucket is held", [it["held"][0] - began for it in batches])
            spread("the middle one", [it["held"][middle] - began for it in batches])
            spread("all are held", [max(it["held"]) - began for it in batches])
            spread("all have returned", [max(it["returned"]) - began for it in batches])
        elif name in ("start", "warming"):
            spread(name, [max(it["returned"]) - began for it in batches])
    head("One call at a time, ms", "Typical", "The slowest 1%", "Typical, until it is held")
    for index in range(count):
        if (name := jobs[0]["batches"][index]["batch"]).endswith("iB"):
            took, held = [], []
            for batch in (it["batches"][index] for it in jobs):
                starts = [batch["began"], *batch["returned"]]
                took += [1e3 * (b - a) for a, b in zip(starts, batch["returned"], strict=False)]
                held += [1e3 * (b - a) for a, b in zip(starts, batch["held"], strict=False)]
            row(name, quantile(took, 0.5), quantile(took, 0.99), quantile(held, 0.5))


def steps(servers: list[Record], jobs: list[Record], places: list[int]) -> None:
    parts = [[it["batches"][place] for it in jobs] for place in places]
    spans = [
        (min(it["began"] for it in part), quantile((max(it["held"]) for it in part), 0.9))
        for part in parts
    ]
    usage = [used(it, spans) for it in jobs]
    for it in usage:
        it["all"] = sum(it[name] for name in COLUMNS[:8])
        others = it["all"] - it["idle"] - it["disk"] - it["stolen"]
        it["others"] = others - it["ranks_user"] - it["ranks_system"]
    head("Percent of a server's cores, until 90% hold the result", "Median", "90%", "Most")
    for name in ("ranks_user", "ranks_system", "others", "disk", "stolen", "idle", "ranks_queued"):
        spread(name, [100 * it[name] / it["all"] for it in usage])

    size = sum(part[0]["bytes"] for part in parts)
    counts = [
        sum((Counter(part[at]["counts"]) for part in parts), Counter[str]())
        for at in range(len(jobs))
    ]
    head("A server's traffic", "Median", "90%", "Most")
    spread("payload, in buffers", [it["bytes_sent"] / size for it in counts])
    spread("all bytes, in buffers", [it["bytes"] / size for it in usage])
    spread("packets for each MB of buffer", [it["packets"] / size * 1e6 for it in usage])
    spread("second copies, in buffers", [it["duplicated"] / size for it in counts])
    for name in ("frames_resent", "timeouts", "missed"):
        spread(
            f"{name}, in 100 frames", [100 * it[name] / (it["frames_sent"] or 1) for it in counts]
        )
    spread("links left", [float(it["excluded"]) for it in parts[-1]])

    profile = Counter[str]()
    for job in jobs:
        profile.update(dict(job["profile"]))
    kinds = Counter[str]()
    for name, count in profile.items():
        kinds[next(kind for kind, it in KINDS.items() if re.search(it, name))] += count
    head(f"Samples of {sum(bool(it['profile']) for it in jobs)} servers", "Percent")
    for name, count in kinds.most_common() + profile.most_common(25):
        row(name.replace("|", " "), 100 * count / profile.total())

    head(
        "The servers with least idle time",
        "Idle",
        "Stolen",
        "Payload",
        "Memory, GB/s",
        "Last with a bucket",
    )
    lasts = Counter(
        max(range(len(part)), key=lambda at: part[at]["held"][bucket])
        for part in parts
        for bucket in range(len(part[0]["held"]))
    )
    busiest = sorted(range(len(jobs)), key=lambda at: usage[at]["idle"] / usage[at]["all"])
    for at in [*busiest[:6], *(it for it, _ in lasts.most_common(4)), busiest[len(jobs) // 2]]:
        shares = (100 * usage[at][name] / usage[at]["all"] for name in ("idle", "stolen"))
        sent, memory = counts[at]["bytes_sent"] / size, servers[at]["memory_rate"] / 1e9
        row(servers[at]["index"], *shares, sent, memory, lasts[at])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    servers = [json.loads(it.read_text()) for it in parser.parse_args().files]
    servers.sort(key=lambda it: it["index"])
    print(f"{len(servers)} servers, {sum(it['avx512'] for it in servers)} with AVX-512")
    head("Bare, GB/s", "Median", "10%", "Least")
    for name in ("memory_rate", "nics_rate"):
        rates = [it[name] / 1e9 for it in servers]
        row(name, statistics.median(rates), quantile(rates, 0.1), min(rates))
    for jobs in map(list, zip(*(it["jobs"] for it in servers), strict=False)):
        count = min(len(it["batches"]) for it in jobs)
        wrong = sum(batch["counts"].get("wrong", 0) for it in jobs for batch in it["batches"])
        errors = Counter(error for it in jobs for error in it["errors"])
        print(f"\n## {jobs[0]['job']}\n\n{wrong} wrong elements. Errors: {errors.most_common(3)}")
        phases(jobs, count)
        if places := [at for at in range(count) if jobs[0]["batches"][at]["batch"][:4] == "step"]:
            steps(servers, jobs, places)


if __name__ == "__main__":
    main()
