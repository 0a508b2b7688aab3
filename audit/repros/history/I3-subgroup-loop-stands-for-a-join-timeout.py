#!/usr/bin/env python3
"""D78, D16: the loop for subgroups in docs/python.md outlives restarts, and an exit is reported to the survivors.

Rank 3's replacement dies after the job's resync, as it loads its state, and is replaced in turn. In the control it dies after a step.
The join timeout is 30 s in place of the default 600.
"""

import os
import signal
import time
import rig


def rank(fate=""):
    import graywire
    import numpy as np

    comm, groups, weights, step = graywire.init(), {}, np.zeros(100), 0
    members = {"column": [comm.rank % 2, comm.rank % 2 + 2], "row": [comm.rank & 2, comm.rank | 1]}

    def catch_up(step):
        try:
            comm.resync(step)
        except graywire.StepMismatch as error:
            comm.resync(error.highest)
            comm.broadcast(weights, error.leader)
            return error.highest
        return step

    if not comm.is_replacement:
        groups = {name: comm.subgroup(name, ranks) for name, ranks in members.items()}
    while True:
        try:
            if comm.failure or comm.must_resync:
                step = catch_up(step)
                if fate == "early":
                    time.sleep(0.3)
                    os.kill(os.getpid(), signal.SIGKILL)
                for name, ranks in members.items():
                    groups[name] = groups.get(name) or comm.subgroup(name, ranks)
                    groups[name].resync(step)
            for group in (*groups.values(), comm):
                group.all_reduce(np.ones(100))
            step += 1
            rig.note("step")
            time.sleep(0.02)
            if fate == "late":
                os.kill(os.getpid(), signal.SIGKILL)
        except (graywire.StepFailed, graywire.Fenced, graywire.ResyncNeeded, graywire.TimedOut):
            pass


def trial(folder, control):
    job, lost = rig.Job(folder, [0, 1, 2, 3], deadline=2, join_timeout=30), 0
    steps = lambda since: (
        lambda lines: (
            len({it["rank"] for it in lines if it["what"] == "step" and it["t"] > since}) == 4
        )
    )
    job.start_all()
    job.until(steps(0), 30)
    job.running[3].kill()
    job.running[3].wait()
    assert job.start(3, "late" if control else "early").wait(25) == -signal.SIGKILL
    job.start(3)
    since = rig.now()
    while not job.until(steps(since), 0.2, needed=False) and rig.now() < since + 70:
        if job.running[3].poll() is not None:
            lost += 1
            job.start(3)
    took = rig.now() - since
    return (
        took > 15,
        f"the job stood for {took:.1f} s after the last fault, and {lost} healthy replacements timed out in init",
    )


rig.main(trial, rank)
