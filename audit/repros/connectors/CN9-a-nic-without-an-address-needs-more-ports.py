"""With as many ports in GRAYWIRE_PORTS as the documents ask for, one NIC that has lost its address stops the start.

Two hosts of two NICs, with one process each and a range of two ports, run a ring through NCCL's plugin.
--library runs ranks of the library instead. --control leaves the NIC its address.
"""

import sys

import rig


def trial(folder):
    world = rig.World(folder, 2, 2)
    if not rig.CONTROL:
        world.on(1, "ip address flush dev nic0")
    env = {"GRAYWIRE_PORTS": "20000-20001", "GRAYWIRE_DEADLINE": 20}
    if "--library" in sys.argv:
        ranks = [
            world.role(host, "sums", **rig.job(host, 2, GRAYWIRE_SERVER=host, **env))
            for host in range(2)
        ]
    else:
        ranks = [world.role(host, "ring", host, 2, **env) for host in range(2)]
    rig.wait_for(lambda: rig.steps(ranks[1]) >= 50 or ranks[1].poll() is not None, 40)
    return rig.steps(
        ranks[1]
    ) < 50, f"{rig.steps(ranks[1])} steps, and then: {rig.last_line(ranks[1])}"


rig.main(trial, ring=rig.ring, sums=rig.sums)
