#!/usr/bin/env python3
"""The standing store is down, and rank 0's data loader hangs for 45 s. The exporter is beside rank 0.

Only rank 0 may be paged for. With --control the store stays up.
"""

import signal
import time

from extras import Prometheus, names, store
from rig import CONTROL, RANK, Job, World, main

HANGS = (
    "import signal, time; signal.signal(signal.SIGUSR1, lambda *_: os.environ.update(PACE='600'))"
    + RANK
)


def trial():
    with World(4) as world:
        process, env = store(world, 3)
        job = Job(world, [0, 0, 1, 1, 2, 2], HANGS, GRAYWIRE_DEADLINE=600, **env)
        prometheus = Prometheus(world.hosts[0])
        if not CONTROL:
            process.kill()
        job.ranks[0].send_signal(signal.SIGUSR1)
        time.sleep(48)
        alerts = [
            it for it in prometheus.firing(ever=True) if it["alertname"] == "GraywireRankHoldsJobUp"
        ]
        return {it["rank"] for it in alerts} != {"0"}, f"fired: {names(alerts)}"


main(trial)
