#!/usr/bin/env python3
"""Two jobs have a rank on node0, where `metrics --all` runs. One's rank there is stopped, and its peers wait for 50 s.

A real Prometheus must page. With --control that job's rank on node1 is stopped instead.
"""

import signal
import time

from extras import Prometheus, names
from rig import CONTROL, Job, World, main


def trial():
    with World(2) as world:
        job = Job(world, [0, 1], GRAYWIRE_JOB="training", GRAYWIRE_DEADLINE=600)
        Job(world, [0, 1], GRAYWIRE_JOB="other", MASTER_PORT=29600)
        prometheus = Prometheus(world.hosts[0], "--all")
        job.ranks[1 if CONTROL else 0].send_signal(signal.SIGSTOP)
        time.sleep(50)
        alerts, found = prometheus.firing(ever=True), prometheus.query("graywire_job_found")[0][1]
        samples, pending = (
            len(prometheus.query('{job_name="training"}')),
            len(prometheus.query("ALERTS")),
        )
        pages = any(it["severity"] == "page" for it in alerts)
        return (
            not pages,
            f"fired: {names(alerts)}; {pending} pending or firing; job_found is {found}; the stuck job has {samples} samples",
        )


main(trial)
