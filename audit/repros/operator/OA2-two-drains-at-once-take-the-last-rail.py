#!/usr/bin/env python3
"""Rails are separate subnets. node0:nic0 and node1:nic1 are drained at once, as by pdsh or `xargs -P`.

One must be refused, since the two servers would share no rail. Each cable whose drain was confirmed is then pulled,
and the job must go on. With --control the drains come one after the other.
"""

from rig import CONTROL, GRAYWIRE, Job, World, main

LINKS = {"node0:nic0": "h0-nic0", "node1:nic1": "h1-nic1"}


def trial():
    with World(2) as world:
        head, job = world.hosts[0], Job(world, [0, 1], GRAYWIRE_DEADLINE=5)
        for attempt in range(1, 6):
            orders = {}
            for link in LINKS:
                orders[link] = head.start(GRAYWIRE, "drain", link)
                if CONTROL:
                    orders[link].wait()
            confirmed = [link for link, order in orders.items() if order.wait() == 0]
            if len(confirmed) == 2 or attempt == 5:
                break
            head.graywire("undrain", ",".join(LINKS)).check_returncode()
        world.lose({LINKS[link]: 1 for link in confirmed})
        goes_on = job.is_stepping(12, 10)
        return (
            not goes_on,
            f"try {attempt} confirmed {confirmed}; with those pulled, the job goes on: {goes_on}",
        )


main(trial)
