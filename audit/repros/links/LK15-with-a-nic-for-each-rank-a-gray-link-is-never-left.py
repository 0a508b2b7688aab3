"""Three hosts run two ranks each, and each rank is given its own NIC. One link loses 2% of what its host sends.

In the control every rank is given both NICs. HOSTS and SHARE change the size of the job and the loss.
"""

from rig import CONTROL, Job, World, main, os, time, until

HOSTS, SHARE = int(os.environ.get("HOSTS", 3)), float(os.environ.get("SHARE", 0.02))


def trial():
    with World(HOSTS) as world:
        node0 = world.hosts[0]
        job = Job(
            world, [rank // 2 for rank in range(2 * HOSTS)], ONE_NIC_EACH="" if CONTROL else "yes"
        )
        time.sleep(3)
        world.lose("1n0", SHARE, ways=["up"])
        is_left = until(
            lambda: any(
                it["link"] == "s1.n0" and not it["in_use"] for it in node0.status()["sick_links"]
            ),
            12,
        )
        print(job.remarks())
        return (
            not is_left,
            f"the link {'was left' if is_left else 'had no verdict after 12 s'}; the job is {node0.status()['health']}",
        )


main(trial)
