#!/usr/bin/env python3
"""Two shrinks that most of the job's deciders can approve, and that time out however often they are tried.

pair:  four hosts, in the subgroups (0, 2) and (1, 3). Host 0 is cut off between calls. The job shrinks; then each subgroup does.
doubt: hosts of 2, 1, 2 and 1 ranks. The two small hosts are cut off while a broadcast waits for a straggler. The store
       and four of the six deciders are left.
With --control it is host 2 that is cut off in the first, and in the second the cut comes before the broadcast.
"""

import time
from rig import CONTROL, Job, all_ok, each, run


def tries(ranks, code):
    for _ in range(3):
        if set(ends := [it[0] for it in each(ranks, code)]) == {"ok"}:
            break
    return ends


def pair(folder):
    job, lost = (
        Job(folder, [1] * 4, GRAYWIRE_DEADLINE=3, GRAYWIRE_JOIN_TIMEOUT=8),
        2 if CONTROL else 0,
    )
    ranks = job.start_all()
    all_ok(
        each(
            ranks,
            "group = comm.subgroup('replicas', [comm.rank % 2, comm.rank % 2 + 2]); reduce(1, group); reduce(1)",
        )
    )
    time.sleep(0.3)
    job.cut(lost)
    rest = ranks[:lost] + ranks[lost + 1 :]
    each(rest, "reduce(1, group); reduce(1)")
    all_ok(each(rest, f"small = comm.shrink([{lost}]); small.resync(1); reduce(1, small)"))
    ends = tries([ranks[2 - lost]], f"group.shrink([{lost}]).members")
    job.end()
    return ends


def doubt(folder):
    job = Job(folder, [2, 1, 2, 1], GRAYWIRE_DEADLINE=3, GRAYWIRE_JOIN_TIMEOUT=8)
    ranks = job.start_all()
    all_ok(each(ranks, "reduce(1)"))
    time.sleep(0.3)
    if CONTROL:
        job.cut(1), job.cut(3)
    [it.begin("time.sleep(1.0 * (comm.rank == 4)); comm.broadcast(np.zeros(4), 0)") for it in ranks]
    time.sleep(0.5)
    job.cut(1), job.cut(3)
    rest = [ranks[it] for it in (0, 1, 3, 4)]
    [it.end() for it in rest]
    ends = tries(rest, "comm.shrink([1, 3]).members")
    job.end()
    return ends


def main(folder):
    ends = dict(pair=pair(folder), doubt=doubt(folder))
    return any(
        set(it) != {"ok"} for it in ends.values()
    ), f"the last of up to three tries to shrink: {ends}"


run(main)
