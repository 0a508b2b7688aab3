"""LM2: when many subgroups have a call open, one silent rank has the healthy ones fenced, long after
their deadline.

Promise: P2. A step that cannot finish fails on every rank by its deadline. Only a rank that cannot
    learn the outcome is fenced.
Trigger: three servers of one rank, each with a core of its own, and 2,000 subgroups with one small
    sum open in each. The third rank is paused before it makes those calls. The deadline is 10 s.
Control: the same 2,000 calls, in 20 subgroups.
"""

import json
import os
import re
import signal
import time
from collections import Counter

from rig import CONTROL, Net, finish, main, option

CALLS, DEADLINE = option("calls", 2000), option("deadline", 10.0)
GROUPS = 20 if CONTROL else CALLS


def rank():
    import numpy as np

    import graywire

    comm = graywire.init()
    groups = [comm.subgroup(f"group {it}", range(comm.size)) for it in range(GROUPS)]
    for is_healthy in (True, False):
        arrays = [np.ones(4, np.float32) for _ in range(CALLS)]
        comm.barrier()
        if not is_healthy and comm.rank == 2:
            os.kill(os.getpid(), signal.SIGSTOP)
        calls = [
            (time.monotonic(), groups[at % GROUPS].start.all_reduce(it))
            for at, it in enumerate(arrays)
        ]
        ends, longest = Counter(), 0
        for began, call in calls:
            try:
                call.wait()
                ends["OK"] += 1
            except graywire.GraywireError as error:
                ends[type(error).__name__] += 1
            longest = max(longest, time.monotonic() - began)
        print("HEALTHY" if is_healthy else "FAULTY", json.dumps([ends, round(longest, 2)]))
    time.sleep(200)


def trial(folder):
    net, cores = Net(folder, 3, 2), sorted(os.sched_getaffinity(0))
    ranks = [
        net.start(it, it, 3, before=["taskset", "-c", str(cores[it])], GRAYWIRE_DEADLINE=DEADLINE)
        for it in range(3)
    ]
    net.await_text([0, 1], "FAULTY", 150)
    finish(ranks, 0)

    def read(rank, word):
        return json.loads(re.search(f"^{word} (.*)", net.log(rank), re.M)[1])

    assert read(0, "HEALTHY")[0] == {"OK": CALLS}
    ends = [read(rank, "FAULTY") for rank in (0, 1)]
    fenced, longest = sum(it[0].get("Fenced", 0) for it in ends), max(it[1] for it in ends)
    text = (
        f"{GROUPS} subgroups: a healthy round took {read(0, 'HEALTHY')[1]} s; "
        f"then {fenced} of {2 * CALLS} calls were fenced"
    )
    return (
        fenced > 0 or longest > DEADLINE + 0.5,
        f"{text}, and the last ended after {longest} s, with a deadline of {DEADLINE:g}",
    )


main(trial, rank)
