#!/usr/bin/env python3
"""Ranks are killed and replaced, and the job goes on well. Later the first host, with the default store, is cut off, and the others shrink.

They are most of the deciders, on several servers, so the shrink needs no store. With --control nobody is replaced first.
--subgroup: only the store's port is cut off, and three ranks on two servers open a new subgroup.
"""

import sys
import time
from rig import CONTROL, Job, all_ok, each, run, sh


def healthy_job(folder, layout, replaced):
    job = Job(folder, layout, GRAYWIRE_DEADLINE=3, GRAYWIRE_JOIN_TIMEOUT=6)
    ranks = job.start_all()
    for rank in [] if CONTROL else replaced:
        others = ranks[:rank] + ranks[rank + 1 :]
        ranks[rank].kill()
        each(others, "reduce(1)")
        ranks[rank] = job.spawn(rank).begin("init(); comm.resync(1)")
        all_ok([*each(others, "comm.resync(1)"), ranks[rank].end()])
    all_ok(each(ranks, "for _ in range(100): reduce(1)"))
    return job, ranks


def shrink(folder, layout, replaced):
    job, ranks = healthy_job(folder, layout, replaced)
    job.cut(0)
    each(ranks, "reduce(1)")
    return tries(job, ranks[layout[0] :], "reduce(1, comm.shrink([0]))")


def subgroup(folder, layout, replaced):
    job, ranks = healthy_job(folder, layout, replaced)
    sh(
        f"nsenter -t {job.hosts[0].pid} -n nft 'table ip t {{ chain c {{ type filter hook input priority 0; tcp dport 29501 drop; }}; }}'"
    )
    time.sleep(0.5)
    all_ok(each(ranks, "reduce(1)"))
    return tries(job, ranks[2:5], "reduce(1, comm.subgroup('new', [2, 3, 4]))")


def tries(job, ranks, code):
    for _ in range(2):
        ends = {it[0] for it in each(ranks, code)}
        if ends == {"ok"}:
            break
    job.end()
    return sorted(ends)


def main(folder):
    cases = (
        [(subgroup, [2, 2, 2], [4])]
        if "--subgroup" in sys.argv
        else [(shrink, [1, 2, 1], [3]), (shrink, [2, 2, 2, 2], [2, 4, 6])]
    )
    ends = {
        f"{case.__name__} of {layout}": case(folder, layout, replaced)
        for case, layout, replaced in cases
    }
    return any(it != ["ok"] for it in ends.values()), str(ends)


run(main)
