"""Each rank names its own NIC of four, with the documents' ARP settings.

Rank 3's replacement is handed nic3.
No link is faulty, so none may be condemned. With --control it gets nic1 again.
"""

import time

from rig import CONTROL, Job, World, main


class OwnNics(Job):
    def start(self, rank, place, nic=None):
        super().start(rank, place, GRAYWIRE_INTERFACES=nic or f"nic{rank % 2}")


def trial():
    with World(3, 4) as world:
        for host in world.hosts:
            settings = "net.ipv4.conf.all.arp_ignore=1", "net.ipv4.conf.all.rp_filter=2"
            host.run("sysctl", *settings)
        job = OwnNics(world, [0, 0, 1, 1, 2, 2], BYTES=1 << 19)
        job.kill(3)
        job.start(3, 1, None if CONTROL else "nic3")
        job.wait_for_steps()
        time.sleep(5)
        status = world.status(0)
        said = f"{status['problems']}; node1 has sent {world.hosts[1].sent()}"
        return bool(status["sick_links"]), said


main(trial)
