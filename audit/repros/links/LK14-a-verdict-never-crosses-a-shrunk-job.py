"""The ranks on the last two of four hosts are killed, and the job shrinks. An agent then names a link of node1.

The whole job must leave it. The hosts' own detection is off, so that node0 does not blame its own end. In the control
the job loses node1 and node3 instead, and the link is node2's.
"""

from rig import CONTROL, RANK, CannotRun, Job, World, main, time, until

LOST, OTHER = ([1, 3], 2) if CONTROL else ([2, 3], 1)
SHRINKS = RANK.replace(
    "        continue\n    ended",
    f"        if comm.size == 4:\n            comm = comm.shrink({LOST})\n        continue\n    ended",
)


def trial():
    with World(4) as world:
        node0, other = world.hosts[0], world.hosts[OTHER]
        world.leaf.agent(f"p{OTHER}n*")
        agent, job = other.agent("n*"), Job(world, range(4), SHRINKS, GRAYWIRE_DETECTION="off")
        for rank in LOST:
            job.ranks.pop(rank).kill()
        until(job.errors, 15, "the failure")
        if not job.is_stepping():
            raise CannotRun(f"the job did not shrink: {job.remarks()}")
        time.sleep(2)
        world.lose(f"{OTHER}n0", 0.1)
        until(lambda: "verdict=sick" in agent.text(), 5, "the agent's verdict")
        if until(lambda: f"node{OTHER}:n0" in node0.links_out(), 10):
            return False, "the job left the link"
        healths = [it.status()["health"] for it in (node0, other)]
        replans = job.remarks().count("event=re-plan")
        return (
            True,
            f"10 s after the agent's verdict, status on the two hosts says {healths}, and there were {replans} re-plans",
        )


main(trial)
