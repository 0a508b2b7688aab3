#!/usr/bin/env python3
"""Rank 0 gives a call up by closing, and calls `init` again. Rank 1 is killed, and started again.
The job must start.

With --control rank 0 hears of the kill before it closes.
"""

import time

from puppets import Puppets, all_ok, each
from rig import CONTROL, World, main


def trial(world):
    job = Puppets(world, [0, 0], GRAYWIRE_DEADLINE=4, GRAYWIRE_JOIN_TIMEOUT=8)
    ranks = [job.spawn(rank) for rank in range(2)]
    all_ok(each(ranks, "init()"))
    all_ok(each(ranks, "reduce(5)"))
    ranks[1].pause()
    close = "" if CONTROL else " or comm.close()"
    all_ok([ranks[0].do("comm.start.all_reduce(np.zeros(4)).done(1)" + close)])
    ranks[1].kill()
    if CONTROL:
        ranks[0].do("reduce(6)"), ranks[0].do("comm.close()")
    ranks[1] = job.spawn(1)
    time.sleep(3)
    ends = each(ranks, "init(); comm.resync(5); reduce(5)")
    return any(it[0] != "ok" for it in ends), f"the second start gave {ends}"


with World(1, 1) as world:
    main(lambda: trial(world))
