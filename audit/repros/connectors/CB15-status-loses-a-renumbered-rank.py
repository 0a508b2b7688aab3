"""Both of a host's NICs get new addresses, one after the other. The job goes on, and `status` must still reach the rank.

--control changes only one.
"""

import os
import time

import rig


def trial(folder):
    world = rig.World(folder, 3, 2)
    ranks = [world.role(it, "sums", **rig.job(it, 3, GRAYWIRE_SERVER=it)) for it in range(3)]
    assert rig.wait_for(lambda: rig.steps(ranks[0]) >= 50, 30), ranks[1].output()
    for it in range(1 if rig.CONTROL else 2):
        world.on(1, f"ip address flush dev nic{it}; ip address add 10.77.{it}.20/24 dev nic{it}")
        time.sleep(6)
    command = [os.environ["GRAYWIRE"], "status", "--store", "10.77.99.1:29501"]
    (status := world.run(0, command, **rig.job(0, 3))).wait(30)
    (line,) = [it for it in status.output().splitlines() if "ranks answer" in it]
    return not line.startswith("3 of 3"), line


rig.main(trial, sums=rig.sums)
