"""The checks of links and switches: P3, P4, P5, and what listens."""

import math
import statistics

from record import Record
from verdict import Verdict

REROUTE_S, SLOWDOWN, SWITCH_BYTES = 0.2, 1.15, 32_768
STARVED_S = 0.1
LEAST_HOLD_S = 1  # Ranks that leave one link within this time act on one verdict.


def check(record: Record, collectives: dict, faults: list[dict], verdict: Verdict) -> None:
    memory(record, verdict)
    for line in record.of("listening"):
        local = line["address"].startswith(("127.", "[::1]"))
        verdict.judge("nothing listens beyond loopback", local, line["address"])
    for line in record.of("stranger"):
        verdict.judge("a stranger cannot join", not line["joined"], str(line))
    for line in record.of("junk"):
        verdict.counts["junk and replayed datagrams"] += line["sent"]
    for line in record.of("queue drops"):
        verdict.counts["queue drops"] += line["count"]
        verdict.judge("the record is sound", line["count"] > 0, "no queue overflowed")
    if record.job.get("steady"):
        gray = [fault for fault in faults if "link" in fault]
        for fault in gray:
            reroute(record, fault, verdict)
        if record.job.get("timed"):
            slowdowns(collectives, gray, verdict)
        needless_reroutes(record, gray, faults, verdict)


def memory(record: Record, verdict: Verdict) -> None:
    shared: dict[int, int] = {}
    for line in record.of("switch"):
        capped = line["limit"] is not None and line["limit"] <= SWITCH_BYTES
        fixed = shared.setdefault(line["pid"], line["shared"]) == line["shared"]
        verdict.judge(
            "P5 a switch is within 32 KB",
            capped and fixed and line["private"] <= SWITCH_BYTES,
            str(line),
        )
        verdict.figures["switch private bytes"].append(line["private"])
        verdict.figures["switch shared bytes"].append(line["shared"])
    if record.job.get("emulated"):
        verdict.judge("the record is sound", bool(shared), "no switch was measured")


def reroute(record: Record, fault: dict, verdict: Verdict) -> None:
    """From when the fault is surely in force until the last rank says that it has left the link."""
    left: dict[int, float] = {}
    for line in record.of("excluded"):
        if fault["link"] in line["links"] and fault["at"] <= line["at"] <= fault["until"]:
            left.setdefault(line["rank"], line["at"])
    last = max(left.values()) if len(left) == record.job["size"] else float("inf")
    took_s = last - fault["struck"]
    verdict.figures[f"rerouted, ms ({fault['name']})"].append(took_s * 1e3)
    if fault["promised"]:
        stalled = verdict.stalled_s(fault["at"], min(last, fault["until"])) >= took_s - REROUTE_S
        story = f"{fault['name']} on link {fault['link']}: {took_s * 1e3:.0f} ms"
        verdict.judge("P3 rerouted in 200 ms", took_s <= REROUTE_S, story, stalled)
    else:
        story = f"{fault['name']} on link {fault['link']}"
        verdict.judge("a link that is owed no 200 ms is left", math.isfinite(took_s), story)


def slowdowns(collectives: dict, gray: list[dict], verdict: Verdict) -> None:
    """The median communication time from 200 ms after each onset, over that just before it."""
    spans = [
        (max(call["began"] for call in calls), max(call["at"] for call in calls))
        for calls in collectives.values()
        if "spec" in calls[0] and all(call["outcome"] == "ok" for call in calls)
    ]

    def median_s(since: float, until: float) -> float:
        within = [end - start for start, end in spans if start > since and end < until]
        return statistics.median(within or [math.nan])

    clean = [median_s(fault["clean_since"], fault["at"]) for fault in gray]
    measured = [before for before in clean if not math.isnan(before)]
    least, most = min(measured, default=math.nan), max(measured, default=math.nan)
    for fault, before in zip(gray, clean, strict=True):
        after = median_s(fault["struck"] + REROUTE_S, fault["until"])
        story = f"{fault['name']}: {before * 1e3:.0f} ms, then {after * 1e3:.0f} ms"
        # If fault-free steps themselves differ by more than is allowed, the machine cannot show 15%.
        unsteady = most > least * SLOWDOWN and after <= most * SLOWDOWN
        # An empty baseline excuses its own episode. Nothing excuses finishing no step under the fault.
        stalled = not math.isnan(after) and (unsteady or math.isnan(before))
        verdict.judge("P3 then within 15%", after <= before * SLOWDOWN, story, stalled)
        verdict.figures["communication time over the fault-free"].append(after / before)
        verdict.figures["fault-free communication, ms"].append(before * 1e3)


def departures(record: Record) -> list[tuple[float, int]]:
    """Each time that a rank left a link which it was using until then."""
    out: dict[str, list[int]] = {}
    found = []
    for line in record.of("excluded"):
        before, out[line["life"]] = out.get(line["life"], []), line["links"]
        found += [(line["at"], link) for link in line["links"] if link not in before]
    return sorted(found)


def needless_reroutes(
    record: Record, gray: list[dict], faults: list[dict], verdict: Verdict
) -> None:
    """Counts the times that a link was left while nothing was being done to it."""
    found: list[tuple[float, int]] = []
    end = min((line["at"] for line in record.of("end")), default=float("inf"))
    for at, link in departures(record):
        struck = any(f["link"] == link and f["at"] <= at <= f["until"] + REROUTE_S for f in gray)
        counted = any(link == other and at - since < LEAST_HOLD_S for since, other in found)
        if at < end and not struck and not counted:
            found.append((at, link))
    unexplained = [at for at, _ in found if verdict.stalled_s(at - 0.5, at) < STARVED_S]
    verdict.counts["healthy links left"] += len(found)
    junk = any(fault["kind"] == "junk" for fault in faults)
    check, most = (
        ("a stranger takes no link out", 0) if junk else ("P4 at most one needless reroute", 1)
    )
    verdict.judge(check, len(found) <= most, f"times and links {found}", len(unexplained) <= most)
