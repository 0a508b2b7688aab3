#!/usr/bin/env python3
"""A job had three failures before Prometheus started. The exporter, on a head node with --store, cannot reach the ranks for 12 s.

No step fails meanwhile, so GraywireStepsKeepFailing must not page. With --control the head node is not cut off.
"""

import time

from extras import Prometheus, names, store
from rig import CONTROL, CannotRun, Job, World, main


def trial():
    with World(4) as world:
        _, env = store(world, 3)
        job = Job(world, [0, 1, 2], **env)
        for _ in range(3):
            job.kill(2)
            job.start(2, 2)
            job.wait_for_steps()
        prometheus = Prometheus(world.hosts[3], "--store", env["GRAYWIRE_STORE"], env=env)
        errors = job.remarks().count("] error ")
        time.sleep(6)
        world.lose({} if CONTROL else {"h3-nic0": 1, "h3-nic1": 1})
        time.sleep(12)
        world.lose({})
        time.sleep(17)
        if job.remarks().count("] error ") != errors:
            raise CannotRun("a step did fail")
        alerts = names(prometheus.firing(ever=True))
        low, high = (
            prometheus.query(f"{it}_over_time(graywire_failures_total[5m])")[0][1]
            for it in ("min", "max")
        )
        return (
            "GraywireStepsKeepFailing" in alerts,
            f"no step failed; failures_total was between {low} and {high}; fired: {alerts}",
        )


main(trial)
