#!/usr/bin/env python3
"""Rank 2 is paused while the others shrink it away, so it has words unread. Then it is killed, and
its kernel resets its connections. Its host does not answer at closed ports, as a container's that
has gone. The exit must be seen within 500 ms. With --control the host answers.
"""

import time

from puppets import Puppets, all_ok, each
from rig import CONTROL, World, main


def trial(world):
    job = Puppets(
        world,
        range(5),
        GRAYWIRE_DEADLINE=8,
        GRAYWIRE_JOIN_TIMEOUT=2,
        GRAYWIRE_RETRY_IN_PLACE="true",
    )
    ranks = [job.spawn(it, GRAYWIRE_JOIN_TIMEOUT="8") for it in range(5)]
    all_ok(each(ranks, "init()") + each(ranks[1:3], "pair = comm.subgroup('pair', [1, 2])"))
    time.sleep(1)
    ranks[2].pause()
    ranks[4].kill()
    all_ok(each([ranks[i] for i in (0, 1, 3)], "shrunk = comm.shrink([2, 4])"))
    time.sleep(1)
    if not CONTROL:
        world.hosts[2].nft(
            "table ip t { chain c { type filter hook output priority 0; }; }",
            "add rule ip t c tcp flags & rst == rst tcp sequence 0 drop",
        )
    ranks[1].begin("reduce(1, pair)")
    ranks[2].kill()
    began = time.monotonic()
    end, took = ranks[1].end(), time.monotonic() - began
    return took > 1, f"{took:.2f} s after the kill the call gave {end}"


with World(5, 1) as world:
    main(lambda: trial(world))
