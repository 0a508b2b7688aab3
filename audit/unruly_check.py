"""Judges the records of `unruly.py` by each caller's n-th call: `python unruly_check.py FOLDER...`."""

import copy
import functools
import sys
import zlib
from collections import defaultdict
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
RESUMES = "P2: a replacement takes up the count where the others were"
ONCE = "Messages: whole, in order and once"
KEPT = "Messages: none that was sent OK is left out"
NEVER = 1 << 60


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


def first_calls(joins: list[dict], ends: list[dict]) -> dict[int, int]:
    """Where each process's count begins. A replacement's is fixed by its first sum, if that can."""
    first = {join["id"]: 0 for join in joins if join["first"]}
    for call in sorted((end for end in ends if end["how"] == "OK"), key=lambda call: call["at"]):
        if not any(life in first for life, _ in named(call)):
            place_by_steps(joins, ends, first)
        places = [first[life] + n for life, n in named(call) if life in first]
        # If every process has been replaced at once, the count begins anywhere.
        place = places[0] if places else max(first.values(), default=0) + (1 << 32)
        for life, n in named(call):
            first.setdefault(life, place - n)
    place_by_steps(joins, ends, first)
    return first


def place_by_steps(joins: list[dict], ends: list[dict], first: dict[int, int]) -> None:
    """Places each other process by its first step number, against one that was alive when it joined."""
    begins: dict[int, int] = {}
    last = {}
    for end in sorted(ends, key=lambda end: end["at"]):
        last[end["id"]] = end["at"]
        if end["how"] == "StepFailed":
            begins.setdefault(end["id"], end["step"] - end["n"])
    for new in sorted(joins, key=lambda join: join["at"]):
        for other in (it["id"] for it in joins if it["at"] < new["at"] < last.get(it["id"], 0)):
            if new["id"] in begins and other in begins and other in first:
                first.setdefault(new["id"], first[other] - begins[other] + begins[new["id"]])


def judge_replacements(
    joins: list[dict], ends: list[dict], first: dict[int, int], verdict: Verdict
) -> None:
    """No step number may make the checker forget a call that a survivor had made before the death."""
    lives = defaultdict(list)
    for end in ends:
        lives[end["id"]].append(end)
    last = {life: max(end["at"] for end in own) for life, own in lives.items()}
    for new in (join for join in joins if not join["first"] and join["id"] in first):
        before = [it["id"] for it in joins if it["rank"] == new["rank"] and it["id"] < new["id"]]
        died = max((last.get(life, 0) for life in before), default=0)
        survivors = [life for life in last if life in first and last[life] > new["at"]]
        made = [first[it] + end["n"] for it in survivors for end in lives[it] if end["at"] < died]
        story = f"{new['comm']}: process {new['id']} began at call {first[new['id']]}"
        verdict.judge(RESUMES, first[new["id"]] > max(made, default=-1), story)


def after_recovery(ends: list[dict]) -> list[dict]:
    """The calls, in order, that were made on a whole communicator after being told of an error."""
    told = {(end["id"], end["n"]): end["at"] for end in ends if end["how"] != "OK"}
    calls = sorted((end["call"] for end in ends), key=lambda call: call["at"])
    return [c for c in calls if c["whole"] and told.get((c["id"], c["n"] - 1), NEVER) < c["at"]]


def unseen_join(old: dict, started: list[dict], ends: list[dict], first: dict[int, int]) -> int:
    """The most calls that can have come before a join with a successor of `old` that left no trace.

    A process may vote in a join and be stopped before it learns of it. Only the others show that
    join: each calls on a whole communicator, after an error, once that process has started.
    A rank that is only catching up looks the same, but no join forgets what an earlier one counted.
    """
    later = [it for it in started if it["rank"] == old["rank"] and it["id"] > old["id"]]
    new = min(later, key=lambda it: it["id"], default=None)
    if new is None or new["id"] in first or old["id"] not in first:
        return NEVER
    others = [end for end in ends if end["rank"] != old["rank"] and end["id"] in first]
    recovered: dict[int, float] = {}
    for call in after_recovery(others):
        if call["at"] > new["at"]:
            recovered.setdefault(call["rank"], call["at"])
    if len(recovered) < old["size"] - 1:
        return NEVER
    joined = min(recovered.values())
    made = [first[end["id"]] + end["n"] + 1 for end in others if end["call"]["at"] < joined]
    own = after_recovery([end for end in ends if end["id"] == old["id"]])
    return max(made + [first[old["id"]] + call["n"] for call in own])


def judge_calls(record: Record, name: str, verdict: Verdict) -> None:
    def of(event: str) -> list[dict]:
        return [line for line in record.of(event) if line["comm"] == name]

    made = {(call["id"], call["n"]): call for call in of("call")}
    ends = [{**end, "call": made[end["id"], end["n"]]} for end in of("end")]
    first = first_calls(of("joined"), ends)
    judge_replacements(of("joined"), ends, first, verdict)
    # A process may have been ahead of the others when it died, and its successor begins afresh.
    superseded = {
        old["id"]: min(
            (
                first[new["id"]]
                for new in of("joined")
                if new["rank"] == old["rank"] and new["id"] > old["id"] and new["id"] in first
            ),
            default=NEVER,
        )
        for old in of("joined")
    }
    unseen = {
        old["id"]: unseen_join(old, record.of("started"), ends, first) for old in of("joined")
    }
    summed = {part for end in ends if end["how"] == "OK" for part in named(end)}
    places, sums = defaultdict(list), functools.cache(lambda keys: true_sum(record.job, keys))
    for end in ends:
        verdict.counts[end["how"]] += 1
        if end["how"] == "OK":
            parts = [made.get(part, {}) for part in named(end)]
            real = all(part and part["member"] == member for member, part in enumerate(parts))
            right = real and end["crc"] == sums(tuple(key(p["id"], p["input"]) for p in parts))
            verdict.judge(SUM, right, f"{tell(end)} got {named(end)}")
            at = {first[life] + n for life, n in named(end)}
            paired = len(at) == 1 and (end["id"], end["n"]) in named(end)
            verdict.judge(PAIRED, paired, f"{tell(end)} summed (process, call) {named(end)}")
        else:
            verdict.judge(INTACT, end["intact"], tell(end))
        if end["id"] not in first:
            verdict.counts["calls of processes that could not be placed"] += 1
        elif (end["id"], end["n"]) in summed:  # No join has forgotten a call that is in a sum.
            places[first[end["id"]] + end["n"]].append(end)
        elif end["how"] != "OK" and first[end["id"]] + end["n"] >= superseded[end["id"]]:
            verdict.counts["calls that a successor's join forgot"] += 1
        elif end["how"] != "OK" and first[end["id"]] + end["n"] >= unseen[end["id"]]:
            verdict.counts["calls that an unseen successor's join forgot"] += 1
        else:
            places[first[end["id"]] + end["n"]].append(end)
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
    calm = record.of("calm")[0]["at"]
    for rank in record.job["side"] if name == "side" else range(record.job["size"]):
        back = any(e["rank"] == rank and e["how"] == "OK" and e["call"]["at"] > calm for e in ends)
        verdict.judge("The job goes on once the faults end", back, f"{name}: rank {rank}")
    judge_messages(of("send"), of("sent"), of("receive"), verdict)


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
