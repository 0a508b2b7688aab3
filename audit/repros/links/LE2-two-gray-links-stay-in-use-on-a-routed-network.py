"""Each rank names only its own NIC. Each NIC has a subnet and a routing table, and reaches every other.

node0's n1 and node1's n0 lose 5% of what they send, and both must be left. In the control only the
first does. It needs rig.py of audit/repros/links.
"""

import time

from rig import CONTROL, Job, World, main, until


def trial():
    with World(3) as world:
        world.leaf.sh("echo 1 >/proc/sys/net/ipv4/ip_forward")
        for h, host in enumerate(world.hosts):
            for r, name in enumerate(world.interfaces):
                net, port = f"10.{r + 1}.{h + 1}", f"p{h}{name}"
                world.leaf.sh(f"ip link set {port} nomaster; ip addr add {net}.254/24 dev {port}")
                host.sh(
                    f"ip addr flush dev {name}; ip addr add {net}.1/24 dev {name};"
                    f"ip route add 10.{r + 1}.0.0/16 via {net}.254;"
                    f"ip route add default via {net}.254 table {100 + r};"
                    f"ip rule add from {net}.1 table {100 + r}"
                )
        Job(world, [0, 0, 1, 1, 2, 2], ONE_NIC_EACH="yes")
        links, witness = ["0n1"] if CONTROL else ["0n1", "1n0"], world.hosts[2]
        world.lose(" ".join(links), 0.05, ways=("up",))
        time.sleep(3)
        are_left = until(lambda: len(witness.links_out()) == len(links), 10)
        sick = {it["link"]: it["in_use"] for it in witness.status()["sick_links"]}
        return not are_left, f"whether each sick link is in use: {sick}"


main(trial)
