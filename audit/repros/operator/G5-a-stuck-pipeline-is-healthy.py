#!/usr/bin/env python3
"""Three stages pass a message forward and back, and then all-reduce. Stage 0's data loader hangs.

`status` must name rank 0. With --control the others wait for it in the all-reduce, and not in a receive.
"""

import time

from rig import CONTROL, Job, World, main, until

STAGE = f"""
import array, time, graywire
comm, data = graywire.init(), array.array("q", [1] * 10)
for step in range(1000):
    if (comm.rank, step, {CONTROL}) == (0, 10, False):
        time.sleep(170)
    if comm.rank > 0:
        comm.receive(data, comm.rank - 1)
    if comm.rank < 2:
        comm.send(data, comm.rank + 1)
        comm.receive(data, comm.rank + 1)
    if comm.rank > 0:
        comm.send(data, comm.rank - 1)
    if (comm.rank, step) == (0, 10):
        time.sleep(170)
    comm.all_reduce(data, op="max")
    print("ok", step, flush=True)
    time.sleep(0.05)
"""


def trial():
    with World(3) as world:
        job = Job(world, [0, 1, 2], program=STAGE, wait=False)
        until(lambda: job.steps(2) == 10, 30, "ten steps")
        time.sleep(10)
        status = world.hosts[0].status()
        late = [it["rank"] for it in status["late"]]
        return (
            late != [0],
            f"stuck for 10 s: health is {status['health']}, late is {late}, waiting_ms is {status['waiting_ms']}",
        )


main(trial)
