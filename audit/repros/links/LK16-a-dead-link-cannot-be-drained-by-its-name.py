"""Each rank is given its own NIC, and node1's n0 dies. On node0, an operator asks for the status and drains the link.

In the control every rank is given both NICs.
"""

from rig import CONTROL, GRAYWIRE, Job, World, main, until


def trial():
    with World(3) as world:
        node0 = world.hosts[0]
        Job(world, [0, 0, 1, 1, 2, 2], ONE_NIC_EACH="" if CONTROL else "yes", BYTES=4096)
        world.plug("1n0", False)
        until(node0.links_out, 10, "the verdict")
        problems, drain = node0.status()["problems"], node0.run(GRAYWIRE, "drain", "node1:n0")
        return (
            drain.returncode != 0,
            f"drain exits with {drain.returncode}: {(drain.stdout + drain.stderr).strip()}; status said {problems}",
        )


main(trial)
