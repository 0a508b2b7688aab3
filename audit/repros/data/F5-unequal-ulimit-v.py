#!/usr/bin/env python3
"""Two ranks of one host. Rank 1 is under `ulimit -v` of 64 GiB, and rank 0 has no limit. A sum of 4 MiB must still work.

With --control both have the limit.
"""

import os
import sys
import rig


def rank():
    import resource

    if os.environ["RANK"] == "1" or rig.CONTROL:
        resource.setrlimit(resource.RLIMIT_AS, (64 << 30, 64 << 30))
    import graywire
    import numpy as np

    with graywire.init() as comm:
        comm.all_reduce(data := np.ones(1 << 20, np.float32))
        print("SUMMED" if (data == comm.size).all() else "a wrong sum")
        comm.barrier()


def trial(folder):
    net, arguments = rig.Net(folder, [1]), [__file__, "--rank", *sys.argv[1:]]
    rig.finish(
        [net.start(0, r, 2, arguments, local=r, GRAYWIRE_JOIN_TIMEOUT=10) for r in range(2)], 60
    )
    if all("SUMMED" in net.log(r) for r in range(2)):
        return False, "both ranks had the sum"
    assert "graywire._errors" in net.log(1), net.log(0) + net.log(1)
    return True, f"rank 1 had no sum: {net.log(1).splitlines()[-1]}"


rank() if "--rank" in sys.argv else rig.main(trial)
