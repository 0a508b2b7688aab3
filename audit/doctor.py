"""Shows that the audit can fail: it plants one lie at a time in a true record, and expects the alarm.

The oracle is tried too, against fractions, by a method that has nothing in common with its own.
"""

import bisect
import copy
import functools
from collections.abc import Callable, Iterator
from fractions import Fraction

import check
import numpy as np
import oracle
import workload
from record import Record
from verdict import Verdict

KEPT = 60  # Collectives whose results are worked out again for each lie.
STEP_S = 0.1  # What a step takes in a record whose baseline has been levelled.


def find_all(record: Record, outcome: str) -> Iterator[tuple[dict, dict]]:
    """Each all-reduce that had this outcome on every rank: one rank's call, and its return."""
    for calls in check.pair_calls(record).values():
        spec = calls[0].get("spec", {})
        if (
            spec.get("kind") == "all_reduce"
            and spec["elements"]
            and all(c["outcome"] == outcome for c in calls)
        ):
            ends = (
                e
                for e in record.of("return")
                if (e["life"], e["call"]) == (calls[0]["life"], calls[0]["call"])
            )
            yield calls[0], next(ends)


def find(record: Record, outcome: str) -> tuple[dict, dict]:
    if found := next(find_all(record, outcome), None):
        return found
    raise LookupError


def wrong_result(record: Record, spoil: Callable[[workload.Data, np.ndarray], None]) -> None:
    """Spoils the first result that this changes: an addend may be too small to count, even twice."""
    if record.job["sum"] != "exact":
        raise LookupError
    for call, end in find_all(record, "ok"):
        data = workload.Data(workload.Call(**call["spec"]))
        array, out = data.after(0)
        spoil(data, array)
        if (spoilt := workload.digest((array, out))) != end["after"]:
            end["after"] = spoilt
            return
    raise LookupError


def flip_last_bit(_: workload.Data, array: np.ndarray) -> None:
    array[-1] ^= 1


def add_one_twice(data: workload.Data, array: np.ndarray) -> None:
    sums = [
        oracle.reduce(data.call.dtype, "sum", [*column, column[0]])
        for column in data.table.T.tolist()
    ]
    array[:] = np.array(sums, data.word)[data.columns]


def change(outcome: str, /, **fields: object) -> Callable[[Record], None]:
    return lambda record: find(record, outcome)[1].update(fields)


def vary_ordered_bits(record: Record) -> None:
    if record.job["sum"] != "ordered" or record.job.get("lent"):  # Its inputs never repeat.
        raise LookupError
    for end in record.of("return")[:200]:
        end["after"] = "0"


def shift(event: str, field: str, by: float) -> Callable[[Record], None]:
    def lie(record: Record) -> None:
        record.of(event)[0]
        for line in record.of(event):
            line[field] += by

    return lie


def delay_errors(record: Record) -> None:
    kills = any(fault["kind"] == "kill" for fault in record.of("fault"))
    if not kills or not check.check(record, 0).judged["an exit is told in 500 ms"]:
        raise LookupError
    for end in record.of("return") + record.of("send") + record.of("receive"):
        end["at"] += 0.6 * (end["outcome"] != "ok")


def blame_another(record: Record) -> None:
    if not any(fault["kind"] == "mismatch" for fault in record.of("fault")):
        raise LookupError
    for end in record.of("return"):
        end["blame"] = -1


def blame_the_prompt(record: Record) -> None:
    """Has each error call the rank that raised it late, which its own record of the call refutes."""
    if not check.check(record, 0).judged["P2 the error names the culprit"]:
        raise LookupError
    ranks = {(call["life"], call["call"]): call["rank"] for call in record.of("call")}
    for end in record.of("return"):
        rank = ranks[end["life"], end["call"]]
        end |= {"blame": rank, "text": f"step 0 failed: rank {rank} had not made the call"}


def forget_faults(record: Record) -> None:
    find(record, "failed")
    record.of("fault").clear()


def slow_gray_steps(record: Record, factor: float = 1.3) -> None:
    """Levels every step first, so that the baseline is steady whatever the machine did."""
    if not record.job.get("timed"):
        raise LookupError
    healed = {line["fault"]: line["at"] for line in record.of("healed")}
    ends = {(end["life"], end["call"]): end for end in record.of("return")}
    for calls in check.pair_calls(record).values():
        if all(call["outcome"] == "ok" for call in calls):
            began = max(call["began"] for call in calls)
            gray = any(onset < began < until for onset, until in healed.items())
            for call in calls:
                ends[call["life"], call["call"]]["at"] = began + STEP_S * (factor if gray else 1)


def leave_links(record: Record) -> None:
    if not record.job.get("steady") or record.of("junk"):
        raise LookupError
    record.of("excluded").append(record.of("joined")[0] | {"links": [99]})


def leave_a_mended_link(record: Record) -> None:
    """Twice leaves a link whose fault is long over."""
    struck = [fault for fault in record.of("fault") if "link" in fault]
    if not record.job.get("steady") or not struck:
        raise LookupError
    end = min(record.of("end"), key=lambda line: line["at"])
    for before_s, out in ((2.5, 0), (2, 1), (1.5, 0), (0.5, 1)):
        links = [struck[0]["link"]] * out
        record.of("excluded").append(end | {"at": end["at"] - before_s, "links": links})


def blame_another_server(record: Record) -> None:
    if "nics" not in record.job:
        raise LookupError
    change("failed", blame=0, server=1)(record)


def deny(event: str) -> Callable[[Record], None]:
    return lambda record: record.of(event)[0].update(held=False)


def blame_a_bystander(record: Record) -> None:
    """Has the errors of a kill, pause or partition say that a rank which nothing struck fell silent."""
    checker = check.Checker(record)
    if not check.check(record, 0).judged["P2 the error names the culprit"]:
        raise LookupError
    for end in record.of("return"):
        faults = checker.during(end["began"] - 2 * checker.deadline_s, end["at"])
        spared = set(range(record.job["size"])).difference(*(f["ranks"] for f in faults))
        if spared:
            end |= {"blame": min(spared), "text": f"rank {min(spared)} stopped answering"}


def delay_reroutes(record: Record) -> None:
    if not record.job.get("steady") or not any(
        fault.get("promised") and not fault.get("from_call") for fault in record.of("fault")
    ):
        raise LookupError
    shift("excluded", "at", 0.21)(record)


def having_faults(record: Record, field: str) -> list[dict]:
    if faults := [fault for fault in record.of("fault") if fault.get(field)]:
        return faults
    raise LookupError


def delay_past_the_call(record: Record) -> None:
    having_faults(record, "from_call")
    shift("excluded", "at", 0.3)(record)


def take_back_a_dead_link(record: Record) -> None:
    flaps = {fault["fault"] for fault in having_faults(record, "flaps")}
    ends = [line["at"] for line in record.of("healed") if line["fault"] in flaps]
    lines = record.of("excluded")
    lines += [lines[0] | {"at": end - 0.01, "links": []} for end in ends]
    lines.sort(key=lambda line: line["at"])


def spin(record: Record) -> None:
    if not any(line["promised"] for line in record.of("rest")):
        raise LookupError
    shift("rest", "share", 0.01)(record)


def crash_a_rank(record: Record) -> None:
    """As a read of a revoked buffer would."""
    if not record.job.get("lent"):
        raise LookupError
    record.of("start").append(record.of("start")[0])


def received(record: Record) -> dict:
    """A message that a rank took far from any fault that could excuse its loss."""
    checker = check.Checker(record)
    for line in record.of("receive"):
        near = (line["began"] - 2 * checker.deadline_s, line["at"] + 2 * checker.deadline_s)
        if line["outcome"] == "ok" and not checker.any_is_grave(*near):
            return line
    raise LookupError


LIES: list[tuple[str, Callable[[Record], object]]] = [
    ("P1 exact all-reduce", lambda record: wrong_result(record, flip_last_bit)),
    ("P1 exact all-reduce", lambda record: wrong_result(record, add_one_twice)),
    ("P1 ordered bits never vary", vary_ordered_bits),
    ("P2 never OK here and Failed there", change("ok", outcome="failed", step=0, blame=0, text="")),
    ("P2 never OK here and Failed there", change("failed", outcome="ok")),
    ("P2 same step and cause", change("failed", step=-1)),
    ("P2 buffers intact after an error", change("failed", after="0")),
    ("P2 by the deadline", change("ok", began=0)),
    ("P2 OK only once all have called", change("ok", at=0)),
    ("P2 fenced only if cut off", change("ok", outcome="fenced", step=0)),
    ("P2 no failure without cause", forget_faults),
    ("P2 the error names the culprit", blame_the_prompt),
    ("P2 the error names the culprit", blame_a_bystander),
    ("P2 the error names the culprit's server", blame_another_server),
    ("buffers are the caller's once a call ends", deny("reused")),
    ("a message is whole, and the receiver's", lambda record: received(record).update(digest="0")),
    (
        "a message comes once, and in order",
        lambda record: record.of("receive").append(received(record)),
    ),
    (
        "a message is lost only with cause",
        lambda record: record.of("receive").remove(received(record)),
    ),
    (
        "a send or receive fails only with cause",
        lambda record: received(record).update(outcome="timed out"),
    ),
    ("a mismatch fails all, and is named", blame_another),
    ("an exit is told in 500 ms", delay_errors),
    ("the job recovers", lambda record: record.of("end").pop()),
    ("P3 rerouted in 200 ms", delay_reroutes),
    ("P3 rerouted in 200 ms from the next call", delay_past_the_call),
    ("P3 a flapping link is left, and kept out", take_back_a_dead_link),
    ("an idle rank takes under 1% of a core", spin),
    ("survivors keep running", crash_a_rank),
    ("P3 then within 15%", slow_gray_steps),
    ("P4 no needless reroute", leave_links),
    ("P4 no needless reroute", leave_a_mended_link),
    ("P5 a switch is within 32 KB", shift("switch", "private", 4096)),
]


def abridge(record: Record) -> Record:
    """Keeps the first steps and those that failed, and no stall that could excuse a lie."""
    short = Record(
        record.job, {event: lines for event, lines in record.lines.items() if event != "stall"}
    )
    if not record.job.get("steady"):
        collectives = list(check.pair_calls(record).values())
        kept = collectives[:KEPT] + [
            c for c in collectives if any(one["outcome"] != "ok" for one in c)
        ]
        wanted = {(call["life"], call["call"]) for calls in kept for call in calls}
        for event in ("call", "return", "reused"):
            short.lines[event] = [
                line for line in record.of(event) if (line["life"], line["call"]) in wanted
            ]
    return short


def alarms(verdict: Verdict, name: str) -> set[str]:
    """A lie that is put down to the machine has not been caught."""
    return set(verdict.broken[name])


def examine(records: list[Record], verdict: Verdict) -> None:
    """A lie counts as caught only if the check finds something that it did not find in the truth."""
    truths = sorted(map(abridge, records), key=lambda record: len(record.of("call")))
    known = functools.cache(lambda index: check.check(truths[index], KEPT))
    for alarm, lie in LIES:
        for index, truth in enumerate(truths):
            doctored = Record(
                truth.job, {e: list(map(copy.copy, lines)) for e, lines in truth.lines.items()}
            )
            try:
                lie(doctored)
            except LookupError:
                continue  # This record has nothing of the kind to lie about.
            new = alarms(check.check(doctored, KEPT), alarm) - alarms(known(index), alarm)
            verdict.judge("the checker catches a doctored record", bool(new), alarm)
            break
    try_oracle(verdict)


def try_oracle(verdict: Verdict) -> None:
    """Every f16 can be listed, so the nearest to a fraction can be looked up."""
    values = [Fraction(float(value)) for value in np.arange(0x7C00, dtype="u2").view("f2")] + [
        Fraction(65536)
    ]
    for seed in range(10):
        for column in workload.hard_floats("f16", "mixed", 5, np.random.default_rng(seed)).T.astype(
            "u2"
        ):
            addends = column.view("f2")
            if not np.isfinite(addends).all() or not (
                total := sum(Fraction(float(x)) for x in addends)
            ):
                continue
            above = min(bisect.bisect_left(values, abs(total)), 0x7C00)
            nearest = min(
                above - 1, above, key=lambda bits: (abs(values[bits] - abs(total)), bits % 2)
            )
            right = oracle.float_sum("f16", column.tolist()) == nearest | 0x8000 * (total < 0)
            verdict.judge("the oracle agrees with fractions", right, str(column))
