#!/usr/bin/env python3
"""Two servers of two ranks, each rank with a NIC of its own, on rails that are separate subnets.

After node0:nic0, the drain of node1:nic1 must be refused. With --control every rank lists both NICs.
"""

from rig import CONTROL, RANK, Job, World, main

OWN_NIC = "import os\nos.environ['GRAYWIRE_INTERFACES'] = 'nic%d' % (int(os.environ['RANK']) % 2)\n"


def trial():
    with World(2) as world:
        head = world.hosts[0]
        job = Job(world, [0, 0, 1, 1], program=RANK if CONTROL else OWN_NIC + RANK, LENGTH=100_000)
        head.graywire("drain", "node0:nic0").check_returncode()
        if head.graywire("drain", "node1:nic1").returncode:
            return False, "the second drain is refused"
        sent = world.hosts[1].sent_during(1)["nic1"]
        world.switch.ip("link set dev h0-nic0 down", "link set dev h1-nic1 down")
        goes_on = job.is_stepping(6)
        return (
            not goes_on,
            f"both are drained; node1:nic1 still sends {sent / 1e6:.1f} MB/s; unplugged, the job goes on: {goes_on}",
        )


main(trial)
