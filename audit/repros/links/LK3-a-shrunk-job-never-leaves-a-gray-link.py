"""A job of three hosts loses one to a power cut, and shrinks. Later a survivor's link loses 5%, and then dies.

In the control the third host's rank is killed instead, so that its exit is seen.
"""

from rig import CONTROL, RANK, CannotRun, Job, World, main, time, until

SHRINKS = RANK.replace(
    "        continue\n    ended",
    "        if comm.size == 3:\n            comm = comm.shrink([2])\n        continue\n    ended",
)


def trial():
    with World(3) as world:
        job, node0 = Job(world, [0, 1, 2], SHRINKS, GRAYWIRE_DEADLINE=3), world.hosts[0]
        if not CONTROL:
            world.leaf.sh(
                "ip -batch -",
                input="\n".join(f"link set dev {it} nomaster" for it in ("p2n0", "p2n1", "m2")),
            )
        job.ranks.pop(2).kill()
        until(job.errors, 10, "the failure")
        if not job.is_stepping():
            raise CannotRun(f"the job did not shrink: {job.remarks()}")
        time.sleep(2)
        world.lose("1n0", 0.05)
        gray = until(node0.links_out, 15) or []
        health = node0.status()["health"]
        world.lose("1n0", 1)
        time.sleep(3)
        line = f"with node1:n0 losing 5%, the job was {health} and left {gray}; with it dead, it left {node0.links_out()}"
        return not gray, line


main(trial)
