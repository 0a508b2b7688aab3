#!/usr/bin/env python3
"""MASTER_ADDR is on node0's nic0, and that link dies. The job goes on, and its ranks find the store on the other rail.

On node1, `status` must still find every rank, and `drain node0:nic0` must work. With --control node0's nic1 dies instead.
"""

import time

from rig import CONTROL, Job, World, main


def trial():
    with World(3) as world:
        job, nic = Job(world, [0, 1, 2], MASTER_ADDR="10.1.0.1"), "nic1" if CONTROL else "nic0"
        world.lose({f"h0-{nic}": 1})
        time.sleep(5)
        job.wait_for_steps()
        status, drain = world.hosts[1].status(), world.hosts[1].graywire("drain", f"node0:{nic}")
        return bool(
            status["missing"] or drain.returncode
        ), f"{status['problems']}; drain: {(drain.stdout + drain.stderr).strip()}"


main(trial)
