"""Each rank names its own NIC of four, with the documents' ARP settings. Rank 3's replacement is handed nic3.

No link is faulty, so none may be condemned. With --control it gets nic1 again.
It needs the rig of audit/repros/operator.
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
            host.run("sysctl", *settings).check_returncode()
        job = OwnNics(world, [0, 0, 1, 1, 2, 2], LENGTH=65536)
        job.kill(3)
        job.start(3, 1, None if CONTROL else "nic3")
        job.wait_for_steps()
        time.sleep(5)
        status = world.hosts[0].status()
        said = f"{status['problems']}; node1 sent {world.hosts[1].sent_during(1)}"
        return bool(status["sick_links"]), said


main(trial)
