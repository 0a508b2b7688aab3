"""Under libfabric a forked child, such as a loader's worker, keeps its parent's ports, so the next `init` fails.

Two hosts have the two ports a rank that GRAYWIRE_PORTS must hold. Each rank forks an idle child, closes, and joins
a second job. --control forks no child. --udp forks one, and leaves libfabric out.
"""

import os
import sys
import time

import rig


def rank(forks):
    import graywire
    import numpy as np

    for job in range(2):
        os.environ["GRAYWIRE_LAUNCH"] = f"job{job}"
        with graywire.init() as comm:
            comm.all_reduce(np.ones(1 << 16))
            if job == 0 and int(forks) and not os.fork():
                time.sleep(100)
                os._exit(0)
            comm.barrier()
    print("both jobs ran")


def trial(folder):
    world = rig.World(folder, 2, 2)
    env = {
        "GRAYWIRE_PORTS": "20000-20001",
        "GRAYWIRE_JOIN_TIMEOUT": 30,
        "GRAYWIRE_LIBFABRIC": None if "--udp" in sys.argv else "tcp",
    }
    ranks = [
        world.role(it, "rank", int(not rig.CONTROL), **rig.job(it, 2, GRAYWIRE_SERVER=it, **env))
        for it in range(2)
    ]
    return any([it.wait(90) for it in ranks]), rig.last_line(ranks[1])


rig.main(trial, rank=rank)
