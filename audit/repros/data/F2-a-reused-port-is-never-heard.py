#!/usr/bin/env python3
"""Two hosts of two ranks, with GRAYWIRE_PORTS set as for a firewall. They run the documented loop, with an all-to-all of 12 MiB.

Host 1's ranks are killed and started again, up to 15 times. Each time the job must go on. It is lost as soon as a
replacement happens to take the port on which the other rank's predecessor had sent trains.
With --control each new pair is given a range of its own, so that no port is used twice.
PORTS=100 tries the range of docs/networking.md, and PER and NICS give each host more ranks and NICs.
"""

import os
import sys
import time
import rig

PORTS, PER, NICS = (
    int(os.environ.get(name, usual)) for name, usual in [("PORTS", 4), ("PER", 2), ("NICS", 1)]
)


def rank():
    import graywire
    import numpy as np

    comm = graywire.init()
    data, out, step, made = (
        np.full(3 << 20, comm.rank, np.float32),
        np.empty(3 << 20, np.float32),
        0,
        0,
    )
    while True:
        try:
            if comm.failure or comm.must_resync:
                try:
                    comm.resync(step)
                except graywire.StepMismatch as error:
                    comm.resync(step := error.highest)
            comm.all_to_all(data, out)
            assert out[-1] == comm.size - 1
            step, made = step + 1, made + 1
            if made == 50:
                print("WENT ON")
        except (graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded) as error:
            print(repr(error))


def trial(folder):
    net = rig.Net(folder, [NICS] * 2)

    def start(r, restart):
        first = 20000 + PORTS * restart * rig.CONTROL
        open(f"{folder}/log{r}", "w").close()
        return net.start(
            r // PER,
            r,
            2 * PER,
            [__file__, "--rank"],
            local=r % PER,
            GRAYWIRE_PORTS=f"{first}-{first + PORTS - 1}",
            GRAYWIRE_JOIN_TIMEOUT=20,
            GRAYWIRE_DEADLINE=5,
        )

    for r in range(PER):
        start(r, 0)
    far = range(PER, 2 * PER)
    for restart in range(16):
        ranks, until = [start(r, restart) for r in far], time.monotonic() + 30
        while not all("WENT ON" in net.log(r) for r in far):
            if time.monotonic() > until or all(it.poll() is not None for it in ranks):
                assert restart > 0, net.log(0) + net.log(PER)
                errors = [line for r in range(2 * PER) for line in net.log(r).splitlines()[-1:]]
                return (
                    True,
                    f"the job did not go on in the 30 s after restart {restart}: {errors[-1]}",
                )
            time.sleep(0.05)
        rig.finish(ranks, 0)
    return False, "the job went on after each of 15 restarts"


rank() if "--rank" in sys.argv else rig.main(trial)
