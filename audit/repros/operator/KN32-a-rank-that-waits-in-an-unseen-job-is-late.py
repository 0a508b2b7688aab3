#!/usr/bin/env python3
"""A process on node1 is in two jobs, and waits in the one that has no rank on node0.

`status` on node0 must not call it late in the other. With --control `status` runs on node1.
"""

import time

from rig import CONTROL, Job, World, main, until

RANK = """
import os, time, graywire
host = int(os.environ["RANK"])
def join(name, master, rank):
    os.environ.update(GRAYWIRE_JOB=name, GRAYWIRE_LAUNCH=name, MASTER_ADDR=master)
    os.environ.update(WORLD_SIZE="2", RANK=str(rank))
    return graywire.init()
inner = [join("inner", "10.0.0.2", host - 1)] if host > 0 else []
outer = [join("outer", "10.0.0.1", host)] if host < 2 else []
print("ok 0", flush=True)
time.sleep(600 * (host == 2))
for job in inner + outer:
    job.barrier()
"""


def trial():
    with World(3) as world:
        job = Job(world, [0, 1, 2], RANK, wait=False)
        until(lambda: job.steps(0), 30, "the start")
        time.sleep(2)
        jobs = world.hosts[int(CONTROL)].status("--all")["jobs"]
        late = [(it["job"], who["rank"]) for it in jobs for who in it["late"]]
        return ("outer", 1) in late, f"these are called late: {late}"


main(trial)
