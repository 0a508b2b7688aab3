"""Hosts have an MTU of 9,000, and all the switches' ports of 1,500. The transport finds that, and the job runs well.

Each link in turn then loses 5% for 3 s. It must be left. In the control the ports' MTU is 9,000 too.
"""

from rig import CONTROL, Job, World, main, time, until

LINKS = [(host, name) for host in range(3) for name in ("n0", "n1")]


def attempt():
    with World(3, mtu=9000) as world:
        if not CONTROL:
            world.leaf.sh(
                "ip -batch -",
                input="\n".join(f"link set dev p{host}{name} mtu 1500" for host, name in LINKS),
            )
        job, node0, kept = Job(world, [0, 1, 2], BYTES=1 << 19), world.hosts[0], []
        time.sleep(5)
        status = node0.status()
        for host, name in LINKS:
            world.lose(f"{host}{name}", 0.05)
            if not until(lambda: f"node{host}:{name}" in node0.links_out(), 3):
                kept.append(f"node{host}:{name}")
            world.lose(f"{host}{name}", 0)
            until(lambda: f"node{host}:{name}" not in node0.links_out(), 3)
        print(job.remarks())
        return status["problems"], kept


def trial():
    for _ in range(1 if CONTROL else 3):
        problems, kept = attempt()
        if len(kept) > 1:
            return (
                True,
                f"gray links that were not left: {kept}; before their faults, status said {problems}",
            )
    return False, "the gray links were left"


main(trial)
