"""Send and receive: what the ranks post, and the checks of what arrives.

Nobody votes on a message, so one may be lost when a step fails. None may be damaged, go to the wrong
rank, come twice or overtake another, and none may be lost or late for a fault that fails nothing.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np
from record import Record
from verdict import Verdict

SIZES = [1, 1023, 20_011]  # Words in a message, by its tag.


def compose(pid: int, serial: int, tag: int) -> np.ndarray:
    return np.random.default_rng([pid, serial]).integers(-(2**63), 2**63, SIZES[tag])


def check(record: Record, verdict: Verdict, is_excused: Callable[[float, float], bool]) -> None:
    """`is_excused` says whether a fault that may fail a step fell between two times."""
    posted = {line["digest"]: line for line in record.of("posted")}
    flows = defaultdict(list)
    for line in record.of("posted"):
        flows[line["life"], line["to"], line["tag"]].append(line)
    arrived: dict[str, float] = {}
    latest: dict[tuple, int] = {}
    for line in sorted(record.of("receive"), key=lambda line: line["at"]):
        if line["outcome"] != "ok":
            verdict.judge("a receive that fails leaves its buffer", line["intact"], str(line))
            continue
        sent = posted.get(line["digest"])
        address = (line["source"], line["rank"], line["tag"])
        whole = sent is not None and (sent["rank"], sent["to"], sent["tag"]) == address
        verdict.judge("a message is whole, and the receiver's", whole, str(line))
        if sent is not None:
            flow = (sent["life"], sent["to"], sent["tag"])
            in_turn = sent["serial"] > latest.get(flow, 0)
            verdict.judge("a message comes once, and in order", in_turn, f"{line} of {sent}")
            latest[flow], arrived[line["digest"]] = sent["serial"], line["at"]
    lost = "a message is lost only with cause"
    deadline_s = record.job["deadline_s"]
    # A send that raised an error promised nothing. Whether it had cause to is judged below.
    refused = {(s["life"], s["serial"]) for s in record.of("send") if s["outcome"] != "ok"}
    for flow, lines in flows.items():
        # Those after the last to arrive may be waiting still. A receive that wants one times out.
        for sent in (line for line in lines if line["serial"] <= latest.get(flow, 0)):
            if (sent["life"], sent["serial"]) in refused:
                continue
            held = sent["digest"] in arrived or is_excused(sent["at"], sent["at"] + deadline_s)
            verdict.judge(lost, held, str(sent))
    for line in record.of("send") + record.of("receive"):
        verdict.counts[f"{line['event']}s {line['outcome']}"] += 1
        if line["outcome"] != "ok":
            held = is_excused(line["began"] - deadline_s, line["at"])
            stalled = verdict.stalled_s(line["began"], line["at"]) > deadline_s / 4
            verdict.judge("a send or receive fails only with cause", held, str(line), stalled)
