"""Judges the records of `unruly.py` by each caller's n-th call: `python unruly_check.py FOLDER...`."""

import copy
import functools
import sys
import zlib
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import numpy as np
from record import Record
from verdict import Verdict

SUM = "P1: the exact sum of the inputs that it names"
PAIRED = "P2: each n-th call runs with the others' n-th"
ONE = "P2: never OK on one rank and Failed on another"
INTACT = "P2: an error leaves the buffer as it was"
STEP = "P2: a failure has one step number"
CAUSE = "P2: a failure has one cause"
ONCE = "Messages: whole, in order and once"
KEPT = "Messages: none that was sent OK is left out"


@functools.cache
def pattern(elements: int) -> np.ndarray:
    return np.random.default_rng(0).integers(1, 1 << 20, elements)


def key(life: int, input_: int) -> int:
    return 1 + zlib.crc32(f"{life} {input_}".encode()) % (1 << 24)


def body(job: dict, member: int, size: int, life: int, input_: int) -> np.ndarray:
    """In floats, every other element of the first and last member's is huge, and the two cancel."""
    values = (pattern(job["elements"]) * key(life, input_)).astype(job["dtype"])
    if job["dtype"] == "float64" and member in (0, size - 1):
        values[::2] = -(2.0**200) if member else 2.0**200
    return values


def true_sum(job: dict, keys: list[int]) -> int:
    values = pattern(job["elements"]) * sum(keys)
    if job["dtype"] == "float64":
        values[::2] = pattern(job["elements"])[::2] * sum(keys[1:-1])
    return zlib.crc32(values.astype(job["dtype"]))


def message(life: int, seq: int) -> np.ndarray:
    return np.concatenate([[life, seq], pattern(3000) * key(life, seq)])


def named(call: dict) -> list[tuple[int, int]]:
    return [divmod(tag, 1 << 24) for tag in call["head"]]


def tell(call: dict) -> str:
    return f"{call['comm']}: call {call['n']} of rank {call['rank']} (process {call['id']})"


def judge_era(record: Record, of: Callable[[str], list[dict]], verdict: Verdict) -> None:
    """``of`` gives the lines of one communicator from one resync to the next."""
    made = {(call["id"], call["n"]): call for call in of("call")}
    ends = [{**end, "call": made[end["id"], end["n"]]} for end in of("end")]
    places, sums = defaultdict(list), functools.cache(lambda keys: true_sum(record.job, keys))
    for end in ends:
        verdict.counts[end["how"]] += 1
        if end["how"] == "OK":
            parts = [made.get(part, {}) for part in named(end)]
            real = all(part and part["member"] == member for member, part in enumerate(parts))
            right = real and end["crc"] == sums(tuple(key(p["id"], p["input"]) for p in parts))
            verdict.judge(SUM, right, f"{tell(end)} got {named(end)}")
            at = {n for _, n in named(end)}
            paired = len(at) == 1 and (end["id"], end["n"]) in named(end)
            verdict.judge(PAIRED, paired, f"{tell(end)} summed (process, call) {named(end)}")
        else:
            verdict.judge(INTACT, end["intact"], tell(end))
        places[end["n"]].append(end)
        judge_time(record, end, verdict)
    for place, calls in places.items():
        failed = [call for call in calls if call["how"] == "StepFailed"]
        done = [call for call in calls if call["how"] == "OK"]
        story = "; ".join(f"{tell(call)} {call['how']}" for call in failed[:1] + done[:1])
        verdict.judge(ONE, not (failed and done), story)
        verdict.counts["OK on one rank and Fenced on another"] += bool(done) and done != calls
        if len(failed) > 1:
            story = "; ".join(f"{tell(call)} {call['why']}" for call in failed)
            same = len({call["step"] for call in failed}) == 1
            verdict.judge(STEP, same, story)
            same = len({call["why"] for call in failed}) == 1
            verdict.judge(CAUSE, same, story)
            if any(call["how"] == "OK" for call in places.get(place - 1, ())):
                same = len({(call["step"], call["committed"]) for call in failed}) == 1
                verdict.judge("P2: the first failure after an OK has one step number", same, story)
                same = len({call["why"] for call in failed}) == 1
                verdict.judge("P2: the first failure after an OK has one cause", same, story)
    judge_messages(of("send"), of("sent"), of("receive"), verdict)


def judge_calls(record: Record, name: str, verdict: Verdict) -> None:
    eras: dict[int, dict[str, list[dict]]] = defaultdict(lambda: defaultdict(list))
    for event in ("call", "end", "send", "sent", "receive"):
        for line in record.of(event):
            if line["comm"] == name:
                eras[line["era"]][event].append(line)
    for lines in eras.values():
        judge_era(record, lines.__getitem__, verdict)
    calm, back = record.of("calm")[0]["at"], set()
    for lines in eras.values():
        late = {(call["id"], call["n"]) for call in lines["call"] if call["at"] > calm}
        back |= {e["rank"] for e in lines["end"] if e["how"] == "OK" and (e["id"], e["n"]) in late}
    for rank in record.job["side"] if name == "side" else range(record.job["size"]):
        verdict.judge("The job goes on once the faults end", rank in back, f"{name}: rank {rank}")


def judge_time(record: Record, end: dict, verdict: Verdict) -> None:
    since, deadline = end["call"]["at"], record.job["deadline_s"]
    if not record.job["unruly"]:
        stalled = (
            end["how"] != "OK" and verdict.stalled_s(since - deadline, end["at"]) > deadline / 4
        )
        story = f"{tell(end)}: {end.get('why')}"
        verdict.judge(
            "Time: no call fails while a path is left", end["how"] == "OK", story, stalled
        )
    if end["call"]["whole"]:  # Any other may include a recovery, which has a limit of its own.
        late = end["at"] - since - deadline
        lost = late > 0 and sum(
            max(0, min(stall["at"], end["at"]) - max(stall["since"], since))
            for stall in record.of("stall")
            if stall["life"] == end["life"]
        )
        paused = late > 0 and any(
            end["rank"] in fault["ranks"] and fault["at"] < end["at"] < fault["until"] + 0.25
            for fault in record.of("fault")
            if fault["kind"] == "pause"
        )
        story = f"{tell(end)} was {late:.3f} s late"
        verdict.judge("Time: a call ends by its deadline", late <= 0 or paused, story, lost >= late)


def judge_messages(sends: list, good: list, receives: list, verdict: Verdict) -> None:
    sent, owed = ({(send["id"], send["seq"]) for send in each} for each in (sends, good))
    last: dict[tuple[int, int], int] = {}
    for got in receives:
        sender, seq = got["sender"], got["seq"]
        before = last.get((got["id"], sender))
        last[got["id"], sender] = seq
        story = f"{got['comm']}: rank {got['rank']} got {seq} after {before} from process {sender}"
        whole = (sender, seq) in sent and got["crc"] == zlib.crc32(message(sender, seq).data)
        verdict.judge(ONCE, whole and seq > (before or 0), story)
        if whole and before and seq > before:
            kept = not any((sender, between) in owed for between in range(before + 1, seq))
            verdict.judge(KEPT, kept, story)


def judge(record: Record) -> Verdict:
    verdict = Verdict(record)
    for name in ("world", "side"):
        judge_calls(record, name, verdict)
    for crash in record.of("crash"):
        given_up = (line for line in record.of("give up") if line["at"] <= crash["at"])
        closed = any(line["life"] == crash["life"] for line in given_up)
        verdict.judge("Only the documented errors", closed, f"rank {crash['rank']}: {crash['why']}")
    for event in ("abandon", "give up", "no recovery"):
        verdict.counts[event] += len(record.of(event))
    for fault in record.of("fault"):
        verdict.counts[f"faults: {fault['kind']}"] += 1
    return verdict


def missed_lies(record: Record) -> list[str]:
    """Doctors a copy of the record in eight ways, and returns the checks that did not notice."""
    record = Record(record.job, copy.deepcopy(record.lines))
    done = [end for end in record.of("end") if end["how"] == "OK"]
    if len(done) < 60 or not record.of("receive"):
        return ["too few calls to doctor"]
    done[5]["crc"] ^= 1
    done[10]["head"][0] += 1
    done[15].update(how="StepFailed", intact=False, step=0, why="")
    last = done[len(done) // 2]
    for step, end in enumerate(end for end in done if end["head"] == last["head"]):
        end.update(how="StepFailed", intact=True, step=step, committed=0, why=str(step))
    del record.of("receive")[len(record.of("receive")) // 2 :: 3]
    record.of("receive").append(record.of("receive")[-1])
    broken = judge(record).broken
    checks = SUM, PAIRED, ONE, INTACT, ONCE, KEPT, STEP, CAUSE
    return [check for check in checks if check not in broken]


def report(folders: list[Path]) -> int:
    records = {folder.name: Record.read(folder) for folder in folders}
    verdict = Verdict.merge({name: judge(record) for name, record in records.items()})
    missed = missed_lies(min(records.values(), key=lambda record: len(record.of("end"))))
    verdict.judge("The checker catches planted lies", not missed, str(missed))
    print(verdict)
    return verdict.status()


if __name__ == "__main__":
    sys.exit(report([Path(folder) for folder in sys.argv[1:]]))
