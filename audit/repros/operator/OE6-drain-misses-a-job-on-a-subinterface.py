#!/usr/bin/env python3
"""A second job has only a macvlan of nic1, which is the same cable. `drain node1:nic1` must be refused.

With --control it has nic1 itself. It needs the rig of audit/repros/operator.
"""

from rig import CONTROL, Job, World, main


def trial():
    with World(2) as world:
        for index, host in enumerate(world.hosts):
            host.ip(
                "link add link nic1 name sub up type macvlan mode bridge",
                f"address add 10.9.0.{index + 1}/24 dev sub",
            )
        Job(world, [0, 1])
        own = "nic1" if CONTROL else "sub"
        Job(world, [0, 1], MASTER_PORT=29600, GRAYWIRE_INTERFACES=own, LENGTH=65536)
        answer = world.hosts[1].graywire("drain", "node1:nic1")
        sent, said = world.hosts[1].sent_during(1), (answer.stdout + answer.stderr).strip()
        return answer.returncode == 0 and sent["nic1"] > 2e6, f"{said}; bytes a second: {sent}"


main(trial)
