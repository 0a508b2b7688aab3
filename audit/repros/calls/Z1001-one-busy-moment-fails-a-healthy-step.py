"""Z1001: one busy moment fails a healthy step.

Promise: B2 fails only "a step that cannot finish".

Trigger: three hosts make small calls, with a deadline of 2 s whose margin begins at 1.75 s. Another
    program takes rank 0's core for 1.1 s, once. Two seconds later rank 2 is paused for 1.3 s, and
    the step fails on every rank.
Control: only the pause.
"""

import os
import signal
import subprocess
import sys
import time

import numpy as np
import rig


def rank_main(core):
    if os.environ["RANK"] == "0":
        os.sched_setaffinity(0, [int(core)])
    import graywire

    comm = graywire.init()
    while (
        rig.timed("call", lambda: [comm.all_reduce(np.ones(4)) for _ in range(20)])["end"] == "OK"
    ):
        pass


def trial(folder, control):
    job, core = (
        rig.Job(folder, [0, 1, 2], deadline=2, join_timeout=20),
        max(os.sched_getaffinity(0)),
    )
    job.start_all(core)
    job.until(lambda lines: sum(it["what"] == "call" for it in lines) > 30, 40)
    if not control:
        subprocess.run(
            [
                "taskset",
                "-c",
                str(core),
                "chrt",
                "-f",
                "50",
                sys.executable,
                "-S",
                "-c",
                "import time\nt = time.time()\nwhile time.time() < t + 1.1: pass",
            ],
            check=True,
        )
    time.sleep(2)
    job.signal([2], signal.SIGSTOP), time.sleep(1.3), job.signal([2], signal.SIGCONT)
    if failed := job.until(
        lambda lines: [it for it in lines if it.get("end", "OK") != "OK" and it["rank"] == 1],
        2,
        needed=False,
    ):
        return (
            True,
            f"a call failed after {failed[0]['t1'] - failed[0]['t0']:.2f} s of its 2 s: "
            f"{failed[0]['text']}",
        )
    return False, "no call failed"


rig.main(trial, rank_main)
