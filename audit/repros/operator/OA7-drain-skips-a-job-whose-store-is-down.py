#!/usr/bin/env python3
"""Two jobs run on node0 and node1. The second uses only nic1, and its standing store is down, which costs it no step.

`drain node1:nic1` on node0 must be refused. If it is confirmed the cable is pulled. With --control the store stays up.
"""

from extras import store
from rig import CONTROL, Job, World, main


def trial():
    with World(3) as world:
        process, env = store(world, 2)
        Job(world, [0, 1], GRAYWIRE_JOB="wide")
        narrow = Job(world, [0, 1], GRAYWIRE_JOB="narrow", GRAYWIRE_INTERFACES="nic1", **env)
        if not CONTROL:
            process.kill()
        narrow.wait_for_steps()
        answer = world.hosts[0].graywire("drain", "node1:nic1")
        if answer.returncode == 0:
            world.lose({"h1-nic1": 1})
        goes_on = narrow.is_stepping(8, 10)
        return (
            not goes_on,
            f"status {answer.returncode}: {(answer.stdout + answer.stderr).strip()!r}; narrow goes on: {goes_on}",
        )


main(trial)
