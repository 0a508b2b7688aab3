"""Five hosts have two NICs of 60 Mbit/s each, with a subnet for each rail. A leaf with four of them below it loses power.

One rail of two is left, so the best possible step takes twice as long, and 1.10 times that is promised. In the control
the fifth host loses that rail's link too. With `--gray` all five are below the leaf, which loses 1%: the last link is
then often kept, to the same effect. HOSTS, NICS and MBIT change the shape.
"""

from statistics import median

from rig import CONTROL, Job, World, main, os, sys, time

HOSTS, NICS, MBIT = (int(os.environ.get(*it)) for it in [("HOSTS", 5), ("NICS", 2), ("MBIT", 60)])
IS_GRAY = "--gray" in sys.argv


def pace(job, seconds):
    began = time.monotonic()
    time.sleep(seconds)
    return median(job.steps(began))


def attempt():
    with World(HOSTS, NICS) as world:
        shape = f"root tbf rate {MBIT}mbit burst 8k limit 1500k"
        for h, host in enumerate(world.hosts):
            host.sh(
                "tc -batch -",
                input="\n".join(f"qdisc add dev {it} {shape}" for it in world.interfaces),
            )
            world.leaf.sh(
                "tc -batch -",
                input="\n".join(f"qdisc add dev p{h}{it} {shape}" for it in world.interfaces),
            )
        job = Job(world, range(HOSTS), BYTES=2 << 20, PACE=0.2)
        below = " ".join(f"{h}n0" for h in range(HOSTS if CONTROL or IS_GRAY else HOSTS - 1))
        before = pace(job, 5)
        if IS_GRAY:
            world.lose(below, 0.01, ways=["down"])
        else:
            world.plug(below, False)
        time.sleep(4)
        ratio, out = pace(job, 12) / before, world.hosts[0].links_out()
        print(job.remarks())
        return ratio, f"{ratio:.2f}x with {len(out)} of {HOSTS} links out"


def trial():
    limit, results = (
        max(1.15, 1.10 * NICS / (NICS - 1)),
        [attempt() for _ in range(4 if IS_GRAY else 1)],
    )
    return any(
        it[0] > 1.05 * limit for it in results
    ), f"the limit is {limit:.2f}x; settled steps took {', '.join(it[1] for it in results)}"


main(trial)
