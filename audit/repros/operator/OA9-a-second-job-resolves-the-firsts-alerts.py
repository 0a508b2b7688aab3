#!/usr/bin/env python3
"""A server has no clean link for 110 s, which must page after a minute. Twice, a short job runs beside it on node0.

The exporter runs as the runbook prints it. With --control no other job runs.
"""

import time

from extras import Prometheus, agent, names, submit
from rig import CONTROL, Job, World, main


def trial():
    with World(3) as world:
        agent(world.hosts[2], "nic*")
        Job(world, [0, 1, 2])
        prometheus = Prometheus(world.hosts[0])
        for nic in world.interfaces:
            submit(world.hosts[2], nic, "--loss", 0.05, "--seconds", 3600).check_returncode()
        began = time.monotonic()
        for _ in range(2):
            time.sleep(30)
            short = None if CONTROL else Job(world, [0, 1], MASTER_PORT=29600)
            time.sleep(12)
            if short:
                short.finish()
        time.sleep(max(0, began + 110 - time.monotonic()))
        alerts = names(prometheus.firing(ever=True))
        series = len(
            prometheus.query('min_over_time(graywire_server_clean_links{server="2"}[5m]) == 0')
        )
        return (
            "GraywireServerHasNoCleanLink" not in alerts,
            f"in 110 s these fired: {alerts}; server 2's zero was in {series} series",
        )


main(trial)
