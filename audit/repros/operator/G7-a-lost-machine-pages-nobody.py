#!/usr/bin/env python3
"""A machine loses power under a deadline of 20 s. After 40 s the job has stood still for 40 s.

The condition of GraywireRankHoldsJobUp or GraywireRankNotReplaced must hold. Those of monitoring/alerts.yml are
repeated here, so if the fix is in that file, repeat it too. With --control the deadline has not passed yet.
"""

import time

from rig import CONTROL, Job, World, main


def trial():
    with World(3) as world:
        Job(world, [0, 1, 2], GRAYWIRE_DEADLINE=300 if CONTROL else 20)
        world.power_off(2)
        time.sleep(40)
        samples = world.hosts[0].metrics()
        states = [labels["state"] for name, labels, _ in samples if name == "rank_trouble"]
        values = {name: value for name, labels, value in samples if not labels}
        clean = min(value for name, _, value in samples if name == "server_clean_links")
        waited, failures = values["waiting_seconds"], values["failures_total"]
        pages = (bool(states) and waited > 30) or "exited" in states or failures >= 3 or clean == 0
        return (
            not pages,
            f"a page is due: {pages}; rank_trouble has {states}, waiting_seconds is {waited}, failures {failures}",
        )


main(trial)
