#!/usr/bin/env python3
"""Rank 1's data loader hangs past the deadline, so the others wait for it in `resync`.

`status` and `metrics` must still name rank 1. With --control the deadline has not passed yet.
"""

import time

from rig import CONTROL, RANK, Job, World, main, until

HANG = "        step += 1\n        time.sleep(170 * (step == 10 and comm.rank == 1))\n"


def trial():
    with World(3) as world:
        program = RANK.replace("        step += 1\n", HANG)
        job = Job(
            world, [0, 1, 2], program=program, wait=False, GRAYWIRE_DEADLINE=300 if CONTROL else 5
        )
        until(lambda: job.steps(0) == 10, 30, "ten steps")
        time.sleep(12)
        status = world.hosts[0].status()
        troubled = [
            labels["rank"] for name, labels, _ in world.hosts[0].metrics() if name == "rank_trouble"
        ]
        is_named = any("rank 1" in it for it in status["problems"]) and troubled == ["1"]
        return (
            not is_named,
            f"health is {status['health']}, problems are {status['problems']}, rank_trouble has {troubled}",
        )


main(trial)
