#!/usr/bin/env python3
"""Three hosts of one rank. Rank 0 hangs, its store is killed, and a replacement is started beside it.

The job must go on. In the control the store is not killed.
"""

import os
import signal
import time
from pathlib import Path

import hosts as rig

SCRIPT = """
import graywire
comm, step = graywire.init(), 0
while True:
    try:
        if comm.failure or comm.must_resync:
            comm.resync(step)
        comm.barrier()
        note("step", step := step + 1)
        time.sleep(0.05)
    except graywire.StepMismatch as error:
        step = error.highest
    except (graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded, graywire.TimedOut):
        pass
"""


def trial(lab):
    def start(rank):
        variables = dict(
            RANK=str(rank), WORLD_SIZE="3", MASTER_ADDR=lab.hosts[0].address, MASTER_PORT="29500"
        )
        own = dict(GRAYWIRE_LAUNCH="trial", GRAYWIRE_DEADLINE="2", GRAYWIRE_JOIN_TIMEOUT="20")
        return lab.hosts[rank].start("job.py", module=None, **variables, **own)

    lab.make(3, SCRIPT)
    first, _, _ = map(start, range(3))
    lab.reach(20)
    (store,) = [
        it.parent.name
        for it in Path("/proc").glob("[0-9]*/cmdline")
        if b"'store'" in it.read_bytes()
    ]
    first.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    if not rig.CONTROL:
        os.kill(int(store), signal.SIGKILL)
    replacement = start(0)
    rig.until(lambda: lab.step() > 50 or replacement.poll() is not None, 40)
    return (
        lab.step() <= 50,
        f"the job is at step {lab.step()}; the replacement's status is {replacement.poll()}",
    )


rig.main(trial)
