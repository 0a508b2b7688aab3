"""Five hosts have two NICs of 60 Mbit/s each, with a subnet for each rail. A leaf with four of them
below it loses power.

One rail of two is left, so the best possible step takes twice as long, and 1.10 times that is
promised. In the control the fifth host loses that rail's link too. With `--gray` all five are below
the leaf, which loses 1%: the last link is then often kept, to the same effect. HOSTS, NICS and MBIT
change the shape.
"""

import os
import sys
import time
from statistics import median

from rig import CONTROL, Job, World, main

HOSTS, NICS, MBIT = (int(os.environ.get(*it)) for it in [("HOSTS", 5), ("NICS", 2), ("MBIT", 60)])
IS_GRAY = "--gray" in sys.argv
QUEUE = "burst 8k limit 1500k"


def pace(job, seconds):
    began = time.monotonic()
    time.sleep(seconds)
    return median(job.steps(began))


def attempt():
    with World(HOSTS, NICS) as world:
        for index, host in enumerate(world.hosts):
            for nic in world.interfaces:
                host.limit(nic, MBIT, QUEUE)
                world.switch.limit(f"h{index}-{nic}", MBIT, QUEUE)
        job = Job(world, range(HOSTS), BYTES=2 << 20, PACE=0.2, GRAYWIRE_DEADLINE=10)
        below = [f"h{it}-nic0" for it in range(HOSTS if CONTROL or IS_GRAY else HOSTS - 1)]
        before = pace(job, 5)
        if IS_GRAY:
            world.switch.drop(below, 0.01, ways=["oifname"])
        else:
            world.switch.ip(*(f"link set dev {it} down" for it in below))
        time.sleep(4)
        ratio = pace(job, 12) / before
        out = [it for it in world.status(0)["sick_links"] if not it["in_use"]]
        print(job.remarks())
        return ratio, f"{ratio:.2f}x with {len(out)} of {HOSTS} links out"


def trial():
    limit = max(1.15, 1.10 * NICS / (NICS - 1))
    ratios, lines = zip(*(attempt() for _ in range(4 if IS_GRAY else 1)), strict=True)
    said = f"the limit is {limit:.2f}x; settled steps took {', '.join(lines)}"
    return max(ratios) > 1.05 * limit, said


main(trial)
