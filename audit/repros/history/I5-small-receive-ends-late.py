#!/usr/bin/env python3
"""D217, D29, D201: a receive ends by its deadline, beside large calls too.

Rank 0 starts seven receives of 240 MB, and then one of 8 bytes with a deadline of 0.05 s. All eight messages have arrived.
In the control the large ones are in another communicator. It needs 4 GB of memory.
"""

import rig

ROUNDS, BYTES, DEADLINE = 3, 240_000_000, 0.05


def rank(apart):
    import graywire
    import numpy as np

    comm = graywire.init()
    bulk = comm.subgroup("bulk", range(8)) if apart == "True" else comm
    for _ in range(ROUNDS):
        if comm.rank:
            bulk.send(np.zeros(BYTES, "u1"), 0)
            if comm.rank == 1:
                comm.send(np.ones(1), 0, tag=1)
            comm.flush()
        comm.barrier()
        if not comm.rank:
            large = [bulk.start.receive(np.empty(BYTES, "u1"), source) for source in range(1, 8)]
            rig.timed(
                "receive", lambda: comm.start.within(DEADLINE).receive(np.empty(1), 1, tag=1).wait()
            )
            for handle in large:
                handle.wait()
        comm.barrier()


def trial(folder, control):
    job = rig.Job(folder, [0] * 8, deadline=30)
    job.start_all(control)
    calls = job.until(
        lambda lines: (
            (found := [it for it in lines if it["what"] == "receive"])[ROUNDS - 1 :] and found
        ),
        120,
    )
    times = sorted(round(it["t1"] - it["t0"], 3) for it in calls)
    return times[
        ROUNDS // 2
    ] > DEADLINE + 0.05, f"receives with a deadline of {DEADLINE} s ended after {times} s"


rig.main(trial, rank)
