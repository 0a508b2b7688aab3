"""BR8: calls of varying sizes hide a straggler.

Promise: D311: `status`, a metric and an alert name a server that is steadily late by 5% of a step
    and 5 ms, over the last 40 steps.

Trigger: Each step has a gradient's all-reduce of one size, and an all-to-all whose size depends on
    the batch, as with experts.
One server of three is 30% slow in every step.
Control: The all-to-all has the same mean size in every step.
"""

import time

from rig import CONTROL, Job, lan, main, until

PROGRAM = """
import os, random, time, graywire, numpy as np
comm, spread = graywire.init(), int(os.environ["SPREAD"])
for step in range(10**9):
    time.sleep(0.13 if comm.rank == 2 else 0.1)
    tokens = np.ones((comm.size, 40 + random.Random(step).randint(-spread, spread), 128), np.float32)
    comm.all_to_all(tokens, np.empty_like(tokens))
    comm.all_reduce(np.ones(1 << 16, np.float32))
    print("ok", step, flush=True)
"""
STEPS = 600


def trial():
    hosts, _ = lan(3)
    job = Job(hosts, PROGRAM, SPREAD=0 if CONTROL else 20, GRAYWIRE_WATCH_IDLE_LINKS="false")
    until(
        lambda: time.sleep(1) or job.steps() > STEPS or hosts[0].status()["stragglers"],
        150,
        "the steps",
    )
    status = hosts[0].status()
    named = [it["host"] for it in status["stragglers"]]
    return (
        not named and job.steps() > STEPS,
        f"after {job.steps()} steps the job is {status['health']}, and the stragglers are {named}",
    )


main(trial)
