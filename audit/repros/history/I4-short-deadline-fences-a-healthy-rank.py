#!/usr/bin/env python3
"""B2, D12, D225: ranks that reach each other report a failure without the store, and a healthy rank is not fenced.

The store is paused, and one call has a deadline of 0.3 s in a job whose usual one is 60 s. Only rank 2 makes it in time.
All ranks run and reach each other. In the control the job's usual deadline is 0.3 s too.
"""

import signal
import time
import rig

ROUNDS = 3


def rank(round):
    import graywire
    import numpy as np

    comm, start = graywire.init(), np.zeros(1)
    for _ in range(50):
        comm.all_reduce(np.ones(100))
    start[0] = rig.now() + 1
    comm.broadcast(start, 0)
    rig.note("ready", round=round)
    time.sleep(start[0] + 2 * (comm.rank != 2) - rig.now())
    rig.timed("call", lambda: comm.start.within(0.3).all_reduce(np.ones(100)).wait(), round=round)
    time.sleep(60)


def trial(folder, control):
    job, fenced = rig.Job(folder, [0, 1, 2, 3], store="own", deadline=0.3 if control else 60), 0
    for round in map(str, range(ROUNDS)):
        every = lambda what: (
            lambda lines: (
                (found := [it for it in lines if it["what"] == what and it["round"] == round])[
                    job.size - 1 :
                ]
                and found
            )
        )
        job.start_all(round)
        job.until(every("ready"), 30)
        job.send(job.store_pids(), signal.SIGSTOP)
        calls = job.until(every("call"), 10)
        print(sorted((it["rank"], it["end"], f"{it['t1'] - it['t0']:.3f} s") for it in calls))
        fenced += any(it["end"] == "Fenced" for it in calls)
        job.stop_all()
        job.send(job.store_pids(), signal.SIGCONT)
    return (
        fenced > ROUNDS // 2,
        f"a running rank that reached all the others was fenced in {fenced} of {ROUNDS} jobs",
    )


rig.main(trial, rank)
