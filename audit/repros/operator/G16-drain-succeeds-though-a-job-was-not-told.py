#!/usr/bin/env python3
"""One job has both NICs. Another has only nic1, and its rank on node1 is paused while `drain node1:nic1` runs there.

The drain must reach both or neither. If it exits with 0, the cable is pulled. With --control nothing is paused.
"""

import signal

from rig import CONTROL, Job, World, main


def trial():
    with World(3) as world:
        Job(world, [0, 1, 2])
        lone = Job(world, [0, 1, 2], MASTER_PORT=29600, GRAYWIRE_INTERFACES="nic1")
        if not CONTROL:
            lone.ranks[1].send_signal(signal.SIGSTOP)
        answer = world.hosts[1].graywire("drain", "node1:nic1")
        lone.ranks[1].send_signal(signal.SIGCONT)
        lone.wait_for_steps()
        print(answer.stdout, answer.stderr)
        if answer.returncode == 0:
            world.switch.ip("link set dev h1-nic1 down")
        goes_on = lone.is_stepping(6)
        return (
            not goes_on,
            f"drain exits with {answer.returncode}; the job that needs the link goes on: {goes_on}",
        )


main(trial)
