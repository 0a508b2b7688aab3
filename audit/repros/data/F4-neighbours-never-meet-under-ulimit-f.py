#!/usr/bin/env python3
"""Two hosts of four NICs and four ranks, whose ranks have eight threads, under `ulimit -f` of 6 MiB. Calls must still work.

Eight threads are the default for a rank with eight cores. They are set here so that a smaller machine shows the same.
With --control the limit stays, and a rank has one thread.
"""

import sys
import rig


def rank():
    import resource

    resource.setrlimit(resource.RLIMIT_FSIZE, (6 << 20, 6 << 20))
    import graywire
    import numpy as np

    with graywire.init() as comm:
        comm.all_reduce(data := np.ones(1 << 22, np.float32))
        print("SUMMED" if (data == comm.size).all() else "a wrong sum")
        comm.barrier()


def trial(folder):
    net = rig.Net(folder, [4, 4])
    settings = dict(
        GRAYWIRE_WORKERS=1 if rig.CONTROL else 8, GRAYWIRE_JOIN_TIMEOUT=20, GRAYWIRE_DEADLINE=30
    )
    rig.finish(
        [net.start(r // 4, r, 8, [__file__, "--rank"], local=r % 4, **settings) for r in range(8)],
        100,
    )
    failed = [net.log(r) for r in range(8) if "SUMMED" not in net.log(r)]
    if not failed:
        return False, "all eight ranks had the sum"
    assert "graywire._errors" in failed[0], failed[0]
    return True, f"{len(failed)} of 8 ranks had no sum: {failed[0].splitlines()[-1]}"


rank() if "--rank" in sys.argv else rig.main(trial)
