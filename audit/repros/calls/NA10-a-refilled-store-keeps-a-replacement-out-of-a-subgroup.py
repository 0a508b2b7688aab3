"""NA10: a refilled store keeps a replacement out of a subgroup.

Promise: B9, D226 and D77. "If it comes back with an old or empty disk, the ranks give it back what
    it has lost."

A job of 68 ranks runs python.md's loop with subgroups of four. In the course of a run, the members
of one are replaced one at a time, each with a full recovery: all four once, and the first two
twice.
Trigger: the store comes back with an empty disk, and the ranks refill it. Later the third member is
    replaced.
It joins the job, but never the subgroup, so the job makes no more steps.
Control: the store comes back with its disk. `--small`: the trigger among 64 ranks, which all read
    the whole log.
"""

import sys
import time

import numpy as np
import rig

SIZE, VICTIMS = 64 if "--small" in sys.argv else 68, [36, 37, 38, 39, 36, 37]


def rank_main():
    import graywire as gw

    comm, group, is_due = gw.init(), None, True
    while True:
        try:
            if is_due or comm.failure or comm.must_resync:
                comm.resync(0)
                group = group or comm.subgroup(
                    "four", range(comm.rank // 4 * 4, comm.rank // 4 * 4 + 4)
                )
                group.resync(0)
                is_due = False
            began = time.monotonic()
            group.all_reduce(np.ones(4))
            comm.barrier()
            rig.note("step", began=began) if comm.rank == 0 else None
            time.sleep(0.3)
        except (gw.StepFailed, gw.Fenced, gw.ResyncNeeded, gw.TimedOut) as error:
            is_due = True
            rig.note(
                "error", kind=type(error).__name__, has_group=group is not None
            ) if comm.rank in VICTIMS else None


def trial(folder, control):
    job = rig.Job(
        folder,
        [rank // 8 for rank in range(SIZE)],
        store="own",
        deadline=3,
        join_timeout=8,
        watch_idle_links="false",
    )
    job.program = rank_main
    job.start_all()

    def goes_on(within, needed=True):
        since = time.monotonic()
        return job.until(
            lambda lines: any(it.get("began", 0) > since for it in lines), within, needed
        )

    def replace(rank):
        job.running[rank].kill(), job.running[rank].wait()
        time.sleep(0.3)
        return job.start(rank)

    goes_on(40)
    for rank in VICTIMS:
        replace(rank), goes_on(20)
    job.store_process.kill(), job.store_process.wait()
    control or rig.sh(f"rm -rf {folder}/disk/*")
    job.start_store()
    time.sleep(5)
    goes_on(10)
    new = replace(38)
    if goes_on(34, needed=False):
        return False, "the job went on after the last replacement"
    errors = [
        it["kind"]
        for it in rig.record(folder)
        if it["what"] == "error" and it["pid"] == new.pid and not it["has_group"]
    ]
    return (
        True,
        "no step in four join timeouts; the replacement was in the job, "
        f"and its tries to open the subgroup ended in {errors}",
    )


rig.main(trial, rank_main)
