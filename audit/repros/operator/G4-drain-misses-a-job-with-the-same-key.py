#!/usr/bin/env python3
"""Two launches run side by side with one key. The earlier has only nic1, and the later has both NICs.

`status --all` must show both, and `drain node1:nic1` must be refused. If it is not, the cable is pulled.
With --control each has its own key.
"""

import secrets

from rig import CONTROL, Job, World, main


def trial():
    with World(3) as world:
        host, key = world.hosts[1], secrets.token_hex(16)
        earlier = Job(
            world, [0, 1, 2], GRAYWIRE_KEY=key, GRAYWIRE_INTERFACES="nic1", GRAYWIRE_DEADLINE=4
        )
        Job(world, [0, 1, 2], **({"MASTER_PORT": 29600} if CONTROL else {"GRAYWIRE_KEY": key}))
        shown = len(host.status("--all")["jobs"])
        is_drained = host.graywire("drain", "node1:nic1").returncode == 0
        if is_drained:
            world.switch.ip("link set dev h1-nic1 down")
        goes_on = earlier.is_stepping(6)
        print(earlier.remarks())
        return shown != 2 or not goes_on, (
            f"status --all shows {shown} of 2 jobs; the drain succeeded: {is_drained}; the earlier job goes on: {goes_on}"
        )


main(trial)
