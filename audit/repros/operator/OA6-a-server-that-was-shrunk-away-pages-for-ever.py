#!/usr/bin/env python3
"""Both of node3's links are condemned for 10 s. As the runbook says, the job shrinks without it, and its rank ends.

75 s later the job must be healthy, and Prometheus must not page. With --control the rank ends after the verdicts have lapsed.
"""

import time

from extras import Prometheus, agent, names, submit
from rig import CONTROL, Job, World, main, until

RANK = """
import array, time, graywire
comm = graywire.init()
while True:
    try:
        comm.all_reduce(array.array("q", [1]) * 4096)
        print("ok", comm.size, flush=True)
        time.sleep(0.05)
    except graywire.StepFailed:
        comm = comm.shrink([3])
"""


def trial():
    with World(4) as world:
        head = world.hosts[0]
        agent(world.hosts[3], "nic*")
        job = Job(world, [0, 1, 2, 3], RANK)
        prometheus = Prometheus(head)
        for nic in world.interfaces:
            submit(world.hosts[3], nic, "--loss", 0.05, "--seconds", 10).check_returncode()
        until(lambda: len(head.status()["sick_links"]) >= 2, 8, "the verdicts")
        if CONTROL:
            until(lambda: not head.status()["sick_links"], 30, "their end")
        job.kill(3)
        del job.ranks[3]
        job.wait_for_steps()
        time.sleep(75)
        job.wait_for_steps()
        status, alerts = head.status(), names(prometheus.firing())
        left_out = [it["rank"] for it in status["left_out"]]
        return (
            bool(alerts),
            f"ranks {left_out} are left out; firing: {alerts}; {status['health']}: {status['problems']}",
        )


main(trial)
