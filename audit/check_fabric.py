"""The checks of links and switches: P3, P4, P5, and what listens."""

import math
import statistics

from record import Record
from verdict import Verdict

REROUTE_S, SLOWDOWN, SWITCH_BYTES = 0.2, 1.15, 32_768
STARVED_S = 0.1
IDLE_SHARE = 0.01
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
    for line in record.of("rest"):
        verdict.figures[f"an idle rank, % of a core ({line['name']})"].append(line["share"] * 100)
        if line["promised"]:
            verdict.judge(
                "an idle rank takes under 1% of a core", 0 < line["share"] < IDLE_SHARE, str(line)
            )
    if record.job.get("steady"):
        gray = [fault for fault in faults if "link" in fault]
        for fault in gray:
            if fault.get("flaps"):
                kept_out(record, fault, faults, verdict)
            else:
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
    since, check = fault["struck"], "P3 rerouted in 200 ms"
    if fault.get("from_call"):
        lives = {line["life"] for line in record.of("start") if line["rank"] == fault["link"]}
        calls = (end["began"] for end in record.of("return") if end["life"] in lives)
        since = min(began for began in calls if began > fault["struck"])
        check = "P3 rerouted in 200 ms from the next call"
    took_s = last - since
    verdict.figures[f"rerouted, ms ({fault['name']})"].append(took_s * 1e3)
    if fault["promised"]:
        stalled = verdict.stalled_s(fault["at"], min(last, fault["until"])) >= took_s - REROUTE_S
        story = f"{fault['name']} on link {fault['link']}: {took_s * 1e3:.0f} ms"
        verdict.judge(check, took_s <= REROUTE_S, story, stalled)
    else:
        story = f"{fault['name']} on link {fault['link']}"
        verdict.judge("a link that is owed no 200 ms is left", math.isfinite(took_s), story)


def out_since(record: Record, rank: int, link: int, at: float) -> float:
    """Since when the rank had kept the link out of use without a break, at that moment."""
    since = math.inf
    for line in record.of("excluded"):
        if line["rank"] == rank and line["at"] <= at:
            since = min(since, line["at"]) if link in line["links"] else math.inf
    return since


def pauses_of(rank: int, fault: dict, faults: list[dict]) -> list[dict]:
    """The rank's pauses that overlap the fault."""
    pauses = (f for f in faults if f["kind"] == "pause" and rank in f["ranks"])
    return [f for f in pauses if f["at"] <= fault["until"] and f["until"] >= fault["at"]]


def kept_out(record: Record, fault: dict, faults: list[dict], verdict: Verdict) -> None:
    """Each rank leaves a dead link within 200 ms of the onset, or of waking, and does not go back."""
    for rank in range(record.job["size"]):
        since, until = fault["struck"], fault["until"]
        for pause in pauses_of(rank, fault, faults):
            if pause["at"] < since + REROUTE_S:
                since = max(since, pause["until"])
        if since + REROUTE_S > until:
            continue  # It slept through.
        left = out_since(record, rank, fault["link"], until)
        took_s = left - since
        stalled = verdict.stalled_s(since, min(left, until)) >= took_s - REROUTE_S
        story = f"link {fault['link']} at {fault['at']:.3f}, on rank {rank}: {took_s * 1e3:.0f} ms"
        verdict.judge(
            "P3 a flapping link is left, and kept out", took_s <= REROUTE_S, story, stalled
        )
        start = "onset" if since == fault["struck"] else "waking"
        verdict.figures[f"rerouted, ms from {start} ({fault['name']})"].append(max(took_s, 0) * 1e3)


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


def departures(record: Record) -> list[tuple[float, int, int]]:
    """Each time that a rank left a link which it was using until then."""
    out: dict[str, list[int]] = {}
    found = []
    for line in record.of("excluded"):
        before, out[line["life"]] = out.get(line["life"], []), line["links"]
        found += [(line["at"], link, line["rank"]) for link in line["links"] if link not in before]
    return sorted(found)


def catches_up(record: Record, departure: tuple[float, int, int], faults: list[dict]) -> bool:
    """Whether a rank that slept through a flap leaves, as it wakes, a link that others still keep out."""
    at, link, rank = departure
    flaps = [fault for fault in faults if fault.get("flaps") and fault["link"] == link]
    pauses = [pause for flap in flaps for pause in pauses_of(rank, flap, faults)]
    return any(
        pause["at"] < at < pause["until"] + REROUTE_S
        and out_since(record, other, link, at - REROUTE_S) < math.inf
        for pause in pauses
        for other in set(range(record.job["size"])) - set(pause["ranks"])
    )


def needless_reroutes(
    record: Record, gray: list[dict], faults: list[dict], verdict: Verdict
) -> None:
    """Counts the times that a link was left while nothing was being done to it.

    One is a miss, since a trial is far under an hour.
    """
    found: list[tuple[float, int]] = []
    end = min((line["at"] for line in record.of("end")), default=float("inf"))
    for at, link, rank in departures(record):
        struck = any(f["link"] == link and f["at"] <= at <= f["until"] + REROUTE_S for f in gray)
        counted = any(link == other and at - since < LEAST_HOLD_S for since, other in found)
        if (
            at < end
            and not struck
            and not counted
            and not catches_up(record, (at, link, rank), faults)
        ):
            found.append((at, link))
    unexplained = [at for at, _ in found if verdict.stalled_s(at - 0.5, at) < STARVED_S]
    verdict.counts["healthy links left"] += len(found)
    junk = any(fault["kind"] == "junk" for fault in faults)
    check = "a stranger takes no link out" if junk else "P4 no needless reroute"
    verdict.judge(check, not found, f"times and links {found}", not unexplained)
