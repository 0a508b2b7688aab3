"""A dual-stack NIC that lacks its IPv4 address when a process starts is never used, though the address comes back.

Two hosts of two NICs, each with an address of both families, run a ring through NCCL's plugin. One NIC gets its IPv4
address just after the start, as from a late DHCP. Later the other NIC dies.
--control has no IPv6 addresses. --library runs ranks of the library instead.
"""

import sys
import time

import rig


def trial(folder):
    world = rig.World(folder, 2, 2)
    for host in range(2):
        world.on(host, "sysctl -qw net.ipv4.conf.all.arp_ignore=1")
        for rail in range(0 if rig.CONTROL else 2):
            world.on(host, f"ip address add fd00:{rail}::{host + 1}/64 dev nic{rail} nodad")
    world.on(1, "ip -4 address flush dev nic0")
    if "--library" in sys.argv:
        ranks = [
            world.role(it, "sums", **rig.job(it, 2, GRAYWIRE_SERVER=it, GRAYWIRE_DEADLINE=15))
            for it in range(2)
        ]
    else:
        ranks = [world.role(it, "ring", it, 2, GRAYWIRE_DEADLINE=15) for it in range(2)]
    assert rig.wait_for(lambda: rig.steps(ranks[0]) >= 50, 30), ranks[1].output()
    world.on(1, "ip address add 10.77.0.2/24 dev nic0")
    time.sleep(10)
    world.lose(1, 1)
    before = rig.steps(ranks[0])
    rig.wait_for(lambda: rig.steps(ranks[0]) >= before + 100 or "ERROR" in ranks[0].output(), 40)
    print(rig.remarks(ranks[0], 1))
    done = rig.steps(ranks[0]) - before
    return done < 100, f"with nic0 mended and nic1 dead, the job made {done} steps"


rig.main(trial, ring=rig.ring, sums=rig.sums)
