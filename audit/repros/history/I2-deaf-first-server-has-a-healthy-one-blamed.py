#!/usr/bin/env python3
"""D21: the error names the rank that was cut off, either way.

The first of four servers stops receiving, and its ranks make the call 0.1 s before the others. In the control it stops sending too.
"""

import time
import rig

ROUNDS = 3


def rank(round):
    import graywire
    import numpy as np

    comm, start = graywire.init(), np.zeros(1)
    for _ in range(50):
        comm.all_reduce(np.ones(100))
    start[0] = rig.now() + 1.5
    comm.broadcast(start, 0)
    rig.note("ready", round=round, start=start[0])
    time.sleep(start[0] + 0.1 * (comm.servers[comm.rank] > 0) - rig.now())
    rig.timed("call", lambda: comm.all_reduce(np.ones(100)), round=round)
    time.sleep(60)


def trial(folder, control):
    job, wrong = rig.Job(folder, [0, 0, 1, 1, 2, 2, 3, 3], deadline=4), []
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
        time.sleep(max(0, job.until(every("ready"), 30)[0]["start"] - 0.05 - rig.now()))
        job.drop("cut", job.wires(0, "both" if control else "in"))
        calls = [it for it in job.until(every("call"), 10) if it["rank"] > 1]
        print({it["text"] for it in calls})
        wrong += [
            it["text"] for it in calls if it["end"] == "StepFailed" and it["blames"] not in (0, 1)
        ][:1]
        job.drop("cut", [])
        job.stop_all()
    return (
        bool(wrong),
        f"the healthy servers were told to blame another than the cut one in {len(wrong)} of {ROUNDS} jobs {wrong[:1]}",
    )


rig.main(trial, rank)
