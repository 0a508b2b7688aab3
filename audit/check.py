"""Judges records against the promises: `python audit/check.py FOLDER...`.

A check has three results. *Broken* is a violation. *Stalled* is a lateness, or a needless failure, at a
moment when the audit's own threads were kept from running for long enough to explain it: no evidence
either way. A wrong answer, a touched buffer or a split outcome is never put down to a stall.
"""

import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

import check_fabric
import messages
import oracle
import workload
from record import Record
from verdict import Verdict

WAKE_S = 0.01  # For a thread to wake and read the clock.
EXIT_NOTICE_S = 0.5
ROOT_LOST_S = 0.1  # A rank slower than this may be fenced, say the guarantees.


def margin_s(deadline_s: float) -> float:
    """The end of a deadline that is kept for settling."""
    return min(max(min(0.25, deadline_s / 4), deadline_s * 0.04), 2)


def pair_calls(record: Record) -> dict[str, list[dict]]:
    """Each collective's calls, with their returns if they had any."""
    ends = {(line["life"], line["call"]): line for line in record.of("return")}
    heard = {
        nonce: str(line["nonces"])
        for line in ends.values()
        if line["outcome"] == "ok"
        for nonce in line.get("nonces", [])
    }
    collectives = defaultdict(list)
    for line in record.of("call"):
        call = {
            "outcome": None,
            **line,
            "announced": line["at"],
            **ends.get((line["life"], line["call"]), {}),
        }
        key = call.get("key") or f"roll call {heard.get(call['nonce'], call['epoch'])}"
        collectives[key].append(
            call | {"key": key, "group": call.get("spec", {}).get("group", "world")}
        )
    return collectives


def name(call: dict) -> str:
    return "{life} call {call} at {at:.3f}: {outcome} {text}".format_map({"text": ""} | call)


def having(outcome: str, calls: list[dict]) -> list[dict]:
    return [call for call in calls if call["outcome"] == outcome]


class Checker:
    def __init__(self, record: Record):
        self.record, self.job, self.verdict = record, record.job, Verdict(record)
        self.deadline_s = self.job["deadline_s"]
        self.collectives = pair_calls(record)
        self.ordered_bits: dict[tuple, str] = {}
        healed = {line["fault"]: line["at"] for line in record.of("healed")}
        self.faults = [
            {"until": healed.get(line.get("fault"), float("inf")), "ranks": [], **line}
            for line in record.of("fault")
        ]
        if not self.job.get("durable"):  # A trial that is given up ends by killing every rank.
            everyone = {
                "kind": "kill",
                "store": True,
                "ranks": range(self.job["size"]),
                "until": float("inf"),
            }
            gave_up = any(not line["recovered"] for line in record.of("awaited"))
            self.faults += [line | everyone for line in record.of("over") if gave_up]

    def run(self, most_results: int | None) -> Verdict:
        for calls in list(self.collectives.values())[:most_results]:
            self.results(calls)
        for calls in self.collectives.values():
            self.one_outcome(calls)
            for call in calls:
                if call["outcome"]:
                    self.deadline(call)
            if self.job.get("faults_known", True) or self.record.of("faults listed"):
                self.causes(calls)
        messages.check(self.record, self.verdict, self.any_is_grave)
        for line in self.record.of("send") + self.record.of("receive"):
            self.deadline(line | {"call": line["event"]}, "a send or receive ends by its deadline")
        self.order()
        self.mismatches()
        self.recovery()
        if self.job.get("faults_known", True):
            self.exits()
        self.verdict.counts.update(
            f"fault: {fault.get('name', fault['kind'])}" for fault in self.faults
        )
        check_fabric.check(self.record, self.collectives, self.faults, self.verdict)
        return self.verdict

    def during(self, since: float, until: float) -> list[dict]:
        return [fault for fault in self.faults if fault["at"] <= until and fault["until"] >= since]

    def results(self, calls: list[dict]) -> None:
        done = having("ok", calls)
        if not done:
            return
        if "nonce" in done[0]:
            sent = {call["rank"]: call["nonce"] for call in calls}
            for call in done:
                right = all(call["nonces"][rank] == nonce for rank, nonce in sent.items())
                self.verdict.judge(
                    "P1 other collectives",
                    right and call["key"] == f"roll call {call['nonces']}",
                    name(call),
                )
            return
        spec = workload.Call(**done[0]["spec"] | {"members": tuple(done[0]["spec"]["members"])})
        data = workload.Data(spec)
        if workload.digest(data.before(spec.members.index(done[0]["rank"]))) != done[0]["before"]:
            self.verdict.judge(
                "the record is sound", False, f"cannot remake the input of {name(done[0])}"
            )
        by_order = (
            self.job["sum"] == "ordered" and "reduce" in spec.kind and spec.dtype in oracle.FLOATS
        )
        everywhere = workload.digest(data.after(0)) if spec.kind == "all_reduce" else None
        for call in done:
            place = spec.members.index(call["rank"])
            if by_order and spec.flavour != "tame":
                bits = self.ordered_bits.setdefault(
                    (spec, 0 if everywhere else place), call["after"]
                )
                self.verdict.judge(
                    "P1 ordered bits never vary", bits == call["after"], f"{name(call)} {spec}"
                )
                continue
            right = call["after"] == (everywhere or workload.digest(data.after(place)))
            check = "P1 exact all-reduce" if everywhere else "P1 other collectives"
            self.verdict.judge(check, right, f"{name(call)} {spec}")
            self.verdict.counts["elements checked"] += spec.elements

    def one_outcome(self, calls: list[dict]) -> None:
        done, failed = having("ok", calls), having("failed", calls)
        self.verdict.counts.update(f"calls {call['outcome'] or 'cut short'}" for call in calls)
        self.verdict.counts.update(
            f"lent calls {call['outcome']}, then {call['taken']}"
            for call in calls
            if "taken" in call
        )
        story = "; ".join(map(name, done[:1] + failed[:1]))
        self.verdict.judge("P2 never OK here and Failed there", not (done and failed), story)
        labels = {call.get("label") for call in calls}
        if failed:
            told = {(call["step"], call["blame"], call["text"]) for call in failed}
            if len(labels) > 1:  # The ranks disagree on the step itself, and each is told its own.
                told = {(blame, text.partition(":")[2]) for _, blame, text in told}
            self.verdict.judge(
                "P2 same step and cause", len(told) == 1, f"{name(failed[0])} {told}"
            )
        for call in failed:
            if call["blame"] is not None and "server" in call and "nics" in self.job:
                right = call["server"] == call["blame"] // self.job["nics"]
                self.verdict.judge("P2 the error names the culprit's server", right, name(call))
        for call in failed + having("fenced", calls):
            self.verdict.judge(
                "P2 buffers intact after an error", call["after"] == call["before"], name(call)
            )
            if labels != {None}:
                self.verdict.judge(
                    "P2 the error has the call's step", call["step"] == call["label"], name(call)
                )
        if done and not self.job.get(
            "durable"
        ):  # Elsewhere, clocks differ and a power loss takes lines.
            size = len(done[0]["spec"]["members"]) if "spec" in done[0] else len(done[0]["nonces"])
            last = max(call.get("began", call["announced"]) for call in calls)
            whole = len({call["rank"] for call in calls}) == size == len(calls)
            first = min(call["at"] for call in done)
            self.verdict.judge(
                "P2 OK only once all have called", whole and first > last - 1e-3, story
            )

    def deadline(self, call: dict, check: str = "P2 by the deadline") -> None:
        due = call["began"] + self.deadline_s
        for fault in self.during(due - margin_s(self.deadline_s), call["at"]):
            if fault["kind"] == "pause" and call["rank"] in fault["ranks"]:
                due = max(due, fault["until"] + 0.1)  # "As soon as it runs again."
        late_s = call["at"] - due - WAKE_S
        stalled = (
            late_s > 0 and self.verdict.stalled_s(due - 0.25, call["at"], call["life"]) >= late_s
        )
        self.verdict.judge(check, late_s <= 0, f"{late_s:.3f} s late: {name(call)}", stalled)

    def is_grave(self, fault: dict) -> bool:
        """Whether the promises let this fault, alone, fail a step."""
        if fault["kind"] in ("pause", "straggle", "partition", "slow"):
            return fault["until"] - fault["at"] > self.deadline_s / 2
        return fault["kind"] in ("kill", "mismatch", "abandon")

    def any_is_grave(self, since: float, until: float) -> bool:
        return any(map(self.is_grave, self.during(since, until)))

    def causes(self, calls: list[dict]) -> None:
        errors = having("failed", calls) + having("fenced", calls)
        if not errors:
            return
        since = min(call["began"] for call in errors) - self.deadline_s
        until = max(call["at"] for call in errors)
        faults = self.during(since, until)
        grave = [fault for fault in faults if self.is_grave(fault)]
        stalled_s = self.verdict.stalled_s(since + self.deadline_s, until)
        story = f"{name(errors[0])} during {[fault.get('name', fault['kind']) for fault in faults]}"
        self.verdict.judge(
            "P2 no failure without cause", bool(grave), story, stalled_s > self.deadline_s / 4
        )
        store_down = any(fault["kind"] == "store" or fault.get("store") for fault in faults)
        for call in having("fenced", calls):
            own = [fault for fault in faults if call["rank"] in fault["ranks"]]
            cut = any(fault["kind"] in ("pause", "partition", "abandon") for fault in own)
            stalled = stalled_s > ROOT_LOST_S or self.store_was_slow(call["at"])
            self.verdict.judge(
                "P2 fenced only if cut off", cut or store_down, f"{name(call)}; {story}", stalled
            )
        if grave and not store_down:
            culprits = {rank for fault in grave for rank in fault["ranks"]}
            # A rank that a fault held up in another communicator has truly not made this call.
            # It is late only from about when the margin begins: until then the guarantees protect it.
            late_from = since + 2 * self.deadline_s - margin_s(self.deadline_s) - ROOT_LOST_S
            prompt = {c["rank"] for c in calls if c.get("began", until) < late_from}
            for call in having("failed", calls)[:1]:
                late = "had not made the call" in call["text"] and call["blame"] not in prompt
                guilty = late or call["blame"] in culprits
                named = guilty and bool(re.search(rf"rank {call['blame']}\b", call["text"]))
                stalled = stalled_s > ROOT_LOST_S
                self.verdict.judge(
                    "P2 the error names the culprit", named, f"{story}, of {culprits}", stalled
                )

    def store_was_slow(self, at: float) -> bool:
        """Whether a write of the audit's own was held up in the margin that ended then."""
        since = at - margin_s(self.deadline_s)
        return any(
            line["since"] < at and line["at"] > since for line in self.record.of("slow store")
        )

    def order(self) -> None:
        """After an error, nothing on that communicator succeeds before a join, or touches a buffer."""
        calls = {
            (call["life"], call["call"]): call
            for each in self.collectives.values()
            for call in each
        }
        for (life, number), call in calls.items():
            earlier = calls.get((life, number - 1))
            if earlier and "spec" in earlier and "spec" in call and earlier["outcome"] == "failed":
                same = earlier["group"] == call["group"]
                self.verdict.judge(
                    "P2 commits are in order", not same or call["outcome"] != "ok", name(call)
                )
        for line in self.record.of("recheck"):
            call = calls[line["life"], line["call"]]
            self.verdict.judge(
                "P2 buffers intact after an error", line["after"] == call["before"], name(call)
            )
        for line in self.record.of("reused"):
            story = name(calls[line["life"], line["call"]])
            self.verdict.judge("buffers are the caller's once a call ends", line["held"], story)

    def mismatches(self) -> None:
        for fault in self.faults:
            if fault["kind"] == "mismatch":
                calls = self.collectives[fault["key"]]
                told = Counter((call["outcome"], call.get("blame")) for call in calls)
                right = told == {("failed", fault["ranks"][0]): self.job["size"]}
                story = f"{fault['in']} on {fault['ranks']}: {dict(told)} {name(calls[0])}"
                stalled = self.verdict.stalled_s(fault["at"], calls[0]["at"]) > ROOT_LOST_S
                self.verdict.judge(
                    "a mismatch fails all, and is named",
                    right,
                    story,
                    stalled and not having("ok", calls),
                )

    def exits(self) -> None:
        """Every survivor's first error comes within 500 ms of an exit, or of its own next call."""
        errors = [
            c
            for calls in self.collectives.values()
            for c in calls
            if c["outcome"] in ("failed", "fenced")
        ]
        errors += [
            line | {"call": line["event"]}
            for line in self.record.of("send") + self.record.of("receive")
            if line["outcome"] in ("failed", "fenced")
        ]
        shrunk_at = min((line["at"] for line in self.record.of("shrunk")), default=float("inf"))
        for fault in self.faults:
            at = fault["at"]
            others = [
                other
                for other in self.during(at - self.deadline_s / 4, at + 0.5)
                if other is not fault
            ]
            if (
                fault["kind"] != "kill"
                or fault.get("store")
                or any(o["kind"] != "junk" for o in others)
            ):
                continue
            size = self.job["final_size" if at > shrunk_at else "size"]
            for rank in set(range(size)) - set(fault["ranks"]):
                joins = [
                    j["at"] for j in self.record.of("joined") if j["rank"] == rank and j["at"] < at
                ]
                if not joins or any(
                    c["rank"] == rank and max(joins) < c["at"] <= at for c in errors
                ):
                    continue  # It is already waiting to recover, and has no call to fail.
                mine = [call for call in errors if call["rank"] == rank and call["at"] > at]
                if not mine:
                    self.verdict.judge(
                        "an exit is told in 500 ms", False, f"rank {rank} never heard of {fault}"
                    )
                    continue
                call = min(mine, key=lambda call: call["at"])
                took_s = call["at"] - max(fault.get("struck", at), call["began"])
                stalled = self.verdict.stalled_s(at, call["at"]) >= took_s - EXIT_NOTICE_S
                story = (
                    f"{took_s:.3f} s after {fault.get('name')} of {fault['ranks']}: {name(call)}"
                )
                self.verdict.judge(
                    "an exit is told in 500 ms", took_s <= EXIT_NOTICE_S, story, stalled
                )
                self.verdict.figures["exit told, ms"].append(took_s * 1e3)

    def recovery(self) -> None:
        for line in self.record.of("awaited"):
            self.verdict.judge(
                "the job recovers", line["recovered"], f"stuck after {line['after']}"
            )
        for line in self.record.of("store"):
            self.verdict.judge(f"the default store {line['promise']}", line["held"], str(line))
        for line in self.record.of("operator"):
            self.verdict.judge(line["promise"], line["held"], str(line))
        ended = {line["rank"] for line in self.record.of("end")}
        size = self.job.get("final_size", self.job["size"])
        for line in self.record.of("shrunk"):
            self.verdict.judge("a job shrinks when asked", line["size"] == size, str(line))
        self.verdict.judge("the job recovers", len(ended) == size, f"only {ended} ended")
        for line in self.record.of("crash"):
            self.verdict.judge(
                "no error but the documented ones", False, f"{line['life']}: {line['text']}"
            )
        shrunk_at = {line["life"]: line["at"] for line in self.record.of("shrunk")}
        for line in self.record.of("joined"):
            asked = size if line["at"] >= shrunk_at.get(line["life"], float("inf")) else None
            self.verdict.judge(
                "membership never changes", line["size"] == (asked or self.job["size"]), str(line)
            )
        for rank, starts in Counter(line["rank"] for line in self.record.of("start")).items():
            kills = sum(fault["kind"] == "kill" and rank in fault["ranks"] for fault in self.faults)
            if self.job.get("faults_known", True):
                self.verdict.judge(
                    "survivors keep running", starts <= kills + 1, f"rank {rank}: {starts} lives"
                )
        worked = self.verdict.counts["elements checked"] > 0
        self.verdict.judge("the record is sound", worked, "no result was checked")


def check(record: Record, most_results: int | None = None) -> Verdict:
    return Checker(record).run(most_results)


if __name__ == "__main__":
    total = Verdict.merge({folder: check(Record.read(Path(folder))) for folder in sys.argv[1:]})
    print(total)
    sys.exit(total.status())
