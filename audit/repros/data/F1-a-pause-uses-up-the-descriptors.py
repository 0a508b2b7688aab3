#!/usr/bin/env python3
"""Two hosts of eight NICs, with one rank of eight threads each, under the usual `ulimit -n 1024`.

Rank 1 is paused a few times for 1 s, far inside the deadline. Rank 0 must still be able to write a checkpoint after each step.
Eight threads are the default for a rank with eight cores. They are set here so that a smaller machine shows the same.
With --control nobody is paused.
"""

import os
import signal
import sys
import time
import rig


def rank(folder):
    import resource

    resource.setrlimit(
        resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    )
    import graywire
    import numpy as np

    def descriptors():
        return sum(os.path.lexists(f"/proc/self/fd/{number}") for number in range(1024))

    comm = graywire.init()
    data = np.empty(1 << 22, np.float32)
    for step in range(100_000):
        data[:] = 1
        data[0] = os.path.exists(f"{folder}/stop")
        comm.all_reduce(data)
        try:
            np.save(f"{folder}/checkpoint{comm.rank}", data[:10])
        except OSError as error:
            print(
                f"UNSAVED at step {step}, with {descriptors()} descriptors open: {error.strerror}"
            )
            os._exit(0)
        if step == 50:
            print(f"WARM with {descriptors()} descriptors")
        if data[0]:
            break
    print(f"SAVED all {step} steps, and ended with {descriptors()} descriptors open")
    comm.close()


def trial(folder):
    net = rig.Net(folder, [8, 8])
    ranks = [net.start(r, r, 2, [__file__, "--rank", folder], GRAYWIRE_WORKERS=8) for r in range(2)]
    net.await_text([0, 1], "WARM", 60)
    pauses = 0
    while pauses < 8 and ranks[0].poll() is None:
        pauses += 1
        if not rig.CONTROL:
            ranks[1].send_signal(signal.SIGSTOP)
        time.sleep(1)
        ranks[1].send_signal(signal.SIGCONT)
        time.sleep(1)
    open(f"{folder}/stop", "w").close()
    rig.finish(ranks, 20)
    lines = [
        line for line in net.log(0).splitlines() if line.startswith(("WARM", "SAVED", "UNSAVED"))
    ]
    assert len(lines) == 2, net.log(0) + net.log(1)
    return (
        lines[1].startswith("UNSAVED"),
        f"after {0 if rig.CONTROL else pauses} pauses of its peer, rank 0: {'; '.join(lines).lower()}",
    )


rank(sys.argv[2]) if "--rank" in sys.argv else rig.main(trial)
