#!/usr/bin/env python3
"""node2:nic1 is drained. Its rank is stopped, the card is replaced (a new MAC address), and the rank is started again in place.

A drain lasts until a new card, so the next job must use it. With --control the whole job ends before the card is replaced.
"""

import time

from rig import CONTROL, Job, World, main


def trial():
    with World(3) as world:
        head, job = world.hosts[0], Job(world, [0, 1, 2])
        drained = lambda: [it["link"] for it in head.status()["sick_links"] if it["drained"]]
        head.graywire("drain", "node2:nic1").check_returncode()
        job.finish() if CONTROL else job.kill(2)
        world.hosts[2].ip("link set dev nic1 address 02:00:00:00:77:01")
        for host in world.hosts:
            host.ip("neigh flush all")
        if not CONTROL:
            job.start(2, 2)
            job.wait_for_steps()
            time.sleep(2)
            job.finish()
        Job(world, [0, 1, 2])
        links = drained()
        return bool(links), f"the next job holds {links} drained"


main(trial)
