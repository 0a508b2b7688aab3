#!/usr/bin/env python3
"""node1:nic1 loses its carrier, and with it its address, as under DHCP. A job runs there, so `doctor` must name the NIC,
and every rank must exit with 1. With --control the NIC keeps its address.
"""

from rig import CONTROL, GRAYWIRE, Job, World, main


def trial():
    with World(3) as world:
        world.switch.ip("link set dev h1-nic1 down")
        if not CONTROL:
            world.hosts[1].ip("address flush dev nic1")
        job = Job(world, [0, 1, 2])
        job.finish()
        env = {**job.env, "GRAYWIRE_LAUNCH": None}
        ranks = [
            it.start(GRAYWIRE, "doctor", "--wait", 10, env={**env, "RANK": rank})
            for rank, it in enumerate(world.hosts)
        ]
        statuses = [it.wait(90) for it in ranks]
        print(*(it.text() for it in ranks))
        return statuses != [1, 1, 1] or "nic1" not in ranks[
            0
        ].text(), f"exit statuses {statuses}; rank 0 says {ranks[0].text().splitlines()[-2:]}"


main(trial)
