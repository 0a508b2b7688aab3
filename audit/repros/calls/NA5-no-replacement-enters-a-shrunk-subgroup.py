"""NA5: no replacement enters a shrunk subgroup.

Promise: D24, D77, B9; calls.md, "A replacement opens the subgroups from before the shrink on
    `comm.origin`"; recovery.md, "They do the same for subgroups that shrink".

Four hosts, and a subgroup of ranks 1, 2 and 3. Host 3 is lost, and the others shrink both the job
and the subgroup.
Trigger: rank 1 is then killed and replaced. It enters the shrunk job, but `origin.subgroup`, the
    only way to the subgroup's `shrink`, waits for the lost rank 3.
Control: the subgroup is of ranks 0, 1 and 2, so it has not had to shrink.
"""

import signal
import time

import numpy as np
import rig


def rank_main(members, age):
    import graywire as gw

    members, group = [int(it) for it in members], None
    if age == "old":
        world = gw.init()
        group = world.subgroup("g", members) if world.rank in members else None
        world.barrier()
        if world.rank == 3:
            return rig.note("lost"), time.sleep(100)
        time.sleep(1)
        comm = world.shrink([3])
        group = group.shrink([3]) if 3 in members and group else group
    else:
        comm = gw.init(without_servers=[3])
    is_due = True
    while True:
        try:
            if is_due or comm.failure or comm.must_resync:
                comm.resync(0)
                if group is None and comm.origin.rank in members:
                    group = comm.origin.subgroup("g", members)
                    group = group.shrink([3]) if 3 in members else group
                group and group.resync(0)
                is_due = False
            group and group.all_reduce(np.ones(4))
            comm.barrier()
            rig.note("step", age=age)
            time.sleep(0.05)
        except (gw.StepFailed, gw.Fenced, gw.ResyncNeeded, gw.TimedOut) as error:
            rig.note("error", age=age, kind=type(error).__name__, has_group=group is not None)


def trial(folder, control):
    job, members = (
        rig.Job(
            folder, [0, 1, 2, 3], store="own", deadline=2, join_timeout=5, watch_idle_links="false"
        ),
        "012" if control else "123",
    )
    job.start_all(members, "old")
    job.until(lambda lines: any(it["what"] == "lost" for it in lines), 40)
    job.signal([3], signal.SIGKILL)
    job.until(lambda lines: sum(it["what"] == "step" for it in lines) > 20, 40)
    job.signal([1], signal.SIGKILL)
    time.sleep(0.5)
    job.start(1, members, "new")
    if job.until(
        lambda lines: any(it["what"] == "step" and it["age"] == "new" for it in lines),
        25,
        needed=False,
    ):
        return False, "the replacement made steps in the job and the subgroup"
    errors = [
        it["kind"]
        for it in rig.record(folder)
        if it["what"] == "error" and it["age"] == "new" and not it["has_group"]
    ]
    assert errors
    return (
        True,
        "in five join timeouts the job made no step, "
        f"and the replacement's tries to open the subgroup ended in {errors}",
    )


rig.main(trial, rank_main)
