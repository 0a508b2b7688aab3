"""A few lines for each event that `at_size.py` has described.

summary.py EVENTS.jsonl      prints them again
"""

import json
import math
import sys
from collections import Counter
from pathlib import Path
from typing import Any

import network
from digest import percentiles
from onsets import LASTS_S, PROMISE_MS

Line = dict[str, Any]
TIMES = {
    "agent_ms": "the agent's verdict",
    "verdict_ms": "a rank's verdict",
    "median_left_ms": "the median server left",
    "most_left_ms": "90% of servers left",
    "all_left_ms": "all senders left",
}
MOST_LISTED = 6


def figures(values: list[float] | None, scale: float = 1) -> str:
    def figure(it: float) -> str:
        return "never" if it == math.inf else f"{it:.0f}" if it >= 100 else f"{it:.3g}"

    return "/".join(figure(it * scale) for it in values or []) or "-"


def of_onsets(kind: str, rows: list[Line]) -> list[str]:
    lines = []
    for key, name in TIMES.items():
        times = [math.inf if it[key] is None else it[key] for it in rows]
        if key != "agent_ms" or min(times) < math.inf:
            quick, slow = (sum(it <= most for it in times) for most in (PROMISE_MS, 1e3 * LASTS_S))
            lines += [f"    {name:23}{quick:4}{slow:4}  {figures(percentiles(times))}"]
    judges = ", ".join(
        f"{n} by {it}" for it, n in Counter(it["judge"] for it in rows).items() if it
    )
    quiet = sum(it["last_ms"] <= PROMISE_MS for it in rows if it["median_left_ms"] is not None)
    head = f"  {len(rows)} {kind} ({judges}; {quiet} with no payload after 200 ms)"
    lasts = Counter(it["last_to_leave"] for it in rows if it["last_to_leave"] is not None)
    lines[-1] += "; last were" + "".join(f" s{it} x{n}" for it, n in lasts.most_common(4))
    return [f"{head}: in 200 ms, in 2 s, ms at 50/99/100%", *lines]


def of_false(line: Line) -> list[str]:
    def name(it: Line) -> str:
        server, rail = divmod(it["link"], len(network.NICS))
        when = f"at {it['at']:.1f} s" if it["late_ms"] is None else f"{it['late_ms']} ms late"
        return f"s{server}.n{rail} {it['judge']} {it['symptom']} {when}"

    found = line.get("false_verdicts", [])
    late = [it for it in found if it["late_ms"] is not None]
    false = [it for it in found if it["late_ms"] is None]
    lines = [
        f"  verdicts on healthy links: {len(false)} never faulty, {len(late)} late for a fault; "
        f"{line['healthy_links_left']} healthy links left"
    ]
    return lines + ["    " + ", ".join(map(name, it[:MOST_LISTED])) for it in (false, late) if it]


def of_costs(line: Line) -> list[str]:
    machines = line["machines"]
    kinds = ("busy", "user", "system", "softirq", "stolen")
    shares = " ".join(f"{it} {'/'.join(f'{one:.0%}' for one in machines[it])}" for it in kinds)
    sent: Counter[str] = +Counter(line.get("kinds", {}))
    return [
        "  packets that begin with: "
        + ", ".join(f"{it} {n / sent.total():.0%}" for it, n in sent.most_common()),
        f"  a server, median/most: packets {figures(line.get('packets_a_mb'))} a MB, "
        f"{figures(line['packets_a_second'])} a second, to {figures(line.get('neighbours'))} NICs; "
        f"agents' frames {figures(line['agents_frames_a_second'])}; "
        f"cores: ranks {figures(line['ranks_cores'])}, agents {figures(line['agents_cores'])}",
        f"  its machine: packets {figures(line['machines_packets_a_second'])} a second; {shares}; "
        f"echoes {figures(machines['echo_ms'])} ms, "
        f"{max(0, machines['echoes_unanswered'])} of {machines['echoes']} unanswered",
    ]


def of(line: Line) -> str:
    event = line["event"]
    if event == "total":
        return f"total: {line['results']} results, {line['wrong']} wrong, {line['split']} split"
    head = f"{event}: {line['steps']} steps of {figures(line.get('step_s'))} s"
    if event == "start":
        head = f"== {line['servers']} servers, {line['job']}, agents {line['agents'] or 0}\n{head}"
        head += f", joined in {line.get('did', {}).get('start|OK', {}).get('last_return')} s"
    for key, it in list(line.get("errors", {}).items())[:MOST_LISTED]:
        head += f"; step {key[:50]} on {it['ranks']} ranks"
    for key in ("restart_to_good_step_s", "left_ms", "first_exited"):
        head += f"; {key} {line[key]}" if key in line else ""
    lines = [head + ("" if line.get("goes_on", True) else "; THE JOB MAKES NO STEP")]
    for kind, is_dead in (("gray", False), ("dead", True)):
        rows = [it for it in line.get("each", []) if it["fault"].endswith(" 1") == is_dead]
        lines += of_onsets(kind, rows) if rows else []
    lines += of_false(line) if "false_verdicts" in line or "each" in line else []
    return "\n".join(lines + (of_costs(line) if event != "end" else []))


if __name__ == "__main__":
    for text in Path(sys.argv[1]).read_text().splitlines():
        print(of(json.loads(text)))
