#!/usr/bin/env python3
"""Five hosts. Ranks 0, 1 and 2 are paused; ranks 3 and 4 try to shrink them away, and time out, as they must.

The pause ends, all resync, and the job makes 100 good steps. Then rank 3 alone asks for that shrink again.
A second later the other four, rank 4 included, ask to go on without rank 3. Only their shrink has all its members.
With --control the first try is not made.
"""

import time
from rig import CONTROL, Job, all_ok, each, need, run


def main(folder):
    job = Job(folder, [1] * 5, GRAYWIRE_DEADLINE=3, GRAYWIRE_JOIN_TIMEOUT=8)
    ranks = job.start_all()
    all_ok(each(ranks, "reduce(1)"))
    time.sleep(0.2)
    [it.pause() for it in ranks[:3]]
    need(all(it[0] != "ok" for it in each(ranks[3:], "reduce(1)")), "the step did not fail")
    if not CONTROL:
        need(
            all(it[0] == "TimedOut" for it in each(ranks[3:], "comm.shrink([0, 1, 2])")),
            "a minority's shrink did not time out",
        )
    time.sleep(9)  # The request lapses, so that it cannot be chosen late.
    [it.resume() for it in ranks[:3]]
    all_ok(each(ranks, "comm.resync(1)") + each(ranks, "for _ in range(100): reduce(1)"))
    lone, rest = ranks[3], ranks[:3] + ranks[4:]
    lone.begin("comm.shrink([0, 1, 2]).members")
    time.sleep(1)
    ends, own = each(rest, "comm.shrink([3]).members"), lone.end()
    return own[0] == "ok" or any(
        it[0] != "ok" for it in ends
    ), f"rank 3's lone shrink: {own}; that of ranks 0, 1, 2 and 4: {[it[0] for it in ends]}"


run(main)
