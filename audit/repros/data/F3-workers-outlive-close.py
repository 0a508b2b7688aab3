#!/usr/bin/env python3
"""Two hosts with one rank of three threads each. GRAYWIRE_PORTS has the four ports that the documents ask for.

Each rank joins, sums, closes and joins again, three times. `close` must give back its threads and ports, so that the next `init` works.
With --control a rank has one thread, and the two ports that that needs.
"""

import os
import sys
import time
import rig


def rank():
    import graywire
    import numpy as np

    def workers():
        names = (
            open(f"/proc/self/task/{task}/comm").read().strip()
            for task in os.listdir("/proc/self/task")
        )
        return sum(name.removeprefix("graywire-").isdigit() for name in names)

    launch = os.environ["GRAYWIRE_LAUNCH"]
    for job in range(3):
        os.environ["GRAYWIRE_LAUNCH"] = f"{launch}-{job}"
        try:
            comm = graywire.init()
        except graywire.GraywireError as error:
            print(
                f"REFUSED job {job}, with {workers()} workers of a closed job still there: {error}"
            )
            return
        data = np.ones(1 << 22, np.float32)
        for _ in range(10):
            comm.all_reduce(data)
        comm.barrier()
        comm.close()
        print("CLOSED")
        time.sleep(2)
    print("ALL RAN")


def trial(folder):
    net, threads = rig.Net(folder, [2, 2]), 1 if rig.CONTROL else 3
    settings = dict(
        GRAYWIRE_WORKERS=threads,
        GRAYWIRE_PORTS=f"20000-{20000 + threads}",
        GRAYWIRE_JOIN_TIMEOUT=10,
    )
    rig.finish([net.start(r, r, 2, [__file__, "--rank"], **settings) for r in range(2)], 90)
    logs = [net.log(r) for r in range(2)]
    if all("ALL RAN" in log for log in logs):
        return False, "three jobs ran one after another in the same processes"
    refusals = [line for log in logs for line in log.splitlines() if line.startswith("REFUSED")]
    assert refusals and all("CLOSED" in log for log in logs), logs
    return True, "2 s after close, init " + max(refusals).replace("REFUSED", "refused")


rank() if "--rank" in sys.argv else rig.main(trial)
