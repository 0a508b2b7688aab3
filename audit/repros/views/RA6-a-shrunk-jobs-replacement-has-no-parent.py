#!/usr/bin/env python3
"""Each of three hosts has a subgroup of its two ranks, as for tensor parallelism. Host 2 is lost and shrunk away, and the other hosts go on with theirs.

Rank 3 is then replaced by `init(without_servers=[2])`, resyncs, and opens its subgroup as python.md says. It never meets its neighbour there.
With --control the job has not shrunk.
"""

from rig import CONTROL, Job, all_ok, each, run

OPEN = "row = comm.subgroup('row', [comm.rank & ~1, comm.rank | 1])"


def main(folder):
    job = Job(folder, [2, 2, 2], GRAYWIRE_DEADLINE=3, GRAYWIRE_JOIN_TIMEOUT=6)
    ranks = job.start_all()
    all_ok(each(ranks, f"{OPEN}; reduce(1, row); reduce(1)"))
    if not CONTROL:
        ranks.pop().kill(), ranks.pop().kill()
        each(ranks, "reduce(1)")
        all_ok(
            each(
                ranks,
                "comm = comm.shrink([2]); comm.resync(1); row.resync(1); reduce(1, row); reduce(1)",
            )
        )
    ranks.pop(3).kill()
    each(ranks, "reduce(1)")
    step = "row.resync(2); reduce(1, row)"
    new = (
        job.spawn(3)
        .begin(f"init(without_servers={[] if CONTROL else [2]})")
        .begin("comm.resync(2)")
        .begin(f"{OPEN}; {step}")
    )
    all_ok([*each(ranks, "comm.resync(2)"), new.end(), new.end()])
    ends = [each(ranks, step)[2], new.end()]
    return any(
        it[0] != "ok" for it in ends
    ), f"in their subgroup, rank 2 and the replacement got {ends}"


run(main)
